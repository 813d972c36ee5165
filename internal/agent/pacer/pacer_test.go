package pacer_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/agent/pacer"
	"drainless/internal/platform/clock"
)

const (
	slowLinkRate    = 50e6
	sendBufferBytes = 4 << 20
)

// link is a FIFO queue without a bound, on synctest's clock.
type link struct {
	ctx            context.Context
	bytesPerSecond float64
	pacer          pacer.Pacer
	senders        sync.WaitGroup

	mutex    sync.Mutex
	idleTime time.Time
}

func runOnLink(t *testing.T, bytesPerSecond float64, test func(*testing.T, *link)) {
	synctest.Test(t, func(t *testing.T) {
		l := &link{ctx: t.Context(), bytesPerSecond: bytesPerSecond}
		t.Cleanup(l.senders.Wait)
		test(t, l)
	})
}

// enqueueBytes returns the time until they have left the link.
func (l *link) enqueueBytes(byteCount int) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delay := max(0, time.Until(l.idleTime)) + time.Duration(float64(byteCount)/l.bytesPerSecond*1e9)
	l.idleTime = time.Now().Add(delay)
	return delay
}

// sendDiskTraffic uses a fraction of the link for duration, and returns its longest delay.
func (l *link) sendDiskTraffic(fraction float64, duration time.Duration) (maxDelay time.Duration) {
	for range duration / time.Millisecond {
		maxDelay = max(maxDelay, l.enqueueBytes(int(fraction*l.bytesPerSecond/1000)))
		time.Sleep(time.Millisecond)
	}
	return maxDelay
}

type segment struct {
	sizeBytes int
	ackTime   time.Time
}

type socket struct {
	link      *link
	roundTrip time.Duration
	sentBytes *atomic.Int64
	mutex     sync.Mutex
	segments  []segment
}

func (*socket) SetWriteDeadline(time.Time) error { return nil }

func (s *socket) Write(data []byte) (int, error) {
	for s.GetUnacknowledgedBytes() > sendBufferBytes {
		time.Sleep(time.Millisecond)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments = append(s.segments, segment{len(data), time.Now().Add(s.link.enqueueBytes(len(data)) + s.roundTrip)})
	s.sentBytes.Add(int64(len(data)))
	return len(data), s.link.ctx.Err()
}

func (s *socket) GetUnacknowledgedBytes() (byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, isClosed := time.Now(), s.link.ctx.Err() != nil
	s.segments = slices.DeleteFunc(s.segments, func(sent segment) bool { return isClosed || !sent.ackTime.After(now) })
	for _, sent := range s.segments {
		byteCount += sent.sizeBytes
	}
	return byteCount
}

// startFlow sends on streamCount sockets until the test ends.
func (l *link) startFlow(memoryBytes uint64, streamCount int, roundTrip time.Duration) (flow *pacer.Flow, sentBytes *atomic.Int64) {
	flow, sentBytes = l.pacer.NewFlow(l.ctx, memoryBytes), new(atomic.Int64)
	for range streamCount {
		writer := flow.NewWriter(&socket{link: l, roundTrip: roundTrip, sentBytes: sentBytes}, time.Hour)
		l.senders.Go(func() {
			for data, err := make([]byte, 256<<10), error(nil); err == nil; {
				_, err = writer.Write(data)
			}
		})
	}
	return flow, sentBytes
}

func TestPrecopyUsesSpareBandwidthWithAShortQueue(t *testing.T) {
	for name, test := range map[string]struct {
		bytesPerSecond         float64
		roundTrip, maxDelay    time.Duration
		flowCount, streamCount int
		minUtilization         float64
	}{
		"one stream":      {slowLinkRate, 2 * time.Millisecond, 10 * time.Millisecond, 1, 1, 0.9},
		"60 streams":      {slowLinkRate, 2 * time.Millisecond, 10 * time.Millisecond, 15, 4, 0.85},
		"long round trip": {slowLinkRate, 30 * time.Millisecond, 50 * time.Millisecond, 1, 4, 0.7},
		"25 Gbit/s":       {3e9, 100 * time.Microsecond, 5 * time.Millisecond, 2, 8, 0.9},
	} {
		t.Run(name, func(t *testing.T) {
			runOnLink(t, test.bytesPerSecond, func(t *testing.T, l *link) {
				var counters []*atomic.Int64
				for range test.flowCount {
					_, sentBytes := l.startFlow(1<<40, test.streamCount, test.roundTrip)
					counters = append(counters, sentBytes)
					require.Less(t, l.sendDiskTraffic(0.1, 10*time.Millisecond), test.maxDelay)
				}
				require.Less(t, l.sendDiskTraffic(0.1, 3*time.Second), test.maxDelay)
				require.Less(t, l.sendDiskTraffic(0.5, time.Second), 2*test.maxDelay)
				require.Less(t, l.sendDiskTraffic(0.1, 2*time.Second), test.maxDelay)
				var totalBytes float64
				for _, sentBytes := range counters {
					totalBytes += float64(sentBytes.Load())
				}
				require.Greater(t, totalBytes/(5*test.bytesPerSecond), test.minUtilization)
			})
		})
	}
}

func TestLargerVMAndLaterRoundsGetMoreBandwidth(t *testing.T) {
	runOnLink(t, slowLinkRate, func(t *testing.T, l *link) {
		_, largeBytes := l.startFlow(64<<30, 1, time.Millisecond)
		small, smallBytes := l.startFlow(16<<30, 8, time.Millisecond)
		time.Sleep(5 * time.Second)
		require.InDelta(t, 4, float64(largeBytes.Swap(0))/float64(smallBytes.Swap(0)), 0.8)
		small.EndFirstRound()
		time.Sleep(5 * time.Second)
		require.InEpsilon(t, largeBytes.Load(), smallBytes.Load(), 0.1)
	})
}

func TestDeadDestinationDoesNotSlowOtherFlows(t *testing.T) {
	runOnLink(t, slowLinkRate, func(t *testing.T, l *link) {
		l.startFlow(1<<40, 1, time.Hour)
		time.Sleep(time.Second)
		_, sentBytes := l.startFlow(1<<40, 1, time.Millisecond)
		time.Sleep(10 * time.Second)
		require.Greater(t, float64(sentBytes.Load()), 0.9*10*slowLinkRate)
	})
}

func TestStandingQueueOfOtherTrafficDoesNotStarvePrecopy(t *testing.T) {
	runOnLink(t, slowLinkRate, func(t *testing.T, l *link) {
		_, sentBytes := l.startFlow(1<<40, 4, time.Millisecond)
		for range 16 {
			l.senders.Go(func() {
				for clock.Sleep(l.ctx, l.enqueueBytes(64<<10)) == nil {
					continue
				}
			})
		}
		time.Sleep(10 * time.Second)
		require.InDelta(t, 0.25, float64(sentBytes.Load())/(10*slowLinkRate), 0.13)
	})
}

func TestPauseReleasesAWaitingWrite(t *testing.T) {
	runOnLink(t, slowLinkRate, func(t *testing.T, l *link) {
		ctx, cancel := context.WithTimeout(l.ctx, 10*time.Millisecond)
		defer cancel()
		target, startTime := &socket{link: l, sentBytes: new(atomic.Int64)}, time.Now()
		sentBytes, err := l.pacer.NewFlow(ctx, 1<<30).NewWriter(target, time.Hour).Write(make([]byte, 8<<20))
		require.NoError(t, err)
		require.Equal(t, 8<<20, sentBytes)
		require.EqualValues(t, 8<<20, target.sentBytes.Load())
		require.Equal(t, 10*time.Millisecond, time.Since(startTime))
	})
}
