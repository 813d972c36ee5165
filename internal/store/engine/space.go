package engine

import (
	"cmp"
	"errors"
	"fmt"

	"drainless/internal/rpc/vdisk"
)

// The limits are percentages of Statistics.CapacityBytes that Statistics.UsedBytes
// may reach. What lies above them is left to overwrites, to a host's recovery and
// to compaction. See journal/decisions/store-space.md.
const (
	// bulkLimitPercent applies to blocks that an import or a clone adds, whatever it has estimated.
	bulkLimitPercent = 80
	// AllocationLimitPercent applies to blocks that a guest adds.
	AllocationLimitPercent = 90
	// RepairLimitPercent applies to blocks that repair adds. It is higher, so that a
	// replica can catch up with peers of its size. The controller stops moves earlier.
	RepairLimitPercent = 92
	// backlogLimitPercent applies to a guest's unsettled writes, which free nothing,
	// together with the reserve for their recovery.
	backlogLimitPercent = 93
	// discardLimitPercent applies to the writes that keep a discard from settling and add
	// more than it frees, and to the growth of the index by zero ranges.
	discardLimitPercent = 95
	// zeroAllowancePercent is what small zero ranges that free nothing may add above discardLimitPercent.
	zeroAllowancePercent = 1
	// recoveryLimitPercent applies to blocks that a host's recovery adds, beyond the first
	// RecoveryAllowanceBlockCount of a segment. Not far above it, compaction frees no file.
	recoveryLimitPercent = 96
	// RecoveryAllowanceBlockCount lets a node that is full for another reason recover a disk.
	RecoveryAllowanceBlockCount = 256

	// ExemptWriteCount is the number of writes above a segment's watermark that need no recovery
	// reserve, and may overwrite at any usage. They let the watermark advance, which frees space.
	ExemptWriteCount = 4
	// checkpointCopyCount is the current checkpoint and the two of the data reserve.
	checkpointCopyCount = 3
)

// ErrBacklogLimit refuses a write that fits once fewer writes are unsettled.
var ErrBacklogLimit = fmt.Errorf("%w: unsettled writes and the reserve for their recovery stay below %d%% of the capacity", ErrFull, backlogLimitPercent)

var (
	errRepairLimit     = fmt.Errorf("%w: repair adds no blocks above %d%% of the capacity", ErrFull, RepairLimitPercent)
	errRecoveryLimit   = fmt.Errorf("%w: a recovery adds no blocks above %d%% of the capacity", ErrFull, recoveryLimitPercent)
	errBulkLimit       = fmt.Errorf("%w: an import or a clone adds no blocks above %d%% of the capacity", ErrFull, bulkLimitPercent)
	errAllocationLimit = fmt.Errorf("%w: a disk gets no new blocks above %d%% of the capacity", ErrFull, AllocationLimitPercent)
)

// Purpose tells why a version is written, which decides how much space it may use.
type Purpose uint8

const (
	// PurposeGuest is a write of a guest or of an import.
	PurposeGuest Purpose = iota
	// PurposeRepair is a copy from a peer.
	PurposeRepair
	// PurposeRecovery is a rewrite by a host's recovery, without which the disk
	// cannot even be read.
	PurposeRecovery
)

// space is the state of the limits. It is guarded by the engine's mutex.
type space struct {
	// capacityFileCount includes the fixed reserve, and capacityBytes does not.
	capacityFileCount                     int
	capacityBytes                         uint64
	refusedWriteCount, refusedRepairCount uint64
	// allowanceStartBytes is the smallest size of a checkpoint since a zero range
	// exceeded discardLimitPercent, or zero while none does.
	allowanceStartBytes int
}

// updateCapacity takes the result of FileSystem.GetAvailableBytes.
func (e *Engine) updateCapacity(availableBytes uint64) {
	fileBytes := uint64(e.files.getFileBytes())
	fileCount := min(uint64(e.files.getFileCount())+availableBytes/fileBytes, maxSlotCount)
	e.space.capacityFileCount = int(fileCount)
	// The files that the log and compaction are filling are half empty on average.
	e.space.capacityBytes = (fileCount - min(fileCount, fixedReserveFileCount+1)) * fileBytes
}

func (e *Engine) getUsedBytes() uint64 {
	return uint64(e.index.livePageCount+e.index.indexPageCount)*pageBytes + checkpointCopyCount*uint64(e.index.getCheckpointBytes())
}

func (e *Engine) isWithinLimit(addedBytes int, limitPercent uint64) bool {
	return 100*(e.getUsedBytes()+uint64(addedBytes)) <= limitPercent*e.space.capacityBytes
}

// GetRecoveryBlockCount returns the number of blocks that fit below the limit of PurposeRecovery.
func (e *Engine) GetRecoveryBlockCount() uint64 {
	const blockBytes = pageBytes + checkpointCopyCount*(writeRecordBytes+blockReferenceBytes)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	limitBytes := e.space.capacityBytes * recoveryLimitPercent / 100
	return (limitBytes - min(limitBytes, e.getUsedBytes())) / blockBytes
}

// checkRecoveryLimit returns the number of blocks that write takes from its segment's allowance.
func (e *Engine) checkRecoveryLimit(s *segment, write *Write) (blockCount int, err error) {
	if write.Purpose != PurposeRecovery || e.isWithinLimit(len(write.Data), recoveryLimitPercent) {
		return 0, nil
	}
	blockCount = e.index.countNewBlocks(s, write.getExtent())
	if s.recoveryAllowance.getUsedCount(write.Version.Epoch)+blockCount > RecoveryAllowanceBlockCount {
		return 0, errRecoveryLimit
	}
	return blockCount, nil
}

// recoveryAllowance counts the blocks that the recovery of one epoch has added above recoveryLimitPercent.
type recoveryAllowance struct {
	epoch     vdisk.Epoch
	usedCount int
}

func (a recoveryAllowance) getUsedCount(epoch vdisk.Epoch) int {
	if a.epoch != epoch {
		return 0
	}
	return a.usedCount
}

// hasRecoveryReserve reports whether write fits below limitPercent with two more pages for each unsettled
// block of the node. A recovery or a catch-up adds the unsettled blocks of the other two members.
func (e *Engine) hasRecoveryReserve(write *Write, limitPercent uint64) bool {
	unsettledBytes := e.index.nodes.usedCount*pageBytes + len(write.Data)
	return e.isWithinLimit(len(write.Data)+(vdisk.ReplicaCount-1)*unsettledBytes, limitPercent)
}

// isExempt reports whether version is at most ExemptWriteCount writes above the watermark.
func (s *segment) isExempt(version vdisk.Version) bool {
	if version.Epoch > s.watermark.Epoch {
		return version.Sequence <= ExemptWriteCount
	}
	return version.Epoch < s.watermark.Epoch || version.Sequence <= s.watermark.Sequence+ExemptWriteCount
}

// bulkAllowance lets an import replace a segment's data above bulkLimitPercent.
type bulkAllowance struct {
	grantNumber uint32
	pageCount   int
}

// updateBulkAllowance precedes each bulk write. It adds the eighth by which the controller admits an import without a check.
func (s *segment) updateBulkAllowance(version vdisk.Version) {
	if grantNumber := version.Epoch.GrantNumber(); grantNumber > s.bulkAllowance.grantNumber {
		s.bulkAllowance = bulkAllowance{grantNumber, s.livePageCount + s.livePageCount/8}
	}
}

// hasBulkAllowance omits the unsettled blocks, which a refused write would keep from freeing their predecessors. A snapshot frees none.
func (s *segment) hasBulkAllowance() bool {
	return len(s.layers) == 0 && max(s.livePageCount-len(s.unsettled.order), 0) < s.bulkAllowance.pageCount
}

// exceedsBulkLimit also keeps the writes that stay unsettled behind a refused one from taking the guests' recovery reserve.
func (e *Engine) exceedsBulkLimit(s *segment, write *Write) bool {
	hasSpace := e.isWithinLimit(len(write.Data), bulkLimitPercent) || s.hasBulkAllowance()
	fits := hasSpace && (s.isExempt(write.Version) || e.hasRecoveryReserve(write, AllocationLimitPercent))
	return !fits && e.index.countNewBlocks(s, write.getExtent()) > 0 && !e.index.isOffsetByDiscards(s, write)
}

// checkDataLimit returns an error that wraps ErrFull if a write with data must wait.
func (e *Engine) checkDataLimit(s *segment, write *Write) error {
	if write.IsBulk && write.Purpose == PurposeGuest && e.exceedsBulkLimit(s, write) {
		return errBulkLimit
	}
	if write.Purpose == PurposeRecovery || e.hasRecoveryReserve(write, AllocationLimitPercent) {
		return nil
	}
	isOverwrite := e.index.countNewBlocks(s, write.getExtent()) == 0
	needsReserve := write.Purpose == PurposeGuest && !s.isExempt(write.Version)
	limitPercent, limitError := uint64(AllocationLimitPercent), errAllocationLimit
	switch zeros := s.unsettled.zeros; {
	case isOverwrite && !needsReserve:
		return nil
	case write.Purpose == PurposeRepair:
		limitPercent, limitError = RepairLimitPercent, errRepairLimit
	case len(zeros) > 0 && write.Version.Less(zeros[len(zeros)-1].Version):
		limitPercent = discardLimitPercent
	case isOverwrite:
		limitPercent, limitError = backlogLimitPercent, ErrBacklogLimit
	}
	if e.isWithinLimit(len(write.Data), limitPercent) {
		if !needsReserve || e.hasRecoveryReserve(write, max(limitPercent, backlogLimitPercent)) {
			return nil
		}
		limitError = ErrBacklogLimit
	}
	if e.index.isOffsetByDiscards(s, write) {
		return nil
	}
	return limitError
}

// checkUnsettledRepairLimit refuses the overwrites that only a peer with more space has accepted. They free nothing until they settle.
func (e *Engine) checkUnsettledRepairLimit(s *segment, write *Write) error {
	if write.Purpose != PurposeRepair || s.isExempt(write.Version) || e.isWithinLimit(len(write.Data), discardLimitPercent) {
		return nil
	}
	for node := range e.index.iterateVersions(s, write.FirstBlock) {
		if node.version == write.Version {
			return nil // It replaces a corrupt copy.
		}
	}
	return errRepairLimit
}

// checkZeroLimit refuses only a zero range that frees nothing, because the checkpoints of the
// index would take the space of overwrites. Small ranges have an allowance above the limit, so
// that a guest's trim gets past its empty ranges on a node that is full for another reason.
func (e *Engine) checkZeroLimit(s *segment, write *Write) error {
	addedBytes := checkpointCopyCount * chunkImageBytes * s.countAddedChunks(write.getExtent())
	if e.isWithinLimit(addedBytes, discardLimitPercent) {
		e.space.allowanceStartBytes = 0
		return nil
	}
	checkpointBytes := e.index.getCheckpointBytes()
	e.space.allowanceStartBytes = min(cmp.Or(e.space.allowanceStartBytes, checkpointBytes), checkpointBytes)
	grownBytes := checkpointCopyCount * uint64(checkpointBytes-e.space.allowanceStartBytes)
	if addedBytes <= pageBytes && 100*grownBytes < zeroAllowancePercent*e.space.capacityBytes || write.Purpose == PurposeRecovery ||
		s.countStoredBlocks(write.getExtent(), 1) > 0 ||
		e.index.isOffsetByDiscards(s, &Write{Version: write.Version, BlockCount: uint32(1 + addedBytes/pageBytes), Purpose: write.Purpose}) {
		return nil
	}
	return errAllocationLimit
}

func (s *space) countRefusal(write *Write, err error) {
	switch {
	case !errors.Is(err, ErrFull), errors.Is(err, errBulkLimit): // The node is not full for guests.
	case write.IsBulk && errors.Is(err, ErrBacklogLimit): // The import waits for its own writes to settle.
	case write.Purpose == PurposeRepair:
		s.refusedRepairCount++
	default:
		s.refusedWriteCount++
	}
}

// countNewBlocks returns the number of blocks of extent that have no version with data.
func (x *index) countNewBlocks(s *segment, extent Extent) (blockCount int) {
	for block := extent.FirstBlock; block < extent.getEnd(); block++ {
		if !x.hasData(s, s.findLayer(extent.Version), block) {
			blockCount++
		}
	}
	return blockCount
}

// hasData reports whether any version of block that belongs in a layer of s has a page. A lost version has none.
func (x *index) hasData(s, layer *segment, block uint64) bool {
	if c := layer.findChunk(block / ChunkBlocks); c.hasPagedData(getOffset(block)) || c.getBuffered(getOffset(block)).location.hasPage() {
		return true
	}
	for node := range x.iterateVersions(s, block) {
		if node.location.hasPage() && s.findLayer(node.version) == layer {
			return true
		}
	}
	return false
}

// countBacklog returns the number of lower unsettled versions in the epoch of
// version. Higher ones do not count, since they cannot settle before it.
func (x *index) countBacklog(s *segment, version vdisk.Version) int {
	start, _ := x.searchOrder(s.unsettled.order, vdisk.Version{Epoch: version.Epoch}, 0)
	end, _ := x.searchOrder(s.unsettled.order, version, 0)
	return end - start
}

// isOffsetByDiscards reports whether later zero ranges will free at least as many blocks as write and
// the other unsettled writes add. They free none until the watermark passes them, which needs write.
func (x *index) isOffsetByDiscards(s *segment, write *Write) bool {
	zeros := s.unsettled.zeros
	if len(zeros) == 0 || write.Purpose == PurposeRepair {
		return false
	}
	blockCount := x.countBacklog(s, zeros[len(zeros)-1].Version) + int(write.BlockCount)
	for _, zero := range zeros {
		if write.Version.Less(zero.Version) {
			blockCount -= s.countStoredBlocks(zero, blockCount)
		}
	}
	return blockCount <= 0
}

// countStoredBlocks returns the number of settled entries that extent replaces. It stops in the chunk that reaches enoughCount.
func (s *segment) countStoredBlocks(extent Extent, enoughCount int) (blockCount int) {
	for c := range s.findLayer(extent.Version).iterateChunks(extent.getChunkRange()) {
		if c.detail == nil {
			continue
		}
		if blockCount += c.countEntries(c.clipExtent(extent)); blockCount >= enoughCount {
			break
		}
	}
	return blockCount
}

// countAddedChunks returns the number of chunk records that a zero range adds, apart from the splits at its ends.
func (s *segment) countAddedChunks(extent Extent) (chunkCount int) {
	first, end := extent.getChunkRange()
	addGap := func(gapEnd uint64) {
		if first < gapEnd {
			chunkCount += int((gapEnd-1)/DigestFanout - first/DigestFanout + 1)
		}
	}
	for c := range s.iterateChunks(first, end) {
		addGap(uint64(c.index))
		first = c.getEnd()
	}
	addGap(end)
	return chunkCount
}
