//go:build testhooks

package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/testhook"
	"drainless/internal/store/storetest"
)

func TestStripedDiskKeepsEveryProperty(t *testing.T) {
	const seedCount, branch = 30, "client.outcome-spans-segments"
	createProfile := func(s *storetest.Scheduler) profile {
		p := drawProfile(s)
		p.isStriped, p.hasDiskRecovery = true, false
		return p
	}
	countBefore := testhook.GetBranchCounts()[branch]
	for seed := uint64(1); seed <= seedCount; seed++ {
		require.Nil(t, runWithProfile(seed, nil, createProfile).Violation, "seed %d", seed)
	}
	require.Greater(t, testhook.GetBranchCounts()[branch], countBefore)
}
