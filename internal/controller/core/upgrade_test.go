package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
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

func TestFormatVersion4WaitsForEveryController(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	key := (&record.Feature{Name: feature.Records4.Name}).GetKey()
	c.addEarlierController(feature.Records4)
	c.createVM("vm", "host-0")
	require.NotContains(t, c.etcd, key)
	c.connectPeerController(feature.ListNames())
	c.waitUntil("the feature is enabled", func() bool { return c.etcd[key] != nil })
	require.EqualValues(t, 4, record.GetFormatVersion(key))
}

func TestNodeBeforeThePreviousReleaseIsRefused(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	features1396873 := []string{"controller-records-3", "uefi", "console-input", "nics", "joint-configurations", "health-check"}
	for _, role := range []pki.Role{pki.RoleHost, pki.RoleStore, pki.RoleController} {
		for _, features := range [][]string{nil, features1396873} {
			err := c.term.core.AdmitFeatures(pki.Identity{Name: "old", Role: role}, features)
			require.ErrorContains(t, err, "upgrade every node to e5a5bb6 first")
			require.Equal(t, []string{err.Error()}, c.term.core.GetClusterStatus().Refusals)
		}
	}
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

func TestRebuildWithoutALearnerNamesTheOwnerThatItWaitsFor(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createVM("vm", "host-0")
	c.waitForRedundancy()
	diskID, version := c.getDisk("vm-0").Id, c.getSegment("vm-0").Version
	c.stores[0].SendHeartbeat(&nodepb.SegmentReport{DiskId: diskID, ConfigurationVersion: version})
	c.stores[1].SendHeartbeat(&nodepb.SegmentReport{DiskId: diskID, ConfigurationVersion: version, IsVoting: true, AwaitedGrantNumber: 1})
	c.sleep(tickInterval)
	require.Contains(t, c.getDisk("vm-0").String(), "until the disk's host has checked it; reconnect that host")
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
