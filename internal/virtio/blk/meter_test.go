package blk_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/blk/blktest"
)

type manualClock struct {
	now, previousProcessEnd time.Duration
	// suspension is how long the process has not run.
	suspension time.Duration
}

func (c *manualClock) Now() time.Duration                                 { return c.now }
func (c *manualClock) GetPreviousProcessEnd() time.Duration               { return c.previousProcessEnd }
func (c *manualClock) GetSuspensionStart(now time.Duration) time.Duration { return now - c.suspension }

func newTimedFixture(t *testing.T) (f *fixture, advanceClock func(milliseconds time.Duration)) {
	clock := &manualClock{now: time.Second, previousProcessEnd: time.Second}
	f = newStoppedFixture(t, getDefaultGuestConfig())
	f.config.Clock, f.config.IntakeTimes = clock, make([]byte, blk.GetIntakeTimeBytes(f.config.QueueCount, f.config.QueueSize))
	f.createDevice()
	f.startDevice()
	return f, func(milliseconds time.Duration) { clock.now += milliseconds * time.Millisecond }
}

func TestLatencyIncludesTheTimeWithoutAProcess(t *testing.T) {
	f, advanceClock := newTimedFixture(t)
	clock := f.config.Clock.(*manualClock)
	advanceClock(5000)
	f.submitWrite(0, 0, blockBytes, 1)
	advanceClock(300)
	clock.previousProcessEnd = clock.now
	f.createDevice()
	f.submitRead(1, blockBytes, blockBytes)
	advanceClock(1000)
	f.startDevice()
	f.submitRead(1, blockBytes, blockBytes)
	f.storage.CompleteAll()
	require.Equal(t, blk.Impact{Stall: time.Second, MaxLatency: 1300 * time.Millisecond, RequestCount: 3, SlowRequestCount: 2}, f.device.TakeImpact())
	reads, writes := f.device.GetHistograms()
	require.Equal(t, time.Second, reads.Sum)
	require.Equal(t, 1300*time.Millisecond, writes.Sum)
}

func TestLatencyIncludesASuspensionOfTheProcess(t *testing.T) {
	f, advanceClock := newTimedFixture(t)
	advanceClock(5000)
	f.config.Clock.(*manualClock).suspension = time.Second
	f.submitRead(0, 0, blockBytes)
	f.submitRead(0, 0, blockBytes) // It has arrived after the previous scan.
	f.storage.CompleteAll()
	require.Equal(t, blk.Impact{Stall: time.Second, MaxLatency: time.Second, RequestCount: 2, SlowRequestCount: 1}, f.device.TakeImpact())
}

func TestLatencyIncludesABlockedIntake(t *testing.T) {
	f, advanceClock := newTimedFixture(t)
	f.device.SetIntakeBlocked(true)
	advanceClock(5000)
	f.submitRead(0, 0, blockBytes)
	advanceClock(1000)
	f.device.SetIntakeBlocked(false)
	f.storage.CompleteAll()
	require.Equal(t, blk.Impact{Stall: time.Second, MaxLatency: time.Second, RequestCount: 1, SlowRequestCount: 1}, f.device.TakeImpact())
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

func TestIntakeTimesFitTheLogOfEveryQueueSize(t *testing.T) {
	for _, queueCount := range []int{1, 3, 8} {
		for queueSize := 1; queueSize <= blk.MaxQueueSize; queueSize *= 2 {
			device, err := blk.New(blk.Config{
				SizeBytes: 1 << 20, QueueCount: queueCount, QueueSize: queueSize, Storage: blktest.NewHeldStorage(),
				Log: make([]byte, blk.GetLogBytes(queueCount, queueSize)), IntakeTimes: make([]byte, blk.GetIntakeTimeBytes(queueCount, queueSize)),
			})
			require.NoError(t, err)
			require.GreaterOrEqual(t, device.GetMaxRingSize(), queueSize)
		}
	}
}
