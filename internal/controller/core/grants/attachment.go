package grants

import (
	"slices"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/core/segments"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// A VM keeps its first disk, so the replicas of that one know every host that may run the VM. Any other disk may
// have left it under records that are lost. Its replicas then know nothing of the VM's copies, and its fence is that of another user.

func (l *Ledger) isDetachable() bool { return l.set != nil && l.set.ledgers[0] != l }

// surveyFirstDisk starts the survey on which checkAttachment depends.
func (l *Ledger) surveyFirstDisk() {
	if l.isDetachable() && !l.isReconciled() {
		_ = l.set.ledgers[0].applyDecision(ForStop) // checkAttachment reports the error.
	}
}

// awaitsFirstDisk reports whether a survey of l would have to be repeated after the one that surveyFirstDisk has just started.
func (l *Ledger) awaitsFirstDisk() bool {
	return l.isDetachable() && l.isRestored() && l.set.ledgers[0].openSurvey != nil && l.set.ledgers[0].openSurvey.expectedHost != ""
}

// checkAttachment returns an error unless every copy of the disk's VM is known, and has the disks of the record. It has no effects.
func (l *Ledger) checkAttachment() error {
	first := l.set.ledgers[0]
	if err := first.describeBlocker(first.collectFacts(first.lastSurvey).Decide(ForStop).Blocker, first.lastSurvey); err != nil {
		return err
	}
	if !l.set.vm.HasConfirmedDisks() {
		return apicall.NewStateError("the records may be outdated, and the host of VM %q has not confirmed that it has disk %q; `vm show %[1]s` follows that", l.set.record.Spec.Name, l.disk.Name)
	}
	return nil
}

// isFenceOfVM reports whether the survey's fence excludes the lower grants of the disk's VM although the disk is not reconciled.
func (l *Ledger) isFenceOfVM(survey *segments.Survey) bool {
	return !l.isDetachable() || survey.GetSupersedingGrantNumber() <= l.getRecordedNumber() || l.set.record.IsActive && l.checkAttachment() == nil
}

// RecordDetachment follows the owner's release of the disk of l. No report of an end will name that disk, and a later user must not wait for the host.
func (s *Set) RecordDetachment(l *Ledger) {
	owner := s.record.Owner
	l.addEndedGrant(owner.Host, owner.BootId, owner.GrantNumber)
	l.editRecord().EndedGrants = l.endedGrants
}

// GetRecordedNumber returns the highest grant that the records know the disk to have had.
func (l *Ledger) GetRecordedNumber() uint32 { return l.getRecordedNumber() }

// RecordUse precedes the adoption of a detached disk by a copy that has it under grantNumber.
func (l *Ledger) RecordUse(grantNumber uint32) {
	l.endOperatorGrant()
	l.disk.LowerExactGrantNumber(grantNumber - 1)
	// Such an entry is from another generation, and would cover this copy. The record and queued assignments share the old slice.
	l.endedGrants = slices.DeleteFunc(slices.Clone(l.endedGrants), func(entry *nodepb.EndedGrants) bool { return entry.LastNumber >= grantNumber })
	l.editRecord().EndedGrants = l.endedGrants
}

// ConfirmLatestUser reports whether a quorum of a restored disk has the fence of hostName under number, and knows no later grant that is in use.
// The recorded grants from number up are then unused too. It starts the survey that is missing.
func (l *Ledger) ConfirmLatestUser(hostName string, number uint32) bool {
	if !l.isRestored() {
		return false
	}
	_ = l.applyDecision(ForStop) // The caller repeats the check.
	survey := l.lastSurvey
	return survey != nil && survey.getResult() == SurveyWithQuorum && survey.Fence.GrantNumber() == number &&
		slices.ContainsFunc(survey.Grants, func(grant vdisk.Grant) bool { return grant.Number == number && grant.Host == hostName }) &&
		(survey.HighestGrantNumber == number || l.areLaterGrantsAbandoned(survey, number))
}

// areLaterGrantsAbandoned reports whether the disk is detached, and no copy has one of the survey's grants above number.
// A failed migration leaves such a grant on the replicas.
func (l *Ledger) areLaterGrantsAbandoned(survey *holderSurvey, number uint32) bool {
	if l.set != nil || survey.excludedScope < RecordedVM {
		return false
	}
	for _, grant := range survey.Grants {
		if grant.Number <= number {
			continue
		}
		holder := l.config.GetHolder(grant.Host)
		if !holder.HasAnswered {
			return false
		}
		for _, report := range holder.Reports {
			if ownership.HasCopy(report) && report.GrantNumber == grant.Number {
				return false
			}
		}
	}
	return true
}
