package server

import (
	"context"
	"math"
	"runtime"
	"runtime/metrics"

	"drainless/internal/store/fairqueue"
	"drainless/internal/store/replica"
)

// queueLimits are the sizes, in bytes, from which a first-in, first-out queue behind the
// schedulers takes no more of each class. See journal/decisions/fairness.md for the values.
type queueLimits struct {
	sparseBytes, bulkBytes int
	// sharedBulkBytes replaces bulkBytes while sparse flows use the queue too.
	sharedBulkBytes int
}

var (
	// commitLimits apply to the open commit, readLimits to the reads that wait for the
	// disk, and replyLimits to one connection's unsent replies, including those reads.
	commitLimits = queueLimits{sparseBytes: 8 << 20, bulkBytes: 4 << 20, sharedBulkBytes: 1 << 20}
	readLimits   = queueLimits{sparseBytes: 32 << 20, bulkBytes: 16 << 20, sharedBulkBytes: 4 << 20}
	replyLimits  = queueLimits{sparseBytes: 32 << 20, bulkBytes: 8 << 20}
)

func (l queueLimits) getCapacity(usedBytes int, hasSparseTraffic bool) fairqueue.Capacity {
	if hasSparseTraffic {
		l.bulkBytes = l.sharedBulkBytes
	}
	return fairqueue.Capacity{Sparse: l.sparseBytes - usedBytes, Bulk: l.bulkBytes - usedBytes}
}

func (d *daemon) createSchedulers() {
	// Further workers would only wait for the mutexes of the segments and the engine.
	const maxWorkerCount = 4
	workerCount := min(runtime.GOMAXPROCS(0), maxWorkerCount)
	d.reads = &scheduler{
		maxWorkerCount: workerCount,
		getCapacity: func(hasSparseTraffic bool) fairqueue.Capacity {
			return readLimits.getCapacity(d.replicas.GetReadingBytes(), hasSparseTraffic)
		},
		queue: fairqueue.New((*connection).getReplyCapacity),
	}
	d.writes = &scheduler{
		isForWrites: true, maxWorkerCount: workerCount, getCapacity: d.getWriteCapacity,
		queue: fairqueue.New(func(*connection) fairqueue.Capacity {
			return fairqueue.Capacity{Sparse: math.MaxInt, Bulk: math.MaxInt}
		}),
	}
}

// getWriteCapacity stops bulk flows first when compaction falls behind, so that only they wait for it.
func (d *daemon) getWriteCapacity(hasSparseTraffic bool) fairqueue.Capacity {
	pendingBytes, spareFileCount := d.engine.GetWriteLoad()
	capacity := d.commitSizer.getLimits().getCapacity(pendingBytes, hasSparseTraffic)
	switch {
	case spareFileCount <= 0:
		return fairqueue.Capacity{}
	case spareFileCount == 1:
		capacity.Bulk = 0
	}
	return capacity
}

// runTicks drives the replicas, and samples whether requests wait for a CPU. They then wait
// in their sockets, in no fair order, unless the schedulers queue them.
func (d *daemon) runTicks(ctx context.Context) {
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	runPeriodically(ctx, replica.TickInterval, func() {
		metrics.Read(runnable)
		d.isCPUBound.Store(int(runnable[0].Value.Uint64()) > 2*runtime.GOMAXPROCS(0))
		d.replicas.Tick()
	})
}
