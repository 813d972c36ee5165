package blk_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/blk/blktest"
)

func newTimedFixture(t *testing.T) (f *fixture, advanceClock func(milliseconds time.Duration)) {
	now := time.Unix(1, 0)
	f = newStoppedFixture(t, getDefaultGuestConfig())
	f.config.GetTime = func() time.Time { return now }
	f.createDevice()
	f.startDevice()
	return f, func(milliseconds time.Duration) { now = now.Add(milliseconds * time.Millisecond) }
}

func TestStallExcludesIdleTimeAndIncludesARollback(t *testing.T) {
	f, advanceClock := newTimedFixture(t)
	advanceClock(5000)
	f.submitWrite(0, 0, blockBytes, 1)
	advanceClock(100)
	f.submitRequest(blktest.NewRead(1, 0, 0)) // It needs no storage, so it ends no stall.
	f.submitRead(1, blockBytes, blockBytes)
	f.device.Suspend()
	advanceClock(150)
	f.startDevice()
	f.storage.CompleteAll()
	advanceClock(5000)
	require.Equal(t, blk.Impact{Stall: 250 * time.Millisecond, MaxLatency: 250 * time.Millisecond, RequestCount: 2, SlowRequestCount: 1}, f.device.TakeImpact())

	reads, writes := f.device.GetHistograms()
	slowBucket := slices.Index(blk.LatencyBounds[:], blk.SlowRequestLatency) + 1
	require.EqualValues(t, 1, reads.Counts[slowBucket-1])
	require.EqualValues(t, 1, writes.Counts[slowBucket])

	f.submitRead(0, 0, blockBytes)
	advanceClock(201)
	require.Equal(t, blk.Impact{Stall: 201 * time.Millisecond, MaxLatency: 201 * time.Millisecond, RequestCount: 1, SlowRequestCount: 1}, f.device.TakeImpact())
}

func TestCarriedRequestsKeepTheirAgesOnAnotherClock(t *testing.T) {
	f, advanceClock := newTimedFixture(t)
	f.submitWrite(1, 0, blockBytes, 1)
	advanceClock(120)
	f.submitRead(0, blockBytes, blockBytes)
	advanceClock(10)
	source := f.device
	start := f.moveToNewHost()
	timing := source.ExportTiming()
	advanceClock(60000)
	f.device.ImportTiming(timing, 5*time.Millisecond)
	require.NoError(t, f.device.Start(start))
	require.True(t, f.device.IsReplaying())
	advanceClock(100)
	f.storage.CompleteAll()
	require.Equal(t, blk.Impact{Stall: 235 * time.Millisecond, MaxLatency: 235 * time.Millisecond, RequestCount: 2, SlowRequestCount: 1}, f.device.TakeImpact())
}
