package handoff

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
)

// sendCommand returns the replies to command, which may arrive later.
func (h *testHost) sendCommand(command *nodepb.HostCommand) *[]*nodepb.CommandReply {
	var replies []*nodepb.CommandReply
	_, execute := BindCommand(command, func(reply *nodepb.CommandReply) { replies = append(replies, reply) })
	execute(h.machine)
	h.runPending()
	return &replies
}

func newStopCommand(term uint64, force bool, timeout time.Duration) *nodepb.HostCommand {
	stop := &nodepb.StopCopy{VmId: testVMID, GrantNumber: 1, Force: force, TimeoutNs: int64(timeout)}
	return &nodepb.HostCommand{Term: term, Body: &nodepb.HostCommand_Stop{Stop: stop}}
}

func TestGuestThatIgnoresAShutdownSurvivesTheTimeoutAndARestart(t *testing.T) {
	n, a, b := newNetwork(t)
	a.getLastCopy().ignoresShutdown = true
	replies := a.sendCommand(newStopCommand(0, false, 2*time.Minute))
	n.advanceTime(time.Minute)
	require.Empty(t, *replies)
	a.startAttempt(b, 2, nil)
	require.Contains(t, a.requireOutcome(refused).Reason, "shutting down")
	n.advanceTime(time.Minute)
	require.Len(t, *replies, 1)
	require.Contains(t, (*replies)[0].Error, "within 2m0s")

	a.sendCommand(newStopCommand(0, false, time.Minute))
	a.restartAgent()
	n.advanceTime(time.Hour)
	a.getLastCopy().replayWaiters[0]()
	n.loadAttempt(a, b, 3)
	n.deliverAll()
	n.requireRunningOn("b")
}

func TestForcedStopAlsoAnswersAWaitingShutdown(t *testing.T) {
	n, a, _ := newNetwork(t)
	a.getLastCopy().ignoresShutdown = true
	graceful, forced := a.sendCommand(newStopCommand(0, false, time.Minute)), a.sendCommand(newStopCommand(0, true, 0))
	n.requireRunningOn()
	n.advanceTime(time.Hour)
	for _, replies := range [][]*nodepb.CommandReply{*graceful, *forced} {
		require.Len(t, replies, 1)
		require.Empty(t, replies[0].Error)
	}
}

func TestShutdownInThePauseResumesTheGuestFirst(t *testing.T) {
	n, a, b := newNetwork(t)
	a.getLastCopy().ignoresShutdown = true
	n.loadAttempt(a, b, 2)
	a.sendCommand(newStopCommand(0, false, time.Minute))
	n.deliverAll()
	a.requireOutcome(apiv1.AttemptOutcome_ATTEMPT_OUTCOME_CANCELLED)
	n.requireRunningOn("a")
}

func TestExitCauseSurvivesARestart(t *testing.T) {
	_, a, _ := newNetwork(t)
	a.machine.HandleGuestExit(a.getLastCopy(), apiv1.GuestState_GUEST_STATE_CRASHED, errors.New("internal error \xff"))
	a.restartAgent()
	report := a.machine.GetReport()
	require.True(t, report.HasEndedHere)
	require.Equal(t, apiv1.GuestState_GUEST_STATE_CRASHED, report.GuestState)
	require.Equal(t, "internal error ?", report.GuestStateDetail)
}

func TestCommandOfAnEarlierTermIsRefusedAcrossRestarts(t *testing.T) {
	n, a, b := newNetwork(t)
	a.sendCommand(&nodepb.HostCommand{Term: 2, Body: &nodepb.HostCommand_Migrate{
		Migrate: &nodepb.StartAttempt{Assignment: b.newAssignment(2), Destination: "b"},
	}})
	a.restartAgent()
	require.Contains(t, (*a.sendCommand(newStopCommand(1, true, 0)))[0].Error, "term 1")
	n.requireRunningOn("a")
}

func TestRevocationProvesOnlyAGrantThatNeverRanUnused(t *testing.T) {
	n, a, b := newNetwork(t)
	isUnused := func(h *testHost, grantNumber uint32) bool {
		revoke := &nodepb.RevokeGrants{VmId: testVMID, GrantNumber: grantNumber + 1}
		return (*h.sendCommand(&nodepb.HostCommand{Body: &nodepb.HostCommand_Revoke{Revoke: revoke}}))[0].IsGrantUnused
	}
	require.False(t, isUnused(a, 1), "the copy runs")
	a.sendCommand(newStopCommand(0, true, 0))
	require.False(t, isUnused(a, 1), "the copy has run")
	require.True(t, isUnused(b, 2), "the start has not arrived")
	n.knownHosts = []string{"a"}
	require.NotEmpty(t, b.startCopy(3).UnclearedHosts)
	require.True(t, isUnused(b, 3), "the start waits")
}
