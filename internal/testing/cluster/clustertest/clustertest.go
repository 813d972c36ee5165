// Package clustertest builds the executables and starts real clusters for tests.
package clustertest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster"
)

const readyTimeout = 2 * time.Minute

var (
	buildMutex sync.Mutex
	// buildRoot is empty unless Main runs.
	buildRoot string
	// buildErrors has the result of each build, by its name.
	buildErrors = map[string]error{}
)

// Main is the body of TestMain in a package that uses this one. It runs the
// tests, fails if they leak a process, and removes the executables.
func Main(m *testing.M) {
	var err error
	if buildRoot, err = os.MkdirTemp("", "drainless-build-"); err != nil {
		panic(err)
	}
	exitCode := m.Run()
	if killLeakedProcesses(buildRoot) > 0 {
		exitCode = 1
	}
	_ = os.RemoveAll(buildRoot)
	os.Exit(exitCode)
}

// Build returns the path of a drainless executable with the build tags, beside
// the other programs. Each set of tags is built once per test process.
func Build(t testing.TB, tags ...string) string {
	t.Helper()
	tagFlag := "-tags=" + strings.Join(tags, ",")
	return filepath.Join(buildOnce(t, tagFlag[1:], func(directory string) *exec.Cmd {
		return exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", tagFlag, "-o", directory+"/", "drainless/cmd/...")
	}), "drainless")
}

// buildOnce runs the build with name unless this process has, and returns its output directory.
func buildOnce(t testing.TB, name string, newCommand func(directory string) *exec.Cmd) string {
	t.Helper()
	buildMutex.Lock()
	defer buildMutex.Unlock()
	require.NotEmpty(t, buildRoot, "TestMain must call clustertest.Main")
	directory := filepath.Join(buildRoot, name)
	err, isBuilt := buildErrors[name]
	if !isBuilt {
		command := newCommand(directory)
		command.Env = append(os.Environ(), "CGO_ENABLED=0")
		var output []byte
		if output, err = command.CombinedOutput(); err != nil {
			err = fmt.Errorf("build %s: %w\n%s", name, err, output)
		}
		buildErrors[name] = err
	}
	require.NoError(t, err)
	return directory
}

// Start returns a ready cluster that stops when the test ends, and logs the end
// of each node's log if the test has failed. The defaults are a temporary
// Directory, the Binary of Build, and 2 hosts, 3 store nodes and 1 controller.
func Start(t testing.TB, config cluster.Config) *cluster.Cluster {
	t.Helper()
	if config.Binary == "" {
		config.Binary = Build(t)
	}
	if config.Directory == "" {
		config.Directory = t.TempDir()
	}
	if config.Size == (cluster.Size{}) {
		config.Size = cluster.Size{HostCount: 2, StoreCount: 3, ControllerCount: 1}
	}
	config.ConfirmsRecords = true
	started, err := cluster.Start(config)
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			for _, node := range started.Nodes {
				t.Logf("%s:\n%s", node.Name, cluster.ReadLogTail(node.LogPath))
			}
		}
		require.NoError(t, started.Stop())
	})
	ctx, cancel := context.WithTimeout(t.Context(), readyTimeout)
	defer cancel()
	require.NoError(t, started.WaitUntilReady(ctx))
	return started
}
