// Package witness decides whether a leader's records have every answered write, and when
// a write may be answered. It is a deterministic state machine without I/O or a clock.
//
// Invariants:
//   - A write is released only after a recorded witness has durably saved a position that covers it.
//   - The witnesses change one at a time, and one that is in both sets saves each change.
//   - So of the witnesses in any earlier state of the records, one has a position that this state
//     lacks, unless it has every released write.
//
// Timers only choose which witness to replace. None of them opens the records.
package witness

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/record"
	"drainless/internal/controller/relay"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
)

// These errors end a term. The next one starts from the committed lineage.
var (
	ErrConfirmed = errors.New("an operator has confirmed the records, and the next term starts their new generation")
	ErrChecked   = errors.New("every witness of the confirmed records has now checked them, and the next term lets their VMs restart")
	ErrDisputed  = errors.New("a node has seen writes that the records lack, so the next term keeps them closed")
)

// Report is what a node remembers of the records.
type Report = relay.PositionReport

// Controller describes a controller process that has linked to the leader.
type Controller struct {
	Name, MachineID string
	// FollowedPosition is the last witnessed position that any leader has told the process, or nil.
	FollowedPosition *nodepb.LogPosition
}

// Config is the environment of a Tracker.
type Config struct {
	// Lineage is the committed result of StartLineage.
	Lineage *record.Lineage
	Random  *rand.Rand
	// Voters names the voting members of the embedded etcd. It is empty with an external
	// etcd, which can be restored beneath running controllers.
	Voters []string
	// ContinuousTerms has the terms since one of whose commits an external etcd has lost no write.
	ContinuousTerms []uint64
}

type phase uint8

const (
	phaseClosed phase = iota
	// phaseOpening lasts from the agreement of every witness until each has saved the term.
	phaseOpening
	phaseOpen
)

// Tracker is the state of one term. It is not safe for concurrent use.
type Tracker struct {
	config         Config
	startTime, now time.Time
	phase          phase

	// lineage has every edit, prepared is that of the last PrepareWrite, and committed that of the
	// last RecordCommit. lineage is modified only while hasEdit is set, and the others never are.
	lineage, prepared, committed *record.Lineage
	hasEdit                      bool
	// editWriteCount is the write that has, or will have, the latest edit.
	editWriteCount uint64
	witnessed      *nodepb.LogPosition

	sessions btree.Map[Session, *session]
	// sessionsByNode has several for a node whose earlier stream has not ended yet.
	sessionsByNode map[nodeKey][]*session
	// candidate must save a position before it joins. It is set until TakeRequests.
	candidate *session
	// refusals has the latest of each refused store node.
	refusals map[nodeKey]refusal
	// refusalTime is when a node of either kind was last refused.
	refusalTime time.Time
	// rollbackProof is the latest refusal of a store node that has seen later writes of this cluster, or nil.
	rollbackProof error

	continuousControllers, controllerMachines map[string]bool
	// isEtcdContinuous is set once one of Config.ContinuousTerms is known to have had open records.
	isEtcdContinuous bool
}

// New returns the Tracker of a term that began at now.
func New(config Config, now time.Time) *Tracker {
	t := &Tracker{
		config: config, startTime: now, now: now, lineage: config.Lineage, prepared: config.Lineage, committed: config.Lineage,
		sessionsByNode: map[nodeKey][]*session{}, refusals: map[nodeKey]refusal{},
		continuousControllers: map[string]bool{}, controllerMachines: map[string]bool{},
	}
	t.settle()
	return t
}

// SetTime precedes each other input.
func (t *Tracker) SetTime(now time.Time) { t.now = now }

// RecordController counts a process that has followed open records since its start, whose etcd member cannot have been rolled back.
func (t *Tracker) RecordController(controller Controller) {
	position := controller.FollowedPosition
	t.continuousControllers[controller.Name] = position.GetRecordsId() == t.lineage.RecordsId && CheckPosition(t.lineage, position, t.now) == nil
	t.isEtcdContinuous = t.isEtcdContinuous || t.continuousControllers[controller.Name] && slices.Contains(t.config.ContinuousTerms, position.GetLeaderTerm())
	t.controllerMachines[controller.MachineID] = controller.MachineID != ""
	t.settle()
}

// IsOpen reports whether the leader may act on its records. It never becomes false again.
func (t *Tracker) IsOpen() bool { return t.phase == phaseOpen }

// GetWitnessedPosition returns the position up to whose write count commands and answers may be released, or nil.
func (t *Tracker) GetWitnessedPosition() *nodepb.LogPosition { return t.witnessed }

// NeedsWrite reports whether the lineage needs a transaction even if no record has changed.
func (t *Tracker) NeedsWrite() bool { return t.hasEdit }

// PrepareWrite returns the lineage that the next transaction must store with changes.
func (t *Tracker) PrepareWrite(changes []record.Change) *record.Lineage {
	if t.hasEdit || len(changes) > 0 {
		t.lineage, t.hasEdit = AdvanceLineage(t.lineage, changes), false
	}
	t.prepared = t.lineage
	return t.prepared
}

// RecordCommit records that etcd has committed the result of the last PrepareWrite.
func (t *Tracker) RecordCommit() {
	t.committed = t.prepared
	t.settle()
}

// CheckTerm returns ErrConfirmed, ErrChecked or ErrDisputed once the term must end.
func (t *Tracker) CheckTerm() error { return t.checkLineage(t.committed) }

func (t *Tracker) checkLineage(lineage *record.Lineage) error {
	switch {
	case lineage.RecordsId != t.config.Lineage.RecordsId:
		return ErrConfirmed
	case lineage.Dispute != t.config.Lineage.Dispute:
		return fmt.Errorf("%w: %s", ErrDisputed, lineage.Dispute)
	case lineage.NeedsStartPermits && !t.config.Lineage.NeedsStartPermits:
		return ErrChecked
	}
	return nil
}

// isStopped reports whether this term releases nothing more.
func (t *Tracker) isStopped() bool {
	return t.lineage.Dispute != "" || t.checkLineage(t.lineage) != nil
}

// editLineage returns the lineage of the next write, which it makes necessary.
func (t *Tracker) editLineage() *record.Lineage {
	if !t.hasEdit {
		t.lineage, t.hasEdit, t.editWriteCount = proto.CloneOf(t.lineage), true, t.lineage.WriteCount+1
	}
	return t.lineage
}

// settle opens the records and advances the witnessed position as far as the facts allow.
func (t *Tracker) settle() {
	if t.isStopped() || t.rollbackProof != nil {
		return
	}
	witnesses := t.lineage.Witnesses
	isContinuous := (t.isEtcdContinuous || t.hasContinuousMajority()) && !slices.ContainsFunc(witnesses, t.hasDisagreed)
	isContinuous = isContinuous || testhook.IsMutated(testhook.OpenOnOneWitness) && slices.ContainsFunc(witnesses, t.isAgreeing)
	if t.phase == phaseClosed && (isContinuous || countFunc(witnesses, t.isAgreeing) == len(witnesses)) {
		t.phase = phaseOpening
		t.editLineage() // This write gives the term a position.
	}
	hasSavedTerm := func(w *record.Witness) bool { return t.getSavedCount(w) >= t.editWriteCount }
	if t.phase == phaseOpening && (isContinuous || countFunc(witnesses, hasSavedTerm) == len(witnesses)) {
		if t.phase = phaseOpen; t.lineage.IsNewGeneration {
			t.editLineage().IsNewGeneration = false
		}
	}
	if t.phase != phaseOpen {
		return
	}
	t.checkReturnedWitnesses()
	if count := t.findWitnessedCount(); count > max(t.witnessed.GetWriteCount(), t.config.Lineage.WriteCount) {
		t.witnessed = getPosition(t.committed)
		t.witnessed.WriteCount = count
	}
}

func (t *Tracker) hasContinuousMajority() bool {
	return countFunc(t.config.Voters, func(name string) bool { return t.continuousControllers[name] }) > len(t.config.Voters)/2
}

// findWitnessedCount returns the highest write count that the snapshot of no single machine can take from the records unnoticed.
func (t *Tracker) findWitnessedCount() (highestCount uint64) {
	if len(t.lineage.Witnesses) == 0 || testhook.IsMutated(testhook.ReleaseWithoutWitness) {
		return t.committed.WriteCount
	}
	for _, first := range t.lineage.Witnesses {
		if first.IsJoining {
			continue
		}
		count := t.getSavedCount(first)
		var otherCounts []uint64
		for _, second := range t.lineage.Witnesses {
			if t.controllerMachines[first.MachineId] && second.MachineId != first.MachineId && t.canRelease(second) {
				otherCounts = append(otherCounts, t.getSavedCount(second))
			}
		}
		if len(otherCounts) > 0 {
			count = min(count, slices.Max(otherCounts))
		}
		highestCount = max(highestCount, count)
	}
	return highestCount
}

func countFunc[T any](values []T, isMatch func(T) bool) (count int) {
	for _, value := range values {
		if isMatch(value) {
			count++
		}
	}
	return count
}
