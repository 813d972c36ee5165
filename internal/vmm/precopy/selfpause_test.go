package precopy

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/virtualtime"
)

const (
	linkBytesPerSecond, hotSetBytes = 60 << 20, 7 << 20
	selfPauseBudget                 = 40 * time.Millisecond
)

// selfPausingGuest dirties its hot set in each round, as far as its throttle permits. Its VMM compares the exact size with the threshold.
type selfPausingGuest struct {
	readingGuest
	// isUndercounted selects the rounds after which the VMM reports no dirty memory.
	isUndercounted             func(roundCount int) bool
	minDirtyBytes              uint64
	roundCount                 int
	throttle                   float64
	dirtyBytes, thresholdBytes uint64
	// zeroBytes are dirty in each round too. They count towards the estimate and the threshold, and are not sent.
	zeroBytes uint64
}

func (g *selfPausingGuest) SendRound(context.Context) error {
	time.Sleep(time.Duration(g.dirtyBytes) * time.Second / linkBytesPerSecond)
	g.sentBytes += g.dirtyBytes
	g.dirtyBytes = max(g.minDirtyBytes, uint64(hotSetBytes*(1-g.throttle)))
	if g.roundCount++; g.roundCount > 1000 {
		return errors.New("the guest has not paused after 1000 rounds")
	}
	return nil
}

func (g *selfPausingGuest) GetRemainingBytes() uint64 {
	if g.IsPaused() || g.isUndercounted(g.roundCount) {
		return 0
	}
	return g.dirtyBytes + g.zeroBytes
}

func (g *selfPausingGuest) SetThrottle(_ context.Context, fraction float64) error {
	g.throttle = fraction
	return nil
}

func (*selfPausingGuest) GetZeroBytes() uint64 { return 0 }

func (g *selfPausingGuest) IsPaused() bool { return g.dirtyBytes+g.zeroBytes <= g.thresholdBytes }

func (g *selfPausingGuest) RaisePauseThreshold(_ context.Context, maxBytes uint64) error {
	g.thresholdBytes = min(max(2*g.thresholdBytes, g.GetRemainingBytes()), maxBytes)
	return nil
}

func copyUntilPaused(t *testing.T, guest *selfPausingGuest) {
	const memoryBytes = 512 << 20
	guest.maxThrottle, guest.dirtyBytes, guest.thresholdBytes = maxThrottle, memoryBytes, 256<<10
	virtualtime.RunTest(t, func(t *testing.T) {
		require.NoError(t, NewCopier(guest, guest, memoryBytes, selfPauseBudget).CopyUntilPaused(t.Context(), guest))
	})
}

func TestUndercountedRoundDoesNotPutTheHotSetInThePause(t *testing.T) {
	for name, isUndercounted := range map[string]func(int) bool{
		"never":       func(int) bool { return false },
		"once":        func(roundCount int) bool { return roundCount == 2 },
		"every other": func(roundCount int) bool { return roundCount%2 == 1 },
		"always":      func(int) bool { return true },
	} {
		guest := &selfPausingGuest{isUndercounted: isUndercounted}
		copyUntilPaused(t, guest)
		require.LessOrEqual(t, float64(guest.dirtyBytes), linkBytesPerSecond*selfPauseBudget.Seconds(), name)
	}
}

func TestGuestThatNoThrottleSlowsIsPausedInTheEnd(t *testing.T) {
	guest := &selfPausingGuest{isUndercounted: func(int) bool { return false }, minDirtyBytes: hotSetBytes}
	copyUntilPaused(t, guest)
	require.InDelta(t, maxThrottle, guest.throttle, 1e-9)
}

func TestGuestWhoseZeroPagesExceedTheBudgetIsPaused(t *testing.T) {
	guest := &selfPausingGuest{isUndercounted: func(int) bool { return true }, zeroBytes: hotSetBytes}
	copyUntilPaused(t, guest)
	require.LessOrEqual(t, float64(guest.dirtyBytes), linkBytesPerSecond*selfPauseBudget.Seconds())
}

func TestZeroPagesDoNotThrottleAnAcceptedGuest(t *testing.T) {
	// With that throttle the guest dirties a tenth of its hot set, and any call of SetThrottle replaces it.
	const initialThrottle = 0.9
	guest := &selfPausingGuest{isUndercounted: func(roundCount int) bool { return roundCount == 1 }, zeroBytes: hotSetBytes, throttle: initialThrottle}
	copyUntilPaused(t, guest)
	require.InDelta(t, initialThrottle, guest.throttle, 1e-9)
}
