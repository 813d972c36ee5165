package migration

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"drainless/internal/agent/priority"
	"drainless/internal/rpc/frame"
	"drainless/internal/testing/virtualtime"
)

const (
	testSlotCount  = 3
	testChunkBytes = 64 << 10
)

// loadRecorder counts the loads of all attempts of one destination.
type loadRecorder struct {
	mutex                         sync.Mutex
	runningCount, maxRunningCount int
}

func (r *loadRecorder) addRunningCount(delta int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.runningCount += delta
	r.maxRunningCount = max(r.maxRunningCount, r.runningCount)
}

// testAttempt is an incoming attempt whose chunks each take loadTime. It implements only the loads of Incoming.
type testAttempt struct {
	Incoming
	t        *testing.T
	recorder *loadRecorder
	loadTime time.Duration
	owner    *stream
	conn     *bufferedConn
	// loadTimes has the end of each load.
	loadTimes chan time.Time
}

func (a *testAttempt) LoadChunk([]byte) error {
	a.recorder.addRunningCount(1)
	time.Sleep(a.loadTime)
	a.recorder.addRunningCount(-1)
	a.loadTimes <- time.Now()
	return nil
}

func (a *testAttempt) ReadChunk(source io.Reader, _ int) error {
	if _, err := io.Copy(io.Discard, source); err != nil {
		return err
	}
	return a.LoadChunk(nil)
}

type testDestination struct {
	*Endpoint
	loadRecorder
	attemptCount uint64
}

func newTestDestination() *testDestination {
	d := &testDestination{Endpoint: &Endpoint{config: Config{Pauses: new(priority.Pauses)}, budget: newPeerBudget()}}
	d.budget.loadSlots.slotCount = testSlotCount
	return d
}

// bufferedConn has received all that its peer sends, and waits for the end of the test afterwards.
type bufferedConn struct {
	namedConn
	received bytes.Buffer
	// startsWithSync adds a frameSync before the chunks.
	startsWithSync bool
}

func openBufferedConn(t *testing.T, name string) *bufferedConn {
	local, remote := net.Pipe()
	t.Cleanup(func() { remote.Close() })
	return &bufferedConn{namedConn: namedConn{pipeConn{local}, name}}
}

func (c *bufferedConn) TryRead(destination []byte) (int, error) {
	return copy(destination, c.received.Next(len(destination))), nil
}

func (c *bufferedConn) Write(data []byte) (int, error) { return len(data), nil }

func (c *bufferedConn) Read(destination []byte) (int, error) {
	if c.received.Len() > 0 {
		return c.TryRead(destination)
	}
	return c.namedConn.Read(destination)
}

// receiveChunks adds the preamble, join unless it is nil, and chunkCount chunks without their last missingBytes.
func (c *bufferedConn) receiveChunks(t *testing.T, join []byte, chunkCount, missingBytes int) {
	writer := frame.NewWriter(&c.received)
	require.NoError(t, writer.WritePreamble(protocolName, handoffProtocol.SelectVersion(c.NegotiatedProtocol())))
	if join != nil {
		require.NoError(t, writer.Write(frameJoin, join))
	}
	if c.startsWithSync {
		require.NoError(t, writer.Write(frameSync))
	}
	for range chunkCount {
		require.NoError(t, writer.Write(frameChunk, make([]byte, testChunkBytes)))
	}
	require.NoError(t, writer.Flush())
	c.received.Truncate(c.received.Len() - missingBytes)
}

// prepareAttempt adds an attempt from a source of its own, which is younger than the earlier ones.
func (d *testDestination) prepareAttempt(t *testing.T, loadTime time.Duration) *testAttempt {
	time.Sleep(time.Microsecond)
	d.attemptCount++
	conn := openBufferedConn(t, fmt.Sprint("source-", d.attemptCount))
	a := &testAttempt{t: t, recorder: &d.loadRecorder, loadTime: loadTime, owner: d.newStream(conn), conn: conn, loadTimes: make(chan time.Time, 1<<16)}
	target := &channelTarget{incoming: a}
	target.freeCount.Store(maxChannelCount)
	a.owner.key, a.owner.incoming = attemptKey{d.attemptCount, 1}, a
	a.owner.unsyncedBytes = maxUnslottedStreamBytes // As in the middle of a round.
	a.owner.channelTarget.Store(target)
	a.owner.input.joinPrecopy(a.owner)
	d.streams.Store(a.owner.key, a.owner)
	return a
}

func (a *testAttempt) sendOnChannels(channelCount, chunkCount, missingBytes int) {
	join, err := binary.Append(nil, binary.LittleEndian, joinRequest{a.owner.key.vmID, a.owner.key.attemptID})
	require.NoError(a.t, err)
	for range channelCount {
		conn := openBufferedConn(a.t, a.conn.name)
		conn.startsWithSync = a.conn.startsWithSync
		conn.receiveChunks(a.t, join, chunkCount, missingBytes)
		go a.owner.endpoint.serveConnection(conn)
	}
	synctest.Wait()
}

func (a *testAttempt) sendOnStream(chunkCount int) {
	a.conn.receiveChunks(a.t, nil, chunkCount, 0)
	go a.owner.readFrames(idleTimeout) //nolint:errcheck // It ends with the test.
	synctest.Wait()
}

// waitForLoads returns the time until loadCount more chunks have been loaded.
func (a *testAttempt) waitForLoads(loadCount int) time.Duration {
	startTime := time.Now()
	for range loadCount {
		<-a.loadTimes
	}
	return time.Since(startTime)
}

// Each load keeps a CPU busy in the agent that also serves the disks of the destination's guests.
func TestDestinationBoundsTheLoadsOfAllSources(t *testing.T) {
	for _, testCase := range []struct{ sourceCount, channelCount int }{{1, maxChannelCount}, {4, 2}, {16, 3}, {16, 0}} {
		virtualtime.RunTest(t, func(t *testing.T) {
			const chunkCount = 4
			d := newTestDestination()
			var attempts []*testAttempt
			for range testCase.sourceCount {
				a := d.prepareAttempt(t, time.Millisecond)
				a.sendOnStream(chunkCount)
				a.sendOnChannels(testCase.channelCount, chunkCount, 0)
				attempts = append(attempts, a)
			}
			for _, a := range attempts {
				a.waitForLoads((1 + testCase.channelCount) * chunkCount)
			}
			require.Equal(t, testSlotCount, d.maxRunningCount, "%+v", testCase)
		})
	}
}

func TestLoadThatWaitsForItsSourceHoldsNoSlot(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		d := newTestDestination()
		d.prepareAttempt(t, 0).sendOnChannels(maxChannelCount, 1, testChunkBytes/2)
		a := d.prepareAttempt(t, time.Millisecond)
		a.sendOnChannels(testSlotCount, 1, 0)
		require.Equal(t, time.Millisecond, a.waitForLoads(testSlotCount))
	})
}

func TestLoadIntoAFrozenVMMLosesItsSlot(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		d := newTestDestination()
		frozen, a := d.prepareAttempt(t, time.Second), d.prepareAttempt(t, 0)
		frozen.sendOnChannels(testSlotCount, 1, 0)
		a.sendOnChannels(1, 1, 0)
		require.Equal(t, loadSlotTimeout, a.waitForLoads(1))
		frozen.waitForLoads(testSlotCount)
	})
}

func TestPausingAttemptWaitsForNoSlot(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		d := newTestDestination()
		older, a := d.prepareAttempt(t, loadSlotTimeout/2), d.prepareAttempt(t, 0)
		older.sendOnChannels(testSlotCount, 1, 0)
		a.sendOnStream(2)
		a.sendOnChannels(2, 2, 0)
		require.Empty(t, a.loadTimes)
		a.owner.endYielding()
		require.Zero(t, a.waitForLoads(6))
		older.waitForLoads(testSlotCount)
	})
}

func TestOldestAttemptLoadsFirstButStarvesNone(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const loadTime, chunkCount = 10 * time.Millisecond, 20
		d := newTestDestination()
		older, younger := d.prepareAttempt(t, loadTime), d.prepareAttempt(t, loadTime)
		older.sendOnChannels(2*testSlotCount, chunkCount, 0)
		younger.sendOnChannels(1, 1, 0)
		require.InDelta(t, loadStarvationTime+loadTime, younger.waitForLoads(1), float64(loadTime))
		older.waitForLoads(2 * testSlotCount * chunkCount)
	})
}

func TestStreamPrecedesOlderChannels(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const loadTime, chunkCount = 10 * time.Millisecond, 4
		d := newTestDestination()
		older, younger, converged := d.prepareAttempt(t, loadTime), d.prepareAttempt(t, 0), d.prepareAttempt(t, 0)
		older.sendOnChannels(2*testSlotCount, chunkCount, 0)
		converged.owner.unsyncedBytes = 0
		converged.sendOnStream(maxUnslottedStreamBytes / testChunkBytes)
		require.Zero(t, converged.waitForLoads(maxUnslottedStreamBytes/testChunkBytes))
		younger.sendOnStream(1)
		require.Equal(t, loadTime, younger.waitForLoads(1))
		older.waitForLoads(2 * testSlotCount * chunkCount)
	})
}

func TestShortBatchOnAChannelPrecedesOlderChannels(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const loadTime, chunkCount = 10 * time.Millisecond, 4
		d := newTestDestination()
		older, younger := d.prepareAttempt(t, loadTime), d.prepareAttempt(t, 0)
		older.sendOnChannels(2*testSlotCount, chunkCount, 0)
		younger.conn.startsWithSync = true
		younger.sendOnChannels(1, 1, 0)
		assert.Equal(t, loadTime, younger.waitForLoads(1))
		older.waitForLoads(2 * testSlotCount * chunkCount)
	})
}
