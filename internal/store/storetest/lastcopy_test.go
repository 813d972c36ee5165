package storetest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

// A replay that a forwarded outcome has finished is not repeated after the next handoff.
func TestLearnerIgnoresACorruptVersionThatOnlyOneVoterHas(t *testing.T) {
	for leavingSlot := range vdisk.ReplicaCount {
		f := newMoveFixture(t)
		o := f.coldStart("a")
		f.write(o, 0, 1)
		f.RunFor(quietPeriod)
		o = f.handOff(o, "b")
		f.hold(f.selectRequests("b", []int{1, 2}, wire.KindWrite))
		f.requirePending(f.submit(o, newWrite(0, 1, 1)))
		o = f.handOff(o, "c")
		f.write(o, 1, 2)
		f.corruptStored(0, 1)

		f.startMove(leavingSlot)
		f.finishMove()
		require.Equal(t, []value{1, 2}, f.read(o, 0, 2))
		f.waitForIntactCopy(3, 0, 1)
	}
}

// createSealGapOnTheOnlyIntactCopy leaves node 2 down, with the only intact copy of block 0 and outdated seals.
func createSealGapOnTheOnlyIntactCopy(t *testing.T) (*fixture, *owner) {
	f := newCustomFixture(t, storetest.Config{ConfigureNode: func(config *replica.Config) { config.MaxSealCount = 2 }}, 16, 16)
	o := f.coldStart("a")
	f.hold(isRepair)
	f.resetDevice(o)
	f.writeWithout(o, 1, 0, 99)
	f.Nodes[2].Crash()
	f.corruptStored(0, 99)
	for content := range value(3) {
		f.resetDevice(o)
		f.write(o, 1, content+1)
	}
	return f, o
}

func TestRebuildAfterASealGapRestoresTheOnlyIntactCopy(t *testing.T) {
	f, o := createSealGapOnTheOnlyIntactCopy(t)
	f.Nodes[2].Start()
	f.resumeRepair()
	f.waitUntil(func() bool { return !f.isVoting(2) })
	f.waitForRebuild()
	require.Equal(t, []value{99, 3}, f.read(o, 0, 2))
	for _, index := range allNodes {
		f.waitForIntactCopy(index, 0, 99)
	}
}
