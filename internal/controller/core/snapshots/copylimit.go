package snapshots

import (
	"fmt"
	"slices"
	"time"

	"drainless/internal/controller/core/segments"
)

const (
	// maxCopiesPerWorker bounds the memory and the connections of a store daemon, in which each copy has its own.
	maxCopiesPerWorker = 2
	// maxCopiesPerSource bounds the reads from the replicas of one disk, and leaves the smallest cluster two slots for other sources.
	maxCopiesPerSource = 4
)

// copyLimiter has the clones that wait for a slot. It is in no record, because all tasks end with the leader's term.
type copyLimiter struct {
	// copyCounts has the running copies by the id of their source disk.
	copyCounts map[uint64]int
	waiting    []*clone
	// mayHaveSlot is false if no waiting clone can start.
	mayHaveSlot bool
}

// hasCopySlot is also true if no worker is connected: that attempt must fail, so that cloneTimeout applies.
func (m *Manager) hasCopySlot(c *clone) bool {
	if m.limiter.copyCounts[c.SourceDiskId] >= maxCopiesPerSource {
		return false
	}
	d := m.config.GetDisk(c.DiskId)
	if d == nil {
		return true
	}
	workers := m.listWorkers(d)
	return len(workers) == 0 || slices.ContainsFunc(workers, func(s *storeSession) bool { return s.copyCount < maxCopiesPerWorker })
}

func (m *Manager) acquireCopySlot(t *task) {
	t.store.copyCount++
	m.limiter.copyCounts[t.sourceDiskID]++
}

func (m *Manager) releaseCopySlot(t *task) {
	t.store.copyCount--
	if m.limiter.copyCounts[t.sourceDiskID]--; m.limiter.copyCounts[t.sourceDiskID] == 0 {
		delete(m.limiter.copyCounts, t.sourceDiskID)
	}
	m.limiter.mayHaveSlot = true
}

func (c *clone) isWaiting() bool { return !c.waitStartTime.IsZero() }

// beginWait reserves the space of the copy, so that the cluster accepts no more clones than it can store.
func (m *Manager) beginWait(c *clone, d *segments.Disk) error {
	if err := d.BeginImport(segments.ImportSize{DataBytes: m.estimateDataBytes(c.source, c.getSourceDisk())}); err != nil {
		return err
	}
	c.waitStartTime, c.isSpaceReserved, m.limiter.waiting = m.config.Clock.Now(), true, append(m.limiter.waiting, c)
	return nil
}

// endWait postpones the clone's deadline by the duration of the wait, and keeps its reservation. It accepts a clone that does not wait.
func (m *Manager) endWait(c *clone) {
	if !c.isWaiting() {
		return
	}
	if !c.deadline.IsZero() {
		c.deadline = c.deadline.Add(m.config.Clock.Now().Sub(c.waitStartTime))
	}
	c.waitStartTime = time.Time{}
	m.limiter.waiting = slices.DeleteFunc(m.limiter.waiting, func(other *clone) bool { return other == c })
}

// resumeWaitingClone reconciles the first waiting clone that has a slot, and reports whether there was one.
func (m *Manager) resumeWaitingClone() bool {
	if !m.limiter.mayHaveSlot {
		return false
	}
	index := slices.IndexFunc(m.limiter.waiting, m.hasCopySlot)
	if m.limiter.mayHaveSlot = index >= 0; !m.limiter.mayHaveSlot {
		return false
	}
	c := m.limiter.waiting[index]
	m.endWait(c)
	m.reconcileClone(c)
	return true
}

func describeCopyLimit() string {
	return fmt.Sprintf("it is queued behind other clones, of which %d run per store node and %d per source disk", maxCopiesPerWorker, maxCopiesPerSource)
}
