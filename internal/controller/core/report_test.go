package core_test

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// recordingSink keeps the commands to each session.
type recordingSink struct {
	discardSink
	commands map[core.Session][]*nodepb.HostCommand
}

func (s recordingSink) SendToHost(session core.Session, command *nodepb.HostCommand) {
	s.commands[session] = append(s.commands[session], command)
}

// scriptedLeader is a core whose hosts send only what the test specifies.
type scriptedLeader struct {
	*core.Core
	sink recordingSink
}

func loadLeader(t *testing.T, verifier vdisk.Verifier, records []record.Record) scriptedLeader {
	sink := recordingSink{commands: map[core.Session][]*nodepb.HostCommand{}}
	loaded, err := core.New(core.Config{
		Sink: sink, Random: rand.New(rand.NewPCG(1, 1)), Signer: signInsecurely, Verifier: verifier,
		Logger: slog.New(slog.DiscardHandler), MigrationHistory: 10,
	}, records, time.Unix(1, 0))
	require.NoError(t, err)
	return scriptedLeader{loaded, sink}
}

// connectAndDescribe sends hello, and answers each DescribeCopy with grants.
func (l scriptedLeader) connectAndDescribe(name string, session core.Session, hello *nodepb.HostHello, grants ...vdisk.Grant) {
	l.ConnectHost(name, "", session, hello)
	l.describeCopies(name, session, grants...)
}

func (l scriptedLeader) describeCopies(name string, session core.Session, grants ...vdisk.Grant) {
	assignment := &nodepb.Assignment{}
	for _, grant := range grants {
		assignment.Disks = append(assignment.Disks, &nodepb.DiskAssignment{Grant: vdisk.SignToken(signInsecurely, grant)})
	}
	l.Settle()
	for _, command := range l.sink.commands[session] {
		if command.GetDescribe() != nil {
			reply := &nodepb.CommandReply{CommandId: command.CommandId, Assignment: assignment}
			l.HandleHostMessage(name, &nodepb.HostMessage{Body: &nodepb.HostMessage_Reply{Reply: reply}})
		}
	}
	l.Settle()
}

func (l scriptedLeader) getVM(t *testing.T) *apiv1.Vm {
	l.Settle()
	view, err := l.GetVM(&apiv1.GetVmRequest{Name: "vm"})
	require.NoError(t, err)
	return view
}

func newRunningHello(vmID uint64, grant vdisk.Grant) *nodepb.HostHello {
	return &nodepb.HostHello{BootId: grant.BootID, Copies: []*nodepb.CopyReport{
		{VmId: vmID, State: nodepb.CopyState_COPY_STATE_RUNNING, GrantNumber: grant.Number, AttemptId: grant.Attempt},
	}}
}

func TestUnrecordedCopyBecomesTheOwnerOnlyWithSignedGrants(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	spec := newSpec("vm")
	spec.Disks = append(spec.Disks, proto.CloneOf(spec.Disks[0]))
	spec = mustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Wait: true}).Spec
	for name, test := range map[string]struct {
		changeLastGrant                 func(*vdisk.Grant)
		omittedGrantCount               int
		hasInvalidSignature, isAccepted bool
	}{
		"valid grants":      {isAccepted: true},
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
			leader := loadLeader(t, func(_, _ []byte) bool { return !test.hasInvalidSignature }, c.decodeRecords())
			leader.connectAndDescribe("host-0", ownerSession, newRunningHello(spec.Id, vdisk.Grant{Number: 1, BootID: c.hosts[0].GetBootID()}))
			var grants []vdisk.Grant
			for _, diskSpec := range spec.Disks {
				grants = append(grants, vdisk.Grant{Disk: vdisk.ID(diskSpec.Id), Number: 5, Host: "reporter", BootID: 1, Attempt: 50})
			}
			if test.changeLastGrant != nil {
				test.changeLastGrant(&grants[1])
			}
			leader.connectAndDescribe("reporter", reporterSession, newRunningHello(spec.Id, grants[0]), grants[:len(grants)-test.omittedGrantCount]...)
			if test.isAccepted {
				require.Equal(t, "reporter", leader.getVM(t).Host)
				require.NotNil(t, leader.sink.commands[ownerSession][0].GetStop())
			} else {
				require.Equal(t, "host-0", leader.getVM(t).Host)
				require.Empty(t, leader.sink.commands[ownerSession])
			}
			for _, command := range leader.sink.commands[reporterSession] {
				require.NotNil(t, command.GetDescribe(), "unexpected command %v", command)
			}
		})
	}
}

func TestGrantUnderTheEarlierVMOfADiskDoesNotMakeAnOwner(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	diskID := c.createVM("earlier", "").Spec.Disks[0].Id
	mustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "earlier", Force: true})
	c.hosts[0].FailsLaunches = true
	spec := newSpec("vm")
	spec.Disks = []*apiv1.DiskSpec{{Name: "earlier-0"}}
	requireRefusal(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Wait: true}, codes.Aborted, "could not be launched")

	leader := loadLeader(t, verifyInsecurely, c.decodeRecords())
	grant := vdisk.Grant{Disk: vdisk.ID(diskID), Number: 1, Host: "host-0", BootID: c.hosts[0].GetBootID(), Attempt: 10}
	leader.connectAndDescribe("host-0", 1, newRunningHello(c.getVM("vm").Spec.Id, grant), grant)
	require.Equal(t, stateStopped, leader.getVM(t).State)
}

func TestDestinationCannotRaiseTheGrantOfItsAttempt(t *testing.T) {
	for _, report := range []*nodepb.CopyReport{{HasEndedHere: true}, {State: nodepb.CopyState_COPY_STATE_RUNNING}} {
		leader := loadOpenAttempt(t)
		report.VmId, report.AttemptId, report.GrantNumber = staleVMID, staleAttemptID, math.MaxUint32
		leader.ConnectHost("destination", "", 1, &nodepb.HostHello{BootId: 1, Copies: []*nodepb.CopyReport{report}})
		require.EqualValues(t, 4, leader.getVM(t).GrantNumber)
	}
}

func TestRecordedDestinationBecomesTheOwnerWithoutDescribeCopy(t *testing.T) {
	leader := loadOpenAttempt(t)
	leader.ConnectHost("destination", "", 1, newRunningHello(staleVMID, vdisk.Grant{Number: 7, BootID: 1, Attempt: staleAttemptID}))
	require.Equal(t, "destination", leader.getVM(t).Host)
	require.Empty(t, leader.sink.commands)
}

func TestStopWaitsForTheDescriptionOfAnUnrecordedCopy(t *testing.T) {
	for _, isDescribed := range []bool{true, false} {
		leader := loadLeader(t, verifyInsecurely, []record.Record{
			&record.Host{Name: "actual", BootId: 1},
			&record.Host{Name: "recorded", BootId: 1},
			&record.Vm{
				Spec: &apiv1.VmSpec{Id: staleVMID, Name: "vm"}, Stop: &record.StopRequest{}, LastGrantNumber: 4,
				IsActive: true, Owner: &record.Holder{Host: "recorded", BootId: 1, GrantNumber: 4, AttemptId: 40},
			},
		})
		leader.ConnectHost("actual", "", 1, newRunningHello(staleVMID, vdisk.Grant{BootID: 1, Number: 5, Attempt: 50}))
		leader.connectAndDescribe("recorded", 2, &nodepb.HostHello{BootId: 1})
		require.Equal(t, apiv1.VmState_VM_STATE_STOPPING, leader.getVM(t).State)
		if !isDescribed {
			leader.SetTime(time.Unix(60, 0))
			require.Equal(t, apiv1.VmState_VM_STATE_STOPPING, leader.getVM(t).State, "no timeout makes a reported copy count as stopped")
			_, err := leader.StopVM(&apiv1.StopVmRequest{Name: "vm", Force: true})
			require.NoError(t, err)
			require.Equal(t, apiv1.VmState_VM_STATE_STOPPED, leader.getVM(t).State)
			continue
		}
		leader.describeCopies("actual", 1)
		commands := leader.sink.commands[1]
		stop := commands[len(commands)-1].GetStop()
		require.NotNil(t, stop)
		require.False(t, stop.Force)
	}
}

func TestGrantOfAFailedAttemptDoesNotMakeAnOwner(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	spec := c.createVM("vm", "host-0").Spec
	c.hosts[1].FailsLaunches = true
	c.startMigration("vm", "host-1")
	c.sleep(time.Minute)
	attempts := c.listMigrations(&apiv1.ListMigrationsRequest{})
	require.NotEmpty(t, attempts)
	for _, failed := range attempts {
		leader := loadLeader(t, verifyInsecurely, c.decodeRecords())
		leader.connectAndDescribe("host-0", 1, newRunningHello(spec.Id, vdisk.Grant{Number: 1, BootID: c.hosts[0].GetBootID()}))
		grant := vdisk.Grant{Disk: vdisk.ID(spec.Disks[0].Id), Number: failed.GrantNumber, Host: "host-1", BootID: c.hosts[1].GetBootID(), Attempt: failed.Id}
		leader.connectAndDescribe("host-1", 2, newRunningHello(spec.Id, grant), grant)
		require.Equal(t, "host-0", leader.getVM(t).Host)
		require.Empty(t, leader.sink.commands[1])
	}
}

func TestGrantOfAnAttemptThatHasNotBegunIsNotSuperseded(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	spec := c.createVM("vm", "host-0").Spec
	c.startMigration("vm", "host-1")
	refused := c.listMigrations(&apiv1.ListMigrationsRequest{})[0]
	result := &apiv1.AttemptResult{VmId: spec.Id, AttemptId: refused.Id, GrantNumber: refused.GrantNumber, Outcome: apiv1.AttemptOutcome_ATTEMPT_OUTCOME_REFUSED}
	c.term.apply(func(leader *core.Core) {
		leader.HandleHostMessage("host-0", &nodepb.HostMessage{Body: &nodepb.HostMessage_Result{Result: result}})
	})
	c.sleep(time.Minute)
	c.restartController(0)
	c.sleep(time.Minute)
	vm := c.getVM("vm")
	require.Equal(t, apiv1.VmState_VM_STATE_RUNNING, vm.State)
	require.Equal(t, "host-1", vm.Host)
}

func TestRepeatedClaimsWithoutAGrantDelayAVMOnlyOnce(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	vmID := c.createVM("vm", "host-0").Spec.Id
	c.stopAndWait("vm")
	c.term.apply(func(leader *core.Core) {
		leader.ConnectHost("claimant", "", math.MaxUint32, &nodepb.HostHello{BootId: 1})
	})
	claimedNumber := uint32(100)
	c.repeat(networkLatency, func() {
		claimedNumber++
		report := &nodepb.CopyReport{VmId: vmID, State: nodepb.CopyState_COPY_STATE_RUNNING, GrantNumber: claimedNumber}
		c.term.apply(func(leader *core.Core) {
			leader.HandleHostMessage("claimant", &nodepb.HostMessage{Body: &nodepb.HostMessage_Copy{Copy: report}})
		})
	})
	c.sleep(time.Second)
	require.Less(t, c.grantDisk("vm-0").GrantNumber, uint32(100))
	require.Equal(t, "host-0", c.startVM("vm", "host-0").Host)
}

func TestCorrectedOwnerKeepsItsUEFIVariables(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	spec := c.createVM("vm", "host-0").Spec
	records := c.decodeRecords()
	leader := loadLeader(t, verifyInsecurely, records)
	grant := vdisk.Grant{Disk: vdisk.ID(spec.Disks[0].Id), Number: 2, Host: "host-1", BootID: c.hosts[1].GetBootID(), Attempt: 7}
	hello := newRunningHello(spec.Id, grant)
	hello.Copies[0].UefiVariables = []byte("variables")
	leader.connectAndDescribe("host-1", 1, hello, grant)
	require.Equal(t, "host-1", leader.getVM(t).Host)
	var saved []string
	for _, value := range records {
		if vm, isVM := value.(*record.Vm); isVM {
			saved = append(saved, string(vm.UefiVariables))
		}
	}
	require.Equal(t, []string{"variables"}, saved)
}
