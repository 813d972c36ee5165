package precopy

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/virtualtime"
	"drainless/internal/vmm"
)

// scanBytesPerSecond is the rate at which a round covers zero pages.
const scanBytesPerSecond = 800 << 20

// sparseGuest has almost no data at first, and cannot be throttled. getDirtySet describes each later round.
type sparseGuest struct {
	selfPausingGuest
	getDirtySet    func(roundCount int) (dataBytes, zeroBytes uint64)
	totalZeroBytes uint64
}

func (g *sparseGuest) SendRound(ctx context.Context) error {
	if g.IsPaused() {
		return nil
	}
	time.Sleep(time.Duration(g.zeroBytes) * time.Second / scanBytesPerSecond)
	g.totalZeroBytes += g.zeroBytes
	err := g.selfPausingGuest.SendRound(ctx)
	g.dirtyBytes, g.zeroBytes = g.getDirtySet(g.roundCount)
	return err
}

func (g *sparseGuest) GetZeroBytes() uint64 { return g.totalZeroBytes }

func TestZeroPagesCountTowardsTheBudgetByTheirTime(t *testing.T) {
	const memoryBytes = 1 << 30
	for name, test := range map[string]struct {
		getDirtySet func(roundCount int) (dataBytes, zeroBytes uint64)
		expected    error
	}{
		"zero pages":             {func(int) (uint64, uint64) { return 4 << 10, 16 << 20 }, nil},
		"zero pages beside data": {func(int) (uint64, uint64) { return 1 << 20, 16 << 20 }, nil},
		"too many zero pages":    {func(int) (uint64, uint64) { return 4 << 10, 256 << 20 }, vmm.ErrCannotConverge},
		"too much data":          {func(int) (uint64, uint64) { return 16 << 20, 0 }, vmm.ErrCannotConverge},
		"data in every other round": {func(roundCount int) (uint64, uint64) {
			return uint64(roundCount%2) * 16 << 20, uint64(1-roundCount%2) * 16 << 20
		}, vmm.ErrCannotConverge},
	} {
		guest := &sparseGuest{getDirtySet: test.getDirtySet}
		guest.isUndercounted, guest.dirtyBytes, guest.zeroBytes, guest.thresholdBytes = func(int) bool { return false }, 2<<20, memoryBytes, 256<<10
		virtualtime.RunTest(t, func(t *testing.T) {
			require.ErrorIs(t, NewCopier(guest, guest, memoryBytes, selfPauseBudget).CopyUntilPaused(t.Context(), guest), test.expected, name)
		})
	}
}

func TestUndercountedRoundDoesNotPutManyZeroPagesInThePause(t *testing.T) {
	const memoryBytes, zeroSetBytes = 1 << 30, 256 << 20
	guest := &sparseGuest{}
	guest.getDirtySet = func(int) (uint64, uint64) { return 4 << 10, uint64(zeroSetBytes * (1 - guest.throttle)) }
	guest.isUndercounted = func(roundCount int) bool { return roundCount == 1 }
	guest.maxThrottle, guest.dirtyBytes, guest.zeroBytes, guest.thresholdBytes = maxThrottle, 2<<20, memoryBytes, 256<<10
	virtualtime.RunTest(t, func(t *testing.T) {
		require.NoError(t, NewCopier(guest, guest, memoryBytes, selfPauseBudget).CopyUntilPaused(t.Context(), guest))
	})
	require.LessOrEqual(t, float64(guest.zeroBytes), scanBytesPerSecond*selfPauseBudget.Seconds())
}
