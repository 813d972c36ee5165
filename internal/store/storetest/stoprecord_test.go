package storetest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

func TestOrderlyRestartsBesideADeadVoterNeedNoExactPosition(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	o.host.Crash()
	f.Nodes[2].Crash()
	for _, index := range []int{0, 1, 0} {
		f.RunFor(quietPeriod)
		f.Nodes[index].Stop()
		f.Nodes[index].Start()
		f.RunFor(2 * time.Second)
	}
	_, read := f.startAndRead(nil)
	f.waitFor(read)
	require.Equal(t, []value{1}, parseBlocks(read))
}

// The copy has the stop record, and node 2 has missed the write that it lacks.
func TestCopyOfAStoppedDirectoryWaitsForTheAbsentVoter(t *testing.T) {
	for name, hideSuccessor := range map[string]func(*fixture){
		"from the peer":       func(f *fixture) { f.Network.Isolate("store-2") },
		"from the controller": func(f *fixture) { f.Authority.SetDown(true) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			o := f.coldStart("a")
			f.write(o, 0, 1)
			f.RunFor(20 * time.Second)
			f.Nodes[0].Stop()
			snapshot := f.Nodes[0].FileSystem.Clone()
			f.Authority.SetIgnoresHeartbeats(true)
			hideSuccessor(f)
			f.hold(func(packet *storetest.Packet) bool {
				return packet.From == "store-0" && packet.Message.Kind == wire.KindWitness && !packet.Message.IsReply() && packet.Message.Position.Boot != 0
			})
			f.Nodes[0].Start()
			f.RunFor(2 * time.Second)
			f.hold(f.selectRequests("a", []int{2}))
			f.write(o, 0, 2)
			o.host.Crash()
			f.Nodes[1].Crash()
			f.Nodes[0].RollBack(snapshot)
			f.releaseAll()
			f.Network.Heal()
			f.Authority.SetDown(false)
			f.Nodes[0].Start()
			o, read := f.startAndRead(nil)
			f.RunFor(scriptTimeout)
			f.requirePending(read)
			f.Nodes[1].Start()
			f.requireLastWriteSurvives(o, read)
		})
	}
}
