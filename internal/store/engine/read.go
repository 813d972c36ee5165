package engine

import (
	"fmt"
	"iter"
	"slices"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
)

// absentSegment stands in for a segment that does not exist. It is never modified.
var absentSegment segment

func (e *Engine) getSegment(key SegmentKey) *segment {
	if s := e.index.segments[key]; s != nil {
		return s
	}
	return &absentSegment
}

// PendingRead is a read whose versions are chosen and whose data is pinned.
type PendingRead struct {
	// Position must be durable before the result is sure to survive a crash. It
	// covers the returned versions and the segment's metadata, and is usually
	// durable already.
	Position Position

	firstBlock uint64
	blocks     []Block
	data       []byte
	needsIO    bool
	// lookup is nil if memory had every version.
	lookup *pendingLookup
}

// Read is BeginRead with ViewHighest, then Finish.
func (e *Engine) Read(key SegmentKey, firstBlock uint64, blocks []Block, data []byte) Position {
	read := e.BeginRead(key, ViewHighest, firstBlock, blocks, data)
	read.Finish()
	return read.Position
}

// BeginRead fills blocks with the versions of len(blocks) blocks, atomically. It waits
// for index pages that are not cached. data is len(blocks) blocks long, or nil to
// read only versions, in which case Finish is optional.
func (e *Engine) BeginRead(key SegmentKey, view View, firstBlock uint64, blocks []Block, data []byte) PendingRead {
	read := NewPendingRead(firstBlock, blocks, data)
	e.mutex.Lock()
	e.beginRead(e.getSegment(key), view, &read)
	e.mutex.Unlock()
	read.finishLookup()
	read.needsIO = slices.ContainsFunc(blocks, func(block Block) bool { return block.file != nil })
	return read
}

// NewPendingRead returns a read for BeginReads. Its parameters are those of BeginRead.
func NewPendingRead(firstBlock uint64, blocks []Block, data []byte) PendingRead {
	if data != nil && len(data) != len(blocks)*pageBytes {
		panic(fmt.Sprintf("engine: read of %d blocks into %d bytes", len(blocks), len(data)))
	}
	return PendingRead{firstBlock: min(firstBlock, MaxBlockCount), blocks: blocks, data: data}
}

// BeginReads is BeginRead with ViewHighest for each of reads, with one
// acquisition of the engine's mutex and no I/O. The blocks are valid only after Finish.
func (e *Engine) BeginReads(key SegmentKey, reads []*PendingRead) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	s := e.getSegment(key)
	if len(reads) > 1 {
		e.index.prefetchReads(s, reads)
	}
	for _, read := range reads {
		e.beginRead(s, ViewHighest, read)
	}
}

func (e *Engine) beginRead(s *segment, view View, read *PendingRead) {
	if e.selectVersions(s, view, read); read.lookup != nil {
		e.beginLoad(&read.lookup.load)
		read.needsIO = true
	}
	read.Position = max(s.statePosition, e.deletePosition)
	if isPending := e.locatePages(read); isPending || view.isSettledOnly {
		read.Position = max(read.Position, s.lastPosition)
	}
}

func newBlock(stored entry, isSettled bool) Block {
	return Block{Version: stored.version, Checksum: stored.checksum, IsSettled: isSettled, page: uint64(stored.location)}
}

// locatePages sets the state of each block from its location. It copies the
// pages that are still in memory, reports whether there were any, and pins the
// others.
func (e *Engine) locatePages(read *PendingRead) (isPending bool) {
	for i := range read.blocks {
		isPending = e.locatePage(read, i) || isPending
	}
	return isPending
}

func (e *Engine) locatePage(read *PendingRead, position int) (isPending bool) {
	block := &read.blocks[position]
	stored := location(block.page)
	block.page = 0
	if stored == lostLocation {
		block.State = BlockCorrupt
	}
	if !stored.hasPage() {
		return false
	}
	block.State = BlockData
	file, page := e.files.resolveLocation(stored)
	switch isPending = page >= file.durablePageCount; {
	case read.data == nil:
	case isPending:
		copy(getPage(read.data, position), e.log.findPendingPage(file, page))
	default:
		block.file, block.page, read.needsIO = file, uint64(page), true
		file.pinCount.Add(1)
	}
	return isPending
}

// NeedsIO reports whether Finish will read from a file.
func (r PendingRead) NeedsIO() bool { return r.needsIO }

// Finish reads and verifies the data, with no lock and on any goroutine. It must
// be called exactly once. It marks the blocks that fail as BlockCorrupt, and
// fills zero and corrupt blocks with zero bytes.
func (r PendingRead) Finish() {
	if r.finishLookup(); r.data == nil {
		return
	}
	for i := range r.blocks {
		if r.blocks[i].State != BlockData {
			clear(getPage(r.data, i))
		}
	}
	for blocks, data := range r.iterateRuns() {
		readPages(blocks, data)
	}
}

// iterateRuns yields the pinned blocks that are consecutive in one file, with
// their part of the data. Until finishLookup, those are the index pages.
func (r PendingRead) iterateRuns() iter.Seq2[[]Block, []byte] {
	if r.isLookupPending() {
		r = r.lookup.load.read
	}
	return func(yield func([]Block, []byte) bool) {
		for start, end := 0, 1; start < len(r.blocks); start, end = end, end+1 {
			file, page := r.blocks[start].file, r.blocks[start].page
			if file == nil {
				continue
			}
			for end < len(r.blocks) && r.blocks[end].file == file && r.blocks[end].page == page+uint64(end-start) {
				end++
			}
			if !yield(r.blocks[start:end], r.data[start*pageBytes:end*pageBytes]) {
				return
			}
		}
	}
}

// readPages reads, verifies and unpins one run.
func readPages(blocks []Block, data []byte) {
	file := blocks[0].file
	var err error
	if !blocks[0].isLoaded {
		_, err = file.ReadAt(data, int64(blocks[0].page)*pageBytes)
	}
	if err != nil && len(blocks) > 1 {
		for i := range blocks { // One bad sector must not fail its neighbors.
			readPages(blocks[i:i+1], getPage(data, i))
		}
		return
	}
	file.pinCount.Add(-int32(len(blocks)))
	for i := range blocks {
		block := &blocks[i]
		block.file, block.page, block.isLoaded = nil, 0, false
		if err != nil || ComputeChecksum(getPage(data, i)) != block.Checksum {
			testhook.MarkBranch("engine.read-corrupt")
			block.State, block.IsUnreadable = classifyReadFailure(err)
			clear(getPage(data, i))
		}
	}
}

// GetWatermark returns the highest watermark given to Settle.
func (e *Engine) GetWatermark(key SegmentKey) vdisk.Version {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.getSegment(key).watermark
}

// GetMetadata returns the segment's blob, which the caller must not modify.
func (e *Engine) GetMetadata(key SegmentKey) []byte {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.getSegment(key).metadata
}

// GetLiveBytes returns the data of the segment's stored versions.
func (e *Engine) GetLiveBytes(key SegmentKey) uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	s := e.getSegment(key)
	pageCount := s.livePageCount
	for _, l := range s.layers {
		pageCount += l.livePageCount
	}
	return uint64(pageCount) * pageBytes
}

// ListSegments returns the keys in ascending order.
func (e *Engine) ListSegments() []SegmentKey {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.DeleteFunc(e.index.listKeys(), SegmentKey.isLayer)
}

// ListUnsettled returns the unsettled writes, ordered by version, then by block.
func (e *Engine) ListUnsettled(key SegmentKey) []Extent {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.index.listUnsettled(e.getSegment(key))
}

// ListUnsettledPage is ListUnsettled for the versions from cursor to before nextCursor, which is zero if the page has all
// that remain. It exceeds maxBlockCount blocks with data or maxZeroCount zero ranges only if the version cursor does.
func (e *Engine) ListUnsettledPage(key SegmentKey, cursor vdisk.Version, maxBlockCount, maxZeroCount int) (extents []Extent, nextCursor vdisk.Version) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	x, set := &e.index, &e.getSegment(key).unsettled
	nodeCount, zeroCount := x.countBelow(set.order, set.zeros, cursor)
	order, zeros := set.order[nodeCount:], set.zeros[zeroCount:]
	var excessVersions []vdisk.Version
	if len(order) > maxBlockCount {
		excessVersions = append(excessVersions, x.nodes.get(order[maxBlockCount]).version)
	}
	if len(zeros) > maxZeroCount {
		excessVersions = append(excessVersions, zeros[maxZeroCount].Version)
	}
	if len(excessVersions) == 0 {
		return x.listExtents(order, zeros), zeroVersion
	}
	if nextCursor = slices.MinFunc(excessVersions, vdisk.Version.Compare); nextCursor == cursor {
		nextCursor.Sequence++
	}
	nodeCount, zeroCount = x.countBelow(order, zeros, nextCursor)
	return x.listExtents(order[:nodeCount], zeros[:zeroCount]), nextCursor
}

// GetUnsettledCount returns the number of unsettled data blocks and zero ranges.
func (e *Engine) GetUnsettledCount(key SegmentKey) int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	set := &e.getSegment(key).unsettled
	return len(set.order) + len(set.zeros)
}
