package blk_test

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/blk/blktest"
	"drainless/internal/virtio/guestmem"
	"drainless/internal/virtio/virtioblk"
	"drainless/internal/virtio/virtqueue"
)

func TestSectorsAre512Bytes(t *testing.T) {
	f := newFixture(t)
	write := f.runRequest(&blktest.Request{Type: virtioblk.TypeWrite, Sector: 24, Data: fillBytes(blockBytes, 1)})
	require.Equal(t, virtioblk.StatusOK, write.Status)
	require.EqualValues(t, 1, write.WrittenBytes)
	require.Equal(t, write.Data, f.storage.ReadBytes(24*512, blockBytes))

	read := f.runRequest(&blktest.Request{Type: virtioblk.TypeRead, Sector: 23, ReadBytes: 1024})
	require.Equal(t, slices.Concat(fillBytes(512, 0), fillBytes(512, 1)), read.ReadData)
	require.EqualValues(t, 1025, read.WrittenBytes)
	require.EqualValues(t, diskBytes/512, f.device.GetConfigSpace().CapacitySectors)
}

func TestGetIDAndFlushNeedNoStorage(t *testing.T) {
	f := newFixture(t)
	getID := f.submitRequest(&blktest.Request{Type: virtioblk.TypeGetID, ReadBytes: virtioblk.SerialBytes, Boundaries: []int{3, 21}})
	shortGetID := f.submitRequest(&blktest.Request{Type: virtioblk.TypeGetID, ReadBytes: 4})
	flush := f.submitRequest(&blktest.Request{Type: virtioblk.TypeFlush})
	f.requireCompleted(getID, shortGetID, flush)
	require.Equal(t, testSerial+string(make([]byte, virtioblk.SerialBytes-len(testSerial))), string(getID.ReadData))
	require.Equal(t, testSerial[:4], string(shortGetID.ReadData))
	require.Equal(t, virtioblk.StatusOK, flush.Status)

	// An instant request leaves no mark for a later start to replay.
	f.createDevice()
	require.Zero(t, f.device.GetPendingCount())
	f.startDevice()
	f.requireCompleted()
}

func TestStatusOfRequestsThatNeverReachStorage(t *testing.T) {
	twoRanges := blktest.NewZero(0, virtioblk.TypeDiscard, 0, blockBytes, 0)
	twoRanges.Data = slices.Repeat(twoRanges.Data, 2)
	guestConfig := blktest.GuestConfig{QueueCount: 1, QueueSize: 1, MaxDataBytes: vdisk.MaxDataBlocks * blockBytes}
	for name, test := range map[string]struct {
		request  *blktest.Request
		expected virtioblk.Status
	}{
		"read beyond the end":  {blktest.NewRead(0, diskBytes-512, 1024), virtioblk.StatusIOError},
		"sector overflow":      {&blktest.Request{Sector: math.MaxUint64/512 + 1, ReadBytes: 512}, virtioblk.StatusIOError},
		"partial sector":       {blktest.NewWrite(0, 0, make([]byte, 100)), virtioblk.StatusIOError},
		"empty read":           {blktest.NewRead(0, 0, 0), virtioblk.StatusOK},
		"unknown type":         {&blktest.Request{Type: 99}, virtioblk.StatusUnsupported},
		"discard with unmap":   {blktest.NewZero(0, virtioblk.TypeDiscard, 0, 512, virtioblk.FlagUnmap), virtioblk.StatusUnsupported},
		"unknown flag":         {blktest.NewZero(0, virtioblk.TypeWriteZeroes, 0, 512, 2), virtioblk.StatusUnsupported},
		"two ranges":           {twoRanges, virtioblk.StatusUnsupported},
		"no range":             {&blktest.Request{Type: virtioblk.TypeDiscard}, virtioblk.StatusIOError},
		"range over the limit": {blktest.NewZero(0, virtioblk.TypeDiscard, 0, vdisk.MaxZeroBlocks*blockBytes+512, 0), virtioblk.StatusIOError},
		"range beyond the end": {blktest.NewZero(0, virtioblk.TypeDiscard, diskBytes, 512, 0), virtioblk.StatusIOError},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStoppedFixture(t, guestConfig)
			f.startDevice()
			f.requireCompleted(f.submitRequest(test.request))
			require.Equal(t, test.expected, test.request.Status)
			require.Empty(t, f.storage.GetPending())
			require.Empty(t, f.failures)
		})
	}
}

func TestLargestAdvertisedRequestsAreValidAtAnyAlignment(t *testing.T) {
	limits := newStoppedFixture(t, blktest.GuestConfig{QueueCount: 1, QueueSize: 1024}).device.GetConfigSpace()
	maxBytes := int(limits.MaxSegmentBytes * limits.MaxSegmentCount)
	f := newStoppedFixture(t, blktest.GuestConfig{QueueCount: 1, QueueSize: 1, MaxDataBytes: maxBytes})
	f.startDevice()
	write := f.runRequest(blktest.NewWrite(0, 512, fillBytes(maxBytes, 7)))
	require.Equal(t, virtioblk.StatusOK, write.Status)
	require.True(t, slices.Equal(write.Data, f.runRequest(blktest.NewRead(0, 512, maxBytes)).ReadData))

	zero := f.runRequest(blktest.NewZero(0, virtioblk.TypeWriteZeroes, 1024, uint64(limits.MaxWriteZeroesSectors)*512, virtioblk.FlagUnmap))
	require.Equal(t, virtioblk.StatusOK, zero.Status)
	require.Equal(t, slices.Concat(fillBytes(512, 7), fillBytes(2*blockBytes, 0)), f.storage.ReadBytes(512, 512+2*blockBytes))
}

func TestRequestStaysPendingUntilStorageAnswers(t *testing.T) {
	f := newFixture(t)
	write := f.submitWrite(0, 0, blockBytes, 1)
	for _, restartDevice := range startKinds {
		restartDevice(f)
		f.requireCompleted()
		require.Equal(t, 1, f.device.GetPendingCount())
	}
	f.storage.CompleteAll()
	f.requireCompleted(write)
	require.Equal(t, virtioblk.StatusOK, write.Status)
}

func TestReportedDataLossIsAnIOError(t *testing.T) {
	f := newFixture(t)
	read, partialWrite := f.submitRead(0, 0, blockBytes), f.submitWrite(0, 512, 512, 1)
	wholeWrite := f.submitWrite(1, 0, blockBytes, 2)
	for _, operation := range f.getOperations() {
		f.storage.Fail(operation, errors.New("data loss"))
	}
	f.storage.CompleteAll()
	f.requireCompleted(read, partialWrite, wholeWrite)
	require.Equal(t, virtioblk.StatusIOError, read.Status)
	require.Equal(t, virtioblk.StatusIOError, partialWrite.Status)
	require.Equal(t, virtioblk.StatusOK, wholeWrite.Status)
	require.Equal(t, wholeWrite.Data, f.storage.ReadBytes(0, blockBytes))
}

func TestDispatchedBytesAreBounded(t *testing.T) {
	f := newStoppedFixture(t, getDefaultGuestConfig())
	f.config.MaxDispatchedBytes = 2 * blockBytes
	f.createDevice()
	f.startDevice()
	requests := []*blktest.Request{f.submitRead(0, 0, blockBytes), f.submitRead(0, 0, blockBytes), f.submitWrite(1, 0, 3*blockBytes, 1)}
	require.Len(t, f.getOperations(), 2)
	require.Equal(t, 3, f.device.GetPendingCount())

	// The reads wait for the write, so they must not keep it from being dispatched.
	f.storage.Complete(f.getOperations()...)
	f.requireCompleted()
	f.storage.CompleteAll()
	f.requireCompleted(requests...)
}

func TestDefaultBoundKeepsAFullDiskOfLargeRequestsInFlight(t *testing.T) {
	const requestBytes = 128 << 10
	f := newStoppedFixture(t, blktest.GuestConfig{QueueCount: 8, QueueSize: 128, MaxDataBytes: requestBytes})
	f.startDevice()
	for index := range 1024 {
		f.submitRead(index%8, 512, requestBytes)
	}
	require.Len(t, f.getOperations(), 1024)
}

func TestMalformedRingStopsOnlyThatDevice(t *testing.T) {
	addDescriptor := func(descriptor virtqueue.Descriptor) func(*virtqueue.Driver) {
		return func(driver *virtqueue.Driver) {
			driver.SetDescriptor(5, descriptor)
			driver.AddHead(5)
		}
	}
	for expected, corruptRing := range map[string]func(*virtqueue.Driver){
		"head 0 is already in flight":     func(driver *virtqueue.Driver) { driver.AddHead(0) },
		"head 8 is not below":             func(driver *virtqueue.Driver) { driver.AddHead(8) },
		"cannot hold a header and a stat": addDescriptor(virtqueue.Descriptor{Length: 16}),
		"outside guest memory":            addDescriptor(virtqueue.Descriptor{Address: 1 << 40, Length: 16}),
		"has a loop":                      addDescriptor(virtqueue.Descriptor{Flags: virtqueue.FlagNext, Next: 5}),
		"more than the queue size": func(driver *virtqueue.Driver) {
			for range 9 {
				driver.AddHead(1)
			}
		},
	} {
		t.Run(expected, func(t *testing.T) {
			f, other := newFixture(t), newFixture(t)
			f.submitRead(0, 0, blockBytes)
			isDrained := false
			f.device.Drain(func() { isDrained = true })
			corruptRing(f.guest.Drivers[0])
			f.guest.Drivers[0].Publish()
			f.device.Kick(0)
			f.device.Kick(0)

			require.Len(t, f.failures, 1)
			require.ErrorContains(t, f.failures[0], expected)
			require.True(t, f.getSession().IsStopped())
			require.True(t, isDrained)
			require.EqualValues(t, 1, f.device.GetBase(0))
			f.storage.CompleteAll()
			f.requireCompleted()
			other.runRequest(blktest.NewRead(0, 0, blockBytes))

			f.device.Reset()
			f.bootGuest(getDefaultGuestConfig())
			f.startDevice()
			f.runRequest(blktest.NewRead(0, 0, blockBytes))
		})
	}
}

func TestShrunkenMemoryStopsTheDevice(t *testing.T) {
	f := newFixture(t)
	f.submitRead(1, 0, blockBytes)
	require.NoError(t, f.device.SetMemory(guestmem.Wrap(f.guest.Bytes[:2*guestmem.PageBytes])))
	f.storage.CompleteAll()
	require.Len(t, f.failures, 1)

	f = newFixture(t)
	require.ErrorContains(t, f.device.SetMemory(guestmem.Wrap(f.guest.Bytes[:64])), "outside guest memory")
	require.True(t, f.getSession().IsStopped())
}

func TestInvalidConfigIsRefused(t *testing.T) {
	for expected, modifyConfig := range map[string]func(*blk.Config){
		"disk size 512":      func(c *blk.Config) { c.SizeBytes = 512 },
		"longer than 20":     func(c *blk.Config) { c.Serial = string(fillBytes(21, 'x')) },
		"no storage":         func(c *blk.Config) { c.Storage = nil },
		"queue count 0":      func(c *blk.Config) { c.QueueCount = 0 },
		"queue size 100":     func(c *blk.Config) { c.QueueSize = 100 },
		"log has 8 bytes, e": func(c *blk.Config) { c.Log = c.Log[:8] },
	} {
		config := newFixture(t).config
		modifyConfig(&config)
		_, err := blk.New(config)
		require.ErrorContains(t, err, expected)
	}
}

// FuzzGuestMemory starts a device on arbitrary rings and descriptors.
func FuzzGuestMemory(f *testing.F) {
	guestConfig := blktest.GuestConfig{QueueCount: 1, QueueSize: 4, MaxDataBytes: 512, Features: blk.Features}
	seed := newStoppedFixture(f, guestConfig)
	seed.submitRead(0, 0, 512)
	seed.submitWrite(0, 512, 512, 1)
	seed.submitRequest(blktest.NewZero(0, virtioblk.TypeDiscard, 512, 8192, 0))
	f.Add(seed.guest.Bytes)
	f.Fuzz(func(t *testing.T, memory []byte) {
		fixture := newStoppedFixture(t, guestConfig)
		fixture.config.SizeBytes = 16 * blockBytes
		fixture.createDevice()
		copy(fixture.guest.Bytes, memory)
		fixture.startDevice()
		fixture.storage.CompleteAll()
		if len(fixture.failures) == 0 {
			require.Zero(t, fixture.device.GetPendingCount())
		}
	})
}
