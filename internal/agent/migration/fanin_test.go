package migration

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/agent/pacer"
	"drainless/internal/rpc/frame"
	"drainless/internal/testing/virtualtime"
)

// writtenConn keeps what is written to it, and the size of the largest WriteParts.
type writtenConn struct {
	namedConn
	written       bytes.Buffer
	maxWriteBytes int
}

func openWrittenStream(e *Endpoint, peerName string) (*stream, *writtenConn, *frame.Reader) {
	local, _ := net.Pipe()
	conn := &writtenConn{namedConn: namedConn{pipeConn{local}, peerName}}
	s, reader := e.newStream(conn), frame.NewReader(&conn.written, maxFrameBytes)
	if s.writer.Flush() != nil || reader.ReadPreamble(protocolName, s.version) != nil {
		panic("a buffer has lost the preamble")
	}
	return s, conn, reader
}

func (c *writtenConn) Write(data []byte) (int, error) { return c.written.Write(data) }

func (c *writtenConn) WriteParts(parts [][]byte) error {
	c.maxWriteBytes = max(c.maxWriteBytes, sumLengths(parts))
	_, err := c.Write(slices.Concat(parts...))
	return err
}

func TestSourcesLearnTheirNumber(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		e := &Endpoint{budget: newPeerBudget()}
		set := e.budget.sources
		readReports := func(reader *frame.Reader) (reports []sourceReport) {
			synctest.Wait()
			for kind, payload, err := reader.Next(); err == nil; kind, payload, err = reader.Next() {
				var report sourceReport
				_, err = binary.Decode(payload, binary.LittleEndian, &report)
				require.NoError(t, err)
				require.Equal(t, frameLaunched, kind)
				reports = append(reports, report)
			}
			return reports
		}
		first, _, firstReader := openWrittenStream(e, "first")
		second, _, secondReader := openWrittenStream(e, "second")
		set.recordChunk(first)
		set.recordChunk(first)
		require.Equal(t, []sourceReport{{1, false}}, readReports(firstReader))
		require.NoError(t, set.reportLaunch(second))
		require.Equal(t, []sourceReport{{2, false}}, readReports(secondReader))
		require.Empty(t, readReports(firstReader), "an attempt that waits for its barrier needs no share")
		set.recordChunk(second)
		require.Equal(t, []sourceReport{{2, true}}, readReports(firstReader))

		time.Sleep(sourceIdleTime / 2)
		set.recordChunk(first)
		time.Sleep(sourceIdleTime / 2)
		set.recordChunk(first)
		require.Equal(t, []sourceReport{{1, false}}, readReports(firstReader))
		set.recordChunk(second)
		set.recordChunk(first)
		require.Equal(t, []sourceReport{{2, false}}, readReports(firstReader), "a source that returns needs no drained queue")
	})
}

func TestChunksForASharedDestinationArriveWholeInSmallWrites(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		s, conn, reader := openWrittenStream(new(Endpoint), "destination")
		s.flow = pacer.New(1).NewFlow(1 << 30)
		l := &outgoingLink{stream: s, precopyCtx: context.Background(), paced: s.flow.AddConnection(func() pacer.Status { return pacer.Status{} })}
		require.NoError(t, s.handleFrame(frameLaunched, []byte{16, 0, 0, 0, 0}))
		source := rand.NewChaCha8([32]byte{})
		random := rand.New(source)
		for range 50 {
			parts := make([][]byte, 1+random.IntN(8))
			for index := range parts {
				parts[index] = make([]byte, random.IntN(3)*(16<<10)+random.IntN(2)*random.IntN(50_000))
				_, _ = source.Read(parts[index])
			}
			require.NoError(t, l.SendChunk([]byte("buffered")))
			require.NoError(t, l.SendChunk(parts...))
			require.NoError(t, l.Flush())
			for _, expected := range [][]byte{[]byte("buffered"), slices.Concat(parts...)} {
				kind, payload, err := reader.Next()
				require.NoError(t, err)
				require.True(t, kind == frameChunk && bytes.Equal(expected, payload))
			}
		}
		require.Equal(t, 16<<10, conn.maxWriteBytes)
	})
}
