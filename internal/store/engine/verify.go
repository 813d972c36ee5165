package engine

import (
	"fmt"

	"drainless/internal/platform/testhook"
)

// This file has the part of recovery that checks the replayed index against damaged files.

// verification connects the replay, verifyIndex and recordBoot.
type verification struct {
	// isRequired is set if the last commit has uncheckedFormatVersion.
	isRequired bool
	// slotRecords has the differences between the replayed index.pagedSlots and the verified one. The boot's first
	// commit logs them: a merge logs only the bits that memory lacks, and a resumed checkpoint starts with the replayed ones.
	slotRecords []byte
	// keepsFreeFiles is set if unreadable index pages have left files in use that may be free.
	keepsFreeFiles bool
	// missingIndexPages are on the missing pages of short files.
	missingIndexPages []missingVersion
}

// rebuildFileTable reads the index pages only if something is damaged, or may be.
func (e *Engine) rebuildFileTable(reader *logReader, end logCursor) {
	if end.address != lostAddress {
		head := e.files.slots[end.slot]
		head.lastCommit, head.durablePageCount = end.commit, end.page
	}
	if e.damage.LostCommitCount > 0 || e.verification.isRequired || !e.claimKnownPages() {
		e.verifyIndex(reader, end.commit)
		e.claimKnownPages()
	}
	for _, file := range e.files.slots {
		if file != nil && !file.isInUse && e.isInTail(file) {
			e.files.markInUse(file)
		}
	}
	e.listDamagedSegments()
}

// checkSpaceForKeptFiles refuses a start that would have no free file for the repair of the unreadable index pages.
func (e *Engine) checkSpaceForKeptFiles() error {
	if !e.verification.keepsFreeFiles {
		return nil
	}
	availableBytes, err := e.files.system.GetAvailableBytes()
	if requiredBytes := uint64(e.getDataReserve()+2) * uint64(e.files.getFileBytes()); err == nil && availableBytes < requiredBytes {
		return fmt.Errorf("%w: index pages of a log of format version %d are unreadable, so its upgrade needs %d free bytes, and has %d; "+
			"grow the file system, or run the previous release until it has repaired them", ErrFull, uncheckedFormatVersion, requiredBytes, availableBytes)
	}
	return err
}

// indexVerifier checks every reference to a page, including those in index pages.
type indexVerifier struct {
	*Engine
	reader  *logReader
	hasLoss bool
	// decisions has the results for the unsettled versions of one segment, which also apply to the versions that share their pages.
	decisions map[sharedPage]bool
	// failedChunks have index pages that could not be read.
	failedChunks []chunkReference
}

type sharedPage struct {
	block    uint64
	location location
	checksum uint32
}

// referenceKind tells what refers to a page.
type referenceKind uint8

const (
	referenceUnsettled referenceKind = iota
	referenceBuffered
	referencePaged
	referenceIndexPage
)

// referenceFilter reports whether a stored version or an index page keeps its page.
type referenceFilter func(s *segment, block uint64, stored entry, kind referenceKind) bool

// verifyIndex drops the versions whose page has been reused
// because the record that freed or moved it is lost. Of two claims, the checksum decides.
func (e *Engine) verifyIndex(reader *logReader, endCommit uint64) {
	testhook.MarkBranch("engine.index-verified")
	e.mutex.Lock()
	defer e.mutex.Unlock()
	v := indexVerifier{Engine: e, reader: reader, decisions: map[sharedPage]bool{}}
	replayedSlots := e.index.pagedSlots
	// claimed has one bit for each page of a slot.
	claimed, isUndecided := map[uint32][]byte{}, map[location]bool{}
	v.filterReferences(func(s *segment, block uint64, stored entry, kind referenceKind) bool {
		slot, page := e.files.splitLocation(stored.location)
		file := e.files.ensureRecoveredFile(slot)
		if file == nil || page >= file.durablePageCount {
			return false
		}
		pages := claimed[slot]
		if pages == nil {
			pages = make([]byte, e.files.pagesPerFile/8+1)
			claimed[slot] = pages
		}
		if pages[page/8]>>(page%8)&1 != 0 {
			isUndecided[stored.location] = true
		}
		pages[page/8] |= 1 << (page % 8)
		if short, isShort := file.File.(shortFile); isShort && page >= short.pageCount {
			missing := &e.scrub.missingBlocks
			if kind == referenceIndexPage {
				missing = &e.verification.missingIndexPages
			}
			*missing = append(*missing, missingVersion{blockAddress{s.key, block}, stored, kind == referencePaged})
		}
		return true
	})
	if len(isUndecided) > 0 {
		v.filterReferences(func(_ *segment, _ uint64, stored entry, _ referenceKind) bool {
			isOpen, isConflict := isUndecided[stored.location]
			if file, page := e.files.resolveLocation(stored.location); isOpen && ComputeChecksum(reader.loadPages(file, page, 1)) == stored.checksum {
				isUndecided[stored.location] = false
				return true
			}
			return !isConflict
		})
	}
	if v.hasLoss && e.damage.LostCommitCount == 0 {
		e.recordLoss(endCommit-1, 1)
	}
	if e.damage.LostCommitCount > 0 {
		v.dropFailedSets()
	}
	v.reconcilePagedSlots(replayedSlots)
}

// reconcilePagedSlots fills verification.slotRecords. While any index pages are unreadable it
// keeps every replayed bit, since only those pages name the files that they refer to.
func (v *indexVerifier) reconcilePagedSlots(replayed slotSet) {
	verified := &v.index.pagedSlots
	if v.verification.isRequired && len(v.failedChunks) > 0 {
		// The replayed bits may lack any file of those pages, and no later start checks that. A scan frees the others.
		v.verification.keepsFreeFiles = true
		for _, file := range v.files.slots {
			if file != nil {
				verified.setSlot(file.slot, true)
			}
		}
	}
	for slot := range uint32(8 * max(len(replayed), len(*verified))) {
		switch isPaged := verified.hasSlot(slot); {
		case isPaged == replayed.hasSlot(slot):
		case !isPaged && len(v.failedChunks) > 0:
			verified.setSlot(slot, true)
		default:
			v.verification.slotRecords = appendPagedSlotRecord(v.verification.slotRecords, slot, isPaged)
		}
	}
}

// dropFailedSets follows a lost commit, after which any page may have been reused, and no replica votes before its rebuild.
func (v *indexVerifier) dropFailedSets() {
	for _, reference := range v.failedChunks {
		x, s, c := &v.index, reference.segment, reference.findChunk()
		x.dropAllPaged(s, c)
		x.beginChange(c)
		v.recordDrop(s, c.getFirstBlock(), true)
		c.detail.paged = nil
		x.endChange(s, c)
	}
	v.failedChunks = nil
}

// filterReferences also recomputes index.pagedSlots.
func (v *indexVerifier) filterReferences(isKept referenceFilter) {
	x := &v.index
	x.pagedSlots, v.failedChunks = nil, nil
	var load pageLoad
	for s := range x.iterateSegments() {
		clear(v.decisions)
		x.dropNodes(s, func(node *unsettledNode) bool {
			return v.isDropped(s, node.block, node.entry, referenceUnsettled, isKept)
		})
		for c := range s.iterateChunks(0, maxChunkCount) {
			if c.detail == nil {
				continue
			}
			x.beginChange(c)
			x.dropEntries(s, c, func(stored entry) bool {
				return v.isDropped(s, c.getBlock(stored.offset), stored, referenceBuffered, isKept)
			})
			x.endChange(s, c)
			if set := c.getPageSet(); set != nil {
				for i, page := range set.pages {
					if page.location.hasPage() && !isKept(s, c.getFirstBlock(), page, referenceIndexPage) {
						set.pages[i].location = lostLocation
						v.recordDrop(s, c.getFirstBlock(), true)
					}
				}
				load.addPages(chunkReference{s, c.index}, set, set.selectWithParity())
			}
			if len(load.sets) == scanStepChunkCount {
				v.filterPaged(&load, isKept)
			}
		}
	}
	v.filterPaged(&load, isKept)
}

func (v *indexVerifier) isDropped(s *segment, block uint64, stored entry, kind referenceKind, isKept referenceFilter) bool {
	if !stored.location.hasPage() {
		return false
	}
	page := sharedPage{block, stored.location, stored.checksum}
	isDropped, isShared := v.decisions[page]
	if !isShared || kind == referencePaged {
		isDropped = !isKept(s, block, stored, kind)
	}
	if kind == referenceUnsettled {
		v.decisions[page] = isDropped
	}
	if isDropped {
		v.recordDrop(s, block, kind != referenceUnsettled)
	}
	return isDropped
}

func (v *indexVerifier) recordDrop(s *segment, block uint64, isSettled bool) {
	if v.hasLoss = true; v.index.replayed.hasImage(s, block, isSettled) {
		v.index.replayed = nil // No record drops the entry, so the checkpoint would restore it.
	}
}

// filterPaged empties load.
func (v *indexVerifier) filterPaged(load *pageLoad, isKept referenceFilter) {
	defer func() {
		load.data.Release()
		*load = pageLoad{}
	}()
	if v.reader.checkDevice() != nil {
		return
	}
	v.loadPages(load, v.finishInParallel)
	for i := range load.sets {
		pages := &load.sets[i]
		x, s, c := &v.index, pages.segment, pages.findChunk()
		if pages.hasFailed {
			v.countUnreadablePages(pages.set)
			v.failedChunks = append(v.failedChunks, pages.chunkReference)
			continue
		}
		x.beginChange(c)
		dataMask := pages.set.getDataMask()
		for offset := range dataMask.iterateOffsets() {
			if stored := pages.getEntry(offset); v.isDropped(s, c.getBlock(offset), stored, referencePaged, isKept) {
				x.dropPaged(s, c, offset)
			} else if pages.set.findMove(offset) == zeroLocation {
				x.pagedSlots.setSlot(v.files.getSlot(stored.location), true)
			}
		}
		x.endChange(s, c)
	}
}

// countUnreadablePages lets checkDevice tell a failing device from damage.
func (v *indexVerifier) countUnreadablePages(set *pageSet) {
	for _, page := range set.pages {
		if page.location.hasPage() {
			file, page := v.files.resolveLocation(page.location)
			v.reader.loadPages(file, page, 1)
		}
	}
}
