package handoff

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

const (
	completed  = apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED
	rolledBack = apiv1.AttemptOutcome_ATTEMPT_OUTCOME_ROLLED_BACK
	refused    = apiv1.AttemptOutcome_ATTEMPT_OUTCOME_REFUSED
	cancelled  = apiv1.AttemptOutcome_ATTEMPT_OUTCOME_CANCELLED
	abandoned  = apiv1.AttemptOutcome_ATTEMPT_OUTCOME_ABANDONED
)

func TestHandoffMovesTheVMAndLeavesNothing(t *testing.T) {
	n, a, b := newNetwork(t)
	n.loadAttempt(a, b, 2)
	n.requireRunningOn()
	n.deliverAll()
	n.requireRunningOn("b")
	a.requireOutcome(completed)
	require.True(t, a.getLastCopy().isDestroyed)
	require.Empty(t, b.machine.GetReport().UnacknowledgedPeers)

	require.Len(t, a.loadRecord().Results, 1)
	a.machine.AcknowledgeResult(2)
	require.Empty(t, a.loadRecord().Results)
	n.advanceTime(time.Hour)
	require.Empty(t, n.messages)
}

func TestPauseMakesNoStoreOrControllerCall(t *testing.T) {
	n, a, b := newNetwork(t)
	n.prepareAttempt(a, b, 2)
	a.externalCalls, b.externalCalls = nil, nil
	a.pauseGuest(2)
	n.deliverKinds(Kind_KIND_STATE, Kind_KIND_LOADED, Kind_KIND_COMMIT)
	n.requireRunningOn("b")
	require.Empty(t, a.externalCalls)
	require.Equal(t, "guest step", b.externalCalls[0])
}

func TestPauseWaitsForReadyAndBarrier(t *testing.T) {
	n, a, b := newNetwork(t)
	a.startAttempt(b, 2, &apiv1.HandoffOptions{WaitForBarrier: true})
	require.False(t, a.machine.RequestPause(2))
	require.Equal(t, apiv1.HandoffPhase_HANDOFF_PHASE_PREPARE, a.machine.GetReport().OutgoingPhase)
	n.deliverAll()
	require.False(t, a.machine.RequestPause(2))
	require.Equal(t, apiv1.HandoffPhase_HANDOFF_PHASE_PREPARED, a.machine.GetReport().OutgoingPhase)

	pauseTime := n.now.Add(time.Second)
	a.machine.ReleaseBarrier(2, pauseTime)
	notBefore, isPermitted := a.machine.CheckPause(2)
	require.True(t, isPermitted)
	require.Equal(t, pauseTime, notBefore)
}

func TestUnreachableQuorumRefusesTheAttempt(t *testing.T) {
	n, a, b := newNetwork(t)
	b.registerErr = errors.New("store quorum is unreachable")
	a.startAttempt(b, 2, nil)
	n.deliverAll()
	require.Contains(t, a.requireOutcome(refused).Reason, "quorum")
	require.True(t, b.getLastCopy().isDestroyed)
	n.requireRunningOn("a")
}

func TestStaleGrantReportsTheNumberToExceed(t *testing.T) {
	n, a, b := newNetwork(t)
	b.registerErr = &StaleGrantError{HighestGrantNumber: 9}
	a.startAttempt(b, 2, nil)
	n.deliverAll()
	require.EqualValues(t, 9, a.requireOutcome(refused).HighestGrantNumber)
}

func TestPauseDeadlineRollsBackAndRetryWaitsForReplays(t *testing.T) {
	n, a, b := newNetwork(t)
	n.loadAttempt(a, b, 2)
	n.advanceTime(testMaxPause)
	n.requireRunningOn("a")
	require.EqualValues(t, testMaxPause, a.requireOutcome(rolledBack).Metrics.PauseNs)

	// The Abort is lost. The late Loaded is answered with another, never with Commit.
	n.takeMessage(Kind_KIND_ABORT)
	n.deliverKinds(Kind_KIND_LOADED, Kind_KIND_ABORT)
	require.True(t, b.getLastCopy().isDestroyed)

	n.prepareAttempt(a, b, 3)
	require.False(t, a.machine.RequestPause(3))
	a.getLastCopy().replayWaiters[0]()
	require.True(t, a.machine.RequestPause(3))
}

func TestDrainModeHasNoPauseDeadline(t *testing.T) {
	n, a, b := newNetwork(t)
	a.startAttempt(b, 2, &apiv1.HandoffOptions{Mode: apiv1.HandoffMode_HANDOFF_MODE_DRAIN})
	n.deliverAll()
	a.pauseGuest(2)
	n.advanceTime(time.Hour)
	n.deliverAll()
	n.requireRunningOn("b")
}

func TestNoTimeoutRunsAReleasedOrLoadedCopy(t *testing.T) {
	n, a, b := newNetwork(t)
	n.releaseAttempt(a, b, 2)
	for range 10 {
		n.messages = nil
		a.machine.CancelAttempt(2)
		a.machine.FailTransfer(2, errors.New("connection reset"))
		b.machine.FailIncoming(2, errors.New("connection reset"))
		n.advanceTime(time.Hour)
		n.requireRunningOn()
	}
	require.Equal(t, apiv1.HandoffPhase_HANDOFF_PHASE_IN_DOUBT, a.machine.GetReport().OutgoingPhase)
	n.deliverAll()
	n.requireRunningOn("b")
	require.True(t, a.requireOutcome(completed).WasInDoubt)
}

func TestReleasedSourceResumesOnAborted(t *testing.T) {
	n, a, b := newNetwork(t)
	n.releaseAttempt(a, b, 2)
	b.machine.HandleGuestExit(b.getLastCopy(), apiv1.GuestState_GUEST_STATE_UNSPECIFIED, nil)
	n.takeMessage(Kind_KIND_ABORTED)
	b.restartAgent()
	n.takeMessage(Kind_KIND_ABORTED)
	n.deliverKinds(Kind_KIND_COMMIT, Kind_KIND_ABORTED, Kind_KIND_ACKNOWLEDGE)
	n.requireRunningOn("a")
	a.requireOutcome(rolledBack)
	require.Empty(t, b.loadRecord().Outcomes)
}

func TestUnknownAttemptIsNotAborted(t *testing.T) {
	for name, test := range map[string]struct {
		fenceGrant uint32
		expected   apiv1.AttemptOutcome
	}{
		"fence at the source":      {fenceGrant: 1},
		"fence at the destination": {fenceGrant: 2, expected: completed},
		"fence at a cold start":    {fenceGrant: 3, expected: abandoned},
	} {
		t.Run(name, func(t *testing.T) {
			n, a, b := newNetwork(t)
			n.releaseAttempt(a, b, 2)
			n.bootHost("b")
			n.deliverKinds(Kind_KIND_COMMIT, Kind_KIND_UNKNOWN)
			n.fenceGrant = test.fenceGrant
			n.advanceTime(time.Hour)
			n.requireRunningOn()
			if test.fenceGrant == 1 {
				require.Equal(t, apiv1.HandoffPhase_HANDOFF_PHASE_UNRESOLVABLE, a.machine.GetReport().OutgoingPhase)
				require.False(t, a.getLastCopy().isDestroyed)
				return
			}
			a.requireOutcome(test.expected)
			require.True(t, a.getLastCopy().isDestroyed)
		})
	}
}

// A rebooted destination refuses a repeated Prepare. The source must not take
// that for a promise that the VM never ran there.
func TestRefusalOfARepeatedPrepareDoesNotResumeTheSource(t *testing.T) {
	n, a, b := newNetwork(t)
	a.startAttempt(b, 2, nil)
	prepare := n.messages[0]
	n.deliverAll()
	a.pauseGuest(2)
	n.deliverKinds(Kind_KIND_STATE, Kind_KIND_LOADED, Kind_KIND_COMMIT)
	n.takeMessage(Kind_KIND_RUNNING)
	n.bootHost("b")
	n.deliverEnvelope(prepare)
	n.deliverKinds(Kind_KIND_REFUSED)
	n.requireRunningOn()
}

func TestRepeatedMessagesDoNotBringBackAnOldCopy(t *testing.T) {
	n, a, b := newNetwork(t)
	var delivered []envelope
	recordAndDeliver := func() {
		for len(n.messages) > 0 {
			delivered = append(delivered, n.messages[0])
			n.deliverKinds(n.messages[0].message.Kind)
		}
	}
	for grantNumber, hosts := range [][2]*testHost{{a, b}, {b, a}} {
		hosts[0].startAttempt(hosts[1], uint32(grantNumber+2), nil)
		recordAndDeliver()
		hosts[0].pauseGuest(uint32(grantNumber + 2))
		recordAndDeliver()
	}
	for _, repeated := range delivered {
		n.deliverEnvelope(repeated)
		n.deliverAll()
		n.requireRunningOn("a")
	}
	require.Len(t, b.copies, 1)
}

func TestMessagesFromAThirdHostAreIgnored(t *testing.T) {
	n, a, b := newNetwork(t)
	n.bootHost("c")
	n.releaseAttempt(a, b, 2)
	n.deliverEnvelope(envelope{from: "c", to: "b", message: b.machine.newMessage(Kind_KIND_COMMIT, 2)})
	n.deliverEnvelope(envelope{from: "c", to: "a", message: a.machine.newMessage(Kind_KIND_ABORTED, 2)})
	n.requireRunningOn()
}

func TestAgentRestartInEachState(t *testing.T) {
	exchange := []Kind{Kind_KIND_STATE, Kind_KIND_LOADED, Kind_KIND_COMMIT, Kind_KIND_RUNNING}
	// By the number of messages of the exchange that arrived before the crash.
	expectedHosts := map[string][]string{"a": {"a", "a", "b", "b", "b"}, "b": {"a", "b", "b", "b", "b"}}
	for name, expected := range expectedHosts {
		for deliveredCount, expectedHost := range expected {
			n, a, b := newNetwork(t)
			n.prepareAttempt(a, b, 2)
			a.pauseGuest(2)
			n.deliverKinds(exchange[:deliveredCount]...)
			n.messages = nil
			n.hosts[name].restartAgent()
			for range 2 {
				n.deliverAll()
				n.advanceTime(retryInterval)
			}
			n.deliverAll()
			n.requireRunningOn(expectedHost)
			require.Len(t, a.results, 1)
			require.Empty(t, b.loadRecord().Outcomes)
		}
	}
}

func TestCancelBeforeReleaseKeepsTheVM(t *testing.T) {
	n, a, b := newNetwork(t)
	n.loadAttempt(a, b, 2)
	a.machine.CancelAttempt(2)
	a.runPending()
	n.deliverAll()
	a.requireOutcome(cancelled)
	n.requireRunningOn("a")
	require.True(t, b.getLastCopy().isDestroyed)
}

func TestRepeatedStartAttemptStartsOneTransfer(t *testing.T) {
	n, a, b := newNetwork(t)
	a.startAttempt(b, 2, nil)
	a.startAttempt(b, 2, nil)
	require.Len(t, n.messages, 1)
	a.startAttempt(b, 3, nil)
	require.Contains(t, a.requireOutcome(refused).Reason, "still open")
}
