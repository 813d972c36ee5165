package history

import (
	"io"
	"math"
	"path/filepath"
	"strings"
	"time"
)

// File names start with these prefixes.
const (
	guestFilePrefix   = "guest-"
	replicaFilePrefix = "replica-"
)

// IsGuestFile reports whether path is named like the file of a GuestWriter.
func IsGuestFile(path string) bool { return hasFileName(path, guestFilePrefix) }

// IsReplicaFile reports whether path is named like the file of a ReplicaWriter.
func IsReplicaFile(path string) bool { return hasFileName(path, replicaFilePrefix) }

func hasFileName(path, prefix string) bool {
	return strings.HasPrefix(filepath.Base(path), prefix) && strings.HasSuffix(path, fileExtension)
}

// GuestReader decodes the file of one incarnation.
type GuestReader struct {
	Header GuestHeader

	input           *scanner
	record          GuestRecord
	lastSubmittedID RequestID
}

// NewGuestReader reads the header. It returns ErrEmpty if there is none.
func NewGuestReader(source io.ReaderAt) (*GuestReader, error) {
	input, fields, err := openScanner(source, kindGuestHeader)
	if err != nil {
		return nil, err
	}
	header := GuestHeader{Clock: fields.readClock(), VMName: fields.readName(), Host: fields.readName(),
		VMID: fields.readUint64(), GrantNumber: fields.readUint32()}
	for range fields.readBounded(MaxDiskCount) {
		header.Disks = append(header.Disks, Disk{ID: fields.readUint64(), SizeBytes: fields.readUint64()})
	}
	if !fields.isValid() {
		return nil, input.newError("malformed header")
	}
	return &GuestReader{Header: header, input: input}, nil
}

// ReadRecord returns the next record, which is valid until the next call, or
// io.EOF. A torn last record is not an error; any other damage is. The disk
// index and the range of a submission are within the header's disks.
func (r *GuestReader) ReadRecord() (*GuestRecord, error) {
	kind, fields, err := r.input.readRecord()
	if err != nil {
		return nil, err
	}
	record := &r.record
	record.Kind = kind
	record.Time += time.Duration(fields.readInt64())
	record.Step += uint64(fields.readInt64())
	isValid := true
	switch kind {
	case KindSubmission:
		isValid = r.decodeSubmission(&fields)
	case KindCompletion:
		r.decodeCompletion(&fields)
	case KindResume:
		record.PreviousGrantNumber = fields.readUint32()
	case KindSuspend:
		record.CarriedCount = fields.readUint32()
	case KindPhase:
		record.Phase = Phase(fields.readBounded(uint64(PhaseFinished)))
		isValid = record.Phase != 0
	case KindMemoryMismatch:
		record.Address = fields.readUint64()
	case KindPause, KindStep:
	default:
		isValid = false
	}
	if !isValid || !fields.isValid() {
		return nil, r.input.newError("malformed record of kind %d", kind)
	}
	return record, nil
}

func (r *GuestReader) decodeSubmission(fields *decoder) (isValid bool) {
	r.lastSubmittedID += RequestID(fields.readInt64())
	submission := &r.record.Submission
	submission.ID = r.lastSubmittedID
	submission.Operation = Operation(fields.readBounded(uint64(OperationFlush)))
	submission.DiskIndex = fields.readUint16()
	submission.Queue = fields.readUint16()
	submission.FirstBlock = fields.readBounded(math.MaxUint64 / BlockBytes)
	submission.BlockCount = uint32(fields.readBounded(MaxRequestBlocks))
	submission.ScheduledTime = r.record.Time - time.Duration(fields.readInt64())
	return submission.ID != 0 && submission.Operation != 0 && int(submission.DiskIndex) < len(r.Header.Disks) &&
		submission.FirstBlock+uint64(submission.BlockCount) <= r.Header.Disks[submission.DiskIndex].SizeBytes/BlockBytes
}

func (r *GuestReader) decodeCompletion(fields *decoder) {
	completion := &r.record.Completion
	completion.ID = r.lastSubmittedID - RequestID(fields.readInt64())
	completion.DiskIndex = fields.readUint16()
	completion.Queue = fields.readUint16()
	completion.Head = fields.readUint32()
	completion.Status = uint8(fields.readBounded(math.MaxUint8))
	completion.Stamps = completion.Stamps[:0]
	previousID := r.lastSubmittedID
	for range fields.readBounded(MaxRequestBlocks) {
		stamp := Stamp{Kind: StampKind(fields.readBounded(uint64(StampCorrupt)))}
		switch stamp.Kind {
		case StampValid:
			previousID -= RequestID(fields.readInt64())
			stamp.WriteID = previousID
		case StampMisplaced:
			stamp.WriteID, stamp.DiskID, stamp.Offset = RequestID(fields.readUint64()), fields.readUint64(), fields.readUint64()
		}
		completion.Stamps = append(completion.Stamps, stamp)
	}
}

// ReplicaReader decodes the file of one store process.
type ReplicaReader struct {
	Header ReplicaHeader

	input  *scanner
	record ReplicaRecord
}

// NewReplicaReader reads the header. It returns ErrEmpty if there is none.
func NewReplicaReader(source io.ReaderAt) (*ReplicaReader, error) {
	input, fields, err := openScanner(source, kindReplicaHeader)
	if err != nil {
		return nil, err
	}
	header := ReplicaHeader{Clock: fields.readClock(), Node: fields.readName()}
	if !fields.isValid() {
		return nil, input.newError("malformed header")
	}
	return &ReplicaReader{Header: header, input: input}, nil
}

// ReadRecord returns the next record, which is valid until the next call, or
// io.EOF. A torn last record is not an error; any other damage is.
func (r *ReplicaReader) ReadRecord() (*ReplicaRecord, error) {
	kind, fields, err := r.input.readRecord()
	if err != nil {
		return nil, err
	}
	record := &r.record
	record.Kind = kind
	record.Time += time.Duration(fields.readInt64())
	record.Replica = Replica{DiskID: fields.readFixed64(), Segment: fields.readUint32(), ConfigVersion: fields.readUint32(),
		JoinedVersion: fields.readUint32(), IsVoting: fields.readBool(), Fence: fields.readEpoch()}
	if kind == KindWrite {
		record.Write = Write{Epoch: fields.readEpoch(), Sequence: fields.readUint64(), FirstBlock: fields.readUint64(),
			BlockCount: fields.readUint32(), IsAccepted: fields.readBool()}
	}
	if (kind != KindWrite && kind != KindFence) || !fields.isValid() {
		return nil, r.input.newError("malformed record of kind %d", kind)
	}
	return record, nil
}
