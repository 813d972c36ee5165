package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
)

func TestRequestsOfAHandoffPrecedeItsPostponedFences(t *testing.T) {
	const segmentCount, delay = 16, 50 * time.Millisecond
	h, config, isHeld := newHarness(t), newTestConfig(1, 1, segmentCount), false
	config.GetFenceDelay = func() time.Duration { return delay }
	config.OnHeld = func(vdisk.Epoch) { isHeld = true }
	a := h.attach(config)
	h.start(a).Submit(newWrites(1, 1))
	h.runTicks(delay - time.Millisecond)
	require.Equal(t, []int{1, 1}, []int{h.acknowledgeAll(0), h.acknowledgeAll(1)})
	require.Equal(t, []any{1, false}, []any{h.finishedCount, isHeld})

	h.runTicks(time.Millisecond)
	require.Equal(t, []int{segmentCount, segmentCount}, []int{h.acknowledgeAll(0), h.acknowledgeAll(1)})
	require.True(t, isHeld)

	h.start(a) // A rollback or a restart keeps its grant.
	require.Equal(t, segmentCount, h.acknowledgeAll(0))
}
