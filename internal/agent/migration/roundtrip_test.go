package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/agent/task"
	"drainless/internal/rpc/nodepb"
)

// delayedLink is a Link, and the clock of a Scheduler. Its acknowledgements take delays in turn.
type delayedLink struct {
	Link
	task.Scheduler
	now    time.Time
	delays []time.Duration
}

func (l *delayedLink) Now() time.Time { return l.now }

func (l *delayedLink) WaitForChunkAck() ([]byte, error) {
	l.now, l.delays = l.now.Add(l.delays[0]), l.delays[1:]
	return nil, nil
}

func TestSlowFirstAnswerIsNoLongRoundTrip(t *testing.T) {
	checkDelays := func(delays ...time.Duration) error {
		link := &delayedLink{delays: delays}
		transfer := NewTransfer(t.Context(), TransferConfig{Command: &nodepb.StartAttempt{Assignment: &nodepb.Assignment{}}, MaxPause: 80 * time.Millisecond, Scheduler: link})
		defer transfer.Stop()
		transfer.link = link
		return transfer.checkRoundTrip()
	}
	require.NoError(t, checkDelays(2*time.Second, 100*time.Millisecond, time.Millisecond))
	require.ErrorContains(t, checkDelays(2*time.Second, 600*time.Millisecond, 600*time.Millisecond), "is 600ms")
}
