package engine

import (
	"fmt"

	"drainless/internal/platform/buffer"
	"drainless/internal/platform/testhook"
)

const (
	// Compaction runs while the files in use exceed targetSpacePercent of the live
	// data. From maxSpacePercent on, writers wait for it.
	targetSpacePercent = 165
	maxSpacePercent    = 180
	// victimSampleCount bounds the candidates that are compared for one victim.
	victimSampleCount = 2048
	// stepPageCount bounds the pages that one step reads, and so the time that a
	// commit waits behind it for the disk. Under large commits, each operation of
	// a step waits for those, so it takes largeStepPageCount to keep up.
	stepPageCount      = 256
	largeStepPageCount = 1024
	largeCommitBytes   = 1 << 20
	// maxGapPageCount is the longest run of dead pages that a disk reads faster
	// than it starts another read.
	maxGapPageCount = 64
	// pacedSpanPageCount bounds one read from a disk while compaction is not
	// urgent, since each operation of a commit may wait behind it.
	pacedSpanPageCount = 64
)

// compactionProgress is the state of moving the live pages of a victim file to a
// destination file. A destination has only data pages and is no part of the
// chain of commits. That keeps the copying out of the commits for which writers
// wait, and keeps long-lived pages apart from new ones.
type compactionProgress struct {
	victim   *logFile
	nextPage uint32
	// destination is nil until a step needs one.
	destination     *logFile
	destinationPage uint32
	// pages is the buffer of selectPages.
	pages []uint32
	// nextSlot is where the next search for a victim starts.
	nextSlot int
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
		e.files.retireFile(progress.victim, e.log.getLatestCommit())
		progress.victim, hasProgressed = nil, true
	}
	if progress.victim == nil {
		if progress.destination != nil && progress.destination.livePageCount == 0 {
			progress.destination = nil // It is a candidate now.
		}
		progress.victim, progress.nextPage = e.selectVictim(), 0
		hasProgressed = hasProgressed || progress.victim != nil
	}
	return hasProgressed, nil
}

// selectVictim returns the file with the fewest live pages, or nil if compaction
// is not needed or would gain too little.
func (e *Engine) selectVictim() *logFile {
	isShortOfSpace := e.isShortOfSpace()
	if !isShortOfSpace && e.files.inUseCount <= e.getTargetFileCount() {
		return nil
	}
	pagesPerFile := int(e.files.pagesPerFile)
	minGain := pagesPerFile / 4
	if isShortOfSpace {
		// Logging the moves of a file costs a few pages.
		minGain = 4 + pagesPerFile/32
	}
	maxLiveCount := pagesPerFile - minGain
	if e.files.isFull && e.checkpoint.isRunning && len(e.files.free) <= e.getMetadataReserve() {
		maxLiveCount = 0 // The checkpoint needs the remaining files.
	}
	var victim *logFile
	candidateCount, tailDeadPageCount := 0, 0
	for range e.files.slots {
		e.compaction.nextSlot = (e.compaction.nextSlot + 1) % len(e.files.slots)
		switch file := e.files.slots[e.compaction.nextSlot]; {
		case file == nil || !file.isInUse || file.isUnreadable || file.lastCommit == e.log.commit || file == e.compaction.destination:
		case e.isInTail(file):
			tailDeadPageCount += max(0, pagesPerFile-file.livePageCount-minGain+1)
		case file.livePageCount == 0:
			return file
		case file.livePageCount <= maxLiveCount:
			if victim == nil || file.livePageCount < victim.livePageCount {
				victim = file
			}
			if candidateCount++; candidateCount == victimSampleCount {
				return victim
			}
		}
	}
	// A new checkpoint releases the tail, but takes as much space as the last one.
	if victim == nil && isShortOfSpace && !e.checkpoint.isRunning && tailDeadPageCount > e.index.getCheckpointBytes()/pageBytes {
		e.checkpoint.isRequested = true
	}
	return victim
}

// stepLimits are the page counts that bound one step of compaction.
type stepLimits struct {
	// maxReadCount bounds all reads, and maxSpanCount one read.
	maxReadCount, maxSpanCount int
}

func (e *Engine) getStepLimits() stepLimits {
	switch {
	case e.meanCommitBytes >= largeCommitBytes:
		return stepLimits{largeStepPageCount, largeStepPageCount}
	case e.getHeadroomRatio() > 0:
		return stepLimits{stepPageCount, pacedSpanPageCount}
	}
	return stepLimits{stepPageCount, stepPageCount}
}

// movePages copies the next live pages of the victim to the destination, syncs
// them, and then logs their new locations. It does not verify them: a corrupt
// page still fails its checksum in the new location.
func (e *Engine) movePages() error {
	progress := &e.compaction
	if err := e.ensureDestination(); err != nil {
		return err
	}
	victim, destination := progress.victim, progress.destination
	limits := e.getStepLimits()
	pages := progress.selectPages(int(e.files.pagesPerFile-progress.destinationPage), limits)
	if len(pages) == 0 {
		return nil // The remaining pages belong to detached chunks.
	}
	var readError, writeError error
	e.runUnlocked(func() {
		var data *buffer.Buffer
		if data, readError = gatherPages(victim, pages, limits); readError == nil {
			if _, writeError = destination.WriteAt(data.Bytes, int64(progress.destinationPage)*pageBytes); writeError == nil {
				writeError = destination.Sync()
			}
		}
		data.Release()
	})
	if readError != nil {
		victim.isUnreadable, progress.victim = !isResourceError(readError), nil
		return fmt.Errorf("compact %s: %w", formatFileName(victim.slot), readError)
	}
	if writeError != nil {
		e.failure = fmt.Errorf("compact into %s: %w", formatFileName(destination.slot), writeError)
		return e.failure
	}

	if err := e.reserveSpace(0, len(pages)*moveRecordBytes, 0); err != nil {
		return err
	}
	records := e.record[:0]
	e.index.prefetchMoves(victim, pages)
	for _, page := range pages {
		records = e.relocatePage(records, page)
		progress.nextPage = page + 1
		progress.destinationPage++
	}
	e.appendRecords(records)
	e.maintenanceBytes += len(records)
	e.movedPageCount += uint64(len(pages))
	if progress.destinationPage == e.files.pagesPerFile {
		progress.destination = nil
	}
	return nil
}

// relocatePage points the entries of a page of the victim at the destination's next
// page, and appends the record of that. They may have died during the copy.
func (e *Engine) relocatePage(records []byte, page uint32) []byte {
	progress := &e.compaction
	owner := progress.victim.owners[page]
	if owner == 0 {
		return records
	}
	s, block := e.index.resolveOwner(owner)
	from, to := e.files.getLocation(progress.victim, page), e.files.getLocation(progress.destination, progress.destinationPage)
	if s.isDeleted {
		return records
	}
	entryCount := e.index.moveEntries(s, block, from, to)
	if entryCount == 0 {
		return records
	}
	e.files.claimPage(progress.destination, progress.destinationPage, owner)
	for range entryCount - 1 {
		e.files.sharePage(to)
	}
	return appendMoveRecord(records, s.key, block, from, to)
}

func (e *Engine) ensureDestination() error {
	if e.compaction.destination != nil {
		return nil
	}
	if err := e.reserveSpace(0, 0, 1); err != nil {
		return err
	}
	file := e.files.takeFreeFile()
	file.durablePageCount, file.lastCommit = e.files.pagesPerFile, 0
	// The first page of a file never has data, which keeps zeroLocation unused.
	e.compaction.destination, e.compaction.destinationPage = file, 1
	return nil
}

// resumeDestination continues, after a restart, in the file that ends in the most
// dead pages. Otherwise each crash would use up a file of a full disk's reserve.
func (e *Engine) resumeDestination() {
	e.compaction.destinationPage = e.files.pagesPerFile
	for _, file := range e.files.slots {
		if file == nil || !file.isInUse || e.isInTail(file) {
			continue
		}
		endPage := e.files.pagesPerFile
		for endPage > 1 && file.owners[endPage-1] == 0 {
			endPage--
		}
		if endPage < e.compaction.destinationPage {
			e.compaction.destination, e.compaction.destinationPage = file, endPage
		}
	}
}

// selectPages returns up to maxCount live pages of the victim. With the gaps that
// are read between them, they are at most limits.maxReadCount.
func (p *compactionProgress) selectPages(maxCount int, limits stepLimits) []uint32 {
	p.pages = p.pages[:0]
	readCount := 0
	for page := p.nextPage; int(page) < len(p.victim.owners) && len(p.pages) < maxCount; page++ {
		if p.victim.owners[page] == 0 {
			continue
		}
		if readCount++; len(p.pages) > 0 {
			if gapCount := int(page - p.pages[len(p.pages)-1] - 1); gapCount <= maxGapPageCount {
				readCount += gapCount
			}
		}
		if readCount > limits.maxReadCount {
			break
		}
		p.pages = append(p.pages, page)
	}
	return p.pages
}

// gatherPages returns the pages of selectPages. The caller releases the buffer.
func gatherPages(file *logFile, pages []uint32, limits stepLimits) (*buffer.Buffer, error) {
	data := buffer.Get(limits.maxReadCount * pageBytes)
	for start, end := 0, 1; start < len(pages); start, end = end, end+1 {
		for end < len(pages) && int(pages[end]-pages[end-1]-1) <= maxGapPageCount && int(pages[end]-pages[start]) < limits.maxSpanCount {
			end++
		}
		span := data.Bytes[start*pageBytes:][:int(pages[end-1]-pages[start]+1)*pageBytes]
		if _, err := file.ReadAt(span, int64(pages[start])*pageBytes); err != nil {
			return data, err
		}
		for i, page := range pages[start:end] {
			if offset := int(page - pages[start]); offset != i {
				copy(getPage(span, i), getPage(span, offset))
			}
		}
	}
	data.Bytes = data.Bytes[:len(pages)*pageBytes]
	return data, nil
}
