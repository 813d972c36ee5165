package storetest_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
	"drainless/internal/testing/knownissue"
)

// TestWriteSurvivesASourceThatForgetsItsMove rolls a source back to before a joint configuration that neither
// the host nor the leaving voter has. Those three then reach only each other, and complete a write.
func TestWriteSurvivesASourceThatForgetsItsMove(t *testing.T) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.RunFor(20 * time.Second)
	snapshot := f.Nodes[1].FileSystem.Clone()
	f.Authority.SetDown(true)
	f.hold(func(packet *storetest.Packet) bool {
		return packet.To == "store-2" && (packet.Message.ConfigVersion > 1 || packet.Message.Kind == wire.KindWitness && packet.Message.Position.Boot>>32 == 1)
	})
	f.startMove(2)
	require.NoError(t, f.Nodes[3].Replica.InstallSegment(f.disk.Tokens[0]))
	f.Nodes[3].ScheduleTick()
	f.waitForCopy()

	f.Network.Isolate("store-0")
	f.Network.Isolate("store-3")
	f.Nodes[1].RollBack(snapshot)
	f.Nodes[1].Start()
	write := f.submit(o, newWrite(0, 1, 2))
	var violation error
	if f.RunUntil(scriptTimeout, func() bool { return f.finished[write] }) {
		f.Network.Heal()
		f.releaseAll()
		f.Authority.IsPromotionPaused = false
		f.Authority.SetDown(false)
		f.waitUntil(func() bool { return f.disk.Configs[0].Version > 2 })
		require.NoError(t, o.attachment.UpdateSegments(f.disk.Tokens))
		if content := f.readWithout(o, 1, 0, 1)[0]; content != 2 {
			violation = fmt.Errorf("block 0 has %d after a completed write of 2", content)
		}
	}
	knownissue.ExpectFailure(t, "source-rolled-back-before-joint-version", violation)
}
