package grants

import (
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/core/segments"
	"drainless/internal/rpc/vdisk"
)

// userKind is why the holder of a surveyed grant may use the disk.
type userKind uint8

const (
	noUser userKind = iota
	absentHolder
	// undecidedCopy is a copy of the recorded VM that has neither ended nor become its owner.
	undecidedCopy
	// unidentifiedVM is a copy that the records lack, and has not shown its grants. unrecordedVM has shown one of the disk.
	unidentifiedVM
	unrecordedVM
	// unconfirmedAttachment stands for an error of checkAttachment.
	unconfirmedAttachment
)

type possibleUser struct {
	kind                    userKind
	hostName, vmDescription string
}

func (user possibleUser) getExcludedScope() Scope {
	switch user.kind {
	case noUser:
		return AnyVM
	case unidentifiedVM, unrecordedVM, unconfirmedAttachment:
		return RecordedVM
	default:
		return NoVM
	}
}

// needsHolders reports whether the holders of the survey's grants may have copies that the records lack.
func (l *Ledger) needsHolders(survey *segments.Survey) bool {
	return l.isRestored() || survey.HighestGrantNumber > l.getRecordedNumber()
}

// listUnresolvedGrants returns the grants of survey whose holders must answer.
func (l *Ledger) listUnresolvedGrants(survey *segments.Survey) (unresolved []vdisk.Grant) {
	for _, grant := range survey.Grants {
		isOlderThanOwner := l.set != nil && l.set.record.IsActive && grant.Number <= l.set.record.Owner.GrantNumber
		// An operator, whose name is not that of a host, runs no VM.
		if l.needsHolders(survey) && !isOlderThanOwner && apicall.ValidateName("host", grant.Host) == nil {
			unresolved = append(unresolved, grant)
		}
	}
	return unresolved
}

// findUser returns the possible user with the lowest excluded scope.
func (l *Ledger) findUser(survey *segments.Survey) (user possibleUser) {
	for _, grant := range l.listUnresolvedGrants(survey) {
		holder := l.config.GetHolder(grant.Host)
		if !holder.HasAnswered {
			return possibleUser{kind: absentHolder, hostName: grant.Host}
		}
		if l.set != nil {
			if report := holder.Reports[l.set.record.Spec.Id]; ownership.HasCopy(report) && report.GrantNumber > l.getRecordedNumber() {
				return possibleUser{kind: undecidedCopy, hostName: grant.Host}
			}
		}
		if holder.HasUnidentifiedVM {
			user = possibleUser{kind: unidentifiedVM, hostName: grant.Host}
		}
	}
	if hostName, description := l.config.FindUnrecordedVM(l.disk.Id, survey.GetSupersedingGrantNumber()); hostName != "" {
		return possibleUser{unrecordedVM, hostName, description}
	}
	if user.kind == noUser && l.isDetachable() && l.needsHolders(survey) && l.checkAttachment() != nil {
		user.kind = unconfirmedAttachment
	}
	return user
}

func (l *Ledger) describeUser(user possibleUser) error {
	switch user.kind {
	case absentHolder:
		return apicall.NewStateError("%s has a grant of the disk and might use it; %s", user.hostName, l.config.DescribeHostRemedy(user.hostName))
	case undecidedCopy:
		return apicall.NewStateError("%s has a grant of the disk, and a copy of the VM that has neither ended nor become its owner; if that lasts, `vm stop %s --force` ends the copy",
			user.hostName, l.set.record.Spec.Name)
	case unidentifiedVM:
		return apicall.NewStateError("%s has a grant of the disk, and a VM that has no record or an outdated one; `host show %[1]s` follows its adoption", user.hostName)
	case unrecordedVM:
		return apicall.NewStateError("%s has a grant of the disk, and a VM that has no record of that: %s", user.hostName, user.vmDescription)
	case unconfirmedAttachment:
		return l.checkAttachment()
	default:
		return nil
	}
}

// FindUnrecordedHolder returns an absent host that might run the VM under a grant which its record lacks, or "".
func (s *Set) FindUnrecordedHolder() string {
	for _, l := range s.ledgers {
		if l.lastSurvey == nil {
			continue
		}
		for _, grant := range l.lastSurvey.Grants {
			if !grant.IsForOperator() && grant.Number > l.getRecordedNumber() && !s.config.GetHolder(grant.Host).HasAnswered {
				return grant.Host
			}
		}
	}
	return ""
}
