package grants

import (
	"time"

	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/core/workqueue"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// Ledger has what the leader knows about the grants of one disk.
type Ledger struct {
	workqueue.Entry
	manager *Manager
	config  *Config
	disk    *segments.Disk
	// set is nil while the disk is detached.
	set *Set
	// renewalTime is when the holder of OperatorGrantNumber last called in this term.
	renewalTime time.Time
	// endedGrants has the entries of the record, and those of handoffs in this term.
	endedGrants []*nodepb.EndedGrants
	isRemoved   bool
	surveyState
	poll timers.Poll
	// isPostponed is set while the ledger is in Manager.postponedLedgers.
	isPostponed bool
}

// NewLedger returns the ledger of a disk that has a record. It is safe for concurrent use. QueueEarlySurvey must follow.
func (m *Manager) NewLedger(disk *segments.Disk) *Ledger {
	return &Ledger{manager: m, config: &m.config, disk: disk, endedGrants: disk.EndedGrants}
}

func (l *Ledger) editRecord() *record.Disk { return writes.Edit(l.config.Writes, l.disk.Disk) }

// A record of release e5a5bb6 can have both IsRestored and HasAllGrants.
func (l *Ledger) isReconciled() bool {
	return l.disk.HasAllGrants && !l.disk.IsRestored
}

func (l *Ledger) setHasAllGrants(hasAllGrants bool) {
	writes.Set(l.config.Writes, l.disk.Disk, &l.disk.HasAllGrants, hasAllGrants)
}

// MarkCreated is for a new disk, which needs no survey.
func (l *Ledger) MarkCreated() { l.setHasAllGrants(true) }

// isRestored reports whether even a grant with a recorded number may be one that the records lack.
func (l *Ledger) isRestored() bool {
	return l.disk.IsRestored && (l.set == nil || !l.set.isConfirmationPending())
}

// getLastNumber returns the value of the disk's grant counter.
func (l *Ledger) getLastNumber() uint32 {
	if l.set != nil {
		return l.set.record.LastGrantNumber
	}
	return l.disk.LastGrantNumber
}

// getRecordedNumber returns the number above which a grant on the replicas is one that the records lack.
func (l *Ledger) getRecordedNumber() uint32 {
	if l.disk.RecordedGrantNumber == nil || l.set == nil {
		return l.getLastNumber()
	}
	return max(*l.disk.RecordedGrantNumber, l.set.record.Owner.GetGrantNumber())
}

func (l *Ledger) raiseNumber(number uint32) {
	if l.set != nil {
		l.set.raiseNumber(number)
	} else if number > l.disk.LastGrantNumber {
		l.editRecord().LastGrantNumber = number
	}
}

// reserveNumber returns a grant number above knownNumber, and above all earlier ones, of a disk that is not in use.
func (l *Ledger) reserveNumber(knownNumber uint32) uint32 {
	number := max(l.getLastNumber(), min(knownNumber, MaxReportedNumber)) + 1
	if l.set != nil {
		// This grant may fence a copy on a host that was wrongly confirmed down, and nobody reports whether it did.
		l.set.vm.SupersedeCopies(number - 1)
	}
	l.raiseNumber(number)
	l.endOperatorGrant()
	return number
}

// invalidate follows the report of a grant that the record lacks, and requires a new survey.
func (l *Ledger) invalidate() {
	l.surveyState = surveyState{isInvalidated: true}
	l.setHasAllGrants(false)
	l.manager.queue.Push(l)
}

// markRestored is for a grant of an earlier generation that may have the number of a recorded one.
func (l *Ledger) markRestored() {
	l.setHasAllGrants(false)
	writes.Set(l.config.Writes, l.disk.Disk, &l.disk.IsRestored, true)
}

// reconcileGrants makes the record cover the grants of a survey whose holders have all answered.
func (l *Ledger) reconcileGrants(survey *segments.Survey) {
	if l.isDetachable() {
		l.set.applyFence(l, min(survey.GetSupersedingGrantNumber(), MaxReportedNumber))
	}
	l.surveyState = surveyState{}
	l.raiseNumber(min(survey.HighestGrantNumber, MaxReportedNumber))
	l.disk.LimitExactState(survey.Fence.GrantNumber())
	l.setHasAllGrants(survey.HasQuorum || l.isReconciled())
	if l.disk.IsRestored || l.disk.RecordedGrantNumber != nil {
		edited := l.editRecord()
		edited.IsRestored, edited.RecordedGrantNumber = false, nil
	}
}

// HasGrantEnded reports whether no holder of a grant up to number can have a position that the controller lacks.
func (l *Ledger) HasGrantEnded(number uint32) bool {
	if !l.config.HasSynced() || l.disk.OperatorGrantNumber != 0 || l.set != nil && l.set.vm.MayUseDisks() {
		return false
	}
	// A grant that the records lack may belong to any host.
	return number <= l.getRecordedNumber() || l.config.AreAllVMsKnown()
}

// IsUnusedSince is HasGrantEnded, and also excludes any later grant.
func (l *Ledger) IsUnusedSince(number uint32) bool {
	return number >= l.getLastNumber() && l.HasGrantEnded(number)
}
