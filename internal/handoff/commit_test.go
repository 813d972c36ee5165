package handoff

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
)

// commitToFrozenVMM runs an attempt until b has Commit, and its Resume has not ended.
func commitToFrozenVMM(t *testing.T) (n *network, a, b *testHost) {
	n, a, b = newNetwork(t)
	n.releaseAttempt(a, b, 2)
	b.getLastCopy().isFrozen = true
	n.deliverKinds(Kind_KIND_COMMIT)
	return n, a, b
}

func (n *network) retryAndDeliver() {
	for range 3 {
		n.advanceTime(retryInterval)
		n.deliverAll()
	}
}

func TestVMMThatDiesBeforeItsFirstStepCausesRollback(t *testing.T) {
	n, a, b := commitToFrozenVMM(t)
	n.retryAndDeliver()
	require.Equal(t, stateReleased, a.loadRecord().State, "Running preceded the guest's first step")
	require.Equal(t, stateLoaded, b.machine.GetReport().State)

	b.machine.HandleGuestExit(b.getLastCopy(), apiv1.GuestState_GUEST_STATE_UNSPECIFIED, nil)
	b.getLastCopy().finishResume(ErrNeverRan)
	n.takeMessage(Kind_KIND_ABORTED)
	b.restartAgent()
	n.deliverAll()
	n.requireRunningOn("a")
	require.Contains(t, a.requireOutcome(rolledBack).Reason, ErrNeverRan.Error())
	require.Empty(t, b.loadRecord().Outcomes)
	require.False(t, b.loadRecord().HasEndedHere)
}

func TestSourceNeverResumesIfTheDestinationMayHaveRun(t *testing.T) {
	for name, endGuest := range map[string]func(b *testHost){
		"no proof": func(b *testHost) { b.getLastCopy().finishResume(errGuestExited) },
		"exit after the first step": func(b *testHost) {
			b.machine.HandleGuestExit(b.getLastCopy(), apiv1.GuestState_GUEST_STATE_UNSPECIFIED, nil)
			b.getLastCopy().finishResume(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, a, b := commitToFrozenVMM(t)
			endGuest(b)
			n.retryAndDeliver()
			n.requireRunningOn()
			a.requireOutcome(completed)
			require.True(t, b.loadRecord().HasEndedHere)
		})
	}
}

func TestCommitIsFinalOnceAnotherNodeKnowsThatTheVMRuns(t *testing.T) {
	for name, act := range map[string]func(b *testHost){
		"held":    func(b *testHost) { b.machine.HandleHeld(b.getLastCopy()) },
		"attempt": func(b *testHost) { b.startAttempt(b.network.bootHost("c"), 3, nil) },
		"overdue revoke": func(b *testHost) {
			b.getLastCopy().hasStepped = true
			b.network.advanceTime(VMMTimeout)
			b.network.advanceTime(VMMTimeout)
			require.Error(b.network.t, b.revokeGrants(3, true))
		},
		"stop": func(b *testHost) {
			b.machine.StopCopy(&nodepb.StopCopy{GrantNumber: 2}, func(*nodepb.CommandReply) {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, a, b := commitToFrozenVMM(t)
			act(b)
			require.Equal(t, stateRunning, b.machine.GetReport().State)
			b.getLastCopy().finishResume(ErrNeverRan)
			require.False(t, slices.ContainsFunc(n.messages, func(e envelope) bool { return e.message.Kind == Kind_KIND_ABORTED }))
			n.retryAndDeliver()
			n.requireRunningOn()
			a.requireOutcome(completed)
		})
	}
}

func TestSourceKeepsItsCopyIfTheDestinationDiesWithItsAgent(t *testing.T) {
	n, a, b := commitToFrozenVMM(t)
	b.restartAgent()
	n.advanceTime(VMMTimeout)
	b.getLastCopy().finishResume(ErrNeverRan) // This agent's proof does not cover the earlier one.
	n.retryAndDeliver()
	n.requireRunningOn()
	require.False(t, a.getLastCopy().isDestroyed)
	require.Equal(t, apiv1.HandoffPhase_HANDOFF_PHASE_UNRESOLVABLE, a.machine.GetReport().OutgoingPhase)
	require.False(t, b.loadRecord().HasEndedHere)
}

func TestProofThatOutlivesTheAgentCountsUntilCommitIsFinal(t *testing.T) {
	for isFinal, expectedHosts := range map[bool][]string{false: {"a"}, true: nil} {
		n, _, b := commitToFrozenVMM(t)
		if isFinal {
			b.machine.StopCopy(&nodepb.StopCopy{GrantNumber: 2}, func(*nodepb.CommandReply) {})
			b.pending = nil
		}
		b.restartAgent()
		b.getLastCopy().finishResume(ErrNeverStepped)
		n.retryAndDeliver()
		n.requireRunningOn(expectedHosts...)
	}
}

func TestRevocationLeavesAFrozenVMMToItsTimeout(t *testing.T) {
	n, a, b := commitToFrozenVMM(t)
	require.NoError(t, a.revokeGrants(3, true))
	require.Error(t, b.revokeGrants(3, false))
	require.Equal(t, stateLoaded, b.machine.GetReport().State)
	n.advanceTime(VMMTimeout)
	require.NoError(t, b.revokeGrants(3, false))
	require.True(t, b.getLastCopy().isDestroyed)
}

func TestRevocationWaitsForTheExitOfAnAbortedVMM(t *testing.T) {
	n, _, b := commitToFrozenVMM(t)
	b.getLastCopy().hasStepped = true // The exit comes later.
	n.advanceTime(VMMTimeout)
	require.Error(t, b.revokeGrants(3, false))

	b.getLastCopy().finishResume(ErrNeverRan)
	n.retryAndDeliver()
	n.requireRunningOn("a")
}

func TestPowerOffBeforeTheEndOfResumeConfirmsCommit(t *testing.T) {
	for _, isAgentRestarted := range []bool{false, true} {
		n, a, b := commitToFrozenVMM(t)
		if isAgentRestarted {
			b.restartAgent()
		}
		b.machine.HandleGuestExit(b.getLastCopy(), apiv1.GuestState_GUEST_STATE_POWERED_OFF, nil)
		b.getLastCopy().finishResume(errGuestExited)
		n.retryAndDeliver()
		n.requireRunningOn()
		a.requireOutcome(completed)
		require.True(t, b.loadRecord().HasEndedHere)
		require.Equal(t, apiv1.GuestState_GUEST_STATE_POWERED_OFF, b.loadRecord().EndState)
	}
}
