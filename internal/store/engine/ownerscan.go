package engine

import (
	"cmp"
	"slices"

	"drainless/internal/platform/intmath"
	"drainless/internal/platform/testhook"
)

// Compaction needs the owner of each live page of its victim. Memory has those only for tracked
// files: the ones that no index page refers to, and the emptiest of the others. A scan of the index
// finds the owners for the next of those. See journal/decisions/paged-index.md.

const (
	// trackedFileDivisor is the ratio of the files in use to the tracked ones. It trades memory
	// against the number of scans.
	trackedFileDivisor = 16
	// These bound one step of a scan.
	scanStepChunkCount = 64
	scanStepSlotCount  = 8192
	// evictionSampleCount bounds the files that are compared to untrack one.
	evictionSampleCount = 64
)

// ownerScan is the state of one pass over the index.
type ownerScan struct {
	isRunning bool
	// The scan first tracks up to remainingFileCount files with at most maxLiveCount
	// live pages, from nextSlot on.
	nextSlot, maxLiveCount, remainingFileCount int
	// It then visits the segments by handle: their unsettled versions, and then their chunks,
	// which is the direction in which versions move.
	nextHandle     int
	isSegmentBegun bool
	nextChunk      uint64
	// failedChunks are visited again at the end. isBlocked is set while only they remain, and still fail.
	failedChunks []chunkReference
	isBlocked    bool

	// hasUncountedSets is set from Open until a scan has counted every paged entry.
	hasUncountedSets bool
	// minTrackedCount is the number of paged files that may be tracked however few are in use.
	minTrackedCount int
	sampleCount     int
	// completedCount is the number of scans since Open.
	completedCount uint64
}

// hasAllOwners reports whether every page of file without an owner is dead.
func (e *Engine) hasAllOwners(file *logFile) bool {
	return file.isTracked() && file.requiredScanCount <= e.scan.completedCount
}

func (e *Engine) getTrackedFileTarget() int {
	return max(e.scan.minTrackedCount, e.files.inUseCount/trackedFileDivisor)
}

// planScan starts a scan if the files that compaction should empty next are mostly untracked.
func (e *Engine) planScan(maxLiveCount int, hasVictim bool) {
	scan := &e.scan
	if scan.isRunning || len(e.files.tracked) == e.files.inUseCount {
		return
	}
	scan.nextSlot, scan.nextHandle = len(e.files.slots), 0
	if scan.hasUncountedSets {
		scan.isRunning, scan.maxLiveCount = true, -1
		return
	}
	emptiest := e.sampleEmptiestFiles(maxLiveCount)
	untrackedCount := 0
	for _, file := range emptiest {
		untrackedCount += int(encodeBool(!file.isTracked()))
	}
	if 2*untrackedCount > len(emptiest) || untrackedCount > 0 && !hasVictim {
		scan.isRunning, scan.nextSlot = true, 0
		scan.maxLiveCount, scan.remainingFileCount = emptiest[len(emptiest)-1].livePageCount, e.getTrackedFileTarget()
	}
}

// sampleEmptiestFiles returns a sample of the getTrackedFileTarget best victims, best first.
func (e *Engine) sampleEmptiestFiles(maxLiveCount int) (files []*logFile) {
	stride := intmath.DivideRoundingUp(len(e.files.slots), victimSampleCount)
	e.scan.sampleCount++
	for slot := e.scan.sampleCount % stride; slot < len(e.files.slots); slot += stride {
		if file := e.files.slots[slot]; file != nil && e.canCompact(file) && !e.isInTail(file) && file.livePageCount <= maxLiveCount {
			files = append(files, file)
		}
	}
	slices.SortFunc(files, func(a, b *logFile) int {
		return cmp.Or(cmp.Compare(a.livePageCount, b.livePageCount), cmp.Compare(b.trackedPosition, a.trackedPosition))
	})
	return files[:min(len(files), intmath.DivideRoundingUp(e.getTrackedFileTarget(), stride))]
}

// evictOwners untracks one of the fullest files if too many have owners.
func (e *Engine) evictOwners() (bool, error) {
	t := &e.files
	if t.ownerListCount <= e.getTrackedFileTarget()*5/4 {
		return false, nil
	}
	var fullest *logFile
	candidateCount, sampleCount := 0, min(len(t.tracked), evictionSampleCount)
	e.scan.sampleCount++
	for i := range sampleCount {
		file := t.tracked[(e.scan.sampleCount+i*len(t.tracked)/sampleCount)%len(t.tracked)]
		if !e.index.pagedSlots.hasSlot(file.slot) {
			continue
		}
		candidateCount++
		if file != e.compaction.victim && file.owners != nil && e.hasAllOwners(file) && (fullest == nil || file.livePageCount > fullest.livePageCount) {
			fullest = file
		}
	}
	// The files that cannot be untracked do not count.
	if fullest == nil || len(t.tracked)*candidateCount/sampleCount <= e.getTrackedFileTarget()*5/4 {
		return false, nil
	}
	t.untrackFile(fullest)
	return true, nil
}

func (e *Engine) advanceScan() (bool, error) {
	scan := &e.scan
	switch {
	case !scan.isRunning:
		return false, nil
	case scan.nextSlot >= 0:
		e.trackEmptiestFiles()
	case scan.nextHandle < len(e.index.handles):
		e.scanChunks()
	case len(scan.failedChunks) > 0:
		err := e.scanFailedChunk()
		scan.isBlocked = err != nil
		return !scan.isBlocked, err
	default:
		testhook.MarkBranch("engine.owner-scan")
		scan.isRunning, scan.hasUncountedSets = false, false
		scan.completedCount++
	}
	return true, nil
}

// trackEmptiestFiles makes scan.nextSlot negative after the last slot.
func (e *Engine) trackEmptiestFiles() {
	scan := &e.scan
	endSlot := min(scan.nextSlot+scanStepSlotCount, len(e.files.slots))
	for _, file := range e.files.slots[scan.nextSlot:endSlot] {
		if file == nil || !file.isInUse || file.isTracked() || e.isInTail(file) || file.livePageCount > scan.maxLiveCount {
			continue
		}
		// An empty file needs no memory.
		if file.livePageCount > 0 {
			if scan.remainingFileCount == 0 {
				continue
			}
			scan.remainingFileCount--
		}
		e.files.trackFile(file)
		file.requiredScanCount = scan.completedCount + 1
	}
	if scan.nextSlot = endSlot; endSlot == len(e.files.slots) {
		scan.nextSlot = -1
	}
}

// scanChunks marks the pages of the next chunks. While their index pages are read, a
// version can leave those but not enter them.
func (e *Engine) scanChunks() {
	scan := &e.scan
	var load pageLoad
	for workCount := 0; workCount < deletionStepBlockCount && len(load.sets) < scanStepChunkCount && scan.nextHandle < len(e.index.handles); workCount++ {
		var c *chunk
		s := e.index.handles[scan.nextHandle]
		markPage := func(block uint64, l location) {
			e.files.markPage(l, s.getOwner(block))
			workCount++
		}
		if s != nil {
			if !scan.isSegmentBegun {
				// This includes the extra references: the entry that shares the page may be gone when the scan reaches its chunk.
				for _, reference := range s.unsettled.order {
					if node := e.index.nodes.get(reference); node.location.hasPage() {
						markPage(node.block, node.location)
					}
				}
			}
			c = s.findNextChunk(scan.nextChunk)
		}
		if c == nil {
			scan.nextHandle, scan.isSegmentBegun, scan.nextChunk = scan.nextHandle+1, false, 0
			continue
		}
		scan.isSegmentBegun, scan.nextChunk = true, c.getEnd()
		c.visitKnownPages(markPage)
		if set := c.getPageSet(); set.hasReachableEntries() {
			load.addPages(chunkReference{s, c.index}, set, set.selectEntryPages())
		}
	}
	_ = e.markPagedEntries(&load) // scanFailedChunk reports an error that lasts.
}

// hasReachableEntries accepts nil.
func (p *pageSet) hasReachableEntries() bool { return p != nil && !p.current.isEmpty() && !p.isLost() }

// scanFailedChunk keeps the scan from ending without a chunk's entries, whose data compaction would then free.
func (e *Engine) scanFailedChunk() error {
	var load pageLoad
	reference := popFront(&e.scan.failedChunks)
	if set := reference.findChunk().getPageSet(); set.hasReachableEntries() {
		load.addPages(reference, set, set.selectEntryPages())
	}
	return e.markPagedEntries(&load)
}

func (e *Engine) markPagedEntries(load *pageLoad) (err error) {
	e.loadPages(load, e.finishInParallel)
	defer load.data.Release()
	for i := range load.sets {
		if pages := &load.sets[i]; pages.hasFailed {
			e.scan.failedChunks, err = append(e.scan.failedChunks, pages.chunkReference), pages.getError()
		} else {
			e.visitPagedEntries(pages.findChunk(), pages)
		}
		e.mutex.yield()
	}
	return err
}

// visitPagedEntries marks the pages of the chunk's paged entries, and counts them once. Open or compaction has counted the moved ones.
func (e *Engine) visitPagedEntries(c *chunk, pages *loadedPages) {
	e.index.resolveStale(c, pages)
	firstOwner := pages.segment.getOwner(c.getFirstBlock())
	pages.visitEntries(new(pages.set.getDataMask()), pages.set.moves, func(stored entry) {
		if file, page := e.files.resolveLocation(stored.location); file.isTracked() {
			e.files.markFilePage(file, page, firstOwner+pageOwner(stored.offset))
		} else if !pages.set.isCounted && pages.set.findMove(stored.offset) == zeroLocation {
			file.livePageCount++
		}
	})
	pages.set.isCounted = true
}

func (x *index) visitUnsettledPages(s *segment, visit func(block uint64, l location)) {
	for _, reference := range s.unsettled.order {
		if node := x.nodes.get(reference); node.location.hasPage() && !x.isExtraReference(s, node) {
			visit(node.block, node.location)
		}
	}
}

// visitKnownPages visits the chunk's live pages whose location is in memory.
func (c *chunk) visitKnownPages(visit func(block uint64, l location)) {
	if c.detail == nil {
		return
	}
	for _, stored := range c.detail.entries {
		if stored.location.hasPage() {
			visit(c.getBlock(stored.offset), stored.location)
		}
	}
	if set := c.detail.paged; set != nil {
		for _, page := range set.pages {
			if page.location.hasPage() {
				visit(c.getFirstBlock(), page.location)
			}
		}
		for _, move := range set.moves {
			visit(c.getBlock(move.getOffset()), move.getLocation())
		}
	}
}
