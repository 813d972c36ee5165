package segments_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/coretest"
)

func TestNewLeaderTellsUnreportedSegmentsFromDegradedOnes(t *testing.T) {
	const segmentCount = 5
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(segmentCount)
	requireCounts := func(unreportedCount, waitingCount uint32) {
		t.Helper()
		status := c.Term.Core.GetClusterStatus()
		require.Equal(t, []uint32{segmentCount, unreportedCount, waitingCount}, []uint32{status.DegradedSegmentCount, status.UnreportedSegmentCount, status.WaitingSegmentCount})
	}
	c.Unreachable["store-1"], c.Unreachable["store-2"] = true, true
	c.RestartController(0)
	c.Sleep(time.Second)
	requireCounts(segmentCount, 0)
	require.Contains(t, c.GetDisk("disk-0").Problem, "has not reached the new leader yet")

	// A node whose session has ended in this term is known to be absent.
	c.Unreachable["store-0"] = true
	c.DisconnectStore(c.Stores[0])
	c.Sleep(time.Second)
	requireCounts(0, 0)

	c.Unreachable["store-0"] = false
	c.Sleep(time.Second)
	requireCounts(segmentCount, 0)
	c.Sleep(coretest.StoreDeadAfter)
	requireCounts(0, segmentCount)
	require.NotContains(t, c.GetDisk("disk-0").Problem, "new leader")
}
