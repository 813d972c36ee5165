package handoff

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"drainless/internal/rpc/nodepb"
)

// RecordFormatVersion is the version of a saved Record.
const RecordFormatVersion = 1

// ErrNewerRecord marks a record that is intact, but that this version cannot read.
var ErrNewerRecord = errors.New("a newer agent has written the VM record")

// RecordSpareBytes is the most that one copy and one attempt add to a Record,
// besides the names and addresses of their peers.
const RecordSpareBytes = 4*maxReasonBytes + 1024

// DecodeMessage parses a message and checks what the Machine relies on.
func DecodeMessage(data []byte) (*Message, error) {
	message := &Message{}
	if err := proto.Unmarshal(data, message); err != nil {
		return nil, fmt.Errorf("decode handoff message: %w", err)
	}
	if message.VmId == 0 || message.AttemptId == 0 {
		return nil, fmt.Errorf("handoff message %s has no vm_id or attempt_id", message.Kind)
	}
	assignment := message.Assignment
	if message.Kind == Kind_KIND_PREPARE &&
		(assignment.GetSpec().GetId() != message.VmId || assignment.GetAttemptId() != message.AttemptId) {
		return nil, fmt.Errorf("the assignment of attempt %016x names another VM or attempt", message.AttemptId)
	}
	return message, nil
}

// DecodeRecord parses a saved record and checks what the Machine relies on.
func DecodeRecord(data []byte) (*Record, error) {
	record := &Record{}
	if err := proto.Unmarshal(data, record); err != nil {
		return nil, fmt.Errorf("decode VM record: %w", err)
	}
	if record.FormatVersion > RecordFormatVersion {
		return nil, fmt.Errorf("%w: it has format version %d, expected %d", ErrNewerRecord, record.FormatVersion, RecordFormatVersion)
	}
	if record.FormatVersion != RecordFormatVersion {
		return nil, fmt.Errorf("VM record has format version %d, expected %d", record.FormatVersion, RecordFormatVersion)
	}
	if !record.isConsistent() {
		return nil, errors.New("VM record has fields that contradict its state")
	}
	record.IsDroppedByRestart = nodepb.UpgradeDroppedFlag(record.IsDroppedByRestart, record.EndReason)
	return record, nil
}

func (r *Record) isConsistent() bool {
	for _, outcome := range r.Outcomes {
		if outcome.Source == nil || outcome.Message == nil {
			return false
		}
	}
	if r.Outgoing != nil && (r.Outgoing.Destination == nil || r.IsStopping) {
		return false
	}
	switch r.State {
	case stateRunning:
		return !r.IsFirstStepForbidden || len(r.Outcomes) > 0
	case stateReleased:
		return r.Outgoing != nil
	case stateIncoming, stateLoaded:
		return r.Source != nil && r.Outgoing == nil && !r.IsStopping
	case stateNoCopy, stateStarting:
		return r.Outgoing == nil && !r.IsStopping
	}
	return false
}

// IsIdle reports whether the record changes only when a command or a Prepare arrives.
func (r *Record) IsIdle() bool {
	return r.State == stateNoCopy && len(r.Outcomes) == 0 && len(r.Results) == 0
}

// IsAdoptable reports whether a restarted agent keeps the record's copy.
func (r *Record) IsAdoptable() bool {
	return r.State == stateRunning || r.State == stateReleased || r.State == stateLoaded
}
