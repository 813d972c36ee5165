package engine

import (
	"fmt"

	"drainless/internal/buffer"
	"drainless/internal/testhook"
)

const (
	// Compaction runs while the files in use exceed targetSpacePercent of the live
	// data. From maxSpacePercent on, writers wait for it.
	targetSpacePercent = 160
	maxSpacePercent    = 175
	// victimSampleCount bounds the candidates that are compared for one victim.
	victimSampleCount = 2048
	stepPageCount     = stepBytes / pageBytes
)

// compactionProgress is the file whose live pages are being moved to the end of
// the log.
type compactionProgress struct {
	victim   *logFile
	nextPage uint32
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
		progress.victim, progress.nextPage = e.selectVictim(), 0
		hasProgressed = hasProgressed || progress.victim != nil
	}
	return hasProgressed, nil
}

// selectVictim returns the file with the fewest live pages, or nil if compaction
// is not needed or would gain too little.
func (e *Engine) selectVictim() *logFile {
	isShortOfSpace := e.isShortOfSpace()
	if !isShortOfSpace && e.files.inUseCount <= e.getLiveFileCount(targetSpacePercent)+2 {
		return nil
	}
	pagesPerFile := int(e.files.pagesPerFile)
	minGain := pagesPerFile / 4
	if isShortOfSpace {
		// Moving the pages of a file costs a few header pages.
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
		case file == nil || !file.isInUse || file.isUnreadable || file.lastCommit == e.log.commit:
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

// movePages appends the next live pages of the victim to the log.
func (e *Engine) movePages() error {
	victim := e.compaction.victim
	firstPage := e.compaction.nextPage
	for victim.owners[firstPage] == 0 {
		firstPage++
	}
	endPage := min(firstPage+stepPageCount, e.files.pagesPerFile)
	for victim.owners[endPage-1] == 0 {
		endPage--
	}
	var isLive [stepPageCount]bool
	for page := firstPage; page < endPage; page++ {
		isLive[page-firstPage] = victim.owners[page] != 0
	}

	data := buffer.Get(int(endPage-firstPage) * pageBytes)
	defer data.Release()
	var checksums [stepPageCount]uint32
	var err error
	e.runUnlocked(func() {
		_, err = victim.ReadAt(data.Bytes, int64(firstPage)*pageBytes)
		for i := range int(endPage - firstPage) {
			if isLive[i] {
				checksums[i] = ComputeChecksum(getPage(data.Bytes, i))
			}
		}
	})
	if err != nil {
		victim.isUnreadable, e.compaction.victim = true, nil
		return fmt.Errorf("compact %s: %w", formatFileName(victim.slot), err)
	}

	for page := firstPage; page < endPage; page++ {
		if victim.owners[page] != 0 {
			i := int(page - firstPage)
			if err := e.movePage(victim, page, getPage(data.Bytes, i), checksums[i]); err != nil {
				return err
			}
		}
		e.compaction.nextPage = page + 1
	}
	return nil
}

func (e *Engine) movePage(victim *logFile, page uint32, data []byte, checksum uint32) error {
	if err := e.reserveSpace(1, moveRecordBytes, 0); err != nil {
		return err
	}
	owner, from := victim.owners[page], e.files.getLocation(victim, page)
	s, block := e.index.resolveOwner(owner)
	stored := e.index.findPageEntry(s, block, from)
	if checksum == stored.checksum {
		stored.location = e.log.appendPage(data, checksum, owner)
		e.maintenanceBytes += pageBytes
		e.movedPageCount++
	} else {
		testhook.MarkBranch("engine.move-corrupt")
		stored.location = lostLocation
	}
	e.files.releasePage(from)
	e.appendRecords(appendMoveRecord(e.record[:0], s.key, block, from, stored.location))
	e.maintenanceBytes += moveRecordBytes
	return nil
}
