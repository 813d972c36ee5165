package engine

import (
	"cmp"
	"fmt"
	"slices"

	"drainless/internal/platform/buffer"
)

func (s superblock) getStartCursor() logCursor {
	return logCursor{address: s.start, commit: s.startCommit, isStart: true}
}

// loadSuperblock reads the newest valid copy and returns its index, or -1.
func (e *Engine) loadSuperblock(names []string) (validCopy int, err error) {
	validCopy = -1
	if !slices.Contains(names, superblockName) {
		return validCopy, nil
	}
	file, sizeBytes, err := e.files.system.Open(superblockName)
	if err != nil {
		return validCopy, err
	}
	e.superblockFile = file
	if sizeBytes != superblockCopyCount*pageBytes {
		return validCopy, nil
	}
	page := buffer.Get(pageBytes)
	defer page.Release()
	for copyIndex := range superblockCopyCount {
		if _, err := file.ReadAt(page.Bytes, int64(copyIndex)*pageBytes); err != nil {
			continue
		}
		candidate, isValid, err := decodeSuperblock(page.Bytes)
		if err != nil {
			return -1, err
		}
		order := cmp.Or(cmp.Compare(candidate.confirmedCommit, e.superblock.confirmedCommit), cmp.Compare(candidate.startCommit, e.superblock.startCommit))
		if isValid && (validCopy < 0 || order > 0) {
			e.superblock, validCopy = candidate, copyIndex
		}
	}
	return validCopy, nil
}

// writeSuperblock replaces copyCount copies, one after the other and the older
// first, so that a torn write leaves the latest confirmation intact.
func (e *Engine) writeSuperblock(s superblock, copyCount int) error {
	page := buffer.Get(pageBytes)
	defer page.Release()
	s.encode(page.Bytes)
	for range copyCount {
		if _, err := e.superblockFile.WriteAt(page.Bytes, int64(e.olderCopy)*pageBytes); err != nil {
			return err
		}
		if err := e.superblockFile.Sync(); err != nil {
			return err
		}
		e.olderCopy = (e.olderCopy + 1) % superblockCopyCount
	}
	return nil
}

// createSuperblock replaces a superblock file that has no valid copy.
func (e *Engine) createSuperblock() (err error) {
	if e.superblockFile != nil {
		if err := e.superblockFile.Close(); err != nil {
			return err
		}
	}
	e.superblockFile, err = e.files.system.Create(superblockName, superblockCopyCount*pageBytes, true)
	return err
}

// verifySuperblock returns an error unless both copies are intact.
func (e *Engine) verifySuperblock() error {
	e.superblockMutex.Lock()
	defer e.superblockMutex.Unlock()
	pages := buffer.Get(superblockCopyCount * pageBytes)
	defer pages.Release()
	if _, err := e.superblockFile.ReadAt(pages.Bytes, 0); err != nil {
		return err
	}
	for copyIndex := range superblockCopyCount {
		if !hasValidChecksum(getPage(pages.Bytes, copyIndex)[:superblockBytes]) {
			return fmt.Errorf("copy %d of the superblock is corrupt", copyIndex)
		}
	}
	return nil
}

// Confirm records in the superblock which commits are durable. From then on,
// recovery reports damage to the last of them as a lost commit if its parity
// page cannot restore it. A second call records it in the other copy. An error is
// fatal, as for Commit.
func (e *Engine) Confirm() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.failure != nil || e.olderConfirmedCommit >= e.log.durableCommit {
		return e.failure
	}
	return e.confirmCommit(e.log.durableCommit)
}

// confirmCommit records that commit has been synced.
func (e *Engine) confirmCommit(commit uint64) error {
	return e.updateSuperblock(1, func(next *superblock) { next.confirmedCommit = max(next.confirmedCommit, commit) })
}

// updateSuperblock replaces copyCount copies. It releases the caller's hold on
// e.mutex meanwhile.
func (e *Engine) updateSuperblock(copyCount int, update func(next *superblock)) error {
	e.runUnlocked(e.superblockMutex.Lock)
	defer e.superblockMutex.Unlock()
	if e.failure != nil {
		return e.failure
	}
	next := e.superblock
	update(&next)
	var err error
	e.runUnlocked(func() { err = e.writeSuperblock(next, copyCount) })
	if err != nil {
		e.failure = fmt.Errorf("write superblock: %w", err)
		return e.failure
	}
	e.olderConfirmedCommit, e.superblock = e.superblock.confirmedCommit, next
	return nil
}
