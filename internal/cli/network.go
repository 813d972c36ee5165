package cli

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"

	apiv1 "drainless/api/v1"
)

func describeNetworkStatus(status *apiv1.NetworkStatus) string {
	description := formatEnum(status.State)
	if status.Mtu != 0 {
		description += fmt.Sprint(", MTU ", status.Mtu)
	}
	return strings.TrimSuffix(description+": "+status.Reason, ": ")
}

// describeNetworkChecks returns "" if every moved NIC was verified and lost no frame.
func describeNetworkChecks(drain *apiv1.Drain) string {
	if drain.UnverifiedNetworkCount == 0 && drain.BrokenNetworkCount == 0 && drain.DroppedFrameCount == 0 {
		return ""
	}
	return fmt.Sprintf("%s unverified, %d broken, %s dropped", english.Plural(int(drain.UnverifiedNetworkCount), "migration", ""),
		drain.BrokenNetworkCount, english.Plural(int(drain.DroppedFrameCount), "frame", ""))
}
