package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/knownissue"
	"drainless/internal/testing/simhost"
)

// requireLastingRefusal requires that neither a timeout nor a failover lets the disk get a grant.
func requireLastingRefusal(c *coretest.Cluster, diskName, expected string) {
	c.T.Helper()
	coretest.RequireRefusal(c, coretest.RequestDiskGrant, &apiv1.GrantDiskRequest{Name: diskName}, codes.FailedPrecondition, expected)
	for range 2 {
		c.Sleep(2 * coretest.StoreDeadAfter)
		coretest.RequireRefusal(c, coretest.RequestDiskGrant, &apiv1.GrantDiskRequest{Name: diskName}, codes.FailedPrecondition, expected)
		c.RestartController(0)
	}
}

func TestDiscardedReplicasGetNoGrantAfterARestore(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 5)
	created := c.RestoreWithDiscardedReplicas(c.TakeMarkedBackup)
	for range 2 {
		const expected = "`store confirm-down store-2`"
		coretest.RequireRefusal(c, coretest.RequestDiskGrant, &apiv1.GrantDiskRequest{Name: "vm-0"}, codes.FailedPrecondition, expected)
		coretest.RequireRefusal(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "vm-0"}, codes.FailedPrecondition, expected)
		c.StopAndWait("vm")
		c.Sleep(2 * coretest.StoreDeadAfter)
		c.RestartController(0)
	}
	coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
	c.Sleep(time.Minute)
	c.RequireRunningHosts(created)

	c.SwitchStores(nil, c.Stores[2:])
	require.Greater(t, c.WaitForVMState("vm", coretest.StateRunning).GrantNumber, c.GetSegment("vm-0").RecoveryGrantNumber)
	require.EqualValues(t, 1, vdisk.GetGeneration(c.GetSegment("vm-0").Version))
}

func TestEmptySurvivorEndsNoWaitAfterARestore(t *testing.T) {
	for mountPoint, command := range map[string]string{"/": "confirm-empty", "/data": "abandon"} {
		for _, isDataGone := range []bool{false, true} {
			c := coretest.NewCluster(t, 1, 1, 3)
			survivor := c.Stores[2]
			survivor.MountPoint = "/data"
			c.DisconnectStore(survivor)
			c.Sleep(time.Second)
			c.RestoreWithDiscardedReplicas(c.TakeMarkedBackup)
			image := survivor.CopyImage()
			survivor.Wipe()
			survivor.MountPoint = mountPoint
			survivor.Start()
			requireLastingRefusal(c, "vm-0", fmt.Sprintf("`store %s store-2`", command))

			switch {
			case !isDataGone:
				survivor.Restore(image)
				survivor.MountPoint = "/data"
				c.SwitchStores(nil, c.Stores[2:])
				c.WaitForRedundancy()
				require.Equal(t, []string{"store-2", "store-3", "store-4"}, c.GetDisk("vm-0").Stores)
			case command == "abandon":
				coretest.MustCall(c, (*core.Core).AbandonStore, &apiv1.AbandonStoreRequest{Name: survivor.Name})
			default:
				coretest.MustCall(c, (*core.Core).ConfirmStoreEmpty, &apiv1.ConfirmStoreEmptyRequest{Name: survivor.Name})
			}
			c.GrantDisk("vm-0")
		}
	}
}

func TestRecoveryWithoutASurvivorOutlivesARestore(t *testing.T) {
	coretest.RunWithBothRestores(t, 1, 6, func(t *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		c.CreateDisks(1)
		backup := takeBackup()
		c.RecoverWithout("disk-0", c.Stores[:3])
		c.SwitchStores(c.Stores[3:], c.Stores[:3])
		c.RestoreEtcd(backup)
		requireLastingRefusal(c, "disk-0", "`store confirm-down store-3`")
		c.SwitchStores(nil, c.Stores[3:])
		c.Sleep(time.Second)
		require.Equal(t, []string{"store-3", "store-4", "store-5"}, c.GrantDisk("disk-0").Disk.Stores)
	})
}

func TestDiscardedVotersReplaceNoSurvivorAfterARestore(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	backup := c.TakeMarkedBackup()
	c.AddStores(2)
	for _, s := range c.Stores[:2] {
		c.Unreachable[s.Name] = true
		c.DisconnectStore(s)
	}
	c.RecoverWithout("disk-0", nil)
	c.SwitchStores(c.Stores[2:], nil)
	c.AddStores(1)
	clear(c.Unreachable)
	c.RestoreEtcd(backup)
	requireLastingRefusal(c, "disk-0", "`store confirm-down store-2`")
	require.Contains(t, c.GetDisk("disk-0").Problem, "`store confirm-down store-2`")
	coretest.MustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: "store-2"})
	c.WaitForRedundancy()
}

func TestRecoveryAfterARestoreOutranksOneThatTheRecordsLack(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.RestoreWithDiscardedReplicas(c.TakeMarkedBackup)
	coretest.MustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: "store-2"})
	c.AddStores(2)
	c.RecoverWithout("vm-0", c.Stores[:1])
	c.SwitchStores(nil, c.Stores)
	c.WaitUntil("the first recovery's replicas are dropped", func() bool { return c.Stores[2].GetReplicaCount() == 0 })
	require.Equal(t, []string{"store-1", "store-5", "store-6"}, c.GetDisk("vm-0").Stores)
}

// recoverAfterTwoRestores leaves the first recovery on store-0, store-3 and store-4, which are down, and the second on store-1, store-5 and store-6.
func recoverAfterTwoRestores(t *testing.T, afterFirstRecovery func(*coretest.Cluster)) (c *coretest.Cluster, backup map[string][]byte) {
	c = coretest.NewCluster(t, 1, 1, 3)
	c.CreateEmptyDisk("data")
	backup = c.TakeSnapshot()
	for index, survivor := range c.Stores[:2] {
		restoreWithOnly(c, backup, survivor)
		c.AddStores(2)
		if c.RecoverWithout("data", nil); index == 0 {
			afterFirstRecovery(c)
		}
	}
	return c, backup
}

// restoreWithOnly confirms the other stores of backup down.
func restoreWithOnly(c *coretest.Cluster, backup map[string][]byte, running ...*simhost.Store) {
	c.SwitchStores(slices.DeleteFunc(slices.Clone(c.Stores), func(s *simhost.Store) bool { return slices.Contains(running, s) }), running)
	c.RestoreEtcd(backup)
	c.Sleep(time.Second)
	for _, s := range c.Stores[:3] {
		if !s.IsUp() {
			coretest.MustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: s.Name})
		}
	}
}

// firstHistories has what may follow the first recovery.
var firstHistories = map[string]func(*coretest.Cluster){
	"equal version": func(*coretest.Cluster) {},
	"higher version": func(c *coretest.Cluster) {
		coretest.MustCall(c, (*core.Core).UpdateDisk, &apiv1.UpdateDiskRequest{Name: "data", SizeBytes: new(uint64(129 * coretest.Mebibyte))})
	},
	"higher generation": func(c *coretest.Cluster) {
		for _, s := range c.Stores[3:] {
			s.Wipe()
			s.Start()
		}
		c.RecoverWithout("data", nil)
	},
}

func TestSecondOfTwoRecoveriesFromOneBackupOutlastsTheFirst(t *testing.T) {
	returns := map[string]func(c *coretest.Cluster, backup map[string][]byte, first, second []*simhost.Store){
		"at once":              func(*coretest.Cluster, map[string][]byte, []*simhost.Store, []*simhost.Store) {},
		"after a confirmation": func(c *coretest.Cluster, _ map[string][]byte, _, _ []*simhost.Store) { c.RestoreEtcd(c.TakeSnapshot()) },
		"before the second": func(c *coretest.Cluster, _ map[string][]byte, first, second []*simhost.Store) {
			c.SwitchStores(second, first)
			c.Sleep(coretest.StoreDeadAfter / 2)
			require.Positive(c.T, first[0].GetReplicaCount(), "the only data that is left")
		},
		"before the second, after a third restore": func(c *coretest.Cluster, backup map[string][]byte, first, _ []*simhost.Store) {
			restoreWithOnly(c, backup, first...)
			c.Sleep(time.Minute)
		},
	}
	for historyName, afterFirstRecovery := range firstHistories {
		for returnName, beforeReturn := range returns {
			t.Run(historyName+"/"+returnName, func(t *testing.T) {
				c, backup := recoverAfterTwoRestores(t, afterFirstRecovery)
				expected := c.GetSegment("data")
				first := []*simhost.Store{c.Stores[0], c.Stores[3], c.Stores[4]}
				beforeReturn(c, backup, first, []*simhost.Store{c.Stores[1], c.Stores[5], c.Stores[6]})
				c.SwitchStores(nil, c.Stores)
				c.Sleep(time.Minute)
				require.Equal(t, []string{"store-1", "store-5", "store-6"}, c.GrantDisk("data").Disk.Stores)
				require.Equal(t, expected.RecoveryUnixMs, c.GetSegment("data").RecoveryUnixMs)
				require.Zero(t, first[0].GetReplicaCount()+first[1].GetReplicaCount()+first[2].GetReplicaCount())
				c.RestartController(0)
				c.GrantDisk("data")
			})
		}
	}
}

func TestSecondRecoveryOnAControllerWhoseClockIsBehindOutlastsTheFirst(t *testing.T) {
	returns := map[string]func(c *coretest.Cluster, first []*simhost.Store){
		"at once":          func(*coretest.Cluster, []*simhost.Store) {},
		"after a failover": func(c *coretest.Cluster, _ []*simhost.Store) { c.RestartController(0) },
		"before the second": func(c *coretest.Cluster, first []*simhost.Store) {
			c.SwitchStores([]*simhost.Store{c.Stores[1], c.Stores[5], c.Stores[6]}, first)
			c.Sleep(coretest.StoreDeadAfter / 2)
			require.Positive(c.T, first[0].GetReplicaCount(), "the only data that is left")
		},
		"as a learner": func(c *coretest.Cluster, first []*simhost.Store) {
			c.SwitchStores(c.Stores[6:], first[1:2])
			c.Sleep(2 * coretest.StoreDeadAfter)
			require.Equal(c.T, []string{"store-1", "store-3", "store-5"}, c.GetDisk("data").Stores)
		},
	}
	for historyName, afterFirstRecovery := range firstHistories {
		for returnName, beforeReturn := range returns {
			t.Run(historyName+"/"+returnName, func(t *testing.T) {
				c, _ := recoverAfterTwoRestores(t, func(c *coretest.Cluster) {
					afterFirstRecovery(c)
					c.Sleep(time.Second)
					c.ClockOffset = -time.Hour
				})
				expected := c.GetSegment("data").RecoveryUnixMs
				beforeReturn(c, []*simhost.Store{c.Stores[0], c.Stores[3], c.Stores[4]})
				c.SwitchStores(nil, c.Stores)
				c.Sleep(time.Minute)
				require.Zero(t, c.Stores[0].GetReplicaCount()+c.Stores[4].GetReplicaCount())
				c.RestoreEtcd(c.TakeSnapshot())
				c.Sleep(time.Minute)
				require.Subset(t, c.GrantDisk("data").Disk.Stores, []string{"store-1", "store-5"})
				require.Equal(t, expected, c.GetSegment("data").RecoveryUnixMs)
			})
		}
	}
}

func TestSecondRecoveryOnAControllerWhoseClockIsBehindOutlastsAThirdRestore(t *testing.T) {
	c, _ := recoverAfterTwoRestores(t, func(c *coretest.Cluster) { c.ClockOffset = -time.Hour })
	c.RestoreEtcd(c.TakeSnapshot())
	knownissue.ExpectFailure(t, "recoveries-are-ordered-by-clock", checkSecondRecoveryAfterReturn(c))
}

// The records and the nodes end as in the previous test, with the two recoveries exchanged.
func TestSecondRecoveryReplacesTheFirstUnderABackupOfTheFirst(t *testing.T) {
	var backupOfFirst map[string][]byte
	c, _ := recoverAfterTwoRestores(t, func(c *coretest.Cluster) { backupOfFirst = c.TakeSnapshot() })
	c.SwitchStores([]*simhost.Store{c.Stores[1], c.Stores[5], c.Stores[6]}, []*simhost.Store{c.Stores[0], c.Stores[3], c.Stores[4]})
	c.RestoreEtcd(backupOfFirst)
	require.NoError(t, checkSecondRecoveryAfterReturn(c))
}

// recoverTwiceFromAnEarlierRelease returns an error unless the second recovery outlasts the return of the first.
// The backup's nodes lack feature.RecoveryTimes. The stores have it since, and the host reports hostFeatures.
func recoverTwiceFromAnEarlierRelease(t *testing.T, hostFeatures []string) error {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateEmptyDisk("data")
	backup := c.EditRecords(func(value record.Record) {
		switch node := value.(type) {
		case *record.Store:
			node.Features = listFeaturesWithoutRecoveryTimes()
		case *record.Host:
			node.Features = listFeaturesWithoutRecoveryTimes()
		}
	})
	delete(backup, (&record.Feature{Name: feature.RecoveryTimes.Name}).GetKey())
	c.Hosts[0].EditMessage = func(message *nodepb.HostMessage) {
		if hello := message.GetHello(); hello != nil {
			hello.Features = hostFeatures
		}
	}
	isHostUpgraded := slices.Contains(hostFeatures, feature.RecoveryTimes.Name)
	for index, survivor := range c.Stores[:2] {
		if !c.Hosts[0].IsUp() {
			c.Hosts[0].Start()
		}
		restoreWithOnly(c, backup, survivor)
		c.AddStores(2)
		if !isHostUpgraded {
			request := &apiv1.RecoverDiskRequest{Name: "data"}
			c.Sleep(time.Second)
			request.ConfirmationCode = coretest.MustCall(c, (*core.Core).RecoverDisk, request).ConfirmationCode
			coretest.RequireRefusal(c, (*core.Core).RecoverDisk, request, codes.FailedPrecondition, "host-0 is connected and lacks the feature \"recovery-times\"; upgrade or stop")
			require.Zero(t, vdisk.GetGeneration(c.GetSegment("data").Version))
			c.Hosts[0].Kill()
		}
		if c.RecoverWithout("data", nil); index == 0 { // The first recovery gets the higher version.
			coretest.MustCall(c, (*core.Core).UpdateDisk, &apiv1.UpdateDiskRequest{Name: "data", SizeBytes: new(uint64(129 * coretest.Mebibyte))})
			c.Sleep(time.Second)
		}
	}
	require.Equal(t, isHostUpgraded, c.Term.Core.GetClusterStatus().ConnectedHostCount == 1)
	return checkSecondRecoveryAfterReturn(c)
}

// checkSecondRecoveryAfterReturn starts every store, and returns an error unless the disk stays on those of the second recovery.
func checkSecondRecoveryAfterReturn(c *coretest.Cluster) error {
	c.SwitchStores(nil, c.Stores)
	c.Sleep(time.Minute)
	actual, expected := c.GetDisk("data").Stores, []string{"store-1", "store-5", "store-6"}
	if slices.Equal(actual, expected) {
		return nil
	}
	c.World.Violations = slices.DeleteFunc(c.World.Violations, func(violation string) bool { return strings.Contains(violation, "two configurations") })
	return fmt.Errorf("the disk is on %v, expected %v", actual, expected)
}

func listFeaturesWithoutRecoveryTimes() []string {
	return slices.DeleteFunc(feature.ListNames(), func(name string) bool { return name == feature.RecoveryTimes.Name })
}

func TestSecondRecoveryFromABackupOfAnEarlierReleaseOutlastsTheFirst(t *testing.T) {
	require.NoError(t, recoverTwiceFromAnEarlierRelease(t, feature.ListNames()))
}

func TestSecondRecoveryBesideAHostOfAnEarlierReleaseOutlastsTheFirst(t *testing.T) {
	require.NoError(t, recoverTwiceFromAnEarlierRelease(t, listFeaturesWithoutRecoveryTimes()))
}

func TestOnlyANewGenerationWaitsForAbsentStores(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 5)
	c.CreateDisks(1)
	c.SwitchStores(c.Stores[3:], nil)
	for index := range 3 {
		c.RestartController(0)
		c.SwitchStores(c.Stores[index:index+1], c.Stores[index:index+1])
		c.GrantDisk("disk-0")
	}
	c.RestartController(0)
	c.SwitchStores(c.Stores[:3], c.Stores[:3])
	c.GrantDisk("disk-0")
	c.RestoreEtcd(c.TakeSnapshot())
	requireLastingRefusal(c, "disk-0", "`store confirm-down store-3`")
	c.GrantDisk(c.CreateEmptyDisk("new").Name)
	coretest.MustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: "store-3"})
	c.GrantDisk("disk-0")
}

func TestDiscardedReplicasGetNoGrantAfterAnUnmarkedRestore(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 6)
	c.RestoreWithDiscardedReplicas(c.TakeSnapshot)
	requireLastingRefusal(c, "vm-0", "`store confirm-down store-2`")
}

func TestRecoveryOnUnrecordedStoresOutlivesAnUnmarkedRestore(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.RestoreWithDiscardedReplicas(c.TakeSnapshot)
	requireLastingRefusal(c, "vm-0", "`store confirm-down store-2`")
}

func TestRecoveryWithoutPartitionedVotersOutlivesAnUnmarkedRestore(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 5)
	c.CreateDisks(1)
	snapshot := c.TakeSnapshot()
	for _, s := range c.Stores[:2] {
		c.Unreachable[s.Name] = true
		c.DisconnectStore(s)
	}
	c.RecoverWithout("disk-0", nil)
	c.SwitchStores(c.Stores[2:], nil)
	clear(c.Unreachable)
	c.RestoreEtcd(snapshot)
	requireLastingRefusal(c, "disk-0", "`store confirm-down store-2`")
}

func TestFailoverDuringTheMaintenanceOfTwoStoresBlocksNoGrant(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 5)
	c.CreateDisks(1)
	for _, s := range c.Stores[3:] {
		coretest.MustCall(c, (*core.Core).SetStoreMaintenance, &apiv1.SetStoreMaintenanceRequest{Name: s.Name, DurationNs: int64(time.Hour)})
		s.Kill()
	}
	c.RestartController(0)
	c.GrantDisk("disk-0")
}

func TestConfirmationEndsTheWaitForAStoreAfterARestore(t *testing.T) {
	for _, storeCount := range []int{3, 4} {
		c := coretest.NewCluster(t, 1, 1, storeCount)
		c.CreateEmptyDisk("data")
		c.Stores[0].Kill()
		c.RestoreEtcd(c.TakeMarkedBackup())
		c.Sleep(coretest.ReconnectDelay)
		c.RestartController(0)
		requireLastingRefusal(c, "data", "`store confirm-down store-0`")
		coretest.MustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: "store-0"})
		c.GrantDisk("data")
	}
}

// disableRejoin keeps the records of backup from enabling feature.RevivedReplicas, as a store node of 0.4.0 does.
func disableRejoin(c *coretest.Cluster, backup map[string][]byte) {
	delete(backup, (&record.Feature{Name: feature.RevivedReplicas.Name}).GetKey())
	c.Config.Features = slices.DeleteFunc(feature.List(), func(f feature.Feature) bool { return f.Name == feature.RevivedReplicas.Name })
}

func TestDeletionOnAMinorityLeavesARestoredDiskUsable(t *testing.T) {
	coretest.RunWithBothRestores(t, 2, 3, func(t *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		c.CreateVM("vm", "host-0")
		c.StopAndWait("vm")
		backup := takeBackup()
		c.SwitchStores(c.Stores[:2], nil)
		c.Sleep(time.Second)
		coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm", DeleteDisks: true})
		c.Sleep(time.Second)
		c.SwitchStores(c.Stores[2:], c.Stores[:2])
		disableRejoin(c, backup)
		c.RestoreEtcd(backup)
		c.Sleep(coretest.ReconnectDelay)
		coretest.MustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: "store-2"})
		c.StartVM("vm", "host-0")

		c.Stores[2].Start()
		for range 2 {
			c.Sleep(coretest.ReconnectDelay)
			require.Contains(t, c.GetFirstDisk().Problem, "store-2 has deleted the disk")
			coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, &apiv1.SetStoreMaintenanceRequest{Name: "store-0", DurationNs: int64(time.Hour)}, codes.FailedPrecondition, "needs store node")
			c.MigrateVM("vm", "host-1")
			c.StopAndWait("vm")
			c.StartVM("vm", "host-0")
			c.RestartController(0)
		}
		c.Stores = append(c.Stores, c.World.AddStore("store-3", ""))
		c.WaitForRedundancy()
		require.Equal(t, []string{"store-0", "store-1", "store-3"}, c.GetFirstDisk().Stores)
	})
}

func TestRestoredDiskGetsItsThirdReplicaOnTheNodeThatDeletedIt(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	backup := c.TakeSnapshot()
	c.SwitchStores(c.Stores[:2], nil)
	c.Sleep(time.Second)
	coretest.MustCall(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "disk-0"})
	c.Sleep(time.Second)
	c.SwitchStores(nil, c.Stores[:2])
	c.RestoreEtcd(backup)
	c.GrantDisk("disk-0")
	c.Sleep(time.Minute)
	for range 2 {
		require.Zero(t, c.GetFirstDisk().DegradedSegmentCount, c.GetFirstDisk().Problem)
		require.EqualValues(t, 2, c.GetSegment("disk-0").Version)
		c.RestartController(0)
		c.Sleep(time.Minute)
	}
}

func TestNodeThatDeletedARestoredDiskCanBeAbandoned(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	backup, diskID, request := c.TakeMarkedBackup(), c.GetFirstDisk().Id, &apiv1.AbandonStoreRequest{Name: "store-2"}
	coretest.RequireRefusal(c, (*core.Core).AbandonStore, request, codes.FailedPrecondition, "its data can be read")
	c.SwitchStores(c.Stores[:2], nil)
	c.Sleep(time.Second)
	coretest.MustCall(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "disk-0"})
	c.Sleep(time.Second)
	c.SwitchStores(nil, c.Stores[:2])
	disableRejoin(c, backup)
	c.RestoreEtcd(backup)
	c.Sleep(time.Second)
	c.Stores[0].SendHeartbeat(&nodepb.SegmentReport{DiskId: diskID, ConfigurationVersion: 1, IsVoting: true, IsUnverified: true})
	c.Sleep(time.Second)
	require.Contains(t, c.GetFirstDisk().Problem, "`store abandon store-2`")

	var abandoned []uint64
	c.Term.Receivers[c.Term.Sessions["store-0"]] = func(command proto.Message) {
		for _, release := range command.(*nodepb.StoreCommand).GetReleaseOwners().GetReleases() {
			abandoned = release.AbandonedIncarnations
		}
	}
	coretest.MustCall(c, (*core.Core).AbandonStore, request)
	c.Sleep(time.Second)
	require.Equal(t, []uint64{c.Stores[2].GetIncarnation()}, abandoned)
}

func TestUnconfirmedRecoveryLeavesAnImportComplete(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 5)
	c.CreateDisks(1)
	// The survivor has missed the import's last fence.
	c.FenceAsOperator(c.GrantDisk("disk-0"), vdisk.IncompleteStartCount)
	c.SwitchStores(c.Stores[:2], nil)
	c.RestartController(0)
	c.Sleep(time.Minute)
	require.NotEmpty(t, coretest.MustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "disk-0"}).ConfirmationCode)
	require.False(t, c.GetFirstDisk().IsIncomplete)
	c.RecoverWithout("disk-0", nil)
	require.True(t, c.GetFirstDisk().IsIncomplete)
}
