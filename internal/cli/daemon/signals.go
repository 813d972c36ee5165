package daemon

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"drainless/internal/cli"
)

// catchAndLogSignals is cli.CatchSignals, whose context ends only once its signal is logged. It also
// makes the process survive SIGHUP, which a closed terminal sends, and a tool that expects a reload.
func catchAndLogSignals(parent context.Context) (context.Context, context.CancelFunc) {
	// Child processes would inherit the effect of signal.Ignore.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for range hangups {
			slog.Warn("ignoring SIGHUP, which reloads nothing")
		}
	}()
	caught, stop := cli.CatchSignals(parent)
	ctx, cancel := context.WithCancel(parent)
	stopLogging := context.AfterFunc(caught, func() {
		slog.Warn("stopping", "cause", context.Cause(caught))
		cancel()
	})
	return ctx, func() {
		stopLogging()
		stop()
		cancel()
	}
}
