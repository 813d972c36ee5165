package snapshots_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/testing/knownissue"
)

// Each copy has its own buffers and connections in the daemon of its store node.
func TestStoreNodeRunsOnlyAFewCopiesAtOnce(t *testing.T) {
	const cloneCount, maxCopyCount = 48, 8
	c := newClusterWithSnapshot(t)
	for index := range cloneCount {
		coretest.MustCall(c, cloneDisk, &apiv1.CloneDiskRequest{Name: fmt.Sprint("clone-", index), SourceDiskName: "vm-0", SnapshotName: "daily"})
	}
	c.Sleep(time.Second)
	copyCounts := map[string]int{}
	for index := range cloneCount {
		view := coretest.MustCall(c, func(leader *core.Core, request *apiv1.GetDiskCloneRequest) (core.Query[*apiv1.DiskClone], error) {
			return leader.Snapshots.GetDiskClone(request)
		}, &apiv1.GetDiskCloneRequest{Name: fmt.Sprint("clone-", index)})
		require.False(t, view.HasFailed, view.Problem)
		if view.Store != "" {
			copyCounts[view.Store]++
		}
	}
	require.NotEmpty(t, copyCounts)

	var violation error
	for _, copyCount := range copyCounts {
		if copyCount > maxCopyCount {
			violation = fmt.Errorf("the store nodes run %v copies at once, expected at most %d each", copyCounts, maxCopyCount)
		}
	}
	knownissue.ExpectFailure(t, "parallel-clones-stall-store", violation)
}
