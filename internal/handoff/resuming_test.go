package handoff

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

// startSlowResume leaves b's VMM in its Resume for duration, with a disk's fence raised.
func startSlowResume(t *testing.T, duration time.Duration) (n *network, a, b *testHost) {
	n, a, b = newNetwork(t)
	n.releaseAttempt(a, b, 2)
	b.getLastCopy().isFrozen, b.getLastCopy().hasStepped, n.fenceGrant = true, true, 2
	n.deliverAll()
	for range duration / resumingInterval {
		n.advanceTime(resumingInterval)
		n.deliverAll()
	}
	return n, a, b
}

func TestReportedPauseIncludesAStartThatOutlastsTheFence(t *testing.T) {
	const startDuration = 5 * time.Second
	n, a, b := startSlowResume(t, startDuration)
	require.Empty(t, a.results)
	b.getLastCopy().finishResume(nil)
	n.deliverAll()
	require.Equal(t, startDuration, time.Duration(a.requireOutcome(apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED).Metrics.PauseNs))
}

func TestFenceResolvesAnAttemptWhoseDestinationFallsSilent(t *testing.T) {
	n, a, _ := startSlowResume(t, time.Second)
	for range (resumingTimeout + retryInterval) / resumingInterval {
		n.advanceTime(resumingInterval)
	}
	require.Contains(t, a.requireOutcome(apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED).Reason, "lower bound")
}

func TestFenceResolvesAnAttemptWhoseResumeNeverEnds(t *testing.T) {
	_, a, _ := startSlowResume(t, VMMTimeout+resumingTimeout+retryInterval)
	a.requireOutcome(apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED)
}

func TestDestinationReportsAResumeThatTheSourceCannotSee(t *testing.T) {
	const startDuration = 2 * VMMTimeout
	for _, restartsAgent := range []bool{false, true} {
		n, _, b := startSlowResume(t, startDuration)
		b.machine.HandleHeld(b.machine.GetCopy())
		require.True(t, b.machine.GetReport().IsFirstStepPending)
		if restartsAgent {
			b.getLastCopy().isFrozen = false
			b.restartAgent()
		} else {
			b.getLastCopy().finishResume(nil)
		}
		n.deliverAll()
		n.advanceTime(time.Second)
		b.restartAgent()
		report := b.machine.GetReport()
		require.False(t, report.IsFirstStepPending)
		require.Equal(t, startDuration, time.Duration(report.ResumeDelayNs))
	}
}
