package storetest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/client"
)

func TestRepeatedSnapshotIDGetsNoSecondCut(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.overwriteSnapshot(o)
	f.takeSnapshot(o, 1)
	f.takeSnapshot(o, 2)
	_, err := client.CutDisks(1, o.attachment)
	require.ErrorIs(t, err, client.ErrCutInterrupted)
	f.RunFor(quietPeriod)
	for nodeIndex := range 3 {
		require.Len(t, f.listCuts(nodeIndex), 2)
	}
}
