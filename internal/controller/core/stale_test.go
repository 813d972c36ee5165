package core_test

import (
	"testing"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// These tests start a leader from records that the hosts' reports contradict.

func TestAttemptEndsWhenItsDestinationRunsTheVMUnderALowerGrant(t *testing.T) {
	leader := coretest.LoadOpenAttempt(t)
	leader.ConnectAndDescribe("destination", 1, &nodepb.HostHello{BootId: 1, Copies: []*nodepb.CopyReport{
		{VmId: coretest.StaleVMID, State: nodepb.CopyState_COPY_STATE_RUNNING, GrantNumber: 6, AttemptId: 60},
	}})
	leader.ConnectAndDescribe("source", 2, &nodepb.HostHello{BootId: 1, Results: []*apiv1.AttemptResult{
		{VmId: coretest.StaleVMID, AttemptId: coretest.StaleAttemptID, GrantNumber: 7, Outcome: apiv1.AttemptOutcome_ATTEMPT_OUTCOME_ABANDONED},
	}})
	coretest.RequireVMState(t, leader, coretest.StateRunning, 0)
}

func TestAttemptInDoubtIsAdoptedAfterAStaleOneCloses(t *testing.T) {
	const laterAttemptID = 90
	leader := coretest.LoadOpenAttempt(t)
	leader.ConnectAndDescribe("source", 1, &nodepb.HostHello{BootId: 2, Copies: []*nodepb.CopyReport{{
		VmId: coretest.StaleVMID, State: nodepb.CopyState_COPY_STATE_RELEASED, GrantNumber: 8, AttemptId: 80,
		OutgoingAttemptId: laterAttemptID, OutgoingPhase: apiv1.HandoffPhase_HANDOFF_PHASE_UNRESOLVABLE,
	}}})
	coretest.RequireVMState(t, leader, coretest.StatePaused, laterAttemptID)
}

// The start under grant 5 was sent with "old" presumed down, and its target was given up.
// That target may hold the disk, and a handoff would give the old copy a higher grant.
func TestPresumedDownCopyStaysSupersededAfterItsSuccessorIsGivenUp(t *testing.T) {
	leader := coretest.LoadLeader(t, coretest.VerifyInsecurely, []record.Record{
		&record.Host{Name: "old", BootId: 1, IsConfirmedDown: true},
		&record.Host{Name: "target", BootId: 1, IsConfirmedDown: true},
		&record.Vm{
			Spec: &apiv1.VmSpec{Id: coretest.StaleVMID, Name: "vm"}, LastGrantNumber: 5,
			Start: &record.StartRequest{RequiredHosts: []string{"old", "target"}, PresumedDownHosts: []string{"old"}, FailedHost: "target"},
		},
	})
	leader.ConnectAndDescribe("old", 1, &nodepb.HostHello{BootId: 1, Copies: []*nodepb.CopyReport{
		{VmId: coretest.StaleVMID, State: nodepb.CopyState_COPY_STATE_RUNNING, GrantNumber: 4, AttemptId: 40},
	}})
	coretest.RequireVMState(t, leader, apiv1.VmState_VM_STATE_STARTING, 0)
}
