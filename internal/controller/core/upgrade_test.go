package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
)

// A controller, host or store node of release 0.3.0 in the records is refused, so it must hold back no required feature.
func TestRequiredFeaturesAreEnabledBesideRecordsOfRefusedNodes(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	for _, f := range feature.List() {
		delete(c.Etcd, (&record.Feature{Name: f.Name}).GetKey())
	}
	peer := record.Encode(&record.Controller{Name: "peer", Features: features030})
	c.Etcd[peer.Key], c.Term = peer.Value, nil
	c.StartController()
	c.WaitUntil("the leader is warm", c.IsWarm)
	c.Sleep(time.Second)
	for _, f := range feature.List() {
		_, isStored := c.Etcd[(&record.Feature{Name: f.Name}).GetKey()]
		require.Equal(t, f.IsRequired, isStored, f.Name)
	}
}

var features030 = []string{"controller-records-3", "safety-records", "uefi", "console-input", "nics", "joint-configurations", "health-check"}

func TestNodeBeforeThePreviousReleaseIsRefused(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	for _, role := range []pki.Role{pki.RoleHost, pki.RoleStore, pki.RoleController} {
		for _, features := range [][]string{nil, features030} {
			err := c.Term.Core.Features.AdmitNode(pki.Identity{Name: "old", Role: role}, features)
			require.ErrorContains(t, err, "upgrade every node to 0.4.0 first")
			require.Equal(t, []string{err.Error()}, c.Term.Core.GetClusterStatus().Refusals)
		}
	}
}

func TestRestoredStartWaitsForAHostThatWasConfirmedDownInTheBackup(t *testing.T) {
	coretest.RunWithBothRestores(t, 2, 3, func(_ *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		created := c.CreateVM("vm", "host-0")
		c.Hosts[0].PowerOff()
		c.Sleep(coretest.ReconnectDelay)
		c.ConfirmDown(c.Hosts[0])
		coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
		var backup map[string][]byte
		c.WaitUntil("the start has a target", func() bool {
			backup = takeBackup()
			return slices.ContainsFunc(c.DecodeRecords(), func(value record.Record) bool {
				v, _ := value.(*record.Vm)
				return v.GetStart().GetTarget() != nil
			})
		})
		c.WaitForVMState("vm", coretest.StateRunning)
		c.Hosts[0].Start()
		c.Sleep(time.Second)
		c.MigrateVM("vm", "host-0")
		c.SetReachable(c.Hosts[0], false)
		c.RestoreEtcd(backup)
		c.Sleep(time.Minute)
		c.RequireRunningHosts(created, "host-0")
		c.SetReachable(c.Hosts[0], true)
		c.Sleep(time.Minute)
		c.RequireRunningHosts(created, "host-0")
	})
}

func TestRebuildWithoutALearnerNamesTheOwnerThatItWaitsFor(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateVM("vm", "host-0")
	c.WaitForRedundancy()
	diskID, version := c.GetDisk("vm-0").Id, c.GetSegment("vm-0").Version
	c.Stores[0].SendHeartbeat(&nodepb.SegmentReport{DiskId: diskID, ConfigurationVersion: version})
	c.Stores[1].SendHeartbeat(&nodepb.SegmentReport{DiskId: diskID, ConfigurationVersion: version, IsVoting: true, AwaitedGrantNumber: 1})
	c.Sleep(coretest.TickInterval)
	require.Contains(t, c.GetDisk("vm-0").String(), "until the disk's host has checked it; reconnect that host")
}

func TestRestoreKeepsANodeThatWasRebuiltWithoutItsMount(t *testing.T) {
	coretest.RunWithBothRestores(t, 1, 3, func(t *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		s := c.Stores[0]
		s.Kill()
		s.MountPoint = "/data"
		s.Start()
		c.Sleep(time.Second)
		c.CreateDisks(1)
		backup := takeBackup()
		s.Wipe()
		s.MountPoint = "/"
		s.Start()
		c.Sleep(time.Second)
		coretest.MustCall(c, (*core.Core).ConfirmStoreEmpty, &apiv1.ConfirmStoreEmptyRequest{Name: s.Name})
		c.WaitForRedundancy()

		c.RestoreEtcd(backup)
		c.Sleep(time.Second)
		require.Empty(t, c.GetStore(s.Name).Problem)
		c.WaitForRedundancy()
	})
}

func TestCrashOfAGuestDoesNotHideWhyItCannotMove(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	created := c.CreateVM("vm", "host-0")
	c.Hosts[0].SetGuestState(created.Spec.Id, apiv1.GuestState_GUEST_STATE_CRASHED)
	coretest.MustCall(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", MaxAttemptCount: 1})
	c.Hosts[1].Reboot(0)
	c.Sleep(time.Minute)
	failure := c.GetLastMigration().Reason
	require.NotEmpty(t, failure)
	require.Contains(t, c.GetVM("vm").Reason, "the guest has crashed")
	require.Contains(t, c.GetVM("vm").Reason, failure)
}
