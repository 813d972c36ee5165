package handoff

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTimerOfAnEarlierAttemptDoesNotRepeatLoaded(t *testing.T) {
	n, a, b := newNetwork(t)
	a.startAttempt(b, 2, nil)
	n.deliverAll()
	a.pauseGuest(2)
	n.deliverAll()
	n.advanceTime(retryInterval / 2)

	b.startAttempt(a, 3, nil)
	n.deliverAll()
	b.pauseGuest(3)
	n.deliverKinds(Kind_KIND_STATE)
	n.takeMessage(Kind_KIND_LOADED)
	n.advanceTime(retryInterval / 2)
	for _, sent := range n.messages {
		require.NotEqual(t, Kind_KIND_LOADED, sent.message.Kind)
	}
	n.advanceTime(retryInterval)
	n.takeMessage(Kind_KIND_LOADED)
}
