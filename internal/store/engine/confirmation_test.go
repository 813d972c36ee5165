package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// TestDamageToASmallLastCommitIsNeverSilent zeroes two or three adjacent pages of
// a commit of one block, right after Commit has returned.
func TestDamageToASmallLastCommitIsNeverSilent(t *testing.T) {
	system := NewMemoryFileSystem()
	e := openEngine(t, system, MinFileBytes)
	writeBlock(t, e, 0, 1)
	header, incarnation := e.log.open[0].getAddress(), e.GetNodeState().Incarnation
	commitLog(t, e)
	for _, pages := range []struct{ offset, count int64 }{{0, 2}, {1, 2}, {0, 3}} {
		damaged := system.Clone()
		file, _, err := damaged.Open(formatFileName(header.slot))
		require.NoError(t, err)
		_, err = file.WriteAt(make([]byte, pages.count*pageBytes), (int64(header.page)+pages.offset)*pageBytes)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		reopened := openEngine(t, damaged, MinFileBytes)
		if reopened.GetNodeState().Incarnation == incarnation {
			require.Equal(t, newVersion(1, 1), readVersion(reopened, 0), "damaged pages: %+v", pages)
		}
	}
}
