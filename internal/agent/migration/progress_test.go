package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/task"
	"drainless/internal/rpc/nodepb"
)

// manualScheduler keeps the latest callback until the test runs it.
type manualScheduler struct {
	task.Scheduler
	now, dueTime time.Time
	callback     func()
}

func (s *manualScheduler) Now() time.Time { return s.now }

func (s *manualScheduler) Schedule(delay time.Duration, callback func()) {
	s.dueTime, s.callback = s.now.Add(delay), callback
}

func TestPrecopyHasARateBetweenItsChunks(t *testing.T) {
	const chunkBytes = 252 << 10
	scheduler := &manualScheduler{now: time.Unix(1, 0)}
	transfer := NewTransfer(t.Context(), TransferConfig{Command: &nodepb.StartAttempt{Assignment: &nodepb.Assignment{Spec: &apiv1.VmSpec{}}}, Scheduler: scheduler})
	defer transfer.Stop()
	getRateAfter := func(sentBytes uint64) uint64 {
		transfer.CountSentBytes(sentBytes)
		scheduler.now = scheduler.dueTime
		scheduler.callback()
		return transfer.GetMetrics().Progress.BytesPerSecond
	}
	transfer.BeginRound(1<<30, 0)
	require.EqualValues(t, chunkBytes, getRateAfter(chunkBytes))
	require.EqualValues(t, chunkBytes/2, getRateAfter(0))
	require.EqualValues(t, chunkBytes/2, getRateAfter(chunkBytes))
	require.EqualValues(t, 4*chunkBytes, getRateAfter(4*chunkBytes))
	for range idleTimeout/progressInterval - 1 {
		require.Positive(t, getRateAfter(0))
	}
	require.Zero(t, getRateAfter(0))
}
