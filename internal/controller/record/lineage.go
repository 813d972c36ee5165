package record

import (
	"errors"
	"fmt"
	"time"

	"drainless/internal/rpc/nodepb"
)

const missingRecordsRemedy = "put back the controllers' current data, restore a backup with --restore-from, " +
	"or give up the missing records by restarting every controller once with --accept-old-records"

// ErrRolledBack reports records that are an earlier state of those that a node has followed.
var ErrRolledBack = errors.New("the controllers' records were rolled back")

// CheckPosition returns an error if the records of leadership lack writes that a node at position, which may be nil, has seen.
func CheckPosition(leadership *Leadership, position *nodepb.LogPosition) error {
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
