package leader

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ErrPanic is the cause of a term whose core has panicked. The process is also an etcd voter and a gateway, so it continues.
var ErrPanic = errors.New("the leader has panicked")

// catchPanic returns an ErrPanic if work panics.
func catchPanic(work func()) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("the leader has panicked; please report this", "cause", cause, "stack", string(debug.Stack()))
			err = fmt.Errorf("%w: %.200s", ErrPanic, fmt.Sprint(cause))
		}
	}()
	work()
	return nil
}

// runOrFailTerm needs the mutex. After a panic, the core's write group is half edited and deferred calls may have queued it.
// So the term ends like a crash: it commits no further write, and releases no command or answer.
func (l *Leader) runOrFailTerm(change func()) error {
	err := catchPanic(change)
	if err != nil && l.failure == nil {
		l.failure = err
		signal(l.writeQueued)
	}
	return err
}

// newPanicStatus has a code for which no client repeats its call.
func newPanicStatus(err error) error {
	return status.Errorf(codes.Internal, "%v; the call may not have taken effect, and the controller's log has the details", err)
}
