package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

func TestWorstVMsIncludeTheWorstByEachMeasure(t *testing.T) {
	newAttempt := func(id uint64, name string, metrics *apiv1.AttemptMetrics, slowRequestCount uint64) *apiv1.Migration {
		return &apiv1.Migration{VmId: id, VmName: name, Result: &apiv1.AttemptResult{Metrics: metrics}, DiskImpact: &apiv1.DiskImpact{SlowRequestCount: slowRequestCount}}
	}
	migrations := []*apiv1.Migration{
		newAttempt(1, "second", &apiv1.AttemptMetrics{PauseNs: 8}, 3),
		newAttempt(2, "paused", &apiv1.AttemptMetrics{PauseNs: 9}, 0),
		newAttempt(3, "slow", &apiv1.AttemptMetrics{PauseNs: 5}, 2),
		newAttempt(3, "slow", &apiv1.AttemptMetrics{PauseNs: 5}, 2),
		newAttempt(4, "throttled", &apiv1.AttemptMetrics{ThrottledNs: 1}, 0),
		newAttempt(5, "dropped", &apiv1.AttemptMetrics{DroppedFrameCount: 1}, 0),
		{VmId: 6, VmName: "unharmed"},
	}
	for count, expected := range map[int][]string{0: nil, 1: {"paused", "slow", "throttled", "dropped"}, 9: {"paused", "slow", "throttled", "dropped", "second"}} {
		var names []string
		for _, impact := range selectWorstVMs(migrations, count) {
			names = append(names, impact.Name)
		}
		require.Equal(t, expected, names)
	}
}
