package handoff

import (
	"errors"
	"fmt"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
)

// ErrNeverRan is the error of a Copy.Resume that has neither run the guest nor
// started a disk, and can do neither any more.
var ErrNeverRan = errors.New("the VMM process exited before the guest ran")

// Environment is the host as one Machine sees it. No method of Environment,
// Copy or Transfer blocks or calls back into the Machine. Callbacks run later,
// serialized with the Machine's methods, and at most once.
type Environment interface {
	// SaveRecord stores record so that it survives a crash of the agent. It does
	// not return if it fails.
	SaveRecord(record *Record)
	// Send makes one attempt to deliver message.
	Send(peer *Peer, message *Message)
	Now() time.Time
	// Schedule runs callback after delay.
	Schedule(delay time.Duration, callback func())
	// CreateCopy attaches the disks and launches the VMM with its guest paused.
	CreateCopy(assignment *nodepb.Assignment, isIncoming bool, done func(error)) Copy
	// ReportCopy and ReportResult queue a message to the controller, if one is connected.
	ReportCopy(report *nodepb.CopyReport)
	ReportResult(result *apiv1.AttemptResult)
}

// Copy is one VMM process with its devices and disk attachments. Its devices
// start only after Resume.
type Copy interface {
	// RegisterGrant registers the copy's grant on a quorum of every segment, and
	// returns the holders of the grants that the replicas know from their fence
	// upward. The error may be a *StaleGrantError.
	RegisterGrant(done func(knownHosts []string, err error))
	// LoadState completes an incoming copy so that it survives an agent crash.
	LoadState(disks []*DiskState, done func(error))
	// Resume runs the guest, after a stopped Transfer has ended, and calls done
	// once it has taken a step. An error means that the VMM is gone. It is
	// ErrNeverRan only with proof, because a released source then resumes.
	Resume(done func(error))
	// NotifyReplayed calls done when the replays of the last Resume have completed.
	NotifyReplayed(done func())
	// QueryFence returns the highest grant number that a replica has as its fence.
	QueryFence(done func(grantNumber uint32))
	// StartTransfer begins the source's side of an attempt.
	StartTransfer(command *nodepb.StartAttempt) Transfer
	// Destroy ends the copy, after a bounded wait for the guest's shutdown if
	// isGraceful, and calls done when the guest can execute nothing more.
	Destroy(isGraceful bool, done func())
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

// StaleGrantError reports that a grant at or above the offered one is known.
type StaleGrantError struct {
	HighestGrantNumber uint32
}

func (e *StaleGrantError) Error() string {
	return fmt.Sprintf("the grant number must be above %d", e.HighestGrantNumber)
}
