package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/fault"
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

// moveToHostWithoutStore returns the attempt that has left the VM stalled on host-1.
func (c *testCluster) moveToHostWithoutStore() *apiv1.Migration {
	c.onPhase(fault.PhasePaused, func() { c.partitionFromStores("host-1") })
	migration := c.waitForMigration(c.startMigration("host-1", waitTimeout), apiv1.MigrationState_MIGRATION_STATE_FINISHING)
	c.waitUntil("the attempt names `vm migrate` as its remedy", func() bool {
		current, err := c.Operator.GetMigration(c.ctx, &apiv1.GetMigrationRequest{Id: migration.Id})
		return err == nil && strings.Contains(current.Remedy, "vm migrate")
	})
	return migration
}

func TestVMLeavesADestinationThatHasLostTheStoreInThePause(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Config{})
	superseded := c.moveToHostWithoutStore()
	c.waitForMigration(c.startMigration("host-0", waitTimeout), apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
	c.waitForMigration(superseded.Id, apiv1.MigrationState_MIGRATION_STATE_ABANDONED)
	c.requireProgress()
	c.partitionNode("host-1")
	c.finishAndCheck()
}
