package grants

import (
	"slices"
	"time"

	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// VM is what a Set needs from the owner of its VM's other state.
type VM interface {
	// MayUseDisks reports whether a copy runs, may run again or is about to.
	MayUseDisks() bool
	HasOpenAttempt() bool
	// HasConfirmedDisks reports whether no host reports a copy that the record lacks, and the owner, if any, reports the recorded disks.
	HasConfirmedDisks() bool
	// SupersedeCopies records that no copy with a grant up to number may run.
	SupersedeCopies(number uint32)
	QueueReconcile()
	// QueueReconcileSoon is for a loop over the fleet. The VM may have to wait for a later step.
	QueueReconcileSoon()
}

// Set has the ledgers of one VM's disks. A copy has one grant number for all of them, so they share the VM's counter while they are attached.
type Set struct {
	manager *Manager
	config  *Config
	record  *record.Vm
	vm      VM
	ledgers []*Ledger
	// confirmationTime is when to record that a host has reported the VM running, or zero.
	confirmationTime time.Time
	// isCollectingPositions lasts until CollectFinalPositions has reported that it is done.
	isCollectingPositions  bool
	pendingCollectionCount int
}

// NewSet returns the set of a VM, without disks. It is safe for concurrent use. WatchStaleness must follow.
func (m *Manager) NewSet(value *record.Vm, vm VM) *Set {
	return &Set{manager: m, config: &m.config, record: value, vm: vm}
}

// WatchStaleness has no effect unless IsStale.
func (s *Set) WatchStaleness() {
	if s.IsStale() {
		s.manager.staleSets = append(s.manager.staleSets, s)
	}
}

func (s *Set) editRecord() *record.Vm { return writes.Edit(s.config.Writes, s.record) }

// AttachDisk adds the ledger of a disk that the VM's spec names.
func (s *Set) AttachDisk(l *Ledger) {
	s.ListLedger(l)
	l.JoinSet(s)
	l.QueueEarlySurvey()
}

// ListLedger is the part of AttachDisk that changes only s.
func (s *Set) ListLedger(l *Ledger) { s.ledgers = append(s.ledgers, l) }

// JoinSet is the part of AttachDisk that changes only l.
func (l *Ledger) JoinSet(s *Set) { l.set = s }

// MayNeedEarlySurvey reports whether QueueEarlySurvey has an effect. It is safe for concurrent use.
func (l *Ledger) MayNeedEarlySurvey() bool { return l.needsEarlySurvey() }

// ContinueDiskCounters makes the grants of a new VM continue the highest of its disks.
func (s *Set) ContinueDiskCounters() {
	for _, l := range s.ledgers {
		s.editRecord().LastGrantNumber = max(s.record.LastGrantNumber, l.disk.LastGrantNumber)
	}
	// The earlier grants were not issued for this VM.
	s.vm.SupersedeCopies(s.record.LastGrantNumber)
	for _, l := range s.ledgers {
		l.disk.SkipUnusedGrants(l.disk.LastGrantNumber, s.record.LastGrantNumber)
	}
}

// DetachDisks gives each disk its own counter again.
func (s *Set) DetachDisks() {
	s.savePendingConfirmation()
	for _, l := range s.ledgers {
		l.leaveSet()
	}
	s.ledgers = nil
}

// DetachPrivateDisk removes a disk that no other VM can use, and returns the permit for its deletion.
// The caller has ended the VM's copies, or has adopted an owner that does not use the disk.
func (s *Set) DetachPrivateDisk(l *Ledger) Permit {
	// Permits share the old slice.
	l.set, s.ledgers = nil, slices.DeleteFunc(slices.Clone(s.ledgers), func(other *Ledger) bool { return other == l })
	return Permit{ForDeletion, []*Ledger{l}}
}

// QueueEarlySurveys follows the loss of the VM.
func (s *Set) QueueEarlySurveys() {
	for _, l := range s.ledgers {
		l.QueueEarlySurvey()
	}
}

// raiseNumber hides no grant of a disk that is not reconciled.
func (s *Set) raiseNumber(number uint32) {
	if number <= s.record.LastGrantNumber {
		return
	}
	for _, l := range s.ledgers {
		if !l.isReconciled() && l.disk.RecordedGrantNumber == nil {
			l.editRecord().RecordedGrantNumber = new(s.record.LastGrantNumber)
		}
	}
	s.editRecord().LastGrantNumber = number
}

// Invalidate follows a sign that the records lack a grant, and requires a new survey of each disk.
func (s *Set) Invalidate() {
	for _, l := range s.ledgers {
		l.invalidate()
	}
}

// ApplyReportedNumber makes the next grant exceed one that a host knows, after a new survey if the record lacks it.
func (s *Set) ApplyReportedNumber(number uint32) {
	if number = min(number, MaxReportedNumber); number > s.record.LastGrantNumber {
		s.Invalidate()
		s.raiseNumber(number)
	}
}

// ApplyRefusal follows a host's answer that the replicas have refused issuedNumber, since they know highestNumber.
func (s *Set) ApplyRefusal(issuedNumber, highestNumber uint32) {
	if highestNumber == s.record.LastGrantNumber && issuedNumber == highestNumber {
		s.markDisksRestored()
	}
	s.ApplyReportedNumber(highestNumber)
}

// IssueGrant reserves the next grant number of the VM's disks for the current boot of host.
func (s *Set) IssueGrant(permit Permit, host *record.Host, attemptID uint64) *record.Holder {
	permit.mustCover(ForGrant, s.ledgers...)
	s.editRecord().LastGrantNumber++
	for _, l := range s.ledgers {
		l.endOperatorGrant()
	}
	return &record.Holder{Host: host.Name, BootId: host.BootId, GrantNumber: s.record.LastGrantNumber, AttemptId: attemptID}
}

// SignGrants returns the disks of holder's assignment. source is empty for a cold start.
func (s *Set) SignGrants(permit Permit, holder *record.Holder, source string) (assignments []*nodepb.DiskAssignment) {
	for _, l := range s.ledgers {
		assignments = append(assignments, s.signAssignment(permit, l, holder, source))
	}
	return assignments
}

func (s *Set) signAssignment(permit Permit, l *Ledger, holder *record.Holder, source string) *nodepb.DiskAssignment {
	d := l.disk
	assignment := &nodepb.DiskAssignment{Segments: s.config.Storage.SignConfigurations(d, 0), Grant: l.signGrant(permit, vdisk.Grant{
		Number: holder.GrantNumber, Host: holder.Host, BootID: holder.BootId, Attempt: holder.AttemptId,
		Scope: vdisk.GrantScope{VM: s.record.Spec.Id, Source: source},
	})}
	if source == "" {
		assignment.EndedGrants, assignment.MergedStoreState, assignment.ExactStoreState = d.EndedGrants, d.StoreState, d.BuildExactState(holder.GrantNumber)
	}
	return assignment
}

// signGrant is the only function of the controller that signs a grant.
func (l *Ledger) signGrant(permit Permit, grant vdisk.Grant) []byte {
	permit.mustCover(ForGrant, l)
	grant.Disk = vdisk.ID(l.disk.Id)
	return vdisk.SignToken(l.config.Signer, grant)
}
