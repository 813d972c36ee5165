//go:build qemu

package qemu

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/fault"
)

const smallMemoryMiB = 48

// createMemoryVM returns a guest that rewrites and verifies 32 MiB without end.
func (c *testCluster) createMemoryVM() *testVM {
	return c.createMemoryVMOfSize(c.selectMemoryMiB(smallMemoryMiB))
}

func (c *testCluster) createMemoryVMOfSize(memoryMiB int) *testVM {
	v := c.createVM("memory", 1, "--accelerator=tcg", fmt.Sprintf("--memory=%dMiB", memoryMiB), "--kernel=memory")
	v.waitForVerifiedRounds(100)
	return v
}

// waitForVerifiedRounds waits until the guest of createMemoryVM has verified its memory count more times.
func (v *testVM) waitForVerifiedRounds(count int) {
	count += strings.Count(v.readConsole(), ".")
	waitUntil(v.t, "the guest has verified its memory", func() bool { return strings.Count(v.readConsole(), ".") >= count })
}

// runAfterFirstRound starts a migration that needs further rounds.
func (v *testVM) runAfterFirstRound(action func()) (id uint64) {
	return v.runAtPhase(fault.PhasePrecopy, &apiv1.HandoffOptions{MaxPauseNs: heldPauseOptions.MaxPauseNs, BandwidthBytesPerSecond: 16 << 20}, action)
}

func TestGuestRunsAfterItsAgentCrashesInALaterRound(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		v := c.createMemoryVM()
		directory, agent := v.getDirectory(), c.GetNode("host-0")
		id := v.runAfterFirstRound(agent.Kill)
		if c.qemuVersion != "7.2" {
			m, err := dialMonitor(directory)
			require.NoError(t, err)
			waitUntil(t, "the migration has failed", func() bool { return m.getMigrationStatus(t) == "failed" })
			m.socket.Close()
		}
		require.NoError(t, checkGuestKeepsRunning(directory))
		require.NoError(t, agent.Start(c.getContext()))
		v.waitForMigration(id)
		v.migrate()
		v.readConsole()
	})
}

func TestGuestRunsWhileItsAgentIsFrozenInALaterRound(t *testing.T) {
	t.Parallel()
	for _, memoryMiB := range []int{smallMemoryMiB, multifdMemoryMiB} {
		t.Run(fmt.Sprint(memoryMiB, "MiB"), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			c.setQEMU("default", "11.1", "")
			v := c.createMemoryVMOfSize(memoryMiB)
			directory, agent := v.getDirectory(), c.GetNode("host-0")
			defer agent.Kill()
			v.runAfterFirstRound(func() { _ = agent.Signal(syscall.SIGSTOP) })
			require.NoError(t, checkGuestKeepsRunning(directory))
		})
	}
}

// checkGuestKeepsRunning returns an error unless QEMU still answers after the timer of auto-converge would have synced the dirty bitmap.
func checkGuestKeepsRunning(directory string) error {
	// That is at the second tick of 5 s at the latest. A QEMU that blocks there stays blocked.
	const syncDelay, answerTimeout = 12 * time.Second, 10 * time.Second
	time.Sleep(syncDelay)
	for deadline := time.Now().Add(answerTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if isGuestRunning(directory) {
			return nil
		}
	}
	return errors.New("QEMU does not report a running guest")
}
