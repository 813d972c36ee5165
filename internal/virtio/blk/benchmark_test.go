package blk_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/blk/blktest"
)

const (
	fullQueueCount   = 8
	fullQueueSize    = 128
	fullRequestCount = fullQueueCount * fullQueueSize
)

// nullStorage keeps no data, so that only the device is measured.
type nullStorage struct {
	complete  vdisk.Completer
	submitted []*vdisk.Request
	// isDiscarding drops the submitted requests and makes Submit safe for concurrent use.
	isDiscarding bool
}

func (s *nullStorage) Start(_ vdisk.StartMode, complete vdisk.Completer) (vdisk.Session, error) {
	s.complete = complete
	return s, nil
}

func (s *nullStorage) Submit(requests []*vdisk.Request) {
	if !s.isDiscarding {
		s.submitted = append(s.submitted, requests...)
	}
}

func (*nullStorage) EndReplay() {}
func (*nullStorage) Stop()      {}

// newFullFixture returns a running device with all slots of 8 x 128 pending.
func newFullFixture(t testingT, storage *nullStorage, requestBytes int, newRequest func(queue int) *blktest.Request) *fixture {
	f := newStoppedFixture(t, blktest.GuestConfig{QueueCount: fullQueueCount, QueueSize: fullQueueSize, MaxDataBytes: requestBytes, Features: blk.Features})
	f.config.Storage = storage
	f.createDevice()
	for index := range fullRequestCount {
		f.submitRequest(newRequest(index % fullQueueCount))
	}
	f.startDevice()
	return f
}

func newWriteSource(requestBytes, offsetCount int) func(queue int) *blktest.Request {
	random := rand.New(rand.NewPCG(1, 1))
	return func(queue int) *blktest.Request {
		return blktest.NewWrite(queue, uint64(random.IntN(offsetCount)*requestBytes), make([]byte, requestBytes))
	}
}

// cycleRequests completes all pending requests, newest first, and submits the same chains again.
func cycleRequests(f *fixture, storage *nullStorage) {
	slices.Reverse(storage.submitted)
	for batch := range slices.Chunk(storage.submitted, 32) {
		for _, request := range batch {
			if request.Operation == vdisk.OperationRead {
				request.Data = buffer.Get(int(request.BlockCount) * blockBytes)
			}
		}
		storage.complete(batch)
	}
	storage.submitted = storage.submitted[:0]
	for _, driver := range f.guest.Drivers {
		for element, hasElement := driver.PopUsed(); hasElement; element, hasElement = driver.PopUsed() {
			driver.AddHead(uint16(element.Head))
		}
		driver.Publish()
	}
	f.device.KickAll()
}

func BenchmarkRequestPath(b *testing.B) {
	for _, test := range []struct {
		name       string
		newRequest func(queue int) *blktest.Request
	}{
		{"read", func(queue int) *blktest.Request { return blktest.NewRead(queue, 0, blockBytes) }},
		{"write-uniform", newWriteSource(blockBytes, 1<<20)},
		{"write-one-block", newWriteSource(blockBytes, 1)},
	} {
		b.Run(test.name, func(b *testing.B) {
			storage := &nullStorage{}
			f := newFullFixture(b, storage, blockBytes, test.newRequest)
			b.ReportAllocs()
			for b.Loop() {
				cycleRequests(f, storage)
			}
			require.Len(b, storage.submitted, fullRequestCount)
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*fullRequestCount), "ns/request")
		})
	}
}

func BenchmarkExportLog(b *testing.B) {
	f := newFullFixture(b, &nullStorage{}, blockBytes, newWriteSource(blockBytes, 1<<20))
	var exported []byte
	for b.Loop() {
		exported = f.device.ExportLog()
	}
	b.ReportMetric(float64(len(exported)), "exported-bytes")
}

func BenchmarkImportLog(b *testing.B) {
	f := newFullFixture(b, &nullStorage{}, blockBytes, newWriteSource(blockBytes, 1<<20))
	exported := f.device.ExportLog()
	for b.Loop() {
		require.NoError(b, f.device.ImportLog(exported))
	}
}

func BenchmarkStart(b *testing.B) {
	for _, name := range []string{"until-reply", "with-replay"} {
		b.Run(name, func(b *testing.B) {
			f := newFullFixture(b, &nullStorage{isDiscarding: true}, blockBytes, newWriteSource(blockBytes, 1<<20))
			if name == "until-reply" {
				f.schedule = func(func()) {}
			}
			config := f.getStartConfig()
			for b.Loop() {
				require.NoError(b, f.device.Start(config))
			}
		})
	}
}

// BenchmarkSuspend reports the duration of Suspend alone, at a random time in a
// replay of 1,024 writes of 128 KiB, and with the same writes waiting in storage.
func BenchmarkSuspend(b *testing.B) {
	const requestBytes = 128 << 10
	for _, name := range []string{"requests-in-storage", "during-replay"} {
		b.Run(name, func(b *testing.B) {
			f := newFullFixture(b, &nullStorage{isDiscarding: true}, requestBytes, newWriteSource(requestBytes, 1<<15))
			var group sync.WaitGroup
			f.schedule = group.Go
			var durations []time.Duration
			for b.Loop() {
				f.startDevice()
				if name == "requests-in-storage" {
					group.Wait()
				} else {
					time.Sleep(rand.N(2 * time.Millisecond))
				}
				startTime := time.Now()
				f.device.Suspend()
				durations = append(durations, time.Since(startTime))
				group.Wait()
			}
			slices.Sort(durations)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(durations[len(durations)/2]), "p50-ns")
			b.ReportMetric(float64(durations[len(durations)*99/100]), "p99-ns")
		})
	}
}
