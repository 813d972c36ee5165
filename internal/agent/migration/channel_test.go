package migration

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"drainless/internal/agent/priority"
	"drainless/internal/rpc/frame"
	"drainless/internal/testing/knownissue"
	"drainless/internal/testing/virtualtime"
)

// blockingIncoming implements only ReadChunk, which counts its call and returns once released is closed.
type blockingIncoming struct {
	Incoming
	loadCount atomic.Int64
	released  chan struct{}
}

func (i *blockingIncoming) ReadChunk(source io.Reader, _ int) error {
	i.loadCount.Add(1)
	<-i.released
	_, err := io.Copy(io.Discard, source)
	return err
}

// openIncomingChannels adds an attempt from sourceName to e, and sends one chunk on each of its channelCount channels.
func openIncomingChannels(t *testing.T, e *Endpoint, sourceName string, key attemptKey, channelCount int, incoming Incoming) {
	openPipe := func() (namedConn, net.Conn) {
		local, remote := net.Pipe()
		t.Cleanup(func() { remote.Close() })
		return namedConn{pipeConn{local}, sourceName}, remote
	}
	conn, _ := openPipe()
	owner, target := e.newStream(conn), &channelTarget{incoming: incoming}
	target.freeCount.Store(int64(channelCount))
	owner.channelTarget.Store(target)
	e.streams.Store(key, owner)

	join, err := binary.Append(nil, binary.LittleEndian, joinRequest{key.vmID, key.attemptID})
	require.NoError(t, err)
	var encoded bytes.Buffer
	writer := frame.NewWriter(&encoded)
	require.NoError(t, errors.Join(writer.WritePreamble(protocolName, ProtocolVersion), writer.Write(frameJoin, join), writer.Write(frameChunk, make([]byte, 256<<10)), writer.Flush()))
	for range channelCount {
		local, remote := openPipe()
		go e.serveConnection(local)
		go remote.Write(encoded.Bytes()) //nolint:errcheck // The test counts the loaded chunks.
		synctest.Wait()
	}
}

// Each load keeps a CPU busy in the agent that also serves the disks of the destination's guests.
func TestDestinationLoadsNoMoreChunksAtOnceThanASourceSends(t *testing.T) {
	var violation error
	virtualtime.RunTest(t, func(t *testing.T) {
		const sourceCount = 8
		e := &Endpoint{config: Config{Pauses: new(priority.Pauses)}, budget: newPeerBudget()}
		incoming, maxLoadCount := &blockingIncoming{released: make(chan struct{})}, getMaxWriterCount()
		for index := range uint64(sourceCount) {
			openIncomingChannels(t, e, fmt.Sprint("source-", index), attemptKey{1 + index, 1}, maxLoadCount, incoming)
		}
		if loadCount := incoming.loadCount.Load(); loadCount > int64(maxLoadCount) {
			violation = fmt.Errorf("the destination loads %d chunks of %d sources at once, expected at most %d", loadCount, sourceCount, maxLoadCount)
		}
		close(incoming.released)
		synctest.Wait()
		require.EqualValues(t, sourceCount*maxLoadCount, incoming.loadCount.Load())
	})
	knownissue.ExpectFailure(t, "many-to-few", violation)
}
