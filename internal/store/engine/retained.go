package engine

import (
	"math/bits"
	"time"

	"drainless/internal/rpc/vdisk"
)

// RetainedSpace is the data that a segment stores only for its cuts.
type RetainedSpace struct {
	// ExclusiveBytes has, for each cut, what its deletion alone would free.
	ExclusiveBytes map[vdisk.SnapshotID]uint64
	// TotalBytes is what the deletion of all cuts would free.
	TotalBytes uint64
	// ChunkCount is the number of chunk records and of layers of groups that the measurement has visited.
	ChunkCount int
}

const (
	// measurementPause lets a woken waiter take the engine's mutex, which a measurement would otherwise take again first.
	measurementPause = 50 * time.Microsecond
	// pausedChunkCount records, about 1 ms of work, also cause a pause: a daemon with one processor reads no socket meanwhile.
	pausedChunkCount = 2048
)

// MeasureRetainedSpace reads no index page, and holds the engine's mutex for DigestFanout chunks at a time.
func (e *Engine) MeasureRetainedSpace(key SegmentKey) RetainedSpace {
	space := RetainedSpace{ExclusiveBytes: map[vdisk.SnapshotID]uint64{}}
	covers, nextPauseCount := new(layerCovers), pausedChunkCount
	for firstChunk := uint64(0); firstChunk < maxChunkCount; {
		e.mutex.Lock()
		firstChunk = space.addGroup(e.getSegment(key), firstChunk, covers)
		hasSleepers := e.mutex.sleeperCount.Load() > 0
		if e.mutex.Unlock(); hasSleepers || space.ChunkCount >= nextPauseCount {
			nextPauseCount = space.ChunkCount + pausedChunkCount
			time.Sleep(measurementPause)
		}
	}
	return space
}

// chunkCover has the blocks of a chunk that have a version above the current layer:
// in any layer, in the next one, and in those that are folded into it.
type chunkCover struct{ any, next, folding blockMask }

type layerCovers [DigestFanout]chunkCover

// addGroup adds the DigestFanout chunks from firstChunk on, and returns the first chunk of the next group that has a layer.
func (r *RetainedSpace) addGroup(s *segment, firstChunk uint64, covers *layerCovers) (nextChunk uint64) {
	nextChunk, r.ChunkCount = maxChunkCount, r.ChunkCount+len(s.layers)
	// used has the elements of covers that belong to this group.
	var used blockMask
	var snapshot vdisk.SnapshotID
	for position := len(s.layers) - 1; position >= -1; position-- {
		l := s.getLayer(position)
		for c := range l.iterateChunks(firstChunk, firstChunk+DigestFanout) {
			r.ChunkCount++
			data, covered := c.getMasks()
			for index := uint64(c.index); index < c.getEnd(); index++ {
				element := uint16(index % DigestFanout)
				cover := &covers[element]
				if !used.hasOffset(element) {
					used.addOffset(element)
					*cover = chunkCover{}
				}
				for i, word := range data {
					r.TotalBytes += pageBytes * uint64(bits.OnesCount64(word&cover.any[i]))
					if shadowed := word & cover.next[i] &^ cover.folding[i]; shadowed != 0 {
						r.ExclusiveBytes[snapshot] += pageBytes * uint64(bits.OnesCount64(shadowed))
					}
					cover.any[i] |= covered[i]
					cover.folding[i] |= covered[i]
				}
			}
		}
		if position < 0 {
			break
		}
		if c := l.findNextChunk(firstChunk + DigestFanout); c != nil {
			nextChunk = min(nextChunk, uint64(c.index)/DigestFanout*DigestFanout)
		}
		if !s.layers[position].isFolding() {
			snapshot = s.layers[position].cut.Snapshot
			for element := range used.iterateOffsets() {
				cover := &covers[element]
				cover.next, cover.folding = cover.folding, blockMask{}
			}
		}
	}
	return nextChunk
}

// getMasks returns the blocks of the chunk that have an entry, and those that have any version.
func (c *chunk) getMasks() (data, covered blockMask) {
	if c.detail != nil {
		data = c.getEntryMask()
	}
	if covered = data; c.getPageSet() != nil {
		covered.addMask(&c.detail.paged.current)
	}
	for _, run := range c.listRuns() {
		for offset := run.start; offset < run.end; offset++ {
			covered.addOffset(offset)
		}
	}
	if !isZeroVersion(c.base) {
		covered = invertUnbuffered(blockMask{}, &blockMask{})
	}
	return data, covered
}
