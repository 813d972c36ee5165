package wave_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/handoff"
)

func TestDrainKeepsItsConcurrencyAcrossFailovers(t *testing.T) {
	// In a few seeds, a destination is the last host to reconnect before the last batch.
	for seed := range uint64(300) {
		checkDrainAcrossFailovers(t, seed)
	}
}

func checkDrainAcrossFailovers(t *testing.T, seed uint64) {
	c := coretest.NewCluster(t, seed, 6, 3)
	c.CreateVMs(12, "host-0")
	c.CreateVMs(12, "host-1")
	drainID := c.DrainHosts(4, "host-0", "host-1")
	for range 2 {
		c.Sleep(150 * time.Millisecond)
		c.RestartController(500 * time.Millisecond)
		c.Sleep(600 * time.Millisecond)
	}
	drain := c.WaitForDrain(drainID)
	require.EqualValues(t, 24, drain.CompletedCount)
	require.EqualValues(t, 2, drain.EmptiedHostCount)
	migrations := c.ListMigrations(&apiv1.ListMigrationsRequest{DrainId: drainID})
	require.Equal(t, 4, coretest.GetPeakOpenCount(migrations))
	require.NotEqual(t, migrations[0].Source, migrations[1].Source)
	for _, h := range c.Hosts[2:] {
		require.EqualValues(t, 6, c.GetHost(h.Name).VmCount, "seed %d", seed)
	}
}

func TestSynchronizedDrainPausesEachBatchAtOnce(t *testing.T) {
	for _, concurrency := range []int{12, 4} {
		c := coretest.NewCluster(t, 1, 5, 3)
		c.CreateVMs(6, "host-0")
		c.CreateVMs(6, "host-1")
		c.Hosts[4].FailsLaunches = true
		request := &apiv1.DrainHostsRequest{Names: []string{"host-0", "host-1"}, Concurrency: uint32(concurrency), Synchronized: true}
		c.WaitForDrain(coretest.MustCall(c, (*core.Core).DrainHosts, request).Id)
		batchSizes := map[int64]int{}
		for _, migration := range c.ListMigrations(&apiv1.ListMigrationsRequest{States: []apiv1.MigrationState{coretest.MigrationCompleted}}) {
			// The delay counts from the command's arrival.
			require.Equal(t, migration.BarrierUnixNs+int64(coretest.NetworkLatency), migration.Result.Metrics.PauseStartUnixNs)
			batchSizes[migration.BarrierUnixNs]++
		}
		require.Len(t, batchSizes, 12/concurrency)
	}
}

func TestDrainWaitsForCapacityAndForItsHost(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVMs(3, "host-0")
	c.Hosts[0].Kill()
	c.Hosts[1].PowerOff()
	drainID := c.DrainHosts(2, "host-0")
	c.Sleep(time.Minute)
	require.Contains(t, c.GetDrain(drainID).Blockers[0].Reason, "host-0 is disconnected")
	c.Hosts[0].Start()
	c.Sleep(time.Minute)
	require.Contains(t, c.GetDrain(drainID).Blockers[0].Reason, "there is no other connected, uncordoned host")
	c.Hosts[1].Start()
	safe := coretest.MustCall(c, (*core.Core).WaitForSafeHosts, &apiv1.WaitForSafeHostsRequest{Names: []string{"host-0", "host-1"}})
	require.Equal(t, []string{"host-0"}, safe.SafeNames)
	require.NoError(t, c.Hosts[0].FindDependent())
}

func TestUncordonEndsADrain(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVMs(5, "host-0")
	drainID := c.DrainHosts(1, "host-0")
	c.UncordonHosts("host-0")
	require.Zero(t, c.WaitForDrain(drainID).EmptiedHostCount)
	c.WaitForAgreement()
	c.Sleep(time.Minute)
	require.EqualValues(t, 5, c.GetHost("host-0").VmCount)
	require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_CANCELLED, c.GetLastMigration().State)
}

func TestEmptyHostIsNotSafeBeforeItReportsToANewLeader(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	require.Contains(t, c.GetHost("host-0").UnsafeReason, "not cordoned")
	c.WaitForDrain(c.DrainHosts(1, "host-0"))
	require.True(t, c.GetHost("host-0").IsSafeToReboot)
	c.Unreachable["host-0"] = true
	c.RestartController(0)
	c.Sleep(time.Minute)
	require.Contains(t, c.GetHost("host-0").UnsafeReason, "disconnected")
}

func TestSourceIsNotSafeBeforeTheDestinationHoldsTheDisks(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.InjectAt(c.Hosts[1], handoff.Kind_KIND_RUNNING, c.Hosts[1].Kill)
	drainID := c.DrainHosts(1, "host-0")
	c.Sleep(time.Minute)
	require.Equal(t, apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED, c.GetLastMigration().Result.GetOutcome())
	require.Equal(t, coretest.MigrationFinishing, c.GetLastMigration().State)
	require.False(t, c.GetHost("host-0").IsSafeToReboot)
	c.Hosts[1].Start()
	require.EqualValues(t, 1, c.WaitForDrain(drainID).CompletedCount)
}
