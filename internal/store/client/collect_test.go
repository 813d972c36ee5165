package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

func (h *harness) startTwoDisks() (first, second vdisk.Session, endpoint wire.SplitEndpoint) {
	first, second = h.start(h.attach(newTestConfig(1, 1, 1))), h.start(h.attach(newTestConfig(2, 1, 1)))
	h.acknowledgeAll(0)
	return first, second, h.links[0].endpoint.(wire.SplitEndpoint)
}

func TestOnlyTheDataOfBusyDisksIsBulk(t *testing.T) {
	h := newHarness(t)
	busy, quiet, endpoint := h.startTwoDisks()
	busy.Submit(newWrites(200, 1))
	quiet.Submit(newWrites(1, 2))
	h.start(h.attach(newTestConfig(3, 1, 1)))

	sparse := endpoint.CollectSparse(h.batch)
	require.Len(t, sparse, 2)
	require.Equal(t, []any{wire.KindFence, wire.KindWrite, vdisk.ID(2)}, []any{sparse[0].Kind, sparse[1].Kind, sparse[1].Disk})
	bulkCount := 0
	for batch := endpoint.CollectBulk(h.batch); len(batch) > 0; batch = endpoint.CollectBulk(h.batch) {
		bulkCount += len(batch)
	}
	require.Equal(t, 200, bulkCount)
}

func TestDiskIsSparseAgainAfterItsBurst(t *testing.T) {
	h := newHarness(t)
	session, _, endpoint := h.startTwoDisks()
	session.Submit(newWrites(200, 1))
	for index := range h.links {
		h.acknowledgeAll(index)
	}
	session.Submit(newWrites(1, 1))
	require.Empty(t, endpoint.CollectBulk(h.batch))
	require.Len(t, endpoint.CollectSparse(h.batch), 1)
}

func TestBulkDisksGetEqualBytesAtAnyRequestSize(t *testing.T) {
	h := newHarness(t)
	large, small, endpoint := h.startTwoDisks()
	large.Submit(newWrites(20, vdisk.MaxDataBlocks))
	small.Submit(newWrites(1000, 16))
	sentBytes := map[vdisk.ID]int{}
	for sentBytes[1] < 40<<20 {
		for _, message := range endpoint.CollectBulk(h.batch) {
			sentBytes[message.Disk] += message.GetPayloadBytes()
		}
	}
	require.InDelta(t, sentBytes[1], sentBytes[2], vdisk.MaxDataBlocks*vdisk.BlockBytes)
}

func TestClassesAlternateOnASingleConnection(t *testing.T) {
	h := newHarness(t)
	bulk, sparse, endpoint := h.startTwoDisks()
	bulk.Submit(newWrites(100, 64))
	sparse.Submit(newWrites(3, 64))
	for round := range 6 {
		require.Equal(t, vdisk.ID(2-round%2), endpoint.Collect(h.batch)[0].Disk)
	}
}
