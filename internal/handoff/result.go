package handoff

import (
	"cmp"
	"fmt"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/testhook"
)

// newFailure returns the result of an attempt that has failed with cause.
func newFailure(outgoing *OutgoingAttempt, cause error) *apiv1.AttemptResult {
	failure := &apiv1.AttemptResult{
		Outcome:            apiv1.AttemptOutcome_ATTEMPT_OUTCOME_REFUSED,
		Reason:             cause.Error(),
		HighestGrantNumber: getHighestGrantNumber(cause),
	}
	if outgoing.HasPaused {
		failure.Outcome = apiv1.AttemptOutcome_ATTEMPT_OUTCOME_ROLLED_BACK
	}
	failure.FailureSide, failure.IsFailurePermanent = getAttribution(cause)
	return failure
}

// newDestinationError converts Refused or Aborted. A stale grant is neither host's fault.
func newDestinationError(prefix string, message *Message) error {
	err := fmt.Errorf("%s: %s", prefix, message.Reason)
	if message.HighestGrantNumber != 0 {
		return err
	}
	return &AttemptError{Side: cmp.Or(message.FailureSide, SideDestination), IsPermanent: message.IsFailurePermanent, Err: err}
}

func (m *Machine) failAttempt(cause error) { m.rollBack(newFailure(m.record.Outgoing, cause)) }

// rollBack keeps the VM on the source. The decision needs no record of its own,
// because a restarted agent rolls back every attempt that is open in state running.
func (m *Machine) rollBack(failure *apiv1.AttemptResult) {
	m.attempt.failure = failure
	m.stopTransfer()
	outgoing := m.record.Outgoing
	finish := func() {
		if m.copy.isResumeOverdue && outgoing.HasPaused {
			failure.Reason = fmt.Sprintf("%s; the guest has not resumed: %v", failure.Reason, ErrVMMTimeout)
			failure.FailureSide, failure.IsFailurePermanent = SideSource, false
		}
		result := m.closeAttempt(failure)
		m.saveRecord()
		m.reportCopy()
		m.environment.ReportResult(result)
	}
	// Without a transfer the agent has restarted, which suspends the queues too.
	if outgoing.HasPaused || m.attempt.transfer == nil {
		m.resumeAfterSuspend(finish)
	} else {
		finish()
	}
	m.environment.Send(outgoing.Destination, m.newMessage(Kind_KIND_ABORT, outgoing.AttemptId))
}

// closeAttempt turns the open attempt into result. The caller saves the record
// and then reports the result.
func (m *Machine) closeAttempt(result *apiv1.AttemptResult) *apiv1.AttemptResult {
	m.stopTransfer()
	result.WasInDoubt = m.attempt.wasInDoubt
	result.Metrics = m.attempt.getMetrics(m.environment.Now())
	m.addResult(m.record.Outgoing, result)
	m.record.Outgoing, m.attempt = nil, nil
	return result
}

func (m *Machine) addResult(outgoing *OutgoingAttempt, result *apiv1.AttemptResult) *apiv1.AttemptResult {
	m.record.Results = append(m.record.Results, m.completeResult(outgoing, result))
	return result
}

func (m *Machine) completeResult(outgoing *OutgoingAttempt, result *apiv1.AttemptResult) *apiv1.AttemptResult {
	result.VmId = m.record.VmId
	result.AttemptId = outgoing.AttemptId
	result.GrantNumber = outgoing.GrantNumber
	result.Destination = outgoing.Destination.Name
	result.Reason = truncateReason(result.Reason)
	return result
}

func (m *Machine) stopTransfer() {
	if m.attempt.transfer != nil {
		m.attempt.transfer.Stop()
	}
}

func (m *Machine) wakeTransfer() {
	if m.attempt != nil && m.attempt.transfer != nil {
		m.attempt.transfer.Wake()
	}
}

func (a *attemptState) getMetrics(endTime time.Time) *apiv1.AttemptMetrics {
	metrics := &apiv1.AttemptMetrics{}
	if a.transfer != nil {
		metrics = a.transfer.GetMetrics()
	}
	// A source in doubt may learn of the guest's first step long after it.
	if resumeTime := a.releaseTime.Add(a.resumeDelay); a.wasInDoubt && a.resumeDelay > 0 && !a.releaseTime.IsZero() && resumeTime.Before(endTime) {
		endTime = resumeTime
	}
	if !a.startTime.IsZero() {
		metrics.StartUnixNs = a.startTime.UnixNano()
	}
	if !a.pauseTime.IsZero() {
		metrics.PauseStartUnixNs = a.pauseTime.UnixNano()
		metrics.PauseNs = int64(endTime.Sub(a.pauseTime))
	}
	if !a.releaseTime.IsZero() {
		metrics.CommitNs = int64(endTime.Sub(a.releaseTime))
	}
	if !a.releaseTime.IsZero() && a.transfer != nil {
		metrics.LoadNs = metrics.PauseNs - metrics.CommitNs - metrics.TransferNs - metrics.StopNs
	}
	metrics.PauseStartUnixNs -= metrics.SelfStopNs
	metrics.PauseNs += metrics.SelfStopNs
	metrics.StopNs += metrics.SelfStopNs
	return metrics
}

// HandleSelfPause counts a pause that the VMM of an adopted copy began at
// pauseTime, while no agent could record it.
func (m *Machine) HandleSelfPause(source Copy, pauseTime time.Time) {
	if source == m.GetCopy() && m.attempt != nil && m.attempt.failure != nil && !m.record.Outgoing.HasPaused {
		testhook.MarkBranch("handoff.unrecorded_pause")
		m.attempt.pauseTime, m.attempt.failure.Outcome = pauseTime, apiv1.AttemptOutcome_ATTEMPT_OUTCOME_ROLLED_BACK
		m.record.Outgoing.HasPaused, m.record.Outgoing.PauseUnixNs = true, pauseTime.UnixNano()
		m.saveRecord()
	}
}
