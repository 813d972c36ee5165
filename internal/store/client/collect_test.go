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

func (h *harness) countMessages(collect func([]wire.Message) []wire.Message) map[vdisk.ID]int {
	counts := map[vdisk.ID]int{}
	for batch := collect(h.batch); len(batch) > 0; batch = collect(h.batch) {
		for _, message := range batch {
			counts[message.Disk]++
		}
	}
	return counts
}

func TestOnlyLargeRequestsAndTheExcessOfADiskAreBulk(t *testing.T) {
	h := newHarness(t)
	busy, mixed, endpoint := h.startTwoDisks()
	busy.Submit(newWrites(200, 1))
	mixed.Submit(append(newWrites(3, 256), newWrites(2, 2)...))
	h.start(h.attach(newTestConfig(3, 1, 1))) // It sends one fence.
	require.Equal(t, map[vdisk.ID]int{1: 72, 2: 3}, h.countMessages(endpoint.CollectBulk))
	require.Equal(t, map[vdisk.ID]int{1: 128, 2: 2, 3: 1}, h.countMessages(endpoint.CollectSparse))
}

func TestRequestsAfterABurstAreSparseWhileItsExcessWaits(t *testing.T) {
	h := newHarness(t)
	session, _, endpoint := h.startTwoDisks()
	session.Submit(newWrites(1000, 1))
	for index, link := range h.links {
		h.countMessages(link.endpoint.(wire.SplitEndpoint).CollectBulk)
		h.acknowledgeAll(index)
	}
	require.Equal(t, 128, h.finishedCount)
	session.Submit(newWrites(1, 1))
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
	sparse.Submit(newWrites(12, 16))
	for round := range 6 {
		require.Equal(t, vdisk.ID(2-round%2), endpoint.Collect(h.batch)[0].Disk)
	}
}
