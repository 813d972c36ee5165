package history

import (
	"encoding/binary"
	"fmt"
	"time"
)

// stepSampleInterval is the longest time for which RecordStep writes nothing.
const stepSampleInterval = 20 * time.Millisecond

// GuestWriter records one incarnation. It is not safe for concurrent use: the
// order of the calls is the real-time order that the checker relies on. After
// an I/O error it records nothing more, the file reads as damaged, and Close
// returns the error.
type GuestWriter struct {
	output *appender
	step   uint64
	// Times, steps and request ids are stored as differences from these.
	recordedTime    time.Duration
	recordedStep    uint64
	lastSubmittedID RequestID
}

// NewGuestWriter creates the file of an incarnation, and directory if needed.
func NewGuestWriter(directory string, header GuestHeader) (*GuestWriter, error) {
	if len(header.Disks) > MaxDiskCount {
		return nil, fmt.Errorf("history header has %d disks, the limit is %d", len(header.Disks), MaxDiskCount)
	}
	if nameBytes := max(len(header.VMName), len(header.Host)); nameBytes > MaxNameBytes {
		return nil, fmt.Errorf("history header has a VM or host name of %d bytes, the limit is %d", nameBytes, MaxNameBytes)
	}
	if header.Clock == (Clock{}) {
		var err error
		if header.Clock, err = getLocalClock(); err != nil {
			return nil, err
		}
	}
	output, err := createAppender(directory, fmt.Sprintf("%s%016x-%d", guestFilePrefix, header.VMID, header.GrantNumber))
	if err != nil {
		return nil, err
	}
	record := appendClock(output.beginRecord(kindGuestHeader), header.Clock)
	record = appendString(appendString(record, header.VMName), header.Host)
	record = appendUvarints(record, header.VMID, uint64(header.GrantNumber), uint64(len(header.Disks)))
	for _, disk := range header.Disks {
		record = appendUvarints(record, disk.ID, disk.SizeBytes)
	}
	output.commitRecord(record)
	return &GuestWriter{output: output}, nil
}

func (w *GuestWriter) beginRecord(kind Kind, now time.Duration) []byte {
	record := binary.AppendVarint(w.output.beginRecord(kind), int64(now-w.recordedTime))
	record = binary.AppendVarint(record, int64(w.step-w.recordedStep))
	w.recordedTime, w.recordedStep = now, w.step
	return record
}

func (w *GuestWriter) recordValue(kind Kind, now time.Duration, value uint64) {
	if w != nil {
		w.output.commitRecord(binary.AppendUvarint(w.beginRecord(kind, now), value))
	}
}

// RecordResume records that the vCPU starts. step and previousGrantNumber are
// the values found in guest memory: those that the last RecordPause left, on
// whichever host, or zeros in a boot.
func (w *GuestWriter) RecordResume(now time.Duration, step uint64, previousGrantNumber uint32) {
	if w != nil {
		w.step = step
		w.recordValue(KindResume, now, uint64(previousGrantNumber))
	}
}

// RecordStep sets the step counter that later records carry. It writes a record
// only if there has been none for 20 ms.
func (w *GuestWriter) RecordStep(now time.Duration, step uint64) {
	if w == nil {
		return
	}
	w.step = step
	if now-w.recordedTime >= stepSampleInterval {
		w.output.commitRecord(w.beginRecord(KindStep, now))
	}
}

// RecordPause records that the vCPU has stopped. now is the time of its last
// step, and step the counter that is left in guest memory.
func (w *GuestWriter) RecordPause(now time.Duration, step uint64) {
	if w != nil {
		w.step = step
		w.output.commitRecord(w.beginRecord(KindPause, now))
	}
}

// RecordSuspend records that the queues of the paused guest have stopped.
// carriedCount is the number of requests that the device has taken and not
// completed: over all queues, the index from GET_VRING_BASE minus used.idx.
func (w *GuestWriter) RecordSuspend(now time.Duration, carriedCount uint32) {
	w.recordValue(KindSuspend, now, uint64(carriedCount))
}

// RecordPhase records that the boot enters phase.
func (w *GuestWriter) RecordPhase(now time.Duration, phase Phase) {
	w.recordValue(KindPhase, now, uint64(phase))
}

// RecordMemoryMismatch records that the page at a guest address is corrupt.
func (w *GuestWriter) RecordMemoryMismatch(now time.Duration, address uint64) {
	w.recordValue(KindMemoryMismatch, now, address)
}

// RecordSubmission records a request before the device can see it.
func (w *GuestWriter) RecordSubmission(now time.Duration, submission Submission) {
	if w == nil {
		return
	}
	record := binary.AppendVarint(w.beginRecord(KindSubmission, now), int64(submission.ID-w.lastSubmittedID))
	w.lastSubmittedID = submission.ID
	record = appendUvarints(record, uint64(submission.Operation), uint64(submission.DiskIndex), uint64(submission.Queue),
		submission.FirstBlock, uint64(submission.BlockCount))
	w.output.commitRecord(binary.AppendVarint(record, int64(now-submission.ScheduledTime)))
}

// RecordCompletion records a used-ring entry. It does not retain the stamps.
func (w *GuestWriter) RecordCompletion(now time.Duration, completion Completion) {
	if w == nil {
		return
	}
	record := binary.AppendVarint(w.beginRecord(KindCompletion, now), int64(w.lastSubmittedID-completion.ID))
	record = appendUvarints(record, uint64(completion.DiskIndex), uint64(completion.Queue), uint64(completion.Head),
		uint64(completion.Status), uint64(len(completion.Stamps)))
	previousID := w.lastSubmittedID
	for _, stamp := range completion.Stamps {
		record = append(record, byte(stamp.Kind))
		switch stamp.Kind {
		case StampValid:
			record = binary.AppendVarint(record, int64(previousID-stamp.WriteID))
			previousID = stamp.WriteID
		case StampMisplaced:
			record = appendUvarints(record, uint64(stamp.WriteID), stamp.DiskID, stamp.Offset)
		}
	}
	w.output.commitRecord(record)
}

// Close ends the file and returns the writer's first error. A process that is
// killed without it loses nothing.
func (w *GuestWriter) Close() error {
	if w == nil {
		return nil
	}
	return w.output.close()
}
