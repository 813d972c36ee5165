package storetest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

// TestFailedStartsDoNotHideARollback rolls a node back by one write, which only its host has witnessed.
func TestFailedStartsDoNotHideARollback(t *testing.T) {
	for name, failStart := range map[string]func(*testing.T, *storetest.Node){
		"after loading the replicas": func(_ *testing.T, node *storetest.Node) { node.Start() },
		"after opening the engine": func(t *testing.T, node *storetest.Node) {
			opened, err := engine.Open(node.FileSystem, engine.Options{FileBytes: engine.MinFileBytes, Random: func() uint64 { return 1 }})
			require.NoError(t, err)
			require.NoError(t, opened.Close())
		},
	} {
		for _, isRolledBack := range []bool{true, false} {
			t.Run(name, func(t *testing.T) {
				f := newFixture(t)
				o, node := f.coldStart("a"), f.Nodes[0]
				f.write(o, 0, 1)
				f.RunFor(2 * quietPeriod)
				f.Authority.SetDown(true)
				snapshot := node.FileSystem.Clone()
				f.writeWithout(o, 2, 0, 2)
				if node.Crash(); isRolledBack {
					node.RollBack(snapshot)
				}
				for range 2 * wire.MaxBootCount {
					failStart(t, node)
					node.Crash()
				}
				node.Start()
				f.RunFor(4 * quietPeriod)
				require.Equal(t, isRolledBack, f.hasDetectedRollback(0))
			})
		}
	}
}

// The file system is full before the log has all of its reserved files. One of them becomes the destination of compaction.
func TestFullLogOfFourFilesStarts(t *testing.T) {
	const fileCount = 4
	data := make([]byte, vdisk.BlockBytes)
	for _, blockCount := range []uint32{0, 1} {
		cluster := storetest.New(storetest.NewScheduler(1), storetest.Config{})
		node, key := cluster.Nodes[0], engine.SegmentKey{Disk: 1}
		node.SetFull(true)
		require.EqualValues(t, fileCount*engine.MinFileBytes, node.Engine.GetStatistics().FileBytes)
		for block := range uint64(blockCount) {
			_, err := node.Engine.WriteSettled(key, engine.Write{
				Version: vdisk.Version{Epoch: 1, Sequence: 1}, FirstBlock: block, BlockCount: 1,
				Data: data, Checksums: []uint32{engine.ComputeChecksum(data)}, Purpose: engine.PurposeRecovery,
			})
			require.NoError(t, err)
		}
		_, err := node.Engine.Commit()
		require.NoError(t, err)
		incarnation := node.Engine.GetNodeState().Incarnation
		for index := range 2 * wire.MaxBootCount {
			node.Crash()
			require.NotPanics(t, node.Start, "start %d with %d blocks", index, blockCount)
		}
		require.Equal(t, incarnation, node.Engine.GetNodeState().Incarnation)
		require.EqualValues(t, blockCount*vdisk.BlockBytes, node.Engine.GetLiveBytes(key))
	}
}
