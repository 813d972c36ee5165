package storetest_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/engine"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

// Both durations are virtual time. quietPeriod is long enough for any round trip,
// and shorter than the delay after which replicas compare their blocks.
const (
	scriptTimeout = time.Minute
	quietPeriod   = 500 * time.Millisecond
)

// fixture scripts one disk of a cluster.
type fixture struct {
	*storetest.Cluster
	t        testing.TB
	disk     *storetest.Disk
	finished map[*vdisk.Request]bool
	// holds has the predicates of the packets to hold. observe sees every packet.
	holds   []packetPredicate
	observe func(*storetest.Packet)
}

type packetPredicate = func(*storetest.Packet) bool

func newFixture(t testing.TB) *fixture { return newCustomFixture(t, storetest.Config{}, 16, 16) }

func newCustomFixture(t testing.TB, config storetest.Config, diskBlocks, segmentBlocks uint64) *fixture {
	f := &fixture{Cluster: storetest.New(storetest.NewScheduler(1), config), t: t, finished: map[*vdisk.Request]bool{}}
	f.disk = f.Authority.CreateDisk(diskBlocks, segmentBlocks)
	f.Network.Filter = func(packet *storetest.Packet) storetest.Verdict {
		if f.observe != nil {
			f.observe(packet)
		}
		if slices.ContainsFunc(f.holds, func(isHeld packetPredicate) bool { return isHeld != nil && isHeld(packet) }) {
			return storetest.Hold
		}
		return storetest.Deliver
	}
	return f
}

// hold keeps the selected packets on the wire. stop ends that for new packets.
func (f *fixture) hold(isHeld packetPredicate) (stop func()) {
	index := len(f.holds)
	f.holds = append(f.holds, isHeld)
	return func() { f.holds[index] = nil }
}

func (f *fixture) releaseAll() {
	clear(f.holds)
	f.Network.ReleaseHeld(nil)
}

// selectRequests selects a host's requests to some nodes. No kinds means all kinds.
func (f *fixture) selectRequests(host string, nodeIndexes []int, kinds ...wire.Kind) packetPredicate {
	return func(packet *storetest.Packet) bool {
		isToNode := slices.ContainsFunc(nodeIndexes, func(index int) bool { return f.Nodes[index].Name == packet.To })
		return packet.From == host && isToNode && (len(kinds) == 0 || slices.Contains(kinds, packet.Message.Kind))
	}
}

func isRepair(packet *storetest.Packet) bool { return packet.Message.Kind > wire.KindWitness }

var allNodes = []int{0, 1, 2}

func (f *fixture) waitUntil(isDone func() bool) {
	f.t.Helper()
	require.True(f.t, f.RunUntil(scriptTimeout, isDone), "timeout at %s", f.Now())
}

func (f *fixture) attach(host string) *owner {
	return newOwner(f.Cluster, f.NewHost(host), f.Authority.IssueGrant(f.disk, host), f.disk.Tokens)
}

func (f *fixture) register(o *owner) (result client.Registration, err error) {
	f.t.Helper()
	isDone := false
	o.attachment.Register(func(registration client.Registration, registerErr error) {
		result, err, isDone = registration, registerErr, true
	})
	f.waitUntil(func() bool { return isDone })
	return result, err
}

// prepare returns a new owner whose grant is registered.
func (f *fixture) prepare(host string) *owner {
	f.t.Helper()
	o := f.attach(host)
	_, err := f.register(o)
	require.NoError(f.t, err)
	return o
}

func (f *fixture) startWithoutEndingReplay(o *owner, mode vdisk.StartMode) {
	f.t.Helper()
	var err error
	o.session, err = o.attachment.Start(mode, func(finished []*vdisk.Request) {
		for _, request := range finished {
			require.False(f.t, f.finished[request], "request completed twice")
			f.finished[request] = true
		}
	})
	require.NoError(f.t, err)
}

func (f *fixture) start(o *owner, replay ...*vdisk.Request) {
	f.t.Helper()
	f.startWithoutEndingReplay(o, vdisk.StartReplay)
	o.session.Submit(replay)
	o.session.EndReplay()
}

// coldStart returns a new owner that holds the disk.
func (f *fixture) coldStart(host string) *owner {
	f.t.Helper()
	o := f.prepare(host)
	f.start(o)
	f.waitUntil(o.isHolding)
	return o
}

func (f *fixture) transferState(source, destination *owner) {
	f.t.Helper()
	source.session.Stop()
	require.NoError(f.t, destination.attachment.ImportState(source.attachment.ExportState()))
}

// handOff returns the destination once its replay has completed.
func (f *fixture) handOff(source *owner, host string, replay ...*vdisk.Request) *owner {
	f.t.Helper()
	destination := f.prepare(host)
	f.transferState(source, destination)
	f.start(destination, replay...)
	f.waitFor(replay...)
	f.waitUntil(destination.isHolding)
	return destination
}

func (f *fixture) submit(o *owner, request *vdisk.Request) *vdisk.Request {
	o.session.Submit([]*vdisk.Request{request})
	return request
}

func (f *fixture) waitFor(requests ...*vdisk.Request) {
	f.t.Helper()
	for _, request := range requests {
		f.waitUntil(func() bool { return f.finished[request] })
		require.NoError(f.t, request.Err)
	}
}

func (f *fixture) requirePending(request *vdisk.Request) {
	f.t.Helper()
	f.RunFor(quietPeriod)
	require.False(f.t, f.finished[request])
}

func (f *fixture) write(o *owner, block uint64, content value) {
	f.t.Helper()
	f.waitFor(f.submit(o, newWrite(block, 1, content)))
}

// writeWithout completes a write that one node never receives.
func (f *fixture) writeWithout(o *owner, nodeIndex int, block uint64, content value) {
	f.t.Helper()
	defer f.hold(f.selectRequests(o.host.Name, []int{nodeIndex}, wire.KindWrite, wire.KindZero))()
	f.write(o, block, content)
}

func (f *fixture) read(o *owner, firstBlock uint64, blockCount int) []value {
	f.t.Helper()
	request := f.submit(o, newRead(firstBlock, blockCount))
	f.waitFor(request)
	return parseBlocks(request)
}

func (f *fixture) readWithout(o *owner, nodeIndex int, firstBlock uint64, blockCount int) []value {
	f.t.Helper()
	defer f.hold(f.selectRequests(o.host.Name, []int{nodeIndex}, wire.KindRead))()
	return f.read(o, firstBlock, blockCount)
}

func (f *fixture) requireEveryPairReads(o *owner, firstBlock uint64, expected ...value) {
	f.t.Helper()
	for index, node := range f.Nodes {
		require.Equal(f.t, expected, f.readWithout(o, index, firstBlock, len(expected)), "without %s", node.Name)
	}
}

// readStored reads a block of the first segment from one node's engine.
func (f *fixture) readStored(nodeIndex int, view engine.View, block uint64) (value, engine.BlockState) {
	request := newWrite(0, 1, 1)
	blocks := make([]engine.Block, 1)
	f.Nodes[nodeIndex].Engine.BeginRead(f.disk.GetKey(0), view, block, blocks, request.Data.Bytes).Finish()
	return parseBlocks(request)[0], blocks[0].State
}

func (f *fixture) getStored(nodeIndex int, block uint64) value {
	content, _ := f.readStored(nodeIndex, engine.ViewHighest, block)
	return content
}

func (f *fixture) getUnsettledCount(nodeIndex int) int {
	return f.Nodes[nodeIndex].Engine.GetUnsettledCount(f.disk.GetKey(0))
}

func (f *fixture) restartNode(nodeIndex int) {
	f.Nodes[nodeIndex].Crash()
	f.Nodes[nodeIndex].Start()
}

// recordPackets returns the list to which the selected packets are added from now on.
func (f *fixture) recordPackets(isSelected packetPredicate) *[]storetest.Packet {
	var packets []storetest.Packet
	f.observe = func(packet *storetest.Packet) {
		if isSelected(packet) {
			packets = append(packets, *packet)
		}
	}
	return &packets
}
