//go:build qemu

package qemu

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/fault"
)

// startMemoryVM uses QEMU 11.1, whose main thread can wait for a blocked migration thread.
func startMemoryVM(t *testing.T) *testVM {
	t.Parallel()
	c := startCluster(t)
	c.setQEMU("default", "11.1", "")
	return c.createMemoryVM()
}

// requireRecovery requires that the attempt id has left the guest on host-0, from where it moves with intact memory.
func (v *testVM) requireRecovery(id uint64) {
	migration := v.waitForMigration(id)
	require.NotEqual(v.t, apiv1.MigrationState_MIGRATION_STATE_COMPLETED, migration.State)
	require.Equal(v.t, "host-0", v.getVM().Host)
	v.waitForVerifiedRounds(3)
	waitUntil(v.t, "the destination is connected", func() bool {
		status, err := v.Operator.GetClusterStatus(v.getContext(), &apiv1.GetClusterStatusRequest{})
		require.NoError(v.t, err)
		return status.ConnectedHostCount == status.HostCount
	})
	v.migrate()
	v.waitForVerifiedRounds(3)
	v.waitForProcessCount(1)
}

func TestGuestRunsWhileItsDestinationIsFrozenInALaterRound(t *testing.T) {
	v := startMemoryVM(t)
	directory, destination := v.getDirectory(), v.GetNode("host-1")
	id := v.runAfterFirstRound(func() { assert.NoError(t, destination.Signal(syscall.SIGSTOP)) })
	require.NoError(t, checkGuestKeepsRunning(directory))
	v.waitForVerifiedRounds(3)
	// The source must end the attempt without the destination.
	waitUntil(t, "the source has ended the attempt", func() bool {
		migration, err := v.Operator.GetMigration(v.getContext(), &apiv1.GetMigrationRequest{Id: id})
		require.NoError(t, err)
		return migration.State != apiv1.MigrationState_MIGRATION_STATE_IN_PROGRESS || migration.Result != nil
	})
	require.NoError(t, destination.Signal(syscall.SIGCONT))
	v.requireRecovery(id)
}

func TestGuestRunsAfterAnAgentIsTerminatedInALaterRound(t *testing.T) {
	t.Parallel()
	for _, host := range []string{"host-0", "host-1"} {
		t.Run(host, func(t *testing.T) {
			v := startMemoryVM(t)
			directory, agent := v.getDirectory(), v.GetNode(host)
			id := v.runAfterFirstRound(agent.Terminate)
			require.NoError(t, checkGuestKeepsRunning(directory))
			require.NoError(t, agent.Start(v.getContext()))
			require.NoError(t, v.WaitUntilReady(v.getContext()))
			v.requireRecovery(id)
		})
	}
}

func TestSourceThatIsTerminatedInThePauseLeavesItsGuestPaused(t *testing.T) {
	v := startMemoryVM(t)
	agent := v.GetNode("host-0")
	id := v.runAtPhase(fault.PhaseCommit, heldPauseOptions, agent.Terminate)
	require.False(t, isGuestRunning(v.listCopyDirectories("host-0")[0]), "the source has resumed after its release")
	require.NoError(t, agent.Start(v.getContext()))
	v.requireAtMostOneRunning("host-0")
	require.NoError(t, v.WaitUntilReady(v.getContext()))
	v.waitForMigration(id)
	v.waitForVerifiedRounds(3)
	v.waitForProcessCount(1)
}
