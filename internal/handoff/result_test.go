package handoff

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

func TestResultNamesTheSideThatFailed(t *testing.T) {
	for name, testCase := range map[string]struct {
		injectFault       func(source, destination *testHost)
		expectedSide      apiv1.FailureSide
		expectedPermanent bool
	}{
		"full source":      {func(source, _ *testHost) { source.reserveErr = syscall.ENOSPC }, SideSource, false},
		"full destination": {func(_, destination *testHost) { destination.reserveErr = syscall.ENOSPC }, SideDestination, false},
		"stale grant": {
			func(_, destination *testHost) { destination.registerErr = &StaleGrantError{HighestGrantNumber: 5} },
			apiv1.FailureSide_FAILURE_SIDE_UNSPECIFIED, false,
		},
		"incompatible destination": {func(_, destination *testHost) {
			destination.registerErr = &AttemptError{IsPermanent: true, Err: errors.New(strings.Repeat("é", RecordSpareBytes))}
		}, SideDestination, true},
	} {
		t.Run(name, func(t *testing.T) {
			n, a, b := newNetwork(t)
			testCase.injectFault(a, b)
			a.startAttempt(b, 2, nil)
			n.deliverAll()
			result := a.requireOutcome(refused)
			require.Equal(t, testCase.expectedSide, result.FailureSide)
			require.Equal(t, testCase.expectedPermanent, result.IsFailurePermanent)
			require.LessOrEqual(t, len(result.Reason), maxReasonBytes)
			n.requireRunningOn("a")
		})
	}
}

func TestPauseIsMeasuredAcrossARestartOfTheSource(t *testing.T) {
	const outage = 3 * time.Second
	for name, testCase := range map[string]struct {
		deliveredKinds []Kind
		expectedPause  time.Duration
	}{
		"before the release": {nil, outage + time.Millisecond},
		"before Commit":      {[]Kind{Kind_KIND_LOADED}, outage + time.Millisecond},
		// Loaded's time in transit counts on both hosts.
		"after Commit": {[]Kind{Kind_KIND_LOADED, Kind_KIND_COMMIT}, 2 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			n, a, b := newNetwork(t)
			n.loadAttempt(a, b, 2)
			n.advanceTime(time.Millisecond)
			n.deliverKinds(testCase.deliveredKinds...)
			n.now = n.now.Add(outage)
			a.restartAgent()
			n.deliverAll()
			require.Len(t, a.results, 1)
			require.Equal(t, testCase.expectedPause, time.Duration(a.results[0].Metrics.PauseNs))
		})
	}
}

type distantTransfer struct{ testTransfer }

func (distantTransfer) GetMetrics() *apiv1.AttemptMetrics {
	return &apiv1.AttemptMetrics{RoundTripNs: int64(40 * time.Millisecond)}
}

func TestPauseDeadlineLeavesTimeForCommit(t *testing.T) {
	n, a, b := newNetwork(t)
	n.prepareAttempt(a, b, 2)
	a.machine.attempt.transfer = distantTransfer{}
	a.pauseGuest(2)
	n.advanceTime(testMaxPause - 21*time.Millisecond)
	n.requireRunningOn()
	n.advanceTime(time.Millisecond)
	n.requireRunningOn("a")
}
