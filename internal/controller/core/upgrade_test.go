package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
)

// addEarlierController restarts the leader with a connected peer that lacks missing, which is then not enabled.
func (c *cluster) addEarlierController(missing ...feature.Feature) {
	names := feature.ListNames()
	for _, f := range missing {
		names = slices.DeleteFunc(names, func(name string) bool { return name == f.Name })
		delete(c.etcd, (&record.Feature{Name: f.Name}).GetKey())
	}
	peer := record.Encode(&record.Controller{Name: "peer", Features: names})
	c.etcd[peer.Key], c.term = peer.Value, nil
	c.startController()
	c.connectPeerController(names)
	c.waitUntil("the leader is warm", c.isWarm)
}

func (c *cluster) connectPeerController(features []string) {
	c.term.apply(func(leader *core.Core) {
		leader.RegisterController("peer", "peer:1", nil)
		leader.ConnectController("peer", features)
	})
}

func TestLeaderRefusesWhatAnEarlierSuccessorWouldIgnore(t *testing.T) {
	for name, test := range map[string]struct {
		missing feature.Feature
		request func(*cluster) error
	}{
		"wave": {feature.SafetyRecords, func(c *cluster) error {
			_, err := call(c, (*core.Core).StartWave, &apiv1.StartWaveRequest{Names: []string{"host-1"}, Policy: newHookPolicy(1)})
			return err
		}},
		"abandon": {feature.SafetyRecords, func(c *cluster) error {
			c.stores[0].Kill()
			c.sleep(time.Second)
			_, err := call(c, (*core.Core).AbandonStore, &apiv1.AbandonStoreRequest{Name: "store-0"})
			return err
		}},
		"maintenance": {feature.Records3, func(c *cluster) error {
			_, err := call(c, (*core.Core).SetStoreMaintenance, &apiv1.SetStoreMaintenanceRequest{Name: "store-0", DurationNs: int64(time.Hour)})
			return err
		}},
		"import": {feature.Records3, func(c *cluster) error {
			_, err := call(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: "image", SizeBytes: mebibyte, ImportDataBytes: proto.Uint64(0)})
			return err
		}},
		"overwrite": {feature.Records3, func(c *cluster) error {
			grant := mustCall(c, requestDiskGrant, &apiv1.GrantDiskRequest{Name: "data"})
			_, err := call(c, asQuery((*core.Core).RenewDiskGrant),
				&apiv1.RenewDiskGrantRequest{DiskId: grant.Disk.Id, GrantNumber: grant.GrantNumber, ImportDataBytes: proto.Uint64(0)})
			return err
		}},
		"reboot": {feature.Records3, func(c *cluster) error {
			_, err := call(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Restart: true, Wait: true})
			return err
		}},
		"create with auto_restart": {feature.Records3, func(c *cluster) error {
			_, err := call(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: newSpec("other"), AutoRestart: true})
			return err
		}},
		"update of auto_restart": {feature.Records3, func(c *cluster) error {
			_, err := call(c, (*core.Core).UpdateVM, &apiv1.UpdateVmRequest{Name: "vm", AutoRestart: new(true)})
			return err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 2, 3)
			c.createVM("vm", "host-0")
			c.createEmptyDisk("data")
			c.addEarlierController(test.missing)
			require.ErrorContains(t, test.request(c), "upgrade the controllers first")
			c.connectPeerController(feature.ListNames())
			require.NoError(t, test.request(c))
		})
	}
}

func TestOperatorCordonOutlastsTheTermOfAnEarlierLeader(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.endHook(c.startHook(), "exit status 1")
	c.addEarlierController(feature.SafetyRecords)
	c.cordonHosts("host-0")
	// Release 1396873 rebuilds the record of a host that connects from the fields that it knows.
	for _, value := range c.decodeRecords() {
		if h, isHost := value.(*record.Host); isHost {
			h.HasOperatorCordon = false
			c.etcd[h.GetKey()] = record.Encode(h).Value
		}
	}
	c.restartController(0)
	c.hosts[0].Reboot(0)
	c.sleep(time.Second)
	c.acknowledgePatch("host-0")
	c.waitForPhase(hostDone)
	require.True(t, c.getHost("host-0").IsCordoned)
}

func TestRestoredStartWaitsForAHostThatWasConfirmedDownInTheBackup(t *testing.T) {
	runWithBothRestores(t, 2, 3, func(_ *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		created := c.createVM("vm", "host-0")
		c.hosts[0].PowerOff()
		c.sleep(reconnectDelay)
		c.confirmDown(c.hosts[0])
		mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
		var backup map[string][]byte
		c.waitUntil("the start has a target", func() bool {
			backup = takeBackup()
			return slices.ContainsFunc(c.decodeRecords(), func(value record.Record) bool {
				v, _ := value.(*record.Vm)
				return v.GetStart().GetTarget() != nil
			})
		})
		c.waitForVMState("vm", stateRunning)
		c.hosts[0].Start()
		c.sleep(time.Second)
		c.migrateVM("vm", "host-0")
		c.setReachable(c.hosts[0], false)
		c.restoreEtcd(backup)
		c.sleep(time.Minute)
		c.requireRunningHosts(created, "host-0")
		c.setReachable(c.hosts[0], true)
		c.sleep(time.Minute)
		c.requireRunningHosts(created, "host-0")
	})
}

func TestEndOnAHostOfTheFirstReleaseRestartsNoVM(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	created := c.createRestartingVM("vm", "host-0")
	c.hosts[0].OmitsFeatures = true
	c.restartController(0)
	c.sleep(time.Second)
	c.hosts[0].ExitGuest(created.Spec.Id)
	c.sleep(time.Minute)
	c.requireRunningHosts(created)
	require.Contains(t, c.getVM("vm").Reason, "may have powered itself off")
	require.NotContains(t, c.getVM("vm").Reason, "outdated")

	// A reboot of the host is a certain loss.
	mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Wait: true})
	c.hosts[0].Reboot(0)
	c.sleep(time.Minute)
	c.requireRunningHosts(created, "host-0")
}

func TestRebuildWithoutALearnerNamesTheOwnerThatItWaitsFor(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createVM("vm", "host-0")
	c.waitForRedundancy()
	diskID, version := c.getDisk("vm-0").Id, c.getSegment("vm-0").Version
	c.stores[0].SendHeartbeat(&nodepb.SegmentReport{DiskId: diskID, ConfigurationVersion: version})
	c.stores[1].SendHeartbeat(&nodepb.SegmentReport{DiskId: diskID, ConfigurationVersion: version, IsVoting: true, AwaitedGrantNumber: 1})
	c.sleep(tickInterval)
	require.Contains(t, c.getDisk("vm-0").String(), "upgrade it if it has release 58714f6")
}

func TestRestoreKeepsANodeThatWasRebuiltWithoutItsMount(t *testing.T) {
	runWithBothRestores(t, 1, 3, func(t *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		s := c.stores[0]
		s.Kill()
		s.MountPoint = "/data"
		s.Start()
		c.sleep(time.Second)
		c.createDisks(1)
		backup := takeBackup()
		s.Wipe()
		s.MountPoint = "/"
		s.Start()
		c.sleep(time.Second)
		mustCall(c, (*core.Core).ConfirmStoreEmpty, &apiv1.ConfirmStoreEmptyRequest{Name: s.Name})
		c.waitForRedundancy()

		c.restoreEtcd(backup)
		c.sleep(time.Second)
		require.Empty(t, c.getStore(s.Name).Problem)
		c.waitForRedundancy()
	})
}

func TestCrashOfAGuestDoesNotHideWhyItCannotMove(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	created := c.createVM("vm", "host-0")
	c.hosts[0].SetGuestState(created.Spec.Id, apiv1.GuestState_GUEST_STATE_CRASHED)
	mustCall(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", MaxAttemptCount: 1})
	c.hosts[1].Reboot(0)
	c.sleep(time.Minute)
	failure := c.getLastMigration().Reason
	require.NotEmpty(t, failure)
	require.Contains(t, c.getVM("vm").Reason, "the guest has crashed")
	require.Contains(t, c.getVM("vm").Reason, failure)
}

// downgradeHostRecords removes the fields of each host that release 1396873 does not have.
func (c *cluster) downgradeHostRecords() {
	c.sleep(time.Second)
	c.etcd = c.editRecords(func(value record.Record) {
		if h, isHost := value.(*record.Host); isHost && h.Maintenance != nil {
			h.HasOperatorCordon, h.Maintenance.MayHaveOrderedReboot, h.Maintenance.HookEndUnixNs = false, false, 0
		}
	})
	delete(c.etcd, (&record.Feature{Name: feature.SafetyRecords.Name}).GetKey())
	// The first leader enables the feature, so the second has only what that one has stored.
	for range 2 {
		c.restartController(0)
		c.sleep(10 * time.Second)
	}
}

func TestOperatorCordonFromBeforeAnUpgradeOutlastsARetry(t *testing.T) {
	for name, isCordoned := range map[string]bool{"cordoned": true, "uncordoned since": false} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 2, 3)
			c.endHook(c.startHook(), "exit status 1")
			c.cordonHosts("host-0")
			c.hosts[0].Reboot(0)
			if c.downgradeHostRecords(); !isCordoned {
				c.uncordonHosts("host-0")
			}
			c.controlWave(waveRetry)
			require.EqualValues(t, 1, c.rebootClaimedHosts(time.Second, nil).DoneCount)
			require.Equal(t, isCordoned, c.getHost("host-0").IsCordoned)
		})
	}
}

func TestHookThatFailedBeforeAnUpgradeMayHaveOrderedAReboot(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.endHook(c.startHook(), "exit status 255")
	c.downgradeHostRecords()
	c.controlWave(waveRetry)
	c.sleep(10 * time.Second)
	require.Empty(t, c.claimHosts(0))
	c.hosts[0].Reboot(0)
	c.waitForPhase(hostSafe)
	require.Equal(t, []string{"host-0"}, c.claimHosts(0))
}

// newClusterWithFirstReleaseStores returns a cluster with a disk, whose store nodes report no features and no machines.
func newClusterWithFirstReleaseStores(t *testing.T) *cluster {
	c := newCluster(t, 1, 3, 3)
	c.createEmptyDisk("data")
	for _, s := range c.stores {
		s.Features = nil
	}
	backup := c.editRecords(func(value record.Record) {
		if stored, isStore := value.(*record.Store); isStore {
			stored.Features = nil
		}
	})
	delete(backup, (&record.Feature{Name: feature.JointConfigurations.Name}).GetKey())
	c.restoreEtcd(backup)
	c.waitForRedundancy()
	return c
}

func TestWavePatchesOneHostAtATimeWhileStoreMachinesAreUnknown(t *testing.T) {
	c := newClusterWithFirstReleaseStores(t)
	policy := newHookPolicy(2)
	policy.FirstStageHostCount = 2
	c.startWave(policy, "host-0", "host-1")
	c.sleep(10 * time.Second)
	require.Len(t, c.listSafeHosts(), 1)
	require.EqualValues(t, 2, c.rebootClaimedHosts(time.Second, nil).DoneCount)
}

func TestDrainReleasesOneHostAtATimeWhileStoreMachinesAreUnknown(t *testing.T) {
	c := newClusterWithFirstReleaseStores(t)
	mustCall(c, asQuery((*core.Core).CordonHosts), &apiv1.CordonHostsRequest{Names: []string{"host-2"}})
	drainID := c.drainHosts(1, "host-0", "host-1")
	for range 2 {
		c.sleep(10 * time.Second)
		require.Equal(t, []string{"host-0"}, c.listSafeHosts())
		require.True(t, c.getDrain(drainID).NeedsOperator)
		require.Contains(t, c.getHost("host-1").UnsafeReason, "`host uncordon host-0`")
		c.restartController(reconnectDelay)
	}
	c.hosts[0].Reboot(time.Second)
	c.waitForDrain(drainID)
	require.Equal(t, []string{"host-1"}, c.listSafeHosts())
}

func TestWaveWaitsForADrainedHostWhileStoreMachinesAreUnknown(t *testing.T) {
	c := newClusterWithFirstReleaseStores(t)
	c.waitForDrain(c.drainHosts(1, "host-0"))
	c.startWave(newHookPolicy(1), "host-1")
	c.sleep(10 * time.Second)
	require.Empty(t, c.claimHosts(0))
	c.uncordonHosts("host-0")
	require.EqualValues(t, 1, c.rebootClaimedHosts(time.Second, nil).DoneCount)
}

func TestStoreMaintenanceAndADrainExcludeEachOtherWhileStoreMachinesAreUnknown(t *testing.T) {
	c := newClusterWithFirstReleaseStores(t)
	newRequest := func(duration time.Duration) *apiv1.SetStoreMaintenanceRequest {
		return &apiv1.SetStoreMaintenanceRequest{Name: "store-1", DurationNs: int64(duration)}
	}
	mustCall(c, (*core.Core).SetStoreMaintenance, newRequest(time.Hour))
	drainID := c.drainHosts(1, "host-0")
	c.sleep(10 * time.Second)
	require.Contains(t, c.getHost("host-0").UnsafeReason, "store-1 is in maintenance")
	require.False(t, c.getDrain(drainID).NeedsOperator)
	mustCall(c, (*core.Core).SetStoreMaintenance, newRequest(0))
	c.waitForDrain(drainID)
	requireRefusal(c, (*core.Core).SetStoreMaintenance, newRequest(time.Hour), codes.FailedPrecondition, "host-0 may be rebooted")
}
