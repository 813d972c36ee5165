package core_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/knownissue"
	"drainless/internal/testing/simhost"
)

func (c *cluster) switchStores(stopped, started []*simhost.Store) {
	for _, s := range stopped {
		s.Kill()
	}
	for _, s := range started {
		s.Start()
	}
}

// restoreWithDiscardedReplicas restores a backup from before a recovery, while only the two discarded voters run.
func (c *cluster) restoreWithDiscardedReplicas(takeBackup func() map[string][]byte) *apiv1.Vm {
	created := c.createVM("vm", "host-0")
	c.stopAndWait("vm")
	c.stores = append(c.stores, c.world.AddStore("store-3", ""), c.world.AddStore("store-4", ""))
	c.sleep(time.Second)
	backup := takeBackup()
	c.switchStores(c.stores[:2], nil)
	c.sleep(time.Second)
	plan := mustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "vm-0"})
	mustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "vm-0", ConfirmationCode: plan.ConfirmationCode})
	c.waitForRedundancy()
	c.switchStores(c.stores[2:], c.stores[:2])
	c.restoreEtcd(backup)
	return created
}

func TestDiscardedReplicasGetNoGrantAfterARestore(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	created := c.restoreWithDiscardedReplicas(c.takeMarkedBackup)
	for range 2 {
		const expected = "`store confirm-down store-2`"
		requireRefusal(c, requestDiskGrant, &apiv1.GrantDiskRequest{Name: "vm-0"}, codes.FailedPrecondition, expected)
		requireRefusal(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "vm-0"}, codes.FailedPrecondition, expected)
		c.stopAndWait("vm")
		c.sleep(2 * storeDeadAfter)
		c.restartController(0)
	}
	mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
	c.sleep(time.Minute)
	c.requireRunningHosts(created)

	c.switchStores(nil, c.stores[2:])
	require.Greater(t, c.waitForVMState("vm", stateRunning).GrantNumber, c.getSegment("vm-0").RecoveryGrantNumber)
	require.EqualValues(t, 1, vdisk.GetGeneration(c.getSegment("vm-0").Version))
}

func TestDiscardedReplicasGetNoGrantAfterAnUnmarkedRestore(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.restoreWithDiscardedReplicas(c.takeSnapshot)
	var violation error
	if _, err := call(c, requestDiskGrant, &apiv1.GrantDiskRequest{Name: "vm-0"}); err == nil {
		violation = errors.New("the leader issued a grant for the generation that a recovery has discarded")
	}
	knownissue.ExpectFailure(t, "restore-forgets-recovery", violation)
}

func TestConfirmationEndsTheWaitForAStoreAfterARestore(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createEmptyDisk("data")
	c.stores[0].Kill()
	c.restoreEtcd(c.takeMarkedBackup())
	c.sleep(reconnectDelay)
	c.restartController(0)
	requireRefusal(c, requestDiskGrant, &apiv1.GrantDiskRequest{Name: "data"}, codes.FailedPrecondition, "`store confirm-down store-0`")
	mustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: "store-0"})
	c.grantDisk("data")
}

func TestDeletionOnAMinorityLeavesARestoredDiskUsable(t *testing.T) {
	runWithBothRestores(t, 2, 3, func(t *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		c.createVM("vm", "host-0")
		c.stopAndWait("vm")
		backup := takeBackup()
		c.switchStores(c.stores[:2], nil)
		c.sleep(time.Second)
		mustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm", DeleteDisks: true})
		c.sleep(time.Second)
		c.switchStores(c.stores[2:], c.stores[:2])
		c.restoreEtcd(backup)
		c.sleep(reconnectDelay)
		mustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: "store-2"})
		c.startVM("vm", "host-0")

		c.stores[2].Start()
		for range 2 {
			c.sleep(reconnectDelay)
			require.Contains(t, c.getFirstDisk().Problem, "store-2 has deleted the disk")
			requireRefusal(c, (*core.Core).SetStoreMaintenance, &apiv1.SetStoreMaintenanceRequest{Name: "store-0", DurationNs: int64(time.Hour)}, codes.FailedPrecondition, "needs store node")
			c.migrateVM("vm", "host-1")
			c.stopAndWait("vm")
			c.startVM("vm", "host-0")
			c.restartController(0)
		}
		c.stores = append(c.stores, c.world.AddStore("store-3", ""))
		c.waitForRedundancy()
		require.Equal(t, []string{"store-0", "store-1", "store-3"}, c.getFirstDisk().Stores)
	})
}
