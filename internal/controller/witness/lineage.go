package witness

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

// maxTermStartCount bounds record.Lineage.TermStarts. Dropping an entry never causes a refusal.
const maxTermStartCount = 16

var (
	errRolledBack = errors.New("the controllers' records were rolled back")
	errForeign    = errors.New("the controllers' records are empty, or are not those that the node has followed")
)

// StartLineage returns the lineage with which term begins. previous is nil if etcd has no
// leader key, and has no term after a restore.
func StartLineage(previous *record.Leadership, term uint64, random *rand.Rand) *record.Lineage {
	lineage := proto.CloneOf(previous.GetLineage())
	switch {
	case previous == nil:
		lineage = &record.Lineage{RecordsId: newID(random), IsUnused: true}
	case lineage == nil: // The records are from a release before e5a5bb6.
		lineage = &record.Lineage{RecordsId: newID(random), AcceptedTerm: previous.Term + 1}
	}
	if previous != nil && previous.Term == 0 {
		lineage.Dispute, lineage.ConfirmationCode = "the controllers' records were restored from a backup", ""
	}
	// A term without a write has given no node its id.
	starts := slices.DeleteFunc(lineage.TermStarts, func(start *record.TermStart) bool { return start.WriteCount == lineage.WriteCount })
	lineage.TermStarts = starts[max(len(starts)+1-maxTermStartCount, 0):]
	lineage.TermStarts = append(lineage.TermStarts, &record.TermStart{Term: term, WriteCount: lineage.WriteCount, Id: newID(random)})
	return lineage
}

func newID(random *rand.Rand) uint64 { return random.Uint64() | 1 }

// clusterIDMask selects the bits of a RecordsId that each later generation inherits.
const clusterIDMask = 0xffffffff << 32

func newGenerationID(parentID uint64, random *rand.Rand) uint64 {
	for {
		if id := parentID&clusterIDMask | newID(random)&^clusterIDMask; id != parentID {
			return id
		}
	}
}

func isSameCluster(recordsID, otherID uint64) bool {
	return recordsID&clusterIDMask != 0 && (recordsID^otherID)&clusterIDMask == 0
}

// A revocation uses the records too, because nodes compare their revocations only beside a position.
var usedKeyPrefixes = []string{(&record.Disk{}).GetKey(), (&record.Vm{}).GetKey(), strings.TrimSuffix((&record.Revocation{}).GetKey(), "/")}

// AdvanceLineage returns a copy of lineage after one more write, which has changes.
func AdvanceLineage(lineage *record.Lineage, changes []record.Change) *record.Lineage {
	lineage = proto.CloneOf(lineage)
	lineage.WriteCount++
	lineage.IsUnused = lineage.IsUnused && !slices.ContainsFunc(changes, func(change record.Change) bool {
		return slices.ContainsFunc(usedKeyPrefixes, func(prefix string) bool { return strings.HasPrefix(change.Key, prefix) })
	})
	return lineage
}

func getCurrentTerm(lineage *record.Lineage) *record.TermStart {
	return lineage.TermStarts[len(lineage.TermStarts)-1]
}

func getPosition(lineage *record.Lineage) *nodepb.LogPosition {
	term := getCurrentTerm(lineage)
	return &nodepb.LogPosition{RecordsId: lineage.RecordsId, LeaderTerm: term.Term, TermId: term.Id, WriteCount: lineage.WriteCount, IsUnused: lineage.IsUnused}
}

// CheckPosition returns an error if the records of lineage lack writes that a node at position has seen. Either may be nil.
func CheckPosition(lineage *record.Lineage, position *nodepb.LogPosition, now time.Time) error {
	term := position.GetLeaderTerm()
	if lineage == nil || position.GetRecordsId() == 0 {
		return nil
	}
	if position.RecordsId != lineage.RecordsId {
		// No confirmation could exceed a term that is ahead of the clock.
		if position.IsUnused || term < lineage.AcceptedTerm || lineage.AcceptedTerm != 0 && term > uint64(now.UnixMilli()) {
			return nil
		}
		if isSameCluster(position.RecordsId, lineage.RecordsId) {
			return fmt.Errorf("%w to before a confirmation", errRolledBack)
		}
		return errForeign
	}
	hasTerm := position.TermId == 0 || len(lineage.TermStarts) > 0 && term < lineage.TermStarts[0].Term
	for _, start := range lineage.TermStarts {
		if term < start.Term && position.WriteCount > start.WriteCount {
			return fmt.Errorf("%w to write %d, and the node has seen write %d", errRolledBack, start.WriteCount, position.WriteCount)
		}
		hasTerm = hasTerm || start.Id == position.TermId
	}
	if !hasTerm {
		return fmt.Errorf("%w, and lack term %d, in which the node has seen write %d", errRolledBack, term, position.WriteCount)
	}
	return nil
}
