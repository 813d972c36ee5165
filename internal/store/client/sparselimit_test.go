package client

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
	"drainless/internal/testing/knownissue"
)

// A node stops reading a connection whose waiting requests have nodeWaitingBytes (maxWaitingBytes in package server).
const nodeWaitingBytes = 4 << 20

// startDisks returns the sessions of the disks with the ids 1 to diskCount.
func (h *harness) startDisks(diskCount int) []vdisk.Session {
	sessions := make([]vdisk.Session, diskCount)
	for index := range sessions {
		sessions[index] = h.start(h.attach(newTestConfig(vdisk.ID(1+index), 1, 1)))
	}
	return sessions
}

// countSparseWriteBytes takes the messages of a link's primary connection, which must be writes of maxSparseBlocks, and answers none.
func (h *harness) countSparseWriteBytes(linkIndex int) (byteCount int) {
	for _, messageCount := range h.countMessages(h.links[linkIndex].endpoint.(wire.SplitEndpoint).CollectSparse) {
		byteCount += messageCount * maxSparseBlocks * vdisk.BlockBytes
	}
	return byteCount
}

func TestBusyDisksDoNotFillThePrimaryConnectionAheadOfAQuietDisk(t *testing.T) {
	const busyDiskCount, writeCount = 16, 15
	h := newHarness(t)
	sessions := h.startDisks(1 + busyDiskCount)
	h.acknowledgeAll(0)
	endpoint := h.links[0].endpoint.(wire.SplitEndpoint)
	for _, busy := range sessions[1:] {
		busy.Submit(newWrites(writeCount, maxSparseBlocks))
	}
	precedingBytes := h.countSparseWriteBytes(0)
	sessions[0].Submit(newWrites(1, 1))
	require.Equal(t, map[vdisk.ID]int{1: 1}, h.countMessages(endpoint.CollectSparse))
	require.Less(t, precedingBytes, nodeWaitingBytes)
}

// A quiet disk would otherwise lose that node, and wait for every delay of the other two.
func TestBusyDisksDoNotFillThePrimaryConnectionOfALaggingNode(t *testing.T) {
	const busyDiskCount, writeCount, roundCount, laggingIndex = 16, 15, 4, 2
	h := newHarness(t)
	sessions := h.startDisks(busyDiskCount)
	h.acknowledgeAll(laggingIndex)
	unansweredBytes := 0
	for round := range roundCount {
		for _, busy := range sessions {
			busy.Submit(newWrites(writeCount, maxSparseBlocks))
		}
		unansweredBytes += h.countSparseWriteBytes(laggingIndex)
		h.acknowledgeAll(0)
		h.acknowledgeAll(1)
		require.Equal(t, (1+round)*busyDiskCount*writeCount, h.finishedCount)
	}
	var violation error
	if unansweredBytes >= nodeWaitingBytes {
		violation = fmt.Errorf("the primary connection has %d unanswered bytes, expected less than %d", unansweredBytes, nodeWaitingBytes)
	}
	knownissue.ExpectFailure(t, "busy-disks-block-lagging-node", violation)
}

func TestStoppedSessionsLeaveTheSparsePoolToOthers(t *testing.T) {
	h := newHarness(t)
	for disk := range vdisk.ID(8) {
		session := h.start(h.attach(newTestConfig(1+disk, 1, 1)))
		h.acknowledgeAll(0)
		session.Submit(newWrites(200, 1))
		require.Equal(t, map[vdisk.ID]int{1 + disk: 128}, h.countMessages(h.links[0].endpoint.(wire.SplitEndpoint).CollectSparse))
		session.Stop()
	}
}

func TestQuietDiskBesideBusyOnesIsSparseAgainAfterASmallExcess(t *testing.T) {
	h := newHarness(t)
	sessions := h.startDisks(32)
	h.acknowledgeAll(0)
	for _, busy := range sessions[1:] {
		busy.Submit(newWrites(200, 1))
	}
	endpoint := h.links[0].endpoint.(wire.SplitEndpoint)
	sessions[0].Submit(newWrites(20, 1))
	require.Equal(t, 4, h.countMessages(endpoint.CollectBulk)[1])

	quiet := sessions[0].(*session)
	quiet.finishOperation(quiet.segments[0].unfinishedWrites.getFront().operation, nil, nil)
	sessions[0].Submit(newWrites(1, 1))
	require.Empty(t, endpoint.CollectBulk(h.batch))
}
