package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each fleet has more objects than its bound. A step costs a fixed time, so the runs are deterministic.
func TestWorkPerStepDoesNotGrowWithTheFleet(t *testing.T) {
	for stepName, test := range map[string]struct {
		hostCount, maxReconcileCount int
		diskMebibytes                uint64
	}{
		"power-cut":   {hostCount: 640, diskMebibytes: 64, maxReconcileCount: 6000}, // 9,600 VMs
		"upgrade":     {hostCount: 640, diskMebibytes: 64, maxReconcileCount: 6000},
		"dead-stores": {hostCount: 320, maxReconcileCount: 6000}, // 57,000 segments
	} {
		t.Run(stepName, func(t *testing.T) {
			t.Parallel()
			config := settings{hostCount: test.hostCount, diskMebibytes: test.diskMebibytes, timeScale: 1, storeDeadAfter: 10 * time.Second}
			run, err := newCoreRun(config, 1, signInsecurely, func(step func()) time.Duration {
				step()
				return 100 * time.Microsecond
			})
			require.NoError(t, err)
			cases := &coreCases{coreRun: run, onPhase: func(phase corePhase) {
				t.Logf("%s: at most %d objects in one step", phase.name, phase.maxReconcileCount)
				require.LessOrEqual(t, phase.maxReconcileCount, test.maxReconcileCount, phase.name)
			}}
			require.NoError(t, cases.run(stepName))
		})
	}
}
