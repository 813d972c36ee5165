package snapshots

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/controller/record"
)

// Limits bound the leader's memory, and the reports that follow a failover.
type Limits struct {
	// SnapshotCount bounds the records. SegmentCount bounds the sum of their disks' segments, each of which three replicas report.
	SnapshotCount, SegmentCount int
	// TombstoneCount is the number of the latest deleted and abandoned cuts that are remembered although no replica should have them.
	TombstoneCount int
}

// DefaultLimits are those of journal/decisions/bounded-leader-work.md.
var DefaultLimits = Limits{SnapshotCount: 1_000_000, SegmentCount: 4_000_000, TombstoneCount: 100_000}

// RecountSegments follows the loading of the disks.
func (m *Manager) RecountSegments() {
	m.segmentCount = 0
	for _, s := range m.byID {
		s.segmentCount = m.countSegments(s.Snapshot)
		m.segmentCount += s.segmentCount
	}
}

// countSegments counts one for a disk without a record.
func (m *Manager) countSegments(value *record.Snapshot) (count int) {
	for _, saved := range value.Disks {
		if d := m.config.GetDisk(saved.Id); d != nil {
			count += len(d.Segments)
		} else {
			count++
		}
	}
	return count
}

// checkLimits applies only to a creation. Loaded and adopted snapshots may exceed the limits.
func (m *Manager) checkLimits(value *record.Snapshot) error {
	limits := m.config.Limits
	if count := m.byName.Len(); count >= limits.SnapshotCount {
		return status.Errorf(codes.ResourceExhausted, "the cluster has %d snapshots, and its maximum is %d; delete some", count, limits.SnapshotCount)
	}
	if count := m.countSegments(value); m.segmentCount+count > limits.SegmentCount {
		return status.Errorf(codes.ResourceExhausted, "the cluster's snapshots cover %d disk segments, this one would add %d, and the maximum is %d; delete some",
			m.segmentCount, count, limits.SegmentCount)
	}
	return nil
}
