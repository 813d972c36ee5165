package client

import (
	"fmt"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// These tests play the transport and the replicas by hand. The protocol's tests
// with real replicas are in package storetest.

const testSegmentBlocks = 1 << 10

func signAnything([]byte) []byte { return make([]byte, 64) }

type manualLink struct {
	endpoint wire.Endpoint
	isClosed bool
}

func (*manualLink) Wake()    {}
func (l *manualLink) Close() { l.isClosed = true }

type harness struct {
	testing.TB
	client        *Client
	links         []*manualLink
	now           time.Duration
	batch         []wire.Message
	finishedCount int
}

func newHarness(t testing.TB) *harness {
	h := &harness{TB: t, batch: make([]wire.Message, 0, 64)}
	h.client = New(Environment{
		Verifier: func(_, _ []byte) bool { return true },
		Dial: func(_, _ string, endpoint wire.Endpoint) wire.Link {
			h.links = append(h.links, &manualLink{endpoint: endpoint})
			return h.links[len(h.links)-1]
		},
		Now: func() time.Duration { return h.now }, ScheduleTick: func(time.Duration) {},
	})
	return h
}

func newTestConfig(disk vdisk.ID, grantNumber uint32, segmentCount int) Config {
	config := Config{Grant: vdisk.SignToken(signAnything, vdisk.Grant{Disk: disk, Number: grantNumber}), State: make([]byte, StateBytes)}
	for index := range segmentCount {
		segment := vdisk.SegmentConfig{Disk: disk, SegmentBytes: testSegmentBlocks * vdisk.BlockBytes, Index: uint32(index), Version: 1}
		segment.DiskBytes = segment.SegmentBytes * uint64(segmentCount)
		for slot := range segment.Members {
			segment.Members[slot] = vdisk.Member{Node: fmt.Sprint(slot), Incarnation: uint64(10 + slot)}
		}
		config.Segments = append(config.Segments, vdisk.SignToken(signAnything, segment))
	}
	return config
}

// attach returns a connected attachment that needs no recovery.
func (h *harness) attach(config Config) *Attachment {
	linkCount := len(h.links)
	a, err := h.client.Attach(config)
	require.NoError(h, err)
	a.state.markRecovered()
	for _, link := range h.links[linkCount:] {
		link.endpoint.SetConnected(true)
	}
	return a
}

func (h *harness) start(a *Attachment) vdisk.Session {
	session, err := a.Start(vdisk.StartReplay, func(finished []*vdisk.Request) { h.finishedCount += len(finished) })
	require.NoError(h, err)
	return session
}

// acknowledgeAll answers every request of one link with success.
func (h *harness) acknowledgeAll(linkIndex int) (requestCount int) {
	endpoint := h.links[linkIndex].endpoint
	for batch := endpoint.Collect(h.batch); len(batch) > 0; batch = endpoint.Collect(h.batch) {
		for index := range batch {
			batch[index].Release()
			batch[index] = batch[index].NewReply(wire.StatusOK)
			batch[index].Position = wire.Position{Incarnation: uint64(10 + linkIndex), Boot: 1, Log: uint64(h.finishedCount)}
		}
		endpoint.Receive(batch)
		requestCount += len(batch)
	}
	return requestCount
}

func newWrites(count int, blockCount uint32) []*vdisk.Request {
	data := buffer.Get(int(blockCount) * vdisk.BlockBytes)
	requests := make([]*vdisk.Request, count)
	for index := range requests {
		requests[index] = &vdisk.Request{Operation: vdisk.OperationWrite, BlockCount: blockCount, Data: data}
	}
	return requests
}

func TestConnectionDoesNotKeepTheContextsOfClosedAttachments(t *testing.T) {
	h := newHarness(t)
	h.attach(newTestConfig(1, 1, 1)) // It keeps the links open.
	var encoder wire.Encoder
	var contexts []weak.Pointer[wire.Context]
	for grantNumber := range uint32(100) {
		a := h.attach(newTestConfig(2, 1+grantNumber, 1))
		h.start(a)
		fence := &h.links[0].endpoint.Collect(h.batch)[0]
		encoder.Encode(fence)
		contexts = append(contexts, weak.Make(fence.Context))
		a.Close()
	}
	runtime.GC()
	for index, context := range contexts[:90] {
		require.Nil(t, context.Value(), "context %d", index)
	}
	runtime.KeepAlive(&encoder)
	runtime.KeepAlive(h)
}

func TestFencesOfEverySegmentGoAheadOfAnotherDisksData(t *testing.T) {
	h := newHarness(t)
	h.start(h.attach(newTestConfig(1, 1, 1))).Submit(newWrites(1000, 1))
	require.Len(t, h.links[0].endpoint.Collect(h.batch), cap(h.batch))
	h.start(h.attach(newTestConfig(2, 1, vdisk.MaxSegmentCount)))
	for index, message := range h.links[0].endpoint.Collect(h.batch) {
		require.Equal(t, []any{wire.KindFence, vdisk.ID(2), uint32(index)}, []any{message.Kind, message.Disk, message.Segment})
	}
}

func TestDisksShareALinkInBoundedBatches(t *testing.T) {
	h := newHarness(t)
	first, second := h.start(h.attach(newTestConfig(1, 1, 1))), h.start(h.attach(newTestConfig(2, 1, 1)))
	h.acknowledgeAll(0)
	first.Submit(newWrites(100, 32))
	second.Submit(newWrites(100, 32))
	for round := range 4 {
		batch := h.links[0].endpoint.Collect(h.batch)
		require.Len(t, batch, wire.MaxBatchBytes/(32*vdisk.BlockBytes))
		require.Equal(t, vdisk.ID(1+round%2), batch[0].Disk)
	}
}

func TestFrozenReplicaRetainsBoundedMemory(t *testing.T) {
	const roundCount, depth, blockCount = 100, 16, 32
	h := newHarness(t)
	a := h.attach(newTestConfig(1, 1, 1))
	session, writes := h.start(a), newWrites(depth, blockCount)
	for range roundCount {
		session.Submit(writes)
		h.acknowledgeAll(0)
		h.acknowledgeAll(1)
	}
	require.Equal(t, roundCount*depth, h.finishedCount)
	maxTrailingCount := maxTrailingBytes / (blockCount * vdisk.BlockBytes)
	require.Less(t, len(a.session.operations.all), 2*maxTrailingCount)
	require.InDelta(t, maxTrailingCount, h.acknowledgeAll(2), 2)
	require.Zero(t, a.lanes[2].peer.trailingBytes.Load())
	require.Len(t, a.session.operations.free, len(a.session.operations.all))
}

func TestStoppedSessionSendsAndCompletesNothing(t *testing.T) {
	h := newHarness(t)
	a := h.attach(newTestConfig(1, 1, 1))
	stopped := h.start(a)
	stopped.Submit(newWrites(10, 1))
	h.acknowledgeAll(0)
	inFlight := h.links[1].endpoint.Collect(make([]wire.Message, 0, 64))
	stopped.Stop()
	stopped.Submit(newWrites(1, 1))
	stopped.EndReplay()
	require.Zero(t, h.acknowledgeAll(2))

	// The new session uses the same operation ids.
	h.start(a).Submit(newWrites(10, 1))
	stopped.Stop()
	require.Equal(t, 11, h.acknowledgeAll(0))
	for index := range inFlight {
		inFlight[index] = inFlight[index].NewReply(wire.StatusOK)
	}
	h.links[1].endpoint.Receive(inFlight)
	require.Zero(t, h.finishedCount)
}

func TestUnusedLinksCloseAfterAWhile(t *testing.T) {
	h := newHarness(t)
	h.attach(newTestConfig(1, 1, 1)).Close()
	reattached := h.attach(newTestConfig(1, 2, 1))
	h.now += 2 * linkLingerDuration
	h.client.Tick()
	require.Len(t, h.links, vdisk.ReplicaCount)
	require.False(t, h.links[0].isClosed)
	reattached.Close()
	h.now += linkLingerDuration
	h.client.Tick()
	require.True(t, h.links[0].isClosed)
	_, err := reattached.Start(vdisk.StartReplay, nil)
	require.ErrorIs(t, err, ErrClosed)
}

func TestAttachRefusesAnInconsistentConfig(t *testing.T) {
	for expected, modify := range map[string]func(*Config){
		"token has an invalid length":      func(config *Config) { config.Grant = nil },
		"has no segment configuration":     func(config *Config) { config.Segments = nil },
		"name each of its 2 segments once": func(config *Config) { config.Segments[1] = config.Segments[0] },
		"does not match the attached disk": func(config *Config) { config.Segments[1] = newTestConfig(2, 1, 2).Segments[1] },
		"store state has 8 bytes":          func(config *Config) { config.State = config.State[:8] },
		"format version 9":                 func(config *Config) { config.State[0] = 9 },
	} {
		config := newTestConfig(1, 1, 2)
		modify(&config)
		_, err := newHarness(t).client.Attach(config)
		require.ErrorContains(t, err, expected)
	}
}

func TestEpochsRiseAcrossRestartsAndImports(t *testing.T) {
	h := newHarness(t)
	config := newTestConfig(1, 3, 2)
	h.start(h.attach(config))
	source := h.attach(config)
	h.start(source).Stop()
	require.Equal(t, vdisk.NewEpoch(3, 2), source.GetEpoch())
	exported := source.ExportState()

	require.ErrorContains(t, h.attach(newTestConfig(1, 3, 2)).ImportState(exported), "at epoch 3.2 under grant 3")
	require.ErrorContains(t, h.attach(newTestConfig(2, 4, 2)).ImportState(exported), "belongs to disk")
	destination := h.attach(newTestConfig(1, 4, 2))
	require.NoError(t, destination.ImportState(exported))
	h.start(destination)
	require.Equal(t, vdisk.NewEpoch(4, 1), destination.GetEpoch())
	require.Error(t, destination.ImportState(exported), "an import after a start would reuse epochs")
}

func TestExportCarriesTheCurrentPositionsAndTheirTags(t *testing.T) {
	h := newHarness(t)
	source, destination := h.attach(newTestConfig(1, 1, vdisk.MaxSegmentCount)), h.attach(newTestConfig(1, 2, vdisk.MaxSegmentCount))
	const memberCount = vdisk.MaxSegmentCount * vdisk.ReplicaCount
	getExpected := func(member, step int) (wire.Position, uint64) {
		return wire.Position{Incarnation: uint64(member + 1), Boot: uint64(step + 1), Log: uint64(1000 + member)}, uint64(member<<8 | step)
	}
	for member := range memberCount {
		for step := range member%2 + 1 { // The members end in alternate banks.
			position, tag := getExpected(member, step)
			source.state.setPosition(member/vdisk.ReplicaCount, member%vdisk.ReplicaCount, taggedPosition{position, tag})
		}
	}
	exported := source.ExportState()
	require.Len(t, exported, 32+128*vdisk.MaxSegmentCount)
	require.NoError(t, destination.ImportState(exported))
	for member := range memberCount {
		expectedPosition, expectedTag := getExpected(member, member%2)
		require.Equal(t, taggedPosition{expectedPosition, expectedTag}, destination.state.getPosition(member/vdisk.ReplicaCount, member%vdisk.ReplicaCount))
	}
}

func FuzzImportState(f *testing.F) {
	h := newHarness(f)
	source := h.attach(newTestConfig(1, 1, 1))
	h.start(source)
	f.Add(source.ExportState())
	f.Fuzz(func(t *testing.T, exported []byte) {
		h := newHarness(t)
		a := h.attach(newTestConfig(1, 2, 1))
		if a.ImportState(exported) == nil {
			next := h.attach(newTestConfig(1, 2, 1))
			require.NoError(t, next.ImportState(a.ExportState()))
			require.Equal(t, a.ExportState(), next.ExportState())
		}
		h.start(a)
		require.Equal(t, vdisk.NewEpoch(2, 1), a.GetEpoch())
	})
}

// FuzzReceive checks that no reply of a faulty node crashes the client.
func FuzzReceive(f *testing.F) {
	for kind := wire.KindPing; kind <= wire.KindWitness; kind++ {
		reply := wire.Message{Kind: kind, Flags: wire.FlagReply, Attachment: 1, ID: 3, Disk: 1, ConfigVersion: 1, Epoch: vdisk.NewEpoch(1, 1)}
		reply.Blocks, reply.Body = wire.NewBlockTable(1), &wire.Body{Ranges: []wire.Range{{FirstBlock: 1, BlockCount: 2}}}
		_, header, _ := new(wire.Encoder).Encode(&reply)
		f.Add(byte(kind), header, kind == wire.KindCollect)
	}
	f.Fuzz(func(t *testing.T, kind byte, payload []byte, isRecovering bool) {
		h := newHarness(t)
		a := h.attach(newTestConfig(1, 1, 2))
		if isRecovering {
			a.state.markRecoveryPending()
		}
		h.start(a).Submit(append([]*vdisk.Request{{Operation: vdisk.OperationRead, BlockCount: 1}}, newWrites(1, 1)...))
		for _, link := range h.links {
			replies := make([]wire.Message, 1)
			if new(wire.Decoder).Decode(kind, payload, &replies[0]) == nil {
				link.endpoint.Receive(replies)
			}
		}
		require.LessOrEqual(t, h.finishedCount, 1)
	})
}

// BenchmarkPause measures the client's share of a pause, on both hosts.
func BenchmarkPause(b *testing.B) {
	for _, segmentCount := range []int{1, vdisk.MaxSegmentCount} {
		for _, pendingCount := range []int{0, 1024} {
			b.Run(fmt.Sprintf("segments=%d/pending=%d", segmentCount, pendingCount), func(b *testing.B) {
				h := newHarness(b)
				source, destination := h.attach(newTestConfig(1, 1, segmentCount)), h.attach(newTestConfig(1, 2, segmentCount))
				writes := newWrites(pendingCount, 1)
				var total time.Duration
				for b.Loop() {
					session := h.start(source)
					session.Submit(writes)
					destination.state.setEpoch(0)
					startTime := time.Now()
					session.Stop()
					_ = destination.ImportState(source.ExportState())
					_, _ = destination.Start(vdisk.StartReplay, nil)
					total += time.Since(startTime)
				}
				b.ReportMetric(float64(total.Nanoseconds())/float64(b.N), "pause-ns")
			})
		}
	}
}
