package storetest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/storetest"
)

// beginRemoval replaces node 2 with node 3, whose rebuild is held. Block 0 is only
// on the nodes 0 and 2, and block 1 only on the nodes 0 and 1.
func beginRemoval(t *testing.T) (*fixture, *owner, vdisk.Member) {
	f := newCustomFixture(t, storetest.Config{NodeCount: 4}, 16, 16)
	o := f.coldStart("a")
	f.hold(isRepair)
	f.writeWithout(o, 1, 0, 1)
	retired := f.disk.Configs[0].Members[2]
	f.Authority.ReplaceMember(f.disk, 0, 2, f.Nodes[3])
	f.RunFor(quietPeriod)
	f.write(o, 1, 2)
	return f, o, retired
}

// resumeRepair releases no held write.
func (f *fixture) resumeRepair() {
	clear(f.holds)
	f.Network.ReleaseHeld(isRepair)
}

func TestDiskLossDuringARemovalLosesNothing(t *testing.T) {
	for _, isPeerReplaced := range []bool{false, true} {
		f, o, retired := beginRemoval(t)
		f.Nodes[0].Wipe()
		if isPeerReplaced {
			f.Nodes[0].Start()
		}
		f.resumeRepair()
		read := f.submit(o, newRead(0, 2))
		f.requirePending(read)

		f.Authority.NameRetiredSource(f.disk, 0, retired, 2)
		f.waitFor(read)
		require.Equal(t, []value{1, 2}, parseBlocks(read))
		f.Nodes[0].Start()
		f.RunFor(quietPeriod)
		f.waitForRebuild()
		f.requireEveryPairReads(o, 0, 1, 2)
	}
}

func TestRetiredMemberIsNoSourceAfterASecondFault(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture, *owner){
		"the retired member is wiped": func(f *fixture, _ *owner) { f.wipeNode(2) },
		"the other peer is down":      func(f *fixture, _ *owner) { f.Nodes[1].Crash() },
		"the successor votes and is wiped": func(f *fixture, o *owner) {
			f.Authority.SetDown(true)
			f.resumeRepair()
			f.waitUntil(func() bool { return f.isVoting(3) })
			f.writeWithout(o, 1, 0, 3)
			f.wipeNode(3)
			f.Authority.SetDown(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, o, retired := beginRemoval(t)
			injectFault(f, o)
			f.Nodes[0].Wipe()
			f.resumeRepair()
			f.Authority.NameRetiredSource(f.disk, 0, retired, 2)
			read := f.submit(o, newRead(0, 2))
			f.RunFor(scriptTimeout)
			f.requirePending(read)
			require.False(t, f.isVoting(3))
		})
	}
}
