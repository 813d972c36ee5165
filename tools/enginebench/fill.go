package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
)

const (
	fillPercent     = 60
	fillWriteBlocks = 256
	writerCount     = 4
	// smallCommitBlocks is the size of the commits that a restart replays.
	smallCommitBlocks, largeCommitBlocks = 4, 256
)

// filler writes blocks of zeros to every segment of one disk, through the engine of a stopped node.
type filler struct {
	*engine.Engine
	directory     *sparseDirectory
	keys          []engine.SegmentKey
	segmentBlocks uint64
	sequence      atomic.Uint64
	// maxFileBytes is the highest Statistics.FileBytes.
	maxFileBytes uint64
}

// runWithEngine opens the log at path on a file system that the disk fills to fillPercent.
func (f *filler) runWithEngine(path string, run func() error) error {
	directory, err := engine.OpenDirectory(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	f.directory = &sparseDirectory{Directory: directory, path: path, lastCommits: map[*sparseFile]uint64{}}
	f.directory.availableBytes.Store(int64(storedBytes) / fillPercent * 100)
	if f.Engine, err = engine.Open(f.directory, engine.Options{FileBytes: int64(fileBytes), Random: rand.Uint64}); err != nil {
		return err
	}
	return errors.Join(run(), f.Close())
}

var (
	zeroData      = make([]byte, fillWriteBlocks*pageBytes)
	zeroChecksums = slices.Repeat([]uint32{engine.ComputeChecksum(zeroPage[:])}, fillWriteBlocks)
)

func (f *filler) newWrite(firstBlock uint64, blockCount uint32) engine.Write {
	sequence := f.sequence.Add(1)
	return engine.Write{
		Version: vdisk.Version{Epoch: vdisk.Epoch(1+sequence>>22) << 32, Sequence: sequence}, FirstBlock: firstBlock, BlockCount: blockCount,
		Data: zeroData[:blockCount*pageBytes], Checksums: zeroChecksums[:blockCount],
	}
}

// runWriters calls write and commits, for each segment in turn, until write reports false.
func (f *filler) runWriters(ctx context.Context, write func(key engine.SegmentKey, round uint64) (bool, error)) error {
	group, ctx := errgroup.WithContext(ctx)
	var runningCount atomic.Int32
	for keys := range slices.Chunk(f.keys, (len(f.keys)+writerCount-1)/writerCount) {
		runningCount.Add(1)
		group.Go(func() error {
			defer runningCount.Add(-1)
			for index := 0; ctx.Err() == nil; {
				if _, spareFileCount := f.GetWriteLoad(); spareFileCount <= 1 {
					time.Sleep(100 * time.Microsecond)
				} else if hasWritten, err := write(keys[index%len(keys)], uint64(index/len(keys))); err != nil || !hasWritten {
					return err
				} else {
					index++
				}
				if _, err := f.Commit(); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	group.Go(func() error {
		for runningCount.Load() > 0 {
			if hasProgressed, err := f.Maintain(); err != nil {
				return err
			} else if !hasProgressed {
				time.Sleep(100 * time.Microsecond)
			}
			f.maxFileBytes = max(f.maxFileBytes, f.GetStatistics().FileBytes)
		}
		return nil
	})
	return group.Wait()
}

func (f *filler) fillSequentially(ctx context.Context) error {
	defer f.printProgress("fill", time.Now(), f.GetStatistics(), uint64(storedBytes))
	return f.runWriters(ctx, func(key engine.SegmentKey, round uint64) (bool, error) {
		if round*fillWriteBlocks >= f.segmentBlocks {
			return false, nil
		}
		_, err := f.WriteSettled(key, f.newWrite(round*fillWriteBlocks, fillWriteBlocks))
		return true, err
	})
}

// overwriteUntil writes single blocks at uniformly random offsets.
func (f *filler) overwriteUntil(ctx context.Context, commitBlocks int, isDone func() bool) error {
	return f.runWriters(ctx, func(key engine.SegmentKey, _ uint64) (bool, error) {
		writes := make([]engine.Write, commitBlocks)
		for i := range writes {
			writes[i] = f.newWrite(rand.N(f.segmentBlocks), 1)
		}
		_, _, writeErr := f.WriteBatch(key, writes)
		_, settleErr := f.Settle(key, writes[commitBlocks-1].Version)
		return !isDone(), cmp.Or(writeErr, settleErr)
	})
}

func (f *filler) overwriteBytes(ctx context.Context, sizeBytes uint64) error {
	defer f.printProgress("overwrite", time.Now(), f.GetStatistics(), sizeBytes)
	endSequence := f.sequence.Load() + sizeBytes/pageBytes
	return f.overwriteUntil(ctx, largeCommitBlocks, func() bool { return f.sequence.Load() >= endSequence })
}

// writeLongestTail leaves the most that a restart can have to replay: small commits,
// up to shortly before the end of the next checkpoint.
func (f *filler) writeLongestTail(ctx context.Context) error {
	var periodBytes uint64 = math.MaxUint32 << 16
	for period := range 3 {
		f.directory.isTailDense.Store(period > 0)
		start := f.GetStatistics()
		err := f.overwriteUntil(ctx, smallCommitBlocks, func() bool {
			now := f.GetStatistics()
			if period == 2 {
				return now.WrittenBytes-start.WrittenBytes > periodBytes*9/10
			}
			return now.CheckpointCount > start.CheckpointCount
		})
		if periodBytes = f.GetStatistics().WrittenBytes - start.WrittenBytes; err != nil {
			return err
		}
	}
	return nil
}

func (f *filler) printProgress(label string, startTime time.Time, before engine.Statistics, sizeBytes uint64) {
	after, size := f.GetStatistics(), float64(sizeBytes)
	fmt.Printf("%s: %d GiB in %.0f s; per byte: %.2f written, %.2f moved, %.3f of index written and %.3f read; files at most %.3f times the data; index %d MiB\n",
		label, sizeBytes>>30, time.Since(startTime).Seconds(), float64(after.WrittenBytes-before.WrittenBytes)/size, float64(after.MovedBytes-before.MovedBytes)/size,
		float64(after.IndexWrittenBytes-before.IndexWrittenBytes)/size, float64(after.IndexReadBytes-before.IndexReadBytes)/size,
		float64(f.maxFileBytes)/float64(after.LiveBytes), after.IndexBytes>>20)
}
