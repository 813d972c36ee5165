package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommitSizeFollowsTheSyncLatency(t *testing.T) {
	const timePerMiB = time.Millisecond
	var sizer commitSizer
	for _, disk := range []struct {
		syncLatency   time.Duration
		expectedBytes int
	}{{10 * time.Microsecond, 1 << 20}, {2 * time.Millisecond, 4 << 20}, {250 * time.Microsecond, 2 << 20}} {
		for range 100 {
			writeBytes := sizer.getLimits().sharedBulkBytes
			sizer.recordCommit(writeBytes, disk.syncLatency+timePerMiB*time.Duration(writeBytes)>>20, disk.syncLatency)
			sizer.recordCommit(8<<10, disk.syncLatency, disk.syncLatency)
		}
		require.InDelta(t, disk.expectedBytes, sizer.getLimits().sharedBulkBytes, commitSizeStepBytes)
	}
}
