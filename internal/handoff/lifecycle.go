package handoff

import (
	"errors"
	"fmt"
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// revocationBytes is the most that RevokeGrants adds to an idle record.
const revocationBytes = 8

// Reply answers one command of the controller.
type Reply func(*nodepb.CommandReply)

// coldStartState is the volatile state of a cold start.
type coldStartState struct {
	clearedHosts []string
	replies      []Reply
	// isRegistering is set during a registration, and hasNewerCommand if a command
	// has arrived since it began.
	isRegistering, hasNewerCommand bool
}

// NewReply returns the answer to a command that ended with err, which may be nil.
func NewReply(err error) *nodepb.CommandReply {
	if err == nil {
		return &nodepb.CommandReply{}
	}
	return &nodepb.CommandReply{Error: truncateReason(err.Error()), HighestGrantNumber: getHighestGrantNumber(err)}
}

// StartCopy boots the VM, once every other host that the replicas name is
// cleared. The caller has verified the grants.
func (m *Machine) StartCopy(command *nodepb.StartCopy, reply Reply) {
	assignment := command.Assignment
	switch {
	case m.record.AttemptId != assignment.AttemptId || m.record.State == stateNoCopy:
		if err := m.admitAssignment(assignment, nil); err != nil {
			reply(NewReply(err))
			return
		}
		m.createCopy(assignment, nil, nil, m.continueColdStart)
		m.copy.coldStart = &coldStartState{isRegistering: true}
	case m.record.State != stateStarting:
		reply(NewReply(nil))
		return
	case m.copy.coldStart.isRegistering:
		m.copy.coldStart.hasNewerCommand = true
	default:
		m.registerAgain()
	}
	m.copy.coldStart.clearedHosts = command.ClearedHosts
	m.copy.coldStart.replies = append(m.copy.coldStart.replies, reply)
}

// ListPossibleHolders returns the hosts that might run the VM under one of knownGrants, which are grants of disk.
func ListPossibleHolders(disk *nodepb.DiskAssignment, knownGrants []vdisk.Grant) (hosts []string) {
	for _, grant := range knownGrants {
		if !grant.IsForOperator() && !nodepb.HasGrantEnded(disk.EndedGrants, grant.Host, grant.BootID, grant.Number) {
			hosts = append(hosts, grant.Host)
		}
	}
	return hosts
}

// registerAgain makes the list of known hosts newer than the list of cleared
// ones. A host may have become cleared by handing the VM on under a later grant,
// which only a new registration reveals.
func (m *Machine) registerAgain() {
	starting := m.copy
	starting.coldStart.isRegistering, starting.coldStart.hasNewerCommand = true, false
	starting.RegisterGrant(func(knownHosts []string, err error) {
		if m.copy == starting {
			m.continueColdStart(knownHosts, err)
		}
	})
}

func (m *Machine) continueColdStart(knownHosts []string, err error) {
	coldStart := m.copy.coldStart
	coldStart.isRegistering = false
	if err != nil {
		m.failColdStart(err)
		return
	}
	if coldStart.hasNewerCommand {
		m.registerAgain()
		return
	}
	// This host is bound by its own grant floor.
	unclearedHosts := slices.DeleteFunc(slices.Clone(knownHosts), func(host string) bool {
		return host == m.config.Host || slices.Contains(coldStart.clearedHosts, host)
	})
	if len(unclearedHosts) > 0 {
		testhook.MarkBranch("handoff.uncleared_hosts")
		slices.Sort(unclearedHosts)
		unclearedHosts = slices.Compact(unclearedHosts)
		coldStart.sendReplies(&nodepb.CommandReply{
			Error:          fmt.Sprintf("hosts %v might run the VM and have given no binding answer", unclearedHosts),
			UnclearedHosts: unclearedHosts,
		})
		return
	}
	m.record.State = stateRunning
	m.saveRecord()
	m.copy.stopWaiters = append(m.copy.stopWaiters, func() {
		coldStart.sendReplies(NewReply(errors.New(m.record.EndReason)))
	})
	starting := m.copy
	preparer, ok := starting.Copy.(BootPreparer)
	if !ok {
		m.bootGuest(coldStart)
		return
	}
	preparer.PrepareBoot(func() {
		if m.copy == starting && !m.record.IsStopping {
			m.bootGuest(coldStart)
		}
	})
}

// BootPreparer is a Copy whose cold start may have to read its disks before the Resume.
type BootPreparer interface {
	// PrepareBoot follows the saved right to run, and may wait for the store without a timeout.
	// done may run before it returns. The Resume reports any failure.
	PrepareBoot(done func())
}

func (m *Machine) bootGuest(coldStart *coldStartState) {
	m.resumeGuest(func() {
		m.reportCopy()
		coldStart.sendReplies(NewReply(nil))
	}, func() { m.killRunningCopy(fmt.Sprintf("the guest could not start: %v", ErrVMMTimeout)) })
}

func (m *Machine) failColdStart(cause error) {
	coldStart := m.copy.coldStart
	m.dropPausedCopy(cause.Error())
	coldStart.sendReplies(NewReply(cause))
}

func (c *coldStartState) sendReplies(answer *nodepb.CommandReply) {
	for _, reply := range c.replies {
		reply(answer)
	}
	c.replies = nil
}

// answerRevocation is RevokeGrants with the evidence that the revocation itself erases.
func (m *Machine) answerRevocation(command *nodepb.RevokeGrants) *nodepb.CommandReply {
	// A copy raises the floor above its grant, and leaves stateStarting before its guest runs.
	isUnused := m.record.GrantFloor < command.GrantNumber || m.record.State == stateStarting && m.record.GrantNumber+1 == command.GrantNumber
	reply := NewReply(m.RevokeGrants(command))
	reply.IsGrantUnused = isUnused && reply.Error == ""
	return reply
}

// RevokeGrants gives a binding answer: if it returns nil, this boot of the host
// will never run the VM under a grant below command.GrantNumber.
func (m *Machine) RevokeGrants(command *nodepb.RevokeGrants) error {
	if m.record.State != stateNoCopy && m.record.GrantNumber > command.GrantNumber {
		return &StaleGrantError{HighestGrantNumber: m.record.GrantNumber}
	}
	isCopyRevoked := m.record.State != stateNoCopy && m.record.GrantNumber < command.GrantNumber
	isReleased := m.record.State == stateReleased
	if isCopyRevoked && (m.record.State == stateRunning || isReleased && !command.DiscardReleased) {
		if m.copy.withheldOutcome != nil && (!m.copy.isResumeOverdue || m.copy.isAbortingResume) {
			return fmt.Errorf("%s waits for the guest's first step after Commit", m.config.Host)
		}
		// A VMM that hangs in its Resume must become known, so that it can be stopped.
		m.confirmCommit()
		m.reportCopy()
		return m.newCopyExistsError()
	}
	if m.record.IsIdle() {
		if err := m.reserveRecord(revocationBytes); err != nil {
			// A full host must answer too, or a start that it has refused could go to no other host.
			m.record.GrantFloor = max(m.record.GrantFloor, command.GrantNumber)
			if m.environment.SaveGrantFloor(m.record) == nil {
				return nil
			}
			return err
		}
	}
	m.record.GrantFloor = max(m.record.GrantFloor, command.GrantNumber)
	m.saveRecord()
	switch {
	case isCopyRevoked && isReleased:
		testhook.MarkBranch("handoff.discard_released")
		m.discardReleasedCopy(apiv1.AttemptOutcome_ATTEMPT_OUTCOME_ABANDONED, "discarded for a cold start")
	case isCopyRevoked:
		m.abortUnstartedCopy(fmt.Errorf("revoked by grant %d", command.GrantNumber))
	}
	return nil
}

// RecordForwardedCount precedes HandleHeld, which saves and reports the count.
func (m *Machine) RecordForwardedCount(source Copy, completionCount uint64) {
	if source == m.GetCopy() && !m.record.IsHeld {
		m.record.ForwardedCompletionCount = completionCount
	}
}

// HandleHeld records that a quorum of every segment of source has its fence.
func (m *Machine) HandleHeld(source Copy) {
	if source != m.GetCopy() || m.record.IsHeld {
		return
	}
	m.confirmCommit()
	m.record.IsHeld = true
	if !m.copy.resumeTime.IsZero() {
		m.record.HoldNs = int64(m.environment.Now().Sub(m.copy.resumeTime))
	}
	m.saveRecord()
	m.reportCopy()
}

// HandleGuestState records the state of a guest that can still run.
func (m *Machine) HandleGuestState(source Copy, state apiv1.GuestState, detail string) {
	if source == m.GetCopy() && (state != m.copy.guestState || detail != m.copy.guestDetail) {
		m.copy.guestState, m.copy.guestDetail = state, truncateReason(detail)
		m.reportCopy()
	}
}

// HandleDiskStall records why the disks of source wait. An empty reason ends the stall.
func (m *Machine) HandleDiskStall(source Copy, reason string) {
	if source == m.GetCopy() && reason != m.copy.diskStallReason {
		if m.copy.diskStallReason == "" {
			m.limitRegistrationStall()
		}
		m.copy.diskStallReason = truncateReason(reason)
		m.reportCopy()
	}
}
