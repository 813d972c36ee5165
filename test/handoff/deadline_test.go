package handoff

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
)

func TestPauseAcrossAnAgentCrashIsReported(t *testing.T) {
	t.Parallel()
	const outage = time.Second
	c := clustertest.StartLoaded(t, cluster.Config{})
	source := c.GetNode("host-0")
	killed := c.OnPhase(fault.PhasePaused, source.Kill)
	startTime := time.Now()
	id := c.StartMigration("host-1", clustertest.WaitTimeout)
	c.WaitForSignal("the source agent is dead", killed)
	time.Sleep(outage)
	require.NoError(t, source.Start(c.Context))

	migration := c.WaitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK)
	clustertest.RequireTransientFailure(t, migration, handoff.SideSource, "the agent restarted")
	pause := time.Duration(migration.Result.Metrics.PauseNs)
	require.Greater(t, pause, outage)
	require.Less(t, pause, time.Since(startTime))
	c.RequireProgress()
	c.FinishAndCheck()
}

func TestRoundTripThatExceedsThePauseDeadlineIsRefusedBeforeThePause(t *testing.T) {
	t.Parallel()
	c := clustertest.StartLoaded(t, cluster.Config{})
	setRoundTrip := func(roundTrip time.Duration) {
		for name, peer := range map[string]string{"host-0": "host-1", "host-1": "host-0"} {
			assert.NoError(t, c.GetNode(name).UpdateFaults(c.Context, func(settings *fault.Settings) {
				settings.Links = []fault.LinkFault{{Peer: peer, Delay: roundTrip / 2}}
			}))
		}
	}
	requireRefusal := func() {
		migration := c.WaitForMigration(c.StartMigration("host-1", 0), apiv1.MigrationState_MIGRATION_STATE_REFUSED)
		clustertest.RequireTransientFailure(t, migration, apiv1.FailureSide_FAILURE_SIDE_UNSPECIFIED, "the round trip to host-1 is")
		require.Zero(t, migration.Result.Metrics.PauseNs)
	}
	// The link becomes slow during the first attempt, and is slow from the start of the second.
	c.OnPhase(fault.PhasePrecopy, func() { setRoundTrip(72 * time.Millisecond) })
	requireRefusal()
	requireRefusal()
	c.MigrateAndWait("host-1")
	c.FinishAndCheck()
}
