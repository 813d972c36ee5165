package storetest_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
	"drainless/internal/testing/knownissue"
)

// rebuildOnReturnedDirectory wipes node 0, and rebuilds it again on a copy of its first directory, whose rollback only the
// returned state of a host shows. Node 1 is then down. A controller renews the incarnation unless a segment still needs it.
func (f *fixture) rebuildOnReturnedDirectory(isIncarnationRenewed bool) []byte {
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.RunFor(20 * time.Second)
	snapshot, incarnation := f.Nodes[0].FileSystem.Clone(), f.Nodes[0].GetIncarnation()
	f.Authority.SetIgnoresHeartbeats(true)
	f.hold(func(packet *storetest.Packet) bool { return packet.Message.Kind == wire.KindWitness })
	f.writeWithout(o, 2, 0, 2)
	restoredState := o.attachment.ExportState()
	o.host.Crash()
	f.Nodes[0].Wipe()
	f.releaseAll()
	f.Nodes[0].Start()
	f.RunFor(scriptTimeout)
	f.Nodes[0].RollBack(snapshot)
	f.Nodes[0].Start()
	f.RunFor(quietPeriod)
	if isIncarnationRenewed {
		f.Nodes[0].ApplyCommand(&nodepb.StoreCommand{Body: &nodepb.StoreCommand_Admit{Admit: &nodepb.AdmitStore{IsRolledBack: true}}})
	}
	f.RunFor(scriptTimeout)
	require.Equal(f.t, isIncarnationRenewed, incarnation != f.Nodes[0].GetIncarnation())
	require.True(f.t, f.isVoting(0))
	require.Equal(f.t, value(2), f.getStored(0, 0))
	f.Nodes[1].Crash()
	return restoredState
}

func TestOldPositionKeepsAVoterThatWasRebuiltUnderANewIncarnation(t *testing.T) {
	f := newFixture(t)
	state := f.rebuildOnReturnedDirectory(true)
	incarnation := f.Nodes[0].GetIncarnation()
	_, read := f.startAndRead(state)
	f.waitFor(read)
	require.Equal(t, []value{2}, parseBlocks(read))
	require.Equal(t, incarnation, f.Nodes[0].GetIncarnation())
}

func TestOldPositionKeepsAVoterThatWasRebuiltUnderItsOldIncarnation(t *testing.T) {
	f := newFixture(t)
	f.startAndRead(f.rebuildOnReturnedDirectory(false))
	f.RunFor(scriptTimeout)
	var violation error
	if f.hasDetectedRollback(0) {
		violation = errors.New("the rebuilt voter has taken a new incarnation, which leaves no quorum")
	}

	// The advised recovery has two of the three voters as seeds, so it loses no write.
	f.Nodes[1].Wipe()
	f.Nodes[1].Start()
	f.RunFor(quietPeriod)
	f.recoverSegment(0b101, 0, 1, 2)
	f.waitForRebuild()
	f.requireEveryPairReads(f.coldStart("c"), 0, 2)
	knownissue.ExpectFailure(t, "restore-discards-rebuilt-voter", violation)
}
