package nodepb_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"drainless/internal/rpc/nodepb"
)

func TestPackedSnapshotReportsKeepEveryField(t *testing.T) {
	require.Equal(t, 6, (&nodepb.SnapshotReport{}).ProtoReflect().Descriptor().Fields().Len(), "PackSnapshots must handle a new field")
	require.Equal(t, 3, (&nodepb.SnapshotSpace{}).ProtoReflect().Descriptor().Fields().Len(), "PackSnapshots must handle a new field")
	expected := []*nodepb.SnapshotReport{
		{DiskId: 1, Snapshots: []*nodepb.SnapshotSpace{{Id: 2}}, Manifests: []*nodepb.SnapshotManifest{{CutId: 2}}},
		{DiskId: 1 << 63, Index: 63, RetainedBytes: 3, CurrentBytes: 4, Snapshots: []*nodepb.SnapshotSpace{{Id: 1 << 63, ExclusiveBytes: 1<<62 + 1}, {Id: 5, HasManifest: true}}},
		{DiskId: 6},
		{DiskId: 7, Snapshots: []*nodepb.SnapshotSpace{{Id: 8, ExclusiveBytes: 9, HasManifest: true}}},
	}
	heartbeat := &nodepb.StoreHeartbeat{Snapshots: expected}
	heartbeat.PackSnapshots()
	require.Len(t, heartbeat.Snapshots, 1)
	countMatchingReports := func() (count int) {
		for actual := range heartbeat.IterateSnapshotReports() {
			require.True(t, proto.Equal(expected[count], actual), "report %d is %v", count, actual)
			count++
		}
		return count
	}
	require.Equal(t, len(expected), countMatchingReports())
	for len(heartbeat.PackedSnapshots) > 0 {
		heartbeat.PackedSnapshots = heartbeat.PackedSnapshots[:len(heartbeat.PackedSnapshots)-1]
		require.Less(t, countMatchingReports(), len(expected))
	}
}
