package snapshots

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/controller/record"
)

// Limits bound the leader's memory, and the reports that follow a failover.
type Limits struct {
	// SnapshotCount bounds the records, and DiskCount the sum of their disks. SegmentCount bounds the sum of those disks' segments, each of which three replicas report.
	SnapshotCount, DiskCount, SegmentCount int
	// TombstoneCount is the number of the latest deleted and abandoned cuts that are remembered although no replica should have them.
	TombstoneCount int
}

// DefaultLimits are those of journal/decisions/snapshot-capacity.md.
var DefaultLimits = Limits{SnapshotCount: 4_200_000, DiskCount: 8_400_000, SegmentCount: 50_000_000, TombstoneCount: 100_000}

// usage is what snapshots count against the Limits of these names.
type usage struct{ diskCount, segmentCount int32 }

func (u usage) add(other usage, factor int32) usage {
	return usage{u.diskCount + factor*other.diskCount, u.segmentCount + factor*other.segmentCount}
}

// computeUsage counts one segment for a disk without a record.
func (x *Index) computeUsage(value *record.Snapshot) (result usage) {
	for _, saved := range value.Disks {
		result = result.add(usage{1, int32(max(x.countSegments(saved.Id), 1))}, 1)
	}
	return result
}

// checkLimits applies only to a creation. Loaded and adopted snapshots may exceed the limits.
func (m *Manager) checkLimits(value *record.Snapshot) error {
	limits := m.config.Limits
	if count := m.byName.Len(); count >= limits.SnapshotCount {
		return status.Errorf(codes.ResourceExhausted, "the cluster has %d snapshots, and its maximum is %d; delete some", count, limits.SnapshotCount)
	}
	added := m.computeUsage(value)
	if int(m.usage.diskCount+added.diskCount) > limits.DiskCount {
		return status.Errorf(codes.ResourceExhausted, "the cluster's snapshots cover %d disks, this one would add %d, and the maximum is %d; delete some",
			m.usage.diskCount, added.diskCount, limits.DiskCount)
	}
	if int(m.usage.segmentCount+added.segmentCount) > limits.SegmentCount {
		return status.Errorf(codes.ResourceExhausted, "the cluster's snapshots cover %d disk segments, this one would add %d, and the maximum is %d; delete some",
			m.usage.segmentCount, added.segmentCount, limits.SegmentCount)
	}
	return nil
}
