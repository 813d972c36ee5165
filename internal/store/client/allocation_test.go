//go:build !race

package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
)

// The race detector makes sync.Pool drop buffers.
func TestWritesAllocateNothingPerRequest(t *testing.T) {
	h := newHarness(t)
	session, writes := h.start(h.attach(newTestConfig(1, 1, 1))), newWrites(256, 4)
	session.EndReplay()
	allocationCount := testing.AllocsPerRun(50, func() {
		session.Submit(writes)
		for index := range vdisk.ReplicaCount {
			h.acknowledgeAll(index)
		}
	})
	require.Less(t, allocationCount, 4.0)
}
