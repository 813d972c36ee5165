package etcd

import (
	"errors"
	"fmt"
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

const missingRecordsRemedy = "put back the controllers' current data, restore a backup with --restore-from, " +
	"or give up the missing records by restarting every controller once with --accept-old-records"

// ErrRolledBack reports records that are an earlier state of those that a node has followed.
var ErrRolledBack = errors.New("the controllers' records were rolled back")

var diskKeyPrefix = (&record.Disk{}).GetKey()

// AcceptRecords makes a term of this controller admit the nodes that have followed other records until now. Call it before WaitForTerm.
func (e *Election) AcceptRecords() { e.acceptedTerm = uint64(time.Now().UnixMilli()) }

// startLineage returns the lineage with which term begins. previous is nil if etcd has no leader key.
func startLineage(previous *record.Leadership, term, acceptedTerm uint64) *record.Lineage {
	isRestored := previous != nil && previous.Term == 0
	switch {
	case isRestored || previous.GetLineage().GetAcceptedTerm() < acceptedTerm:
		return &record.Lineage{RecordsId: newRecordsID(), AcceptedTerm: term}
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

// CheckPosition returns an error if the records of leadership lack writes that a node at position, which may be nil, has seen.
func CheckPosition(leadership *record.Leadership, position *nodepb.LogPosition) error {
	lineage, term := leadership.GetLineage(), position.GetLeaderTerm()
	if lineage == nil || position.GetRecordsId() == 0 || term == leadership.Term {
		return nil
	}
	if position.RecordsId != lineage.RecordsId {
		// No restart with --accept-old-records could exceed a term that is ahead of the clock.
		if term < lineage.AcceptedTerm || lineage.AcceptedTerm != 0 && term > uint64(time.Now().UnixMilli()) {
			return nil
		}
		return errors.New("the controllers' records are empty, or are not those that this node has followed; " + missingRecordsRemedy)
	}
	for _, start := range lineage.TermStarts {
		if term < start.Term && position.WriteCount > start.WriteCount {
			return fmt.Errorf("%w to write %d, and this node has seen write %d; %s", ErrRolledBack, start.WriteCount, position.WriteCount, missingRecordsRemedy)
		}
	}
	return nil
}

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
