package server

import (
	"context"
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"drainless/internal/platform/clock"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/engine"
)

const (
	// stallThreshold is the age from which an operation is overdue, and the period of the checks.
	stallThreshold = 100 * time.Millisecond
	// hangTimeout is the age from which an operation is an error of the disk.
	hangTimeout   = 5 * time.Second
	probeInterval = time.Second
	// maintenanceHangTimeout applies to a step of maintenance, which may fill a whole file with zeros.
	maintenanceHangTimeout = time.Minute
	// maxProbeFailureCount failures among eight probes, of different files, are no bad sector.
	maxProbeFailureCount = 3
	// refusalRetention outlasts the intervals at which hosts repeat a refused write,
	// and repairRefusalRetention those of repair.
	refusalRetention       = 5 * time.Second
	repairRefusalRetention = time.Minute
)

// operationTimer has the age of the operation that one goroutine is running.
type operationTimer struct{ startTime atomic.Int64 }

func (t *operationTimer) start() { t.startTime.Store(int64(clock.Now())) }
func (t *operationTimer) stop()  { t.startTime.Store(0) }

func (t *operationTimer) getAge(now time.Duration) time.Duration {
	if startTime := time.Duration(t.startTime.Load()); startTime != 0 {
		return now - startTime
	}
	return 0
}

// healthStatus is what the node reports about its disk.
type healthStatus struct {
	// stalledTime is the total in which an operation was overdue or the process did not run.
	stalledTime time.Duration
	// diskError is empty while the disk works.
	diskError              string
	isFull, isRepairPaused bool
}

// health is updated by goroutines that never wait for the disk themselves.
type health struct {
	commit, probe, maintenance operationTimer

	mutex      sync.Mutex
	status     healthStatus
	probeError error
}

func (h *health) getStatus() healthStatus {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.status
}

// recordSample takes the time since the previous sample, and the ages of the oldest
// operations. It reports whether the disk has failed or recovered.
func (h *health) recordSample(elapsed, commitAge, readAge time.Duration) (diskError string, hasChanged bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if max(commitAge, readAge, elapsed-stallThreshold) > stallThreshold {
		h.status.stalledTime += elapsed
	}
	switch {
	case elapsed > hangTimeout: // The process was stopped, which says nothing about the disk.
		return h.status.diskError, false
	case commitAge > hangTimeout:
		diskError = fmt.Sprintf("a write or fdatasync has been running for more than %s", hangTimeout)
	case readAge > hangTimeout:
		diskError = fmt.Sprintf("a read has been running for more than %s", hangTimeout)
	case h.maintenance.getAge(clock.Now()) > maintenanceHangTimeout:
		diskError = fmt.Sprintf("a write or fdatasync of compaction has been running for more than %s", maintenanceHangTimeout)
	case h.probeError != nil:
		diskError = fmt.Sprintf("reads fail: %v", h.probeError)
	}
	hasChanged, h.status.diskError = diskError != h.status.diskError, diskError
	return diskError, hasChanged
}

func (d *daemon) monitorLatency(ctx context.Context) {
	previousTime := clock.Now()
	// The first awaitedReadCount reads were submitted before awaitedReadTime.
	awaitedReadCount, awaitedReadTime := uint64(0), previousTime
	runPeriodically(ctx, stallThreshold, func() {
		now := clock.Now()
		if d.readQueue.HasFinished(awaitedReadCount) {
			awaitedReadCount, awaitedReadTime = d.readQueue.GetSubmittedCount(), now
		}
		diskError, hasChanged := d.health.recordSample(now-previousTime, d.health.commit.getAge(now), max(now-awaitedReadTime, d.health.probe.getAge(now)))
		previousTime = now
		if hasChanged && diskError != "" {
			d.logger.Error("the disk does not serve requests", "error", diskError)
		} else if hasChanged {
			d.logger.Info("the disk serves requests again")
		}
	})
}

// probeDisk finds a disk whose reads fail, which requests report only as corrupt blocks.
func (d *daemon) probeDisk(ctx context.Context) {
	var failureBits uint8
	runPeriodically(ctx, probeInterval, func() {
		d.health.probe.start()
		err := d.engine.ProbeRead()
		d.health.probe.stop()
		d.health.mutex.Lock()
		defer d.health.mutex.Unlock()
		if failureBits <<= 1; err != nil {
			failureBits |= 1
		}
		if bits.OnesCount8(failureBits) < maxProbeFailureCount {
			d.health.probeError = nil
		} else if d.health.probeError == nil {
			d.health.probeError = err
		}
	})
}

// refusalTracker turns a count of refusals into a state.
type refusalTracker struct {
	count   uint64
	endTime time.Duration
}

func (t *refusalTracker) isRefusing(count uint64, retention time.Duration) bool {
	if count != t.count {
		t.count, t.endTime = count, clock.Now()+retention
	}
	return clock.Now() < t.endTime
}

func (d *daemon) monitorSpace(ctx context.Context) {
	var writes, repairs refusalTracker
	runPeriodically(ctx, probeInterval, func() {
		statistics := d.engine.GetStatistics()
		isFull := writes.isRefusing(statistics.RefusedWriteCount, refusalRetention)
		isRepairPaused := repairs.isRefusing(statistics.RefusedRepairCount, repairRefusalRetention)
		d.health.mutex.Lock()
		previous := d.health.status
		d.health.status.isFull, d.health.status.isRepairPaused = isFull, isRepairPaused
		d.health.mutex.Unlock()

		logger := d.logger.With("used_bytes", statistics.UsedBytes, "capacity_bytes", statistics.CapacityBytes)
		if isFull && !previous.isFull {
			logger.Error("the store node is full, so writes to new blocks wait; delete or discard data, or add space", "limit_percent", engine.AllocationLimitPercent)
		} else if !isFull && previous.isFull {
			logger.Info("no write waits for space any more")
		}
		if isRepairPaused && !previous.isRepairPaused {
			logger.Warn("the store node is too full for repair, so its segments stay degraded", "limit_percent", engine.RepairLimitPercent)
		}
	})
}

func (d *daemon) fillHeartbeat(heartbeat *nodepb.StoreHeartbeat) {
	statistics, status := d.engine.GetStatistics(), d.health.getStatus()
	// A capacity of zero would mean that it is unknown.
	heartbeat.CapacityBytes = max(statistics.CapacityBytes, statistics.UsedBytes)
	heartbeat.UsedBytes, heartbeat.LiveBytes = statistics.UsedBytes, &statistics.UsedBytes
	heartbeat.IsFull, heartbeat.StalledNs, heartbeat.DiskError = status.isFull, uint64(status.stalledTime), status.diskError
	heartbeat.EvidenceAgeNs = uint64(max(d.replicas.GetEvidenceAge(), d.hostLinks.getLongestSilence(), d.getRestartSilence()))
}

func runPeriodically(ctx context.Context, interval time.Duration, step func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			step()
		}
	}
}
