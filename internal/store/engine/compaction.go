package engine

import (
	"fmt"

	"drainless/internal/platform/buffer"
	"drainless/internal/platform/testhook"
)

const (
	// victimSampleCount bounds the candidates that are compared for one victim.
	victimSampleCount = 2048
	// stepPageCount bounds the pages that one step moves, and so the time that a commit waits
	// behind it for the disk. pacedStepPageCount applies while compaction is not urgent. Under large
	// commits, each operation of a step waits for those, so it takes largeStepPageCount to keep up.
	stepPageCount      = 256
	pacedStepPageCount = 64
	largeStepPageCount = 1024
	largeCommitBytes   = 1 << 20
	// maxRetryDelayExponent limits the wait after a victim's read error to 1,024 successful probes.
	maxRetryDelayExponent = 10
)

// destination is a file that Maintain fills outside the chain of commits.
type destination struct {
	// file is nil until a step needs one.
	file     *logFile
	nextPage uint32
}

func (d *destination) countFreePages(t *fileTable) int {
	if d.file == nil {
		return 0
	}
	return int(t.pagesPerFile - d.nextPage)
}

// writePages makes data durable from nextPage on. It needs no lock.
func (d *destination) writePages(data []byte) error {
	if _, err := d.file.WriteAt(data, int64(d.nextPage)*pageBytes); err != nil {
		return err
	}
	return d.file.Sync()
}

func (d *destination) takeLocation(t *fileTable) location {
	l := t.getLocation(d.file, d.nextPage)
	if d.nextPage++; d.nextPage == t.pagesPerFile {
		d.file = nil
	}
	return l
}

// ensureDestination takes a file only if minFreeCount are free.
func (e *Engine) ensureDestination(d *destination, minFreeCount int) error {
	if d.file != nil {
		return nil
	}
	if err := e.reserveSpace(0, 0, minFreeCount); err != nil {
		return err
	}
	file := e.files.takeFreeFile()
	file.durablePageCount, file.lastCommit = e.files.pagesPerFile, 0
	// The first page of a file never has data, which keeps zeroLocation unused.
	*d = destination{file, 1}
	return nil
}

// compactionProgress is the state of moving the live pages of a victim file to a
// destination file. A destination has only data pages and is no part of the
// chain of commits. That keeps the copying out of the commits for which writers
// wait, and keeps long-lived pages apart from new ones.
type compactionProgress struct {
	victim      *logFile
	nextPage    uint32
	destination destination
	// pages is the buffer of selectPages, and blocks that of gatherPages.
	pages  []uint32
	blocks []Block
	// nextPosition is where in fileTable.tracked the next search for a victim starts.
	nextPosition int
	// freedFileCount counts the victims since a file was last removed.
	freedFileCount int
}

func (e *Engine) advanceCompaction() (hasProgressed bool, err error) {
	progress := &e.compaction
	if progress.victim != nil && progress.victim.livePageCount > 0 {
		if !e.hasCommitBudget() {
			return false, nil
		}
		if err := e.movePages(); err != nil {
			return false, err
		}
		hasProgressed = true
	}
	if progress.victim != nil && progress.victim.livePageCount == 0 {
		testhook.MarkBranch("engine.retire-file")
		e.retireVictim()
		hasProgressed = true
	}
	if progress.victim == nil {
		for _, d := range [...]*destination{&progress.destination, &e.merge.destination} {
			if d.file != nil && d.file.livePageCount == 0 {
				d.file = nil // It is a candidate now.
			}
		}
		progress.victim, progress.nextPage = e.selectVictim(), 0
		hasProgressed = hasProgressed || progress.victim != nil || e.scan.isRunning && !e.scan.isBlocked
	}
	return hasProgressed, nil
}

func (e *Engine) retireVictim() {
	victim := e.compaction.victim
	// Without the record, a restart only takes the file for one in use.
	if e.index.pagedSlots.hasSlot(victim.slot) {
		if e.index.pagedSlots.setSlot(victim.slot, false); e.reserveSpace(0, pagedSlotRecordBytes, 0) == nil {
			e.appendMaintenanceRecords(appendPagedSlotRecord(e.record[:0], victim.slot, false))
		}
	}
	e.files.retireFile(victim, e.log.getLatestCommit())
	e.compaction.victim = nil
	e.compaction.freedFileCount++
}

// getMinGain returns the fewest dead pages for which a file is compacted.
func (e *Engine) getMinGain(isShortOfSpace bool) int {
	pagesPerFile := int(e.files.pagesPerFile)
	// Logging the moves of a file costs a few pages.
	minGain := 4 + pagesPerFile/32
	if isShortOfSpace {
		return minGain
	}
	// A file with much less garbage than the average is left to gather more.
	target, _ := e.getFileCountLimits()
	return max(minGain, min(pagesPerFile/4, pagesPerFile*2/3*(target-e.getLiveFileCount(100))/max(target, 1)))
}

func (e *Engine) canCompact(file *logFile) bool {
	return file.isInUse && file.retryProbeCount <= e.scrub.probeCount && file.lastCommit != e.log.commit && file != e.compaction.destination.file && file != e.merge.destination.file
}

// selectVictim returns the tracked file with the fewest live pages, or nil if
// compaction is not needed or would gain too little.
func (e *Engine) selectVictim() (victim *logFile) {
	// Index pages and sequential data empty whole files, which cost nothing to reuse.
	for len(e.files.emptied) > 0 {
		if file := popFront(&e.files.emptied); file.livePageCount == 0 && e.canCompact(file) && e.hasAllOwners(file) && !e.isInTail(file) {
			return file
		}
	}
	isShortOfSpace := e.isShortOfSpace()
	if target, _ := e.getFileCountLimits(); !isShortOfSpace && e.files.inUseCount <= target {
		return nil
	}
	pagesPerFile, minGain := int(e.files.pagesPerFile), e.getMinGain(isShortOfSpace)
	maxLiveCount := pagesPerFile - minGain
	if e.files.isFull && e.checkpoint.isRunning && len(e.files.free) <= e.getMetadataReserve() {
		// The checkpoint needs the remaining files. After a lost commit it may need more, since the files
		// that the commit freed are in use again. A victim that fits in the destination takes no free file.
		if e.superblock.hasLostCommits {
			maxLiveCount = min(maxLiveCount, e.compaction.destination.countFreePages(&e.files))
		} else {
			maxLiveCount = 0
		}
	}
	candidateCount, tailDeadPageCount := 0, 0
	for i := 0; i < min(len(e.files.tracked), scanStepSlotCount) && candidateCount < victimSampleCount; i++ {
		e.compaction.nextPosition = (e.compaction.nextPosition + 1) % len(e.files.tracked)
		switch file := e.files.tracked[e.compaction.nextPosition]; {
		case !e.canCompact(file) || !e.hasAllOwners(file) || e.isInTail(file):
		case file.livePageCount == 0:
			return file
		case file.livePageCount <= maxLiveCount:
			if candidateCount++; victim == nil || file.livePageCount < victim.livePageCount {
				victim = file
			}
		}
	}
	e.planScan(maxLiveCount, victim != nil)
	if victim != nil || !isShortOfSpace || e.checkpoint.isRunning || e.scan.isRunning {
		return victim
	}
	for _, file := range e.files.slots {
		if file != nil && e.isInTail(file) && e.canCompact(file) {
			tailDeadPageCount += max(0, pagesPerFile-file.livePageCount-minGain+1)
		}
	}
	// A new checkpoint releases the tail, but takes as much space as the last one.
	e.checkpoint.isRequested = e.checkpoint.isRequested || tailDeadPageCount > e.index.getCheckpointBytes()/pageBytes
	return nil
}

func (e *Engine) getStepPageCount() int {
	switch {
	case e.meanCommitBytes >= largeCommitBytes:
		return largeStepPageCount
	case e.getHeadroomRatio() > 0:
		return pacedStepPageCount
	}
	return stepPageCount
}

// movePages copies the next live pages of the victim to the destination, syncs
// them, and then logs their new locations. It does not verify them: a corrupt
// page still fails its checksum in the new location.
func (e *Engine) movePages() error {
	progress := &e.compaction
	if err := e.ensureDestination(&progress.destination, 1); err != nil {
		return err
	}
	victim := progress.victim
	pages := progress.selectPages(min(progress.destination.countFreePages(&e.files), e.getStepPageCount()))
	var readError, writeError error
	e.runUnlocked(func() {
		var data *buffer.Buffer
		if data, readError = e.gatherPages(victim, pages); readError == nil {
			writeError = progress.destination.writePages(data.Bytes)
		}
		data.Release()
	})
	if readError != nil {
		if progress.victim = nil; !isResourceError(readError) {
			victim.retryProbeCount = e.scrub.probeCount + 1<<victim.readFailureCount
			victim.readFailureCount = min(victim.readFailureCount+1, maxRetryDelayExponent)
		}
		return fmt.Errorf("compact %s: %w", formatFileName(victim.slot), readError)
	}
	if writeError != nil {
		e.failure = fmt.Errorf("compact into %s: %w", formatFileName(progress.destination.file.slot), writeError)
		return e.failure
	}

	if err := e.reserveSpace(0, len(pages)*moveRecordBytes, 0); err != nil {
		return err
	}
	records := e.record[:0]
	e.index.prefetchMoves(victim, pages)
	for _, page := range pages {
		records = e.relocatePage(records, page, progress.destination.takeLocation(&e.files))
		progress.nextPage = page + 1
	}
	e.appendMaintenanceRecords(records)
	e.movedPageCount += uint64(len(pages))
	return nil
}

// relocatePage points the versions in a page of the victim at its copy, and appends
// the record of that. They may have been dropped.
func (e *Engine) relocatePage(records []byte, page uint32, to location) []byte {
	victim := e.compaction.victim
	owner, from := victim.owners[page], e.files.getLocation(victim, page)
	if owner == 0 {
		return records
	}
	e.files.releasePage(from, owner)
	s, block := e.index.resolveOwner(owner)
	previousBytes := len(records)
	switch {
	case e.index.moveEntries(s, block, from, to):
		records = appendMoveRecord(records, s.key, block, from, to)
	case e.index.movePaged(s, block, to):
		// A merge releases the pages of dropped versions first, so this one is the paged version.
		records = appendPagedMoveRecord(records, s.key, block, to)
	default:
		return records
	}
	if e.files.claimLocation(to, owner); s.isDeleted {
		return records[:previousBytes]
	}
	return records
}

// resumeDestination continues, after a restart, in the file that ends in the most
// dead pages. Otherwise each crash would use up a file of a full disk's reserve.
func (e *Engine) resumeDestination() {
	d := &e.compaction.destination
	d.nextPage = e.files.pagesPerFile
	for _, file := range e.files.slots {
		if file == nil || !file.isTracked() || e.isInTail(file) {
			continue
		}
		endPage := e.files.pagesPerFile
		for endPage > 1 && file.getOwner(endPage-1) == 0 {
			endPage--
		}
		if endPage < d.nextPage {
			*d = destination{file, endPage}
		}
	}
}

// selectPages returns up to maxCount live pages of the victim.
func (p *compactionProgress) selectPages(maxCount int) []uint32 {
	p.pages = p.pages[:0]
	for page := p.nextPage; int(page) < len(p.victim.owners) && len(p.pages) < maxCount; page++ {
		if p.victim.owners[page] != 0 {
			p.pages = append(p.pages, page)
		}
	}
	return p.pages
}

// gatherPages reads pages of file, and none of the dead ones between them. It needs
// maintenanceMutex. The caller releases the buffer.
func (e *Engine) gatherPages(file *logFile, pages []uint32) (*buffer.Buffer, error) {
	data, blocks := buffer.Get(len(pages)*pageBytes), e.compaction.blocks[:0]
	for _, page := range pages {
		blocks = append(blocks, Block{file: file, page: uint64(page)})
	}
	e.compaction.blocks = blocks
	read := PendingRead{blocks: blocks, data: data.Bytes, needsIO: true}
	e.loadInParallel(read)
	for run, runData := range read.iterateRuns() {
		if run[0].isLoaded {
			continue
		}
		if _, err := file.ReadAt(runData, int64(run[0].page)*pageBytes); err != nil {
			return data, err
		}
	}
	return data, nil
}
