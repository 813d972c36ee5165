package link

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/frame"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/virtualtime"
)

const testTimeout = time.Minute

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// messageQueue is a first-in, first-out wire.Source.
type messageQueue struct {
	mutex    sync.Mutex
	messages []wire.Message
	offset   int
}

func (q *messageQueue) add(message wire.Message) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.messages = append(q.messages, message)
}

func (q *messageQueue) Collect(batch []wire.Message) []wire.Message {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := copy(batch[len(batch):cap(batch)], q.messages[q.offset:])
	if q.offset += count; q.offset == len(q.messages) {
		q.messages, q.offset = q.messages[:0], 0
	}
	return batch[:len(batch)+count]
}

// fixture is a host with one link to a store node that answers every request.
type fixture struct {
	messageQueue
	link          wire.Link
	storeInjector *fault.Injector
	hostInjector  *fault.Injector
	// storeGate blocks the store node's deliveries while it is locked.
	storeGate       sync.RWMutex
	storeConn       atomic.Pointer[Conn]
	corruptionCount atomic.Int32
	isConnected     atomic.Bool
	connectCount    atomic.Int32
	replyIDs        chan uint64
	batchDelay      wire.BatchDelay
	// While losesEchoes is set, a full-size echo ends its connection and counts in lostEchoCount.
	losesEchoes   atomic.Bool
	lostEchoCount atomic.Int32
	// While partitionsAtEcho is set, a full-size echo starts a partition.
	partitionsAtEcho atomic.Bool
	isEchoLost       atomic.Bool
}

func newFixture(t testing.TB) *fixture {
	authority := pkitest.NewAuthority(t)
	f := &fixture{storeInjector: fault.NewInjector("store-0"), hostInjector: fault.NewInjector("host-0"), replyIDs: make(chan uint64, 1<<14)}
	listener, err := transport.New(authority.Issue(pki.RoleStore, "store-0"), f.storeInjector).WithProtocols(Protocol.ListNames()).Listen("127.0.0.1:0", pki.RoleHost)
	require.NoError(t, err)
	var servers sync.WaitGroup
	servers.Go(func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			servers.Go(func() { f.serveStore(Accept(socket)) })
		}
	})
	dialer := NewDialer(transport.New(authority.Issue(pki.RoleHost, "host-0"), f.hostInjector), slog.New(slog.DiscardHandler))
	f.link = dialer.Dial("store-0", listener.Addr().String(), f)
	t.Cleanup(func() { dialer.Close(); listener.Close(); servers.Wait() })
	f.waitUntilConnected(t, true)
	return f
}

func (f *fixture) serveStore(conn *Conn) {
	f.storeConn.Store(conn)
	var replies messageQueue
	_ = conn.Serve(&replies, func(requests []wire.Message) {
		f.storeGate.RLock()
		defer f.storeGate.RUnlock()
		for index := range requests {
			request := &requests[index]
			if request.Kind == wire.KindPing {
				if f.partitionsAtEcho.Load() {
					_ = f.partitionFromStore()
				}
				if f.losesEchoes.Load() && request.GetPayloadBytes() == wire.EchoBlocks*vdisk.BlockBytes {
					f.lostEchoCount.Add(1)
					conn.Close()
				}
			} else if request.Kind != wire.KindWrite || bytes.Count(request.Data.Bytes, []byte{byte(request.ID)}) != len(request.Data.Bytes) {
				f.corruptionCount.Add(1)
			}
			replies.add(request.NewReply(wire.StatusOK))
			request.Release()
		}
		conn.Wake()
	})
}

func (f *fixture) SetConnected(isConnected bool) {
	if isConnected {
		f.connectCount.Add(1)
	}
	f.isConnected.Store(isConnected)
}

func (f *fixture) SetEchoLost(isLost bool) { f.isEchoLost.Store(isLost) }

func (f *fixture) partitionFromStore() error {
	return f.hostInjector.Apply(fault.Settings{Links: []fault.LinkFault{{Peer: "store-0", IsPartitioned: true}}})
}

func (f *fixture) Receive(replies []wire.Message) {
	for index := range replies {
		f.replyIDs <- replies[index].ID
		replies[index].Release()
	}
}

func (f *fixture) waitUntilConnected(t testing.TB, expected bool) {
	require.Eventually(t, func() bool { return f.isConnected.Load() == expected }, testTimeout, time.Millisecond)
}

// sendWrite sends blockCount blocks that are filled with the low byte of id.
func (f *fixture) sendWrite(id uint64, blockCount int) {
	data := buffer.Get(blockCount * vdisk.BlockBytes)
	data.Bytes[0] = byte(id)
	for filled := 1; filled < len(data.Bytes); filled *= 2 {
		copy(data.Bytes[filled:], data.Bytes[:filled])
	}
	f.add(wire.Message{Kind: wire.KindWrite, MaxBatchDelay: f.batchDelay, ID: id, Blocks: wire.NewBlockTable(blockCount), Data: data})
	f.link.Wake()
}

func (f *fixture) requireReplies(t *testing.T, count uint64) {
	for expected := range count {
		select {
		case id := <-f.replyIDs:
			require.Equal(t, expected, id)
		case <-time.After(testTimeout):
			t.Fatalf("reply %d did not arrive", expected)
		}
	}
	require.Zero(t, f.corruptionCount.Load())
}

func TestMessagesArriveInOrder(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	const requestCount = 3000
	for id := range uint64(requestCount) {
		if id%1000 == 7 {
			f.sendWrite(id, vdisk.MaxDataBlocks)
		} else {
			f.sendWrite(id, 1)
		}
	}
	f.requireReplies(t, requestCount)
}

func TestMessagesWithBatchDelayArriveWithoutFurtherTraffic(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.batchDelay = wire.NewBatchDelay(time.Hour)
	const requestCount = 200
	for id := range uint64(requestCount) {
		f.sendWrite(id, 1)
	}
	f.requireReplies(t, requestCount)
}

func TestFlushWaitsOnlyIfEveryMessageHasBatchDelay(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		wakeSignal := make(chan struct{}, 1)
		schedule := newFlushSchedule("host-0", func() { signalWake(wakeSignal) })
		requireWait := func(batchDelay wire.BatchDelay) time.Duration {
			startTime := time.Now()
			schedule.addMessage(batchDelay)
			require.False(t, schedule.shouldFlush())
			<-wakeSignal
			require.True(t, schedule.shouldFlush())
			return time.Since(startTime)
		}
		longBatchDelay, shortBatchDelay := wire.NewBatchDelay(time.Hour), wire.NewBatchDelay(200*time.Millisecond)
		require.LessOrEqual(t, requireWait(longBatchDelay), 64*time.Millisecond)
		require.Equal(t, 64*time.Millisecond, requireWait(longBatchDelay))

		schedule.addMessage(longBatchDelay)
		require.False(t, schedule.shouldFlush())
		require.Equal(t, 2*time.Millisecond, requireWait(shortBatchDelay))

		schedule.addMessage(longBatchDelay)
		require.False(t, schedule.shouldFlush())
		schedule.addMessage(0)
		schedule.addMessage(longBatchDelay)
		require.True(t, schedule.shouldFlush(), "a fence must not wait")
	})
}

func TestIdleLinkStaysConnected(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	time.Sleep((dialerSilenceTicks + 3) * tickInterval)
	require.EqualValues(t, 1, f.connectCount.Load())
	require.Empty(t, f.replyIDs, "pings must stay inside the link")
	require.Zero(t, f.corruptionCount.Load())
}

func TestBackpressureIsNotSilence(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.storeGate.Lock()
	// This exceeds the socket buffers, so the host's pings cannot be read.
	const requestCount = 8
	for id := range uint64(requestCount) {
		f.sendWrite(id, vdisk.MaxDataBlocks)
	}
	time.Sleep((dialerSilenceTicks + 3) * tickInterval)
	f.storeGate.Unlock()
	f.requireReplies(t, requestCount)
	require.EqualValues(t, 1, f.connectCount.Load())
}

func TestOneWayPartitionIsDetectedAndHeals(t *testing.T) {
	t.Parallel()
	for _, silencedPeer := range []string{"host-0", "store-0"} {
		t.Run(silencedPeer, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			applySettings := func(settings fault.Settings) {
				require.NoError(t, errors.Join(f.storeInjector.Apply(settings), f.hostInjector.Apply(settings)))
			}
			applySettings(fault.Settings{Links: []fault.LinkFault{{Peer: silencedPeer, IsPartitioned: true}}})
			f.waitUntilConnected(t, false)
			time.Sleep(2 * maxRedialDelay)
			require.EqualValues(t, 1, f.connectCount.Load())
			applySettings(fault.Settings{})
			f.waitUntilConnected(t, true)
			f.sendWrite(0, 1)
			f.requireReplies(t, 1)
		})
	}
}

func TestLinkStaysDownAfterATimeoutUntilAnEchoReturns(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.losesEchoes.Store(true)
	require.NoError(t, f.hostInjector.Apply(fault.Settings{Links: []fault.LinkFault{{Peer: "store-0", IsPartitioned: true}}}))
	f.waitUntilConnected(t, false)
	require.NoError(t, f.hostInjector.Apply(fault.Settings{}))
	require.Eventually(t, func() bool { return f.lostEchoCount.Load() >= 2 || f.isConnected.Load() }, testTimeout, time.Millisecond)
	require.EqualValues(t, 1, f.connectCount.Load())

	f.losesEchoes.Store(false)
	f.waitUntilConnected(t, true)
	f.sendWrite(0, 1)
	f.requireReplies(t, 1)
}

func TestEndpointLearnsOfALostEcho(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.partitionsAtEcho.Store(true)
	require.NoError(t, f.partitionFromStore())
	f.sendWrite(0, 1)
	f.waitUntilConnected(t, false)
	require.False(t, f.isEchoLost.Load(), "a timeout alone says nothing about the MTU")
	require.NoError(t, f.hostInjector.Apply(fault.Settings{}))
	require.Eventually(t, f.isEchoLost.Load, testTimeout, time.Millisecond)
}

func TestLinkRedialsUntilClosed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.storeConn.Load().Close()
	require.Eventually(t, func() bool { return f.connectCount.Load() == 2 }, testTimeout, time.Millisecond)
	f.sendWrite(0, 1)
	f.requireReplies(t, 1)
	f.link.Close()
	<-f.storeConn.Load().Done()
}

func TestSilenceIsCountedInTicks(t *testing.T) {
	state := &liveness{isDialer: true}
	state.unansweredCount.Store(1)
	requirePingsUntilTimeout(t, state)
}

func TestIdleLinkPingsOncePerIntervalUntilItsPeerIsSilent(t *testing.T) {
	for isBulk, intervalTicks := range map[bool]int{false: idlePingTicks, true: bulkIdlePingTicks} {
		state := &liveness{isDialer: true, isBulk: isBulk}
		for tick := 1; tick < 3*(intervalTicks+1)+intervalTicks; tick++ {
			shouldPing, err := state.recordTick()
			require.NoError(t, err)
			require.Equal(t, tick%(intervalTicks+1) == intervalTicks, shouldPing, "tick %d", tick)
			state.hasSent.Store(shouldPing)
			state.hasReceived.Store(shouldPing)
		}
		requirePingsUntilTimeout(t, state)
	}
}

func requirePingsUntilTimeout(t *testing.T, state *liveness) {
	for range dialerSilenceTicks - 1 {
		shouldPing, err := state.recordTick()
		require.NoError(t, err)
		require.True(t, shouldPing)
	}
	_, err := state.recordTick()
	require.EqualError(t, err, "peer has sent nothing for 6s")
}

func TestOtherVersionIsRefused(t *testing.T) {
	t.Parallel()
	authority := pkitest.NewAuthority(t)
	node := transport.New(authority.Issue(pki.RoleStore, "store-0"), nil)
	listener, err := node.Listen("127.0.0.1:0", pki.RoleStore)
	require.NoError(t, err)
	defer listener.Close()
	client, err := node.Dial(t.Context(), listener.Addr().String(), pki.RoleStore, "")
	require.NoError(t, err)
	defer client.Close()
	writer := frame.NewWriter(client)
	require.NoError(t, errors.Join(writer.WritePreamble(wire.ProtocolName, 99), writer.Flush()))
	socket, err := listener.Accept()
	require.NoError(t, err)
	require.ErrorContains(t, Accept(socket).Serve(nil, nil), "peer uses version 99")
	require.ErrorContains(t, frame.NewReader(client, 0).ReadPreamble(wire.ProtocolName, 99), "expected version 99")
}

// BenchmarkWrite measures one-block writes and their replies on one link.
func BenchmarkWrite(b *testing.B) {
	for _, depth := range []int{1, 256} {
		b.Run(fmt.Sprintf("depth=%d", depth), func(b *testing.B) {
			f := newFixture(b)
			for range depth {
				f.sendWrite(0, 1)
			}
			b.ReportAllocs()
			for b.Loop() {
				f.sendWrite(<-f.replyIDs, 1)
			}
		})
	}
}
