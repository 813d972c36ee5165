package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
)

// promisedPause is the limit of promise P5.
const promisedPause = 100 * time.Millisecond

// describeDrainImpact returns a sentence about the delays that the attempts of drain have caused, and one about those that are not known yet, or "".
func describeDrainImpact(ctx context.Context, client *apiclient.Client, drain *apiv1.Drain) (string, error) {
	migrations, err := client.ListAllMigrations(ctx, &apiv1.ListMigrationsRequest{Page: &apiv1.Page{Size: apiv1.MaxPageSize}, DrainId: drain.Id})
	return formatDelays(migrations) + formatUnreportedDelays(migrations), err
}

// formatUnreportedDelays covers the attempts whose hosts still measure their requests, which takes 2 s from the pause.
func formatUnreportedDelays(migrations []*apiv1.Migration) string {
	unreportedCount := 0
	for _, migration := range migrations {
		if migration.DiskImpact == nil && migration.Result.GetMetrics().GetIsDiskImpactMeasured() {
			unreportedCount++
		}
	}
	if unreportedCount == 0 {
		return ""
	}
	return fmt.Sprintf(" Disk requests over 200ms are not reported yet for %s; see 'drainless migration list'.", english.Plural(unreportedCount, "attempt", ""))
}

func formatDelays(migrations []*apiv1.Migration) string {
	longPauseCount, maxPauseNs := 0, int64(0)
	for _, migration := range migrations {
		if pauseNs := migration.Result.GetMetrics().GetPauseNs(); pauseNs > int64(promisedPause) {
			longPauseCount, maxPauseNs = longPauseCount+1, max(maxPauseNs, pauseNs)
		}
	}
	var delays []string
	if longPauseCount > 0 {
		delays = append(delays, fmt.Sprintf("%s over %s (at most %s)", english.Plural(longPauseCount, "pause", ""), promisedPause, formatNanoseconds(maxPauseNs)))
	}
	report := buildImpactReport(migrations...)
	if report.DelayedRequestCount > 0 {
		delays = append(delays, english.Plural(int(report.DelayedRequestCount), "disk request", "")+" over 200ms")
	}
	if report.ThrottledCount > 0 {
		delays = append(delays, fmt.Sprintf("%s (by up to %.0f%%)", english.Plural(report.ThrottledCount, "throttled attempt", ""), 100*report.MaxThrottle))
	}
	if report.DroppedFrameCount > 0 {
		delays = append(delays, english.Plural(int(report.DroppedFrameCount), "dropped frame", ""))
	}
	if len(delays) == 0 {
		return ""
	}
	return fmt.Sprintf(" Guests were delayed: %s; 'drainless migration list' has the attempts.", strings.Join(delays, ", "))
}
