package precopy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testLinkBytesPerSecond = 1 << 30

// simulatePrecopy runs the policy against a 1 GiB/s link with a 100 µs round trip.
// getDirtyBytes returns what the guest dirties in that much running time.
func simulatePrecopy(t *testing.T, memoryBytes float64, getDirtyBytes func(seconds float64) float64) (policy *convergence, pauseBytes, sentBytes float64) {
	policy = newConvergence(10*time.Millisecond, uint64(memoryBytes))
	dirtyBytes := memoryBytes
	for range 1000 {
		roundBytes, seconds := dirtyBytes, dirtyBytes/testLinkBytesPerSecond+100e-6
		sentBytes += roundBytes
		dirtyBytes = min(memoryBytes, getDirtyBytes(seconds*(1-policy.throttle)))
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

// The first two sequences begin as on a link of 2 Gbit/s that another VM's writes filled.
func TestOnlyALongStallAtTheThrottleLimitRefusesAGuest(t *testing.T) {
	const mebibyte = 1 << 20
	for name, testCase := range map[string]struct {
		dirtyMebibytes []float64
		isRefused      bool
	}{
		"one slow round": {dirtyMebibytes: []float64{148, 46, 16, 6.6, 3.8, 34, 11, 4, 1, 0.1}},
		"brief stall":    {dirtyMebibytes: []float64{148, 26, 4.4, 1.1, 2.2, 2.8, 0.8, 0.1}},
		"long stall":     {dirtyMebibytes: []float64{148, 46, 16, 16, 16, 16}, isRefused: true},
		"oscillation":    {dirtyMebibytes: []float64{148, 46, 3.8, 34, 11, 3.8, 34}, isRefused: true},
	} {
		t.Run(name, func(t *testing.T) {
			policy := newConvergence(10*time.Millisecond, 256*mebibyte)
			policy.throttleLimit = 0.5
			policy.recordRound(47*mebibyte, 148*mebibyte, time.Time{}, time.Second)
			for index, size := range testCase.dirtyMebibytes {
				isLast := index == len(testCase.dirtyMebibytes)-1
				require.Equal(t, isLast && !testCase.isRefused, policy.shouldPause(uint64(size*mebibyte), false), "the pause after round %d", index)
				require.Equal(t, isLast && testCase.isRefused, policy.cannotConverge, "the refusal after round %d", index)
			}
		})
	}
}

func TestSteadyDirtySetWithinTheBudgetIsNotThrottled(t *testing.T) {
	policy, _, sentBytes := simulatePrecopy(t, 8<<20, dirtyInSequence(6<<20))
	require.Zero(t, policy.throttle)
	require.Less(t, sentBytes, float64(128<<20))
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

func TestGuestNearTheLinkRateIsThrottledInsteadOfSentOften(t *testing.T) {
	for _, share := range []float64{0.6, 0.8, 0.95, 1.2} {
		_, _, sentBytes := simulatePrecopy(t, 1<<30, dirtyAtRate(share*testLinkBytesPerSecond))
		require.Less(t, sentBytes, 2.6*(1<<30), "at %v of the link's rate", share)
	}
}

func TestForecastHoldsWhenLaterRoundsAreSlower(t *testing.T) {
	const memoryBytes = 512 << 20
	for _, dirtyShare := range []float64{0.5, 0.7, 0.9, 1.1, 1.5} {
		policy := newConvergence(10*time.Millisecond, memoryBytes)
		policy.isCollectedLate = true
		// A round leaves half of what is dirtied meanwhile, and sends the other half.
		roundBytes, leftShare, sentBytes := float64(memoryBytes), dirtyShare/2, 0.0
		for {
			sentBytes += roundBytes
			policy.recordRound(uint64(roundBytes), uint64(leftShare*roundBytes), time.Time{}, time.Duration(roundBytes/testLinkBytesPerSecond*float64(time.Second)))
			leftBytes := leftShare * roundBytes
			if policy.shouldPause(uint64(leftBytes), false) {
				break
			}
			leftShare = 1.4 * dirtyShare / 2 * (1 - policy.throttle) // Scattered pages are slower.
			roundBytes = min(memoryBytes, leftBytes/(1-leftShare))
		}
		require.Less(t, sentBytes, 2.6*memoryBytes, "at %v of the link's rate", dirtyShare)
	}
}

func TestRoundsOfAWaitingGuestBecomeRareOnlyIfItIsQuiet(t *testing.T) {
	quiet, busy := convergence{dirtyBytesPerSecond: 32 << 10}, convergence{dirtyBytesPerSecond: 4 * maxIdleBytes}
	for waitedTime, expected := range map[time.Duration]time.Duration{0: 2 * time.Second, 5 * time.Second: 5 * time.Second, time.Hour: 10 * time.Second} {
		require.Equal(t, expected, quiet.getWaitingRoundInterval(waitedTime))
		require.Equal(t, time.Second/2, busy.getWaitingRoundInterval(waitedTime))
	}
}

// Small rounds use fewer channels and are slower, so the dirty set of a fast guest oscillates around the budget.
func TestOscillatingDirtySetEndsSoonAfterTwiceTheMemory(t *testing.T) {
	const memoryBytes = 512 << 20
	sizes := []float64{220 << 20, 95 << 20, 50 << 20, 30 << 20}
	for range 100 {
		sizes = append(sizes, 10<<20, 14<<20, 9<<20, 30<<20)
	}
	_, pauseBytes, sentBytes := simulatePrecopy(t, memoryBytes, dirtyInSequence(sizes...))
	require.LessOrEqual(t, pauseBytes, float64(10<<20))
	require.Less(t, sentBytes, 2.2*memoryBytes)
}
