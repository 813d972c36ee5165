package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"drainless/internal/testing/history"
)

// clockTolerance bounds the error between two processes' readings of one clock.
const clockTolerance = time.Millisecond

// timestamp is a time in a clock domain.
type timestamp struct {
	domain uint64
	time   time.Duration
}

// isAfter is false if the clocks are not comparable.
func (t timestamp) isAfter(other timestamp) bool {
	return t.domain == other.domain && t.time > other.time+clockTolerance
}

// block is the state of a block that was written or has a pending read.
type block struct {
	register
	// acknowledgedID is the highest write that completed, and acknowledgedAt the
	// last completion of any write.
	acknowledgedID history.RequestID
	acknowledgedAt position
	isWritten      bool
	// isUnread is true if no read has been submitted after acknowledgedAt and
	// has completed.
	isUnread bool
}

// request is a submission that has not completed successfully.
type request struct {
	history.Submission
	disk        *disk
	blocks      []*block
	submittedAt position
	submitTime  timestamp
	// isCommitted marks, by index, the blocks of a write that a read has
	// returned. It is nil if there are none.
	isCommitted []bool
	// hasFailed marks a write that completed without success, and so may still
	// take effect.
	hasFailed bool
}

// abandonedWrite is a write that was pending or had failed when its boot ended.
type abandonedWrite struct {
	*request
	endedAt position
}

// disk is the state of one disk across boots.
type disk struct {
	id     uint64
	vmName string
	blocks map[uint64]*block
	// lostWrites describes, by block number, the blocks whose last read missed an
	// acknowledged write.
	lostWrites map[uint64]staleRead

	// abandonedWrites join their blocks at the next boot's first completion.
	abandonedWrites []abandonedWrite
	// lastWrite is the acknowledged write with the latest submission in the last
	// boot that had one.
	lastWriteID   history.RequestID
	lastWriteTime timestamp
	// isServing is true once the current boot has completed a read or write.
	isServing bool
}

func newDisk(id uint64) *disk {
	return &disk{id: id, blocks: map[uint64]*block{}, lostWrites: map[uint64]staleRead{}}
}

func (d *disk) beginRequest(pending *request) {
	for index := range uint64(pending.BlockCount) {
		state := d.blocks[pending.FirstBlock+index]
		if state == nil {
			state = new(block)
			state.initialize()
			d.blocks[pending.FirstBlock+index] = state
		}
		if pending.Operation == history.OperationRead {
			state.beginRead(pending.submittedAt)
		} else {
			state.isWritten = true
		}
		pending.blocks = append(pending.blocks, state)
	}
}

// beginServing is called at a boot's first successful read or write. The store
// has then fenced the earlier boots and recovered their writes, so each
// abandoned write has taken effect or never will.
func (d *disk) beginServing(first *request, now timestamp, report *Report) {
	d.isServing = true
	if d.lastWriteID != 0 && d.lastWriteTime.isAfter(now) {
		for _, kind := range []Kind{DualRun, StaleWriteAccepted} {
			report.addViolation(kind, "VM %q disk %016x: write %s was submitted and acknowledged after a later boot had completed request %s",
				d.vmName, d.id, d.lastWriteID, first.ID)
		}
	}
	d.lastWriteID = 0
	for _, write := range d.abandonedWrites {
		if write.submitTime.isAfter(now) {
			continue
		}
		for index, state := range write.blocks {
			if write.isCommitted == nil || !write.isCommitted[index] {
				// With submittedAt zero it replaces nothing until a read returns it.
				state.commitValue(write.ID, 0, write.endedAt)
			}
		}
	}
	d.abandonedWrites = nil
}

func (d *disk) completeWrite(write *request, now position) {
	if write.ID > d.lastWriteID {
		d.lastWriteID, d.lastWriteTime = write.ID, write.submitTime
	}
	for index, state := range write.blocks {
		if write.isCommitted == nil || !write.isCommitted[index] {
			state.commitValue(write.ID, write.submittedAt, now)
		}
		state.acknowledgedID, state.acknowledgedAt, state.isUnread = max(state.acknowledgedID, write.ID), now, true
		delete(d.lostWrites, write.FirstBlock+uint64(index))
	}
}

func (d *disk) completeRead(read *request, stamps []history.Stamp, now position, pending map[history.RequestID]*request, report *Report) {
	report.ReadBlockCount += uint64(len(stamps))
	for index, state := range read.blocks {
		blockNumber, stamp := read.FirstBlock+uint64(index), stamps[index]
		isValid := false
		if stamp.Kind == history.StampZero {
			isValid = state.observeValue(0, read.submittedAt)
		} else if stamp.Kind == history.StampValid && stamp.WriteID != 0 {
			isValid = d.commitPendingWrite(pending[stamp.WriteID], blockNumber, read, now) || state.observeValue(stamp.WriteID, read.submittedAt)
		}
		followsWrites := read.submittedAt > state.acknowledgedAt
		if followsWrites {
			state.isUnread = false
			delete(d.lostWrites, blockNumber)
		}
		if isValid {
			continue
		}
		violation := staleRead{disk: d, blockNumber: blockNumber, readID: read.ID, stamp: stamp, validIDs: state.listValidValues(read.submittedAt, 3)}
		report.addViolation(StaleRead, "%s", violation)
		if followsWrites && state.acknowledgedID != 0 && (stamp.Kind != history.StampValid || stamp.WriteID < state.acknowledgedID) {
			d.lostWrites[blockNumber] = violation
		}
	}
	d.endRead(read)
}

// commitPendingWrite handles the first read that returns a pending write.
func (d *disk) commitPendingWrite(write *request, blockNumber uint64, read *request, now position) bool {
	if write == nil || write.Operation != history.OperationWrite || write.disk != d {
		return false
	}
	index := blockNumber - write.FirstBlock
	if index >= uint64(len(write.blocks)) || (write.isCommitted != nil && write.isCommitted[index]) {
		return false
	}
	if write.isCommitted == nil {
		write.isCommitted = make([]bool, len(write.blocks))
	}
	write.isCommitted[index] = true
	write.blocks[index].commitValue(write.ID, max(write.submittedAt, read.submittedAt), now)
	return true
}

func (d *disk) endRead(read *request) {
	for index, state := range read.blocks {
		state.endRead(read.submittedAt)
		if !state.isWritten && len(state.pendingReads) == 0 {
			delete(d.blocks, read.FirstBlock+uint64(index))
		}
	}
}

// reportFinalState is called after the last boot.
func (d *disk) reportFinalState(report *Report) {
	for _, blockNumber := range slices.Sorted(maps.Keys(d.lostWrites)) {
		report.addViolation(LostWrite, "%s; acknowledged write %s was not seen again", d.lostWrites[blockNumber], d.blocks[blockNumber].acknowledgedID)
	}
	for _, state := range d.blocks {
		if state.isUnread {
			report.UnreadBlockCount++
		}
	}
}

// staleRead is a block that a read should not have returned.
type staleRead struct {
	disk        *disk
	blockNumber uint64
	readID      history.RequestID
	stamp       history.Stamp
	validIDs    []history.RequestID
}

func (s staleRead) String() string {
	found := describeValue(s.stamp.WriteID)
	switch s.stamp.Kind {
	case history.StampCorrupt:
		found = "data with a bad checksum"
	case history.StampMisplaced:
		found += fmt.Sprintf(" for disk %016x block %d", s.stamp.DiskID, s.stamp.Offset/history.BlockBytes)
	}
	var expected []string
	for _, id := range s.validIDs {
		expected = append(expected, describeValue(id))
	}
	return fmt.Sprintf("VM %q disk %016x block %d: read %s returned %s, expected %s",
		s.disk.vmName, s.disk.id, s.blockNumber, s.readID, found, strings.Join(expected, " or "))
}

func describeValue(id history.RequestID) string {
	if id == 0 {
		return "zeros"
	}
	return "write " + id.String()
}
