package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

func newActiveVMRecord() *record.Vm {
	return &record.Vm{
		Spec: &apiv1.VmSpec{Id: coretest.StaleVMID, Name: "vm"}, LastGrantNumber: 4,
		IsActive: true, Owner: &record.Holder{Host: "source", BootId: 1, GrantNumber: 4, AttemptId: 40},
	}
}

func TestGuestConditionIsShown(t *testing.T) {
	const running = nodepb.CopyState_COPY_STATE_RUNNING
	for _, test := range []struct {
		report *nodepb.CopyReport
		state  apiv1.VmState
		reason string
	}{
		{&nodepb.CopyReport{State: running, GuestState: apiv1.GuestState_GUEST_STATE_SUSPENDED}, apiv1.VmState_VM_STATE_SUSPENDED, "suspended"},
		{&nodepb.CopyReport{State: running, GuestState: apiv1.GuestState_GUEST_STATE_CRASHED, GuestStateDetail: "panic"}, apiv1.VmState_VM_STATE_CRASHED, "panic"},
		{&nodepb.CopyReport{State: running, DiskStallReason: "no quorum"}, apiv1.VmState_VM_STATE_STALLED, "no quorum"},
		{&nodepb.CopyReport{State: running, NetworkFault: "no carrier"}, apiv1.VmState_VM_STATE_DISCONNECTED, "no carrier"},
		{&nodepb.CopyReport{HasEndedHere: true, GuestState: apiv1.GuestState_GUEST_STATE_POWERED_OFF}, apiv1.VmState_VM_STATE_STOPPED, "powered itself off"},
		{&nodepb.CopyReport{HasEndedHere: true, GuestState: apiv1.GuestState_GUEST_STATE_CRASHED, GuestStateDetail: "KVM error"}, coretest.StateLost, "KVM error"},
	} {
		leader := coretest.LoadLeader(t, coretest.VerifyInsecurely, []record.Record{&record.Host{Name: "source", BootId: 1}, newActiveVMRecord()})
		test.report.VmId, test.report.GrantNumber, test.report.AttemptId = coretest.StaleVMID, 4, 40
		leader.ConnectHost("source", "", 1, &nodepb.HostHello{BootId: 1, Copies: []*nodepb.CopyReport{test.report}})
		require.Equal(t, test.state, leader.GetVM(t).State)
		require.Contains(t, leader.GetVM(t).Reason, test.reason)
	}
}

// An earlier release could save an attempt's arrival without the VM's new owner.
func TestArrivalThatOnlyTheAttemptRecordsMovesTheVM(t *testing.T) {
	leader := coretest.LoadLeader(t, coretest.VerifyInsecurely, []record.Record{
		&record.Host{Name: "destination", BootId: 1},
		&record.Host{Name: "source", BootId: 1},
		newActiveVMRecord(),
		&record.Attempt{SourceBootId: 1, DestinationBootId: 1, HasArrived: true, Migration: &apiv1.Migration{
			Id: coretest.StaleAttemptID, Sequence: 1, VmId: coretest.StaleVMID, Source: "source", Destination: "destination",
			GrantNumber: 5, State: apiv1.MigrationState_MIGRATION_STATE_FINISHING,
		}},
	})
	leader.ConnectHost("source", "", 1, &nodepb.HostHello{BootId: 1})
	coretest.RequireVMState(t, leader, coretest.StateRunning, coretest.StaleAttemptID)
	require.Equal(t, "destination", leader.GetVM(t).Host)
}

func TestLeaderAdoptsOnlyATermThatIsAheadOfItsClock(t *testing.T) {
	// The leader's clock is at 1,000 ms.
	for hostTerm, expectedTerm := range map[uint64]uint64{999: 0, 5000: 5000} {
		vm := newActiveVMRecord()
		vm.Stop = &record.StopRequest{}
		leader := coretest.LoadLeader(t, coretest.VerifyInsecurely, []record.Record{&record.Host{Name: "source", BootId: 1}, vm})
		hello := coretest.NewRunningHello(coretest.StaleVMID, vdisk.Grant{BootID: 1, Number: 4, Attempt: 40})
		hello.HighestTerm = hostTerm
		leader.ConnectAndDescribe("source", 1, hello)
		require.Equal(t, expectedTerm, leader.Sink.Commands[1][0].Term)
	}
}

func TestHigherTermOfANodeEndsTheTerm(t *testing.T) {
	for hostTerm, expectsEnd := range map[uint64]bool{0: false, 999: true, 5000: false} {
		leader := coretest.LoadLeader(t, coretest.VerifyInsecurely, nil)
		leader.ConnectHost("host", "", 1, &nodepb.HostHello{BootId: 1, HighestTerm: hostTerm})
		leader.SetTime(time.Unix(60, 0))
		require.Equal(t, expectsEnd, leader.CheckTerm() != nil, "host term %d", hostTerm)
	}
}

func TestMoveWithoutADestinationEndsWithItsCause(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.Hosts[1].OnPhase = func(handoff.Kind) { c.Hosts[1].Kill() }
	request := &apiv1.MigrateVmRequest{Name: "vm", Destination: "host-1", Wait: true}
	coretest.RequireRefusal(c, (*core.Core).MigrateVM, request, codes.Aborted, "after 30s without a destination: host host-1 is disconnected")
}

func TestAutomaticRestartsBackOff(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	vmID := coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: coretest.NewSpec("vm"), Wait: true, AutoRestart: true}).Spec.Id
	var delays []time.Duration
	for range 5 {
		grantNumber, exitTime := c.GetVM("vm").GrantNumber, c.World.Now()
		c.Hosts[0].ExitGuest(vmID)
		c.WaitUntil("the VM has restarted", func() bool { return c.GetVM("vm").GrantNumber > grantNumber })
		delays = append(delays, c.World.Now().Sub(exitTime).Round(time.Second)/time.Second)
	}
	require.Equal(t, []time.Duration{0, 2, 4, 8, 16}, delays)
}
