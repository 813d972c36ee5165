package snapshots_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

func TestCloneNeedsSpaceForTheDataThatItsSnapshotRetains(t *testing.T) {
	const dataBytes = 32 * coretest.Mebibyte
	c := newClusterWithSnapshot(t)
	snapshots := []*nodepb.SnapshotSpace{{Id: coretest.ListRecords[*record.Snapshot](c)[0].CutId, ExclusiveBytes: dataBytes}}
	for _, s := range c.Stores {
		s.Health.CapacityBytes, s.Health.LiveBytes = 2*dataBytes, new(uint64(dataBytes))
		s.Health.Snapshots = []*nodepb.SnapshotReport{{DiskId: c.GetDisk("vm-0").Id, Snapshots: snapshots, RetainedBytes: dataBytes}}
	}
	c.Sleep(2 * time.Second)
	_, err := coretest.Call(c, cloneDisk, &apiv1.CloneDiskRequest{Name: "clone", SourceDiskName: "vm-0", SnapshotName: "daily"})
	require.ErrorContains(t, err, "free space")
}
