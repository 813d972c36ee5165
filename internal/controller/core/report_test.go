package core_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

func TestUnrecordedCopyBecomesTheOwnerOnlyWithSignedGrants(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	spec := coretest.NewSpec("vm")
	spec.Disks = append(spec.Disks, proto.CloneOf(spec.Disks[0]))
	spec = coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Wait: true}).Spec
	for name, test := range map[string]struct {
		changeLastGrant                 func(*vdisk.Grant)
		omittedGrantCount               int
		hasInvalidSignature, isAccepted bool
		isOwnerRunning                  bool
	}{
		"valid grants":      {isAccepted: true},
		"a running owner":   {isOwnerRunning: true},
		"invalid signature": {hasInvalidSignature: true},
		"no grant":          {omittedGrantCount: 2},
		"one of two grants": {omittedGrantCount: 1},
		"another host":      {changeLastGrant: func(grant *vdisk.Grant) { grant.Host = "host-0" }},
		"another boot":      {changeLastGrant: func(grant *vdisk.Grant) { grant.BootID++ }},
		"another disk":      {changeLastGrant: func(grant *vdisk.Grant) { grant.Disk++ }},
		"another attempt":   {changeLastGrant: func(grant *vdisk.Grant) { grant.Attempt++ }},
		"a lower number":    {changeLastGrant: func(grant *vdisk.Grant) { grant.Number-- }},
	} {
		t.Run(name, func(t *testing.T) {
			const ownerSession, reporterSession = 1, 2
			leader := coretest.LoadLeader(t, func(_, _ []byte) bool { return !test.hasInvalidSignature }, c.DecodeRecords())
			ownerHello := coretest.NewRunningHello(spec.Id, vdisk.Grant{Number: 1, BootID: c.Hosts[0].GetBootID()})
			if !test.isOwnerRunning {
				ownerHello.Copies[0].State = nodepb.CopyState_COPY_STATE_RELEASED
			}
			leader.ConnectAndDescribe("host-0", ownerSession, ownerHello)
			var grants []vdisk.Grant
			for _, diskSpec := range spec.Disks {
				grants = append(grants, vdisk.Grant{Disk: vdisk.ID(diskSpec.Id), Number: 5, Host: "reporter", BootID: 1, Attempt: 50})
			}
			if test.changeLastGrant != nil {
				test.changeLastGrant(&grants[1])
			}
			leader.ConnectAndDescribe("reporter", reporterSession, coretest.NewRunningHello(spec.Id, grants[0]), grants[:len(grants)-test.omittedGrantCount]...)
			if test.isAccepted {
				require.Equal(t, "reporter", leader.GetVM(t).Host)
				leader.SetTime(time.Unix(60, 0))
				leader.Settle()
				require.True(t, leader.Sink.Commands[ownerSession][0].GetRevoke().GetDiscardReleased())
			} else {
				require.Equal(t, "host-0", leader.GetVM(t).Host)
				require.Empty(t, leader.Sink.Commands[ownerSession])
			}
			for _, command := range leader.Sink.Commands[reporterSession] {
				require.NotNil(t, command.GetDescribe(), "unexpected command %v", command)
			}
		})
	}
}

func TestGrantUnderTheEarlierVMOfADiskDoesNotMakeAnOwner(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	diskID := c.CreateVM("earlier", "").Spec.Disks[0].Id
	coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "earlier", Force: true})
	c.Hosts[0].FailsLaunches = true
	spec := coretest.NewSpec("vm")
	spec.Disks = []*apiv1.DiskSpec{{Name: "earlier-0"}}
	coretest.RequireRefusal(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Wait: true}, codes.Aborted, "could not be launched")

	leader := coretest.LoadLeader(t, coretest.VerifyInsecurely, c.DecodeRecords())
	grant := vdisk.Grant{Disk: vdisk.ID(diskID), Number: 1, Host: "host-0", BootID: c.Hosts[0].GetBootID(), Attempt: 10}
	leader.ConnectAndDescribe("host-0", 1, coretest.NewRunningHello(c.GetVM("vm").Spec.Id, grant), grant)
	require.Equal(t, coretest.StateStopped, leader.GetVM(t).State)
}

func TestDestinationCannotRaiseTheGrantOfItsAttempt(t *testing.T) {
	for _, report := range []*nodepb.CopyReport{{HasEndedHere: true}, {State: nodepb.CopyState_COPY_STATE_RUNNING}} {
		leader := coretest.LoadOpenAttempt(t)
		report.VmId, report.AttemptId, report.GrantNumber = coretest.StaleVMID, coretest.StaleAttemptID, math.MaxUint32
		leader.ConnectHost("destination", "", 1, &nodepb.HostHello{BootId: 1, Copies: []*nodepb.CopyReport{report}})
		require.EqualValues(t, 4, leader.GetVM(t).GrantNumber)
	}
}

func TestRecordedDestinationBecomesTheOwnerWithoutDescribeCopy(t *testing.T) {
	leader := coretest.LoadOpenAttempt(t)
	leader.ConnectHost("destination", "", 1, coretest.NewRunningHello(coretest.StaleVMID, vdisk.Grant{Number: 7, BootID: 1, Attempt: coretest.StaleAttemptID}))
	require.Equal(t, "destination", leader.GetVM(t).Host)
	require.Empty(t, leader.Sink.Commands)
}

func TestStopWaitsForTheDescriptionOfAnUnrecordedCopy(t *testing.T) {
	for _, isDescribed := range []bool{true, false} {
		leader := coretest.LoadLeader(t, coretest.VerifyInsecurely, []record.Record{
			&record.Host{Name: "actual", BootId: 1},
			&record.Host{Name: "recorded", BootId: 1},
			&record.Vm{
				Spec: &apiv1.VmSpec{Id: coretest.StaleVMID, Name: "vm"}, Stop: &record.StopRequest{}, LastGrantNumber: 4,
				IsActive: true, Owner: &record.Holder{Host: "recorded", BootId: 1, GrantNumber: 4, AttemptId: 40},
			},
		})
		leader.ConnectHost("actual", "", 1, coretest.NewRunningHello(coretest.StaleVMID, vdisk.Grant{BootID: 1, Number: 5, Attempt: 50}))
		leader.ConnectAndDescribe("recorded", 2, &nodepb.HostHello{BootId: 1})
		require.Equal(t, apiv1.VmState_VM_STATE_STOPPING, leader.GetVM(t).State)
		if !isDescribed {
			leader.SetTime(time.Unix(60, 0))
			require.Equal(t, apiv1.VmState_VM_STATE_STOPPING, leader.GetVM(t).State, "no timeout makes a reported copy count as stopped")
			_, err := leader.StopVM(&apiv1.StopVmRequest{Name: "vm", Force: true})
			require.NoError(t, err)
			require.Equal(t, apiv1.VmState_VM_STATE_STOPPED, leader.GetVM(t).State)
			continue
		}
		leader.DescribeCopies("actual", 1)
		commands := leader.Sink.Commands[1]
		stop := commands[len(commands)-1].GetStop()
		require.NotNil(t, stop)
		require.False(t, stop.Force)
	}
}

func TestGrantOfAFailedAttemptDoesNotMakeAnOwner(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	spec := c.CreateVM("vm", "host-0").Spec
	c.Hosts[1].FailsLaunches = true
	c.StartMigration("vm", "host-1")
	c.Sleep(time.Minute)
	attempts := c.ListMigrations(&apiv1.ListMigrationsRequest{})
	require.NotEmpty(t, attempts)
	for _, failed := range attempts {
		leader := coretest.LoadLeader(t, coretest.VerifyInsecurely, c.DecodeRecords())
		leader.ConnectAndDescribe("host-0", 1, coretest.NewRunningHello(spec.Id, vdisk.Grant{Number: 1, BootID: c.Hosts[0].GetBootID()}))
		grant := vdisk.Grant{Disk: vdisk.ID(spec.Disks[0].Id), Number: failed.GrantNumber, Host: "host-1", BootID: c.Hosts[1].GetBootID(), Attempt: failed.Id}
		leader.ConnectAndDescribe("host-1", 2, coretest.NewRunningHello(spec.Id, grant), grant)
		require.Equal(t, "host-0", leader.GetVM(t).Host)
		require.Empty(t, leader.Sink.Commands[1])
	}
}

func TestGrantOfAnAttemptThatHasNotBegunIsNotSuperseded(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	spec := c.CreateVM("vm", "host-0").Spec
	c.StartMigration("vm", "host-1")
	refused := c.ListMigrations(&apiv1.ListMigrationsRequest{})[0]
	result := &apiv1.AttemptResult{VmId: spec.Id, AttemptId: refused.Id, GrantNumber: refused.GrantNumber, Outcome: apiv1.AttemptOutcome_ATTEMPT_OUTCOME_REFUSED}
	c.Term.Apply(func(leader *core.Core) {
		leader.HandleHostMessage("host-0", &nodepb.HostMessage{Body: &nodepb.HostMessage_Result{Result: result}})
	})
	c.Sleep(time.Minute)
	c.RestartController(0)
	c.Sleep(time.Minute)
	vm := c.GetVM("vm")
	require.Equal(t, apiv1.VmState_VM_STATE_RUNNING, vm.State)
	require.Equal(t, "host-1", vm.Host)
}

func TestRepeatedClaimsWithoutAGrantDelayAVMOnlyOnce(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	vmID := c.CreateVM("vm", "host-0").Spec.Id
	c.StopAndWait("vm")
	c.Term.Apply(func(leader *core.Core) {
		leader.ConnectHost("claimant", "", math.MaxUint32, &nodepb.HostHello{BootId: 1})
	})
	claimedNumber := uint32(100)
	c.Repeat(coretest.NetworkLatency, func() {
		claimedNumber++
		report := &nodepb.CopyReport{VmId: vmID, State: nodepb.CopyState_COPY_STATE_RUNNING, GrantNumber: claimedNumber}
		c.Term.Apply(func(leader *core.Core) {
			leader.HandleHostMessage("claimant", &nodepb.HostMessage{Body: &nodepb.HostMessage_Copy{Copy: report}})
		})
	})
	c.Sleep(time.Second)
	require.Less(t, c.GrantDisk("vm-0").GrantNumber, uint32(100))
	require.Equal(t, "host-0", c.StartVM("vm", "host-0").Host)
}

func TestCorrectedOwnerKeepsItsUEFIVariables(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	spec := c.CreateVM("vm", "host-0").Spec
	records := c.DecodeRecords()
	leader := coretest.LoadLeader(t, coretest.VerifyInsecurely, records)
	grant := vdisk.Grant{Disk: vdisk.ID(spec.Disks[0].Id), Number: 2, Host: "host-1", BootID: c.Hosts[1].GetBootID(), Attempt: 7}
	hello := coretest.NewRunningHello(spec.Id, grant)
	hello.Copies[0].UefiVariables = []byte("variables")
	leader.ConnectAndDescribe("host-0", 2, &nodepb.HostHello{BootId: c.Hosts[0].GetBootID()})
	leader.ConnectAndDescribe("host-1", 1, hello, grant)
	require.Equal(t, "host-1", leader.GetVM(t).Host)
	var saved []string
	for _, value := range records {
		if vm, isVM := value.(*record.Vm); isVM {
			saved = append(saved, string(vm.UefiVariables))
		}
	}
	require.Equal(t, []string{"variables"}, saved)
}
