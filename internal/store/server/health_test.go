package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/clock"
)

func TestHealthSeparatesStallsFromDiskErrors(t *testing.T) {
	const period = stallThreshold
	for name, test := range map[string]struct {
		elapsed, commitAge, readAge, expectedStall time.Duration
		expectedError                              string
	}{
		"prompt":          {period, period / 2, period, 0, "^$"},
		"slow commit":     {period, time.Second, 0, period, "^$"},
		"slow read":       {period, 0, time.Second, period, "^$"},
		"stopped process": {time.Minute, time.Minute, 0, time.Minute, "^$"},
		"hung commit":     {period, time.Minute, 0, period, "fdatasync"},
		"hung read":       {period, 0, time.Minute, period, "a read"},
	} {
		var h health
		h.recordSample(test.elapsed, test.commitAge, test.readAge)
		require.Equal(t, test.expectedStall, h.getStatus().stalledTime, name)
		require.Regexp(t, test.expectedError, h.getStatus().diskError, name)
		h.recordSample(period, 0, 0)
		require.Empty(t, h.getStatus().diskError, name)
	}
}

func TestHungStepOfMaintenanceIsADiskError(t *testing.T) {
	var h health
	h.maintenance.startTime.Store(int64(clock.Now() - 2*maintenanceHangTimeout))
	h.recordSample(stallThreshold, 0, 0)
	require.Contains(t, h.getStatus().diskError, "compaction")
	h.maintenance.stop()
	h.recordSample(stallThreshold, 0, 0)
	require.Empty(t, h.getStatus().diskError)
}
