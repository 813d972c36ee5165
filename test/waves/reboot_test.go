package waves

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

// observationTime is how long a test watches for something that must not happen. It is ten health periods.
const observationTime = time.Second

func TestHookOutlivesItsCommandAndRunsOnce(t *testing.T) {
	t.Parallel()
	// A child inherits an ignored SIGHUP, as under nohup, but not a handler.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	t.Cleanup(func() { signal.Stop(hangups) })
	for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			c := startCluster(t, 3)
			c.fillHosts(2, 1)
			first := c.startWave(2, "")
			started := c.waitForHook()
			require.NoError(t, first.Process.Signal(signal))
			first.waitForExit(-1)
			require.Contains(t, c.runCommand(1, "wave acknowledge host-0 --failed interrupted"), "its hook is running")
			require.Contains(t, c.runCommand(1, "host uncordon host-0"), "its hook is running")

			second := c.startCommand("wave resume --retry-failed %s", hookFlags)
			time.Sleep(observationTime)
			require.Nil(t, c.takeHook())
			c.rebootHost("host-0")
			started.finish(0)
			c.serveHooks(second, c.rebootHost, nil)
			second.waitForExit(0)
			require.Equal(t, []string{"host-0", "host-1"}, c.patchedHosts)
			c.requireRunningCount(2)
		})
	}
}

func TestHookWithoutARunnerKeepsItsHostCordoned(t *testing.T) {
	c := startCluster(t, 2)
	wave := c.startWave(1, "--patch-timeout 8s")
	c.waitForHook()
	runnerPID, err := strconv.Atoi(regexp.MustCompile(`process (\d+)`).FindStringSubmatch(c.listWaveHosts()[0].Reason)[1])
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(runnerPID, syscall.SIGKILL))
	require.Contains(t, wave.waitForExit(1), "the hook runner has failed")
	c.rebootHost("host-0")
	c.waitForPhase(apiv1.WaveHostPhase_WAVE_HOST_PHASE_FAILED)

	wave = c.startCommand("wave resume --retry-failed --hook ./hook")
	wave.waitForOutput("host-0 is blocked: an earlier patch has not ended: its hook may still run")
	require.Nil(t, c.takeHook())
	c.runCommand(1, "host uncordon host-0")
	c.runCommand(0, "wave acknowledge host-0 --failed killed")
	require.Equal(t, "host-0", c.waitForHook().host)
}

func TestHostThatMayRebootIsUncordonedOnlyByForce(t *testing.T) {
	c := startCluster(t, 3)
	wave := c.startWave(2, "--first-stage 2 --max-hosts 2")
	failed, succeeded := c.waitForHook(), c.waitForHook()
	c.runCommand(0, "wave abort")
	c.runCommand(1, "host uncordon %s", failed.host)
	failed.finish(1)
	succeeded.finish(0)
	require.Contains(t, wave.waitForExit(1), failed.host+`: the hook ended with "exit status 1"; its last output: last line of the hook`)
	c.runCommand(0, "host drain host-0 host-1")
	for _, name := range c.patchedHosts {
		require.Contains(t, c.runCommand(1, "host uncordon %s", name), "has not rebooted since")
	}
	c.rebootHost("host-0")
	c.runCommand(0, "host uncordon host-0")
	c.runCommand(0, "host uncordon host-1 --force")
	c.fillHosts(2, 1)
}

func TestRebootBeforeTheHookDoesNotCount(t *testing.T) {
	c := startCluster(t, 2)
	c.fillHosts(2, 1)
	c.runCommand(0, "wave start --acknowledge --no-wait --health-period 100ms %s %s", c.writeHostList(2), tolerantFlags)
	c.waitForPhase(hostSafe)
	c.rebootHost("host-0")
	wave := c.startCommand("wave resume %s", hookFlags)
	c.waitForHook().finish(0)
	c.waitForPhase(apiv1.WaveHostPhase_WAVE_HOST_PHASE_CHECKING)
	time.Sleep(observationTime)
	require.Equal(t, "waiting for the host to reboot", c.listWaveHosts()[0].Reason)
	c.rebootHost("host-0")
	c.serveHooks(wave, c.rebootHost, nil)
	wave.waitForExit(0)
	c.requireRunningCount(2)
}

func TestInterruptedCommandLetsItsHooksFinish(t *testing.T) {
	t.Parallel()
	for flags, expected := range map[string]string{"": "interrupted", "--timeout 8s": "--timeout 8s has passed"} {
		t.Run(expected, func(t *testing.T) {
			c := startCluster(t, 2)
			wave := c.startWave(2, "--no-reboot "+flags)
			started := c.waitForHook()
			if flags == "" {
				require.NoError(t, wave.Process.Signal(syscall.SIGINT))
			}
			wave.waitForOutput("Waiting for the running hooks")
			started.finish(0)
			output := wave.waitForExit(1)
			require.Contains(t, output, "host-0: last line of the hook\n")
			require.Contains(t, output, expected)
			c.waitForPhase(hostSafe)
			require.EqualValues(t, 1, c.getWave().DoneCount)
			require.Nil(t, c.takeHook())
		})
	}
}

func TestHostThatReturnsLateCanBeAcknowledged(t *testing.T) {
	c := startCluster(t, 1)
	require.Contains(t, c.runCommand(1, "wave start --acknowledge --patch-timeout 3s --health-period 100ms %s", c.writeHostList(1)), "1 failed")
	c.rebootHost("host-0")
	c.runCommand(0, "wave acknowledge host-0")
	c.runCommand(0, "wave status --watch")
	require.False(t, c.GetHost("host-0").IsCordoned)
}

func TestCommandThatCouldMeanTwoWavesRequiresAnID(t *testing.T) {
	c := startCluster(t, 2)
	c.runCommand(0, "wave start --no-wait %s", c.writeNames("host-0"))
	firstID := fmt.Sprintf("%016x", c.getWave().Id)
	c.runCommand(0, "wave start --no-wait %s", c.writeNames("host-1"))
	for _, name := range []string{"abort", "pause", "resume", "status", "hosts", "report"} {
		require.Regexp(t, "a wave id is required.*"+firstID, c.runCommand(2, "wave %s", name))
	}
	c.runCommand(0, "wave abort %s", firstID)
	clustertest.WaitUntil(t, "the first wave has released its host", func() bool { return c.GetHost("host-0").DrainId == 0 })
	require.Regexp(t, "State: +running", c.runCommand(0, "wave status"))
}

func TestRebootDuringAHookDoesNotCountByDefault(t *testing.T) {
	c := startCluster(t, 2)
	c.fillHosts(2, 1)
	wave := c.startCommand("wave start --hook ./hook --health-period 100ms %s %s", tolerantFlags, c.writeHostList(2))
	for _, release := range []func(string){c.rebootHost, func(host string) { c.runCommand(0, "wave acknowledge %s", host) }} {
		started := c.waitForHook()
		c.rebootHost(started.host)
		started.finish(0)
		wave.waitForOutput(started.host + " is blocked: it rebooted before its hook ended")
		c.GetNode("controller-0").Kill()
		require.NoError(t, c.GetNode("controller-0").Start(t.Context()))
		require.NoError(t, c.WaitUntilReady(t.Context()))
		time.Sleep(observationTime)
		require.True(t, c.GetHost(started.host).IsCordoned)
		c.runCommand(1, "host uncordon %s", started.host)
		release(started.host)
	}
	wave.waitForExit(0)
	c.requireRunningCount(2)
}

func TestHostWithAScheduledShutdownWaitsForIt(t *testing.T) {
	if exec.Command("unshare", "--mount", "true").Run() != nil {
		t.Skip("a mount namespace needs CAP_SYS_ADMIN")
	}
	c := startCluster(t, 1)
	runDirectory, wrapper := t.TempDir(), filepath.Join(c.directory, "wrapper")
	schedulePath := filepath.Join(runDirectory, "systemd/shutdown/scheduled")
	require.NoError(t, os.MkdirAll(filepath.Dir(schedulePath), 0o755))
	require.NoError(t, os.WriteFile(schedulePath, []byte("MODE=reboot\n"), 0o600))
	install := exec.Command("install", "/dev/stdin", wrapper)
	install.Stdin = strings.NewReader(fmt.Sprintf(
		"#!/bin/sh\nexec unshare --mount sh -c 'mount --no-mtab --bind \"$0\" /run && exec \"$@\"' %q %q \"$@\"\n", runDirectory, clustertest.Build(t)))
	require.NoError(t, install.Run())
	require.NoError(t, c.GetNode("host-0").Restart(t.Context(), cluster.Program{Binary: wrapper}))

	wave := c.startWave(1, "")
	started := c.waitForHook()
	c.rebootHost("host-0")
	started.finish(0)
	isWaiting := func() bool { return strings.Contains(c.listWaveHosts()[0].Reason, "shutdown that is scheduled") }
	clustertest.WaitUntil(t, "the host waits for its shutdown", isWaiting)
	time.Sleep(3 * observationTime) // Three failed probes would fail the host.
	require.True(t, isWaiting())
	require.True(t, c.GetHost("host-0").IsCordoned)
	c.GetNode("host-0").Kill()
	require.NoError(t, os.Remove(schedulePath))
	c.rebootHost("host-0")
	wave.waitForExit(0)
}

func TestDrainFailsIfAnEmptiedHostWasUncordoned(t *testing.T) {
	c := startCluster(t, 3)
	c.GetNode("host-1").Kill()
	clustertest.WaitUntil(t, "host-1 is disconnected", func() bool { return !c.GetHost("host-1").IsConnected })
	drain := c.startCommand("host drain host-0 host-1")
	clustertest.WaitUntil(t, "host-0 is safe", func() bool { return c.GetHost("host-0").IsSafeToReboot })
	c.runCommand(0, "host uncordon host-0")
	require.NoError(t, c.GetNode("host-1").Start(t.Context()))
	output := drain.waitForExit(1)
	require.Contains(t, output, "host-0 was emptied, but is no longer safe to reboot: the host is not cordoned")
	require.NotContains(t, output, "Safe to reboot")
}

func TestPatchTimeoutKillsNoHookWhileItsWaveIsPaused(t *testing.T) {
	const patchTimeout = 20 * time.Second
	c := startCluster(t, 1)
	wave := c.startWave(1, fmt.Sprint("--no-reboot --patch-timeout ", patchTimeout))
	c.waitForHook()
	c.runCommand(0, "wave pause")
	time.Sleep(patchTimeout + observationTime)
	require.Equal(t, apiv1.WaveHostPhase_WAVE_HOST_PHASE_PATCHING, c.listWaveHosts()[0].Phase)
	c.runCommand(0, "wave resume --no-wait")
	require.Contains(t, wave.waitForExit(1), "the hook was killed after the patch timeout")
}
