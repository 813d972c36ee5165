package migration

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/agent/priority"
	"drainless/internal/handoff"
	"drainless/internal/testing/virtualtime"
)

// probingIncoming is a destination whose store answers only when the test sends to confirmed.
type probingIncoming struct {
	Incoming
	confirmed  chan error
	chunkCount atomic.Int32
}

func (i *probingIncoming) ConfirmQuorum() <-chan error      { return i.confirmed }
func (*probingIncoming) AcknowledgeChunks() ([]byte, error) { return nil, nil }
func (*probingIncoming) RaisePriority()                     {}

func (i *probingIncoming) LoadChunk([]byte) error {
	i.chunkCount.Add(1)
	return nil
}

// machinelessVM is a VM whose attempt does not fail.
type machinelessVM struct{ VM }

func (machinelessVM) Update(change func(*handoff.Machine)) { change(nil) }

// connectStreams returns both ends of an attempt, in a synctest bubble.
func connectStreams(t *testing.T) (*outgoingLink, *probingIncoming) {
	endpoint := &Endpoint{config: Config{Pauses: new(priority.Pauses), GetVM: func(uint64) VM { return machinelessVM{} }}}
	local, remote := net.Pipe()
	source, destination := endpoint.newStream(pipeConn{local}), endpoint.newStream(pipeConn{remote})
	incoming := &probingIncoming{confirmed: make(chan error, 1)}
	destination.incoming = incoming
	for _, s := range []*stream{source, destination} {
		go s.readFrames(idleTimeout) //nolint:errcheck // It ends when the stream is closed.
		t.Cleanup(s.close)
	}
	link := &outgoingLink{stream: source, ctx: t.Context()}
	link.precopyCtx, link.endPrecopy = context.WithCancel(t.Context())
	return link, incoming
}

// requestBlockedAck returns the channel of a WaitForChunkAck that waits for the store.
func requestBlockedAck(t *testing.T, link *outgoingLink) <-chan error {
	acknowledged := make(chan error, 1)
	go func() {
		_, err := link.WaitForChunkAck()
		acknowledged <- err
	}()
	time.Sleep(time.Second)
	require.Empty(t, acknowledged, "an acknowledgement before the pause needs an echo from the store")
	return acknowledged
}

func TestPauseOfAVMMThatStopsByItselfWaitsForNoStoreNode(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		link, incoming := connectStreams(t)
		acknowledged := requestBlockedAck(t, link)

		stopTime := time.Now()
		require.NoError(t, errors.Join(link.SendChunk([]byte("page")), link.Flush()))
		synctest.Wait()
		require.EqualValues(t, 1, incoming.chunkCount.Load())
		require.NoError(t, link.BeginPause())
		require.NoError(t, <-acknowledged)
		_, err := link.WaitForChunkAck()
		require.NoError(t, err)
		require.Zero(t, time.Since(stopTime))
	})
}

func TestAnnouncedPauseWaitsForTheStoreOnlyUntilItBegins(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		link, incoming := connectStreams(t)
		require.NoError(t, link.AnnouncePause(0))
		acknowledged := requestBlockedAck(t, link)
		incoming.confirmed <- nil
		require.NoError(t, <-acknowledged)

		stopTime := time.Now()
		require.NoError(t, link.BeginPause())
		_, err := link.WaitForChunkAck()
		require.NoError(t, err)
		require.Zero(t, time.Since(stopTime))
	})
}

func TestLastRoundsBeforeABarrierUseTheEchoOfItsAnnouncement(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const lead = 2 * time.Second
		link, incoming := connectStreams(t)
		require.NoError(t, link.AnnouncePause(lead))
		acknowledged := requestBlockedAck(t, link)
		incoming.confirmed <- nil
		require.NoError(t, <-acknowledged)
		_, err := link.WaitForChunkAck()
		require.NoError(t, err)

		time.Sleep(lead)
		acknowledged = requestBlockedAck(t, link)
		incoming.confirmed <- nil
		require.NoError(t, <-acknowledged)
	})
}
