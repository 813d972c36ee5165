package pages

import "sync/atomic"

// windowQueue divides memory among the writers of one Send, in whole huge pages. Its
// windows shrink with the remaining work, so that the writers finish together.
type windowQueue struct {
	channelCount int64
	nextPage     atomic.Uint64
	// remainingCount of the pages that were dirty at the start have not been collected.
	remainingCount atomic.Int64
}

func newWindowQueue(dirtyPageCount uint64, channelCount int) *windowQueue {
	q := &windowQueue{channelCount: int64(channelCount)}
	q.remainingCount.Store(int64(dirtyPageCount))
	return q
}

// claimWindow may return a window beyond the end of memory.
func (q *windowQueue) claimWindow() (firstPage, pageCount uint64) {
	pageCount = windowPages
	if q.channelCount > 1 {
		shareCount := q.remainingCount.Load() / (2 * q.channelCount)
		pageCount = uint64(min(max(1, shareCount/pagesPerHugePage)*pagesPerHugePage, windowPages))
	}
	return q.nextPage.Add(pageCount) - pageCount, pageCount
}

func (q *windowQueue) countCollectedPages(pageCount int) { q.remainingCount.Add(-int64(pageCount)) }
