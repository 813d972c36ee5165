package engine

import (
	"errors"
	"io"
	"slices"
	"syscall"
)

// classifyReadFailure returns the state of a block whose read has returned err, or
// has failed its checksum if err is nil.
func classifyReadFailure(err error) (state BlockState, isUnreadable bool) {
	if isResourceError(err) {
		return BlockUnavailable, false
	}
	return BlockCorrupt, err != nil && !errors.Is(err, io.EOF)
}

// isResourceError reports whether err is a lack of memory or descriptors, which says nothing about the device.
func isResourceError(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && (errno.Temporary() || errno == syscall.ENOMEM || errno == syscall.ENFILE || errno == syscall.ENOBUFS)
}

// ListLost returns the versions of a segment that are stored without data. No index page has any.
func (e *Engine) ListLost(key SegmentKey) (lost []CorruptBlock) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	s := e.getSegment(key)
	for position := -1; position < len(s.layers); position++ {
		lost = e.index.appendLost(lost, s.getLayer(position))
	}
	return lost
}

func (x *index) appendLost(lost []CorruptBlock, s *segment) []CorruptBlock {
	if !s.hasLostVersions {
		return lost
	}
	for c := range s.iterateChunks(0, maxChunkCount) {
		for stored := range c.iterateEntries(nil) {
			if stored.location == lostLocation {
				lost = append(lost, CorruptBlock{c.getBlock(stored.offset), stored.version})
			}
		}
	}
	for _, reference := range s.unsettled.order {
		if node := x.nodes.get(reference); node.location == lostLocation {
			lost = append(lost, CorruptBlock{node.block, node.version})
		}
	}
	return lost
}

// missingVersion is a version whose page Open has found absent.
type missingVersion struct {
	blockAddress
	entry
	isPaged bool
}

// storeMissingAsLost makes the versions and index pages on the missing pages of short files lost, and extends
// those files only once that is durable: no later start could tell their pages from intact ones. Without
// space for the records or for the extension a file stays short, and is removed once it is empty.
func (e *Engine) storeMissingAsLost() error {
	shortFiles := slices.DeleteFunc(slices.Clone(e.files.slots), func(file *logFile) bool { return file == nil || !file.isShort() })
	if len(shortFiles) == 0 {
		return nil
	}
	hasUnloggedLoss := map[*logFile]bool{}
	logLosses := func(losses []missingVersion, logLoss func(missingVersion)) {
		for _, missing := range losses {
			if e.reserveSpace(0, pagedLossRecordBytes, e.getMetadataReserve()) == nil {
				logLoss(missing)
			} else {
				hasUnloggedLoss[e.files.getFile(e.files.getSlot(missing.location))] = true
			}
		}
	}
	logLosses(e.verification.missingIndexPages, e.loseIndexPage)
	logLosses(e.scrub.missingBlocks, e.moveToLost)
	if _, err := e.Commit(); err != nil {
		return err
	}
	for _, file := range shortFiles {
		err := ErrFull
		if !hasUnloggedLoss[file] {
			err = e.files.repairFile(file)
		}
		if errors.Is(err, ErrFull) || isOutOfSpace(err) {
			file.isCopyOnWrite = true
		} else if err != nil {
			return err
		}
	}
	if d := &e.compaction.destination; d.file != nil && d.file.isShort() {
		d.file = nil
	}
	return nil
}

func (e *Engine) loseIndexPage(missing missingVersion) {
	x, s := &e.index, e.getSegment(missing.key)
	if x.moveEntries(s, missing.block, missing.location, lostLocation) {
		x.releaseFilePage(s, missing.block, missing.location)
		e.appendRecords(appendMoveRecord(e.record[:0], s.key, missing.block, missing.location, lostLocation))
	}
}

func (e *Engine) moveToLost(missing missingVersion) {
	x, s := &e.index, e.getSegment(missing.key)
	if x.moveEntries(s, missing.block, missing.location, lostLocation) {
		x.releasePage(s, missing.block, missing.location)
		e.appendRecords(appendMoveRecord(e.record[:0], s.key, missing.block, missing.location, lostLocation))
	} else if missing.isPaged {
		x.losePaged(s, missing.block, missing.entry)
		record := littleEndian.AppendUint64(appendPrefix(e.record[:0], recordPagedLoss, s.key), missing.block)
		e.appendRecords(littleEndian.AppendUint32(appendVersion(record, missing.version), missing.checksum))
	}
}

func (x *index) applyPagedLoss(d *decoder, s *segment) error {
	block, paged := d.readUint64(), entry{version: d.readVersion(), checksum: d.readUint32()}
	if err := (Extent{Version: paged.version, FirstBlock: block, BlockCount: 1}).validate(); err != nil {
		return err
	}
	x.losePaged(s, block, paged)
	return nil
}

// losePaged replaces the paged entry of block, if it has one, with a buffered one without data.
func (x *index) losePaged(s *segment, block uint64, paged entry) {
	if !s.findChunk(block / ChunkBlocks).isPaged(getOffset(block)) {
		return
	}
	c := x.ensureChunk(s, block/ChunkBlocks)
	x.beginChange(c)
	x.dropPaged(s, c, getOffset(block))
	x.endChange(s, c)
	paged.location = lostLocation
	x.putBlock(s, block, paged, true)
}
