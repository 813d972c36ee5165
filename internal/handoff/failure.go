package handoff

import (
	"errors"
	"fmt"
	"strings"
	"time"

	apiv1 "drainless/api/v1"
)

// VMMTimeout bounds the wait for a VMM's answer to one command.
const VMMTimeout = 10 * time.Second

// maxReasonBytes bounds each text in a record.
const maxReasonBytes = 1800

// The sides of an attempt.
const (
	SideSource      = apiv1.FailureSide_FAILURE_SIDE_SOURCE
	SideDestination = apiv1.FailureSide_FAILURE_SIDE_DESTINATION
)

// ErrNeverRan is the error of a Copy.Resume that has neither run the guest nor
// started a disk, and can do neither any more.
var ErrNeverRan = errors.New("the VMM process exited before the guest ran")

// ErrNeverStepped is an ErrNeverRan whose proof also covers the time of earlier agents.
var ErrNeverStepped = fmt.Errorf("%w, while no agent was running", ErrNeverRan)

// ErrMayHaveRun is the error of a first Copy.Resume that has proof neither that the guest has run nor that it has not.
var ErrMayHaveRun = errors.New("its guest may have run")

// ErrVMMTimeout reports a VMM that is frozen or overloaded.
var ErrVMMTimeout = fmt.Errorf("the VMM process has not answered within %s", VMMTimeout)

// StaleGrantError reports that a grant at or above the offered one is known.
type StaleGrantError struct {
	HighestGrantNumber uint32
}

func (e *StaleGrantError) Error() string {
	return fmt.Sprintf("the grant number must be above %d", e.HighestGrantNumber)
}

// getHighestGrantNumber returns the number that err asks the next grant to exceed, or 0.
func getHighestGrantNumber(err error) uint32 {
	if stale, ok := errors.AsType[*StaleGrantError](err); ok {
		return stale.HighestGrantNumber
	}
	return 0
}

// AttemptError attributes the failure of an attempt, as apiv1.AttemptResult reports it.
type AttemptError struct {
	Side        apiv1.FailureSide
	IsPermanent bool
	Err         error
}

func (e *AttemptError) Error() string { return e.Err.Error() }

func (e *AttemptError) Unwrap() error { return e.Err }

// AttributeError attributes err to side, unless it is nil or attributed already.
func AttributeError(side apiv1.FailureSide, err error) error {
	if _, isAttributed := errors.AsType[*AttemptError](err); isAttributed || err == nil {
		return err
	}
	return &AttemptError{Side: side, Err: err}
}

func getAttribution(err error) (side apiv1.FailureSide, isPermanent bool) {
	if attributed, ok := errors.AsType[*AttemptError](err); ok {
		return attributed.Side, attributed.IsPermanent
	}
	return apiv1.FailureSide_FAILURE_SIDE_UNSPECIFIED, false
}

// truncateReason returns text that fits the reserved space of a record and is a
// valid protobuf string.
func truncateReason(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxReasonBytes)], "?")
}
