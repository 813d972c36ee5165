package bench

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"
)

// progressInterval is the shortest time between two lines of one long stage.
const progressInterval = 2 * time.Second

// progressLog writes timestamped lines. It is safe for concurrent use.
type progressLog struct {
	output io.Writer
	start  time.Time

	mutex        sync.Mutex
	lastLineTime time.Time
}

func (log *progressLog) printLine(format string, arguments ...any) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.lastLineTime = time.Now()
	fmt.Fprintf(log.output, "[%6.1fs] %s\n", time.Since(log.start).Seconds(), fmt.Sprintf(format, arguments...))
}

// printUpdate is printLine, unless a line was written within progressInterval.
func (log *progressLog) printUpdate(format string, arguments ...any) {
	log.mutex.Lock()
	isDue := time.Since(log.lastLineTime) >= progressInterval
	log.mutex.Unlock()
	if isDue {
		log.printLine(format, arguments...)
	}
}

// startWatchdog returns a context that ends once markProgress has not been
// called for timeout, with a cause that says so.
func startWatchdog(parent context.Context, timeout time.Duration) (ctx context.Context, markProgress, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no progress for %s", timeout)) })
	return ctx, func() { timer.Reset(timeout) }, func() { timer.Stop(); cancel(nil) }
}

// explainError replaces the error of a call that ctx has cancelled by the cause.
func explainError(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
