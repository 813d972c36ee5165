package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

func TestAttemptLogCountsFromTheWaveStartOnOneClock(t *testing.T) {
	waveStart := time.Unix(1000, 0)
	measured := &apiv1.AttemptMetrics{StartUnixNs: time.Unix(1004, 0).UnixNano(), PauseNs: int64(2 * time.Millisecond)}
	attempts := []attempt{
		{Migration: &apiv1.Migration{Source: "ahead", State: apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK, EndUnixNs: time.Unix(1002, 0).UnixNano(), Result: &apiv1.AttemptResult{Metrics: measured}}},
		{Migration: &apiv1.Migration{Source: "silent", State: apiv1.MigrationState_MIGRATION_STATE_ABANDONED}},
	}
	expected := []AttemptLogEntry{{Source: "ahead", State: "rolled_back", StartSeconds: 1, EndSeconds: 2, Pause: 2}, {Source: "silent", State: "abandoned"}}
	require.Equal(t, expected, listAttemptLog(attempts, waveStart, map[string]time.Duration{"ahead": 3 * time.Second}))
}
