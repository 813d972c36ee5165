package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
)

// maxProgressLineCount bounds the attempts that one update of a drain describes.
const maxProgressLineCount = 8

// describeProgress returns "" for nil.
func describeProgress(progress *apiv1.PrecopyProgress) string {
	if progress == nil {
		return ""
	}
	description := fmt.Sprintf("round %d, %s left at %s/s", progress.RoundNumber, formatBytes(progress.RemainingBytes), formatBytes(progress.BytesPerSecond))
	if progress.RoundNumber > 1 {
		description += fmt.Sprintf(", dirty rate %s/s", formatBytes(progress.DirtyBytesPerSecond))
	}
	description += ", throttle " + formatPercent(progress.Throttle)
	if progress.RemainingNs == 0 {
		return description + ", time left unknown"
	}
	return fmt.Sprintf("%s, about %s left", description, max(time.Second, time.Duration(progress.RemainingNs).Round(time.Second)))
}

// printDrainMigrations prints the progress of the oldest open attempts of drain. It ignores errors, which the drain's own call reports.
func printDrainMigrations(command *cobra.Command, client *apiclient.Client, drain *apiv1.Drain) {
	request := &apiv1.ListMigrationsRequest{Page: &apiv1.Page{Size: maxProgressLineCount}, DrainId: drain.Id, OnlyOpen: true}
	response, _ := client.ListMigrations(command.Context(), request)
	for _, migration := range response.GetMigrations() {
		if migration.Progress != nil {
			PrintProgress(command, "  %s to %s: %s", migration.VmName, migration.Destination, describeProgress(migration.Progress))
		}
	}
}

func describeThrottledVMs(plan *apiv1.WavePlan) string {
	description := cmp.Or(strings.Join(plan.ThrottledVmNames, ", "), "no VM")
	if omittedCount := int(plan.ThrottledVmCount) - len(plan.ThrottledVmNames); omittedCount > 0 {
		description += fmt.Sprintf(" and %d more", omittedCount)
	}
	if plan.UnmeasuredVmCount > 0 {
		description += "; unknown for " + english.Plural(int(plan.UnmeasuredVmCount), "VM", "") + " that never migrated"
	}
	return description
}
