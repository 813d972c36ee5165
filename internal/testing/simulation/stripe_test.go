//go:build testhooks

package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/testhook"
)

func TestStripedDiskKeepsEveryProperty(t *testing.T) {
	const seedCount, branch = 30, "client.outcome-spans-segments"
	countBefore := testhook.GetBranchCounts()[branch]
	for seed := uint64(1); seed <= seedCount; seed++ {
		require.Nil(t, runWithProfile(seed, nil, drawStripedProfile).Violation, "seed %d", seed)
	}
	require.Greater(t, testhook.GetBranchCounts()[branch], countBefore)
}
