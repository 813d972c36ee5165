package nodelink_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"drainless/internal/platform/clock"
	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/virtualtime"
)

// The heartbeats of sharedHostCount hosts take half of their sharedCPU.
const (
	sharedHostCount  = 50
	heartbeatCPUTime = 10 * time.Millisecond
)

// sharedCPU runs jobs in the order of their arrival.
type sharedCPU struct {
	mutex    sync.Mutex
	idleTime time.Time
}

// runJob waits for the end of a job, which takes cpuTime even if ctx ends first.
func (c *sharedCPU) runJob(ctx context.Context, cpuTime time.Duration) error {
	c.mutex.Lock()
	delay := max(time.Until(c.idleTime), 0) + cpuTime
	c.idleTime = time.Now().Add(delay)
	c.mutex.Unlock()
	return clock.Sleep(ctx, delay)
}

// heartbeatStream receives the answer to one heartbeat in each interval, until ctx ends.
type heartbeatStream struct {
	nodelink.HostStream
	ctx context.Context
	cpu *sharedCPU
}

func (s heartbeatStream) Recv() (*nodepb.HostCommand, error) {
	if err := clock.Sleep(s.ctx, nodelink.HeartbeatInterval); err != nil {
		return nil, err
	}
	return &nodepb.HostCommand{}, s.cpu.runJob(s.ctx, heartbeatCPUTime)
}

// countLateDials ends the streams of all hosts at once, and returns the number of dials in the fifth minute after that.
func countLateDials(t *testing.T, handshakeCPUTime time.Duration) int32 {
	config := nodelink.Config{Transport: transport.New(pkitest.NewAuthority(t).Issue(pki.RoleHost, "host"), nil), Addresses: []string{"a:1", "b:1", "c:1"}}
	var dialCount atomic.Int32
	virtualtime.RunTest(t, func(t *testing.T) {
		cpu := &sharedCPU{}
		firstTerm, endFirstTerm := context.WithCancel(t.Context())
		// The connection stays idle, so nothing is dialled.
		openStream := func(ctx context.Context, _ grpc.ClientConnInterface) (nodelink.HostStream, error) {
			dialCount.Add(1)
			if firstTerm.Err() == nil {
				ctx = firstTerm
			}
			return heartbeatStream{ctx: ctx, cpu: cpu}, cpu.runJob(ctx, handshakeCPUTime)
		}
		for range sharedHostCount {
			go nodelink.Run(t.Context(), config, openStream, func(_ context.Context, stream nodelink.HostStream) error { //nolint:errcheck // It ends with the test.
				_, err := stream.Recv()
				return err
			})
			time.Sleep(3 * handshakeCPUTime)
		}
		endFirstTerm()
		time.Sleep(4 * time.Minute)
		require.GreaterOrEqual(t, dialCount.Swap(0), int32(2*sharedHostCount))
		time.Sleep(time.Minute)
	})
	return dialCount.Load()
}

func TestHostsWithEnoughCPUTimeStopReconnecting(t *testing.T) {
	require.Zero(t, countLateDials(t, 5*heartbeatCPUTime))
}

func TestHostsThatLackCPUTimeStopReconnecting(t *testing.T) {
	require.Zero(t, countLateDials(t, 50*heartbeatCPUTime))
}
