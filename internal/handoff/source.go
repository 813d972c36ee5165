package handoff

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
)

// attemptState is the volatile state of the outgoing attempt. After a crash it
// has no transfer.
type attemptState struct {
	transfer Transfer
	options  *apiv1.HandoffOptions
	// spec is nil after a restart.
	spec  *apiv1.VmSpec
	phase apiv1.HandoffPhase
	// minMaxPause is a lower bound for the pause deadline.
	minMaxPause time.Duration

	isReady           bool
	isBarrierReleased bool
	// failure is set once the attempt has failed and the guest is resuming.
	failure         *apiv1.AttemptResult
	wasInDoubt      bool
	isQueryingFence bool

	startTime, barrierTime, pauseTime, releaseTime time.Time
	// resumeDelay is the destination's Message.ResumeDelayNs.
	resumeDelay time.Duration
	// resumingTime is when the last Resuming arrived.
	resumingTime time.Time
}

func restoreAttempt(outgoing *OutgoingAttempt, now time.Time) *attemptState {
	restoreTime := func(unixNs int64) time.Time {
		if unixNs == 0 {
			return time.Time{}
		}
		return time.Unix(0, min(unixNs, now.UnixNano())) // The clock may have been set back.
	}
	attempt := &attemptState{startTime: restoreTime(outgoing.StartUnixNs), releaseTime: restoreTime(outgoing.ReleaseUnixNs)}
	if outgoing.HasPaused {
		attempt.pauseTime = restoreTime(cmp.Or(outgoing.PauseUnixNs, now.UnixNano()))
	}
	return attempt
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
		StartUnixNs: m.environment.Now().UnixNano(),
	}
	if err := m.reserveRecord(RecordSpareBytes + proto.Size(outgoing)); err != nil {
		// If this unsaved result is lost, the controller repeats the command.
		m.environment.ReportResult(m.completeResult(outgoing, newFailure(outgoing, AttributeError(SideSource, err))))
		return
	}
	if err := m.checkAttempt(outgoing); err != nil {
		result := m.addResult(outgoing, newFailure(outgoing, err))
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
		spec:      assignment.Spec,
		phase:     apiv1.HandoffPhase_HANDOFF_PHASE_PREPARE,
		startTime: m.environment.Now(),
		transfer:  m.copy.StartTransfer(command),
	}
	if assignment.Spec.GetLibvirt() != nil {
		m.attempt.minMaxPause = libvirtExchangeTimeout
	}
	m.reportCopy()
}

func (m *Machine) checkAttempt(outgoing *OutgoingAttempt) error {
	switch {
	case m.record.Outgoing != nil:
		return fmt.Errorf("attempt %016x is still open on %s", m.record.Outgoing.AttemptId, m.config.Host)
	case m.record.State != stateRunning || m.record.IsStopping:
		return fmt.Errorf("the VM is not running on %s", m.config.Host)
	case len(m.copy.shutdownReplies) > 0:
		return errors.New("the guest is shutting down")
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

// ReportProgress tells the controller how far the pre-copy has come.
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
	attempt := m.attempt
	attempt.phase, attempt.pauseTime = apiv1.HandoffPhase_HANDOFF_PHASE_PAUSED, m.environment.Now()
	m.record.Outgoing.HasPaused, m.record.Outgoing.PauseUnixNs = true, attempt.pauseTime.UnixNano()
	m.saveRecord()
	if attempt.options.GetMode() != apiv1.HandoffMode_HANDOFF_MODE_DRAIN {
		// After the release, the pause still lasts until Commit has reached the destination.
		maxPause := max(m.config.GetMaxPause(attempt.options), attempt.minMaxPause)
		m.environment.Schedule(max(0, maxPause-time.Duration(attempt.transfer.GetMetrics().RoundTripNs)/2), func() {
			if m.isAttemptUndecided(attemptID) {
				testhook.MarkBranch("handoff.pause_deadline")
				m.failAtDeadline(maxPause)
			}
		})
	}
	return true
}

// failAtDeadline ends the retries of a VM whose size has made it miss a deadline twice. One miss may have another cause.
func (m *Machine) failAtDeadline(maxPause time.Duration) {
	err := newDeadlineError(maxPause, m.attempt.transfer.GetMetrics())
	if cause := m.attempt.spec.ExplainMissedDeadline(maxPause); cause != nil && m.copy.missedMaxPause >= maxPause {
		err = &AttemptError{Side: SideSource, IsPermanent: true, Err: fmt.Errorf("%s, as in an earlier attempt: %w", err.Error(), cause)}
	}
	m.copy.missedMaxPause = max(m.copy.missedMaxPause, maxPause)
	m.failAttempt(err)
}

// newDeadlineError names the part of the pause that had not ended at its deadline.
func newDeadlineError(maxPause time.Duration, metrics *apiv1.AttemptMetrics) error {
	switch {
	case metrics.StopNs == 0:
		return AttributeError(SideSource, fmt.Errorf("the guest did not stop within the pause deadline of %s", maxPause))
	case metrics.TransferNs == 0:
		return fmt.Errorf("the VM's last memory was not sent within the pause deadline of %s", maxPause)
	}
	return AttributeError(SideDestination, fmt.Errorf("the destination did not load the VM within the pause deadline of %s", maxPause))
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
		m.failAttempt(cause)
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
			failure := newFailure(outgoing, newDestinationError(peerName+" refused the attempt", message))
			failure.HighestGrantNumber = message.HighestGrantNumber
			m.rollBack(failure)
		}
	case Kind_KIND_LOADED:
		switch {
		case isUndecided && outgoing.HasPaused:
			m.releaseCopy()
		case !isReleased:
			return m.newMessage(Kind_KIND_ABORT, attemptID)
		}
		return m.newMessage(Kind_KIND_COMMIT, attemptID)
	case Kind_KIND_RESUMING:
		if isReleased {
			m.attempt.resumingTime = m.environment.Now()
		}
	case Kind_KIND_RUNNING:
		if isReleased {
			m.attempt.resumeDelay = time.Duration(message.ResumeDelayNs)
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
			m.failAttempt(newDestinationError(peerName+" aborted the attempt", message))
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
	m.attempt.releaseTime = m.environment.Now()
	m.record.State, m.record.Outgoing.ReleaseUnixNs = stateReleased, m.attempt.releaseTime.UnixNano()
	m.saveRecord()
	attempt := m.attempt
	m.scheduleRetry(func() bool { return m.retryCommit(attempt) })
}

// retryCommit asks the destination again and, since it may be dead, also asks
// the replicas whether it has used its grant.
func (m *Machine) retryCommit(attempt *attemptState) (isUnanswered bool) {
	if m.attempt != attempt || m.record.State != stateReleased {
		return false
	}
	outgoing := m.record.Outgoing
	if !attempt.releaseTime.IsZero() && m.environment.Now().Sub(attempt.releaseTime) < retryInterval {
		return true // The agent has restarted just after the release.
	}
	if !attempt.wasInDoubt {
		testhook.MarkBranch("handoff.in_doubt")
		m.enterDoubt(apiv1.HandoffPhase_HANDOFF_PHASE_IN_DOUBT)
	}
	m.environment.Send(outgoing.Destination, m.newMessage(Kind_KIND_COMMIT, outgoing.AttemptId))
	if attempt.isQueryingFence {
		return true
	}
	attempt.isQueryingFence = true
	m.copy.QueryFence(func(grantNumber uint32) {
		attempt.isQueryingFence = false
		switch {
		case m.attempt != attempt || m.record.State != stateReleased:
		case grantNumber == outgoing.GrantNumber && attempt.isDestinationResuming(m.environment.Now()):
		case grantNumber == outgoing.GrantNumber:
			testhook.MarkBranch("handoff.resolved_by_fence")
			m.discardReleasedCopy(apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED,
				"a replica's fence is at the destination's grant; the guest's first step is unconfirmed, so the pause is a lower bound")
		case grantNumber > outgoing.GrantNumber:
			testhook.MarkBranch("handoff.superseded_in_doubt")
			m.discardReleasedCopy(apiv1.AttemptOutcome_ATTEMPT_OUTCOME_ABANDONED,
				fmt.Sprintf("a replica's fence is at the later grant %d", grantNumber))
		}
	})
	return true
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
	grantNumber := m.record.GrantNumber
	m.dropPausedCopyThen("released to "+destination, func(storeStates [][]byte) {
		// Unless the destination runs, nobody else has the positions of this copy's writes.
		if outcome != apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED && m.record.State == stateNoCopy && m.record.GrantNumber == grantNumber {
			report := m.GetReport()
			report.StoreStates = storeStates
			m.environment.ReportCopy(report)
		}
	})
	m.environment.ReportResult(result)
}

// resumedCopy is the mutation ResumeBoth: the released copy runs before it ends.
type resumedCopy struct{ Copy }

func (c resumedCopy) Destroy(done func([][]byte)) {
	c.Resume(func(error) { c.Shutdown(VMMTimeout, func(error) { c.Copy.Destroy(done) }) })
}
