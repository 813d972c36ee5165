package link

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
	"drainless/internal/store/wire"
	"drainless/internal/testing/virtualtime"
)

// blockedRequestID makes the node stop reading the connection of that request.
const blockedRequestID = 1000

// splitFixture is a wire.SplitEndpoint whose test accepts each connection by itself.
type splitFixture struct {
	fixture
	bulk     messageQueue
	listener *transport.Listener
	servers  sync.WaitGroup
}

func newSplitFixture(t *testing.T) *splitFixture {
	authority, f := pkitest.NewAuthority(t), &splitFixture{}
	f.replyIDs = make(chan uint64, 16)
	var err error
	f.listener, err = transport.New(authority.Issue(pki.RoleStore, "store-0"), nil).WithProtocols(Protocol.ListNames()).Listen("127.0.0.1:0", pki.RoleHost)
	require.NoError(t, err)
	dialer := NewDialer(transport.New(authority.Issue(pki.RoleHost, "host-0"), nil), slog.New(slog.DiscardHandler))
	f.link = dialer.Dial("store-0", f.listener.Addr().String(), f)
	t.Cleanup(func() { dialer.Close(); f.listener.Close(); f.servers.Wait() })
	return f
}

func (f *splitFixture) Collect(batch []wire.Message) []wire.Message {
	return f.CollectBulk(f.CollectSparse(batch))
}

func (f *splitFixture) CollectSparse(batch []wire.Message) []wire.Message {
	return f.messageQueue.Collect(batch)
}

func (f *splitFixture) CollectBulk(batch []wire.Message) []wire.Message { return f.bulk.Collect(batch) }

func (f *splitFixture) acceptConnection(t *testing.T, nodeProcessID uint64) *Conn {
	socket, err := f.listener.Accept()
	require.NoError(t, err)
	conn, replies := Accept(socket), &messageQueue{}
	conn.processID = nodeProcessID
	f.servers.Go(func() {
		_ = conn.Serve(replies, func(requests []wire.Message) {
			for _, request := range requests {
				if request.ID == blockedRequestID {
					<-t.Context().Done()
				}
				replies.add(request.NewReply(wire.StatusOK))
			}
			conn.Wake()
		})
	})
	return conn
}

func (f *splitFixture) sendBulk(id uint64) {
	f.bulk.add(wire.Message{Kind: wire.KindRead, ID: id})
	f.link.(wire.SplitLink).WakeBulk()
}

// acceptBothConnections also checks that the primary one carries bulk requests meanwhile.
func (f *splitFixture) acceptBothConnections(t *testing.T) [2]*Conn {
	primary := f.acceptConnection(t, 1)
	f.sendBulk(0)
	f.requireReplies(t, 1)
	bulk := f.acceptConnection(t, 1)
	require.Eventually(t, f.link.(*outgoingLink).isSplit.Load, testTimeout, time.Millisecond)
	return [...]*Conn{primary, bulk}
}

func TestBlockedBulkConnectionDelaysNoSparseRequest(t *testing.T) {
	t.Parallel()
	f := newSplitFixture(t)
	bulk := f.acceptBothConnections(t)[1]
	f.sendBulk(blockedRequestID)
	require.Eventually(t, bulk.liveness.isDelivering.Load, testTimeout, time.Millisecond)
	f.sendWrite(0, 1)
	f.requireReplies(t, 1)
}

func TestBothConnectionsEndTogether(t *testing.T) {
	t.Parallel()
	f := newSplitFixture(t)
	for closedIndex := range 2 {
		connections := f.acceptBothConnections(t)
		connections[closedIndex].Close()
		<-connections[1-closedIndex].Done()
		f.waitUntilConnected(t, false)
	}
}

func TestBulkConnectionToAnotherProcessIsNotUsed(t *testing.T) {
	t.Parallel()
	f := newSplitFixture(t)
	f.acceptConnection(t, 1)
	<-f.acceptConnection(t, 2).Done()
	f.sendBulk(0)
	f.requireReplies(t, 1)
	require.EqualValues(t, 1, f.connectCount.Load())
}

func TestOnlyABusyConnectionReservesProcessors(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var reservationCount atomic.Int32
		r := processorReservation{reserve: func() func() {
			reservationCount.Add(1)
			return func() { reservationCount.Add(-1) }
		}}
		for _, step := range []struct{ intervalBytes, expectedCount int }{{busyBytes / 2, 0}, {2 * busyBytes, 1}, {0, 0}} {
			for range 30 {
				r.addBytes(step.intervalBytes / 10)
				time.Sleep(tickInterval / 10)
			}
			require.EqualValues(t, step.expectedCount, reservationCount.Load())
		}
	})
}

func TestOnlyLargeRequestsReserveAStoreNodesProcessors(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var isReserved atomic.Bool
		r := processorReservation{reserve: func() func() {
			isReserved.Store(true)
			return func() { isReserved.Store(false) }
		}}
		for _, blockCount := range []uint32{1, 256} {
			for range 10_000 {
				r.addLargeRequests([]wire.Message{{Kind: wire.KindWrite, BlockCount: blockCount}})
			}
			require.Equal(t, blockCount > 1, isReserved.Load())
		}
		time.Sleep(3 * tickInterval)
		require.False(t, isReserved.Load())
	})
}
