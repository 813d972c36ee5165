package server

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"drainless/internal/store/engine"
)

// scrubTickInterval is below the burst of the scrub's token bucket.
const scrubTickInterval = 80 * time.Millisecond

// repairReadDepth bounds what a host's request finds ahead of it in the device's queue. See journal/decisions/repair-at-scale.md.
const repairReadDepth = 64

// repairGate gives repair the same share of each commit as the hosts' bulk writes have,
// so that the replies of many sources do not form one long commit. It applies only while sparse flows write,
// since small commits would make a rebuild on a disk with slow syncs several times slower.
type repairGate struct {
	// admittedBytes is what repair has added to the open commit.
	admittedBytes atomic.Int64
	// mutex admits the waiting links one at a time.
	mutex   sync.Mutex
	changed broadcast
}

// startCommit lets repair fill the next commit.
func (g *repairGate) startCommit() {
	if g.admittedBytes.Swap(0) > 0 {
		g.changed.notifyAll()
	}
}

// admitRepairWrite returns once repair may write payloadBytes, or ctx has ended.
func (d *daemon) admitRepairWrite(ctx context.Context, payloadBytes int) {
	g := &d.repairGate
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.changed.waitWhile(ctx.Done(), func() bool {
		if g.admittedBytes.Load() >= int64(d.commitSizer.getLimits().sharedBulkBytes) && d.writes.hasSparseTraffic() {
			d.commitSignal.raise() // The admitted replies may have stored nothing.
			return true
		}
		_, spareFileCount := d.engine.GetWriteLoad()
		return spareFileCount <= 1
	})
	g.admittedBytes.Add(int64(payloadBytes))
}

// repairReader loads the extents of pulls, of which random overwrites leave one per block.
type repairReader struct {
	queue *engine.ReadQueue
	// slots counts the extents that are being loaded.
	slots *semaphore.Weighted
}

type repairRead struct {
	read     engine.PendingRead
	slots    *semaphore.Weighted
	finished *sync.WaitGroup
}

func (r *repairRead) GetPendingRead() engine.PendingRead { return r.read }

func (r *repairRead) Run() {
	r.slots.Release(1)
	r.finished.Done()
}

func (r repairReader) loadReads(reads []engine.PendingRead) {
	var finished sync.WaitGroup
	finished.Add(len(reads))
	for batch := range slices.Chunk(reads, repairReadDepth/4) {
		_ = r.slots.Acquire(context.Background(), int64(len(batch))) // It fails only with its context.
		jobs := make([]engine.ReadJob, len(batch))
		for index, read := range batch {
			jobs[index] = &repairRead{read, r.slots, &finished}
		}
		r.queue.Submit(jobs...)
	}
	finished.Wait()
}

func (d *daemon) runScrub(ctx context.Context) {
	runPeriodically(ctx, scrubTickInterval, func() { d.replicas.TickScrub() })
}
