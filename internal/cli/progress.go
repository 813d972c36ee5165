package cli

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
)

// ProgressInterval is the time between two lines of progress.
const ProgressInterval = time.Second

// PrintProgress writes one line to standard error, so that standard output has only the result.
func PrintProgress(command *cobra.Command, format string, arguments ...any) {
	fmt.Fprintln(command.ErrOrStderr(), EscapeText(fmt.Sprintf(format, arguments...)))
}

// StartProgress calls describe every ProgressInterval until stop, and prints
// each description that is new and not empty.
func StartProgress(command *cobra.Command, describe func(ctx context.Context) string) (stop func()) {
	ctx, cancel := context.WithCancel(command.Context())
	var reporter sync.WaitGroup
	reporter.Go(func() {
		previous := ""
		for clock.Sleep(ctx, ProgressInterval) == nil {
			if line := describe(ctx); line != "" && line != previous && ctx.Err() == nil {
				PrintProgress(command, "%s", line)
				previous = line
			}
		}
	})
	return func() {
		cancel()
		reporter.Wait()
	}
}

// callWithProgress makes one long call of the operator API under StartProgress.
func callWithProgress[Request, Response any](
	command *cobra.Command, describe func(ctx context.Context) string,
	call func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	defer StartProgress(command, describe)()
	return call(command.Context(), request)
}

// progressPrinter prints the lines of a drain's progress that its last call did not.
type progressPrinter struct{ previousLines map[string]bool }

func (p *progressPrinter) printNewLines(command *cobra.Command, summary string, blockers []*apiv1.DrainBlocker) {
	lines := []string{summary}
	for _, blocker := range blockers {
		subject := blocker.Host
		if blocker.VmName != "" {
			subject = blocker.VmName + " on " + blocker.Host
		}
		lines = append(lines, fmt.Sprintf("  %s is blocked: %s", subject, blocker.Reason))
	}
	currentLines := map[string]bool{}
	for _, line := range lines {
		if currentLines[line] = true; !p.previousLines[line] {
			PrintProgress(command, "%s", line)
		}
	}
	p.previousLines = currentLines
}
