package storetest_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/client"
	"drainless/internal/store/engine"
)

// useLargeLogFiles rebuilds a node on a log whose checkpoints are rare, as with the default file size.
func (f *fixture) useLargeLogFiles(nodeIndex int) {
	files := engine.NewMemoryFileSystem()
	_, err := engine.Open(files, engine.Options{FileBytes: 1 << 20, Random: f.Random.Uint64})
	require.NoError(f.t, err)
	f.Nodes[nodeIndex].RollBack(files)
	f.Nodes[nodeIndex].Start()
	f.RunFor(quietPeriod)
	f.waitForRebuild()
}

// The lost commit may be the one in which the node deleted its data of the older generation.
func TestLostCommitRestoresNoWriteOfAnOlderGeneration(t *testing.T) {
	restoredCount := 0
	for seed := range uint64(100) {
		f := newMoveFixture(t)
		f.useLargeLogFiles(1)
		o := f.coldStart("a")
		f.write(o, 0, 1)
		f.writeWithout(o, 0, 0, 2)
		f.RunFor(quietPeriod)
		o.host.Crash()
		f.Nodes[2].Crash()
		f.recoverSegment(0b001, 0, 1, 3)
		f.waitForRebuild()
		o = f.coldStart("b")
		require.Equal(t, []value{1}, f.read(o, 0, 1))

		f.Nodes[1].Crash()
		f.Nodes[1].FileSystem.CorruptMetadata(rand.New(rand.NewPCG(seed, 0)), 3)
		f.Nodes[1].Start()
		if f.getStored(1, 0) == 2 {
			restoredCount++
		}
		f.RunFor(quietPeriod)
		f.waitForRebuild()
		f.requireEveryPairReads(o, 0, 1)
	}
	require.Positive(t, restoredCount)
}

func TestGenerationFailsReadsOfTheBlocksInTheLostCommitsOfItsSeed(t *testing.T) {
	const blockCount = 8
	failedReadCount := 0
	for seed := range uint64(40) {
		f := newFixture(t)
		f.useLargeLogFiles(0)
		o := f.coldStart("a")
		for block := range uint64(blockCount) {
			f.write(o, block, 1)
			f.RunFor(quietPeriod)
		}
		o.host.Crash()
		f.wipeNode(1)
		f.wipeNode(2)
		f.Nodes[0].Crash()
		f.Nodes[0].FileSystem.CorruptMetadata(rand.New(rand.NewPCG(seed, 0)), 3)
		f.Nodes[0].Start()
		f.RunFor(quietPeriod)
		f.restartNode(0) // Only the replica's metadata still shows the loss.
		f.recoverSegment(0b001, 0, 1, 2)
		f.waitForRebuild()
		o = f.coldStart("b")
		for block := range uint64(blockCount) {
			read := f.submit(o, newRead(block, 1))
			f.waitUntil(func() bool { return f.finished[read] })
			if errors.Is(read.Err, client.ErrLostRange) {
				failedReadCount++
			} else if !errors.Is(read.Err, client.ErrDataLoss) {
				require.NoError(t, read.Err)
				require.Equal(t, []value{1}, parseBlocks(read), "seed %d, block %d", seed, block)
			}
		}
	}
	require.Positive(t, failedReadCount)
}
