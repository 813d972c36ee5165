package engine

import (
	"cmp"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
)

// This file has the part of recovery that derives the files' state and the counters from the replayed index.

// divideSegments calls run on up to Options.ReplayWorkerCount goroutines. Each gets a sequence of other segments.
func (e *Engine) divideSegments(run func(segments iter.Seq[*segment])) {
	var nextHandle atomic.Int64
	segments := func(yield func(*segment) bool) {
		for handle := nextHandle.Add(1); int(handle) <= len(e.index.handles); handle = nextHandle.Add(1) {
			if s := e.index.handles[handle-1]; s != nil && !yield(s) {
				return
			}
		}
	}
	var workers sync.WaitGroup
	for range e.options.ReplayWorkerCount - 1 {
		workers.Go(func() { run(segments) })
	}
	run(segments)
	workers.Wait()
}

// pageClaimer is the state of claimKnownPages. mutex guards the file table.
type pageClaimer struct {
	*Engine
	mutex          sync.Mutex
	isInconsistent atomic.Bool
}

// fileClaims is what one goroutine knows of a file.
type fileClaims struct {
	file                        *logFile
	durablePageCount, pageCount uint32
	isTracked                   bool
}

// claimKnownPages claims the pages whose location is in memory. It reports false if
// one is missing, unwritten or claimed twice, or if a paged file is incomplete.
func (e *Engine) claimKnownPages() (isConsistent bool) {
	c, t := pageClaimer{Engine: e}, &e.files
	t.resetUse()
	for slot := range uint32(8 * len(e.index.pagedSlots)) {
		if e.index.pagedSlots.hasSlot(slot) {
			c.useFile(slot)
		}
	}
	e.divideSegments(c.claimSegments)
	slices.SortFunc(t.tracked, func(a, b *logFile) int { return cmp.Compare(a.slot, b.slot) })
	for index, file := range t.tracked {
		file.trackedPosition = index + 1
	}
	return !c.isInconsistent.Load()
}

// useFile marks the file of a slot as in use. It returns nil if no file can have that slot.
func (c *pageClaimer) useFile(slot uint32) *logFile {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	t := &c.files
	file := t.ensureRecoveredFile(slot)
	if file == nil || file.isShort() {
		c.isInconsistent.Store(true)
	}
	if file != nil && !file.isInUse {
		if t.markInUse(file); c.index.pagedSlots.hasSlot(slot) {
			t.untrackFile(file)
		} else {
			t.ensureOwners(file)
		}
	}
	return file
}

func (c *pageClaimer) claimSegments(segments iter.Seq[*segment]) {
	var claimsBySlot []fileClaims
	for s := range segments {
		claimPage := func(block uint64, l location) {
			slot, page := c.files.splitLocation(l)
			if int(slot) >= len(claimsBySlot) || claimsBySlot[slot].file == nil {
				file := c.useFile(slot)
				if file == nil {
					return
				}
				claimsBySlot = append(claimsBySlot, make([]fileClaims, max(0, int(slot)+1-len(claimsBySlot)))...)
				claimsBySlot[slot] = fileClaims{file: file, durablePageCount: file.durablePageCount, isTracked: file.owners != nil}
			}
			claims := &claimsBySlot[slot]
			if page >= claims.durablePageCount || claims.isTracked && !atomic.CompareAndSwapUint64((*uint64)(&claims.file.owners[page]), 0, uint64(s.getOwner(block))) {
				c.isInconsistent.Store(true)
			} else {
				claims.pageCount++
			}
		}
		c.index.visitUnsettledPages(s, claimPage)
		for chunk := range s.iterateChunks(0, maxChunkCount) {
			chunk.visitKnownPages(claimPage)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, claims := range claimsBySlot {
		if claims.file != nil {
			claims.file.livePageCount += int(claims.pageCount)
		}
	}
}

// activateIndex ends replay: it counts the live pages, and fills the queues of Maintain.
func (e *Engine) activateIndex() {
	x := &e.index
	x.files, x.livePageCount, x.rewriteQueue = &e.files, 0, nil
	queuedChunks := make([][]uint32, len(x.handles))
	e.divideSegments(func(segments iter.Seq[*segment]) {
		for s := range segments {
			queuedChunks[s.handle-1] = x.countSettledPages(s)
		}
	})
	for s := range x.iterateSegments() {
		x.livePageCount += s.livePageCount
		x.queueFolding(s)
		for _, reference := range s.unsettled.order {
			if node := x.nodes.get(reference); x.isExtraReference(s, node) {
				x.sharePage(node.location)
			} else if node.location.hasPage() {
				x.addLivePages(s, 1)
			}
		}
		for _, chunkIndex := range queuedChunks[s.handle-1] {
			x.requeueChunk(chunkReference{s, chunkIndex})
		}
	}
	e.scan.hasUncountedSets, e.merge.minQueuedWeight = x.indexPageCount > 0, x.queuedWeight
}

// countSettledPages sets s.livePageCount, with both versions of a contested block. It returns the chunks that may need maintenance.
func (x *index) countSettledPages(s *segment) (queuedChunks []uint32) {
	isLost := func(stored entry) bool { return stored.location == lostLocation }
	s.livePageCount = 0
	for c := range s.iterateChunks(0, maxChunkCount) {
		if c.detail == nil {
			continue
		}
		for _, stored := range c.detail.entries {
			if isLost(stored) {
				s.hasLostVersions = true
			} else {
				s.livePageCount++
			}
		}
		set := c.detail.paged
		if set != nil {
			s.livePageCount += set.countDataEntries()
			set.isDamaged = set.isDamaged || slices.ContainsFunc(set.pages, isLost)
		}
		if c.detail.getMergeWeight() >= x.minMergeWeight || set != nil && (set.isDamaged || set.needsResolution()) {
			queuedChunks = append(queuedChunks, c.index)
		}
	}
	return queuedChunks
}
