package handoff

import (
	"fmt"
	"slices"
	"time"

	"drainless/internal/platform/testhook"
)

func (m *Machine) handlePrepare(peerName string, message *Message) *Message {
	attemptID := message.AttemptId
	if attemptID == m.record.AttemptId && m.record.State != stateNoCopy {
		return nil
	}
	source := &Peer{Name: peerName, Address: message.SourceAddress}
	if err := m.admitAssignment(message.Assignment, source); err != nil {
		return m.newFailureMessage(Kind_KIND_REFUSED, attemptID, err)
	}
	m.createCopy(message.Assignment, source, message, func(_ []string, err error) {
		if err != nil {
			m.abortIncoming(err)
			return
		}
		m.copy.isReady = true
		m.environment.Send(source, m.newMessage(Kind_KIND_READY, attemptID))
	})
	return nil
}

// registrationStallTimeout is how long a destination waits for replicas that refuse to register its grant. It covers a store node's restart.
const registrationStallTimeout = 10 * time.Second

// limitRegistrationStall follows the start of a disk stall, which a store that is only slow does not cause.
func (m *Machine) limitRegistrationStall() {
	incoming := m.copy
	if m.record.State != stateIncoming || incoming.isReady {
		return
	}
	m.environment.Schedule(registrationStallTimeout, func() {
		if m.copy == incoming && !incoming.isReady && incoming.diskStallReason != "" {
			m.abortIncoming(fmt.Errorf("the grant is not registered after %s: %s", registrationStallTimeout, incoming.diskStallReason))
		}
	})
}

func (m *Machine) handleSourceMessage(peerName string, message *Message) *Message {
	attemptID := message.AttemptId
	isCurrent := m.record.AttemptId == attemptID && m.record.Source.GetName() == peerName
	isIncoming := isCurrent && m.record.State == stateIncoming
	isLoaded := isCurrent && m.record.State == stateLoaded
	outcomeIndex := slices.IndexFunc(m.record.Outcomes, func(outcome *Outcome) bool {
		return outcome.Message.AttemptId == attemptID && outcome.Source.Name == peerName
	})

	switch message.Kind {
	case Kind_KIND_STATE:
		if isIncoming && m.copy.isReady && !m.copy.isLoading {
			m.loadState(message.Disks)
		}
	case Kind_KIND_COMMIT:
		switch {
		case isLoaded:
			m.takeCopy()
		case outcomeIndex >= 0 && m.isWithheld(m.record.Outcomes[outcomeIndex]):
			// The end of the Resume sends the answer.
		case outcomeIndex >= 0:
			testhook.MarkBranch("handoff.repeated_commit")
			return m.record.Outcomes[outcomeIndex].Message
		default:
			return m.newMessage(Kind_KIND_UNKNOWN, attemptID)
		}
	case Kind_KIND_ABORT:
		if isIncoming || isLoaded {
			m.dropPausedCopy(fmt.Sprintf("%s aborted the attempt", peerName))
		}
	case Kind_KIND_ACKNOWLEDGE:
		if outcomeIndex >= 0 {
			if m.isWithheld(m.record.Outcomes[outcomeIndex]) {
				m.confirmCommit()
			}
			m.record.Outcomes = slices.Delete(m.record.Outcomes, outcomeIndex, outcomeIndex+1)
			m.saveRecord()
			m.reportCopy()
		}
	}
	return nil
}

// FailIncoming ends an attempt whose stream failed or whose store became
// unreachable. A loaded copy stays, because its source may have released the VM.
func (m *Machine) FailIncoming(attemptID uint64, cause error) {
	if m.record.AttemptId == attemptID && m.record.State == stateIncoming {
		m.abortIncoming(cause)
	}
}

func (m *Machine) loadState(disks []*DiskState) {
	loading := m.copy
	loading.isLoading = true
	loading.LoadState(disks, func(err error) {
		switch {
		case m.copy != loading:
		case err != nil:
			m.abortIncoming(fmt.Errorf("load the VM's state: %w", err))
		default:
			loading.loadTime = m.environment.Now()
			m.record.State, m.record.LoadUnixNs = stateLoaded, loading.loadTime.UnixNano()
			m.saveRecord()
			m.startRetries(func() bool { return m.retryLoaded(loading) })
		}
	})
}

func (m *Machine) retryLoaded(loaded *copyState) (isUnanswered bool) {
	if m.copy != loaded || m.record.State != stateLoaded {
		return false
	}
	m.environment.Send(m.record.Source, m.newMessage(Kind_KIND_LOADED, m.record.AttemptId))
	return true
}

// takeCopy accepts Commit. Running waits for the guest's first step, so that the
// source can time the whole pause, and still has its copy if the VMM dies first.
func (m *Machine) takeCopy() {
	outcome := m.addOutcome(m.newMessage(Kind_KIND_RUNNING, m.record.AttemptId))
	m.record.State = stateRunning
	m.resumeCommitted(outcome)
}

// RecordForbiddenStep precedes the kill of a VMM that can no longer take its first step. If the
// agent crashes after that kill, the next one must still answer Aborted, or both copies would be lost.
func (m *Machine) RecordForbiddenStep(source Copy) {
	if source == m.GetCopy() && m.copy.withheldOutcome != nil {
		m.record.IsFirstStepForbidden = true
		m.saveRecord()
	}
}

// resumeCommitted withholds outcome, which is Running, until the guest has stepped.
func (m *Machine) resumeCommitted(outcome *Outcome) {
	m.record.IsFirstStepForbidden, m.record.IsCommitWithheld = false, true
	m.saveRecord()
	m.copy.withheldOutcome = outcome
	m.scheduleResuming(outcome)
	m.resumeGuest(func() {
		m.copy.firstStepTime = m.copy.resumeTime
		if !m.copy.loadTime.IsZero() {
			// The environment may still be sending the earlier message.
			outcome.Message = m.newMessage(Kind_KIND_RUNNING, m.record.AttemptId)
			outcome.Message.ResumeDelayNs = int64(m.copy.resumeTime.Sub(m.copy.loadTime))
			m.saveRecord()
		}
		m.environment.Send(outcome.Source, outcome.Message)
	}, func() {
		if m.isWithheld(outcome) && !m.copy.mayHaveRun {
			testhook.MarkBranch("handoff.abort_resume")
			aborted := m.copy
			aborted.isAbortingResume = true
			m.environment.Schedule(VMMTimeout, func() { aborted.isAbortingResume = false })
			aborted.AbortResume()
		}
	})
}

func (m *Machine) isWithheld(outcome *Outcome) bool {
	return m.copy != nil && m.copy.withheldOutcome == outcome
}

// confirmCommit makes a withheld Running final. It precedes every action that
// tells another node that the VM runs here.
func (m *Machine) confirmCommit() {
	if m.copy.withheldOutcome = nil; m.record.IsCommitWithheld {
		m.record.IsFirstStepForbidden, m.record.IsCommitWithheld = false, false
		m.saveRecord()
	}
}

// undoCommit replaces the withheld Running with Aborted, in one saved record.
func (m *Machine) undoCommit(cause error) {
	testhook.MarkBranch("handoff.undo_commit")
	m.record.Outcomes = slices.DeleteFunc(m.record.Outcomes, m.isWithheld)
	m.record.State, m.record.IsFirstStepForbidden, m.record.IsCommitWithheld = stateLoaded, false, false
	m.abortIncoming(cause)
}

// forgetCommit drops a copy that died before any agent knew whether it had run. As after a
// power loss, the source then gets Unknown, and keeps its paused copy unless a replica has the fence.
func (m *Machine) forgetCommit(cause error) {
	m.record.Outcomes = slices.DeleteFunc(m.record.Outcomes, m.isWithheld)
	m.record.IsCommitWithheld = false
	m.dropPausedCopy(cause.Error())
}

// abortIncoming drops an incoming or loaded copy for good and tells its source.
func (m *Machine) abortIncoming(cause error) {
	source := m.record.Source
	message := m.newFailureMessage(Kind_KIND_REFUSED, m.record.AttemptId, cause)
	if m.record.State == stateLoaded {
		testhook.MarkBranch("handoff.abort_loaded")
		message.Kind = Kind_KIND_ABORTED
		m.addOutcome(message)
	}
	m.dropPausedCopy(cause.Error())
	m.environment.Send(source, message)
}

func (m *Machine) addOutcome(message *Message) *Outcome {
	outcome := &Outcome{Source: m.record.Source, Message: message}
	m.record.Outcomes = append(m.record.Outcomes, outcome)
	m.scheduleRetry(func() bool { return m.retryOutcome(outcome) })
	return outcome
}

func (m *Machine) retryOutcome(outcome *Outcome) (isUnanswered bool) {
	if !slices.Contains(m.record.Outcomes, outcome) {
		return false
	}
	// The timer runs from Commit, but Running is first sent at the guest's first step.
	isRecent := m.copy != nil && outcome.Message.Kind == Kind_KIND_RUNNING && outcome.Message.AttemptId == m.record.AttemptId &&
		m.environment.Now().Sub(m.copy.firstStepTime) < retryInterval
	if !m.isWithheld(outcome) && !isRecent {
		m.environment.Send(outcome.Source, outcome.Message)
	}
	return true
}

func (m *Machine) newFailureMessage(kind Kind, attemptID uint64, cause error) *Message {
	message := m.newMessage(kind, attemptID)
	message.Reason = truncateReason(cause.Error())
	message.FailureSide, message.IsFailurePermanent = getAttribution(cause)
	message.HighestGrantNumber = getHighestGrantNumber(cause)
	return message
}
