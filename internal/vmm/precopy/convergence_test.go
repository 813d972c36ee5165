package precopy

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testLinkBytesPerSecond = 1 << 30

// simulatePrecopy runs the policy against a 1 GiB/s link with a 100 µs round trip.
// getDirtyBytes returns what the guest dirties in that much running time.
func simulatePrecopy(t *testing.T, memoryBytes float64, getDirtyBytes func(seconds float64) float64) (policy *convergence, pauseBytes, sentBytes float64) {
	return simulateReadingPrecopy(t, memoryBytes, 0, 0, getDirtyBytes)
}

// simulateReadingPrecopy adds large reads into bufferBytes, which no throttle of the vCPUs slows.
func simulateReadingPrecopy(t *testing.T, memoryBytes, bufferBytes, readBytesPerSecond float64, getDirtyBytes func(float64) float64) (policy *convergence, pauseBytes, sentBytes float64) {
	policy = newConvergence(10*time.Millisecond, uint64(memoryBytes))
	dirtyBytes := memoryBytes
	for range 1000 {
		roundBytes, seconds := dirtyBytes, dirtyBytes/testLinkBytesPerSecond+100e-6
		sentBytes += roundBytes
		readBytes := seconds * min(readBytesPerSecond, cmp.Or(float64(policy.readLimit), readBytesPerSecond))
		dirtyBytes = min(memoryBytes, getDirtyBytes(seconds*(1-policy.throttle))+min(bufferBytes, readBytes))
		policy.largeReadBytes = uint64(readBytes)
		policy.recordRound(uint64(roundBytes), uint64(dirtyBytes), time.Time{}, time.Duration(seconds*float64(time.Second)))
		if policy.shouldPause(uint64(dirtyBytes), false) {
			return policy, dirtyBytes, sentBytes
		}
	}
	require.FailNow(t, "pre-copy never ended")
	return nil, 0, 0
}

func dirtyAtRate(bytesPerSecond float64) func(float64) float64 {
	return func(seconds float64) float64 { return seconds * bytesPerSecond }
}

// dirtyInSequence repeats the last size.
func dirtyInSequence(sizes ...float64) func(float64) float64 {
	return func(float64) float64 {
		size := sizes[0]
		if len(sizes) > 1 {
			sizes = sizes[1:]
		}
		return size
	}
}

func TestConvergingGuestIsNotThrottled(t *testing.T) {
	policy, pauseBytes, sentBytes := simulatePrecopy(t, 4<<30, dirtyAtRate(500<<20))
	require.Zero(t, policy.throttle)
	require.LessOrEqual(t, pauseBytes, float64(256<<10))
	require.Less(t, sentBytes, float64(3*4<<30))
}

func TestGuestFasterThanTheLinkIsThrottledAfterOneRound(t *testing.T) {
	policy, pauseBytes, sentBytes := simulatePrecopy(t, 1<<30, dirtyAtRate(2<<30))
	require.InDelta(t, 0.8, policy.throttle, 0.001)
	require.LessOrEqual(t, pauseBytes, float64(256<<10))
	require.Less(t, sentBytes, float64(3<<30))
}

func TestSmallWorkingSetIsThrottledUntilItFits(t *testing.T) {
	policy, pauseBytes, sentBytes := simulatePrecopy(t, 16<<30, func(seconds float64) float64 { return min(64<<20, seconds*(4<<30)) })
	require.Greater(t, policy.throttle, 0.75)
	require.LessOrEqual(t, pauseBytes, testLinkBytesPerSecond*policy.budget.Seconds())
	require.Less(t, sentBytes, float64(18<<30))
}

func TestPrecopyEndsEvenIfThrottlingCannotHelp(t *testing.T) {
	policy, _, _ := simulatePrecopy(t, 1<<30, dirtyAtRate(1<<40))
	require.InDelta(t, maxThrottle, policy.throttle, 0)
}

func TestBurstIsNeitherThrottledNorSentInThePause(t *testing.T) {
	policy, pauseBytes, _ := simulatePrecopy(t, 256<<20, dirtyInSequence(1<<20, 4<<20, 8<<20, 20<<20, 30<<20, 20<<20, 4<<20, 64<<10))
	require.Zero(t, policy.throttle)
	require.EqualValues(t, 64<<10, pauseBytes)
}

func TestSteadyDirtySetWithinTheBudgetIsNotThrottled(t *testing.T) {
	policy, _, sentBytes := simulatePrecopy(t, 8<<20, dirtyInSequence(6<<20))
	require.Zero(t, policy.throttle)
	require.InDelta(t, (8+maxSteadyRounds*6)<<20, sentBytes, 0)
}

func TestMemoryDirtiedWhileWaitingDoesNotThrottle(t *testing.T) {
	policy := newConvergence(10*time.Millisecond, 100<<20)
	policy.recordRound(100<<20, 20<<20, time.Time{}, 100*time.Millisecond)
	require.False(t, policy.shouldPause(100<<20, false))
	require.Zero(t, policy.throttle)
}

func TestBarrierPauseMayUseHalfOfTheDeadline(t *testing.T) {
	policy := newConvergence(10*time.Millisecond, 100<<20)
	policy.recordRound(100<<20, 3<<20, time.Time{}, time.Second)
	require.False(t, policy.shouldPause(3<<20, false))
	require.True(t, policy.shouldPause(3<<20, true))
	require.False(t, policy.shouldPause(5<<20, true))
}

func TestOnlyWhatDirtiesTheMemoryIsSlowed(t *testing.T) {
	for name, test := range map[string]struct {
		bufferBytes, readBytesPerSecond, writeBytesPerSecond float64
		isReadLimited, isThrottled                           bool
	}{
		"reads into large buffers": {1 << 30, 3 << 30, 1 << 20, true, false},
		"reads into small buffers": {32 << 20, 3 << 30, 1 << 20, true, false},
		"slow reads":               {1 << 30, 500 << 20, 1 << 20, false, false},
		"vCPUs":                    {1 << 30, 100 << 20, 3 << 30, false, true},
		"both":                     {1 << 30, 3 << 30, 3 << 30, true, true},
	} {
		policy, pauseBytes, sentBytes := simulateReadingPrecopy(t, 4<<30, test.bufferBytes, test.readBytesPerSecond, dirtyAtRate(test.writeBytesPerSecond))
		require.Equal(t, test.isReadLimited, policy.readLimit > 0, name)
		require.Equal(t, test.isThrottled, policy.throttle > 0, name)
		require.LessOrEqual(t, pauseBytes, testLinkBytesPerSecond*policy.budget.Seconds(), name)
		require.Less(t, sentBytes, float64(7*4<<30), name)
	}
}

func TestBudgetUsesTheRateOfThePause(t *testing.T) {
	policy := newConvergence(10*time.Millisecond, 8<<30)
	policy.maxPauseBytesPerSecond = 1 << 30
	for range 2 * maxSteadyRounds {
		policy.recordRound(50<<20, 50<<20, time.Time{}, 5*time.Millisecond)
		require.False(t, policy.shouldPause(50<<20, false))
	}
}
