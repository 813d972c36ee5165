package engine

import (
	"iter"
	"maps"
	"slices"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
)

// maxSegmentCount is the number of handles that fit into a pageOwner.
const maxSegmentCount = 1<<64/MaxBlockCount - 1

// entry is one stored version of one block.
type entry struct {
	version  vdisk.Version
	location location
	checksum uint32
	// offset is that of a settled block within its chunk.
	offset uint16
	// isReplacement lets a buffered entry win against data of the same version.
	isReplacement bool
}

func isZeroVersion(version vdisk.Version) bool { return version == vdisk.Version{} }

// pageOwner is the segment handle and the block number of a live page, or zero.
type pageOwner uint64

type segment struct {
	recoveryAllowance recoveryAllowance
	bulkAllowance     bulkAllowance

	key       SegmentKey
	handle    uint32
	isDeleted bool
	metadata  []byte
	watermark vdisk.Version
	// groups holds the settled versions, ordered by index.
	groups    []chunkGroup
	unsettled unsettledSet
	// layers is ordered by cut, and is never modified in place. The chunks of a folding layer before foldedChunkCount are empty.
	layers           []layer
	foldedChunkCount uint64
	// hintID is zero while the segment has no layerHints.
	hintID uint64
	// livePageCount is the number of pages of data.
	livePageCount int
	// hasLostVersions is set once a version has been stored without data.
	hasLostVersions bool
	// A deletion has cleared the chunks before clearedChunkCount, of which
	// unresolvedSetCount still have index pages.
	clearedChunkCount  uint64
	unresolvedSetCount int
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

	hints layerHints

	segments map[SegmentKey]*segment
	// handles[h-1] is the segment with handle h.
	handles     []*segment
	freeHandles []uint32
	// deleted has the deleted segments that still have a handle and may own pages.
	deleted []*segment
	// detached has the entries that zero ranges have replaced, once droppedBlockCount
	// shows that enough were dropped at once since releaseDeletedChunks.
	detached          []detachedEntries
	droppedBlockCount int
	nodes             arena[unsettledNode]

	// mergeQueue has the chunks that have reached minMergeWeight, and queuedWeight is the sum of
	// their weights. resolveQueue has those whose set needs resolution, and rewriteQueue those
	// with a damaged page. A reference whose chunk lacks the matching flag is obsolete.
	mergeQueue, resolveQueue, rewriteQueue []chunkReference
	minMergeWeight, queuedWeight           int
	// foldQueue has the segments that may have a folding layer.
	foldQueue []*segment
	// pagedSlots has the files that a paged entry may refer to.
	pagedSlots slotSet

	// extraReferenceCounts has, for each shared page, the number of its versions beyond the first.
	extraReferenceCounts map[location]int

	// livePageCount counts the pages of data, and indexPageCount the pages of all sets.
	livePageCount, indexPageCount int
	// imageBytes bounds the size of a checkpoint without nodes. memoryBytes is that of the chunks.
	imageBytes, memoryBytes int
	// files is told of every page that loses its entry. It is nil during replay,
	// when the index is incomplete.
	files *fileTable
}

// getCheckpointBytes returns the most that a checkpoint would take now.
func (x *index) getCheckpointBytes() int {
	return nodeRecordBytes + len(x.nodeMetadata) + len(x.pagedSlots) + x.imageBytes + x.nodes.usedCount*(writeRecordBytes+blockReferenceBytes)
}

func (x *index) addLivePages(s *segment, pageCount int) {
	s.livePageCount += pageCount
	x.livePageCount += pageCount
}

// releasePage frees the data, if any, of a version that is no longer stored.
func (x *index) releasePage(s *segment, block uint64, l location) {
	if l.hasPage() && !x.dropExtraReference(l) {
		x.addLivePages(s, -1)
		x.releaseFilePage(s, block, l)
	}
}

func (x *index) releaseFilePage(s *segment, block uint64, l location) {
	if x.files != nil && l.hasPage() {
		x.files.releasePage(l, s.getOwner(block))
	}
}

// releaseStalePage frees the page of a version that was dropped earlier. Compaction may have freed
// it since, and a newer version of the block may be there now. That version cannot be paged yet.
func (x *index) releaseStalePage(s *segment, block uint64, l location) {
	if file, _ := x.files.resolveLocation(l); file != nil && (!file.isTracked() || x.findPageEntry(s, block, l) == nil) {
		x.files.releasePage(l, s.getOwner(block))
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

// iterateSegments yields the segments in the order of their handles, including deleted ones.
func (x *index) iterateSegments() iter.Seq[*segment] {
	return func(yield func(*segment) bool) {
		for _, s := range x.handles {
			if s != nil && !yield(s) {
				return
			}
		}
	}
}

func (x *index) listKeys() []SegmentKey {
	return slices.SortedFunc(maps.Keys(x.segments), SegmentKey.Compare)
}

func (x *index) setMetadata(s *segment, metadata []byte) {
	x.imageBytes += len(metadata) - len(s.metadata)
	s.metadata = slices.Clone(metadata)
}

func matchEveryVersion(vdisk.Version) bool { return true }

// putBlock stores one version of a block with data.
func (x *index) putBlock(s *segment, block uint64, stored entry, isSettled bool) {
	s.hasLostVersions = s.hasLostVersions || stored.location == lostLocation
	if !isSettled {
		x.applyMutations(s, Extent{Version: stored.version, FirstBlock: block, BlockCount: 1})
	}
	if isSettled || !s.watermark.Less(stored.version) {
		x.settleEntry(s, block, stored, true)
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
		x.putSettledZero(x.selectLayer(s, extent), extent)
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

// findPageEntry returns the entry in memory that block has at location, or nil.
func (x *index) findPageEntry(s *segment, block uint64, location location) *entry {
	c := s.findChunk(block / ChunkBlocks)
	if stored := c.findEntry(getOffset(block)); stored != nil && stored.location == location {
		return stored
	}
	if set := c.getPageSet(); set != nil && getOffset(block) == 0 {
		if pageIndex := slices.IndexFunc(set.pages, func(page entry) bool { return page.location == location }); pageIndex >= 0 {
			return &set.pages[pageIndex]
		}
	}
	for node := range x.iterateVersions(s, block) {
		if node.location == location {
			return &node.entry
		}
	}
	return nil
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
