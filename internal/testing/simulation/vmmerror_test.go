//go:build testhooks

package simulation

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/storetest"
)

var vmmErrorSeedCount = flag.Uint64("vmm-error-seeds", 30, "seeds in which every call of the VMM's driver can fail")

// No fault of these runs may cost the guest, so the oracle reports any second boot.
func TestErrorsOfALiveVMMNeverEndItsGuest(t *testing.T) {
	const seedCount = 30
	scenario := detection{faults: []string{"agent-crash"}}
	var errorCount uint64
	for seed := uint64(1); seed <= seedCount; seed++ {
		result := runWithProfile(seed, nil, func(s *storetest.Scheduler) profile {
			p := scenario.createProfile(s)
			p.hasFailingVMMCalls, p.hasDiskRecovery, p.hasRestoreAcrossStop = true, false, false
			return p
		})
		require.Nil(t, result.Violation, "seed %d", seed)
		errorCount += result.Counts["vmm.call-failed"]
	}
	require.Greater(t, errorCount, uint64(seedCount))
}

func TestOnlyAnExitAStopOrAFenceEndsACopyThatMayRun(t *testing.T) {
	totals := map[string]uint64{}
	for seed := uint64(1); seed <= *vmmErrorSeedCount; seed++ {
		result := runWithProfile(seed, nil, func(s *storetest.Scheduler) profile {
			p := drawProfile(s)
			p.hasFailingVMMCalls, p.failsEveryVMMCall, p.hasDiskRecovery, p.hasRestoreAcrossStop = true, true, false, false
			return p
		})
		require.Nil(t, result.Violation, "seed %d", seed)
		for name, count := range result.Counts {
			totals[name] += count
		}
	}
	for _, method := range []string{"Launch", "Adopt", "Destroy", "Resume", "Migrate", "EndMigration", "GetSelfPauseTime", "LoadChunk", "FinishIncoming", "ControlGuest", "Shutdown"} {
		require.Positive(t, totals["vmm.failed."+method], method)
		t.Log(method, totals["vmm.failed."+method])
	}
}
