package etcd

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// The leader key names its set of records and counts the writes to it, and the nodes remember both. A node
// that has seen other records, or more writes than a later term began with, proves that records are missing.

// maxTermStartCount bounds record.Lineage.TermStarts. Dropping an entry never causes a refusal.
const maxTermStartCount = 16

var diskKeyPrefix = (&record.Disk{}).GetKey()

// AcceptRecords makes a term of this controller admit the nodes that have followed other records, and mark its own
// as restored, unless a term since requestTime has done so. It must not run concurrently with WaitForTerm.
func (e *Election) AcceptRecords(requestTime time.Time) {
	e.acceptedTerm = uint64(requestTime.UnixMilli())
}

// HasAcceptedRecords reports whether the records were accepted or restored at or after since.
func (t *Term) HasAcceptedRecords(since time.Time) bool {
	return t.lineage.AcceptedTerm >= uint64(since.UnixMilli())
}

// markAcceptedRecords applies record.MarkRestored to records and to etcd, if the lineage needs it. After an error, the next term repeats that.
func (t *Term) markAcceptedRecords(ctx context.Context, records []record.Record) error {
	if !t.lineage.NeedsRestoreMarks {
		return nil
	}
	var changes []record.Change
	batchBytes := 0
	for _, value := range records {
		if !record.MarkRestored(value) {
			continue
		}
		change := record.Encode(value)
		changeBytes := len(change.Key) + len(change.Value)
		if batchBytes+changeBytes > MaxBatchBytes || len(changes) == MaxBatchChanges {
			if err := t.Commit(ctx, changes); err != nil {
				return err
			}
			changes, batchBytes = nil, 0
		}
		changes, batchBytes = append(changes, change), batchBytes+changeBytes
	}
	t.lineage = proto.CloneOf(t.lineage)
	t.lineage.NeedsRestoreMarks = false
	return t.Commit(ctx, changes)
}

// startLineage returns the lineage with which term begins. previous is nil if etcd has no leader key.
func startLineage(previous *record.Leadership, term, acceptedTerm uint64) *record.Lineage {
	isRestored := previous != nil && previous.Term == 0
	switch {
	case isRestored || previous.GetLineage().GetAcceptedTerm() < acceptedTerm:
		// acceptedTerm exceeds term only if the clock has stepped back.
		return &record.Lineage{RecordsId: newRecordsID(), AcceptedTerm: max(term, acceptedTerm), NeedsRestoreMarks: !isRestored}
	case previous == nil:
		return &record.Lineage{RecordsId: newRecordsID(), IsUnused: true}
	case previous.Lineage == nil: // A leader of an earlier release has dropped it.
		return &record.Lineage{RecordsId: newRecordsID(), AcceptedTerm: previous.Term + 1}
	}
	lineage := proto.CloneOf(previous.Lineage)
	// The new entry refuses every position that an earlier one with its count does.
	starts := slices.DeleteFunc(lineage.TermStarts, func(start *record.TermStart) bool { return start.WriteCount == lineage.WriteCount })
	lineage.TermStarts = starts[max(len(starts)+1-maxTermStartCount, 0):]
	lineage.TermStarts = append(lineage.TermStarts, &record.TermStart{Term: term, WriteCount: lineage.WriteCount})
	return lineage
}

// advanceLineage returns the lineage after a transaction with changes. It does not modify lineage.
func advanceLineage(lineage *record.Lineage, changes []record.Change) *record.Lineage {
	if len(changes) == 0 {
		return lineage
	}
	lineage = proto.CloneOf(lineage)
	lineage.WriteCount++
	if lineage.IsUnused && slices.ContainsFunc(changes, func(change record.Change) bool { return strings.HasPrefix(change.Key, diskKeyPrefix) }) {
		lineage.IsUnused = false
	}
	return lineage
}

func newRecordsID() uint64 { return rand.Uint64() | 1 }

// GetPosition returns what a node that follows leadership must remember, or nil. m is nil for an external
// etcd, whose own restore is a documented step that leaves no mark, so its writes are not counted.
func (m *Member) GetPosition(leadership *record.Leadership) *nodepb.LogPosition {
	lineage, position := leadership.GetLineage(), &nodepb.LogPosition{}
	if lineage.GetIsUnused() {
		return nil // A controller that was started on its own by mistake must not bind new nodes.
	}
	if m != nil {
		position = m.etcd.getAppliedPosition()
		position.WriteCount = lineage.GetWriteCount()
	}
	position.LeaderTerm, position.RecordsId = leadership.Term, lineage.GetRecordsId()
	return position
}
