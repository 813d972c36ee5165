package engine

import (
	"errors"
	"math"
	"sync/atomic"
)

const (
	// stepBytes is about the most that one step of a checkpoint appends.
	stepBytes = 256 << 10
	// zeroFillCommitBytes is the mean commit size below which new files are
	// zero-filled. That writes every page twice, but saves small commits the
	// journal write with which a file system marks an extent as written.
	zeroFillCommitBytes = 256 << 10
	maxSpareFileCount   = 8
	// fixedReserveFileCount is the data reserve of an empty index.
	fixedReserveFileCount = 4
	// While there is room, compaction runs once the files in use exceed targetSpacePercent
	// of the live data. From maxSpacePercent on, writers wait for it.
	targetSpacePercent = 165
	maxSpacePercent    = 180
	// All files exceed softCapacityPercent of the capacity only up to tightSpacePercent of the live
	// data. The reserve of a small node may add to that, since the files in use get minSpacePercent.
	softCapacityPercent = 82
	tightSpacePercent   = 137
	minSpacePercent     = 120
	// While there are too many files, one is removed for each repaymentFileCount that compaction
	// frees. Busy writers would otherwise take them all, and keep whatever a scan let them add.
	repaymentFileCount = 8
	// scanHeadroomDivisor divides the capacity into the part that compaction keeps free, for
	// the writes that arrive while it waits for a scan.
	scanHeadroomDivisor = 50
	// maxPacedFraction is the part of the spare files, and of the space between
	// the results of getFileCountLimits, that postponed maintenance may use up.
	maxPacedFraction = 0.75
)

// maintenance is the state of checkpointing and compaction. It is guarded by
// the engine's mutex, except where noted.
type maintenance struct {
	// superblockFile and olderCopy, the index of the copy to
	// replace next, are guarded by superblockMutex.
	superblockFile File
	olderCopy      int
	// superblock is the newer copy. The other differs at most in confirmedCommit,
	// which is at least olderConfirmedCommit.
	superblock           superblock
	olderConfirmedCommit uint64

	// unprotectedCommit is the latest commit whose metadata is damaged or has no
	// parity page. A checkpoint is due until replay starts after it.
	unprotectedCommit uint64

	// hasLossReserve is set once this boot has had the free files for getLossReserve.
	hasLossReserve bool

	checkpoint checkpointProgress
	compaction compactionProgress
	merge      mergeProgress
	scan       ownerScan

	// maintenanceBytes is the part of the open commit that maintenance appended,
	// and previousWriteBytes the rest of the previous commit.
	maintenanceBytes, previousWriteBytes int
	meanCommitBytes                      int
	movedPageCount, checkpointCount      uint64
	indexReadCount, indexWriteCount      uint64
	// These are the results of GetWriteLoad.
	pendingWriteBytes, spareFileCount atomic.Int64
}

func (m *maintenance) recordCommitSize(commitBytes int) {
	m.previousWriteBytes, m.maintenanceBytes = commitBytes-m.maintenanceBytes, 0
	m.meanCommitBytes += (commitBytes - m.meanCommitBytes) / 16
}

// hasCommitBudget reports whether maintenance may add to the open commit. Its
// share grows with the load, so that it keeps up without making the small
// commits of a light load slow.
func (m *maintenance) hasCommitBudget() bool {
	return m.maintenanceBytes < stepBytes+m.previousWriteBytes
}

func (e *Engine) appendMaintenanceRecords(records []byte) {
	e.appendRecords(records)
	e.maintenanceBytes += len(records)
}

// The reserves are the numbers of files that must stay free after a mutation of
// each class. Maintenance may use all files: it needs room for a checkpoint and
// for the live pages of one file. Metadata may use the next files, and the data
// reserve allows for a second checkpoint, since the previous one is freed only
// when its successor is complete.

func (e *Engine) getCheckpointFileCount() int {
	return e.index.getCheckpointBytes() / int(e.files.getFileBytes()-pageBytes)
}

// getLossFileCount returns the files for the checkpoint after a lost commit, which may invalidate
// one that was almost complete. Up to a quarter of a file fits in the other reserves.
func (e *Engine) getLossFileCount() int {
	fileBytes := int(e.files.getFileBytes() - pageBytes)
	return (e.index.getCheckpointBytes() + fileBytes*3/4) / fileBytes
}

// getLossReserve is zero until the log has had those files. One that an earlier release
// has filled lacks them, and could free none without its fences and discards.
func (e *Engine) getLossReserve() int {
	if !e.hasLossReserve {
		return 0
	}
	return e.getLossFileCount()
}

func (e *Engine) getMetadataReserve() int { return e.getCheckpointFileCount() + 2 + e.getLossReserve() }
func (e *Engine) getDiscardReserve() int {
	return 2*e.getCheckpointFileCount() + 3 + e.getLossReserve()
}
func (e *Engine) getDataReserve() int {
	return 2*e.getCheckpointFileCount() + fixedReserveFileCount + e.getLossReserve()
}

// getLiveFileCount returns the number of files that the live data and the
// index would fill, multiplied by percent/100.
func (e *Engine) getLiveFileCount(percent int) int {
	pageCount := e.index.livePageCount + e.index.indexPageCount + e.index.getCheckpointBytes()/pageBytes
	return pageCount * percent / 100 / int(e.files.pagesPerFile)
}

// getFreeFileTarget returns the reserve plus the spare files, which are created
// ahead of the writes.
func (e *Engine) getFreeFileTarget() int {
	return e.getDataReserve() - e.getLossReserve() + e.getLossFileCount() + min(1+e.getLiveFileCount(6), maxSpareFileCount)
}

// isShortOfSpace reports whether free files can only come from compaction.
func (e *Engine) isShortOfSpace() bool {
	return e.files.isFull && len(e.files.free)+len(e.files.retired) < e.getFreeFileTarget()
}

// isCompactionBehind reports whether the log should stop growing because
// compaction is about to free a file.
func (e *Engine) isCompactionBehind() bool {
	_, limit := e.getFileCountLimits()
	return e.compaction.victim != nil && e.files.inUseCount > limit
}

// getFileCountLimits returns the files in use above which compaction runs, and
// those above which writers wait for it.
func (e *Engine) getFileCountLimits() (target, limit int) {
	capacity := e.space.capacityFileCount
	total := min(max(capacity*softCapacityPercent/100, e.getLiveFileCount(tightSpacePercent)), capacity-capacity/scanHeadroomDivisor)
	limit = max(total-e.getFreeFileTarget()-1, min(e.getLiveFileCount(minSpacePercent)+4, total))
	target = limit - max(2, (limit-e.getLiveFileCount(100))/8)
	return min(target, e.getLiveFileCount(targetSpacePercent)+2), min(limit, e.getLiveFileCount(maxSpacePercent)+4)
}

// GetHeadroomRatio returns how much Maintain can be postponed in favor of commits: 1 if it
// has kept up, falling to 0 well before writers would have to wait for it.
func (e *Engine) GetHeadroomRatio() float64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.getHeadroomRatio()
}

func (e *Engine) getHeadroomRatio() float64 {
	if e.files.isFull {
		return 0
	}
	target, limit := e.getFileCountLimits()
	freeTarget := e.getFreeFileTarget()
	usedSpace := float64(e.files.inUseCount-target) / float64(limit-target)
	usedSpares := float64(freeTarget-len(e.files.free)-len(e.files.retired)) / float64(freeTarget-e.getDataReserve())
	return max(0, 1-max(usedSpace, usedSpares, e.getMergeBacklog(), e.getCheckpointDelay(), 0)/maxPacedFraction)
}

// GetWriteLoad returns the size of the writes in the open commit, and the number of files
// that writers of data may fill before they should wait for Maintain. Bulk writers should leave the last one.
// Writing regardless is correct, but lets the files grow. It takes no lock, and has the values of the latest write,
// commit or Maintain.
func (e *Engine) GetWriteLoad() (pendingBytes, spareFileCount int) {
	return int(e.pendingWriteBytes.Load()), int(e.spareFileCount.Load())
}

func (e *Engine) publishWriteLoad() {
	awaitsCompaction := e.isCompactionBehind()
	if e.files.isFull {
		// The file that compaction is freeing comes sooner than the retry after ErrFull.
		awaitsCompaction = len(e.files.retired) > 0 || e.compaction.victim != nil && len(e.files.free) >= e.getMetadataReserve()
	}
	spareFileCount := len(e.files.free) - e.getDataReserve()
	switch {
	case awaitsCompaction:
	case e.files.isFull:
		spareFileCount = math.MaxInt
	default:
		spareFileCount = max(spareFileCount, 0) + 1 // A write can create a file, but holds the mutex meanwhile.
	}
	if !e.files.isFull && e.getMergeBacklog() > 1 {
		spareFileCount = min(spareFileCount, 1)
	}
	e.pendingWriteBytes.Store(int64(e.log.pendingBytes - e.maintenanceBytes))
	e.spareFileCount.Store(int64(spareFileCount))
}

// A checkpoint that is late and makes progress suspends the steps after the first urgentStepCount.
const urgentStepCount = 4

var maintenanceSteps = [...]func(*Engine) (hasProgressed bool, err error){
	(*Engine).removeCopyOnWriteFile, (*Engine).adjustFreeFiles, (*Engine).logUnreadableSets, (*Engine).advanceCheckpoint,
	(*Engine).resolveChunks, (*Engine).mergeChunks, (*Engine).foldLayers, (*Engine).advanceScan, (*Engine).advanceCompaction, (*Engine).evictOwners,
}

// Maintain does one bounded step of deletion, merging, checkpointing, compaction and
// creating or removing files, and reports whether it did anything. Call it until it
// reports false, and again after each Commit; what it appends needs a Commit
// too. An error is fatal only if Commit returns it as well.
func (e *Engine) Maintain() (bool, error) {
	e.maintenanceMutex.Lock()
	defer e.maintenanceMutex.Unlock()
	availableBytes, stepErrors := e.files.system.GetAvailableBytes()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	defer e.publishWriteLoad()
	if e.failure != nil {
		return false, e.failure
	}
	if stepErrors == nil {
		e.updateCapacity(availableBytes)
	}
	hasProgressed := e.files.recycleFiles(e.log.durableCommit)
	hasProgressed = e.index.releaseDeletedChunks() || hasProgressed
	for index, step := range maintenanceSteps {
		if index == urgentStepCount && hasProgressed && e.getCheckpointDelay() > 1 {
			break
		}
		if e.mutex.yield(); e.failure != nil {
			return false, e.failure
		}
		hasStepped, err := step(e)
		if err != nil && !errors.Is(err, ErrFull) {
			stepErrors = errors.Join(stepErrors, err)
		}
		hasProgressed = hasProgressed || hasStepped
	}
	return hasProgressed, stepErrors
}

// adjustFreeFiles creates or removes one file.
func (e *Engine) adjustFreeFiles() (bool, error) {
	e.hasLossReserve = e.hasLossReserve || len(e.files.free) >= e.getDataReserve()+e.getLossFileCount()
	freeCount, target := len(e.files.free), e.getFreeFileTarget()
	isLoadLight := e.meanCommitBytes < zeroFillCommitBytes
	// Spare files that were created under a heavy load would slow the next
	// thousands of small commits.
	needsWrittenFile := isLoadLight && freeCount == target && !e.files.free[freeCount-1].isWritten
	_, limit := e.getFileCountLimits()
	isRepaymentDue := e.files.getFileCount() > limit+target+1 && e.compaction.freedFileCount >= repaymentFileCount && freeCount > e.getDataReserve()+1
	switch {
	case isRepaymentDue, freeCount > target+1+min(e.getLiveFileCount(10), max(0, limit-e.files.inUseCount)):
		e.files.isFull, e.compaction.freedFileCount = false, 0
		return true, e.files.removeFreeFile(e.runUnlocked)
	case freeCount >= target && !needsWrittenFile:
		e.files.isFull = false
		return false, nil
	case freeCount > e.getDataReserve() && len(e.files.retired) > 0, freeCount >= e.getDataReserve() && e.isCompactionBehind():
		return false, nil
	}
	// The reserve is rarely written, so only spare files are worth zero-filling.
	err := e.files.createFile(isLoadLight && freeCount >= e.getDataReserve(), e.runUnlocked)
	if needsWrittenFile {
		e.files.isFull = false // The target is met without this file.
	}
	return err == nil, err
}
