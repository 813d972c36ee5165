package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/knownissue"
)

func (c *testCluster) partitionFromStores(host string) {
	var stores []string
	for _, store := range c.GetNodes(pki.RoleStore) {
		stores = append(stores, store.Name)
	}
	c.partitionNode(host, stores...)
}

func TestDestinationThatLosesTheStoreInPrecopyIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Config{})
	c.onPhase(fault.PhasePrecopy, func() {
		// The destination has time to become ready. Its last echo then expires, while its links still count as up.
		time.Sleep(2 * time.Second)
		c.partitionFromStores("host-1")
		time.Sleep(2 * time.Second)
	})
	migration := c.waitForMigration(c.startMigration("host-1", waitTimeout), apiv1.MigrationState_MIGRATION_STATE_REFUSED)
	require.Equal(t, handoff.SideDestination, migration.Result.FailureSide)
	require.Zero(t, migration.Result.Metrics.PauseNs)
	c.partitionNode("host-1")
	c.requireProgress()
	c.finishAndCheck()
}

func TestVMLeavesADestinationThatHasLostTheStoreInThePause(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Config{})
	c.onPhase(fault.PhasePaused, func() { c.partitionFromStores("host-1") })
	c.waitForMigration(c.startMigration("host-1", waitTimeout), apiv1.MigrationState_MIGRATION_STATE_FINISHING)
	_, err := c.Operator.MigrateVm(c.ctx, &apiv1.MigrateVmRequest{Name: vmName, Destination: "host-0"})
	knownissue.ExpectFailure(t, "vm-trapped-on-host-without-store", err)
}
