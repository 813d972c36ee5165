package core_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/nodepb"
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

func (c *cluster) addStores(storeCount int) {
	for range storeCount {
		c.stores = append(c.stores, c.world.AddStore(fmt.Sprint("store-", len(c.stores)), ""))
	}
	c.sleep(time.Second)
}

// recoverWithout kills lostStores and recovers the disk on the others.
func (c *cluster) recoverWithout(diskName string, lostStores []*simhost.Store) {
	c.switchStores(lostStores, nil)
	c.sleep(time.Second)
	plan := mustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: diskName})
	mustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: diskName, ConfirmationCode: plan.ConfirmationCode})
	c.waitForRedundancy()
}

// restoreWithDiscardedReplicas restores a backup from before a recovery, while only the two discarded voters run.
// The recovery is on store-2 to store-4. Those that c lacks are added after the backup.
func (c *cluster) restoreWithDiscardedReplicas(takeBackup func() map[string][]byte) *apiv1.Vm {
	created := c.createVM("vm", "host-0")
	c.stopAndWait("vm")
	backup := takeBackup()
	c.addStores(5 - len(c.stores))
	c.recoverWithout("vm-0", c.stores[:2])
	c.switchStores(c.stores[2:5], c.stores[:2])
	c.restoreEtcd(backup)
	return created
}

// requireLastingRefusal requires that neither a timeout nor a failover lets the disk get a grant.
func (c *cluster) requireLastingRefusal(diskName, expected string) {
	c.t.Helper()
	requireRefusal(c, requestDiskGrant, &apiv1.GrantDiskRequest{Name: diskName}, codes.FailedPrecondition, expected)
	for range 2 {
		c.sleep(2 * storeDeadAfter)
		requireRefusal(c, requestDiskGrant, &apiv1.GrantDiskRequest{Name: diskName}, codes.FailedPrecondition, expected)
		c.restartController(0)
	}
}

func TestDiscardedReplicasGetNoGrantAfterARestore(t *testing.T) {
	c := newCluster(t, 1, 1, 5)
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

func TestEmptySurvivorEndsNoWaitAfterARestore(t *testing.T) {
	for mountPoint, command := range map[string]string{"/": "confirm-empty", "/data": "abandon"} {
		for _, isDataGone := range []bool{false, true} {
			c := newCluster(t, 1, 1, 3)
			survivor := c.stores[2]
			survivor.MountPoint = "/data"
			c.disconnectStore(survivor)
			c.sleep(time.Second)
			c.restoreWithDiscardedReplicas(c.takeMarkedBackup)
			image := survivor.CopyImage()
			survivor.Wipe()
			survivor.MountPoint = mountPoint
			survivor.Start()
			c.requireLastingRefusal("vm-0", fmt.Sprintf("`store %s store-2`", command))

			switch {
			case !isDataGone:
				survivor.Restore(image)
				survivor.MountPoint = "/data"
				c.switchStores(nil, c.stores[2:])
				c.waitForRedundancy()
				require.Equal(t, []string{"store-2", "store-3", "store-4"}, c.getDisk("vm-0").Stores)
			case command == "abandon":
				mustCall(c, (*core.Core).AbandonStore, &apiv1.AbandonStoreRequest{Name: survivor.Name})
			default:
				mustCall(c, (*core.Core).ConfirmStoreEmpty, &apiv1.ConfirmStoreEmptyRequest{Name: survivor.Name})
			}
			c.grantDisk("vm-0")
		}
	}
}

func TestRecoveryWithoutASurvivorOutlivesARestore(t *testing.T) {
	runWithBothRestores(t, 1, 6, func(t *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		c.createDisks(1)
		backup := takeBackup()
		c.recoverWithout("disk-0", c.stores[:3])
		c.switchStores(c.stores[3:], c.stores[:3])
		c.restoreEtcd(backup)
		c.requireLastingRefusal("disk-0", "`store confirm-down store-3`")
		c.switchStores(nil, c.stores[3:])
		c.sleep(time.Second)
		require.Equal(t, []string{"store-3", "store-4", "store-5"}, c.grantDisk("disk-0").Disk.Stores)
	})
}

func TestDiscardedVotersReplaceNoSurvivorAfterARestore(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createDisks(1)
	backup := c.takeMarkedBackup()
	c.addStores(2)
	for _, s := range c.stores[:2] {
		c.unreachable[s.Name] = true
		c.disconnectStore(s)
	}
	c.recoverWithout("disk-0", nil)
	c.switchStores(c.stores[2:], nil)
	c.addStores(1)
	clear(c.unreachable)
	c.restoreEtcd(backup)
	c.requireLastingRefusal("disk-0", "`store confirm-down store-2`")
	require.Contains(t, c.getDisk("disk-0").Problem, "`store confirm-down store-2`")
	mustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: "store-2"})
	c.waitForRedundancy()
}

func TestRecoveryAfterARestoreOutranksOneThatTheRecordsLack(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.restoreWithDiscardedReplicas(c.takeMarkedBackup)
	mustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: "store-2"})
	c.addStores(2)
	c.recoverWithout("vm-0", c.stores[:1])
	c.switchStores(nil, c.stores)
	c.waitUntil("the first recovery's replicas are dropped", func() bool { return c.stores[2].GetReplicaCount() == 0 })
	require.Equal(t, []string{"store-1", "store-5", "store-6"}, c.getDisk("vm-0").Stores)
}

func TestFailoverWaitsForAbsentStoresOnlyAfterTheRestartOfAQuorum(t *testing.T) {
	c := newCluster(t, 1, 1, 5)
	c.createDisks(1)
	c.switchStores(c.stores[3:], nil)
	for index := range 3 {
		c.restartController(0)
		c.switchStores(c.stores[index:index+1], c.stores[index:index+1])
		c.grantDisk("disk-0")
	}
	c.restartController(0)
	c.switchStores(c.stores[:3], c.stores[:3])
	c.requireLastingRefusal("disk-0", "`store confirm-down store-3`")
	c.grantDisk(c.createEmptyDisk("new").Name)
	mustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: "store-3"})
	c.grantDisk("disk-0")
}

func TestDiscardedReplicasGetNoGrantAfterAnUnmarkedRestore(t *testing.T) {
	c := newCluster(t, 1, 1, 6)
	c.restoreWithDiscardedReplicas(c.takeSnapshot)
	c.requireLastingRefusal("vm-0", "`store confirm-down store-2`")
}

func TestRecoveryOnUnrecordedStoresOutlivesAnUnmarkedRestore(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.restoreWithDiscardedReplicas(c.takeSnapshot)
	var violation error
	if _, err := call(c, requestDiskGrant, &apiv1.GrantDiskRequest{Name: "vm-0"}); err == nil {
		violation = errors.New("the leader issued a grant for the generation that a recovery has discarded")
	}
	knownissue.ExpectFailure(t, "restore-forgets-recovery", violation)
}

func TestRecoveryWithoutPartitionedVotersOutlivesAnUnmarkedRestore(t *testing.T) {
	c := newCluster(t, 1, 1, 5)
	c.createDisks(1)
	snapshot := c.takeSnapshot()
	for _, s := range c.stores[:2] {
		c.unreachable[s.Name] = true
		c.disconnectStore(s)
	}
	c.recoverWithout("disk-0", nil)
	c.switchStores(c.stores[2:], nil)
	clear(c.unreachable)
	c.restoreEtcd(snapshot)
	var violation error
	if _, err := call(c, requestDiskGrant, &apiv1.GrantDiskRequest{Name: "disk-0"}); err == nil {
		violation = errors.New("the leader issued a grant for the generation that a recovery has discarded")
	}
	knownissue.ExpectFailure(t, "restore-forgets-recovery", violation)
}

func TestFailoverDuringTheMaintenanceOfTwoStoresBlocksNoGrant(t *testing.T) {
	c := newCluster(t, 1, 1, 5)
	c.createDisks(1)
	for _, s := range c.stores[3:] {
		mustCall(c, (*core.Core).SetStoreMaintenance, &apiv1.SetStoreMaintenanceRequest{Name: s.Name, DurationNs: int64(time.Hour)})
		s.Kill()
	}
	c.restartController(0)
	c.grantDisk("disk-0")
}

func TestConfirmationEndsTheWaitForAStoreAfterARestore(t *testing.T) {
	for _, storeCount := range []int{3, 4} {
		c := newCluster(t, 1, 1, storeCount)
		c.createEmptyDisk("data")
		c.stores[0].Kill()
		c.restoreEtcd(c.takeMarkedBackup())
		c.sleep(reconnectDelay)
		c.restartController(0)
		c.requireLastingRefusal("data", "`store confirm-down store-0`")
		mustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: "store-0"})
		c.grantDisk("data")
	}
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

func TestNodeThatDeletedARestoredDiskCanBeAbandoned(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createDisks(1)
	backup, diskID, request := c.takeMarkedBackup(), c.getFirstDisk().Id, &apiv1.AbandonStoreRequest{Name: "store-2"}
	requireRefusal(c, (*core.Core).AbandonStore, request, codes.FailedPrecondition, "its data can be read")
	c.switchStores(c.stores[:2], nil)
	c.sleep(time.Second)
	mustCall(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "disk-0"})
	c.sleep(time.Second)
	c.switchStores(nil, c.stores[:2])
	c.restoreEtcd(backup)
	c.sleep(time.Second)
	c.stores[0].SendHeartbeat(&nodepb.SegmentReport{DiskId: diskID, ConfigurationVersion: 1, IsVoting: true, IsUnverified: true})
	c.sleep(time.Second)
	require.Contains(t, c.getFirstDisk().Problem, "`store abandon store-2`")

	var abandoned []uint64
	c.term.receivers[c.term.sessions["store-0"]] = func(command proto.Message) {
		for _, release := range command.(*nodepb.StoreCommand).GetReleaseOwners().GetReleases() {
			abandoned = release.AbandonedIncarnations
		}
	}
	mustCall(c, (*core.Core).AbandonStore, request)
	c.sleep(time.Second)
	require.Equal(t, []uint64{c.stores[2].GetIncarnation()}, abandoned)
}

func TestUnconfirmedRecoveryLeavesAnImportComplete(t *testing.T) {
	c := newCluster(t, 1, 1, 5)
	c.createDisks(1)
	// The survivor has missed the import's last fence.
	c.fenceAsOperator(c.grantDisk("disk-0"), vdisk.IncompleteStartCount)
	c.switchStores(c.stores[:2], nil)
	c.restartController(0)
	c.sleep(time.Minute)
	require.NotEmpty(t, mustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "disk-0"}).ConfirmationCode)
	require.False(t, c.getFirstDisk().IsIncomplete)
	c.recoverWithout("disk-0", nil)
	require.True(t, c.getFirstDisk().IsIncomplete)
}
