package storetest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

// TestWriteSurvivesASourceThatForgetsItsMove rolls a source back to before a joint configuration that neither
// the host nor the leaving voter has. Those three then reach only each other, and the host writes.
func TestWriteSurvivesASourceThatForgetsItsMove(t *testing.T) {
	t.Run("without a controller", func(t *testing.T) { require.Equal(t, []value{2}, runSourceThatForgetsItsMove(t, false, false)) })
	t.Run("with one that dies after the admission", func(t *testing.T) { require.Equal(t, []value{2}, runSourceThatForgetsItsMove(t, true, false)) })
}

func TestWriteSurvivesASourceAndAControllerThatForgetAMove(t *testing.T) {
	require.Equal(t, []value{2}, runSourceThatForgetsItsMove(t, true, true))
}

func TestRestoredControllerReplacesOnlyAVoterThatItDoesNotAwait(t *testing.T) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.Network.Isolate("store-0")
	f.Authority.IsRestored = true
	f.Nodes[1].Crash()
	f.Nodes[1].Start()
	write := f.submit(o, newWrite(0, 1, 2))
	f.RunFor(10 * time.Second)
	require.False(t, f.finished[write])
	f.Nodes[1].ConfirmConfigurations("store-0", "store-3")
	f.RunFor(10 * time.Second)
	require.False(t, f.finished[write])
	stall, _ := o.attachment.GetStall()
	require.Contains(t, stall.Detail, "`store confirm-down store-0`")
	f.Nodes[1].ConfirmConfigurations("store-3")
	f.waitFor(write)
}

// runSourceThatForgetsItsMove returns the read of the written block. With isRestored, the admission lacks the joint configuration.
func runSourceThatForgetsItsMove(t *testing.T, isAdmitted, isRestored bool) []value {
	f := newMoveFixture(t)
	initialConfig := f.disk.Configs[0]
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
	f.Authority.SetIgnoresHeartbeats(isAdmitted)
	f.Authority.SetDown(!isAdmitted)
	jointConfig := f.disk.Configs[0]
	if isRestored {
		f.disk.Configs[0], f.Authority.IsRestored = initialConfig, true
	}
	if f.Nodes[1].Start(); isRestored {
		f.Nodes[1].ConfirmConfigurations("store-0", "store-3")
	}
	f.Authority.SetDown(true)
	f.disk.Configs[0] = jointConfig
	write := f.submit(o, newWrite(0, 1, 2))
	f.RunUntil(scriptTimeout, func() bool { return f.finished[write] })

	f.Network.Heal()
	f.releaseAll()
	f.Authority.IsPromotionPaused = false
	f.Authority.SetDown(false)
	f.waitUntil(func() bool { return f.disk.Configs[0].Version > 2 })
	require.NoError(t, o.attachment.UpdateSegments(f.disk.Tokens))
	f.waitFor(write)
	return f.readWithout(o, 1, 0, 1)
}
