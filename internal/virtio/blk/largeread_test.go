package blk_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/virtio/blk/blktest"
)

const largeReadBytes = 128 << 10

// startWithHeldReads returns a disk with three held reads.
func startWithHeldReads(t *testing.T) (f *fixture, reads []*blktest.Request) {
	f = newStoppedFixture(t, blktest.GuestConfig{QueueCount: 1, QueueSize: 32, MaxDataBytes: largeReadBytes})
	f.startDevice()
	require.Zero(t, f.device.ReleaseLargeRead())
	for range 3 {
		reads = append(reads, f.submitRead(0, 0, largeReadBytes))
	}
	require.Empty(t, f.getOperations())
	require.Equal(t, 3, f.device.GetPendingCount())
	return f, reads
}

func TestHeldReadsDelayNoOtherRequestAndLeaveInOrder(t *testing.T) {
	f, reads := startWithHeldReads(t)
	f.runRequest(blktest.NewRead(0, 0, 16<<10))
	f.runRequest(blktest.NewWrite(0, 0, fillBytes(largeReadBytes, 7)))
	require.Zero(t, f.device.GetLargeReadBytes())

	require.EqualValues(t, largeReadBytes, f.device.ReleaseLargeRead())
	f.storage.Complete(f.getOperations()...)
	f.requireCompleted(reads[0])
	require.EqualValues(t, largeReadBytes, f.device.GetLargeReadBytes())

	f.device.ReleaseAllLargeReads()
	f.storage.Complete(f.getOperations()...)
	f.requireCompleted(reads[1:]...)
	f.runRequest(blktest.NewRead(0, 0, largeReadBytes))
}

func TestHeldReadsAreCarried(t *testing.T) {
	f, reads := startWithHeldReads(t)
	source := f.device
	f.migrateGuest()
	require.Zero(t, source.ReleaseLargeRead())
	source.ReleaseAllLargeReads()
	require.Len(t, f.storage.GetPending(), len(reads))
	f.storage.Complete(f.getOperations()...)
	f.requireCompleted(reads...)
}
