package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
)

func TestStartThatMayNotRunIsCancelledWithItsReason(t *testing.T) {
	for expectedReason, edit := range map[string]func(*record.Vm){
		"only 'virsh start'":    func(vm *record.Vm) { vm.Spec.Vmm = &apiv1.VmSpec_Libvirt{Libvirt: &apiv1.LibvirtSpec{}} },
		"a start was cancelled": func(vm *record.Vm) { vm.NeedsManualStart = true },
	} {
		c := coretest.NewCluster(t, 1, 1, 3)
		created := c.CreateVM("vm", "")
		c.StopAndWait("vm")
		coretest.RestartWithEditedRecords(c, func(vm *record.Vm) {
			vm.Start = &record.StartRequest{}
			edit(vm)
		})
		c.Sleep(10 * time.Second)
		require.Contains(t, findOnlyVMRecord(c).Reason, expectedReason)
		c.RequireRunningHosts(created)
	}
}

func TestColdStartForgetsTheFailedStopOfTheLastBoot(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateVM("vm", "")
	c.StopAndWait("vm")
	coretest.RestartWithEditedRecords(c, func(vm *record.Vm) { vm.StopFailure = "the guest has not shut down" })
	c.StartVM("vm", "")
	require.Empty(t, findOnlyVMRecord(c).StopFailure)
}

func TestCorrectedOwnerEndsAPendingReboot(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	coretest.RestartWithEditedRecords(c, func(vm *record.Vm) { vm.RebootDeadlineUnixNs = c.World.Now().Add(time.Hour).UnixNano() })
	snapshot := c.TakeSnapshot()
	c.MigrateVM("vm", "host-1")
	c.RollBackUndetected(snapshot)
	c.WaitForAgreement()
	c.Sleep(time.Second)
	require.Zero(t, findOnlyVMRecord(c).RebootDeadlineUnixNs)
}

func TestNewMoveCountsItsOwnAttemptsAndAvoidsOnlyTheLatestDestinations(t *testing.T) {
	c := coretest.NewCluster(t, 1, 6, 3)
	c.CreateVM("vm", "host-0")
	for _, h := range c.Hosts {
		h.FailsLaunches = true
	}
	for range 2 {
		coretest.RequireRefusal(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", MaxAttemptCount: 5, Wait: true}, codes.Aborted, "could not be launched")
		require.EqualValues(t, 5, c.GetLastMigration().AttemptNumber)
		require.Len(t, findOnlyVMRecord(c).FailedDestinations, 3)
	}
}

func TestVMThatItsDestinationLosesBeforeItsFirstReportNamesThatHost(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.InjectAt(c.Hosts[1], handoff.Kind_KIND_READY, func() { c.SetReachable(c.Hosts[1], false) })
	c.StartMigration("vm", "host-1")
	c.Sleep(time.Second)
	c.Hosts[1].Reboot(0)
	c.SetReachable(c.Hosts[1], true)
	require.Contains(t, c.WaitForVMState("vm", coretest.StateLost).Reason, "host-1 lost the VM after the handoff")
}

// The host that was confirmed down may have a copy, which must not be adopted when it returns.
func TestDeletedVMLeavesATombstoneIfAHostOfItsLastGrantWasConfirmedDown(t *testing.T) {
	startOnUnreachableHost := func(c *coretest.Cluster) {
		c.StopAndWait("vm")
		c.Hosts[1].ResumeDelay = time.Minute
		coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Host: "host-1"})
		c.WaitUntil("the start has a target", func() bool { return findOnlyVMRecord(c).Start.GetTarget() != nil })
		c.SetReachable(c.Hosts[1], false)
	}
	for name, issueGrant := range map[string]func(*coretest.Cluster){
		"migration": func(c *coretest.Cluster) {
			c.InjectAt(c.Hosts[1], handoff.Kind_KIND_READY, func() {
				c.SetReachable(c.Hosts[1], false)
				c.Hosts[1].PowerOff()
			})
			c.SetTransferTime(time.Minute)
			coretest.MustCall(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", MaxAttemptCount: 1})
			c.WaitUntil("the destination is down", func() bool { return !c.Hosts[1].IsUp() })
		},
		"start": startOnUnreachableHost,
		"stop during a start": func(c *coretest.Cluster) {
			startOnUnreachableHost(c)
			coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 2, 3)
			created := c.CreateVM("vm", "host-0")
			issueGrant(c)
			c.Hosts[1].PowerOff()
			c.ConfirmDown(c.Hosts[1])
			c.WaitUntil("the grant's operation has ended", func() bool { return c.GetVM("vm").MigrationId == 0 })
			c.StopAndWait("vm")
			c.Sleep(time.Second)
			c.DeleteKeepingDisks("vm")
			c.WaitForVMCount(0)
			require.Contains(t, c.Etcd, (&record.Tombstone{Id: created.Spec.Id}).GetKey())
		})
	}
}

func TestVMThatStoppedAfterAnUnrecordedMigrationDoesNotRestart(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	created := c.CreateRestartingVM("vm", "host-0")
	snapshot := c.TakeSnapshot()
	c.MigrateVM("vm", "host-1")
	c.StopAndWait("vm")
	c.Sleep(time.Second)
	c.RollBackUndetected(snapshot)
	c.Sleep(time.Minute)
	c.RequireRunningHosts(created)
}

func TestRunningVMClearsTheRestoredAndIncompleteMarksOfItsDisk(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateVM("vm", "")
	c.SwitchStores(c.Stores, nil) // A survey would clear them too.
	coretest.RestartWithEditedRecords(c, func(value record.Record) {
		if disk, isDisk := value.(*record.Disk); record.MarkRestored(value) && isDisk {
			disk.IsIncomplete = true
		}
	})
	c.Sleep(10 * time.Second)
	disk := coretest.ListRecords[*record.Disk](c)[0]
	require.False(t, disk.IsIncomplete)
	require.False(t, disk.IsRestored)
}

// Commands follow writes, so a deposed leader cannot send one with the adopted term.
func TestAdoptionOfAFutureTermIsWritten(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.Config.Term = 1 << 62
	c.RestartController(0)
	c.CreateVM("vm", "")
	c.Config.Term = 1
	c.RestartController(0)
	c.Sleep(time.Second)
	require.Contains(t, c.Term.WrittenValues, (&record.Host{Name: "host-0"}).GetKey())
}

func TestAttemptStoresOnlyAPrefixOfALongReason(t *testing.T) {
	const reasonBytes = 100_000
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.Hosts[0].EditResult = func(result *apiv1.AttemptResult) { result.Reason = strings.Repeat("x", reasonBytes) }
	c.MigrateVM("vm", "host-1")
	require.Less(t, len(c.GetLastMigration().Result.Reason), reasonBytes/10)
}

func TestSavedImageStaysCurrentThroughASnapshot(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	created := c.CreateVM("vm", "host-0")
	c.Sleep(time.Second)
	coretest.RestartWithEditedRecords(c, func(vm *record.Vm) { vm.Spec.Vmm = &apiv1.VmSpec_Libvirt{Libvirt: &apiv1.LibvirtSpec{}} })
	c.WaitUntil("the warmup has ended", c.IsWarm)
	c.Hosts[0].ExitGuest(created.Spec.Id)
	c.Term.Apply(func(leader *core.Core) {
		leader.HandleHostMessage("host-0", &nodepb.HostMessage{Body: &nodepb.HostMessage_Copy{Copy: &nodepb.CopyReport{
			VmId: created.Spec.Id, GrantNumber: created.GrantNumber, HasEndedHere: true, GuestState: apiv1.GuestState_GUEST_STATE_POWERED_OFF,
			SavedImage: &nodepb.SavedImage{Id: 9},
		}}})
	})
	c.Sleep(time.Second)
	stored := findOnlyVMRecord(c)
	require.Equal(t, []uint64{9, uint64(created.GrantNumber)}, []uint64{stored.SavedImageId, uint64(stored.SavedGrantNumber)})

	c.Term.Apply(func(leader *core.Core) {
		_, err := leader.Snapshots.CreateSnapshot(&apiv1.CreateSnapshotRequest{Name: "daily", VmName: "vm"})
		require.NoError(t, err)
	})
	c.Sleep(time.Second)
	stored = findOnlyVMRecord(c)
	require.Greater(t, stored.LastGrantNumber, created.GrantNumber)
	require.Equal(t, stored.LastGrantNumber, stored.SavedGrantNumber)
}
