package handoff

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/knownissue"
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

func TestReportedPauseIncludesAResumeThatTheSourceCannotSee(t *testing.T) {
	const startDuration = 2 * VMMTimeout
	n, a, b := startSlowResume(t, startDuration)
	b.getLastCopy().finishResume(nil)
	n.deliverAll()
	var violation error
	if pause := time.Duration(a.requireOutcome(apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED).Metrics.PauseNs); pause < startDuration {
		violation = fmt.Errorf("the reported pause is %s, expected %s", pause, startDuration)
	}
	knownissue.ExpectFailure(t, "pause-is-a-lower-bound-after-a-fence", violation)
}
