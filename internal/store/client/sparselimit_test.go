package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

func TestBusyDisksDoNotFillThePrimaryConnectionAheadOfAQuietDisk(t *testing.T) {
	// A node stops reading a connection whose waiting requests have nodeWaitingBytes (maxWaitingBytes in package server).
	const busyDiskCount, writeCount, nodeWaitingBytes = 16, 15, 4 << 20
	h := newHarness(t)
	sessions := make([]vdisk.Session, 1+busyDiskCount)
	for index := range sessions {
		sessions[index] = h.start(h.attach(newTestConfig(vdisk.ID(1+index), 1, 1)))
	}
	h.acknowledgeAll(0)
	endpoint := h.links[0].endpoint.(wire.SplitEndpoint)
	for _, busy := range sessions[1:] {
		busy.Submit(newWrites(writeCount, maxSparseBlocks))
	}
	precedingBytes := 0
	for _, messageCount := range h.countMessages(endpoint.CollectSparse) {
		precedingBytes += messageCount * maxSparseBlocks * vdisk.BlockBytes
	}
	sessions[0].Submit(newWrites(1, 1))
	require.Equal(t, map[vdisk.ID]int{1: 1}, h.countMessages(endpoint.CollectSparse))
	require.Less(t, precedingBytes, nodeWaitingBytes)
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
	sessions := make([]vdisk.Session, 32)
	for index := range sessions {
		sessions[index] = h.start(h.attach(newTestConfig(vdisk.ID(1+index), 1, 1)))
	}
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
