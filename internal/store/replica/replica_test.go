package replica

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// These tests send single requests to one node. The protocol's tests with a
// client and three nodes are in package storetest.

const testBlockCount = 2048

var (
	testKey    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	signToken  = vdisk.NewSigner(testKey)
	testConfig = vdisk.SegmentConfig{
		Disk: 1, DiskBytes: testBlockCount * vdisk.BlockBytes, SegmentBytes: testBlockCount * vdisk.BlockBytes, Version: 1,
		Members: [3]vdisk.Member{{Node: "self", Incarnation: 7, JoinedVersion: 1}, {Node: "peer", JoinedVersion: 1}, {Node: "other", JoinedVersion: 1}},
	}
	testContext = &wire.Context{
		Grant:  vdisk.SignToken(signToken, vdisk.Grant{Disk: 1, Number: 1, Host: "host"}),
		Config: vdisk.SignToken(signToken, testConfig),
	}
)

type silentLink struct{}

func (silentLink) Wake()  {}
func (silentLink) Close() {}

func newTestEngine(t testing.TB) *engine.Engine {
	opened, err := engine.Open(engine.NewMemoryFileSystem(), engine.Options{FileBytes: engine.MinFileBytes, Random: func() uint64 { return 7 }})
	require.NoError(t, err)
	return opened
}

func newTestConfig(opened *engine.Engine) Config {
	return Config{
		Name: "self", Engine: opened, Verifier: vdisk.NewVerifier(testKey.Public().(ed25519.PublicKey)),
		Dial: func(string, string, wire.Endpoint) wire.Link { return silentLink{} },
		Now:  func() time.Duration { return 0 }, Random: rand.New(rand.NewPCG(1, 1)).Uint64, RequestCommit: func() {},
	}
}

func newTestNode(t testing.TB) *Node {
	n, err := New(newTestConfig(newTestEngine(t)))
	require.NoError(t, err)
	return n
}

func commitNode(t testing.TB, n *Node) {
	position, err := n.engine.Commit()
	require.NoError(t, err)
	n.NotifyDurable(position)
}

func newTestRequest(kind wire.Kind) wire.Message {
	request := wire.Message{Kind: kind, Disk: 1, ConfigVersion: 1, Epoch: vdisk.NewEpoch(1, 1), Sequence: 1, BlockCount: 1, Context: testContext}
	if kind == wire.KindWrite {
		request.Blocks, request.Data = wire.NewBlockTable(1), buffer.Get(vdisk.BlockBytes)
		clear(request.Data.Bytes)
		request.Blocks.Set(0, wire.Block{Checksum: wire.ComputeChecksum(request.Data.Bytes)})
	}
	if !kind.IsFromHost() {
		request.Body = &wire.Body{}
	}
	return request
}

func collectReplies(c *Connection) []wire.Message { return c.Collect(make([]wire.Message, 0, 64)) }

func exchangeRequest(t testing.TB, c *Connection, request wire.Message) wire.Message {
	c.Handle([]wire.Message{request})
	commitNode(t, c.node)
	replies := collectReplies(c)
	require.Len(t, replies, 1)
	return replies[0]
}

func TestInvalidRequestsAreDeniedAndChangeNothing(t *testing.T) {
	withContext := func(modify func(*wire.Context)) func(*wire.Message) {
		return func(m *wire.Message) {
			m.Context = &wire.Context{Grant: testContext.Grant, Config: testContext.Config, Seal: testContext.Seal}
			modify(m.Context)
		}
	}
	signWithoutKey := func([]byte) []byte { return make([]byte, ed25519.SignatureSize) }
	conflicting := testConfig
	conflicting.Members[2].Node = "fourth"
	for expected, modify := range map[string]func(*wire.Message){
		"has no context":             func(m *wire.Message) { m.Context = nil },
		"may not send compare":       func(m *wire.Message) { m.Kind = wire.KindCompare },
		"and disk 0000000000000002":  func(m *wire.Message) { m.Disk = 2 },
		"does not cover epoch 2.1":   func(m *wire.Message) { m.Epoch = vdisk.NewEpoch(2, 1) },
		"does not cover epoch 1.0":   func(m *wire.Message) { m.Epoch = vdisk.NewEpoch(1, 0) },
		"expected version 2":         func(m *wire.Message) { m.ConfigVersion = 2 },
		"segment 0000000000000001/1": func(m *wire.Message) { m.Segment = 1 },
		"from block 2048":            func(m *wire.Message) { m.FirstBlock = testBlockCount },
		"write of 2 blocks has 1":    func(m *wire.Message) { m.BlockCount = 2 },
		"sequence number 0":          func(m *wire.Message) { m.Sequence = 0 },
		"watermark 1.2/0 is invalid": func(m *wire.Message) { m.Watermark.Epoch = vdisk.NewEpoch(1, 2) },
		"seal 1.2 above":             withContext(func(c *wire.Context) { c.Seal.Epoch = vdisk.NewEpoch(1, 2) }),
		"has another configuration":  withContext(func(c *wire.Context) { c.Config = vdisk.SignToken(signToken, conflicting) }),
		"signature does not match": withContext(func(c *wire.Context) {
			c.Grant = vdisk.SignToken(signWithoutKey, vdisk.Grant{Disk: 1, Number: 1, Host: "host"})
		}),
	} {
		n := newTestNode(t)
		require.NoError(t, n.InstallSegment(testContext.Config))
		position := n.engine.GetAppliedPosition()
		request := newTestRequest(wire.KindWrite)
		modify(&request)
		reply := exchangeRequest(t, n.Accept(RoleHost, "host", func() {}), request)
		require.Equal(t, wire.StatusDenied, reply.Status, expected)
		require.Contains(t, reply.Body.Reason, expected)
		require.Equal(t, position, n.engine.GetAppliedPosition())

		// The admission of a valid write must not extend to the invalid one behind it.
		run := []wire.Message{newTestRequest(wire.KindWrite), newTestRequest(wire.KindWrite)}
		run[1].ID = 1
		modify(&run[1])
		statuses := exchangeRequests(t, n.Accept(RoleHost, "host", func() {}), run)
		require.Equal(t, []wire.Status{wire.StatusOK, wire.StatusDenied}, statuses, expected)
		require.EqualValues(t, 1, n.GetCounters().AcceptedWriteCount, expected)
	}
}

// exchangeRequests returns the statuses by request ID.
func exchangeRequests(t testing.TB, c *Connection, requests []wire.Message) []wire.Status {
	c.Handle(requests)
	commitNode(t, c.node)
	replies, statuses := collectReplies(c), make([]wire.Status, len(requests))
	require.Len(t, replies, len(requests))
	for _, reply := range replies {
		statuses[reply.ID] = reply.Status
	}
	return statuses
}

func TestEachRequestOfABatchGetsItsOwnStatus(t *testing.T) {
	n := newTestNode(t)
	var requests []wire.Message
	var expected []wire.Status
	addRequest := func(kind wire.Kind, startCount uint32, status wire.Status) *wire.Message {
		request, index := newTestRequest(kind), uint64(len(requests))
		request.ID, request.Sequence, request.FirstBlock, request.Epoch = index, 1+index, index, vdisk.NewEpoch(1, startCount)
		requests, expected = append(requests, request), append(expected, status)
		return &requests[index]
	}
	addRequest(wire.KindWrite, 2, wire.StatusOK)
	addRequest(wire.KindWrite, 2, wire.StatusUnavailable).Data.Bytes[0]++
	addRequest(wire.KindRead, 2, wire.StatusOK)
	addRequest(wire.KindZero, 2, wire.StatusOK)
	addRequest(wire.KindWrite, 1, wire.StatusFenced)
	addRequest(wire.KindWrite, 2, wire.StatusOK)
	addRequest(wire.KindWrite, 2, wire.StatusUnavailable).Position = wire.Position{Incarnation: 7, Boot: 99, Log: 1}
	require.Equal(t, expected, exchangeRequests(t, n.Accept(RoleHost, "host", func() {}), requests))

	var storedBlocks []uint64
	for _, extent := range n.engine.ListUnsettled(engine.SegmentKey{Disk: 1}) {
		storedBlocks = append(storedBlocks, extent.FirstBlock)
	}
	require.Equal(t, []uint64{0, 3, 5}, storedBlocks)
}

func TestOnlyMembersMayRepairAndOnlyHostsMayRead(t *testing.T) {
	n := newTestNode(t)
	member, nonMember := n.Accept(RoleStore, "peer", func() {}), n.Accept(RoleStore, "host", func() {})
	require.Equal(t, wire.StatusOK, exchangeRequest(t, member, newTestRequest(wire.KindPullSettled)).Status)
	require.Equal(t, wire.StatusDenied, exchangeRequest(t, nonMember, newTestRequest(wire.KindPullSettled)).Status)
	require.Equal(t, wire.StatusDenied, exchangeRequest(t, nonMember, newTestRequest(wire.KindRead)).Status)
}

func TestControlRepliesGoAheadOfDataAndReadsAheadOfHeldWrites(t *testing.T) {
	n := newTestNode(t)
	c := n.Accept(RoleHost, "host", func() {})
	exchangeRequest(t, c, newTestRequest(wire.KindFence))
	read := newTestRequest(wire.KindRead)
	read.FirstBlock = 1
	c.Handle([]wire.Message{newTestRequest(wire.KindWrite), read, newTestRequest(wire.KindFence)})
	replies := collectReplies(c)
	require.Len(t, replies, 2)
	require.Equal(t, []wire.Kind{wire.KindFence, wire.KindRead}, []wire.Kind{replies[0].Kind, replies[1].Kind})
	require.Positive(t, c.GetQueuedBytes())
	commitNode(t, n)
	require.Len(t, collectReplies(c), 1)
	require.Zero(t, c.GetQueuedBytes())
}

func TestDeferredReadCountsAsQueuedUntilItIsCollected(t *testing.T) {
	var job engine.ReadJob
	config := newTestConfig(newTestEngine(t))
	config.RunReads = func(deferred ...engine.ReadJob) { job = deferred[0] }
	n, err := New(config)
	require.NoError(t, err)
	c := n.Accept(RoleHost, "host", func() {})
	exchangeRequest(t, c, newTestRequest(wire.KindWrite))
	read := newTestRequest(wire.KindRead)
	read.Flags = wire.FlagData
	c.Handle([]wire.Message{read})
	require.Empty(t, collectReplies(c))
	require.Greater(t, c.GetQueuedBytes(), vdisk.BlockBytes)
	job.Run()
	require.Equal(t, vdisk.BlockBytes, collectReplies(c)[0].GetPayloadBytes())
	require.Zero(t, c.GetQueuedBytes())
}

func TestNoWriteLandsBehindAConcurrentFence(t *testing.T) {
	const writerCount, writeCount = 4, 200
	n := newTestNode(t)
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			c := n.Accept(RoleHost, "host", func() {})
			for index := range writeCount {
				write := newTestRequest(wire.KindZero)
				write.FirstBlock = uint64(writer*writeCount + index)
				write.Sequence = write.FirstBlock + 1
				c.Handle([]wire.Message{write})
				n.Tick()
			}
		})
	}
	collect := newTestRequest(wire.KindCollect)
	collect.Epoch++
	for n.GetCounters().AcceptedWriteCount < writeCount/2 {
		commitNode(t, n)
	}
	collected := exchangeRequest(t, n.Accept(RoleHost, "host", func() {}), collect).Body.Ranges
	writers.Wait()
	key := getConfigKey(&testConfig)
	require.Equal(t, collected, n.findSegment(key).describeUnsettled(n.engine.ListUnsettled(key), false).Ranges)
}

func TestGrantListKeepsOneGrantPerHostBootAndTheFenceHolder(t *testing.T) {
	known := []vdisk.Grant{{Number: 1, Host: "fenced"}, {Number: 2, Host: "holder"}, {Number: 3, Host: "a"}, {Number: 4, Host: "a", BootID: 1}}
	added := []vdisk.Grant{{Number: 5, Host: "a"}, known[1]}
	require.Equal(t, []vdisk.Grant{known[1], known[3], added[0]}, mergeGrants(known, added, vdisk.NewEpoch(2, 1)))
}

func TestFullGrantListNamesItsDroppedHostsUntilTheFencePassesThem(t *testing.T) {
	fence := vdisk.NewEpoch(1, 1)
	var all, merged []vdisk.Grant
	for index := range uint32(wire.MaxGrantCount + 10) {
		all = append(all, vdisk.Grant{Disk: 1, Number: index + 1, Host: "host", BootID: uint64(index), Attempt: 1})
		merged = mergeGrants(merged, all[index:], fence)
	}
	unlisted := vdisk.Grant{Disk: 1, Number: 12, Host: "unlisted-0000000000000001-1"}
	require.Equal(t, slices.Concat(all[:1], []vdisk.Grant{unlisted}, all[12:]), merged)
	require.Equal(t, merged, mergeGrants(merged, all[:20], fence), "a peer's older list changes nothing")
	require.Contains(t, mergeGrants(merged, nil, vdisk.NewEpoch(12, 1)), unlisted)
	require.Equal(t, all[12:], mergeGrants(merged, nil, vdisk.NewEpoch(13, 1)))
}

func TestBootFinishesAnInterruptedDrop(t *testing.T) {
	n := newTestNode(t)
	exchangeRequest(t, n.Accept(RoleHost, "host", func() {}), newTestRequest(wire.KindWrite))
	replaced := testConfig
	replaced.Version, replaced.Members[0].Node = 2, "fourth"
	tombstone := metadata{token: vdisk.SignToken(signToken, replaced), phase: phaseDropped}
	_, err := n.engine.SetMetadata(getTombstoneKey(getConfigKey(&replaced)), wire.Marshal(func(c *wire.Coder) { tombstone.serializeFields(c) }))
	require.NoError(t, err)

	n, err = New(newTestConfig(n.engine))
	require.NoError(t, err)
	require.Zero(t, n.engine.GetStatistics().LiveBytes)
	require.Equal(t, wire.StatusStaleConfig, exchangeRequest(t, n.Accept(RoleHost, "host", func() {}), newTestRequest(wire.KindRead)).Status)
}

func FuzzLoadMetadata(f *testing.F) {
	n := newTestNode(f)
	exchangeRequest(f, n.Accept(RoleHost, "host", func() {}), newTestRequest(wire.KindFence))
	f.Add(n.engine.GetNodeMetadata(), n.engine.GetMetadata(getConfigKey(&testConfig)))
	f.Add([]byte{3, 0, 0, 0}, []byte{3, 0, 0, 0})
	f.Fuzz(func(t *testing.T, nodeBlob, segmentBlob []byte) {
		opened := newTestEngine(t)
		_, nodeErr := opened.SetNodeMetadata(nodeBlob)
		_, segmentErr := opened.SetMetadata(getConfigKey(&testConfig), segmentBlob)
		if n, err := New(newTestConfig(opened)); err == nil && nodeErr == nil && segmentErr == nil {
			n.Tick()
			exchangeRequest(t, n.Accept(RoleHost, "host", func() {}), newTestRequest(wire.KindRead))
		}
	})
}

// FuzzHandle checks that every request with valid tokens gets exactly one reply.
func FuzzHandle(f *testing.F) {
	for kind := wire.KindPing; kind <= wire.KindPullUnsettled; kind++ {
		request := newTestRequest(kind)
		request.Context = &wire.Context{}
		_, header, data := new(wire.Encoder).Encode(&request)
		f.Add(byte(kind), slices.Concat(header, data))
	}
	f.Fuzz(func(t *testing.T, kind byte, payload []byte) {
		var request wire.Message
		if new(wire.Decoder).Decode(kind, payload, &request) != nil || request.IsReply() {
			return
		}
		if request.Context != nil {
			request.Context.Grant, request.Context.Config = testContext.Grant, testContext.Config
		}
		n := newTestNode(t)
		c := n.Accept(RoleHost, "host", func() {})
		exchangeRequest(t, c, newTestRequest(wire.KindWrite))
		if !request.Kind.IsFromHost() {
			c = n.Accept(RoleStore, "peer", func() {})
		}
		require.Equal(t, request.ID, exchangeRequest(t, c, request).ID)
	})
}
