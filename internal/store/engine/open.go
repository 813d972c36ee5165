package engine

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"unsafe"
)

// Open recovers the log, or creates one, and makes a higher boot count durable.
// If acknowledged mutations may be missing, it keeps the others and takes a new
// incarnation; see GetDamage. If the error wraps ErrCorruptLog, no file has changed.
func Open(fileSystem FileSystem, options Options) (*Engine, error) {
	if err := ValidateFileBytes(cmp.Or(options.FileBytes, MinFileBytes)); err != nil {
		return nil, err
	}
	e := newEngine(fileSystem, options)
	err := e.load()
	if err == nil {
		err = e.recordBoot(options.Random)
	}
	if err != nil {
		return nil, errors.Join(err, e.closeFiles())
	}
	return e, nil
}

func newEngine(fileSystem FileSystem, options Options) *Engine {
	e := &Engine{options: options}
	halfBytes := int(cmp.Or(options.IndexCacheBytes, DefaultIndexCacheBytes) / 2)
	e.cache = pageCache{maxPageCount: halfBytes / pageBytes, positions: map[pageKey]int{}}
	e.merge.bufferWeight = halfBytes / int(unsafe.Sizeof(entry{}))
	e.index.minMergeWeight = min(e.merge.bufferWeight+1, defaultMergeWeight)
	e.index.segments = map[SegmentKey]*segment{}
	e.files.system = fileSystem
	e.log.files = &e.files
	return e
}

func (e *Engine) load() error {
	names, err := e.files.system.List()
	if err != nil {
		return err
	}
	validCopy, err := e.loadSuperblock(names)
	if err != nil {
		return err
	}
	if validCopy < 0 {
		if isUnused, err := e.isDirectoryUnused(names); err != nil {
			return err
		} else if isUnused {
			return e.createLog()
		}
	}
	return e.recoverLog(names, validCopy)
}

func (e *Engine) recordBoot(generateRandom func() uint64) error {
	e.activateIndex()
	e.loadDamagedSets()
	e.scan.minTrackedCount = 2 + 2*e.merge.bufferWeight/int(e.files.pagesPerFile)
	availableBytes, err := e.files.system.GetAvailableBytes()
	if err != nil {
		return err
	}
	e.updateCapacity(availableBytes)
	hasLostCommits := e.damage.LostCommitCount > 0
	if e.index.bootCount == 0 || hasLostCommits {
		e.index.incarnation = max(generateRandom(), 1)
	}
	if len(e.verification.slotRecords) > 0 {
		if err := e.applyMaintenanceRecords(e.verification.slotRecords, 0); err != nil {
			return err
		}
	}
	if hasLostCommits {
		e.index.bootCount = max(e.index.bootCount, 1)
		if err := e.dropCutsAfterLoss(); err != nil {
			return err
		}
	}
	e.recovered = NodeState{e.index.incarnation, e.index.bootCount, e.appliedPosition}
	if _, err := e.mutate(appendNodeRecord(nil, e.index.incarnation, e.index.bootCount+1, e.index.nodeMetadata), 0); err != nil {
		return err
	}
	e.logUnreadableSetsIfPossible()
	if err := e.storeMissingAsLost(); err != nil {
		return err
	}
	e.verification = verification{}
	// The next boot must not find the lost commits again. On a full disk, a
	// checkpoint or a compaction that was interrupted holds the metadata reserve.
	for hasProgressed := true; ; {
		_, err := e.Commit()
		isReady := (!hasLostCommits || !e.hasUnprotectedCommit()) && e.files.ensureFreeFiles(e.getMetadataReserve()+1) == nil
		if err != nil || isReady || !hasProgressed {
			return err
		}
		if hasProgressed, err = e.Maintain(); err != nil && e.failure != nil {
			return err
		}
	}
}

func selectFileBytes(availableBytes uint64) int64 {
	return min(max(int64(1)<<bits.Len64(availableBytes/defaultFileCount)/2, minDefaultFileBytes), maxDefaultFileBytes)
}

// createLog formats a directory that isDirectoryUnused has accepted.
func (e *Engine) createLog() error {
	availableBytes, err := e.files.system.GetAvailableBytes()
	if err != nil {
		return err
	}
	e.files.pagesPerFile = uint32(cmp.Or(e.options.FileBytes, selectFileBytes(availableBytes)) / pageBytes)
	e.superblock = superblock{pagesPerFile: e.files.pagesPerFile, logID: e.options.Random(), startCommit: 1}
	if err := e.createSuperblock(); err != nil {
		return err
	}
	if err := e.files.createFile(true, runDirectly); err != nil {
		return err
	}
	e.log.logID, e.log.commit = e.superblock.logID, e.superblock.startCommit
	e.log.startBatch(e.files.takeFreeFile(), 0)
	return e.writeSuperblock(e.superblock, superblockCopyCount)
}

// isDirectoryUnused reports whether it has at most what an interrupted createLog leaves.
func (e *Engine) isDirectoryUnused(names []string) (bool, error) {
	for _, name := range names {
		if slot, isLogFile := parseFileName(name); isLogFile && slot > 0 {
			return false, nil
		}
	}
	if !slices.Contains(names, formatFileName(0)) {
		return true, nil
	}
	page, _, err := e.readFirstPage(formatFileName(0))
	return err == nil && slices.Max(page) == 0, err
}

// readFirstPage returns zeros for a file that is shorter than a page.
func (e *Engine) readFirstPage(name string) (page []byte, sizeBytes int64, err error) {
	file, sizeBytes, err := e.files.system.Open(name)
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	if page = make([]byte, pageBytes); sizeBytes >= pageBytes {
		_, err = file.ReadAt(page, 0)
	}
	return page, sizeBytes, err
}
