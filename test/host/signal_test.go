package host

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

func waitForLogText(t *testing.T, logPath, text string) {
	t.Helper()
	clustertest.WaitUntil(t, fmt.Sprintf("%s has %q", logPath, text), func() bool {
		log, err := os.ReadFile(logPath)
		require.NoError(t, err)
		return strings.Contains(string(log), text)
	})
}

func TestDaemonsSurviveSIGHUPAndLogTheSignalThatEndsThem(t *testing.T) {
	t.Parallel()
	c := clustertest.StartFixture(t, cluster.Config{Size: cluster.Size{ControllerCount: 1, StoreCount: 3, HostCount: 1}})
	for _, name := range []string{"host-0", "store-0", "controller-0"} {
		node := c.GetNode(name)
		require.NoError(t, node.Signal(syscall.SIGHUP))
		waitForLogText(t, node.LogPath, "ignoring SIGHUP")
		require.Zero(t, node.GetCrashCount())
		require.NoError(t, node.Restart(t.Context(), cluster.Program{Binary: clustertest.Build(t)}))
		waitForLogText(t, node.LogPath, "terminated signal received")
	}
}

func TestDaemonWithASettingsFileWaitsForLateMounts(t *testing.T) {
	t.Parallel()
	directory, err := os.MkdirTemp("/dev/shm", "drainless-settings-") //nolint:usetesting // A runtime directory must be on tmpfs.
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	pkiDirectory, sharedPath, settingsPath := filepath.Join(directory, "pki"), filepath.Join(directory, "images"), filepath.Join(directory, "settings.yaml")
	settings := fmt.Sprintf("host: {pki-directory: %q, vmm-path: [%q], listen: '127.0.0.1:0', metrics-listen: '127.0.0.1:0', controllers: ['127.0.0.1:0'], runtime-directory: %q}",
		pkiDirectory, sharedPath, filepath.Join(directory, "run"))
	require.NoError(t, os.WriteFile(settingsPath, []byte(settings), 0o600))
	newAgent := func(flags ...string) *exec.Cmd {
		return exec.CommandContext(t.Context(), clustertest.Build(t), append([]string{"host", "run"}, flags...)...)
	}
	require.EqualError(t, newAgent("--config", settingsPath, "--dry-run").Run(), "exit status 2")
	require.EqualError(t, newAgent("--pki-directory", pkiDirectory).Run(), "exit status 2")

	log, err := os.Create(filepath.Join(directory, "log"))
	require.NoError(t, err)
	defer log.Close()
	agent := newAgent("--config", settingsPath)
	agent.Stderr = log
	require.NoError(t, agent.Start())
	waitForLogText(t, log.Name(), "load credentials from")
	require.NoError(t, pki.Issue(pkitest.NewAuthority(t).Directory, pkiDirectory, pki.RoleHost, "host"))
	waitForLogText(t, log.Name(), "--vmm-path")
	require.NoError(t, os.Mkdir(sharedPath, 0o700))
	waitForLogText(t, log.Name(), "serving metrics")
	require.NoError(t, agent.Process.Signal(syscall.SIGINT))
	require.NoError(t, agent.Wait())
	waitForLogText(t, log.Name(), "interrupt signal received")
}
