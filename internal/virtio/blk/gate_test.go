package blk_test

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/blk/blktest"
	"drainless/internal/virtio/guestmem"
)

func TestNothingTouchesGuestMemoryAfterSuspend(t *testing.T) {
	f := newFixture(t)
	f.runRequest(blktest.NewWrite(0, 0, fillBytes(4*blockBytes, 1)))
	requests := []*blktest.Request{
		f.submitRead(0, 0, blockBytes), // Its data arrives before the suspend.
		f.submitWrite(1, 0, blockBytes, 2),
		f.submitRead(0, blockBytes, blockBytes),
		f.submitWrite(1, 2*blockBytes, sectorBytes, 3), // Its payload is not yet copied.
	}
	f.storage.Complete(f.getOperations()[0])
	f.device.Suspend()
	require.True(t, f.getSession().IsStopped())
	memory, log := slices.Clone(f.guest.Bytes), slices.Clone(f.config.Log)
	clear(f.interruptCounts)

	f.storage.CompleteAll()
	f.device.KickAll()
	require.True(t, bytes.Equal(memory, f.guest.Bytes))
	require.Equal(t, log, f.config.Log)
	require.Equal(t, []int{0, 0}, f.interruptCounts)

	f.startDevice()
	f.storage.CompleteAll()
	f.requireCompleted(requests...)
}

func TestSuspendDoesNotWaitForABlockedSubmit(t *testing.T) {
	f := newStoppedFixture(t, getDefaultGuestConfig())
	entered, released := make(chan struct{}), make(chan struct{})
	f.config.Storage = observedStorage{Storage: f.storage, onSubmit: func() { close(entered); <-released }}
	f.createDevice()
	f.startDevice()
	_, err := f.guest.Submit(blktest.NewWrite(0, 0, fillBytes(blockBytes, 1)))
	require.NoError(t, err)
	var group sync.WaitGroup
	group.Go(f.device.KickAll)
	<-entered
	f.device.Suspend()
	require.Equal(t, 1, f.device.GetPendingCount())
	close(released)
	group.Wait()
}

func TestScheduledReplayRunsInBatchesAndEndsAtSuspend(t *testing.T) {
	const requestBytes = 256 << 10
	f := newStoppedFixture(t, blktest.GuestConfig{QueueCount: 1, QueueSize: 16, MaxDataBytes: requestBytes})
	f.startDevice()
	for index := range uint64(16) {
		f.submitWrite(0, index*requestBytes, requestBytes, 1)
	}
	var tasks []func()
	f.schedule = func(task func()) { tasks = append(tasks, task) }
	f.migrateGuest()
	require.Empty(t, f.getOperations(), "Start copies no payload")

	tasks[0]()
	require.Len(t, f.getOperations(), 2)
	f.device.Suspend()
	tasks[1]()
	require.Len(t, tasks, 2)
	require.False(t, f.getSession().IsReplayEnded())
	require.Equal(t, 16, f.device.GetPendingCount())
}

// The race detector reports any access to guest memory that Suspend does not order.
func TestSuspendDuringConcurrentCopies(t *testing.T) {
	const requestBytes = 64 << 10
	f := newStoppedFixture(t, blktest.GuestConfig{QueueCount: 2, QueueSize: 16, MaxDataBytes: requestBytes, Features: blk.Features})
	f.schedule = func(task func()) { go task() }
	f.storage.Release()
	pendingCount := 0
	for round := range 30 {
		for queue := range 2 {
			for index := uint64(0); f.guest.HasFreeSlot(queue); index++ {
				if pendingCount++; index%2 == 0 {
					f.submitWrite(queue, index*requestBytes, requestBytes, byte(round))
				} else {
					f.submitRead(queue, index*requestBytes, requestBytes)
				}
			}
		}
		f.startDevice()
		for range round * 400 {
			f.device.GetPendingCount()
		}
		f.device.Suspend()
		memory := slices.Clone(f.guest.Bytes)
		require.Eventually(t, func() bool { return len(f.storage.GetPending()) == 0 }, time.Minute, time.Millisecond)
		require.True(t, bytes.Equal(memory, f.guest.Bytes))
		completed, err := f.guest.Reap()
		require.NoError(t, err)
		pendingCount -= len(completed)
	}
	f.schedule = nil
	f.startDevice()
	drained := make(chan struct{})
	f.device.Drain(func() { close(drained) })
	<-drained
	completed, err := f.guest.Reap()
	require.NoError(t, err)
	require.Len(t, completed, pendingCount)
}

func TestPayloadIsCopiedOncePerAttempt(t *testing.T) {
	f := newFixture(t)
	write := f.submitWrite(0, 0, blockBytes, 1)
	f.guest.OverwriteData(write, fillBytes(blockBytes, 2))
	f.storage.Apply(f.getOperations()[0])
	require.Equal(t, fillBytes(blockBytes, 1), f.storage.ReadBytes(0, blockBytes))

	f.migrateGuest()
	f.guest.OverwriteData(write, fillBytes(blockBytes, 3))
	f.storage.CompleteAll()
	require.Equal(t, fillBytes(blockBytes, 2), f.storage.ReadBytes(0, blockBytes))
}

func TestEveryWriteToGuestMemoryIsInTheDirtyLog(t *testing.T) {
	const readBytes = 300<<10 + sectorBytes
	f := newStoppedFixture(t, blktest.GuestConfig{QueueCount: 1, QueueSize: 4, MaxDataBytes: readBytes, Features: blk.Features})
	f.startDevice()
	f.runRequest(blktest.NewWrite(0, sectorBytes, fillBytes(readBytes, 1)))
	f.device.Suspend()
	f.submitRequest(&blktest.Request{Sector: 1, ReadBytes: readBytes, Boundaries: []int{5000, 270_000}})
	f.submitWrite(0, 1<<20, readBytes, 2)
	dirtyLog, err := guestmem.WrapDirtyLog(make([]byte, guestmem.GetDirtyLogBytes(uint64(len(f.guest.Bytes)))))
	require.NoError(t, err)
	config := f.getStartConfig()
	config.Memory, err = f.guest.Memory.WithDirtyLog(dirtyLog)
	require.NoError(t, err)
	copied := slices.Clone(f.guest.Bytes)

	require.NoError(t, f.device.Start(config))
	f.storage.CompleteAll()
	require.False(t, bytes.Equal(copied, f.guest.Bytes))
	for _, page := range dirtyLog.CollectPages(nil) {
		offset := int(page) * guestmem.PageBytes
		copy(copied[offset:min(offset+guestmem.PageBytes, len(copied))], f.guest.Bytes[offset:])
	}
	require.True(t, bytes.Equal(copied, f.guest.Bytes))
}

func TestInterruptsFollowTheDriversSuppression(t *testing.T) {
	for _, features := range []uint64{0, blk.Features} {
		guestConfig := getDefaultGuestConfig()
		guestConfig.Features = features
		f := newStoppedFixture(t, guestConfig)
		f.startDevice()
		clear(f.interruptCounts)
		first, second := f.submitRead(1, 0, blockBytes), f.submitRead(1, 0, blockBytes)
		f.storage.CompleteAll()
		require.Equal(t, []int{0, 1}, f.interruptCounts, "one interrupt for a batch")
		f.requireCompleted(first, second)

		f.guest.Drivers[1].DisableInterrupts()
		f.runRequest(blktest.NewRead(1, 0, blockBytes))
		require.Equal(t, []int{0, 1}, f.interruptCounts)
	}
}
