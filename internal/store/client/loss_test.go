package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/wire"
)

// probedLink is a wire.SplitLink whose test decides whether its primary connection is blocked.
type probedLink struct {
	manualLink
	isBlocked  bool
	probeCount int
}

func (*probedLink) WakeBulk() {}

func (l *probedLink) ProbeLoss(isBulk bool) bool {
	l.probeCount++
	return l.isBlocked && !isBulk
}

// startWithUnansweredLink returns a peer that has not answered writeCount writes, which need it because a third node is down.
func startWithUnansweredLink(h *harness, writeCount int) (*peer, *probedLink) {
	a, link := h.attach(newTestConfig(1, 1, 1)), &probedLink{}
	unanswered := a.lanes[1].peer
	unanswered.link = link
	h.links[2].endpoint.SetConnected(false)
	h.start(a).Submit(newWrites(writeCount, 1))
	h.acknowledgeAll(0)
	require.Len(h, unanswered.CollectSparse(h.batch), 1+writeCount)
	return unanswered, link
}

func (h *harness) runTicks(duration time.Duration) {
	for endTime := h.now + duration; h.now < endTime; h.client.Tick() {
		h.now += time.Millisecond
	}
}

func TestOverdueWritesAreRepeatedOnTheBulkConnection(t *testing.T) {
	h := newHarness(t)
	unanswered, link := startWithUnansweredLink(h, 3)
	link.isBlocked = true
	h.runTicks(wire.LossProbeInterval)
	require.Empty(t, unanswered.CollectSparse(h.batch))
	require.Equal(t, []int{1, 3}, []int{link.probeCount, h.acknowledgeAll(1)})
	require.Equal(t, 3, h.finishedCount)
	h.runTicks(time.Second)
	require.Equal(t, 1, link.probeCount)
}

func TestSlowNodeGetsNoRepetitionAndFewProbes(t *testing.T) {
	h := newHarness(t)
	unanswered, link := startWithUnansweredLink(h, 3)
	h.runTicks(10 * time.Second)
	require.Empty(t, unanswered.CollectBulk(h.batch))
	require.InDelta(t, 20, link.probeCount, 10)
}

func TestConnectionThatStaysBlockedGetsFewRepetitions(t *testing.T) {
	const writeCount = 60
	h := newHarness(t)
	unanswered, link := startWithUnansweredLink(h, writeCount)
	link.isBlocked = true
	repetitionCount := 0
	for range time.Second / wire.LossProbeInterval {
		h.runTicks(wire.LossProbeInterval)
		repetitionCount += h.countMessages(unanswered.CollectBulk)[1]
	}
	require.GreaterOrEqual(t, repetitionCount, writeCount)
	require.Less(t, repetitionCount, 3*writeCount)
}
