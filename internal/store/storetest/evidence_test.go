package storetest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

func (f *fixture) listIncarnations() (incarnations []uint64) {
	for _, node := range f.Nodes {
		incarnations = append(incarnations, node.Engine.GetNodeState().Incarnation)
	}
	return incarnations
}

// startOnOtherDisk returns the owner of a new disk on the same nodes.
func (f *fixture) startOnOtherDisk(host string) *owner {
	f.t.Helper()
	defer func(disk *storetest.Disk) { f.disk = disk }(f.disk)
	f.disk = f.Authority.CreateDisk(16, 16)
	o := f.coldStart(host)
	f.write(o, 0, 7)
	f.RunFor(quietPeriod)
	return o
}

// requireFalsePositionsAreRefused restarts the nodes, and lets modify change the
// requests of a host that has its own disk.
func (f *fixture) requireFalsePositionsAreRefused(honest *owner, modify func(*wire.Message)) {
	f.t.Helper()
	faulty := f.startOnOtherDisk("faulty")
	incarnations := f.listIncarnations()
	f.observe = func(packet *storetest.Packet) {
		if packet.From == "faulty" {
			modify(&packet.Message)
		}
	}
	for index := range f.Nodes {
		f.restartNode(index)
	}
	write, read := f.submit(faulty, newWrite(1, 1, 8)), f.submit(faulty, newRead(0, 1))
	f.RunFor(4 * quietPeriod)
	require.Equal(f.t, incarnations, f.listIncarnations())
	f.requirePending(write)
	f.requirePending(read)
	f.write(honest, 0, 3)
	f.requireEveryPairReads(honest, 0, 3)
}

func raiseLogPosition(request *wire.Message) { request.Position.Log += 1 << 40 }

func TestFalsePositionOfAHostStopsOnlyItsOwnDisk(t *testing.T) {
	for name, modify := range map[string]func(*wire.Message){
		"a later log position": raiseLogPosition,
		"an unknown boot":      func(request *wire.Message) { request.Position.Boot += 5 << 32 },
		"no tag": func(request *wire.Message) {
			if raiseLogPosition(request); !request.Kind.IsWrite() {
				request.SetPosition(request.Position, 0)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.requireFalsePositionsAreRefused(f.coldStart("a"), modify)
		})
	}
}

func TestProofOfARollbackIsNotValidForTheNextIncarnation(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.rollBackAfterWrite(o, false)
	fences := f.recordPackets(f.selectRequests("a", []int{1}, wire.KindFence))
	f.Nodes[1].Start()
	f.waitUntil(func() bool { return len(*fences) > 0 })
	proof := (*fences)[0].Message
	require.NotZero(t, proof.GetPositionTag())
	f.releaseAll()
	f.waitForRebuild()

	incarnations := f.listIncarnations()
	require.NotEqual(t, proof.Position.Incarnation, incarnations[1])
	proof.Position.Incarnation = incarnations[1]
	f.observe = func(packet *storetest.Packet) {
		if f.selectRequests("a", []int{1}, wire.KindFence)(packet) {
			packet.Message.SetPosition(proof.Position, proof.GetPositionTag())
		}
	}
	f.handOff(o, "a")
	f.RunFor(quietPeriod)
	require.Equal(t, incarnations, f.listIncarnations())
}

func TestFalsePositionOfAPeerCausesNoRebuild(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.RunFor(quietPeriod)
	incarnations := f.listIncarnations()
	f.observe = func(packet *storetest.Packet) {
		if packet.From == "store-2" && packet.Message.Kind == wire.KindWitness && packet.Message.IsReply() {
			raiseLogPosition(&packet.Message)
		}
	}
	f.restartNode(0)
	f.restartNode(1)
	f.RunFor(4 * quietPeriod)
	require.Equal(t, incarnations, f.listIncarnations())
	f.write(o, 0, 2)
	f.requireEveryPairReads(o, 0, 2)
}
