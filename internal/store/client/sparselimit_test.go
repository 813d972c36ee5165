package client

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
	"drainless/internal/testing/knownissue"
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

	var violation error
	if precedingBytes >= nodeWaitingBytes {
		violation = fmt.Errorf("%d unanswered bytes precede the quiet disk's write on the primary connection, expected less than %d", precedingBytes, nodeWaitingBytes)
	}
	knownissue.ExpectFailure(t, "many-disks-delay-quiet-neighbor", violation)
}
