package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
)

func newVersion(epoch, sequence uint64) vdisk.Version {
	return vdisk.Version{Epoch: vdisk.Epoch(epoch), Sequence: sequence}
}

// fillBlock writes contents that identify the segment, the block and the version.
func fillBlock(page []byte, key SegmentKey, block uint64, version vdisk.Version) {
	for i, value := range []uint64{uint64(key.Disk), uint64(key.Index &^ RetiredIndexBit), block, uint64(version.Epoch), version.Sequence} {
		binary.LittleEndian.PutUint64(page[8*i:], value+1)
	}
	for filledBytes := 40; filledBytes < pageBytes; filledBytes *= 2 {
		copy(page[filledBytes:], page[:filledBytes])
	}
}

func newBlockData(key SegmentKey, block uint64, version vdisk.Version) []byte {
	page := make([]byte, pageBytes)
	fillBlock(page, key, block, version)
	return page
}

func newWrite(key SegmentKey, extent Extent) Write {
	write := Write{Version: extent.Version, FirstBlock: extent.FirstBlock, BlockCount: extent.BlockCount}
	if extent.IsZero {
		return write
	}
	write.Data = make([]byte, int(extent.BlockCount)*pageBytes)
	for i := range int(extent.BlockCount) {
		fillBlock(getPage(write.Data, i), key, extent.FirstBlock+uint64(i), extent.Version)
		write.Checksums = append(write.Checksums, ComputeChecksum(getPage(write.Data, i)))
	}
	return write
}

func openEngine(t testing.TB, system FileSystem, fileBytes int64) *Engine {
	t.Helper()
	return openWithOptions(t, system, Options{FileBytes: fileBytes})
}

// indexCacheBytes is the default of openWithOptions.
var indexCacheBytes int64

func openWithOptions(t testing.TB, system FileSystem, options Options) *Engine {
	t.Helper()
	options.IndexCacheBytes, options.Random = cmp.Or(options.IndexCacheBytes, indexCacheBytes), rand.New(rand.NewPCG(1, 2)).Uint64
	options.ReplayWorkerCount = 3
	e, err := Open(system, options)
	require.NoError(t, err)
	return e
}

func listSettled(t testing.TB, e *Engine, key SegmentKey, chunkIndex uint32) []Extent {
	t.Helper()
	extents, err := e.ListSettled(key, chunkIndex)
	require.NoError(t, err)
	return extents
}

// runUntilIdle commits and maintains until nothing is left to do.
func runUntilIdle(t testing.TB, e *Engine) {
	t.Helper()
	for range 100_000 {
		_, err := e.Commit()
		require.NoError(t, err)
		hasProgressed, err := e.Maintain()
		require.NoError(t, err)
		if !hasProgressed {
			return
		}
	}
	require.Fail(t, "maintenance does not end")
}

// model is the reference: it keeps every extent in a list and searches them all.
type model map[SegmentKey]*modelSegment

type modelSegment struct {
	settled, unsettled []Extent
	watermark          vdisk.Version
	metadata           []byte
	cuts               []vdisk.Cut
}

func (m model) ensureSegment(key SegmentKey) *modelSegment {
	if m[key] == nil {
		m[key] = &modelSegment{}
	}
	return m[key]
}

func (s *modelSegment) write(extent Extent, isSettled bool) {
	if isSettled || !s.watermark.Less(extent.Version) {
		s.settled = append(s.settled, extent)
	} else {
		s.unsettled = append(s.unsettled, extent)
	}
}

func (s *modelSegment) settle(watermark vdisk.Version) {
	s.watermark = watermark
	unsettled := s.unsettled
	s.unsettled = nil
	for _, extent := range unsettled {
		s.write(extent, false)
	}
}

func (s *modelSegment) discardWrites(low, high vdisk.Version) {
	s.unsettled = slices.DeleteFunc(s.unsettled, func(extent Extent) bool {
		return low.Less(extent.Version) && extent.Version.Less(high)
	})
}

type blockVersion struct {
	block   uint64
	version vdisk.Version
	isZero  bool
}

func findHighest(block uint64, lists ...[]Extent) blockVersion {
	highest := blockVersion{block: block, isZero: true}
	for _, extents := range lists {
		for _, extent := range extents {
			if extent.FirstBlock <= block && block < extent.getEnd() && highest.version.Less(extent.Version) {
				highest.version, highest.isZero = extent.Version, extent.IsZero
			}
		}
	}
	return highest
}

// expandExtents returns the distinct versions that extents give to blocks.
func expandExtents(extents []Extent, blocks []uint64) []blockVersion {
	var versions []blockVersion
	for _, extent := range extents {
		for _, block := range blocks {
			if extent.FirstBlock <= block && block < extent.getEnd() {
				versions = append(versions, blockVersion{block, extent.Version, extent.IsZero})
			}
		}
	}
	slices.SortFunc(versions, func(a, b blockVersion) int {
		return cmp.Or(a.version.Compare(b.version), cmp.Compare(a.block, b.block))
	})
	return slices.Compact(versions)
}

func requireBlock(t testing.TB, e *Engine, key SegmentKey, view View, expected blockVersion) {
	t.Helper()
	var blocks [1]Block
	var data, expectedData [pageBytes]byte
	data[0] = 1
	e.BeginRead(key, view, expected.block, blocks[:], data[:]).Finish()
	expectedState := BlockZero
	if !expected.isZero {
		expectedState = BlockData
		fillBlock(expectedData[:], key, expected.block, expected.version)
	}
	if blocks[0].Version != expected.version || blocks[0].State != expectedState || !bytes.Equal(data[:], expectedData[:]) {
		require.Failf(t, "wrong read", "segment %s, view %+v: got %+v, expected %+v", key, view, blocks[0], expected)
	}
}

// requireModel compares everything that the engine exposes about blocks.
func requireModel(t testing.TB, e *Engine, m model, blocks []uint64) {
	t.Helper()
	require.Equal(t, slices.SortedFunc(maps.Keys(m), SegmentKey.Compare), e.ListSegments())
	for key, s := range m {
		require.Equal(t, s.watermark, e.GetWatermark(key))
		require.Equal(t, string(s.metadata), string(e.GetMetadata(key)))
		unsettled := expandExtents(s.unsettled, blocks)
		require.True(t, slices.Equal(unsettled, expandExtents(e.ListUnsettled(key), blocks)), "unsettled writes of %s", key)
		for _, expected := range unsettled {
			requireBlock(t, e, key, NewVersionView(expected.version), expected)
		}
		if hasRandomCuts {
			requireLayers(t, e, key, s, blocks)
		}
		var listed []Extent
		var groupDigest uint64
		groups := e.ListLevelDigests(key, 1, 0, 1)
		for _, digest := range e.ListDigests(key, 0, 1000) {
			extents := listSettled(t, e, key, digest.Chunk)
			require.Equal(t, computeDigest(extents), digest.Digest)
			listed, groupDigest = append(listed, extents...), groupDigest+digest.getWeighted()
		}
		require.True(t, groupDigest == 0 && len(groups) == 0 || slices.Equal(groups, []ChunkDigest{{0, groupDigest}}), "digests of level 1")
		for _, block := range blocks {
			settled := findHighest(block, s.settled)
			requireBlock(t, e, key, ViewSettled, settled)
			requireBlock(t, e, key, ViewHighest, findHighest(block, s.settled, s.unsettled))
			if actual := findHighest(block, listed); actual != settled && len(e.getSegment(key).layers) == 0 {
				require.Equal(t, settled, actual)
			}
		}
	}
	requireAccounting(t, e)
}

// requireAccounting recomputes the counters that the engine keeps incrementally.
func requireAccounting(t testing.TB, e *Engine) {
	t.Helper()
	require.Zero(t, requireAccountingOfDamagedIndex(t, e), "chunks with unreadable index pages")
}

// requireAccountingOfDamagedIndex takes the page count of an unreadable chunk from its masks, and cannot check the owners of those pages.
func requireAccountingOfDamagedIndex(t testing.TB, e *Engine) (unreadableCount int) {
	t.Helper()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var expected index
	isClaimed := map[location]bool{}
	for s := range e.index.iterateSegments() {
		pageCount := 0
		requireOwner := func(block uint64, l location) {
			file, page := e.files.resolveLocation(l)
			if isClaimed[l] || !file.isInUse || e.hasAllOwners(file) && file.getOwner(page) != s.getOwner(block) {
				require.Failf(t, "wrong page owner", "block %d of %s", block, s.key)
			}
			isClaimed[l] = true
			pageCount++
		}
		e.index.visitUnsettledPages(s, requireOwner)
		for c := range s.iterateChunks(0, maxChunkCount) {
			previousBytes := expected.imageBytes
			expected.addChunkUsage(1)
			expected.addDetailUsage(c.detail, 1)
			unusedBytes := expected.imageBytes - previousBytes - len(appendChunkRecord(nil, recordChunkImage, s.key, c))
			c.visitKnownPages(requireOwner)
			set := c.getPageSet()
			if set == nil {
				require.Zero(t, unusedBytes)
				continue
			}
			maskCount := 2 + int(encodeBool(set.zeros != nil))
			require.InDelta(t, maskCount*maskBytes/2, unusedBytes, float64(maskCount*maskBytes/2))
			pageCount -= len(set.pages) - countLostPages(set.pages)
			if set.current.isEmpty() {
				continue // No block needs these pages, so damage to them is never repaired.
			}
			var load pageLoad
			load.addPages(chunkReference{s, c.index}, set, set.selectEntryPages())
			e.loadPages(&load, PendingRead.Finish)
			if load.sets[0].hasFailed {
				for offset := range set.current.iterateOffsets() {
					pageCount += int(encodeBool(!set.isZero(offset) && set.findMove(offset) == zeroLocation))
				}
				unreadableCount++
				continue
			}
			load.sets[0].visitEntries(&set.current, nil, func(stored entry) {
				require.Equal(t, stored.location == zeroLocation, set.isZero(stored.offset))
				if stored.location != zeroLocation && set.findMove(stored.offset) == zeroLocation {
					require.True(t, e.index.pagedSlots.hasSlot(e.files.getSlot(stored.location)))
					requireOwner(c.getBlock(stored.offset), stored.location)
				}
			})
		}
		for _, detached := range e.index.detached {
			if detached.segment == s {
				pageCount += len(detached.entries) - countLostPages(detached.entries)
			}
		}
		require.Equal(t, pageCount, s.livePageCount)
		if expected.livePageCount += pageCount; !s.isDeleted {
			expected.imageBytes += len(e.index.appendSegmentImage(nil, s)) + getLayerTableBytes(s.layers)
		}
	}
	expected.nodeMetadata, expected.pagedSlots = e.index.nodeMetadata, e.index.pagedSlots
	listCounters := func(x *index) []int {
		return []int{x.livePageCount, x.indexPageCount, x.queuedWeight, x.memoryBytes, x.getCheckpointBytes()}
	}
	require.Equal(t, listCounters(&expected), listCounters(&e.index))
	if len(e.index.detached)+len(e.index.resolveQueue)+unreadableCount == 0 {
		requireNoOtherOwners(t, e, isClaimed)
	}
	return unreadableCount
}

func countLostPages(entries []entry) (lostCount int) {
	for _, stored := range entries {
		lostCount += int(encodeBool(stored.location == lostLocation))
	}
	return lostCount
}

func requireNoOtherOwners(t testing.TB, e *Engine, isClaimed map[location]bool) {
	t.Helper()
	for _, file := range e.files.tracked {
		ownerCount := 0
		for page, owner := range file.owners {
			if ownerCount += int(encodeBool(owner != 0)); owner != 0 && !isClaimed[e.files.getLocation(file, uint32(page))] {
				require.Failf(t, "dead page has an owner", "page %d of slot %d", page, file.slot)
			}
		}
		require.Equal(t, ownerCount, file.livePageCount)
	}
}
