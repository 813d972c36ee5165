package handoff

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
)

func partitionFromStores(c *clustertest.LoadedFixture, host string) {
	var stores []string
	for _, store := range c.GetNodes(pki.RoleStore) {
		stores = append(stores, store.Name)
	}
	c.PartitionNode(host, stores...)
}

func TestDestinationThatLosesTheStoreInPrecopyIsRefused(t *testing.T) {
	t.Parallel()
	c := clustertest.StartLoaded(t, cluster.Config{})
	c.OnPhase(fault.PhasePrecopy, func() {
		// The destination has time to become ready. Its last echo then expires, while its links still count as up.
		time.Sleep(2 * time.Second)
		partitionFromStores(c, "host-1")
		time.Sleep(2 * time.Second)
	})
	migration := c.WaitForMigration(c.StartMigration("host-1", clustertest.WaitTimeout), apiv1.MigrationState_MIGRATION_STATE_REFUSED)
	require.Equal(t, handoff.SideDestination, migration.Result.FailureSide)
	require.Zero(t, migration.Result.Metrics.PauseNs)
	c.PartitionNode("host-1")
	c.RequireProgress()
	c.FinishAndCheck()
}

// moveToHostWithoutStore returns the attempt that has left the VM stalled on host-1.
func moveToHostWithoutStore(c *clustertest.LoadedFixture) *apiv1.Migration {
	c.OnPhase(fault.PhasePaused, func() { partitionFromStores(c, "host-1") })
	migration := c.WaitForMigration(c.StartMigration("host-1", clustertest.WaitTimeout), apiv1.MigrationState_MIGRATION_STATE_FINISHING)
	c.WaitUntil("the attempt names `vm migrate` as its remedy", func() bool {
		current, err := c.Operator.GetMigration(c.Context, &apiv1.GetMigrationRequest{Id: migration.Id})
		return err == nil && strings.Contains(current.Remedy, "vm migrate")
	})
	return migration
}

func TestVMLeavesADestinationThatHasLostTheStoreInThePause(t *testing.T) {
	t.Parallel()
	c := clustertest.StartLoaded(t, cluster.Config{})
	superseded := moveToHostWithoutStore(c)
	c.WaitForMigration(c.StartMigration("host-0", clustertest.WaitTimeout), apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
	c.WaitForMigration(superseded.Id, apiv1.MigrationState_MIGRATION_STATE_ABANDONED)
	c.RequireProgress()
	c.PartitionNode("host-1")
	c.FinishAndCheck()
}
