package operations

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

// TestReadmeCommands runs every command of the README and docs/cli.md. It gives
// make --dry-run: clustertest.Build has built the programs, package demo tests the
// demo, and `make test` runs this test.
func TestReadmeCommands(t *testing.T) {
	for _, path := range []string{"README.md", "docs/cli.md"} {
		t.Run(path, func(t *testing.T) {
			s := newShell(t)
			s.writeFile("Makefile", readRepositoryFile(t, "Makefile"))
			require.NoError(t, os.Symlink(filepath.Dir(clustertest.Build(t)), filepath.Join(s.directory, "bin")))
			t.Cleanup(func() {
				_ = cluster.StopSupervisor(context.WithoutCancel(t.Context()), filepath.Join(s.directory, ".local/state/drainless/cluster"))
			})
			script := strings.Join(listCodeBlocks(readRepositoryFile(t, path), ".*"), "")
			require.Contains(t, script, "cluster up")
			s.runScript("export MAKEFLAGS=--dry-run\n" + script)
		})
	}
}
