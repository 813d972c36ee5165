package operations

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/localcluster"
	"drainless/internal/localcluster/clustertest"
)

// TestReadmeCommands runs the README's commands. It checks that a make target
// exists, and leaves the demo and the scenarios, which take minutes, to their own tests.
func TestReadmeCommands(t *testing.T) {
	s, makefile := newShell(t), readRepositoryFile(t, "Makefile")
	require.NoError(t, os.Symlink(filepath.Dir(clustertest.Build(t)), filepath.Join(s.directory, "bin")))
	t.Cleanup(func() {
		_ = localcluster.StopSupervisor(context.WithoutCancel(t.Context()), filepath.Join(s.directory, ".local/state/drainless/cluster"))
	})
	longCommand := regexp.MustCompile(`drainless (bench|demo)`)
	var script strings.Builder
	for line := range strings.Lines(strings.Join(listCodeBlocks(readRepositoryFile(t, "README.md"), "sh|"), "")) {
		if target, isMake := strings.CutPrefix(line, "make "); isMake {
			require.Contains(t, makefile, "\n"+strings.Fields(target)[0]+":")
		} else if regexp.MustCompile(`^(bin/drainless|drainless|echo|printf) `).MatchString(line) {
			script.WriteString(longCommand.ReplaceAllString(line, "$0 --help"))
		}
	}
	require.Contains(t, script.String(), "cluster up")
	s.runScript(script.String())
}
