package handoff

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
)

// The disk has 8,192 blocks, so about 20 of the carried writes overlap an earlier one, and need their replays.
const minForwardedCount = clustertest.FullDepth * 9 / 10

func delayStorage(c *clustertest.LoadedFixture, latency time.Duration) {
	for _, store := range c.GetNodes(pki.RoleStore) {
		require.NoError(c.T, store.UpdateFaults(c.Context, func(settings *fault.Settings) { settings.Storage.Latency = latency }))
	}
}

// completeByForwarding pauses the guest with full queues. The store answers those requests
// during the pause, and holds every later one, so only a forwarded outcome can complete a request.
func completeByForwarding(c *clustertest.LoadedFixture, duringPause func(id uint64)) (id uint64) {
	hasReachedPhase, canContinue := make(chan struct{}, 1), make(chan struct{}, 1)
	for _, phase := range []fault.Phase{fault.PhasePrecopy, fault.PhasePaused} {
		c.OnPhase(phase, func() { hasReachedPhase <- struct{}{}; <-canContinue })
	}
	id = c.StartMigration("host-1", clustertest.WaitTimeout)
	c.WaitForSignal("the first round is sent", hasReachedPhase)
	// Meanwhile the destination, which has launched already, sends its registration.
	for range 5 {
		c.RequireProgress()
	}
	delayStorage(c, time.Hour)
	var completedCount uint64
	c.WaitUntil("the store holds all requests", func() bool {
		time.Sleep(500 * time.Millisecond)
		status, previousCount := c.GetGuestStatus(clustertest.VMName), completedCount
		completedCount = status.CompletedCount
		return status.SubmittedCount-completedCount == clustertest.FullDepth && completedCount == previousCount
	})
	canContinue <- struct{}{}
	c.WaitForSignal("the guest is paused", hasReachedPhase)
	delayStorage(c, 0)
	delayStorage(c, time.Hour)
	duringPause(id)
	close(canContinue)
	c.WaitUntil("most carried requests have completed", func() bool {
		// The call fails while the controller still names the source.
		status, _ := c.Operator.ControlGuest(c.Context, &apiv1.ControlGuestRequest{Name: clustertest.VMName})
		return status.GetCompletedCount() >= completedCount+minForwardedCount
	})
	require.LessOrEqual(c.T, c.GetGuestStatus(clustertest.VMName).CompletedCount, completedCount+clustertest.FullDepth)
	return id
}

func TestCarriedRequestsCompleteWhileTheirReplaysAreHeld(t *testing.T) {
	t.Parallel()
	c := clustertest.StartLoaded(t, cluster.Config{})
	id := completeByForwarding(c, func(uint64) {})
	c.WaitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_FINISHING)

	delayStorage(c, 200*time.Millisecond)
	migration := c.WaitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
	require.EqualValues(t, clustertest.FullDepth, migration.Result.Metrics.CarriedRequestCount)
	require.GreaterOrEqual(t, migration.ForwardedCompletionCount, uint64(minForwardedCount))
	require.LessOrEqual(t, migration.ForwardedCompletionCount, uint64(clustertest.FullDepth))
	c.RequireProgress()
	c.FinishAndCheck()
}

func TestRollbackCompletesRequestsWhileTheirReplaysAreHeld(t *testing.T) {
	t.Parallel()
	c := clustertest.StartLoaded(t, cluster.Config{})
	id := completeByForwarding(c, func(id uint64) {
		_, err := c.Operator.CancelMigration(c.Context, &apiv1.CancelMigrationRequest{Id: id})
		require.NoError(t, err)
		c.WaitForGuestCount(1)
	})
	c.WaitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_CANCELLED)
	require.Equal(t, "host-0", c.GetVM(clustertest.VMName).Host)

	delayStorage(c, 200*time.Millisecond)
	c.RequireProgress()
	c.FinishAndCheck()
}
