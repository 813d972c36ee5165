package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/handoff"
)

// getPeakOpenCount returns the most attempts that were open at once, from their own times.
func getPeakOpenCount(migrations []*apiv1.Migration) int {
	peakCount := 0
	for _, started := range migrations {
		openCount := 0
		for _, other := range migrations {
			if other.StartUnixNs <= started.StartUnixNs && started.StartUnixNs < other.EndUnixNs {
				openCount++
			}
		}
		peakCount = max(peakCount, openCount)
	}
	return peakCount
}

func TestDrainKeepsItsConcurrencyAcrossFailovers(t *testing.T) {
	// In a few seeds, a destination is the last host to reconnect before the last batch.
	for seed := range uint64(300) {
		checkDrainAcrossFailovers(t, seed)
	}
}

func checkDrainAcrossFailovers(t *testing.T, seed uint64) {
	c := newCluster(t, seed, 6, 3)
	c.createVMs(12, "host-0")
	c.createVMs(12, "host-1")
	drainID := c.drainHosts(4, "host-0", "host-1")
	for range 2 {
		c.sleep(150 * time.Millisecond)
		c.restartController(500 * time.Millisecond)
		c.sleep(600 * time.Millisecond)
	}
	drain := c.waitForDrain(drainID)
	require.EqualValues(t, 24, drain.CompletedCount)
	require.EqualValues(t, 2, drain.EmptiedHostCount)
	migrations := c.listMigrations(&apiv1.ListMigrationsRequest{DrainId: drainID})
	require.Equal(t, 4, getPeakOpenCount(migrations))
	require.NotEqual(t, migrations[0].Source, migrations[1].Source)
	for _, h := range c.hosts[2:] {
		require.EqualValues(t, 6, c.getHost(h.Name).VmCount, "seed %d", seed)
	}
}

func TestSynchronizedDrainPausesEachBatchAtOnce(t *testing.T) {
	for _, concurrency := range []int{12, 4} {
		c := newCluster(t, 1, 5, 3)
		c.createVMs(6, "host-0")
		c.createVMs(6, "host-1")
		c.hosts[4].FailsLaunches = true
		request := &apiv1.DrainHostsRequest{Names: []string{"host-0", "host-1"}, Concurrency: uint32(concurrency), Synchronized: true}
		c.waitForDrain(mustCall(c, (*core.Core).DrainHosts, request).Id)
		batchSizes := map[int64]int{}
		for _, migration := range c.listMigrations(&apiv1.ListMigrationsRequest{States: []apiv1.MigrationState{migrationCompleted}}) {
			// The delay counts from the command's arrival.
			require.Equal(t, migration.BarrierUnixNs+int64(networkLatency), migration.Result.Metrics.PauseStartUnixNs)
			batchSizes[migration.BarrierUnixNs]++
		}
		require.Len(t, batchSizes, 12/concurrency)
	}
}

func TestDrainWaitsForCapacityAndForItsHost(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createVMs(3, "host-0")
	c.hosts[0].Kill()
	c.hosts[1].PowerOff()
	drainID := c.drainHosts(2, "host-0")
	c.sleep(time.Minute)
	require.Contains(t, c.getDrain(drainID).Blockers[0].Reason, "host-0 is disconnected")
	c.hosts[0].Start()
	c.sleep(time.Minute)
	require.Contains(t, c.getDrain(drainID).Blockers[0].Reason, "there is no other connected, uncordoned host")
	c.hosts[1].Start()
	safe := mustCall(c, (*core.Core).WaitForSafeHosts, &apiv1.WaitForSafeHostsRequest{Names: []string{"host-0", "host-1"}})
	require.Equal(t, []string{"host-0"}, safe.SafeNames)
	require.NoError(t, c.hosts[0].FindDependent())
}

func TestUncordonEndsADrain(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createVMs(5, "host-0")
	drainID := c.drainHosts(1, "host-0")
	c.uncordonHosts("host-0")
	require.Zero(t, c.waitForDrain(drainID).EmptiedHostCount)
	c.waitForAgreement()
	c.sleep(time.Minute)
	require.EqualValues(t, 5, c.getHost("host-0").VmCount)
	require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_CANCELLED, c.getLastMigration().State)
}

func TestEmptyHostIsNotSafeBeforeItReportsToANewLeader(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	require.Contains(t, c.getHost("host-0").UnsafeReason, "not cordoned")
	c.waitForDrain(c.drainHosts(1, "host-0"))
	require.True(t, c.getHost("host-0").IsSafeToReboot)
	c.unreachable["host-0"] = true
	c.restartController(0)
	c.sleep(time.Minute)
	require.Contains(t, c.getHost("host-0").UnsafeReason, "disconnected")
}

func TestSourceIsNotSafeBeforeTheDestinationHoldsTheDisks(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createVM("vm", "host-0")
	c.injectAt(c.hosts[1], handoff.Kind_KIND_RUNNING, c.hosts[1].Kill)
	drainID := c.drainHosts(1, "host-0")
	c.sleep(time.Minute)
	require.Equal(t, apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED, c.getLastMigration().Result.GetOutcome())
	require.Equal(t, migrationFinishing, c.getLastMigration().State)
	require.False(t, c.getHost("host-0").IsSafeToReboot)
	c.hosts[1].Start()
	require.EqualValues(t, 1, c.waitForDrain(drainID).CompletedCount)
}
