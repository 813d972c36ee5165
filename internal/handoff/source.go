package handoff

import (
	"fmt"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
)

// attemptState is the volatile state of the outgoing attempt. After a crash it
// has no transfer and no times.
type attemptState struct {
	transfer Transfer
	options  *apiv1.HandoffOptions
	phase    apiv1.HandoffPhase

	isReady           bool
	isBarrierReleased bool
	// failure is set once the attempt has failed and the guest is resuming.
	failure         *apiv1.AttemptResult
	wasInDoubt      bool
	isQueryingFence bool

	startTime, barrierTime, pauseTime, releaseTime time.Time
}

// StartAttempt begins a handoff of the running copy.
func (m *Machine) StartAttempt(command *nodepb.StartAttempt) {
	assignment := command.Assignment
	if index := m.findResult(assignment.AttemptId); index >= 0 {
		m.environment.ReportResult(m.record.Results[index])
		return
	}
	if assignment.AttemptId == m.record.LastOutgoingAttemptId {
		return
	}
	outgoing := &OutgoingAttempt{
		AttemptId:   assignment.AttemptId,
		GrantNumber: assignment.GrantNumber,
		Destination: &Peer{Name: command.Destination, Address: command.DestinationAddress},
	}
	if err := m.checkAttempt(outgoing); err != nil {
		result := m.addResult(outgoing, &apiv1.AttemptResult{
			Outcome:            apiv1.AttemptOutcome_ATTEMPT_OUTCOME_REFUSED,
			Reason:             err.Error(),
			HighestGrantNumber: getHighestGrantNumber(err),
		})
		m.saveRecord()
		m.environment.ReportResult(result)
		return
	}
	m.confirmCommit()
	m.record.Outgoing = outgoing
	m.record.LastOutgoingAttemptId = outgoing.AttemptId
	m.record.GrantFloor = outgoing.GrantNumber + 1
	m.saveRecord()
	m.attempt = &attemptState{
		options:   command.Options,
		phase:     apiv1.HandoffPhase_HANDOFF_PHASE_PREPARE,
		startTime: m.environment.Now(),
		transfer:  m.copy.StartTransfer(command),
	}
	m.reportCopy()
}

func (m *Machine) checkAttempt(outgoing *OutgoingAttempt) error {
	switch {
	case m.record.Outgoing != nil:
		return fmt.Errorf("attempt %016x is still open on %s", m.record.Outgoing.AttemptId, m.config.Host)
	case m.record.State != stateRunning || m.record.IsStopping:
		return fmt.Errorf("the VM is not running on %s", m.config.Host)
	case outgoing.Destination.Name == m.config.Host:
		return fmt.Errorf("the VM is already on %s", m.config.Host)
	case outgoing.GrantNumber < m.record.GrantFloor:
		return &StaleGrantError{HighestGrantNumber: m.record.GrantFloor - 1}
	}
	return nil
}

// isAttemptUndecided reports whether attemptID is open and the source can still
// choose between a release and a rollback.
func (m *Machine) isAttemptUndecided(attemptID uint64) bool {
	return m.record.Outgoing != nil && m.record.Outgoing.AttemptId == attemptID &&
		m.record.State == stateRunning && m.attempt.failure == nil
}

// ReportProgress tells the controller that the transfer has finished a round.
func (m *Machine) ReportProgress(attemptID uint64) {
	if m.isAttemptUndecided(attemptID) && m.attempt.phase <= apiv1.HandoffPhase_HANDOFF_PHASE_PRECOPY {
		m.attempt.phase = apiv1.HandoffPhase_HANDOFF_PHASE_PRECOPY
		m.reportCopy()
	}
}

// ReleaseBarrier lets an attempt that waits for a barrier pause at pauseTime.
func (m *Machine) ReleaseBarrier(attemptID uint64, pauseTime time.Time) {
	if m.isAttemptUndecided(attemptID) && !m.attempt.isBarrierReleased {
		m.attempt.isBarrierReleased = true
		m.attempt.barrierTime = pauseTime
		m.wakeTransfer()
	}
}

// CheckPause is called by a transfer whose remaining memory fits the pause. It
// reports whether RequestPause would succeed, and the barrier's time, before
// which the transfer should not call it.
func (m *Machine) CheckPause(attemptID uint64) (notBefore time.Time, isPermitted bool) {
	if !m.isAttemptUndecided(attemptID) || m.record.Outgoing.HasPaused {
		return time.Time{}, false
	}
	attempt := m.attempt
	if !attempt.isReady || m.copy.isResuming || m.copy.isReplaying {
		return time.Time{}, false
	}
	if attempt.options.GetWaitForBarrier() && !attempt.isBarrierReleased {
		if attempt.phase != apiv1.HandoffPhase_HANDOFF_PHASE_PREPARED {
			attempt.phase = apiv1.HandoffPhase_HANDOFF_PHASE_PREPARED
			m.reportCopy()
		}
		return time.Time{}, false
	}
	return attempt.barrierTime, true
}

// RequestPause reports whether the transfer may pause the guest now, and if so
// starts the pause deadline.
func (m *Machine) RequestPause(attemptID uint64) bool {
	if _, isPermitted := m.CheckPause(attemptID); !isPermitted {
		return false
	}
	m.record.Outgoing.HasPaused = true
	m.saveRecord()
	attempt := m.attempt
	attempt.phase = apiv1.HandoffPhase_HANDOFF_PHASE_PAUSED
	attempt.pauseTime = m.environment.Now()
	if attempt.options.GetMode() != apiv1.HandoffMode_HANDOFF_MODE_DRAIN {
		maxPause := m.config.GetMaxPause(attempt.options)
		m.environment.Schedule(maxPause, func() {
			if m.isAttemptUndecided(attemptID) {
				testhook.MarkBranch("handoff.pause_deadline")
				m.failAttempt(fmt.Sprintf("the destination did not load the VM within the pause deadline of %s", maxPause))
			}
		})
	}
	return true
}

// GetMaxPause returns the pause deadline of an attempt with these options.
func (c Config) GetMaxPause(options *apiv1.HandoffOptions) time.Duration {
	if options.GetMaxPauseNs() > 0 {
		return time.Duration(options.GetMaxPauseNs())
	}
	return c.MaxPause
}

// FailTransfer ends an attempt whose stream or VMM failed. After the release it
// has no effect: only the destination's answer decides then.
func (m *Machine) FailTransfer(attemptID uint64, cause error) {
	if m.isAttemptUndecided(attemptID) {
		m.failAttempt(cause.Error())
	}
}

// CancelAttempt ends an attempt that has not released the VM.
func (m *Machine) CancelAttempt(attemptID uint64) {
	if m.isAttemptUndecided(attemptID) {
		m.rollBack(&apiv1.AttemptResult{
			Outcome: apiv1.AttemptOutcome_ATTEMPT_OUTCOME_CANCELLED,
			Reason:  "the attempt was cancelled",
		})
	}
}

func (m *Machine) handleDestinationMessage(peerName string, message *Message) *Message {
	attemptID := message.AttemptId
	outgoing := m.record.Outgoing
	isOpen := outgoing != nil && outgoing.AttemptId == attemptID
	if isOpen && outgoing.Destination.Name != peerName {
		return nil
	}
	isReleased := isOpen && m.record.State == stateReleased
	isUndecided := m.isAttemptUndecided(attemptID)

	switch message.Kind {
	case Kind_KIND_READY:
		if isUndecided {
			m.attempt.isReady = true
			m.wakeTransfer()
		}
	case Kind_KIND_REFUSED:
		if isUndecided {
			m.rollBack(&apiv1.AttemptResult{
				Outcome:            m.getFailureOutcome(),
				Reason:             fmt.Sprintf("%s refused the attempt: %s", peerName, message.Reason),
				HighestGrantNumber: message.HighestGrantNumber,
			})
		}
	case Kind_KIND_LOADED:
		switch {
		case isUndecided && outgoing.HasPaused:
			m.releaseCopy()
		case !isReleased:
			return m.newMessage(Kind_KIND_ABORT, attemptID)
		}
		return m.newMessage(Kind_KIND_COMMIT, attemptID)
	case Kind_KIND_RUNNING:
		if isReleased {
			m.discardReleasedCopy(apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED, "")
		}
		return m.newMessage(Kind_KIND_ACKNOWLEDGE, attemptID)
	case Kind_KIND_ABORTED:
		if isReleased {
			testhook.MarkBranch("handoff.aborted_after_release")
			m.record.State = stateRunning
			m.saveRecord()
		}
		if isReleased || isUndecided {
			m.failAttempt(fmt.Sprintf("%s aborted the attempt: %s", peerName, message.Reason))
		}
		return m.newMessage(Kind_KIND_ACKNOWLEDGE, attemptID)
	case Kind_KIND_UNKNOWN:
		if isReleased && m.attempt.phase != apiv1.HandoffPhase_HANDOFF_PHASE_UNRESOLVABLE {
			testhook.MarkBranch("handoff.unknown_attempt")
			m.enterDoubt(apiv1.HandoffPhase_HANDOFF_PHASE_UNRESOLVABLE)
		}
	}
	return nil
}

// releaseCopy gives up the right to run. The caller then sends Commit.
func (m *Machine) releaseCopy() {
	m.record.State = stateReleased
	m.saveRecord()
	m.attempt.releaseTime = m.environment.Now()
	m.scheduleRetry()
}

// retryCommit asks the destination again and, since it may be dead, also asks
// the replicas whether it has used its grant.
func (m *Machine) retryCommit() {
	attempt, outgoing := m.attempt, m.record.Outgoing
	if !attempt.releaseTime.IsZero() && m.environment.Now().Sub(attempt.releaseTime) < retryInterval {
		return // The timer was started before this release.
	}
	if !attempt.wasInDoubt {
		testhook.MarkBranch("handoff.in_doubt")
		m.enterDoubt(apiv1.HandoffPhase_HANDOFF_PHASE_IN_DOUBT)
	}
	m.environment.Send(outgoing.Destination, m.newMessage(Kind_KIND_COMMIT, outgoing.AttemptId))
	if attempt.isQueryingFence {
		return
	}
	attempt.isQueryingFence = true
	m.copy.QueryFence(func(grantNumber uint32) {
		attempt.isQueryingFence = false
		switch {
		case m.attempt != attempt || m.record.State != stateReleased:
		case grantNumber == outgoing.GrantNumber:
			testhook.MarkBranch("handoff.resolved_by_fence")
			m.discardReleasedCopy(apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED,
				"a replica's fence is at the destination's grant")
		case grantNumber > outgoing.GrantNumber:
			testhook.MarkBranch("handoff.superseded_in_doubt")
			m.discardReleasedCopy(apiv1.AttemptOutcome_ATTEMPT_OUTCOME_ABANDONED,
				fmt.Sprintf("a replica's fence is at the later grant %d", grantNumber))
		}
	})
}

func (m *Machine) enterDoubt(phase apiv1.HandoffPhase) {
	m.attempt.wasInDoubt = true
	m.attempt.phase = phase
	m.reportCopy()
}

// discardReleasedCopy ends the attempt and the source's paused copy together.
func (m *Machine) discardReleasedCopy(outcome apiv1.AttemptOutcome, reason string) {
	if testhook.IsMutated(testhook.ResumeBoth) {
		m.copy.Copy = resumedCopy{m.copy.Copy}
	}
	destination := m.record.Outgoing.Destination.Name
	result := m.closeAttempt(&apiv1.AttemptResult{Outcome: outcome, Reason: reason})
	m.dropPausedCopy("released to " + destination)
	m.environment.ReportResult(result)
}

// resumedCopy is the mutation ResumeBoth: the released copy runs before it ends.
type resumedCopy struct{ Copy }

func (c resumedCopy) Destroy(_ bool, done func()) {
	c.Resume(func(error) { c.Copy.Destroy(true, done) })
}

func (m *Machine) getFailureOutcome() apiv1.AttemptOutcome {
	if m.record.Outgoing.HasPaused {
		return apiv1.AttemptOutcome_ATTEMPT_OUTCOME_ROLLED_BACK
	}
	return apiv1.AttemptOutcome_ATTEMPT_OUTCOME_REFUSED
}

func (m *Machine) failAttempt(reason string) {
	m.rollBack(&apiv1.AttemptResult{Outcome: m.getFailureOutcome(), Reason: reason})
}

// rollBack keeps the VM on the source. The decision needs no record of its own,
// because a restarted agent rolls back every attempt that is open in state running.
func (m *Machine) rollBack(failure *apiv1.AttemptResult) {
	m.attempt.failure = failure
	m.stopTransfer()
	outgoing := m.record.Outgoing
	finish := func() {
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
	result.VmId = m.record.VmId
	result.AttemptId = outgoing.AttemptId
	result.GrantNumber = outgoing.GrantNumber
	result.Destination = outgoing.Destination.Name
	m.record.Results = append(m.record.Results, result)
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
	if a.transfer == nil {
		return nil
	}
	metrics := a.transfer.GetMetrics()
	metrics.StartUnixNs = a.startTime.UnixNano()
	if !a.pauseTime.IsZero() {
		metrics.PauseStartUnixNs = a.pauseTime.UnixNano()
		metrics.PauseNs = int64(endTime.Sub(a.pauseTime))
	}
	if !a.releaseTime.IsZero() {
		metrics.CommitNs = int64(endTime.Sub(a.releaseTime))
		metrics.LoadNs = metrics.PauseNs - metrics.CommitNs - metrics.TransferNs - metrics.StopNs
	}
	return metrics
}
