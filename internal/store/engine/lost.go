package engine

import (
	"errors"
	"io"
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

// ListLost returns the versions of a segment that are stored without data. It visits every entry.
func (e *Engine) ListLost(key SegmentKey) (lost []CorruptBlock) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for block, stored := range e.index.iterateEntries(e.getSegment(key)) {
		if stored.location == lostLocation {
			lost = append(lost, CorruptBlock{block, stored.version})
		}
	}
	return lost
}

// storeMissingAsLost makes the versions on the missing pages of short files lost, and extends those
// files only once that is durable: no later start could tell their pages from intact ones.
func (e *Engine) storeMissingAsLost() error {
	var shortFiles []*logFile
	e.mutex.Lock()
	for _, file := range e.files.slots {
		if file == nil {
			continue
		}
		if short, isShort := file.File.(shortFile); isShort {
			shortFiles = append(shortFiles, file)
			e.moveToLost(file, short.pageCount)
		}
	}
	e.mutex.Unlock()
	if len(shortFiles) == 0 {
		return nil
	}
	if _, err := e.Commit(); err != nil {
		return err
	}
	for _, file := range shortFiles {
		if err := e.files.repairFile(file); err != nil {
			return err
		}
	}
	return nil
}

// moveToLost releases the pages of file from firstPage on. Those for whose record the disk has no space stay corrupt.
func (e *Engine) moveToLost(file *logFile, firstPage uint32) {
	for page := firstPage; page < e.files.pagesPerFile; page++ {
		if file.owners[page] == 0 {
			continue
		}
		s, block := e.index.resolveOwner(file.owners[page])
		from := e.files.getLocation(file, page)
		record := appendMoveRecord(e.record[:0], s.key, block, from, lostLocation)
		if e.reserveSpace(0, len(record), e.getMetadataReserve()) != nil {
			return
		}
		e.index.moveEntries(s, block, from, lostLocation)
		e.appendRecords(record)
	}
}
