package pages

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWindowsAreContiguousAndShrinkToOneHugePage(t *testing.T) {
	const dirtyPageCount = 64 * windowPages
	windows := newWindowQueue(dirtyPageCount, 4)
	var pageCounts []uint64
	for endPage := uint64(0); endPage < dirtyPageCount; {
		firstPage, pageCount := windows.claimWindow()
		require.Equal(t, endPage, firstPage)
		require.Zero(t, pageCount%pagesPerHugePage)
		windows.countCollectedPages(int(pageCount))
		endPage, pageCounts = endPage+pageCount, append(pageCounts, pageCount)
	}
	require.EqualValues(t, windowPages, pageCounts[0])
	require.EqualValues(t, pagesPerHugePage, pageCounts[len(pageCounts)-1])
}
