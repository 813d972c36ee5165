package operations

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

const (
	repositoryRoot = "../.."
	waitTimeout    = 3 * time.Minute
	pollInterval   = 100 * time.Millisecond
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// shell runs scripts in its own home directory, with drainless in PATH.
type shell struct {
	t           *testing.T
	directory   string
	environment []string
}

func newShell(t *testing.T) *shell {
	directory := t.TempDir()
	path := filepath.Dir(clustertest.Build(t)) + string(os.PathListSeparator) + os.Getenv("PATH")
	return &shell{t: t, directory: directory, environment: []string{"HOME=" + directory, "PATH=" + path}}
}

// startCluster returns a cluster, and a shell that has its operator's credentials.
func startCluster(t *testing.T, config cluster.Config) (*cluster.Cluster, *shell) {
	config.Directory = t.TempDir()
	started, s := clustertest.Start(t, config), newShell(t)
	s.environment = append(s.environment, "CLUSTER="+config.Directory,
		"DRAINLESS_CONTROLLERS="+strings.Join(started.Plan.GetControllerAddresses(), ","),
		"DRAINLESS_PKI_DIRECTORY="+cluster.GetOperatorDirectory(config.Directory))
	return started, s
}

func (s *shell) tryScript(script string) (output string, err error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), waitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "sh", "-eu", "-c", script)
	command.Dir, command.Env, command.WaitDelay = s.directory, s.environment, time.Minute
	combined, err := command.CombinedOutput()
	return string(combined), err
}

func (s *shell) runScript(script string) string {
	s.t.Helper()
	output, err := s.tryScript(script)
	require.NoError(s.t, err, "%s\n%s", script, output)
	return output
}

// requireUsageError expects exit code 2 and a message that contains expected.
func (s *shell) requireUsageError(script, expected string) {
	s.t.Helper()
	output, err := s.tryScript(script)
	exitError, isExitError := errors.AsType[*exec.ExitError](err)
	require.True(s.t, isExitError && exitError.ExitCode() == 2, "%.200s: %v\n%.2000s", script, err, output)
	require.Contains(s.t, output, expected)
	require.NotContains(s.t, output, "goroutine ", "the Go runtime also exits with 2")
}

func (s *shell) waitForOutput(script, pattern string) {
	s.t.Helper()
	waitForMatch(s.t, pattern, func() string {
		output, _ := s.tryScript(script)
		return output
	})
}

func (s *shell) writeFile(name, contents string) {
	require.NoError(s.t, os.WriteFile(filepath.Join(s.directory, name), []byte(contents), 0o600))
}

// requireGuestProgress waits until the guest of the VM "database" completes another request.
func (s *shell) requireGuestProgress() {
	s.t.Helper()
	readCount := func() string {
		return regexp.MustCompile(`"completed_count": \d+`).FindString(s.runScript("drainless vm show database --output json"))
	}
	first := readCount()
	waitForMatch(s.t, `\d`, func() string { return strings.TrimPrefix(readCount(), first) })
}

func waitForMatch(t *testing.T, pattern string, getText func() string) {
	t.Helper()
	compiled, deadline := regexp.MustCompile("(?m)"+pattern), time.Now().Add(waitTimeout)
	for text := getText(); !compiled.MatchString(text); text = getText() {
		require.True(t, time.Now().Before(deadline), "%q did not appear within %s in:\n%s", pattern, waitTimeout, text)
		time.Sleep(pollInterval)
	}
}

func readRepositoryFile(t *testing.T, path string) string {
	t.Helper()
	contents, err := os.ReadFile(filepath.Join(repositoryRoot, path))
	require.NoError(t, err)
	return string(contents)
}

// listCodeBlocks returns the fenced blocks whose language matches languagePattern.
func listCodeBlocks(markdown, languagePattern string) (blocks []string) {
	language := regexp.MustCompile("^(?:" + languagePattern + ")$")
	for _, match := range regexp.MustCompile("(?ms)^```(\\w*)\n(.*?)^```$").FindAllStringSubmatch(markdown, -1) {
		if language.MatchString(match[1]) {
			blocks = append(blocks, match[2])
		}
	}
	return blocks
}

// walkthrough is a page whose "sh" blocks must all have been taken when its test ends.
// Commands that need root or systemd are in "console" blocks, which TestSystemdUnits runs.
type walkthrough struct {
	t *testing.T
	// scripts is keyed by heading.
	scripts map[string]string
}

func loadWalkthrough(t *testing.T, path string) *walkthrough {
	w := &walkthrough{t: t, scripts: map[string]string{}}
	for section := range strings.SplitSeq(readRepositoryFile(t, path), "\n## ") {
		heading, _, _ := strings.Cut(section, "\n")
		if script := strings.Join(listCodeBlocks(section, "sh"), ""); script != "" {
			w.scripts[heading] = script
		}
	}
	t.Cleanup(func() {
		if !t.Failed() {
			require.Empty(t, w.scripts, "no test runs these sections of %s", path)
		}
	})
	return w
}

func (w *walkthrough) takeScript(heading string) string {
	w.t.Helper()
	require.Contains(w.t, w.scripts, heading)
	defer delete(w.scripts, heading)
	return w.scripts[heading]
}
