package blk_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/blk/blktest"
	"drainless/internal/virtio/virtioblk"
	"drainless/internal/virtio/virtqueue"
)

func TestLargeRequestsAreSplitAndKeepTheirOrder(t *testing.T) {
	const requestBytes, overlapOffset = 37<<20 + 1024, 33 << 20
	f := newStoppedFixture(t, blktest.GuestConfig{QueueCount: 1, QueueSize: 2, MaxDataBytes: requestBytes})
	f.startDevice()
	f.runRequest(blktest.NewWrite(0, 0, fillBytes(blockBytes, 1)))
	f.runRequest(blktest.NewWrite(0, 37<<20, fillBytes(blockBytes, 2)))
	data := make([]byte, requestBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	large, small := f.submitRequest(blktest.NewWrite(0, 512, data)), f.submitWrite(0, overlapOffset, blockBytes, 3)
	f.storage.Complete(f.getOperations()...)
	require.Len(t, f.getOperations(), 4, "the operations of the first window")
	f.storage.Complete(f.getOperations()...)
	f.migrateGuest()
	require.False(t, f.getSession().IsReplayEnded())
	f.storage.CompleteAll()
	f.requireCompleted(large, small)
	require.True(t, f.getSession().IsReplayEnded())

	expected := slices.Concat(fillBytes(512, 1), data, fillBytes(512, 2))
	copy(expected[overlapOffset:], small.Data)
	require.True(t, bytes.Equal(expected, f.storage.ReadBytes(0, uint64(len(expected)))))
	read := f.runRequest(blktest.NewRead(0, 1024, requestBytes))
	require.EqualValues(t, requestBytes+1, read.WrittenBytes)
	require.True(t, bytes.Equal(expected[1024:], read.ReadData))
}

func TestFailedWindowReleasesLaterWrites(t *testing.T) {
	f := newStoppedFixture(t, getDefaultGuestConfig())
	f.config.MaxDispatchedBytes = blockBytes
	f.createDevice()
	f.startDevice()
	large, small := f.submitWrite(0, 0, 3*blockBytes, 1), f.submitWrite(1, 2*blockBytes, blockBytes, 2)
	f.storage.Fail(f.getOperations()[0], errors.New("data loss"))
	f.storage.CompleteAll()
	f.requireCompleted(large, small)
	require.Equal(t, []virtioblk.Status{virtioblk.StatusIOError, virtioblk.StatusOK}, []virtioblk.Status{large.Status, small.Status})
}

func TestRingMayExceedTheConfiguredSizeIfTheLogFitsIt(t *testing.T) {
	f := newStoppedFixture(t, blktest.GuestConfig{QueueCount: 1, QueueSize: 8, MaxDataBytes: blockBytes})
	small := f.device
	f.config.Log = make([]byte, blk.GetLogBytes(1, blk.MaxQueueSize))
	f.createDevice()
	f.startDevice()
	f.submitWrite(0, 0, blockBytes, 1)
	require.NoError(t, small.ImportLog(f.device.ExportLog()))
	require.NoError(t, f.device.ImportLog(small.ExportLog()))

	f.device.Reset()
	f.bootGuest(blktest.GuestConfig{QueueCount: 1, QueueSize: blk.MaxQueueSize, MaxDataBytes: blockBytes})
	f.startDevice()
	var requests []*blktest.Request
	for range blk.MaxQueueSize {
		requests = append(requests, f.submitRead(0, 0, blockBytes))
	}
	exported := f.device.ExportLog()
	require.ErrorContains(t, small.ImportLog(exported), "of size 1024")
	require.NoError(t, f.device.ImportLog(exported))
	f.startDevice()
	f.storage.CompleteAll()
	f.requireCompleted(requests...)
}

func TestPendingRequestsAreBoundedAndQueuesTakeTurns(t *testing.T) {
	const queueCount, queueSize = 8, 1024
	f := newStoppedFixture(t, blktest.GuestConfig{QueueCount: queueCount, QueueSize: queueSize, MaxDataBytes: 512, Features: blk.Features})
	f.startDevice()
	var requests []*blktest.Request
	for index := range queueCount * queueSize {
		requests = append(requests, f.submitRead(index/queueSize, 0, 512))
	}
	require.Equal(t, 4096, f.device.GetPendingCount())
	f.storage.Complete(f.getOperations()[:256]...)
	require.Equal(t, 4096, f.device.GetPendingCount())
	f.device.Suspend()
	require.EqualValues(t, 256/4, f.device.GetBase(queueCount-1))
	f.migrateGuest()
	f.storage.CompleteAll()
	f.requireCompleted(requests...)
}

func TestPendingBuffersAreBounded(t *testing.T) {
	const queueCount, queueSize = 2, 1024
	f := newStoppedFixture(t, blktest.GuestConfig{QueueCount: queueCount, QueueSize: queueSize})
	// All requests share one table. Zeroed memory is the header of a read.
	tableAddress := uint64(len(f.guest.Bytes)) - virtqueue.MaxChainDescriptors*virtqueue.DescriptorBytes
	header := []virtqueue.Segment{{Address: tableAddress - 4096, Length: virtioblk.HeaderBytes}}
	buffers := slices.Repeat([]virtqueue.Segment{{Address: tableAddress - 512, Length: 1}}, virtqueue.MaxChainDescriptors-1)
	buffers[0].Length = 3
	for _, driver := range f.guest.Drivers {
		for head := range uint16(queueSize) {
			require.NoError(t, driver.AddIndirect(head, tableAddress, header, buffers))
		}
		driver.Publish()
	}
	f.startDevice()
	require.Equal(t, 256, f.device.GetPendingCount())
	f.storage.CompleteAll()
	for _, driver := range f.guest.Drivers {
		require.EqualValues(t, queueSize, driver.GetUsedIndex())
	}
}

func TestDiscardsInStorageAreBounded(t *testing.T) {
	f := newStoppedFixture(t, blktest.GuestConfig{QueueCount: 1, QueueSize: 1024, MaxDataBytes: 16})
	f.startDevice()
	for index := range uint64(1024) {
		f.submitRequest(blktest.NewZero(0, virtioblk.TypeDiscard, index%4<<30, 1<<30, 0))
	}
	require.Len(t, f.getOperations(), 40)
}

func TestRepeatedFailuresAreReportedAtPowersOfTwo(t *testing.T) {
	f := newFixture(t)
	f.guest.Drivers[0].AddHead(8)
	f.guest.Drivers[0].Publish()
	for range 1024 {
		f.startDevice()
	}
	require.Len(t, f.failures, 15)
	require.ErrorContains(t, f.failures[14], "failure 1024: queue 0 is malformed")
}

func TestRestartWithRecoveryRepeatsAWaitingReplayAndLaterWritesInOrder(t *testing.T) {
	for _, readError := range []error{nil, errors.New("data loss")} {
		f := newFixture(t)
		partial := f.submitWrite(0, 0, sectorBytes, 1)
		f.migrateGuest()
		refused, accepted := f.submitWrite(0, blockBytes, blockBytes, 2), f.submitWrite(0, blockBytes, blockBytes, 3)
		f.storage.Complete(f.getOperations()[2])
		previous := f.getSession()
		require.NoError(t, f.device.RestartWithRecovery())
		require.True(t, previous.IsStopped())
		require.Equal(t, vdisk.StartRecovery, f.getSession().Mode)
		if readError != nil {
			f.storage.Fail(f.getOperations()[0], readError)
		}
		f.storage.Complete(f.getOperations()[0])
		f.storage.CompleteAll()
		completed, err := f.guest.Reap()
		require.NoError(t, err)
		require.ElementsMatch(t, []*blktest.Request{partial, refused, accepted}, completed)
		require.Equal(t, fillBytes(blockBytes, 3), f.storage.ReadBytes(blockBytes, blockBytes))
		require.True(t, f.getSession().IsReplayEnded())

		f.device.Suspend()
		require.NoError(t, f.device.RestartWithRecovery())
		require.True(t, f.getSession().IsStopped(), "a stopped device has started a session")
	}
}
