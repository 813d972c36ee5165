//go:build testhooks

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/storetest"
)

// The node has sent no Hello from the empty directory, so only the snapshot shows that its data is gone.
func TestOperatorGivesUpADirectoryThatAnEmptySnapshotReplaces(t *testing.T) {
	createProfile := func(s *storetest.Scheduler) profile {
		p := drawProfile(s)
		p.hasCorruption, p.maxSealCount = false, 0
		return p
	}
	requireNoViolation(t, 1, runScenario(1, nil, createProfile, func(w *world) {
		w.startVM()
		node := w.Nodes[0]
		original := node.FileSystem
		w.stopStore(node)
		node.Wipe()
		w.takeStoreSnapshot(node)
		node.FileSystem = original
		require.True(t, w.restoreStoreSnapshot(time.Millisecond))
		require.Same(t, node, w.faults.lostNode)
		w.settleCluster(true)
	}))
}
