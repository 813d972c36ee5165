package storetest_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
	"drainless/internal/testing/knownissue"
)

// Node 0 is wiped, and later returns with a copy of its first directory, whose rollback only an old state of the host shows.
func TestOldPositionKeepsAVoterThatWasRebuiltSince(t *testing.T) {
	f := newFixture(t)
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
	f.RunFor(scriptTimeout)
	require.Equal(t, incarnation, f.Nodes[0].GetIncarnation())
	require.True(t, f.isVoting(0))
	require.Equal(t, value(2), f.getStored(0, 0))

	f.Nodes[1].Crash()
	f.startAndRead(restoredState)
	f.RunFor(scriptTimeout)
	var violation error
	if f.hasDetectedRollback(0) {
		violation = errors.New("the rebuilt voter has taken a new incarnation, which leaves no quorum")
	}
	knownissue.ExpectFailure(t, "restore-discards-rebuilt-voter", violation)
}
