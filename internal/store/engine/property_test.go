package engine

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
)

var seedCount = flag.Uint64("seeds", 20, "number of seeds of TestCrashRecoveryMatchesModel")

var isRaceBuild bool

// skipInRaceBuild is for a long test that starts no goroutine.
func skipInRaceBuild(t *testing.T) {
	if isRaceBuild {
		t.Skip("it runs on one goroutine")
	}
}

// crashRun applies random operations, faults and crashes to an engine and to the model.
type crashRun struct {
	t         *testing.T
	random    *rand.Rand
	system    *MemoryFileSystem
	fileBytes int64
	engine    *Engine
	model     model
	// changes has the change to the model for each position of the log.
	changes         []func(model)
	durablePosition Position
	bootCount       uint64
	sequence        uint64
	blocks          []uint64
	pendingReads    []func()
	// canInterleave lets the next file operation run other operations first.
	canInterleave bool

	crashCount, lostCount, fullCount int
	statistics                       Statistics
}

// Clusters of blocks straddle the boundaries of chunks.
var clusterStarts = []uint64{0, ChunkBlocks - 12, 3*ChunkBlocks + 4}

const clusterBlocks = 24

func newCrashRun(t *testing.T, seed uint64) *crashRun {
	r := &crashRun{t: t, random: rand.New(rand.NewPCG(seed, 0)), system: NewMemoryFileSystem(), model: model{}}
	r.fileBytes = MinFileBytes << r.random.IntN(3)
	for _, start := range clusterStarts {
		for offset := range uint64(clusterBlocks) {
			r.blocks = append(r.blocks, start+offset)
		}
	}
	r.blocks = append(r.blocks, ChunkBlocks+500, 2*ChunkBlocks+1)
	if r.random.IntN(3) == 0 {
		r.system.SetCapacity(6*r.fileBytes + int64(150+r.random.IntN(150))*pageBytes)
	}
	r.reopen()
	return r
}

func (r *crashRun) drawVersion() vdisk.Version {
	sequence := max(r.sequence, 21) - r.random.Uint64N(20)
	return newVersion(1+sequence/50, sequence)
}

// drawExtent makes a version either a zero range or data, never both.
func (r *crashRun) drawExtent() Extent {
	r.sequence++
	extent := Extent{Version: r.drawVersion(), BlockCount: 1 + r.random.Uint32N(4)}
	if r.random.IntN(20) == 0 {
		extent.BlockCount = clusterBlocks
	}
	extent.FirstBlock = clusterStarts[r.random.IntN(len(clusterStarts))] + r.random.Uint64N(clusterBlocks+1-uint64(extent.BlockCount))
	extent.IsZero = extent.Version.Sequence%11 == 0
	if extent.Version.Sequence%77 == 0 {
		extent.BlockCount = 1 + r.random.Uint32N(3*ChunkBlocks)
	}
	return extent
}

// record applies change to the model if the engine logged a mutation.
func (r *crashRun) record(position Position, err error, change func(model)) {
	switch {
	case errors.Is(err, ErrFull):
		r.fullCount++
	case err != nil:
		require.ErrorIs(r.t, err, ErrInjected)
	case position > Position(len(r.changes)):
		r.changes = append(r.changes, change)
		change(r.model)
	}
	require.EqualValues(r.t, len(r.changes), r.engine.GetAppliedPosition())
}

func (r *crashRun) mutate() {
	r.engine.index.droppedBlockCount = int(r.sequence%2) * deletionStepBlockCount // Half of the zero ranges detach chunks.
	key := SegmentKey{Disk: vdisk.ID(r.random.IntN(2)), Index: uint32(r.random.IntN(5) / 4)}
	if hasRandomCuts && r.random.IntN(16) == 0 {
		r.changeCuts(key)
	}
	switch draw := r.random.IntN(200); {
	case draw < 130:
		extent, isSettled := r.drawExtent(), draw < 15
		position, _, err := r.engine.storeWrites(key, []Write{newWrite(key, extent)}, isSettled)
		r.record(position, err, func(m model) { m.ensureSegment(key).write(extent, isSettled) })
	case draw < 180:
		watermark := r.drawVersion()
		position, err := r.engine.Settle(key, watermark)
		r.record(position, err, func(m model) { m.ensureSegment(key).settle(watermark) })
	case draw < 188:
		low, high := r.drawVersion(), r.drawVersion()
		position, err := r.engine.Void(key, low, high)
		r.record(position, err, func(m model) { m.ensureSegment(key).discardWrites(low, high) })
	case draw < 199:
		// Large blobs make records span files, and checkpoints span commits.
		metadata := slices.Repeat([]byte{byte(r.sequence)}, []int{0, 100, 100, 5000, 70_000}[r.random.IntN(5)])
		position, err := r.engine.SetMetadata(key, metadata)
		r.record(position, err, func(m model) { m.ensureSegment(key).metadata = metadata })
	case hasRandomCuts && r.sequence%3 > 0:
		position, err := r.engine.RetireSegment(key)
		r.record(position, err, func(m model) {
			m[key.GetRetired()] = m[key]
			delete(m, key)
		})
	default:
		position, err := r.engine.DeleteSegment(key)
		r.record(position, err, func(m model) { delete(m, key) })
	}
}

// beginRead pins a block, whose data must survive until some later step.
func (r *crashRun) beginRead() {
	key, block := SegmentKey{}, r.blocks[r.random.IntN(len(r.blocks))]
	blocks, data := make([]Block, 1), make([]byte, pageBytes)
	read := NewPendingRead(block, blocks, data)
	r.engine.BeginReads(key, []*PendingRead{&read})
	s := cmp.Or(r.model[key], &modelSegment{})
	expected := findHighest(block, s.settled, s.unsettled)
	r.pendingReads = append(r.pendingReads, func() {
		read.Finish()
		require.Equal(r.t, expected.version, blocks[0].Version)
		require.True(r.t, expected.isZero || slices.Equal(newBlockData(key, block, expected.version), data), "pinned block %d changed", block)
	})
}

// interleavingFileSystem runs operations while Maintain has released the engine's mutex.
type interleavingFileSystem struct {
	FileSystem
	run *crashRun
}

type interleavingFile struct {
	File
	run *crashRun
}

func (s interleavingFileSystem) wrapFile(name string, file File) File {
	if name == superblockName || file == nil {
		return file
	}
	return interleavingFile{file, s.run}
}

func (s interleavingFileSystem) Open(name string) (File, int64, error) {
	file, sizeBytes, err := s.FileSystem.Open(name)
	return s.wrapFile(name, file), sizeBytes, err
}

func (s interleavingFileSystem) Create(name string, sizeBytes int64, isZeroFilled bool) (File, error) {
	file, err := s.FileSystem.Create(name, sizeBytes, isZeroFilled)
	return s.wrapFile(name, file), err
}

func (f interleavingFile) ReadAt(data []byte, offset int64) (int, error) {
	f.run.interleaveOperations()
	return f.File.ReadAt(data, offset)
}

func (f interleavingFile) Sync() error {
	f.run.interleaveOperations()
	return f.File.Sync()
}

func (r *crashRun) interleaveOperations() {
	if !r.canInterleave || r.random.IntN(3) > 0 {
		return
	}
	r.canInterleave = false
	for range r.random.IntN(8) {
		r.mutate()
	}
	r.beginRead()
	_, _ = r.engine.ListSettled(SegmentKey{}, r.random.Uint32N(4)) // An injected fault may fail it.
	if r.random.IntN(2) == 0 {
		r.durablePosition, _ = r.engine.Commit() // The next one fails too.
	}
	r.canInterleave = true
}

func (r *crashRun) step() {
	var err error
	switch draw := r.random.IntN(1000); {
	case draw < 500:
		r.mutate()
	case draw < 680:
		r.durablePosition, err = r.engine.Commit()
	case draw < 950:
		r.canInterleave = indexCacheBytes != 0
		_, err = r.engine.Maintain()
		r.canInterleave = false
	case draw < 960:
		err = r.engine.Confirm()
	case draw < 980:
		r.beginRead()
	case draw < 990:
		for _, finish := range r.pendingReads {
			finish()
		}
		r.pendingReads = nil
	case draw < 996:
		r.system.FailAfter(r.random.IntN(8))
	case draw < 998:
		requireModel(r.t, r.engine, r.model, r.blocks)
	default:
		r.reopen()
	}
	if err != nil {
		require.ErrorIs(r.t, err, ErrInjected)
		r.reopen()
	}
}

// reopen crashes the machine or only the process, also during recovery, and
// checks that the engine has a prefix of the mutations with all durable ones.
func (r *crashRun) reopen() {
	r.collectStatistics()
	r.pendingReads = nil
	for {
		r.system.FailAfter(-1)
		if r.random.IntN(4) > 0 {
			r.system.Crash(r.random)
		}
		if r.random.IntN(4) == 0 {
			r.system.FailAfter(r.random.IntN(12))
		}
		var err error
		if r.engine, err = Open(interleavingFileSystem{r.system, r}, Options{FileBytes: r.fileBytes, IndexCacheBytes: indexCacheBytes, Random: r.random.Uint64}); err == nil {
			break
		}
		require.ErrorIs(r.t, err, ErrInjected)
		require.NotErrorIs(r.t, err, ErrCorruptLog)
	}
	r.crashCount++

	// Each boot, even a failed one, may have added a position.
	recovered := r.engine.GetRecoveredState()
	require.GreaterOrEqual(r.t, recovered.BootCount, r.bootCount)
	position := recovered.Position - (recovered.BootCount - r.bootCount)
	require.GreaterOrEqual(r.t, position, r.durablePosition)
	require.LessOrEqual(r.t, position, Position(len(r.changes)))
	r.lostCount += len(r.changes) - int(position)
	r.changes = r.changes[:position]
	state := r.engine.GetNodeState()
	require.Equal(r.t, NodeState{recovered.Incarnation, recovered.BootCount + 1, recovered.Position + 1}, state)
	for len(r.changes) < int(state.Position) {
		r.changes = append(r.changes, func(model) {})
	}
	r.bootCount, r.durablePosition, r.model = state.BootCount, state.Position, model{}
	for _, change := range r.changes {
		change(r.model)
	}
	requireModel(r.t, r.engine, r.model, r.blocks)
}

func (r *crashRun) collectStatistics() {
	if r.engine != nil {
		r.statistics.MovedBytes += r.engine.GetStatistics().MovedBytes
		r.statistics.CheckpointCount += r.engine.GetStatistics().CheckpointCount
	}
}

func TestCrashRecoveryMatchesModel(t *testing.T) {
	var total crashRun
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			r := newCrashRun(t, seed)
			for range 1500 {
				r.step()
			}
			r.reopen()
			total.crashCount += r.crashCount
			total.lostCount += r.lostCount
			total.fullCount += r.fullCount
			total.statistics.MovedBytes += r.statistics.MovedBytes
			total.statistics.CheckpointCount += r.statistics.CheckpointCount
		})
	}
	t.Logf("%d crashes, %d lost mutations, %d refusals, %+v", total.crashCount, total.lostCount, total.fullCount, total.statistics)
	require.Positive(t, total.lostCount)
	require.Positive(t, total.fullCount)
	require.Positive(t, total.statistics.MovedBytes)
	require.Positive(t, total.statistics.CheckpointCount)
}

func TestEqualSeedsGiveEqualFiles(t *testing.T) {
	var images [2][]byte
	for i := range images {
		r := newCrashRun(t, 7)
		for range 1000 {
			r.step()
		}
		for _, file := range r.system.files {
			data := make([]byte, len(file.cached)*pageBytes)
			_, err := file.ReadAt(data, 0)
			require.NoError(t, err)
			images[i] = append(append(images[i], file.name...), data...)
		}
	}
	require.True(t, slices.Equal(images[0], images[1]))
}
