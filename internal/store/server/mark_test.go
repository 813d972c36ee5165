package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/image"
)

func (h *testHost) newDiskGrant(config vdisk.SegmentConfig, grantNumber uint32, isIncomplete bool) *apiv1.GrantDiskResponse {
	return &apiv1.GrantDiskResponse{
		Disk:  &apiv1.Disk{SizeBytes: config.DiskBytes, IsIncomplete: isIncomplete},
		Grant: h.signGrant(config.Disk, grantNumber), Segments: [][]byte{vdisk.SignToken(h.cluster.sign, config)},
	}
}

// fenceRecorder has the start count of each fence that a node stores.
type fenceRecorder struct{ startCounts chan uint32 }

func (r fenceRecorder) RecordFence(state vdisk.RecordedReplica) {
	r.startCounts <- vdisk.Epoch(state.Fence).StartCount()
}

func (fenceRecorder) RecordWrite(vdisk.RecordedReplica, vdisk.RecordedWrite) {}

func TestCopyOfAnIncompleteDiskNeverRemovesItsMark(t *testing.T) {
	c := newTestCluster(t)
	recorder := fenceRecorder{startCounts: make(chan uint32, 64)}
	for _, n := range c.nodes {
		n.config.Hooks.Recorder = recorder
	}
	c.startNodes(c.nodes[:]...)
	h := c.startHost("host")
	_, err := image.Attach(t.Context(), h.pool, h.newDiskGrant(c.createDisk(1, 16), 1, true))
	require.NoError(t, err)
	require.EqualValues(t, vdisk.IncompleteStartCount, receiveValue(t, recorder.startCounts), "the first fence")
}

func TestNodeReportsADeletedDiskInAnswerToItsConfiguration(t *testing.T) {
	c := startTestCluster(t)
	config, n := c.createDisk(1, 16), c.nodes[0]
	c.sendCommand(n, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_Delete{Delete: &nodepb.DeleteDisks{DiskIds: []uint64{1}}}})
	c.sendSegment(n, config)
	c.waitForView(n, "the deletion is reported", func(view *storeView) bool { return view.reports[config.Disk].GetIsDiskDeleted() })
}
