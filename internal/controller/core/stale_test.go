package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// These tests start a leader from records that the hosts' reports contradict.

const staleVMID, staleAttemptID = 1, 70

type discardSink struct{}

func (discardSink) Write([]record.Change)                          {}
func (discardSink) SendToHost(core.Session, *nodepb.HostCommand)   {}
func (discardSink) SendToStore(core.Session, *nodepb.StoreCommand) {}
func (discardSink) Notify(core.Topic)                              {}

// loadOpenAttempt returns a leader whose records say that the VM runs on source
// under grant 4 and is moving to destination under grant 7.
func loadOpenAttempt(t *testing.T) scriptedLeader {
	return loadLeader(t, verifyInsecurely, []record.Record{
		&record.Host{Name: "destination", BootId: 1},
		&record.Host{Name: "source", BootId: 1},
		&record.Vm{
			Spec: &apiv1.VmSpec{Id: staleVMID, Name: "vm"}, LastGrantNumber: 7,
			IsActive: true, Owner: &record.Holder{Host: "source", BootId: 1, GrantNumber: 4, AttemptId: 40},
		},
		&record.Attempt{SourceBootId: 1, DestinationBootId: 1, Migration: &apiv1.Migration{
			Id: staleAttemptID, Sequence: 1, VmId: staleVMID, VmName: "vm", Source: "source", Destination: "destination",
			GrantNumber: 7, State: apiv1.MigrationState_MIGRATION_STATE_IN_PROGRESS,
		}},
	})
}

func requireVMState(t *testing.T, leader scriptedLeader, state apiv1.VmState, migrationID uint64) {
	t.Helper()
	vm := leader.getVM(t)
	require.Equal(t, state, vm.State)
	require.Equal(t, migrationID, vm.MigrationId)
}

func TestAttemptEndsWhenItsDestinationRunsTheVMUnderALowerGrant(t *testing.T) {
	leader := loadOpenAttempt(t)
	leader.connectAndDescribe("destination", 1, &nodepb.HostHello{BootId: 1, Copies: []*nodepb.CopyReport{
		{VmId: staleVMID, State: nodepb.CopyState_COPY_STATE_RUNNING, GrantNumber: 6, AttemptId: 60},
	}})
	leader.connectAndDescribe("source", 2, &nodepb.HostHello{BootId: 1, Results: []*apiv1.AttemptResult{
		{VmId: staleVMID, AttemptId: staleAttemptID, GrantNumber: 7, Outcome: apiv1.AttemptOutcome_ATTEMPT_OUTCOME_ABANDONED},
	}})
	requireVMState(t, leader, stateRunning, 0)
}

func TestAttemptInDoubtIsAdoptedAfterAStaleOneCloses(t *testing.T) {
	const laterAttemptID = 90
	leader := loadOpenAttempt(t)
	leader.connectAndDescribe("source", 1, &nodepb.HostHello{BootId: 2, Copies: []*nodepb.CopyReport{{
		VmId: staleVMID, State: nodepb.CopyState_COPY_STATE_RELEASED, GrantNumber: 8, AttemptId: 80,
		OutgoingAttemptId: laterAttemptID, OutgoingPhase: apiv1.HandoffPhase_HANDOFF_PHASE_UNRESOLVABLE,
	}}})
	requireVMState(t, leader, statePaused, laterAttemptID)
}

// The start under grant 5 was sent with "old" presumed down, and its target was given up.
// That target may hold the disk, and a handoff would give the old copy a higher grant.
func TestPresumedDownCopyStaysSupersededAfterItsSuccessorIsGivenUp(t *testing.T) {
	leader := loadLeader(t, verifyInsecurely, []record.Record{
		&record.Host{Name: "old", BootId: 1, IsConfirmedDown: true},
		&record.Host{Name: "target", BootId: 1, IsConfirmedDown: true},
		&record.Vm{
			Spec: &apiv1.VmSpec{Id: staleVMID, Name: "vm"}, LastGrantNumber: 5,
			Start: &record.StartRequest{RequiredHosts: []string{"old", "target"}, PresumedDownHosts: []string{"old"}, FailedHost: "target"},
		},
	})
	leader.connectAndDescribe("old", 1, &nodepb.HostHello{BootId: 1, Copies: []*nodepb.CopyReport{
		{VmId: staleVMID, State: nodepb.CopyState_COPY_STATE_RUNNING, GrantNumber: 4, AttemptId: 40},
	}})
	requireVMState(t, leader, apiv1.VmState_VM_STATE_STARTING, 0)
}
