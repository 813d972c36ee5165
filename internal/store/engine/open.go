package engine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"drainless/internal/platform/buffer"
)

// Open recovers the log, or creates one, and makes a higher boot count durable.
// The error wraps ErrCorruptLog if acknowledged mutations may be missing; in
// that case no file has been changed.
func Open(fileSystem FileSystem, options Options) (*Engine, error) {
	options.FileBytes = cmp.Or(options.FileBytes, DefaultFileBytes)
	if err := ValidateFileBytes(options.FileBytes); err != nil {
		return nil, err
	}
	e := &Engine{}
	e.index.segments = map[SegmentKey]*segment{}
	e.files.system = fileSystem
	e.log.files = &e.files
	if err := e.load(options); err != nil {
		return nil, errors.Join(err, e.closeFiles())
	}
	return e, nil
}

func (e *Engine) load(options Options) error {
	names, err := e.files.system.List()
	if err != nil {
		return err
	}
	validCopy, err := e.loadSuperblock(names)
	if err != nil {
		return err
	}
	if validCopy >= 0 {
		err = e.recoverLog(names, validCopy)
	} else {
		err = e.createLog(names, options)
	}
	if err != nil {
		return err
	}
	e.index.files = &e.files
	if e.index.bootCount == 0 {
		e.index.incarnation = max(options.Random(), 1)
	}
	e.recovered = NodeState{e.index.incarnation, e.index.bootCount, e.appliedPosition}
	if _, err := e.mutate(appendNodeRecord(nil, e.index.incarnation, e.index.bootCount+1, e.index.nodeMetadata), 0); err != nil {
		return err
	}
	_, err = e.Commit()
	return err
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
	var readError error
	for copyIndex := range superblockCopyCount {
		if _, err := file.ReadAt(page.Bytes, int64(copyIndex)*pageBytes); err != nil {
			readError = err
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
	if validCopy < 0 {
		return validCopy, readError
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

// createLog formats a directory that has no valid superblock.
func (e *Engine) createLog(names []string, options Options) error {
	for _, name := range names {
		if _, isLogFile := parseFileName(name); isLogFile {
			if err := e.requireUnwritten(name); err != nil {
				return err
			}
		}
	}
	if e.superblockFile != nil {
		if err := e.superblockFile.Close(); err != nil {
			return err
		}
	}
	e.files.pagesPerFile = uint32(options.FileBytes / pageBytes)
	e.superblock = superblock{pagesPerFile: e.files.pagesPerFile, logID: options.Random(), startCommit: 1}
	var err error
	if e.superblockFile, err = e.files.system.Create(superblockName, superblockCopyCount*pageBytes, true); err != nil {
		return err
	}
	if err := e.files.createFile(true, runDirectly); err != nil {
		return err
	}
	e.log.logID, e.log.commit = e.superblock.logID, e.superblock.startCommit
	e.log.startBatch(e.files.takeFreeFile(), 0)
	return e.writeSuperblock(e.superblock, superblockCopyCount)
}

// requireUnwritten accepts only a file that an interrupted createLog left behind.
func (e *Engine) requireUnwritten(name string) error {
	file, sizeBytes, err := e.files.system.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	page := make([]byte, pageBytes)
	if sizeBytes >= pageBytes {
		if _, err := file.ReadAt(page, 0); err != nil {
			return err
		}
	}
	if name != formatFileName(0) || slices.Max(page) != 0 {
		return fmt.Errorf("%w: file %s exists, but no valid superblock does", ErrCorruptLog, name)
	}
	return nil
}
