package storetest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/replica"
)

func TestNodeRefusesTheDeletionOfAReplacedLeaderAfterARestart(t *testing.T) {
	f := newFixture(t)
	f.write(f.coldStart("a"), 0, 1)
	f.Nodes[0].ApplyCommand(&nodepb.StoreCommand{Term: 8})
	f.RunFor(quietPeriod)
	f.restartNode(0)

	session, hello := f.Nodes[0].Replica.OpenSession()
	require.EqualValues(t, 8, hello.HighestTerm)
	deletion := &nodepb.StoreCommand{Term: 7, Body: &nodepb.StoreCommand_Delete{Delete: &nodepb.DeleteDisks{DiskIds: []uint64{uint64(f.disk.ID)}}}}
	require.ErrorIs(t, session.ApplyCommand(deletion), replica.ErrStaleTerm)
	require.Equal(t, value(1), f.getStored(0, 0))
	deletion.Term = 8
	require.NoError(t, session.ApplyCommand(deletion))
	require.Zero(t, f.getStored(0, 0))
}
