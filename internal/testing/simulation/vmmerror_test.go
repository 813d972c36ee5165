//go:build testhooks

package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/storetest"
)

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
