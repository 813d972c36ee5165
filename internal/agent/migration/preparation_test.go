package migration

import (
	"context"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/virtualtime"
)

// newGateWithIdleShare returns a gate whose first preparationBurstCount attempts have just started.
func newGateWithIdleShare(t *testing.T, idleShare float64) *preparationGate {
	bootTime := time.Now().Add(-time.Hour)
	gate := newPreparationGate(func() (time.Duration, error) {
		return time.Duration(idleShare * float64(time.Since(bootTime))), nil
	})
	for range preparationBurstCount {
		require.Zero(t, measureGateDelay(t, gate))
	}
	return gate
}

func measureGateDelay(t *testing.T, gate *preparationGate) time.Duration {
	startTime := time.Now()
	require.NoError(t, gate.waitForTurn(t.Context()))
	return time.Since(startTime)
}

func TestAttemptsStartAtARateProportionalToTheIdleTime(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		for _, idleShare := range []float64{1, 0.9, 0.5, 0.25, 0.1, 0.01, 0} {
			gate := newGateWithIdleShare(t, idleShare)
			expected := min(float64(idleTimePerPreparation)/idleShare, float64(maxPreparationInterval))
			for range 3 {
				delay := measureGateDelay(t, gate)
				require.GreaterOrEqual(t, float64(delay), 0.99*expected, "idle share %v", idleShare)
				require.LessOrEqual(t, float64(delay), min(1.5*expected, float64(maxPreparationInterval)), "idle share %v", idleShare)
			}
		}
	})
}

func TestIntervalWithoutAttemptsSavesABoundedNumberOfTurns(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		for idleShare, turnInterval := range map[float64]time.Duration{1: idleTimePerPreparation, 0: maxPreparationInterval} {
			for _, intervalCount := range []int{1, 2, preparationBurstCount, 1000} {
				gate := newGateWithIdleShare(t, idleShare)
				time.Sleep(time.Duration(intervalCount) * turnInterval)
				for range min(intervalCount, preparationBurstCount) {
					require.Zero(t, measureGateDelay(t, gate), "idle share %v, %d intervals", idleShare, intervalCount)
				}
				require.Equal(t, turnInterval, measureGateDelay(t, gate), "idle share %v, %d intervals", idleShare, intervalCount)
			}
		}
	})
}

func TestUnreadableIdleTimeDelaysNoAttempt(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		gate := newPreparationGate(func() (time.Duration, error) { return 0, fs.ErrPermission })
		require.Zero(t, measureGateDelay(t, gate)+measureGateDelay(t, gate))
	})
}

func TestAttemptsWithAndWithoutABarrierWaitForIdleTime(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		endpoint := NewEndpoint(Config{Transport: transport.New(nil, nil)})
		endpoint.preparations = newGateWithIdleShare(t, 0)
		for _, hasBarrier := range []bool{false, true} {
			ctx, cancel := context.WithTimeout(t.Context(), maxPreparationInterval/4)
			_, err := endpoint.Dial(ctx, &nodepb.StartAttempt{Options: &apiv1.HandoffOptions{WaitForBarrier: hasBarrier}})
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		require.Equal(t, maxPreparationInterval/2, measureGateDelay(t, endpoint.preparations), "a cancelled attempt takes no turn")
	})
}
