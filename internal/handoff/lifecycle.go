package handoff

import (
	"errors"
	"fmt"
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
)

var errGuestExited = errors.New("the VMM process exited")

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
	return &nodepb.CommandReply{Error: err.Error(), HighestGrantNumber: getHighestGrantNumber(err)}
}

// StartCopy boots the VM, once every other host that the replicas name is
// cleared. The caller has verified the grants.
func (m *Machine) StartCopy(command *nodepb.StartCopy, reply Reply) {
	assignment := command.Assignment
	switch {
	case m.record.AttemptId != assignment.AttemptId || m.record.State == stateNoCopy:
		if err := m.admitAssignment(assignment); err != nil {
			reply(NewReply(err))
			return
		}
		m.createCopy(assignment, nil, m.continueColdStart)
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
	m.resumeGuest(func() {
		m.reportCopy()
		coldStart.sendReplies(NewReply(nil))
	})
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

// StopCopy powers the VM off.
func (m *Machine) StopCopy(command *nodepb.StopCopy, reply Reply) {
	const reason = "stopped by the controller"
	switch {
	case m.record.State == stateNoCopy:
	case m.record.GrantNumber > command.GrantNumber:
		reply(NewReply(fmt.Errorf("the copy on %s has grant %d, above %d",
			m.config.Host, m.record.GrantNumber, command.GrantNumber)))
		return
	case m.record.State == stateReleased:
		reply(NewReply(m.newCopyExistsError()))
		return
	case m.record.State == stateRunning:
		m.stopRunningCopy(reason, !command.Force, func() { reply(NewReply(nil)) })
		return
	}
	m.abortUnstartedCopy(errors.New(reason))
	reply(NewReply(nil))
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
		// A VMM that hangs in its Resume must become known, so that it can be stopped.
		m.confirmCommit()
		m.reportCopy()
		return m.newCopyExistsError()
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

// HandleDeposed stops a running copy that a replica rejected for a higher grant.
func (m *Machine) HandleDeposed(source Copy, grantNumber uint32) {
	if source == m.GetCopy() && m.record.State == stateRunning {
		testhook.MarkBranch("handoff.deposed")
		m.stopRunningCopy(fmt.Sprintf("deposed by grant %d", grantNumber), false, func() {})
	}
}

// HandleGuestExit records the end of the VMM process of source. A released copy
// keeps its attempt, because the destination can still run the VM.
func (m *Machine) HandleGuestExit(source Copy) {
	switch {
	case source != m.GetCopy():
	case m.copy.withheldOutcome != nil:
		m.copy.hasExited = true // Only the Resume can tell whether the guest has run.
	case m.record.State == stateRunning:
		m.stopRunningCopy(errGuestExited.Error(), false, func() {})
	default:
		m.abortUnstartedCopy(errGuestExited)
	}
}

// stopRunningCopy destroys a copy that has the right to run. The record keeps
// state running until the guest is dead, so no binding answer precedes that.
func (m *Machine) stopRunningCopy(reason string, isGraceful bool, done func()) {
	m.confirmCommit()
	m.copy.stopWaiters = append(m.copy.stopWaiters, done)
	if m.record.IsStopping {
		return
	}
	m.record.IsStopping = true
	m.record.EndReason = reason
	outgoing := m.record.Outgoing
	if outgoing == nil {
		m.saveRecord()
	} else {
		result := m.closeAttempt(&apiv1.AttemptResult{
			Outcome: apiv1.AttemptOutcome_ATTEMPT_OUTCOME_ABANDONED,
			Reason:  reason,
		})
		m.saveRecord()
		m.environment.Send(outgoing.Destination, m.newMessage(Kind_KIND_ABORT, outgoing.AttemptId))
		m.environment.ReportResult(result)
	}
	m.destroyRunningCopy(isGraceful && !outgoing.GetHasPaused())
}

func (m *Machine) destroyRunningCopy(isGraceful bool) {
	stopping := m.copy
	stopping.Destroy(isGraceful, func() {
		m.clearCopy(m.record.EndReason)
		m.record.HasEndedHere = true
		m.saveRecord()
		m.reportCopy()
		for _, done := range stopping.stopWaiters {
			done()
		}
	})
}
