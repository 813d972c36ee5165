package migration

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/agent/priority"
	"drainless/internal/rpc/frame"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/virtualtime"
)

// recordingConn keeps the bytes that are written to it.
type recordingConn struct {
	transport.Conn
	mutex   sync.Mutex
	written bytes.Buffer
}

func (c *recordingConn) SetWriteDeadline(time.Time) error { return nil }

func (c *recordingConn) NegotiatedProtocol() string { return handoffProtocol.ListNames()[0] }

func (c *recordingConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.written.Write(data)
}

func (c *recordingConn) countProbes(t *testing.T) (probeCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reader := frame.NewReader(&c.written, maxFrameBytes)
	err := reader.ReadPreamble(protocolName, ProtocolVersion)
	for err == nil {
		var kind byte
		if kind, _, err = reader.Next(); err == nil {
			require.Equal(t, frameSync, kind)
			probeCount++
		}
	}
	return probeCount
}

func TestLossProbesAreSentOnlyDuringALongPause(t *testing.T) {
	for name, testCase := range map[string]struct {
		pause, roundTrip   time.Duration
		pauseCount         int
		expectedProbeCount int
	}{
		"short pause":         {9 * time.Millisecond, time.Millisecond, 1, 0},
		"long pause":          {35 * time.Millisecond, time.Millisecond, 1, 3},
		"long round trip":     {90 * time.Millisecond, 20 * time.Millisecond, 1, 2},
		"in doubt":            {time.Minute, time.Millisecond, 1, 30},
		"many pauses":         {90 * time.Millisecond, time.Millisecond, 15, 1},
		"last of many pauses": {90 * time.Millisecond, time.Millisecond, 4, 6},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), testCase.pause)
				defer cancel()
				conn := &recordingConn{}
				endpoint := &Endpoint{config: Config{Pauses: new(priority.Pauses)}}
				time.AfterFunc(20*time.Millisecond, endpoint.config.Pauses.BeginPause())
				for range testCase.pauseCount - 1 {
					endpoint.config.Pauses.BeginPause()
				}
				endpoint.newStream(conn).startLossProbes(ctx, testCase.roundTrip)
				time.Sleep(time.Hour)
				require.Equal(t, testCase.expectedProbeCount, conn.countProbes(t))
			})
		})
	}
}
