//go:build qemu

package qemu

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

// slowLinkOptions send less than guest/memory.c dirties.
var slowLinkOptions = &apiv1.HandoffOptions{BandwidthBytesPerSecond: 4 << 20, MaxPauseNs: int64(time.Second)}

func (c *testCluster) createMemoryVM(flags ...string) *testVM {
	v := c.createVM("memory", 1, append([]string{fmt.Sprintf("--memory=%dMiB", c.memoryMiB), "--kernel=memory"}, flags...)...)
	v.waitForMemoryCheck()
	return v
}

// waitForMemoryCheck returns once guest/memory.c has verified all its memory again.
func (v *testVM) waitForMemoryCheck() {
	countRounds := func() int {
		_, output, _ := strings.Cut(v.readConsole(), "memory ready")
		return strings.Count(output, ".")
	}
	startCount := countRounds()
	waitUntil(v.t, "the guest has verified all its memory", func() bool { return countRounds() >= startCount+2 })
}

func (v *testVM) getProcess() procfs.Proc {
	v.waitForProcessCount(1)
	pids, err := v.ListGuestPIDs()
	require.NoError(v.t, err)
	process, err := procfs.NewProc(pids[0])
	require.NoError(v.t, err)
	return process
}

func hasStoppedThread(process procfs.Proc) bool {
	threads, _ := procfs.AllThreads(process.PID) // An exited process has none.
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		status, err := thread.Stat()
		return err == nil && status.State == "t"
	})
}

func TestZeroPagesAreNotSent(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		c.memoryMiB = 2048
		v := c.createVM("firmware", 1, fmt.Sprintf("--memory=%dMiB", c.memoryMiB))
		// QEMU's own stream has 8 or 9 bytes for each zero page.
		require.Less(t, v.migrate().SentBytes, uint64(c.memoryMiB<<20/4096*8))
	})
}

func TestThrottledGuestOutlivesItsAgent(t *testing.T) {
	runWithAndWithoutMultifd(t, func(t *testing.T, c *testCluster) {
		v := c.createMemoryVM()
		process := v.getProcess()
		countSockets := func() int {
			targets, err := process.FileDescriptorTargets()
			require.NoError(t, err)
			return strings.Count(fmt.Sprint(targets), "socket:")
		}
		socketCount, id := countSockets(), v.startMigration(slowLinkOptions)
		waitUntil(t, "the vCPU is throttled", func() bool { return v.readConsole() != "" && hasStoppedThread(process) })
		v.restartAgent(func() { require.False(t, hasStoppedThread(process)) })
		require.NotEqual(t, apiv1.MigrationState_MIGRATION_STATE_COMPLETED, v.waitForMigration(id).State)
		v.waitForMemoryCheck()
		require.Equal(t, socketCount, countSockets())
		v.migrate()
		v.waitForMemoryCheck()
	})
}

// Behind a wrapper that forks, the agent has no process to trace, as under a security module that forbids it.
func TestUntraceableQEMUIsThrottledByAutoConverge(t *testing.T) {
	if testing.Short() {
		t.Skip("auto-converge takes seconds for each step")
	}
	t.Parallel()
	c := startCluster(t)
	c.memoryMiB = multifdMemoryMiB
	c.setQEMU("default", "11.1", "")
	script := strings.Replace(wrapperScript, "exec ", "", 1) + "exit\n"
	require.NoError(t, os.WriteFile(filepath.Join(c.directory, "qemu"), []byte(script), 0o755))
	testThrottling(t, c)
}
