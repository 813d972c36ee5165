package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

func TestDrainNamesTheDelaysOfItsGuests(t *testing.T) {
	newMigration := func(pause time.Duration, throttle float64) *apiv1.Migration {
		return &apiv1.Migration{Result: &apiv1.AttemptResult{Metrics: &apiv1.AttemptMetrics{PauseNs: int64(pause), MaxThrottle: throttle}}}
	}
	require.Empty(t, formatDelays([]*apiv1.Migration{newMigration(promisedPause, 0), {}}))

	stalled := newMigration(time.Millisecond, 0.5)
	stalled.DiskImpact = &apiv1.DiskImpact{SlowRequestCount: 3}
	description := formatDelays([]*apiv1.Migration{newMigration(300*time.Millisecond, 0), newMigration(150*time.Millisecond, 0), stalled})
	require.Regexp(t, `2 pauses over 100ms \(at most 300.*3 disk requests over 200ms, 1 throttled attempt \(by up to 50%\)`, description)
}

func TestDrainCountsTheAttemptsWhoseDelaysAreNotReported(t *testing.T) {
	measured := &apiv1.AttemptResult{Metrics: &apiv1.AttemptMetrics{IsDiskImpactMeasured: true}}
	migrations := []*apiv1.Migration{{}, {Result: measured, DiskImpact: &apiv1.DiskImpact{}}}
	require.Empty(t, formatUnreportedDelays(migrations))
	require.Contains(t, formatUnreportedDelays(append(migrations, &apiv1.Migration{Result: measured})), "not reported yet for 1 attempt;")
}
