// Package ownership decides which host has a VM, from the controller's records and the
// hosts' reports. Its functions are pure: the core applies what they return.
//
// A host becomes the owner only by its own report, under a grant that a controller issued to
// that boot. It stops being the owner only by its own report, a new boot id, a higher grant or
// an operator's confirm-down. No timeout is an input.
package ownership

import (
	"cmp"
	"slices"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// Host is what the leader knows about one host and its copy of the VM.
type Host struct {
	*record.Host
	IsConnected bool
	// Report is nil if the host is disconnected or reports nothing about the VM.
	Report *nodepb.CopyReport
	// HasSignedGrants is set once the host has shown the grants of the copy in Report.
	HasSignedGrants bool
	// HasFencedDisk is set if that copy has a disk whose replicas have the fence of a later grant.
	HasFencedDisk bool
}

// HasLostBoot reports whether the host can no longer use a grant for bootID.
func HasLostBoot(h *record.Host, bootID uint64) bool { return h.BootId != bootID || h.IsConfirmedDown }

// HasCopy reports whether the host of report has a VMM process for the VM.
func HasCopy(report *nodepb.CopyReport) bool {
	return report.GetState() != nodepb.CopyState_COPY_STATE_UNSPECIFIED
}

// HasRightToRun reports whether the copy runs, or is released and may run again.
func HasRightToRun(report *nodepb.CopyReport) bool {
	return report.GetState() == nodepb.CopyState_COPY_STATE_RUNNING || report.GetState() == nodepb.CopyState_COPY_STATE_RELEASED
}

// IsHeldAfterDamage reports whether the host keeps a copy whose state it does not know.
func IsHeldAfterDamage(report *nodepb.CopyReport) bool {
	return report.GetHasDamagedRecord() && HasCopy(report)
}

// GetHolder returns the grant of the copy in h.Report.
func (h Host) GetHolder() *record.Holder {
	return &record.Holder{Host: h.Name, BootId: h.BootId, GrantNumber: h.Report.GrantNumber, AttemptId: h.Report.AttemptId}
}

func (h Host) isHolder(holder *record.Holder) bool {
	return holder != nil && holder.Host == h.Name && holder.BootId == h.BootId &&
		holder.GrantNumber == h.Report.GrantNumber && holder.AttemptId == h.Report.AttemptId
}

// Claim is the answer to a copy that has the right to run.
type Claim uint8

const (
	// NoClaim leaves the owner as it is.
	NoClaim Claim = iota
	// UnprovenClaim would make the copy the owner, but the records do not show its grant.
	UnprovenClaim
	// AcceptedClaim makes the copy the owner. Of several, the last has the highest grant.
	AcceptedClaim
)

// Action is what must happen to a copy.
type Action uint8

const (
	// Ignore is for no copy, one that is starting, and one whose claim is unproven.
	Ignore Action = iota
	// Keep is for the owner's copy and for those of the open attempt.
	Keep
	// Stop is for a running copy that is superseded.
	Stop
	// Discard is for a released copy that is superseded.
	Discard
	// Revoke is for a copy that has never run and that nothing will complete.
	Revoke
)

// CopyDecision is the part of a Decision about one host.
type CopyDecision struct {
	Claim  Claim
	Action Action
}

// Decision is the result of Decide.
type Decision struct {
	// OwnerEndReason is empty unless the copy of the recorded owner is gone.
	OwnerEndReason string
	// Copies is in the order of the hosts.
	Copies []CopyDecision
}

// Decide compares the records with the hosts' reports. attempt is the open attempt, or nil.
// hosts has each host that reports the VM and, if the VM is active, its owner.
func Decide(vm *record.Vm, attempt *record.Attempt, hosts []Host) Decision {
	decision := Decision{Copies: make([]CopyDecision, len(hosts))}
	s := state{vm: vm, attempt: attempt, owner: vm.Owner, isActive: vm.IsActive, start: vm.Start}
	for _, h := range hosts {
		if s.isOwner(h) {
			decision.OwnerEndReason = findEndReason(s.owner, h)
			s.isActive = decision.OwnerEndReason == ""
			s.isOwnerConfirmed = s.isActive && h.IsConnected
		}
	}
	for index, h := range hosts {
		if decision.Copies[index].Claim = s.evaluateClaim(h); decision.Copies[index].Claim == AcceptedClaim {
			s.owner, s.isActive = h.GetHolder(), true
			if s.start.GetTarget().GetAttemptId() == h.Report.AttemptId {
				s.start = nil
			}
		}
	}
	s.isRunningElsewhere = slices.ContainsFunc(hosts, func(h Host) bool {
		return s.isOwner(h) && h.Report.GetState() == nodepb.CopyState_COPY_STATE_RUNNING && h.Report.OutgoingAttemptId == 0
	})
	for index, h := range hosts {
		decision.Copies[index].Action = s.chooseAction(h)
	}
	return decision
}

// state is the records with the part of the decision that has been made so far.
type state struct {
	vm       *record.Vm
	attempt  *record.Attempt
	owner    *record.Holder
	isActive bool
	start    *record.StartRequest
	// isOwnerConfirmed is set if the recorded owner reports its copy.
	isOwnerConfirmed bool
	// isRunningElsewhere is set if the owner reports that it runs the VM, so a held copy is not the only one.
	isRunningElsewhere bool
}

func (s *state) isOwner(h Host) bool { return s.isActive && s.owner.Host == h.Name }

func findEndReason(owner *record.Holder, h Host) string {
	switch {
	case h.IsConfirmedDown:
		return h.Name + " was confirmed down"
	case h.BootId != owner.BootId:
		return h.Name + " has rebooted"
	case h.IsConnected && !HasRightToRun(h.Report) && (!IsHeldAfterDamage(h.Report) || h.Report.GrantNumber != owner.GrantNumber):
		return h.Name + " no longer has the VM"
	}
	return ""
}

func (s *state) evaluateClaim(h Host) Claim {
	switch {
	case !HasRightToRun(h.Report) || s.isSuperseded(h) || s.isActive && (h.Report.GrantNumber <= s.owner.GrantNumber || s.hasFailedGrant(h)):
		return NoClaim
	// A restore forgets the stop of a former owner, after which the VM's hardware may have changed.
	case h.HasSignedGrants || h.isHolder(s.owner) && !s.vm.NeedsManualStart || h.isHolder(s.start.GetTarget()) || s.attempt != nil && h.isHolder(GetDestinationHolder(s.attempt)):
		return AcceptedClaim
	}
	return UnprovenClaim
}

// hasFailedGrant reports whether the number of h's grant is that of an attempt after which the owner kept
// the VM. That proves nothing once the owner's copy is gone: older records may have issued the number again.
func (s *state) hasFailedGrant(h Host) bool {
	failed, grantNumber := s.vm.FailedGrants, h.Report.GrantNumber
	return s.owner.GetGrantNumber() < failed.GetFirstNumber() && grantNumber >= failed.FirstNumber && grantNumber <= failed.LastNumber
}

// isSuperseded reports whether a later copy has run or, because an operator
// confirmed h down, was told to start, or a stop has completed without this copy, or its attempt has failed, or it has lost a disk.
func (s *state) isSuperseded(h Host) bool {
	grantNumber := h.Report.GrantNumber
	// A target that was given up may have started all the same.
	startGrantNumber := cmp.Or(s.start.GetTarget().GetGrantNumber(), s.vm.LastGrantNumber)
	// A restored owner that no host has confirmed stops no copy. Its fence does.
	isOwnerRestored := s.vm.NeedsManualStart && s.owner == s.vm.Owner && !s.isOwnerConfirmed
	isBelowOwner := grantNumber < s.owner.GetGrantNumber() && !isOwnerRestored
	return h.HasFencedDisk || s.hasFailedGrant(h) && s.isOwnerConfirmed || isBelowOwner || IsStopped(s.vm, h.GetHolder()) ||
		slices.Contains(s.start.GetPresumedDownHosts(), h.Name) && grantNumber < startGrantNumber
}

func (s *state) chooseAction(h Host) Action {
	report, migration := h.Report, s.attempt.GetMigration()
	switch {
	case !HasCopy(report):
		return Ignore
	case IsHeldAfterDamage(report) && (s.vm.Stop.GetForce() || s.isRunningElsewhere):
		return Stop
	case IsHeldAfterDamage(report):
		return Ignore
	case s.isOwner(h) && migration == nil && report.State == nodepb.CopyState_COPY_STATE_RUNNING && IsStopped(s.vm, h.GetHolder()):
		return Stop
	case !s.isOwner(h) && migration != nil && report.AttemptId == migration.Id && report.State == nodepb.CopyState_COPY_STATE_RUNNING && IsStopped(s.vm, h.GetHolder()):
		// Restored records have an attempt that ended before a later boot. Its copy can neither arrive nor give a binding answer.
		return Stop
	case s.isOwner(h) || migration != nil && (report.AttemptId == migration.Id || h.Name == migration.Source && report.GrantNumber < migration.GrantNumber):
		return Keep
	case !HasRightToRun(report) && (s.isActive || report.AttemptId != s.start.GetTarget().GetAttemptId()):
		return Revoke
	case !HasRightToRun(report) || !s.isSuperseded(h):
		return Ignore
	case report.State == nodepb.CopyState_COPY_STATE_RELEASED:
		return Discard
	}
	return Stop
}

// GetStopScope returns the scope of vm.StoppedGrantNumber, or nil if that applies to every host.
func GetStopScope(vm *record.Vm) *record.StopScope {
	if vm.StopScope.GetStoppedGrantNumber() != vm.StoppedGrantNumber {
		return nil
	}
	return vm.StopScope
}

// IsStopped reports whether vm.StoppedGrantNumber supersedes holder. That includes the owner only
// once the replicas have shown a later boot, stop or copy that outdated records lack.
func IsStopped(vm *record.Vm, holder *record.Holder) bool {
	return holder.GrantNumber <= getStoppedGrantNumber(vm, holder.Host)
}

func getStoppedGrantNumber(vm *record.Vm, hostName string) uint32 {
	if scope := GetStopScope(vm); scope != nil && !slices.Contains(scope.Hosts, hostName) {
		return scope.OtherHostsGrantNumber
	}
	return vm.StoppedGrantNumber
}
