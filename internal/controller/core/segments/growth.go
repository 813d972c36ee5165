package segments

import (
	"cmp"
	"math"

	"drainless/internal/controller/record"
)

// A disk grows through a new configuration of each segment, which its voters choose like any other.
// So two replicas of every segment have the size before the record has, and a restored record learns it
// again. The layout keeps the size of the creation, and the further units wrap around to the first segment.

// RequestGrowth makes d grow to at least sizeBytes. Config.NotifyDisk follows each step.
func (m *Manager) RequestGrowth(d *Disk, sizeBytes uint64) {
	if sizeBytes <= d.SizeBytes {
		return
	}
	if sizeBytes > d.RequestedBytes {
		edited := d.edit()
		edited.RequestedBytes, edited.LayoutBytes = sizeBytes, cmp.Or(d.LayoutBytes, d.SizeBytes)
	}
	// The caller may be iterating over a shared group.
	m.scheduleAfter(0, func() {
		for index := range d.groups {
			m.queueGroup(m.splitSegment(segmentID{d, uint32(index)}))
		}
	})
}

// chooseGrowth returns a successor with the requested size, or nil.
func (g *group) chooseGrowth() *record.Segment {
	if g.GrownBytes >= g.disk.RequestedBytes {
		return nil
	}
	next := g.newIdenticalSuccessor()
	next.GrownBytes = g.disk.RequestedBytes
	return next
}

func getGrownRange(value *record.Disk) (minBytes, maxBytes uint64) {
	minBytes = math.MaxUint64
	for _, config := range value.Segments {
		minBytes, maxBytes = min(minBytes, config.GrownBytes), max(maxBytes, config.GrownBytes)
	}
	return minBytes, maxBytes
}

// IsSizeConfirmed reports whether the replicas exclude that d has grown beyond SizeBytes, as it may have after a backup.
// A growth is complete only once every segment has it, so the quorum of one segment without it suffices.
func (d *Disk) IsSizeConfirmed() bool {
	return d.hasQuorum(func(_ uint32, r *replica) bool {
		return r.isVoting() && !r.hasAcceptance && r.group.GrownBytes <= d.SizeBytes
	})
}

// UpdateSize follows a new configuration, and reports whether d has grown.
func (m *Manager) UpdateSize(d *Disk) bool {
	minBytes, maxBytes := getGrownRange(d.Disk)
	if maxBytes > d.RequestedBytes {
		m.RequestGrowth(d, maxBytes) // The records were restored.
	}
	if minBytes <= d.SizeBytes {
		return false
	}
	m.addDiskLoad(d, -1)
	d.edit().SizeBytes = minBytes
	m.addDiskLoad(d, 1)
	return true
}

func (m *Manager) addDiskLoad(d *Disk, delta int) {
	for _, g := range d.groups {
		for _, r := range g.getMembers() {
			m.addLoad(r.store, d, delta)
		}
	}
}

// computeSizes returns the three sizes of a record that has only its segments, for a disk that was created with creationBytes.
func computeSizes(value *record.Disk, creationBytes uint64) (sizeBytes, layoutBytes, requestedBytes uint64) {
	minBytes, maxBytes := getGrownRange(value)
	if maxBytes == 0 {
		return creationBytes, 0, 0
	}
	return max(creationBytes, minBytes), creationBytes, maxBytes
}
