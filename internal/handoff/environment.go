package handoff

import (
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
)

// Environment is the host as one Machine sees it. No method of Environment,
// Copy or Transfer blocks or calls back into the Machine. Callbacks run later,
// serialized with the Machine's methods, and at most once.
type Environment interface {
	// ReserveRecord obtains all that SaveRecord needs until record has grown by
	// spareBytes, or IsIdle at the end of a call of the Machine.
	ReserveRecord(record *Record, spareBytes int) error
	// SaveRecord stores record so that it survives a crash of the agent.
	SaveRecord(record *Record)
	// SaveGrantFloor stores only the floor and the term of an idle record, from resources that
	// the host keeps for that. It is for a record that ReserveRecord has refused.
	SaveGrantFloor(record *Record) error
	// Send makes one attempt to deliver message.
	Send(peer *Peer, message *Message)
	Now() time.Time
	// Schedule runs callback after delay.
	Schedule(delay time.Duration, callback func())
	// CreateCopy attaches the disks and launches the VMM with its guest paused.
	// prepare is nil for a cold start.
	CreateCopy(assignment *nodepb.Assignment, prepare *Message, done func(error)) Copy
	// ReportCopy and ReportResult queue a message to the controller, if one is connected.
	ReportCopy(report *nodepb.CopyReport)
	ReportResult(result *apiv1.AttemptResult)
}

// Copy is one VMM process with its devices and disk attachments. Its devices
// start only after Resume.
type Copy interface {
	// RegisterGrant registers the copy's grant on a quorum of every segment, and
	// returns ListPossibleHolders of the grants that the replicas know from their fence
	// upward. The error may be a *StaleGrantError.
	RegisterGrant(done func(knownHosts []string, err error))
	// LoadState completes an incoming copy so that it survives an agent crash.
	LoadState(disks []*DiskState, done func(error))
	// Resume runs the guest, after a stopped Transfer has ended, and calls done
	// once it has taken a step. An error means that the VMM is gone. It is
	// ErrNeverRan only with proof, because a released source then resumes.
	Resume(done func(error))
	// AbortResume makes the first Resume fail with ErrNeverRan, unless it is too late for that.
	AbortResume()
	// NotifyReplayed calls done when the replays of the last Resume have completed.
	NotifyReplayed(done func())
	// QueryFence returns the highest grant number that a replica has as its fence.
	QueryFence(done func(grantNumber uint32))
	// StartTransfer begins the source's side of an attempt.
	StartTransfer(command *nodepb.StartAttempt) Transfer
	// Shutdown asks the guest to power off, and gives up silently after timeout. An
	// error means that the guest runs on.
	Shutdown(timeout time.Duration, done func(error))
	// Destroy kills the VMM, and calls done with the store client's final state of
	// each disk when the guest can execute nothing more.
	Destroy(done func(storeStates [][]byte))
}

// Transfer moves the memory of one attempt. It sends Prepare, copies memory
// until Machine.RequestPause permits the pause, pauses the guest, and sends the
// last memory and State on the same ordered stream. It reports a failure with
// Machine.FailTransfer.
type Transfer interface {
	// Wake tells the transfer that RequestPause may now succeed.
	Wake()
	// Stop cancels the transfer if it is unfinished, and releases its resources.
	Stop()
	// GetMetrics returns a snapshot of what the transfer has measured.
	GetMetrics() *apiv1.AttemptMetrics
}
