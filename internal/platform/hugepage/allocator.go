package hugepage

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// batchesPerWorker keeps a small mapping on one goroutine.
	batchesPerWorker = 8
	// maxWorkerCount goroutines allocate faster than any link delivers.
	maxWorkerCount = 8
)

// Allocator allocates a mapping in the background, in address order, while it is being filled.
// It is safe for concurrent use.
type Allocator struct {
	// batches each allocate BatchBytes, once.
	batches   []func() error
	nextIndex atomic.Int64
	done      chan struct{}
}

// StartAllocator starts to Allocate the result of Map. Stop must precede its Unmap.
func StartAllocator(mapping []byte) *Allocator {
	a := &Allocator{done: make(chan struct{})}
	for batch := range slices.Chunk(mapping, BatchBytes) {
		a.batches = append(a.batches, sync.OnceValue(func() error { return Allocate(batch) }))
	}
	var workers sync.WaitGroup
	for range max(1, min(len(a.batches)/batchesPerWorker, runtime.NumCPU()/2, maxWorkerCount)) {
		workers.Go(func() {
			for index := a.nextIndex.Add(1) - 1; index < int64(len(a.batches)); index = a.nextIndex.Add(1) - 1 {
				_ = a.batches[index]() // EnsureRange returns the error.
			}
		})
	}
	go func() {
		workers.Wait()
		close(a.done)
	}()
	return a
}

// EnsureRange returns once sizeBytes at offset are allocated. It allocates them itself if no worker has begun to.
func (a *Allocator) EnsureRange(offset, sizeBytes int) error {
	for _, allocate := range a.batches[offset/BatchBytes : (offset+sizeBytes+BatchBytes-1)/BatchBytes] {
		if err := allocate(); err != nil {
			return err
		}
	}
	return nil
}

// IsDone reports whether the background allocation has ended.
func (a *Allocator) IsDone() bool {
	select {
	case <-a.done:
		return true
	default:
		return false
	}
}

// Stop abandons the remaining batches, and waits for those that the workers have begun.
func (a *Allocator) Stop() {
	a.nextIndex.Store(int64(len(a.batches)))
	<-a.done
}
