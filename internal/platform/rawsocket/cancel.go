package rawsocket

import (
	"context"
	"time"
)

// InterruptOnCancel gives setDeadline a time in the past when ctx ends, and clears that deadline in stop.
func InterruptOnCancel(ctx context.Context, setDeadline func(time.Time) error) (stop func()) {
	interrupted := make(chan struct{})
	cancel := context.AfterFunc(ctx, func() {
		_ = setDeadline(time.Unix(1, 0)) // It fails only on a closed socket.
		close(interrupted)
	})
	return func() {
		if !cancel() {
			<-interrupted
			_ = setDeadline(time.Time{})
		}
	}
}
