package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/handoff"
)

func TestCancellationOfAFailedAttemptReportsItsOpenRetry(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createVM("vm", "host-0")
	destination := c.hosts[1]
	destination.FailsLaunches = true
	c.startMigration("vm", "")
	first := c.getLastMigration()
	c.waitUntil("the first attempt has failed", func() bool { return c.getLastMigration().EndUnixNs != 0 })
	destination.FailsLaunches = false
	c.injectAt(destination, handoff.Kind_KIND_LOADED, func() { destination.IsIsolated = true })
	retry := c.waitForMigrationState(apiv1.MigrationState_MIGRATION_STATE_IN_DOUBT)
	require.NotEqual(t, first.Id, retry.Id)
	result := mustCall(c, (*core.Core).CancelMigration, &apiv1.CancelMigrationRequest{Id: first.Id, Wait: true})
	require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_IN_DOUBT, result.State)
}
