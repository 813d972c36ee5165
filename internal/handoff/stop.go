package handoff

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
)

const (
	stopReason = "stopped by the controller"
	// defaultShutdownTimeout applies to a StopCopy without timeout_ns.
	defaultShutdownTimeout = 10 * time.Second
)

var errGuestExited = errors.New("the VMM process exited")

// StopCopy powers the VM off. It kills a running guest only with command.Force.
func (m *Machine) StopCopy(command *nodepb.StopCopy, reply Reply) {
	switch {
	case m.record.State != stateNoCopy && m.record.GrantNumber > command.GrantNumber:
		reply(NewReply(fmt.Errorf("the copy on %s has grant %d, above %d",
			m.config.Host, m.record.GrantNumber, command.GrantNumber)))
	case m.record.State == stateReleased:
		reply(NewReply(m.newCopyExistsError()))
	case m.record.State != stateRunning:
		m.abortUnstartedCopy(errors.New(stopReason))
		reply(NewReply(nil))
	case command.Force || m.record.IsStopping:
		m.copy.stopWaiters = append(m.copy.stopWaiters, func() { reply(NewReply(nil)) })
		m.killRunningCopy(stopReason)
	default:
		m.shutDownGuest(cmp.Or(time.Duration(command.TimeoutNs), defaultShutdownTimeout), reply)
	}
}

// shutDownGuest asks the guest to power off. It saves nothing, because the copy
// remains an ordinary running one until its VMM exits.
func (m *Machine) shutDownGuest(timeout time.Duration, reply Reply) {
	m.confirmCommit()
	if m.isAttemptUndecided(m.record.Outgoing.GetAttemptId()) {
		m.rollBack(&apiv1.AttemptResult{Outcome: apiv1.AttemptOutcome_ATTEMPT_OUTCOME_CANCELLED, Reason: "the VM is being stopped"})
	}
	stopping := m.copy
	stopping.shutdownReplies = append(stopping.shutdownReplies, &reply)
	fail := func(cause error) {
		isExiting := m.copy == stopping && m.record.IsStopping
		if index := slices.Index(stopping.shutdownReplies, &reply); cause != nil && index >= 0 && !isExiting {
			stopping.shutdownReplies = slices.Delete(stopping.shutdownReplies, index, index+1)
			reply(NewReply(cause))
		}
	}
	m.environment.Schedule(timeout, func() { fail(fmt.Errorf("the guest has not shut down within %s", timeout)) })
	stopping.Shutdown(timeout, fail)
}

// HandleDeposed stops a running copy that a replica rejected for a higher grant.
func (m *Machine) HandleDeposed(source Copy, grantNumber uint32) {
	if source == m.GetCopy() && m.record.State == stateRunning {
		testhook.MarkBranch("handoff.deposed")
		m.killRunningCopy(fmt.Sprintf("deposed by grant %d", grantNumber))
	}
}

// HandleGuestExit records the end of the guest of source, with what its VMM knows
// about the cause. A released copy keeps its attempt, because the destination can
// still run the VM.
func (m *Machine) HandleGuestExit(source Copy, state apiv1.GuestState, cause error) {
	if source != m.GetCopy() {
		return
	}
	var detail string
	m.copy.exitErr = errGuestExited
	if cause != nil {
		m.copy.exitErr, detail = fmt.Errorf("%w: %w", errGuestExited, cause), cause.Error()
	}
	switch {
	case m.copy.withheldOutcome != nil && state == apiv1.GuestState_GUEST_STATE_UNSPECIFIED:
		// Any other state proves that the guest has run. Without one, only the Resume can tell.
	case m.record.IsStopping:
	case m.record.State == stateRunning:
		reason := m.copy.exitErr.Error()
		if len(m.copy.shutdownReplies) > 0 {
			reason = stopReason
		}
		m.record.EndState, m.record.EndDetail = state, truncateReason(detail)
		m.killRunningCopy(reason)
	default:
		m.abortUnstartedCopy(m.copy.exitErr)
	}
}

// killRunningCopy destroys a copy that has the right to run. The record keeps
// state running until the guest is dead, so no binding answer precedes that.
func (m *Machine) killRunningCopy(reason string) {
	m.confirmCommit()
	if m.record.IsStopping {
		return
	}
	m.record.IsStopping = true
	m.record.EndReason = truncateReason(reason)
	if outgoing := m.record.Outgoing; outgoing == nil {
		m.saveRecord()
	} else {
		result := m.closeAttempt(&apiv1.AttemptResult{
			Outcome:     apiv1.AttemptOutcome_ATTEMPT_OUTCOME_ABANDONED,
			Reason:      reason,
			FailureSide: SideSource,
		})
		m.saveRecord()
		m.environment.Send(outgoing.Destination, m.newMessage(Kind_KIND_ABORT, outgoing.AttemptId))
		m.environment.ReportResult(result)
	}
	m.destroyRunningCopy()
}

func (m *Machine) destroyRunningCopy() {
	stopping := m.copy
	stopping.Destroy(func(storeStates [][]byte) {
		m.clearCopy(m.record.EndReason)
		m.record.HasEndedHere = true
		m.saveRecord()
		report := m.GetReport()
		report.StoreStates = storeStates
		m.environment.ReportCopy(report)
		for _, done := range stopping.stopWaiters {
			done()
		}
		for _, reply := range stopping.shutdownReplies {
			(*reply)(NewReply(nil))
		}
		stopping.shutdownReplies = nil
	})
}
