package handoff

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimerOfAnEarlierAttemptRepeatsNoNewMessage(t *testing.T) {
	exchange := []Kind{Kind_KIND_STATE, Kind_KIND_LOADED, Kind_KIND_COMMIT, Kind_KIND_RUNNING}
	for deliveredCount := 1; deliveredCount < len(exchange); deliveredCount++ {
		n, a, b := newNetwork(t)
		n.loadAttempt(a, b, 2)
		n.deliverAll()
		n.advanceTime(retryInterval - time.Millisecond)

		n.prepareAttempt(b, a, 3)
		b.pauseGuest(3)
		n.deliverKinds(exchange[:deliveredCount]...)
		n.takeMessage(exchange[deliveredCount])
		n.advanceTime(2 * time.Millisecond)
		require.Empty(t, n.messages, "a message was repeated 2 ms after %s", exchange[deliveredCount])
		n.advanceTime(retryInterval)
		n.takeMessage(exchange[deliveredCount])
	}
}

func TestRunningIsNotRepeatedSoonerAfterASlowResume(t *testing.T) {
	n, _, b := commitToFrozenVMM(t)
	n.advanceTime(retryInterval - time.Millisecond)
	n.takeMessage(Kind_KIND_RESUMING)
	b.getLastCopy().finishResume(nil)
	n.takeMessage(Kind_KIND_RUNNING)
	isRunning := func(e envelope) bool { return e.message.Kind == Kind_KIND_RUNNING }
	n.advanceTime(2 * time.Millisecond)
	require.False(t, slices.ContainsFunc(n.messages, isRunning))
	n.advanceTime(retryInterval)
	require.True(t, slices.ContainsFunc(n.messages, isRunning))
}
