package pacer

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/virtualtime"
)

const (
	chunkBytes     = 256 << 10
	encryptionTime = 250 * time.Microsecond
	gigabitRate    = 125e6
	simulatedTime  = 3 * time.Second
)

// simulatedLink is a first-in, first-out queue with a fixed rate.
type simulatedLink struct {
	bytesPerSecond    float64
	roundTrip, jitter time.Duration
	// receiverDelay holds back the acknowledgements of a connection for a part of the time, as an allocation does.
	receiverDelay time.Duration
	// isQueueInRoundTrip adds the shortest queue that a connection has met to its MinRoundTrip.
	isQueueInRoundTrip bool

	mutex    sync.Mutex
	idleTime time.Time
}

// enqueue returns the time at which byteCount has left the queue.
func (l *simulatedLink) enqueue(byteCount int) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.idleTime = time.Now().Add(max(0, time.Until(l.idleTime)) + time.Duration(float64(byteCount)/l.bytesPerSecond*float64(time.Second)))
	return l.idleTime
}

// sendChunks writes on a new connection of flow until ctx ends, and returns the bytes that it has written.
func (l *simulatedLink) sendChunks(ctx context.Context, flow *Flow) (sentBytes int) {
	const segmentBytes = minPieceBytes
	var mutex sync.Mutex
	var acknowledgementTimes []time.Time
	status := Status{MinRoundTrip: math.MaxInt64, Jitter: l.jitter / 4}
	connection := flow.AddConnection(func() Status {
		mutex.Lock()
		defer mutex.Unlock()
		for len(acknowledgementTimes) > 0 && !acknowledgementTimes[0].After(time.Now()) {
			acknowledgementTimes, status.AcknowledgedBytes = acknowledgementTimes[1:], status.AcknowledgedBytes+segmentBytes
		}
		status.OutstandingBytes = len(acknowledgementTimes) * segmentBytes
		return status
	})
	for random := rand.New(rand.NewPCG(1, 1)); ; {
		writeBytes := min(chunkBytes, connection.GetMaxWriteBytes())
		if connection.BeginWrite(ctx, writeBytes); ctx.Err() != nil {
			connection.EndWrite()
			return sentBytes
		}
		mutex.Lock()
		delay := l.roundTrip + time.Duration(random.Int64N(int64(l.jitter)+1))
		if l.receiverDelay > 0 && random.IntN(8) == 0 {
			delay += l.receiverDelay
		}
		if status.MinRoundTrip = min(status.MinRoundTrip, time.Until(l.enqueue(0))+l.roundTrip); !l.isQueueInRoundTrip {
			status.MinRoundTrip = l.roundTrip
		}
		for range writeBytes / segmentBytes {
			acknowledgementTimes = append(acknowledgementTimes, l.enqueue(segmentBytes).Add(delay))
		}
		sentBytes += writeBytes
		mutex.Unlock()
		if l.receiverDelay > 0 {
			time.Sleep(encryptionTime)
		}
		connection.EndWrite()
	}
}

// sendDiskRequests uses share of the link, with Poisson arrivals, and returns the longest time of a request in the queue.
func (l *simulatedLink) sendDiskRequests(ctx context.Context, share float64) (maxDelay time.Duration) {
	const requestBytes = 64 << 10
	for random := rand.New(rand.NewPCG(2, 2)); share > 0 && ctx.Err() == nil; {
		maxDelay = max(maxDelay, time.Until(l.enqueue(requestBytes)))
		time.Sleep(time.Duration(random.ExpFloat64() * requestBytes / (share * l.bytesPerSecond) * float64(time.Second)))
	}
	return maxDelay
}

// runFlows returns the bytes per second of each flow.
func (l *simulatedLink) runFlows(ctx context.Context, flows ...*Flow) []float64 {
	rates := make([]float64, len(flows))
	var group sync.WaitGroup
	for index, flow := range flows {
		group.Go(func() { rates[index] = float64(l.sendChunks(ctx, flow)) / simulatedTime.Seconds() })
	}
	group.Wait()
	return rates
}

func simulate(t *testing.T, run func(t *testing.T, ctx context.Context, pacer *Pacer)) {
	virtualtime.RunTest(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), simulatedTime)
		defer cancel()
		run(t, ctx, New(4))
		time.Sleep(time.Second)
	})
}

func TestPrecopyTakesTheSpareBandwidthAndBuildsNoQueue(t *testing.T) {
	for name, testCase := range map[string]struct {
		link      *simulatedLink
		diskShare float64
	}{
		"idle":        {link: &simulatedLink{bytesPerSecond: gigabitRate, roundTrip: 100 * time.Microsecond}},
		"shared":      {link: &simulatedLink{bytesPerSecond: gigabitRate, roundTrip: 100 * time.Microsecond}, diskShare: 0.6},
		"fast":        {link: &simulatedLink{bytesPerSecond: 25 * gigabitRate, roundTrip: 100 * time.Microsecond}, diskShare: 0.1},
		"distant":     {link: &simulatedLink{bytesPerSecond: gigabitRate, roundTrip: 10 * time.Millisecond}},
		"with jitter": {link: &simulatedLink{bytesPerSecond: 2 * gigabitRate, roundTrip: time.Millisecond, jitter: 5 * time.Millisecond}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, ctx context.Context, pacer *Pacer) {
				link, maxDelay := testCase.link, make(chan time.Duration)
				go func() { maxDelay <- link.sendDiskRequests(ctx, testCase.diskShare) }()
				rates := link.runFlows(ctx, pacer.NewFlow(1<<40), pacer.NewFlow(1<<40))
				require.Less(t, <-maxDelay, 20*time.Millisecond)
				require.InEpsilon(t, (1-testCase.diskShare)*link.bytesPerSecond, rates[0]+rates[1], 0.12)
			})
		})
	}
}

func TestLargestFirstRoundPrecedesOthersButStarvesNone(t *testing.T) {
	simulate(t, func(t *testing.T, ctx context.Context, pacer *Pacer) {
		rates := (&simulatedLink{bytesPerSecond: gigabitRate}).runFlows(ctx, pacer.NewFlow(1<<30), pacer.NewFlow(8<<30))
		require.InEpsilon(t, chunkBytes/starvationTime.Seconds(), rates[0], 0.2)
		require.Greater(t, rates[1], 0.9*gigabitRate)
	})
}

func TestLaterRoundPrecedesFirstRounds(t *testing.T) {
	simulate(t, func(t *testing.T, ctx context.Context, pacer *Pacer) {
		converging := pacer.NewFlow(1 << 30)
		converging.EndFirstRound()
		require.Greater(t, (&simulatedLink{bytesPerSecond: gigabitRate}).runFlows(ctx, converging, pacer.NewFlow(8<<30))[0], 0.9*gigabitRate)
	})
}

func TestUnreachablePeerDelaysNoOtherFlowForLong(t *testing.T) {
	simulate(t, func(t *testing.T, ctx context.Context, pacer *Pacer) {
		for range 8 {
			// Its write never returns, and nothing is acknowledged.
			go pacer.NewFlow(8<<30).AddConnection(func() Status { return Status{OutstandingBytes: chunkBytes / 4} }).BeginWrite(ctx, chunkBytes)
		}
		require.Greater(t, (&simulatedLink{bytesPerSecond: gigabitRate}).runFlows(ctx, pacer.NewFlow(1<<30))[0], 0.7*gigabitRate)
	})
}

func TestSlowAcknowledgementsOnAFreeLinkDoNotLimitTheRate(t *testing.T) {
	simulate(t, func(t *testing.T, ctx context.Context, pacer *Pacer) {
		link := &simulatedLink{bytesPerSecond: 400 * gigabitRate, roundTrip: 50 * time.Microsecond, receiverDelay: 4 * time.Millisecond}
		rates := link.runFlows(ctx, pacer.NewFlow(1<<40), pacer.NewFlow(1<<40))
		require.Greater(t, rates[0]+rates[1], 0.9*2*chunkBytes/encryptionTime.Seconds())
	})
}
