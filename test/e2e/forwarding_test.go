package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/fault"
)

// The disk has 8,192 blocks, so about 20 of the carried writes overlap an earlier one, and need their replays.
const minForwardedCount = fullDepth * 9 / 10

func (c *testCluster) delayStorage(latency time.Duration) {
	for _, store := range c.GetNodes(pki.RoleStore) {
		require.NoError(c.t, store.UpdateFaults(c.ctx, func(settings *fault.Settings) { settings.Storage.Latency = latency }))
	}
}

// completeByForwarding pauses the guest with full queues. The store answers those requests
// during the pause, and holds every later one, so only a forwarded outcome can complete a request.
func (c *testCluster) completeByForwarding(duringPause func(id uint64)) (id uint64) {
	hasReachedPhase, canContinue := make(chan struct{}, 1), make(chan struct{}, 1)
	for _, phase := range []fault.Phase{fault.PhasePrecopy, fault.PhasePaused} {
		c.onPhase(phase, func() { hasReachedPhase <- struct{}{}; <-canContinue })
	}
	id = c.startMigration("host-1", waitTimeout)
	c.waitForSignal("the first round is sent", hasReachedPhase)
	// Meanwhile the destination, which has launched already, sends its registration.
	for range 5 {
		c.requireProgress()
	}
	c.delayStorage(time.Hour)
	var completedCount uint64
	c.waitUntil("the store holds all requests", func() bool {
		time.Sleep(500 * time.Millisecond)
		status, previousCount := c.getGuestStatus(), completedCount
		completedCount = status.CompletedCount
		return status.SubmittedCount-completedCount == fullDepth && completedCount == previousCount
	})
	canContinue <- struct{}{}
	c.waitForSignal("the guest is paused", hasReachedPhase)
	c.delayStorage(0)
	c.delayStorage(time.Hour)
	duringPause(id)
	close(canContinue)
	c.waitUntil("most carried requests have completed", func() bool {
		// The call fails while the controller still names the source.
		status, _ := c.Operator.ControlGuest(c.ctx, &apiv1.ControlGuestRequest{Name: vmName})
		return status.GetCompletedCount() >= completedCount+minForwardedCount
	})
	require.LessOrEqual(c.t, c.getGuestStatus().CompletedCount, completedCount+fullDepth)
	return id
}

func TestCarriedRequestsCompleteWhileTheirReplaysAreHeld(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Config{})
	id := c.completeByForwarding(func(uint64) {})
	c.waitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_FINISHING)

	c.delayStorage(200 * time.Millisecond)
	migration := c.waitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
	require.EqualValues(t, fullDepth, migration.Result.Metrics.CarriedRequestCount)
	require.GreaterOrEqual(t, migration.ForwardedCompletionCount, uint64(minForwardedCount))
	require.LessOrEqual(t, migration.ForwardedCompletionCount, uint64(fullDepth))
	c.requireProgress()
	c.finishAndCheck()
}

func TestRollbackCompletesRequestsWhileTheirReplaysAreHeld(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Config{})
	id := c.completeByForwarding(func(id uint64) {
		_, err := c.Operator.CancelMigration(c.ctx, &apiv1.CancelMigrationRequest{Id: id})
		require.NoError(t, err)
		c.waitForGuestCount(1)
	})
	c.waitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_CANCELLED)
	require.Equal(t, "host-0", c.getVM().Host)

	c.delayStorage(200 * time.Millisecond)
	c.requireProgress()
	c.finishAndCheck()
}
