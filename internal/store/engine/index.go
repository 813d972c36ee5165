package engine

import (
	"iter"
	"maps"
	"math"
	"slices"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
)

// maxSegmentCount is the number of handles that fit into a pageOwner.
const maxSegmentCount = 1<<64/MaxBlockCount - 1

// entry is one stored version of one block.
type entry struct {
	version  vdisk.Version
	checksum uint32
	location location
}

func isZeroVersion(version vdisk.Version) bool { return version == vdisk.Version{} }

// pageOwner is the segment handle and the block number of a live page, or zero.
type pageOwner uint64

type segment struct {
	recoveryAllowance recoveryAllowance

	key       SegmentKey
	handle    uint32
	isDeleted bool
	metadata  []byte
	watermark vdisk.Version
	// chunks holds the settled versions, ordered by index.
	chunks    []chunk
	unsettled unsettledSet
	// lastPosition is that of the latest mutation, and statePosition that of the
	// latest one that can change a read without storing a page.
	lastPosition, statePosition Position
}

func (s *segment) getOwner(block uint64) pageOwner {
	return pageOwner(uint64(s.handle)*MaxBlockCount + block)
}

// index is the state that the log's records describe. Live mutations and
// recovery change it through the same methods.
type index struct {
	// replayed is nil except during recovery, from the start of a checkpoint on.
	replayed *replayedCheckpoint
	// completeStart is where the latest complete checkpoint that recovery has read starts.
	completeStart logCursor
	// highestBeforeLoss is nil except during recovery, after a lost commit. It has
	// the highest unsettled version that each segment had before that commit.
	highestBeforeLoss map[*segment]vdisk.Version

	incarnation, bootCount uint64
	nodeMetadata           []byte
	// scrubCursor is where the scrub continues after a restart. It is zero between passes.
	scrubCursor blockAddress

	segments map[SegmentKey]*segment
	// handles[h-1] is the segment with handle h.
	handles     []*segment
	freeHandles []uint32
	// deleted has the deleted segments that still have a handle and may own pages.
	deleted []*segment
	// detached has the entries that zero ranges have replaced, once droppedBlockCount
	// shows that enough were dropped at once since releaseDeletedChunks.
	detached          []chunk
	droppedBlockCount int
	leaves            arena[leaf]
	nodes             arena[unsettledNode]
	// imageBytes is the size of a checkpoint, without leaves and nodes.
	imageBytes int
	// files is told of every page that loses its entry. It is nil during replay,
	// when the index is incomplete.
	files *fileTable
}

// getCheckpointBytes returns the size that a checkpoint would have now.
func (x *index) getCheckpointBytes() int {
	return nodeRecordBytes + len(x.nodeMetadata) + x.imageBytes +
		x.leaves.usedCount*leafImageBytes + x.nodes.usedCount*(writeRecordBytes+blockReferenceBytes)
}

func (x *index) releasePage(location location) {
	if x.files != nil && location.hasPage() {
		x.files.releasePage(location)
	}
}

func (x *index) ensureSegment(key SegmentKey) *segment {
	if s := x.segments[key]; s != nil {
		return s
	}
	s := &segment{key: key}
	if last := len(x.freeHandles) - 1; last >= 0 {
		s.handle, x.freeHandles = x.freeHandles[last], x.freeHandles[:last]
		x.handles[s.handle-1] = s
	} else {
		x.handles = append(x.handles, s)
		s.handle = uint32(len(x.handles))
	}
	x.segments[key] = s
	x.imageBytes += segmentImageBytes
	return s
}

func (x *index) resolveOwner(owner pageOwner) (*segment, uint64) {
	return x.handles[owner/MaxBlockCount-1], uint64(owner % MaxBlockCount)
}

func (x *index) listKeys() []SegmentKey {
	return slices.SortedFunc(maps.Keys(x.segments), SegmentKey.Compare)
}

func (x *index) setMetadata(s *segment, metadata []byte) {
	x.imageBytes += len(metadata) - len(s.metadata)
	s.metadata = slices.Clone(metadata)
}

// deleteSegment leaves the chunks to releaseDeletedChunks, except during replay.
func (x *index) deleteSegment(s *segment) {
	x.dropUnsettled(s, matchEveryVersion)
	x.imageBytes -= segmentImageBytes + len(s.metadata)
	delete(x.segments, s.key)
	s.isDeleted, x.deleted = true, append(x.deleted, s)
	if x.files == nil {
		x.releaseDeletedChunks(math.MaxInt)
	}
}

// releaseDeletedChunks frees detached chunks and those of deleted segments, up to
// about maxBlockCount entries. It reports whether there were any.
func (x *index) releaseDeletedChunks(maxBlockCount int) bool {
	x.droppedBlockCount = 0
	blockCount := 0
	// These go first, because their pages name handles that a deletion frees.
	for last := len(x.detached) - 1; last >= 0 && blockCount < maxBlockCount; last-- {
		blockCount += 1 + x.detached[last].countLeafBlocks()
		x.resetChunk(&x.detached[last], vdisk.Version{})
		x.detached = x.detached[:last]
	}
	for ; len(x.deleted) > 0 && blockCount < maxBlockCount; blockCount++ {
		s := x.deleted[0]
		if last := len(s.chunks) - 1; last >= 0 {
			blockCount += s.chunks[last].countLeafBlocks()
			x.resetChunk(&s.chunks[last], vdisk.Version{})
			x.imageBytes -= chunkImageBytes
			s.chunks = s.chunks[:last]
			continue
		}
		x.handles[s.handle-1] = nil
		x.freeHandles = append(x.freeHandles, s.handle)
		x.deleted[0], x.deleted = nil, x.deleted[1:]
	}
	return blockCount > 0
}

func matchEveryVersion(vdisk.Version) bool { return true }

// putBlock stores one version of a block with data.
func (x *index) putBlock(s *segment, block uint64, stored entry, isSettled bool) {
	if !isSettled {
		x.applyMutations(s, Extent{Version: stored.version, FirstBlock: block, BlockCount: 1})
	}
	if isSettled || !s.watermark.Less(stored.version) {
		x.putSettled(s, block, stored, true)
	} else {
		x.putUnsettled(s, block, stored)
	}
}

// putZero stores a zero range.
func (x *index) putZero(s *segment, extent Extent, isSettled bool) {
	if !isSettled {
		x.applyMutations(s, extent)
	}
	if isSettled || !s.watermark.Less(extent.Version) {
		x.putSettledZero(s, extent)
	} else {
		x.putUnsettledZero(s, extent)
	}
}

// applyMutations implements the deliberate defects that erase other versions of
// the blocks of an arriving write.
func (x *index) applyMutations(s *segment, arriving Extent) {
	var isErased func(vdisk.Version) bool
	switch {
	case testhook.IsMutated(testhook.DropVersions):
		isErased = func(version vdisk.Version) bool { return arriving.Version.Less(version) }
	case testhook.IsMutated(testhook.DropPreviousData):
		isErased = func(version vdisk.Version) bool { return version.Less(arriving.Version) }
	default:
		return
	}
	for block := arriving.FirstBlock; block < arriving.getEnd(); block++ {
		x.eraseUnsettled(s, block, isErased)
		x.eraseSettled(s, block, isErased)
	}
}

// findPageEntry returns the entry of block whose data is at location, or nil.
func (x *index) findPageEntry(s *segment, block uint64, location location) *entry {
	if stored := x.findEntry(s.findChunk(block/ChunkBlocks), block); stored != nil && stored.location == location {
		return stored
	}
	for node := range x.iterateVersions(s, block) {
		if node.location == location {
			return &node.entry
		}
	}
	return nil
}

// iterateEntries yields every stored version of a segment, with its block.
func (x *index) iterateEntries(s *segment) iter.Seq2[uint64, *entry] {
	return func(yield func(uint64, *entry) bool) {
		for i := range s.chunks {
			for block, stored := range x.iterateChunk(&s.chunks[i]) {
				if !yield(block, stored) {
					return
				}
			}
		}
		for _, reference := range s.unsettled.order {
			if node := x.nodes.get(reference); !yield(node.block, &node.entry) {
				return
			}
		}
	}
}

func (e Extent) getEnd() uint64 { return e.FirstBlock + uint64(e.BlockCount) }

// appendExtent adds next to extents, merged into the last one if it continues it.
func appendExtent(extents []Extent, next Extent) []Extent {
	if len(extents) > 0 {
		last := &extents[len(extents)-1]
		if last.Version == next.Version && last.IsZero == next.IsZero && last.getEnd() == next.FirstBlock &&
			last.BlockCount+next.BlockCount <= getMaxBlockCount(next.IsZero) {
			last.BlockCount += next.BlockCount
			return extents
		}
	}
	return append(extents, next)
}

func getMaxBlockCount(isZero bool) uint32 {
	if isZero {
		return vdisk.MaxZeroBlocks
	}
	return vdisk.MaxDataBlocks
}
