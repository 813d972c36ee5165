package engine

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"drainless/internal/platform/buffer"
	"drainless/internal/platform/testhook"
)

const (
	// defaultMergeWeight is the number of buffered entries and zero runs from which a chunk is worth its
	// pages. It trades memory and restart time against index pages written per block.
	defaultMergeWeight = 32
	// mergeStepChunkCount and resolveStepPageCount bound one step to about 1 MiB of I/O.
	mergeStepChunkCount  = 32
	resolveStepPageCount = 128
)

// mergeProgress is the state of moving buffered entries into index pages.
type mergeProgress struct {
	// bufferWeight is the index.queuedWeight above which chunks are merged, oldest first.
	bufferWeight int
	// minQueuedWeight is the lowest index.queuedWeight since Open, which has all
	// entries of a log without index pages queued.
	minQueuedWeight int
	// destination gets only index pages, which die much sooner than data.
	destination destination
	jobs        []mergeJob
	// entries is the buffer for the entries of one chunk.
	entries []entry
}

// mergeJob is a snapshot of one chunk, from which its new pages are built without the engine's mutex.
type mergeJob struct {
	chunkReference
	// previous is nil if the chunk has no pages yet.
	previous *loadedPages
	current  blockMask
	moves    []pageMove
	buffered []entry
	// hasRuns is set if buffered includes the zero runs.
	hasRuns bool
	// pages is that of the new pageSet.
	pages []entry
}

// getMergeBacklog returns the excess of buffered entries, as a fraction of the one at which writers wait.
func (e *Engine) getMergeBacklog() float64 {
	m := &e.merge
	return float64(e.index.queuedWeight-max(m.bufferWeight, m.minQueuedWeight)) / float64(max(m.bufferWeight/2, mergeStepChunkCount*ChunkBlocks))
}

// resolveChunks reads the entries that writes, zero ranges and deletions have replaced, to free their data.
func (e *Engine) resolveChunks() (hasProgressed bool, err error) {
	if !e.hasCommitBudget() {
		return false, nil
	}
	var load pageLoad
	for pageCount := 0; len(e.index.resolveQueue) > 0 && pageCount < resolveStepPageCount; pageCount++ {
		reference := popFront(&e.index.resolveQueue)
		if set := reference.findChunk().getPageSet(); set != nil && set.isResolveQueued {
			set.isResolveQueued = false
			selection := set.selectUnresolvedPages()
			load.addPages(reference, set, selection)
			pageCount += max(bits.OnesCount16(uint16(selection))-1, 0)
		}
		hasProgressed = true
	}
	e.loadPages(&load, e.finishInParallel)
	defer load.data.Release()
	for i := range load.sets {
		if resolveErr := e.resolveChunk(&load.sets[i]); resolveErr != nil {
			hasProgressed, err = false, resolveErr
		}
		e.mutex.yield()
	}
	return hasProgressed, err
}

func (p *pageSet) selectUnresolvedPages() (selection pageSelection) {
	if p.isContested {
		return p.selectEntryPages()
	}
	if !p.isCounted && p.current.isEmpty() {
		return 0
	}
	for pageIndex, page := range p.pages[:p.countEntryPages()] {
		if p.stale.countBelow(page.offset) < p.stale.countBelow(p.pages[pageIndex+1].offset) {
			selection |= 1 << pageIndex
		}
	}
	return selection
}

// resolveChunk resolves as much as pages allow, and queues the chunk again for the rest. It
// drops a set that has no entry left.
func (e *Engine) resolveChunk(pages *loadedPages) error {
	x, s, c, set := &e.index, pages.segment, pages.findChunk(), pages.set
	err := e.reserveSpace(0, chunkImageBytes+c.detail.getImageBytes(), 0)
	x.beginChange(c)
	if pages.hasFailed {
		if err != nil || !set.isUnreadable() || !set.current.isEmpty() {
			x.endChange(s, c)
			return cmp.Or(err, pages.getError())
		}
		e.forgetStaleEntries(set)
	}
	isChanged := false
	if err == nil && !pages.hasFailed && set.isContested && pages.selection == set.selectEntryPages() {
		testhook.MarkBranch("engine.contest-resolved")
		x.resolveContests(c, pages)
		isChanged = true
	}
	x.resolveStale(c, pages)
	if err == nil && set.current.isEmpty() && set.selectUnresolvedPages() == 0 {
		x.releaseIndexPages(s, c)
		c.detail.paged, isChanged = nil, true
		if uint64(c.index) < s.clearedChunkCount {
			s.unresolvedSetCount--
		}
	}
	x.endChange(s, c)
	if isChanged && !s.isDeleted {
		e.appendMaintenanceRecords(appendChunkRecord(e.record[:0], recordChunkUpdate, s.key, c))
	}
	return err
}

// mergeChunks writes new pages for the next chunks, syncs them, and then logs the chunks.
func (e *Engine) mergeChunks() (bool, error) {
	x, m := &e.index, &e.merge
	m.minQueuedWeight = min(m.minQueuedWeight, x.queuedWeight)
	// Compaction would take the page of a detached entry for that of a newer, paged one.
	if x.queuedWeight <= m.bufferWeight && len(x.rewriteQueue) == 0 || len(x.detached) > 0 || !e.hasCommitBudget() {
		return false, nil
	}
	if m.destination.countFreePages(&e.files) < maxSetPageCount {
		if err := e.reserveSpace(0, 0, e.getDataReserve()); err != nil {
			return false, err
		}
	}
	var load pageLoad
	references := x.selectMerges(m.bufferWeight, &load)
	e.loadPages(&load, e.finishInParallel)
	defer load.data.Release()
	err := e.prepareMerges(references, load.sets)

	data := buffer.Get(len(m.jobs) * maxSetPageCount * pageBytes)
	defer data.Release()
	pageCount := 0
	e.runUnlocked(func() {
		for i := range m.jobs {
			m.entries = m.jobs[i].appendEntries(m.entries[:0])
			m.jobs[i].pages = encodeIndexPages(data.Bytes[pageCount*pageBytes:], m.entries)
			pageCount += len(m.jobs[i].pages)
		}
	})
	locations, writeErr := e.writeIndexPages(data.Bytes[:pageCount*pageBytes])
	for i := range m.jobs {
		job, jobErr := &m.jobs[i], writeErr
		if len(locations) >= len(job.pages) {
			jobErr = e.installMerge(job, locations)
		}
		if locations = locations[min(len(job.pages), len(locations)):]; jobErr != nil {
			x.requeueChunk(job.chunkReference)
			err = jobErr
		}
		e.mutex.yield()
	}
	return err == nil, err
}

// selectMerges takes chunks from the queues, and adds their pages to load.
func (x *index) selectMerges(bufferWeight int, load *pageLoad) (references []chunkReference) {
	isBufferFull := x.queuedWeight > bufferWeight
	for range mergeStepChunkCount {
		var reference chunkReference
		switch {
		case len(x.rewriteQueue) > 0:
			reference = popFront(&x.rewriteQueue)
		case isBufferFull && len(x.mergeQueue) > 0:
			reference = popFront(&x.mergeQueue)
		default:
			return references
		}
		c := reference.findChunk()
		if c == nil || c.detail == nil || slices.Contains(references, reference) {
			continue
		}
		if set := c.detail.paged; c.detail.isMergeQueued || set != nil && set.isDamaged {
			x.clearMergeQueued(c)
			if references = append(references, reference); set != nil {
				load.addPages(reference, set, set.selectEntryPages())
			}
		}
	}
	return references
}

func (x *index) clearMergeQueued(c *chunk) {
	if d := c.detail; d != nil && d.isMergeQueued {
		d.isMergeQueued, x.queuedWeight = false, x.queuedWeight-d.getMergeWeight()
	}
}

// requeueChunk adds a chunk to the queues in which it belongs.
func (x *index) requeueChunk(reference chunkReference) {
	if c := reference.findChunk(); c != nil {
		x.beginChange(c)
		x.endChange(reference.segment, c)
		if set := c.getPageSet(); set != nil && set.isDamaged && !set.isUnreadable() {
			x.rewriteQueue = append(x.rewriteQueue, reference)
		}
	}
}

// prepareMerges fills e.merge.jobs. sets has the pages of those of references that have any.
func (e *Engine) prepareMerges(references []chunkReference, sets []loadedPages) (err error) {
	m := &e.merge
	m.jobs = slices.Grow(m.jobs[:0], len(references))
	for _, reference := range references {
		e.mutex.yield()
		job := &m.jobs[:len(m.jobs)+1][len(m.jobs)]
		*job = mergeJob{chunkReference: reference, moves: job.moves[:0], buffered: job.buffered[:0]}
		if len(sets) > 0 && sets[0].chunkReference == reference {
			job.previous, sets = &sets[0], sets[1:]
			if resolveErr := e.resolveChunk(job.previous); resolveErr != nil {
				e.index.requeueChunk(reference)
				err = resolveErr
				continue
			}
		}
		if len(e.index.detached) > 0 {
			e.index.requeueChunk(reference)
		} else if c := reference.findChunk(); !reference.segment.isDeleted && c.detail != nil && e.snapshotChunk(job, c) {
			m.jobs = m.jobs[:len(m.jobs)+1]
		}
	}
	return err
}

// snapshotChunk reports whether new pages would be of any use.
func (e *Engine) snapshotChunk(job *mergeJob, c *chunk) bool {
	e.index.clearMergeQueued(c)
	for _, stored := range c.detail.entries {
		if e.canPage(stored.location) {
			job.buffered = append(job.buffered, stored)
		}
	}
	if job.hasRuns = e.index.shouldPageRuns(c); job.hasRuns {
		job.buffered = c.appendRunEntries(job.buffered)
		slices.SortFunc(job.buffered, func(a, b entry) int { return cmp.Compare(a.offset, b.offset) })
	}
	set := c.detail.paged
	if set == nil {
		return len(job.buffered) > 0
	}
	job.current = set.current
	for _, move := range set.moves {
		if e.canPage(move.getLocation()) {
			job.moves = append(job.moves, move)
		}
	}
	return len(job.buffered)+len(job.moves) > 0 || set.isDamaged
}

// canPage reports whether an index page may refer to l. A read of paged data waits for no
// commit, and a restart must know every live page of compaction's destination to continue in it.
func (e *Engine) canPage(l location) bool {
	if !l.hasPage() || e.index.extraReferenceCounts[l] > 0 {
		return false
	}
	file, page := e.files.resolveLocation(l)
	return page < file.durablePageCount && file != e.compaction.destination.file
}

// appendEntries appends the entries of the new pages. It needs no lock.
func (j *mergeJob) appendEntries(entries []entry) []entry {
	buffered := j.buffered
	if j.previous != nil {
		j.previous.visitEntries(&j.current, j.moves, func(paged entry) {
			for ; len(buffered) > 0 && buffered[0].offset < paged.offset; buffered = buffered[1:] {
				entries = append(entries, buffered[0])
			}
			entries = append(entries, paged)
		})
	}
	return append(entries, buffered...)
}

// writeIndexPages returns the locations of as many leading pages as it could make durable.
func (e *Engine) writeIndexPages(data []byte) (locations []location, err error) {
	for d := &e.merge.destination; len(data) > 0; {
		if err := e.ensureDestination(d, e.getDataReserve()); err != nil {
			return locations, err
		}
		pageCount := min(len(data)/pageBytes, d.countFreePages(&e.files))
		if e.runUnlocked(func() { err = d.writePages(data[:pageCount*pageBytes]) }); err != nil {
			e.failure = fmt.Errorf("write index pages to %s: %w", formatFileName(d.file.slot), err)
			return nil, e.failure
		}
		for range pageCount {
			locations = append(locations, d.takeLocation(&e.files))
		}
		e.indexWriteCount += uint64(pageCount)
		data = data[pageCount*pageBytes:]
	}
	return locations, nil
}

// installMerge switches the chunk to the job's pages, which are at the leading locations.
// The masks of the previous set stay valid, whatever has changed since the snapshot.
func (e *Engine) installMerge(job *mergeJob, locations []location) error {
	x, s, c := &e.index, job.segment, job.findChunk()
	if s.isDeleted || c.detail == nil {
		return nil
	}
	d := c.detail
	recordBytes := chunkImageBytes + d.getImageBytes() + setImageBytes + maskImageBytes + len(job.pages)*entryImageBytes + (len(job.buffered)+len(job.moves))*pagedSlotRecordBytes
	if err := e.reserveSpace(0, recordBytes, 0); err != nil {
		return err
	}
	testhook.MarkBranch("engine.merge")
	x.clearMergeQueued(c)
	x.beginChange(c)
	set := &pageSet{}
	if d.paged != nil {
		if !d.paged.isCounted {
			e.visitPagedEntries(c, job.previous)
		}
		x.releaseIndexPages(s, c)
		*set = *d.paged
	}
	set.pages, set.isDamaged, set.isCounted, set.failureID, d.paged = job.pages, false, true, 0, set
	for i := range set.pages {
		set.pages[i].location = locations[i]
		e.files.claimLocation(locations[i], s.getOwner(c.getFirstBlock()))
	}
	records := e.absorbBuffered(e.record[:0], job, c)
	if job.hasRuns {
		c.absorbRuns(job.buffered)
	}
	x.endChange(s, c)
	e.appendMaintenanceRecords(appendChunkRecord(records, recordChunkUpdate, s.key, c))
	return nil
}

// absorbBuffered removes from memory the entries and moves that the new pages have, and appends
// the records that declare their files as paged.
func (e *Engine) absorbBuffered(records []byte, job *mergeJob, c *chunk) []byte {
	d, set, snapshot := c.detail, c.detail.paged, job.buffered
	markPaged := func(l location) {
		if slot := e.files.getSlot(l); !e.index.pagedSlots.hasSlot(slot) {
			e.index.pagedSlots.setSlot(slot, true)
			records = appendPagedSlotRecord(records, slot, true)
		}
	}
	d.entries = deleteAndShrink(d.entries, func(stored entry) bool {
		for len(snapshot) > 0 && snapshot[0].offset < stored.offset {
			snapshot = snapshot[1:]
		}
		if len(snapshot) == 0 || snapshot[0] != stored {
			return false
		}
		c.markPaged(stored)
		d.mask.removeOffset(stored.offset)
		markPaged(stored.location)
		return true
	})
	set.moves = deleteAndShrink(set.moves, func(move pageMove) bool {
		_, isAbsorbed := slices.BinarySearch(job.moves, move)
		if isAbsorbed {
			markPaged(move.getLocation())
		}
		return isAbsorbed
	})
	return records
}

func deleteAndShrink[T any](values []T, isDeleted func(T) bool) []T {
	return append([]T(nil), slices.DeleteFunc(values, isDeleted)...)
}
