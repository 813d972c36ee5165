package witness

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// ResponseTimeout is how long a witness may take to report to a new leader, or to save a position, before it is replaced.
const ResponseTimeout = 3 * time.Second

// Session identifies one stream of a node. It is never reused.
type Session uint64

// Request asks the store node of Session to save Position durably. ApplySavedPosition takes its answer.
type Request struct {
	Session  Session
	Position *nodepb.LogPosition
}

// nodeKey names one data directory of a store node.
type nodeKey struct {
	name        string
	incarnation uint64
}

func getKey(w *record.Witness) nodeKey { return nodeKey{w.Name, w.Incarnation} }

// session is the stream of a store node that can witness, and whose position the records contain.
type session struct {
	id   Session
	node *record.Witness
	// hasPosition is set if the node has followed this generation.
	hasPosition bool
	// agreesWithParent is set if it has last followed the confirmed records, and those contain its position.
	agreesWithParent           bool
	requestedCount, savedCount uint64
	requestTime                time.Time
}

type refusal struct {
	node  *record.Witness
	cause error
	time  time.Time
}

// Connect applies the report that starts a session of the node name, and returns why that node is refused, or nil.
func (t *Tracker) Connect(id Session, name string, report *Report) error {
	defer t.settle()
	node := &record.Witness{Name: name, Incarnation: report.Incarnation, FailureDomain: report.FailureDomain, MachineId: report.MachineId}
	if err := CheckPosition(t.lineage, report.Position, t.now); err != nil {
		return t.recordRefusal(node, report, err)
	} else if t.lineage.IsUnused && report.HasData {
		return t.recordRefusal(node, report, errForeign)
	}
	if report.IsStore && report.CanWitness {
		s := &session{id: id, node: node, hasPosition: report.Position.GetRecordsId() == t.lineage.RecordsId}
		s.agreesWithParent = containsPosition(t.lineage.Parent, report.Position)
		t.sessions.Set(id, s)
		t.sessionsByNode[getKey(node)] = append(t.sessionsByNode[getKey(node)], s)
	}
	return nil
}

func (t *Tracker) recordRefusal(node *record.Witness, report *Report, cause error) error {
	kind := "host"
	if report.IsStore {
		kind = "store node"
	}
	cause, t.refusalTime = fmt.Errorf("%s %s is refused: %w", kind, node.Name, cause), t.now
	if report.IsStore && report.CanWitness {
		t.refusals[getKey(node)] = refusal{node: node, cause: cause, time: t.now}
	}
	// The witnesses may have been rolled back with the records, or replaced since. A directory of another cluster proves nothing.
	if report.IsStore && errors.Is(cause, errRolledBack) {
		t.rollbackProof = cause
	}
	isDisproved := t.lineage.IsUnused || slices.ContainsFunc(t.lineage.Witnesses, t.hasDisagreed) || t.rollbackProof != nil
	if isDisproved && t.phase != phaseClosed && !t.isStopped() {
		t.editLineage().Dispute = cause.Error()
	}
	return cause
}

// Disconnect ends a session. It ignores one that Connect has not kept.
func (t *Tracker) Disconnect(id Session) {
	s, isKnown := t.sessions.Delete(id)
	if !isKnown {
		return
	}
	key := getKey(s.node)
	if t.sessionsByNode[key] = slices.DeleteFunc(t.sessionsByNode[key], func(other *session) bool { return other == s }); len(t.sessionsByNode[key]) == 0 {
		t.sessionsByNode[key] = nil // The key shows that the node has reported in this term.
	}
	t.settle()
}

// TakeRequests returns what must be sent now. A session has at most one unanswered request, so a slow node skips positions.
func (t *Tracker) TakeRequests() (requests []Request) {
	if t.isStopped() || t.committed.WriteCount == t.config.Lineage.WriteCount {
		return nil
	}
	request := func(s *session) {
		if s.savedCount == s.requestedCount && s.savedCount < t.committed.WriteCount {
			s.requestedCount, s.requestTime = t.committed.WriteCount, t.now
			requests = append(requests, Request{Session: s.id, Position: getPosition(t.committed)})
		}
	}
	for _, w := range t.lineage.Witnesses {
		for _, s := range t.sessionsByNode[getKey(w)] {
			request(s)
		}
	}
	if t.candidate != nil {
		request(t.candidate)
		t.candidate = nil
	}
	return requests
}

// ApplySavedPosition applies the answer to a Request.
func (t *Tracker) ApplySavedPosition(id Session, position *nodepb.LogPosition) {
	if s, _ := t.sessions.Get(id); s != nil && position.GetTermId() == getCurrentTerm(t.lineage).Id && position.GetWriteCount() >= s.requestedCount {
		s.savedCount = s.requestedCount
		t.settle()
	}
}

func (t *Tracker) getSavedCount(w *record.Witness) (count uint64) {
	for _, s := range t.sessionsByNode[getKey(w)] {
		count = max(count, s.savedCount)
	}
	return count
}

// hasDisagreed reports whether w has shown, in this term, a position that the records lack.
func (t *Tracker) hasDisagreed(w *record.Witness) bool { return t.refusals[getKey(w)].cause != nil }

// isAgreeing reports whether w is connected with its recorded data directory and a position that the records contain.
func (t *Tracker) isAgreeing(w *record.Witness) bool {
	return !t.hasDisagreed(w) && slices.ContainsFunc(t.sessionsByNode[getKey(w)], func(s *session) bool {
		return s.hasPosition || t.lineage.IsNewGeneration || t.phase != phaseClosed
	})
}

func (t *Tracker) isResponsive(s *session) bool {
	return s.savedCount == s.requestedCount || t.now.Sub(s.requestTime) < ResponseTimeout
}

// isAvailable reports whether w answers, or may still be about to report to this leader.
func (t *Tracker) isAvailable(w *record.Witness) bool {
	sessions, hasReported := t.sessionsByNode[getKey(w)]
	return slices.ContainsFunc(sessions, t.isResponsive) || !hasReported && t.now.Sub(t.startTime) < ResponseTimeout
}

func (t *Tracker) canRelease(w *record.Witness) bool { return !w.IsJoining && t.isAvailable(w) }
