package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/handoff"
)

func TestCancellationOfAFailedAttemptReportsItsOpenRetry(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	destination := c.Hosts[1]
	destination.FailsLaunches = true
	c.StartMigration("vm", "")
	first := c.GetLastMigration()
	c.WaitUntil("the first attempt has failed", func() bool { return c.GetLastMigration().EndUnixNs != 0 })
	destination.FailsLaunches = false
	c.InjectAt(destination, handoff.Kind_KIND_LOADED, func() { destination.IsIsolated = true })
	retry := c.WaitForMigrationState(apiv1.MigrationState_MIGRATION_STATE_IN_DOUBT)
	require.NotEqual(t, first.Id, retry.Id)
	result := coretest.MustCall(c, (*core.Core).CancelMigration, &apiv1.CancelMigrationRequest{Id: first.Id, Wait: true})
	require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_IN_DOUBT, result.State)
}
