// Package waves tests drains and patch waves on real processes, through the drainless command.
package waves

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

// tolerantFlags keep a busy machine from failing an attempt or using the pause budget.
const tolerantFlags = " --max-pause 30s --pause-limit 30s"

// hookFlags are for a test that reboots a host before it ends the host's hook.
const hookFlags = "--hook ./hook --hook-awaits-reboot"

// hookScript announces itself in a file, and ends with the status that the test writes to another.
const hookScript = `#!/bin/sh
name="$(dirname "$0")/$1.$$"
touch "$name.started"
until test -s "$name.status"; do test -e "$0" || exit 1; sleep 0.05; done
echo "last line of the hook" >&2
exit "$(cat "$name.status")"
`

func TestMain(m *testing.M) { clustertest.Main(m) }

type testCluster struct {
	*clustertest.Fixture
	directory string
	// patchedHosts has the host of each hook that has started.
	patchedHosts []string
}

func startCluster(t *testing.T, hostCount int) *testCluster {
	return startConfiguredCluster(t, cluster.Config{Size: cluster.Size{HostCount: hostCount, StoreCount: 3, ControllerCount: 1}})
}

func startConfiguredCluster(t *testing.T, config cluster.Config) *testCluster {
	t.Parallel()
	c := &testCluster{Fixture: clustertest.StartFixture(t, config), directory: t.TempDir()}
	// Writing an executable in this process would race with the forks of parallel tests.
	install := exec.Command("install", "/dev/stdin", filepath.Join(c.directory, "hook"))
	install.Stdin = strings.NewReader(hookScript)
	require.NoError(t, install.Run())
	t.Cleanup(c.killHookRunners)
	return c
}

// killHookRunners ends the runners of this test, each of which outlives its command until it has reported its open hooks.
func (c *testCluster) killHookRunners() {
	processes, err := procfs.AllProcs()
	require.NoError(c.T, err)
	for _, process := range processes {
		if directory, _ := process.Cwd(); directory == c.directory {
			_ = syscall.Kill(process.PID, syscall.SIGKILL)
		}
	}
}

// command is a drainless command that runs in the background.
type command struct {
	*exec.Cmd
	t          *testing.T
	outputPath string
	exited     context.Context
}

func (c *testCluster) startCommand(format string, arguments ...any) *command {
	output, err := os.CreateTemp(c.directory, "output")
	require.NoError(c.T, err)
	defer output.Close()
	exited, markExited := context.WithCancel(context.Background())
	started := &command{t: c.T, outputPath: output.Name(), exited: exited}
	started.Cmd = c.NewCommand(c.Context, strings.Fields(fmt.Sprintf(format, arguments...))...)
	started.Dir, started.Stdout, started.Stderr = c.directory, output, output
	require.NoError(c.T, started.Start())
	go func() {
		_ = started.Wait() // ProcessState has the outcome.
		markExited()
	}()
	c.T.Cleanup(func() {
		if c.T.Failed() {
			c.T.Logf("%s:\n%s", started.Args[1:], started.readOutput())
		}
	})
	return started
}

func (c *command) readOutput() string {
	output, err := os.ReadFile(c.outputPath)
	require.NoError(c.t, err)
	return string(output)
}

func (c *command) hasExited() bool { return c.exited.Err() != nil }

func (c *command) waitForOutput(text string) {
	c.t.Helper()
	clustertest.WaitUntil(c.t, "the command prints "+text, func() bool { return strings.Contains(c.readOutput(), text) })
}

// waitForExit returns the command's output.
func (c *command) waitForExit(expectedCode int) string {
	c.t.Helper()
	clustertest.WaitUntil(c.t, "the command exits", c.hasExited)
	require.Equal(c.t, expectedCode, c.ProcessState.ExitCode(), c.readOutput())
	return c.readOutput()
}

func (c *testCluster) runCommand(expectedCode int, format string, arguments ...any) string {
	c.T.Helper()
	return c.startCommand(format, arguments...).waitForExit(expectedCode)
}

// writeHostList returns the flag that selects the first hostCount hosts.
func (c *testCluster) writeHostList(hostCount int) string {
	var names []string
	for index := range hostCount {
		names = append(names, fmt.Sprint("host-", index))
	}
	return c.writeNames(names...)
}

func (c *testCluster) writeNames(names ...string) string {
	fileName := fmt.Sprint(names[0], "-", len(names), ".txt")
	require.NoError(c.T, os.WriteFile(filepath.Join(c.directory, fileName), []byte(strings.Join(names, "\n")), 0o600))
	return "--hosts " + fileName
}

// startWave starts a wave with a hook over the first hostCount hosts. flags override a short health period.
func (c *testCluster) startWave(hostCount int, flags string) *command {
	return c.startCommand("wave start %s --health-period 100ms %s %s %s", hookFlags, tolerantFlags, c.writeHostList(hostCount), flags)
}

// createVM creates a small stand-in guest. flags override its defaults.
func (c *testCluster) createVM(name, host, flags string) {
	c.T.Helper()
	c.runCommand(0, "vm create %s --host %s --memory 8MiB --disk-size 8MiB --queues 1 --queue-depth 8 --iops 20 --dirty-rate 0 %s", name, host, flags)
}

// fillHosts creates vmCount VMs on each of the first hostCount hosts.
func (c *testCluster) fillHosts(hostCount, vmCount int) {
	for index := range hostCount * vmCount {
		c.createVM(fmt.Sprint("vm-", index), fmt.Sprint("host-", index/vmCount), "")
	}
}

// hook is one run of hookScript.
type hook struct {
	t          *testing.T
	host, path string
}

func (h *hook) finish(exitCode int) {
	require.NoError(h.t, os.WriteFile(h.path+".status", fmt.Append(nil, exitCode), 0o600))
}

// takeHook returns a hook that has started since the last call, or nil.
func (c *testCluster) takeHook() *hook {
	paths, err := filepath.Glob(filepath.Join(c.directory, "*.started"))
	if require.NoError(c.T, err); len(paths) == 0 {
		return nil
	}
	require.NoError(c.T, os.Remove(paths[0]))
	host, _, _ := strings.Cut(filepath.Base(paths[0]), ".")
	c.patchedHosts = append(c.patchedHosts, host)
	return &hook{t: c.T, host: host, path: strings.TrimSuffix(paths[0], ".started")}
}

func (c *testCluster) waitForHook() (started *hook) {
	c.T.Helper()
	clustertest.WaitUntil(c.T, "a hook starts", func() bool {
		started = c.takeHook()
		return started != nil
	})
	return started
}

// serveHooks calls patch for each hook and lets it succeed, until wave exits. It calls poll, if not nil, in between.
func (c *testCluster) serveHooks(wave *command, patch func(host string), poll func()) {
	c.T.Helper()
	clustertest.WaitUntil(c.T, "the wave's command exits", func() bool {
		if started := c.takeHook(); started != nil {
			patch(started.host)
			started.finish(0)
		}
		if poll != nil {
			poll()
		}
		return wave.hasExited()
	})
}

// rebootHost returns once the controller knows the new boot.
func (c *testCluster) rebootHost(name string) {
	bootID, node := c.GetHost(name).BootId, c.GetNode(name)
	require.NoError(c.T, errors.Join(node.PowerOff(), node.Start(c.T.Context())))
	clustertest.WaitUntil(c.T, name+" has rebooted", func() bool { return c.GetHost(name).BootId != bootID })
}

// configureHost restarts a host's agent with settings of the form FLAG=VALUE.
func (c *testCluster) configureHost(name string, settings ...string) {
	program := cluster.Program{Binary: clustertest.Build(c.T)}
	for _, setting := range settings {
		flag, value, _ := strings.Cut(setting, "=")
		program.UnknownFlags = append(program.UnknownFlags, flag)
		program.Environment = append(program.Environment, "DRAINLESS_HOST_"+strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))+"="+value)
	}
	c.GetNode(name).Kill()
	clustertest.WaitUntil(c.T, name+" is disconnected", func() bool { return !c.GetHost(name).IsConnected })
	require.NoError(c.T, c.GetNode(name).Restart(c.T.Context(), program))
	clustertest.WaitUntil(c.T, name+" is connected", func() bool { return c.GetHost(name).IsConnected })
	c.runCommand(0, "host approve %s", name)
}

func (c *testCluster) listVMs(state apiv1.VmState) []*apiv1.Vm {
	response, err := c.Operator.ListVms(c.T.Context(), &apiv1.ListVmsRequest{States: []apiv1.VmState{state}})
	require.NoError(c.T, err)
	return response.Vms
}

func (c *testCluster) requireRunningCount(expectedCount int) {
	c.T.Helper()
	require.Len(c.T, c.listVMs(apiv1.VmState_VM_STATE_RUNNING), expectedCount)
}

func (c *testCluster) listMigrations(states ...apiv1.MigrationState) []*apiv1.Migration {
	migrations, err := c.Operator.ListAllMigrations(c.T.Context(), &apiv1.ListMigrationsRequest{States: states})
	require.NoError(c.T, err)
	return migrations
}

func (c *testCluster) getWave() *apiv1.Wave {
	wave, err := c.Operator.GetWave(c.T.Context(), &apiv1.GetWaveRequest{})
	require.NoError(c.T, err)
	return wave
}

func (c *testCluster) listWaveHosts(phases ...apiv1.WaveHostPhase) []*apiv1.WaveHost {
	hosts, err := c.Operator.ListAllWaveHosts(c.T.Context(), &apiv1.ListWaveHostsRequest{Phases: phases})
	require.NoError(c.T, err)
	return hosts
}

func (c *testCluster) waitForPhase(phase apiv1.WaveHostPhase) {
	c.T.Helper()
	clustertest.WaitUntil(c.T, "a host is in "+phase.String(), func() bool { return len(c.listWaveHosts(phase)) > 0 })
}
