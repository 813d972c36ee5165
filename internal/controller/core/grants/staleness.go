package grants

import (
	"slices"
	"time"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
)

// confirmationInterval is the mean time between the writes for the running VMs of a restored fleet.
const confirmationInterval = time.Millisecond

// GetUnreportedHost returns a host that has neither connected in this term nor is confirmed down, or "".
func (m *Manager) GetUnreportedHost() string { return m.unreportedHost }

// AdvanceUnreportedHost follows a host's Hello or confirm-down. A term visits each host once, in the order of their names.
func (m *Manager) AdvanceUnreportedHost() {
	if m.unreportedHost != "" {
		m.unreportedHost = m.config.FindUnreportedHost(m.unreportedHost)
	}
	if m.unreportedHost != "" {
		return
	}
	for _, s := range m.staleSets {
		if s.IsStale() {
			s.vm.QueueReconcileSoon()
		}
	}
	m.staleSets = nil
}

func (s *Set) isConfirmationPending() bool { return !s.confirmationTime.IsZero() }

// IsStale reports whether a host may run the VM under a grant that its record lacks.
func (s *Set) IsStale() bool {
	return s.record.Staleness != record.Staleness_STALENESS_UNSPECIFIED && !s.isConfirmationPending()
}

// NeedsManualStart reports whether the VM may have been stopped or deleted under records that are lost.
func (s *Set) NeedsManualStart() bool { return s.record.NeedsManualStart && !s.isConfirmationPending() }

// MayLackDisks is record.Vm.MayLackDisks, unless the owner has reported the VM running.
func (s *Set) MayLackDisks() bool { return s.record.MayLackDisks && !s.isConfirmationPending() }

// ConfirmDisks ends MayLackDisks, once the VM has got a boot with the disks of its record.
func (s *Set) ConfirmDisks() { writes.Set(s.config.Writes, s.record, &s.record.MayLackDisks, false) }

// IsOwnerSuperseded reports whether the replicas have shown a fence above the grant of the active copy.
func (s *Set) IsOwnerSuperseded() bool {
	return s.record.IsActive && ownership.IsStopped(s.record, s.record.Owner)
}

// AllowStart follows an operator's start, which overrides any stop that the records lack.
func (s *Set) AllowStart() { writes.Set(s.config.Writes, s.record, &s.record.NeedsManualStart, false) }

// ConfirmRunning follows the owner's report that the VM runs. The writes of vmCount VMs are spread out, since all at once would delay all others.
func (s *Set) ConfirmRunning(vmCount int) {
	if s.IsOwnerSuperseded() || !s.IsStale() && !s.NeedsManualStart() && !s.MayLackDisks() {
		return
	}
	s.confirmationTime = s.config.Clock.Now().Add(time.Duration(1+s.record.Spec.Id%uint64(vmCount)) * confirmationInterval)
	if s.record.AutoRestart {
		s.savePendingConfirmation()
	} else {
		s.config.Clock.Schedule(s.confirmationTime, s.vm.QueueReconcile)
	}
}

func (s *Set) savePendingConfirmation() {
	if !s.isConfirmationPending() {
		return
	}
	s.confirmationTime = time.Time{}
	edited := s.editRecord()
	edited.Staleness, edited.NeedsManualStart, edited.MayLackDisks = record.Staleness_STALENESS_UNSPECIFIED, false, false
	for _, l := range s.ledgers {
		if l.disk.IsRestored {
			l.editRecord().IsRestored = false
			l.setHasAllGrants(false)
		}
	}
}

// UpdateStaleness trusts the record again once no unknown host can run the VM. It returns why it must be repeated, or nil.
func (s *Set) UpdateStaleness() error {
	if s.config.Clock.IsDeadlineReached(s.confirmationTime) || !s.record.IsActive || s.record.AutoRestart {
		s.savePendingConfirmation()
	}
	if !s.IsStale() || s.manager.unreportedHost != "" {
		return nil
	}
	if s.record.Staleness == record.Staleness_STALENESS_CERTAIN && !s.record.Stop.GetForce() {
		if _, err := s.Authorize(ForStop); err != nil {
			return err
		}
		if !slices.ContainsFunc(s.ledgers, (*Ledger).hasQuorumAnswered) {
			return apicall.NewStateError("a host that they also lack might run it")
		}
	}
	s.editRecord().Staleness = record.Staleness_STALENESS_UNSPECIFIED
	return nil
}

// hasQuorumAnswered requires a Permit.
func (l *Ledger) hasQuorumAnswered() bool {
	return l.disk.IsDeleted() || l.disk.HasSurveyQuorum() && (l.isReconciled() || l.lastSurvey.HasQuorum)
}

// MarkUnrecordedMigration is for a VM that has left its owner in an attempt that the records lack.
func (s *Set) MarkUnrecordedMigration() {
	s.markDisksRestored()
	s.forbidAutomaticStart()
	s.editRecord().Staleness = record.Staleness_STALENESS_CERTAIN
	s.manager.staleSets = append(s.manager.staleSets, s)
}

func (s *Set) markDisksRestored() {
	s.savePendingConfirmation()
	for _, l := range s.ledgers {
		l.invalidate()
		l.markRestored()
	}
}

// forbidAutomaticStart spares a pending start, which is of this generation.
func (s *Set) forbidAutomaticStart() {
	if s.record.Start == nil {
		writes.Set(s.config.Writes, s.record, &s.record.NeedsManualStart, true)
		writes.Set(s.config.Writes, s.record, &s.record.IsManualStartProvisional, false)
	}
}

// applyFence supersedes the copies below the grant of a fence on the replicas of l.
func (s *Set) applyFence(l *Ledger, number uint32) {
	isUnrecorded := number > l.getRecordedNumber()
	if number <= s.record.StoppedGrantNumber+1 || s.vm.HasOpenAttempt() && !isUnrecorded {
		return
	}
	s.vm.SupersedeCopies(number - 1)
	if l.isDetachable() {
		s.raiseNumber(number - 1) // The disk may leave before it is reconciled, and the next copy must not be superseded.
	}
	if isUnrecorded || s.IsOwnerSuperseded() {
		// The copy that was reported running is not the VM's latest boot.
		s.savePendingConfirmation()
		s.forbidAutomaticStart()
		l.markRestored()
	}
}
