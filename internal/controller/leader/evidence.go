package leader

import (
	"errors"
	"fmt"
	"time"

	"drainless/internal/controller/record"
	"drainless/internal/controller/relay"
	"drainless/internal/rpc/pki"
)

const (
	// confirmationTimeout covers a store node's detection of a silent controller, and its next connection.
	confirmationTimeout = 10 * time.Second
	// minStoreCount is the number of store nodes in the smallest replicated cluster.
	minStoreCount = 3
)

// ErrOldRecords ends a term with AcceptsOldRecords once a node is refused for its position.
var ErrOldRecords = errors.New("a node has seen writes that the records lack; the next term gives them up, because of --accept-old-records")

// recordsEvidence is what the nodes' positions have shown about the records in one term.
type recordsEvidence struct {
	startTime time.Time
	// knownStoreCount is the number of store nodes in the records at startTime.
	knownStoreCount int
	// hasDisk is false for records without a disk at startTime. Their store nodes may have joined after a loss of the real ones.
	hasDisk bool
	// These three are disjoint sets of store nodes, keyed by name.
	admittedStores                    map[string]struct{}
	rollbackRefusals, foreignRefusals map[string]*relay.PositionRefusal
	// positionedStores are the admitted ones that had followed these records before. Any records admit the others.
	positionedStores map[string]struct{}
	// hasRefusal includes hosts.
	hasRefusal bool
}

func newRecordsEvidence(records []record.Record, now time.Time) recordsEvidence {
	evidence := recordsEvidence{
		startTime: now, admittedStores: map[string]struct{}{}, positionedStores: map[string]struct{}{},
		rollbackRefusals: map[string]*relay.PositionRefusal{}, foreignRefusals: map[string]*relay.PositionRefusal{},
	}
	for _, value := range records {
		if store, isStore := value.(*record.Store); isStore && !store.IsRemoved {
			evidence.knownStoreCount++
		} else if _, isDisk := value.(*record.Disk); isDisk {
			evidence.hasDisk = true
		}
	}
	return evidence
}

func (e *recordsEvidence) noteAdmission(name string, hasPosition bool) {
	e.deleteStore(name)
	e.admittedStores[name] = struct{}{}
	if hasPosition {
		e.positionedStores[name] = struct{}{}
	}
}

func (e *recordsEvidence) noteRefusal(name string, refusal *relay.PositionRefusal) {
	if e.hasRefusal = true; !refusal.IsStore {
		return
	}
	if e.deleteStore(name); refusal.IsRolledBack {
		e.rollbackRefusals[name] = refusal
	} else {
		e.foreignRefusals[name] = refusal
	}
}

func (e *recordsEvidence) deleteStore(name string) {
	delete(e.admittedStores, name)
	delete(e.positionedStores, name)
	delete(e.rollbackRefusals, name)
	delete(e.foreignRefusals, name)
}

// findDisproof returns one of the refusals if they show that the records lack writes, and otherwise nil. A single
// refusal may be false, so any admitted node outweighs it. An admitted node may be empty or may have missed the
// writes, so no number of them outweighs two witnesses of a rollback.
func (e *recordsEvidence) findDisproof() *relay.PositionRefusal {
	refusedCount, admittedCount := len(e.rollbackRefusals)+len(e.foreignRefusals), len(e.admittedStores)
	hasMajority := e.hasDisk && e.knownStoreCount >= minStoreCount && len(e.positionedStores) > e.knownStoreCount/2
	if admittedCount > 0 && len(e.rollbackRefusals) < 2 && (hasMajority || refusedCount < max(admittedCount, 2)) {
		return nil
	}
	for _, refusal := range e.rollbackRefusals {
		return refusal
	}
	for _, refusal := range e.foreignRefusals {
		return refusal
	}
	return nil
}

// areRecordsConfirmed reports whether nodes may be told their position. The current records would refuse a node
// that had a position in outdated ones, so the store nodes first get the time to disprove them.
func (e *recordsEvidence) areRecordsConfirmed(now time.Time) bool {
	requiredCount, admittedCount := e.knownStoreCount/2+1, len(e.admittedStores)
	if e.knownStoreCount < minStoreCount {
		requiredCount = minStoreCount
	}
	hasTimedOut := e.knownStoreCount+admittedCount > 0 && now.Sub(e.startTime) >= confirmationTimeout
	// A node without a position would follow any records, so it confirms only those of a new cluster.
	witnessCount := admittedCount
	if e.hasDisk {
		witnessCount = len(e.positionedStores)
	}
	return e.findDisproof() == nil && (witnessCount >= requiredCount || hasTimedOut)
}

func (l *Leader) applyPositionRefusal(name string, refusal *relay.PositionRefusal) {
	if refusal.IsStore {
		refusal.Cause = fmt.Sprintf("store node %s is refused: %s", name, refusal.Cause)
		l.core.RecordRefusal(pki.Identity{Name: name, Role: pki.RoleStore}, refusal.Cause)
	}
	l.evidence.noteRefusal(name, refusal)
	l.publishEvidence()
}

// publishEvidence updates the API and the gateways. It needs the mutex.
func (l *Leader) publishEvidence() {
	l.recordsRefusal.Store(l.evidence.findDisproof())
	areConfirmed := l.evidence.areRecordsConfirmed(time.Now())
	l.areRecordsConfirmed.Store(areConfirmed)
	for link := range l.links {
		if link.areRecordsConfirmed != areConfirmed {
			link.areRecordsConfirmed = areConfirmed
			link.send(&relay.Envelope{Body: &relay.Envelope_AreRecordsConfirmed{AreRecordsConfirmed: areConfirmed}})
		}
	}
}

// checkAcceptance needs the mutex.
func (l *Leader) checkAcceptance() error {
	if l.AcceptsOldRecords && l.evidence.hasRefusal {
		return ErrOldRecords
	}
	return nil
}
