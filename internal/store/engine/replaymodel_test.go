package engine

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var firstSeed = flag.Uint64("first-seed", 0, "first seed of TestReplayMatchesMemoryAfterDamage")

const damageRunChunkCount, damageRunChunkBlocks = 6, 40

// damageRun damages a log with a paged index, repairs it as a replica would, and compares
// memory with a replay of the durable files after each commit.
type damageRun struct {
	*Engine
	t          *testing.T
	random     *rand.Rand
	system     *MemoryFileSystem
	options    Options
	sequence   uint64
	expected   []blockVersion
	isRepaired bool
}

func newDamageRun(t *testing.T, seed uint64) *damageRun {
	r := &damageRun{t: t, random: rand.New(rand.NewPCG(seed, 1)), system: NewMemoryFileSystem(), isRepaired: true}
	r.options = Options{FileBytes: MinFileBytes << r.random.IntN(2), IndexCacheBytes: []int64{eagerCacheBytes, 512, 2048}[r.random.IntN(3)], Random: r.random.Uint64}
	for index := range uint64(damageRunChunkCount * damageRunChunkBlocks) {
		r.expected = append(r.expected, blockVersion{block: index/damageRunChunkBlocks*ChunkBlocks + index%damageRunChunkBlocks, isZero: true})
	}
	r.restart()
	return r
}

func (r *damageRun) restart() {
	r.system.Crash(nil)
	var err error
	r.Engine, err = Open(r.system, r.options)
	require.NoError(r.t, err)
}

func (r *damageRun) storeExtent(extent Extent) {
	_, err := r.WriteSettled(testKey, newWrite(testKey, extent))
	require.NoError(r.t, err)
}

func (r *damageRun) writeRandomExtent() {
	r.sequence++
	first := r.random.IntN(len(r.expected))
	blockCount := min(1+r.random.IntN(12), damageRunChunkBlocks-first%damageRunChunkBlocks)
	extent := Extent{newVersion(1, r.sequence), r.expected[first].block, uint32(blockCount), r.random.IntN(4) == 0}
	r.storeExtent(extent)
	for index := first; index < first+blockCount; index++ {
		r.expected[index].version, r.expected[index].isZero = extent.Version, extent.IsZero
	}
}

// runSteps ends with a commit, so that a crash loses no write.
func (r *damageRun) runSteps(stepCount int) {
	for range stepCount {
		if r.random.IntN(3) == 0 {
			r.writeRandomExtent()
		}
		if _, err := r.Maintain(); err != nil {
			require.False(r.t, r.isRepaired, "%v", err)
			require.ErrorIs(r.t, err, ErrIndexUnavailable)
		}
		if r.random.IntN(2) == 0 {
			r.commitAndCompare()
		}
	}
	r.commitAndCompare()
}

func listChunkIndexes(e *Engine) (indexes []uint32) {
	for _, unreadable := range e.ListUnreadableChunks() {
		indexes = append(indexes, unreadable.Chunk)
	}
	return indexes
}

// commitAndCompare requires that a replay knows every file in use and every loss that memory knows.
func (r *damageRun) commitAndCompare() {
	r.logUnreadableSetsIfPossible()
	commitLog(r.t, r.Engine)
	options := r.options
	options.Random = func() uint64 { return 1 }
	replayed, err := Open(r.system.Clone(), options)
	require.NoError(r.t, err)
	require.Zero(r.t, replayed.GetDamage().LostCommitCount)
	for slot := range uint32(len(r.files.slots)) {
		if r.index.pagedSlots.hasSlot(slot) && !replayed.index.pagedSlots.hasSlot(slot) {
			require.Failf(r.t, "a replay lacks a paged slot", "slot %d", slot)
		}
	}
	require.Subset(r.t, listChunkIndexes(replayed), listChunkIndexes(r.Engine))
	require.Equal(r.t, r.ListLost(testKey), replayed.ListLost(testKey))
	if len(r.index.detached) == 0 {
		require.Equal(r.t, r.index.livePageCount, replayed.index.livePageCount)
	}
	require.Equal(r.t, r.index.indexPageCount, replayed.index.indexPageCount)
}

// damageAndRestart prefers the moment of a running checkpoint, which the start may resume.
func (r *damageRun) damageAndRestart() {
	for stepCount := r.random.IntN(40); stepCount > 0 && !r.checkpoint.isRunning; stepCount-- {
		r.runSteps(1)
	}
	file := r.system.files[r.random.IntN(len(r.system.files))]
	switch r.random.IntN(4) {
	case 0:
		require.NoError(r.t, r.system.Remove(file.name))
	case 1:
		pageCount := max(0, len(file.durable)-1-r.random.IntN(4))
		file.cached, file.durable = file.cached[:pageCount], file.durable[:pageCount]
	case 2:
		r.system.CorruptMetadata(r.random, 2+r.random.IntN(6))
	default:
		r.system.CorruptIndexPages(r.Engine, testKey, r.random.Uint32N(damageRunChunkCount))
	}
	r.isRepaired = false
	r.restart()
}

func (r *damageRun) hasExpectedVersion(expected blockVersion) bool {
	blocks := make([]Block, 1)
	r.Read(testKey, expected.block, blocks, make([]byte, pageBytes))
	return blocks[0].Version == expected.version && (blocks[0].State == BlockData || blocks[0].State == BlockZero)
}

func (r *damageRun) repairBlocks() {
	for _, expected := range r.expected {
		if !r.hasExpectedVersion(expected) && !isZeroVersion(expected.version) {
			r.storeExtent(Extent{expected.version, expected.block, 1, expected.isZero})
		}
	}
	for _, unreadable := range r.ListUnreadableChunks() {
		_, err := r.DiscardIndexPages(unreadable)
		require.NoError(r.t, err)
	}
	r.isRepaired = true
}

func (r *damageRun) requireContents() {
	for _, expected := range r.expected {
		requireBlock(r.t, r.Engine, testKey, ViewHighest, expected)
	}
	requireAccounting(r.t, r.Engine)
}

// requireIdleBounds runs maintenance and scrubs without a mutation, and checks the Sizing of docs/internals/engine.md.
func (r *damageRun) requireIdleBounds() {
	const reserveFileCount = 12
	for range 30 {
		for r.StartScrub(); r.IsScrubRunning(); runUntilIdle(r.t, r.Engine) {
			r.AdvanceScrub(maxScrubCount)
		}
	}
	statistics := r.GetStatistics()
	tailBytes := uint64(checkpointInterval * r.index.getCheckpointBytes())
	require.LessOrEqual(r.t, statistics.FileBytes, 2*statistics.UsedBytes+tailBytes+reserveFileCount*uint64(r.options.FileBytes))
}

func TestReplayMatchesMemoryAfterDamage(t *testing.T) {
	skipInRaceBuild(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r := newDamageRun(t, seed)
			r.runSteps(150)
			for range 2 {
				r.damageAndRestart()
				if r.runSteps(r.random.IntN(20)); r.random.IntN(2) == 0 {
					r.restart()
				}
				r.repairBlocks()
				for range 2 {
					r.runSteps(r.random.IntN(60))
					r.requireContents()
					r.restart()
				}
			}
			r.runSteps(30)
			r.requireIdleBounds()
			r.requireContents()
			_, err := r.DeleteSegment(testKey)
			require.NoError(t, err)
			r.requireIdleBounds()
			require.False(t, slices.ContainsFunc(r.files.slots, func(file *logFile) bool { return file != nil && file.livePageCount > 0 }), "a file of an empty node has live pages")
		})
	}
}
