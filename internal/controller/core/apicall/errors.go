package apicall

import (
	"github.com/tidwall/btree"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
)

// MaxAttemptCount bounds the attempts that a request may allow for one VM.
const MaxAttemptCount = 100

// ValidateName checks the name of an object of kind.
func ValidateName(kind, name string) error {
	if !apiv1.IsValidName(name) {
		return NewInvalidError("%s name %.100q must be 1 to 63 letters, digits, '.', '_' or '-', and start with a letter or digit", kind, name)
	}
	return nil
}

// NewInvalidError reports a request that is wrong in any state.
func NewInvalidError(format string, arguments ...any) error {
	return status.Errorf(codes.InvalidArgument, format, arguments...)
}

// NewStateError reports a request that the current state does not allow.
func NewStateError(format string, arguments ...any) error {
	return status.Errorf(codes.FailedPrecondition, format, arguments...)
}

// FindByName returns the object of kind with name, or a NotFound error.
func FindByName[T any](index *btree.Map[string, T], kind, name string) (T, error) {
	item, ok := index.Get(name)
	if !ok {
		return item, status.Errorf(codes.NotFound, "%s %.100q does not exist", kind, name)
	}
	return item, nil
}

// ValidateOptions checks the limits of options, which may be nil.
func ValidateOptions(options *apiv1.HandoffOptions) error {
	_, isModeKnown := apiv1.HandoffMode_name[int32(options.GetMode())]
	switch {
	case !isModeKnown:
		return NewInvalidError("options.mode %d is unknown", options.Mode)
	case options.GetMaxPauseNs() < 0:
		return NewInvalidError("options.max_pause_ns is %d, expected zero or more", options.MaxPauseNs)
	case options.GetWaitForBarrier():
		return NewInvalidError("options.wait_for_barrier must be false; only a synchronized drain has a barrier")
	}
	return nil
}
