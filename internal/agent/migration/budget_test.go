package migration

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"drainless/internal/rpc/frame"
	"drainless/internal/rpc/pki"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/virtualtime"
)

type namedConn struct {
	pipeConn
	name string
}

func (c namedConn) Peer() pki.Identity { return pki.Identity{Role: pki.RoleHost, Name: c.name} }

// connectPeer sends all but the last byte of a chunk, and counts it once the endpoint has read that.
func connectPeer(t *testing.T, e *Endpoint, name string, payloadBytes int, readCount *atomic.Int32) net.Conn {
	local, remote := net.Pipe()
	t.Cleanup(func() { remote.Close() })
	var encoded bytes.Buffer
	writer := frame.NewWriter(&encoded)
	require.NoError(t, errors.Join(writer.WritePreamble(protocolName, ProtocolVersion), writer.Write(frameChunk, make([]byte, payloadBytes)), writer.Flush()))
	go e.serveConnection(namedConn{pipeConn{local}, name})
	go func() {
		if _, err := remote.Write(encoded.Bytes()[:encoded.Len()-1]); err == nil {
			readCount.Add(1)
		}
	}()
	synctest.Wait()
	return remote
}

func TestPeersWithoutAGrantShareAFewLargeFrames(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		e, readCount := &Endpoint{budget: newPeerBudget()}, new(atomic.Int32)
		for range 8 {
			connectPeer(t, e, "slow", maxFrameBytes, readCount)
		}
		require.EqualValues(t, 1, readCount.Load())
		first := connectPeer(t, e, "first", maxFrameBytes, readCount)
		for index := range 8 {
			connectPeer(t, e, fmt.Sprint(index), maxFrameBytes, readCount)
		}
		require.EqualValues(t, largeFrameSlotCount, readCount.Load())
		connectPeer(t, e, "slow", smallFrameBytes, readCount)
		first.Close()
		synctest.Wait()
		require.EqualValues(t, largeFrameSlotCount+2, readCount.Load())
	})
}

func TestPeerWithTooManyConnectionsLosesOnlyItsOwn(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		e, readCount := &Endpoint{budget: newPeerBudget()}, new(atomic.Int32)
		conns := []net.Conn{connectPeer(t, e, "healthy", 1, readCount)}
		for range 2 * maxUnprovenCount {
			conns = append(conns, connectPeer(t, e, "faulty", 1, readCount))
		}
		isClosed := func(conn net.Conn) bool { return conn.SetDeadline(time.Time{}) != nil }
		require.False(t, isClosed(conns[0]))
		require.Len(t, slices.DeleteFunc(conns, isClosed), maxUnprovenCount)
		time.Sleep(2 * idleTimeout)
		synctest.Wait()
		require.Empty(t, e.budget.peers)
	})
}
