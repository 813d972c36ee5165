package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulatePrecopy runs the policy against a 1 GiB/s link with a 100 µs round trip.
func simulatePrecopy(t *testing.T, memoryBytes, dirtyBytesPerSecond float64) (policy *convergence, pauseBytes, sentBytes float64) {
	const linkBytesPerSecond = 1 << 30
	policy = newConvergence(80*time.Millisecond, uint64(memoryBytes))
	dirtyBytes := memoryBytes
	for range 1000 {
		seconds := dirtyBytes/linkBytesPerSecond + 100e-6
		policy.recordRound(uint64(dirtyBytes), 0, time.Time{}, time.Duration(seconds*float64(time.Second)))
		sentBytes += dirtyBytes
		dirtyBytes = min(memoryBytes, seconds*dirtyBytesPerSecond*(1-policy.throttle))
		if policy.shouldPause(uint64(dirtyBytes), false) {
			return policy, dirtyBytes, sentBytes
		}
	}
	require.FailNow(t, "pre-copy never ended")
	return nil, 0, 0
}

func TestConvergingGuestIsNotThrottled(t *testing.T) {
	policy, pauseBytes, sentBytes := simulatePrecopy(t, 4<<30, 500<<20)
	require.Zero(t, policy.throttle)
	require.LessOrEqual(t, pauseBytes, float64(256<<10))
	require.Less(t, sentBytes, float64(3*4<<30))
}

func TestGuestFasterThanTheLinkIsThrottledUntilItFits(t *testing.T) {
	policy, pauseBytes, _ := simulatePrecopy(t, 1<<30, 4<<30)
	require.Greater(t, policy.throttle, 0.75)
	require.LessOrEqual(t, pauseBytes, float64(10<<20))
}

func TestPrecopyEndsEvenIfThrottlingCannotHelp(t *testing.T) {
	policy, _, _ := simulatePrecopy(t, 1<<30, 1<<40)
	require.InDelta(t, maxThrottle, policy.throttle, 0)
}

func TestBarrierPauseMayUseHalfOfTheDeadline(t *testing.T) {
	policy := newConvergence(80*time.Millisecond, 100<<20)
	policy.recordRound(100<<20, 0, time.Time{}, time.Second)
	require.False(t, policy.shouldPause(3<<20, false))
	require.True(t, policy.shouldPause(3<<20, true))
	require.False(t, policy.shouldPause(5<<20, true))
}
