package grants

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/record"
)

// QuorumRemedy says what an operator can do about a disk without a quorum.
const QuorumRemedy = "restore those store nodes, or add space if they are full; if their data is gone, stop the VM and run `disk recover`"

// Permit proves that Decide has allowed one purpose for some disks. Its holder uses it before the core takes another input.
type Permit struct {
	purpose Purpose
	ledgers []*Ledger
}

func (p Permit) mustCover(purpose Purpose, ledgers ...*Ledger) {
	for _, l := range ledgers {
		// A disk that was created since has no grant that its record lacks.
		if p.purpose != purpose || !slices.Contains(p.ledgers, l) && !l.isReconciled() {
			panic(fmt.Sprintf("a permit with purpose %d does not cover purpose %d of disk %q", p.purpose, purpose, l.disk.Name))
		}
	}
}

// IsPending reports whether err stands for AnswersPending.
func IsPending(err error) bool { return status.Code(err) == codes.Unavailable }

// Authorize returns a Permit, or starts the survey that is missing and returns the blocker as an API error.
func (l *Ledger) Authorize(purpose Purpose) (Permit, error) {
	return authorizeAll(purpose, []*Ledger{l})
}

// Authorize is Ledger.Authorize for every disk of the VM.
func (s *Set) Authorize(purpose Purpose) (Permit, error) { return authorizeAll(purpose, s.ledgers) }

// AuthorizeStop is Authorize for a stop, or for the deletion that follows it.
func (s *Set) AuthorizeStop(deleteDisks bool) (Permit, error) {
	if deleteDisks {
		return s.Authorize(ForDeletion)
	}
	return s.Authorize(ForStop)
}

// AuthorizeMigration also refuses a superseded copy, which a migration would give the highest grant.
func (s *Set) AuthorizeMigration() (Permit, error) {
	permit, err := s.Authorize(ForGrant)
	if err == nil && s.IsOwnerSuperseded() {
		return Permit{}, apicall.NewStateError("a later grant has superseded the copy on %s", s.record.Owner.Host)
	}
	return permit, err
}

// authorizeAll surveys the disks in parallel, and prefers an error on which an operator must act.
func authorizeAll(purpose Purpose, ledgers []*Ledger) (permit Permit, result error) {
	for _, l := range ledgers {
		if err := l.applyDecision(purpose); err != nil && (result == nil || IsPending(result)) {
			result = err
		}
	}
	if result == nil {
		permit = Permit{purpose, ledgers}
	}
	return permit, result
}

func (l *Ledger) applyDecision(purpose Purpose) error {
	l.surveyFirstDisk()
	l.updateConfigurationDeadline()
	facts := l.collectFacts(l.lastSurvey)
	if purpose == ForDeletion && l.disk.MayLackRecoveries && !facts.IsReconciled {
		// The owner's report has confirmed the disk's user, but only the replicas know its later snapshots. No timeout gives those up.
		facts.AwaitsVoter = l.disk.FindUnconfirmedVoter() != ""
	}
	decision := facts.Decide(purpose)
	if decision.NeedsSurvey && !l.awaitsFirstDisk() {
		if l.startSurvey(facts.ExcludedScope); l.openSurvey == nil {
			return l.applyDecision(purpose) // No replica is connected, so the survey has ended.
		}
	}
	if decision.CanReconcile {
		l.reconcileGrants(l.lastSurvey.Survey)
	}
	if decision.Blocker == NoBlocker && purpose == ForGrant {
		return cmp.Or(l.checkDiskExists(), l.checkSizeKnown())
	}
	return l.describeBlocker(decision.Blocker, l.lastSurvey)
}

// checkDiskExists keeps a new user from a restored disk that may be deleted. The survey needs the quorum of only one segment.
func (l *Ledger) checkDiskExists() error {
	if l.set != nil && (l.set.record.IsActive || l.set.vm.HasOpenAttempt()) {
		return nil
	}
	switch mayBeDeleted, isAnswerPending := l.disk.MayBeDeleted(); {
	case isAnswerPending:
		return status.Errorf(codes.Unavailable, "the store nodes have yet to confirm that they have disk %q", l.disk.Name)
	case mayBeDeleted:
		return apicall.NewStateError("disk %q may have been deleted, and %s; %s", l.disk.Name, cmp.Or(l.disk.DescribeWait(), "too few of its replicas have reported"), QuorumRemedy)
	}
	return nil
}

// checkSizeKnown keeps the holder of a grant from getting less than the whole disk. The quorum that
// has reconciled a restored record has shown it any completed growth, but only as RequestedBytes.
func (l *Ledger) checkSizeKnown() error {
	d := l.disk
	switch {
	case d.RequestedBytes <= d.SizeBytes || d.IsSizeConfirmed():
		return nil
	case d.DescribeWait() != "" && l.config.HasSynced():
		return apicall.NewStateError("disk %q may have grown to %d bytes, and %s; %s", d.Name, d.RequestedBytes, d.DescribeWait(), QuorumRemedy)
	}
	return status.Errorf(codes.Unavailable, "the store nodes have yet to confirm the size of disk %q", d.Name)
}

// collectFacts has no effects. survey may be nil.
func (l *Ledger) collectFacts(survey *holderSurvey) Facts {
	facts := Facts{
		IsDeleted: l.disk.IsDeleted(), IsReconciled: l.isReconciled(), HasSynced: l.config.HasSynced(),
		MayLackRecovery: l.config.Storage.MayLackRecovery(l.disk),
	}
	if !facts.IsReconciled {
		facts.Quorum, facts.AwaitsVoter = l.getQuorum(), l.isRestored() && l.disk.FindAbsentVoter() != ""
	}
	if survey == nil {
		return facts
	}
	facts.Survey, facts.IsSurveyExpired = survey.getResult(), l.config.Clock.IsDeadlineReached(survey.endTime.Add(SurveyLifetime))
	if survey.err == nil {
		facts.ExcludedScope, facts.ExcludedScopeAtSurvey = l.findUser(survey.Survey).getExcludedScope(), survey.excludedScope
		if !l.needsHolders(survey.Survey) {
			facts.ExcludedScopeAtSurvey = AnyVM
		}
	}
	return facts
}

func (l *Ledger) describeBlocker(blocker Blocker, survey *holderSurvey) error {
	d := l.disk
	switch blocker {
	case NoBlocker:
		return nil
	case DiskDeleted:
		return apicall.NewStateError("%s", d.DescribeWait())
	case RecoveryUnknown:
		return apicall.NewStateError("%s", l.config.Storage.DescribeGenerationWait(d))
	case VoterAbsent:
		return apicall.NewStateError("the records were restored, and only its replicas know who uses disk %q: no segment has a quorum; start store node %s, or run `store confirm-down %[2]s`",
			d.Name, cmp.Or(d.FindAbsentVoter(), d.FindUnconfirmedVoter()))
	case NoQuorum:
		return apicall.NewStateError("only a quorum of its replicas knows who uses disk %q, and %s; %s", d.Name, cmp.Or(d.DescribeWait(), "too few of them vote"), QuorumRemedy)
	case StoreUnresponsive:
		return apicall.NewStateError("only its replicas know who uses disk %q: %v", d.Name, survey.err)
	case HolderUnresolved:
		return l.describeUser(l.findUser(survey.Survey))
	default:
		return status.Errorf(codes.Unavailable, "the store nodes have yet to tell this leader who uses disk %q", d.Name)
	}
}

// DeleteDisk removes the record of a detached disk, and its replicas.
func (l *Ledger) DeleteDisk(permit Permit) {
	permit.mustCover(ForDeletion, l)
	l.isRemoved = true
	l.config.Writes.Delete(l.disk.Disk)
	l.config.Storage.RemoveDisk(l.disk)
}

// AuthorizeRecovery is Authorize for a `disk recover`, whose survey has asked every connected replica.
func (l *Ledger) AuthorizeRecovery(survey *segments.Survey) (Permit, error) {
	if l.surveyFirstDisk(); !l.config.Storage.MayLackRecovery(l.disk) {
		l.applySurvey(survey)
	}
	ended := &holderSurvey{Survey: survey, endTime: l.config.Clock.Now()}
	if err := l.describeBlocker(l.collectFacts(ended).Decide(forRecovery).Blocker, ended); err != nil {
		return Permit{}, err
	}
	return Permit{forRecovery, []*Ledger{l}}, nil
}

// ApplyRecovery carries out plan under a new grant. permit is the result of AuthorizeRecovery for survey.
func (l *Ledger) ApplyRecovery(permit Permit, survey *segments.Survey, plan *segments.Recovery) {
	permit.mustCover(forRecovery, l)
	l.applyImportState(survey)
	number := l.reserveNumber(survey.HighestGrantNumber)
	l.reconcileGrants(survey)
	l.config.Storage.ApplyRecovery(plan, number)
}

// AuthorizeAdoption returns an error if a host may use the disk that is about to get value as its record.
// survey may have had no quorum, so the disk's first use repeats this check.
func (m *Manager) AuthorizeAdoption(value *record.Disk, survey *segments.Survey) error {
	l := &Ledger{manager: m, config: &m.config, disk: &segments.Disk{Disk: value}}
	l.applySurvey(survey)
	return l.describeUser(l.findUser(survey))
}
