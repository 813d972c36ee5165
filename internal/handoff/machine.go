// Package handoff decides who may run a VM. It holds the state machine that a
// host keeps for each VM, with no I/O of its own.
//
//	source                              destination
//	running  -- Prepare ------------->  incoming
//	         == memory =============>
//	         <------------- Ready --
//	(pause)  -- last memory, State -->  loaded
//	released <------------ Loaded --
//	         -- Commit -------------->  running
//	no copy  <----------- Running --
//	         -- Acknowledge --------->
//
// Invariants:
//   - Every state is saved before anything that depends on it is sent or done.
//   - A guest runs only in state running. A destination enters that state only on
//     Commit, and a released source only on Aborted. No timer enters it.
//   - A destination answers Aborted only if its copy has never run or started a
//     disk, and if it has told no node that the VM runs there.
//   - A grant creates at most one copy on a host, because creation raises the
//     grant floor. A repeated Prepare therefore cannot bring back an old copy.
//   - Between the pause and the resume nothing is reported to the controller,
//     unless the exchange has stalled for retryInterval.
package handoff

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	sync "sync"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
)

// The states of a copy.
const (
	stateNoCopy   = nodepb.CopyState_COPY_STATE_UNSPECIFIED
	stateStarting = nodepb.CopyState_COPY_STATE_STARTING
	stateRunning  = nodepb.CopyState_COPY_STATE_RUNNING
	stateReleased = nodepb.CopyState_COPY_STATE_RELEASED
	stateIncoming = nodepb.CopyState_COPY_STATE_INCOMING
	stateLoaded   = nodepb.CopyState_COPY_STATE_LOADED
)

// retryInterval is the time between repetitions of an unanswered message.
const retryInterval = 500 * time.Millisecond

// DefaultMaxPause leaves a fifth of the promised 100 ms for the rollback.
const DefaultMaxPause = 80 * time.Millisecond

// libvirtExchangeTimeout is the lowest pause deadline of a VM that libvirt owns. Its guest has stopped
// long before the exchange, and libvirt's rollback takes longer than almost any exchange.
const libvirtExchangeTimeout = 2 * time.Second

// Config is what a Machine knows about its host.
type Config struct {
	Host   string
	BootID uint64
	// MaxPause is the pause deadline of attempts that do not set their own.
	MaxPause time.Duration
}

// Machine is the state of one VM on one host. It is not safe for concurrent use.
type Machine struct {
	config      Config
	environment Environment
	record      *Record

	// The remaining fields are lost in a crash. copy is nil in stateNoCopy, and
	// attempt is nil without record.Outgoing.
	copy    *copyState
	attempt *attemptState
}

// copyState is the volatile state of the current copy. A callback compares its
// copyState with Machine.copy to detect that the copy has since been dropped.
type copyState struct {
	Copy
	coldStart *coldStartState
	isReady   bool
	isLoading bool
	// isResumeOverdue is set once isResuming has lasted VMMTimeout.
	isResuming, isResumeOverdue bool
	// isAbortingResume is set for VMMTimeout after AbortResume, in which the VMM's exit may still undo Commit.
	isAbortingResume bool
	// firstStepTime is when the guest first ran after Commit.
	firstStepTime time.Time
	// withheldOutcome is the saved Running while it can still become Aborted: from
	// Commit until the end of the Resume or confirmCommit.
	withheldOutcome *Outcome
	// mayHaveRun is set with withheldOutcome if an earlier agent has tried to resume the copy.
	mayHaveRun bool
	// exitErr is not nil once the guest has ended.
	exitErr error
	// isReplaying is set from a rollback until its replays have completed.
	isReplaying bool
	// missedMaxPause is the longest pause deadline that an attempt has missed.
	missedMaxPause       time.Duration
	loadTime, resumeTime time.Time
	stopWaiters          []func()
	// shutdownReplies answer the stops that wait for the guest to power off.
	shutdownReplies []*Reply

	guestState                   apiv1.GuestState
	guestDetail, diskStallReason string
}

// NewMachine returns the machine of a VM that this boot of the host has not seen.
func NewMachine(config Config, environment Environment, vmID uint64) *Machine {
	record := &Record{FormatVersion: RecordFormatVersion, VmId: vmID}
	return &Machine{config: config, environment: environment, record: record}
}

// Restore continues from the record of a crashed agent. adopted is the copy
// that the record names if record.IsAdoptable, and otherwise nil: the caller
// destroys every other copy.
func (m *Machine) Restore(record *Record, adopted Copy) {
	m.record = record
	if adopted != nil {
		m.copy = &copyState{Copy: adopted}
	}
	if record.Outgoing != nil {
		m.attempt = restoreAttempt(record.Outgoing, m.environment.Now())
	}
	switch record.State {
	case stateStarting, stateIncoming:
		m.clearCopy(nodepb.AgentRestartReason)
		record.IsDroppedByRestart = true
		m.saveRecord()
	case stateRunning:
		switch {
		case record.IsStopping:
			m.destroyRunningCopy()
		case record.IsFirstStepForbidden || record.IsCommitWithheld:
			m.copy.mayHaveRun = !record.IsFirstStepForbidden
			m.resumeCommitted(record.Outcomes[len(record.Outcomes)-1])
		case record.Outgoing != nil:
			m.failAttempt(AttributeError(SideSource, errors.New(nodepb.AgentRestartReason)))
		default:
			m.resumeAfterSuspend(func() {})
		}
	}
	m.retryMessages()
}

// HandleMessage processes a message from the authenticated host peerName. It
// returns the immediate answer, if any, which goes back on the same connection.
// The caller has verified the grants of a Prepare.
func (m *Machine) HandleMessage(peerName string, message *Message) *Message {
	switch message.Kind {
	case Kind_KIND_PREPARE:
		return m.handlePrepare(peerName, message)
	case Kind_KIND_STATE, Kind_KIND_COMMIT, Kind_KIND_ABORT, Kind_KIND_ACKNOWLEDGE:
		return m.handleSourceMessage(peerName, message)
	case Kind_KIND_READY, Kind_KIND_REFUSED, Kind_KIND_LOADED, Kind_KIND_RUNNING, Kind_KIND_ABORTED, Kind_KIND_UNKNOWN, Kind_KIND_RESUMING:
		return m.handleDestinationMessage(peerName, message)
	}
	return nil
}

// GetCopy returns the current copy, or nil.
func (m *Machine) GetCopy() Copy {
	if m.copy == nil {
		return nil
	}
	return m.copy.Copy
}

// createCopy records and creates a copy, then registers its grant. registered
// runs only if the copy is still current, and with the first error of either step.
func (m *Machine) createCopy(assignment *nodepb.Assignment, source *Peer, prepare *Message, registered func(knownHosts []string, err error)) {
	m.record.State = stateStarting
	if source != nil {
		m.record.State = stateIncoming
	}
	m.record.GrantFloor = assignment.GrantNumber + 1
	m.record.GrantNumber = assignment.GrantNumber
	m.record.AttemptId = assignment.AttemptId
	m.record.Source = source
	m.record.EndReason, m.record.HasEndedHere, m.record.IsDroppedByRestart = "", false, false
	m.record.EndState, m.record.EndDetail = apiv1.GuestState_GUEST_STATE_UNSPECIFIED, ""
	m.saveRecord()

	created := &copyState{}
	m.copy = created
	finish := func(knownHosts []string, err error) {
		if m.copy == created {
			registered(knownHosts, err)
		}
	}
	created.Copy = m.environment.CreateCopy(assignment, prepare, func(err error) {
		if err != nil || m.copy != created {
			finish(nil, err)
			return
		}
		created.RegisterGrant(finish)
	})
	m.reportCopy()
}

// admitAssignment makes room for the copy of assignment, or says why it cannot.
func (m *Machine) admitAssignment(assignment *nodepb.Assignment, source *Peer) error {
	switch {
	case assignment.BootId != m.config.BootID:
		return fmt.Errorf("the grant is for boot %016x of %s, which is now boot %016x",
			assignment.BootId, m.config.Host, m.config.BootID)
	case assignment.GrantNumber < m.record.GrantFloor:
		return &StaleGrantError{HighestGrantNumber: m.record.GrantFloor - 1}
	case m.record.State == stateRunning || m.record.State == stateReleased:
		return m.newCopyExistsError()
	}
	if err := m.reserveRecord(RecordSpareBytes + maxReasonBytes + 2*proto.Size(source)); err != nil {
		return err
	}
	m.abortUnstartedCopy(fmt.Errorf("superseded by grant %d", assignment.GrantNumber))
	return nil
}

func (m *Machine) newCopyExistsError() error {
	if m.record.State == stateReleased {
		return fmt.Errorf("the VM is paused on %s, in doubt about its handoff to %s",
			m.config.Host, m.record.Outgoing.Destination.Name)
	}
	return fmt.Errorf("the VM is running on %s under grant %d", m.config.Host, m.record.GrantNumber)
}

// abortUnstartedCopy drops the copy if it has never had the right to run.
func (m *Machine) abortUnstartedCopy(cause error) {
	switch m.record.State {
	case stateStarting:
		m.failColdStart(cause)
	case stateIncoming, stateLoaded:
		m.abortIncoming(cause)
	}
}

// dropPausedCopy saves that the copy is gone and destroys it in the background.
// That order is safe only for a paused copy: without a record nothing resumes it.
func (m *Machine) dropPausedCopy(reason string) {
	m.dropPausedCopyThen(reason, func([][]byte) {})
}

// dropPausedCopyThen is dropPausedCopy. destroyed receives the copy's store states.
func (m *Machine) dropPausedCopyThen(reason string, destroyed func(storeStates [][]byte)) {
	dropped := m.copy
	m.clearCopy(reason)
	m.saveRecord()
	dropped.Destroy(destroyed)
	m.reportCopy()
}

func (m *Machine) clearCopy(reason string) {
	m.copy = nil
	m.record.State = stateNoCopy
	m.record.Source, m.record.LoadUnixNs, m.record.ResumeDelayNs = nil, 0, 0
	m.record.IsHeld, m.record.HoldNs, m.record.ForwardedCompletionCount, m.record.IsStopping = false, 0, 0, false
	m.record.EndReason = truncateReason(reason)
}

// resumeGuest resumes a copy whose saved state is running. done runs if the guest
// has stepped and the copy is still current. If that takes VMMTimeout, onTimeout
// runs first: the Resume stays in effect, so a VMM that recovers runs the guest.
func (m *Machine) resumeGuest(done, onTimeout func()) {
	resumed, isFinished := m.copy, false
	resumed.isResuming = true
	m.environment.Schedule(VMMTimeout, func() {
		if !isFinished && m.copy == resumed && !m.record.IsStopping {
			resumed.isResumeOverdue = true
			onTimeout()
			m.reportCopy()
		}
	})
	resumed.Resume(func(err error) {
		isFinished, resumed.isResuming, resumed.isResumeOverdue = true, false, false
		isUndoable := resumed.withheldOutcome != nil && (errors.Is(err, ErrNeverRan) && !resumed.mayHaveRun || errors.Is(err, ErrNeverStepped))
		isUnknown := resumed.withheldOutcome != nil && (resumed.mayHaveRun && err != nil || errors.Is(err, ErrMayHaveRun))
		err = cmp.Or(err, resumed.exitErr)
		switch {
		case m.copy != resumed || m.record.IsStopping:
		case isUndoable:
			m.undoCommit(err)
		case isUnknown:
			m.forgetCommit(err)
		case err != nil:
			m.killRunningCopy(fmt.Sprintf("the guest could not resume: %v", err))
		default:
			resumed.resumeTime = m.environment.Now()
			m.recordFirstStep()
			m.confirmCommit()
			done()
			m.reportCopy()
			m.wakeTransfer()
		}
	})
}

// resumeAfterSuspend resumes the guest on the host where its queues were
// suspended. The next pause waits for the replays, or repeated attempts would
// starve the disks. done runs once, at the latest after VMMTimeout.
func (m *Machine) resumeAfterSuspend(done func()) {
	resumed := m.copy
	resumed.isReplaying = true
	done = sync.OnceFunc(done)
	m.resumeGuest(func() {
		done()
		resumed.NotifyReplayed(func() {
			resumed.isReplaying = false
			m.wakeTransfer()
		})
	}, done)
}

// reserveRecord precedes new work, which a host without resources then refuses.
func (m *Machine) reserveRecord(spareBytes int) error {
	if err := m.environment.ReserveRecord(m.record, spareBytes); err != nil {
		return fmt.Errorf("reserve the VM's record on %s: %w", m.config.Host, err)
	}
	return nil
}

func (m *Machine) saveRecord() { m.environment.SaveRecord(m.record) }

func (m *Machine) newMessage(kind Kind, attemptID uint64) *Message {
	return &Message{Kind: kind, VmId: m.record.VmId, AttemptId: attemptID}
}

// scheduleRetry calls retry every retryInterval until that returns false. Each
// message has its own timer, so none is repeated before it is overdue: a repetition
// opens a connection, which must not happen in a fault-free pause.
func (m *Machine) scheduleRetry(retry func() (isUnanswered bool)) {
	m.environment.Schedule(retryInterval, func() { m.startRetries(retry) })
}

func (m *Machine) startRetries(retry func() (isUnanswered bool)) {
	if retry() {
		m.scheduleRetry(retry)
	}
}

// retryMessages repeats every message that the previous agent left unanswered.
func (m *Machine) retryMessages() {
	for _, outcome := range m.record.Outcomes {
		m.startRetries(func() bool { return m.retryOutcome(outcome) })
	}
	attempt, loaded := m.attempt, m.copy
	switch m.record.State {
	case stateReleased:
		m.startRetries(func() bool { return m.retryCommit(attempt) })
	case stateLoaded:
		m.startRetries(func() bool { return m.retryLoaded(loaded) })
	}
}

// AcknowledgeResult forgets a result that the controller has stored.
func (m *Machine) AcknowledgeResult(attemptID uint64) {
	if index := m.findResult(attemptID); index >= 0 {
		m.record.Results = slices.Delete(m.record.Results, index, index+1)
		m.saveRecord()
	}
}

func (m *Machine) findResult(attemptID uint64) int {
	return slices.IndexFunc(m.record.Results, func(result *apiv1.AttemptResult) bool {
		return result.AttemptId == attemptID
	})
}
