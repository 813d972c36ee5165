package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func openTestDirectory(t testing.TB, path string) *Directory {
	t.Helper()
	directory, err := OpenDirectory(path)
	require.NoError(t, err)
	return directory
}

// TestConcurrentUse has readers check every block while a writer, commits and
// compaction recycle the files beneath them.
func TestConcurrentUse(t *testing.T) {
	const blockCount, writeCount = 200, 4000
	directory := openTestDirectory(t, t.TempDir())
	e := openEngine(t, directory, 4*MinFileBytes)
	var latest [blockCount]atomic.Uint64
	var isDone atomic.Bool
	var group errgroup.Group
	repeat := func(step func() error) {
		group.Go(func() (err error) {
			for ; err == nil && !isDone.Load(); runtime.Gosched() {
				err = step()
			}
			return err
		})
	}
	defer isDone.Store(true)
	repeat(func() error { _, err := e.Commit(); return err })
	repeat(func() error { _, err := e.Maintain(); return err })
	for range 2 {
		blocks, data := make([]Block, 4), make([]byte, 4*pageBytes+1)[1:] // O_DIRECT cannot use it.
		repeat(func() error {
			first := rand.Uint64N(blockCount - 3)
			minSequence := latest[first].Load()
			e.Read(testKey, first, blocks, data)
			for i, block := range blocks {
				if block.State != BlockZero && !bytes.Equal(getPage(data, i), newBlockData(testKey, first+uint64(i), block.Version)) ||
					i == 0 && block.Version.Sequence < minSequence {
					return fmt.Errorf("block %d reads as %+v", first+uint64(i), block)
				}
			}
			return nil
		})
	}
	random := rand.New(rand.NewPCG(5, 0))
	for sequence := uint64(1); sequence <= writeCount; sequence++ {
		block := (sequence - 1) % blockCount
		if sequence > blockCount {
			block = random.Uint64N(blockCount)
		}
		writeBlock(t, e, block, sequence)
		latest[block].Store(sequence)
		settleSequence(t, e, sequence-1)
		if sequence%32 == 0 {
			runUntilIdle(t, e)
		}
	}
	isDone.Store(true)
	require.NoError(t, group.Wait())
	require.Positive(t, e.GetStatistics().MovedBytes)
	require.NoError(t, e.Close())

	e = openEngine(t, directory, 0)
	defer e.Close()
	for block := range uint64(blockCount) {
		requireData(t, e, block, latest[block].Load())
	}
}

// TestConcurrentWriters has batches grow, be read and be committed while other
// writers still copy into them.
func TestConcurrentWriters(t *testing.T) {
	const writerCount, blockCount = 8, 4000
	system := openTestDirectory(t, t.TempDir())
	e := openEngine(t, system, 16*MinFileBytes)
	var group errgroup.Group
	for writer := range uint64(writerCount) {
		group.Go(func() (err error) {
			blocks, data := make([]Block, writerCount), make([]byte, writerCount*pageBytes)
			for block := writer; block < blockCount && err == nil; block += writerCount {
				version := newVersion(1, block+1)
				page := newBlockData(testKey, block, version)
				write := Write{Version: version, FirstBlock: block, BlockCount: 1, Data: page, Checksums: []uint32{ComputeChecksum(page)}}
				if _, err := e.Write(testKey, write); err != nil {
					return err
				}
				e.Read(testKey, block-writer, blocks, data)
				if slices.ContainsFunc(blocks, func(read Block) bool { return read.State == BlockCorrupt }) {
					return fmt.Errorf("blocks from %d read as %+v", block-writer, blocks)
				}
				if block%101 == 0 {
					_, err = e.Commit()
				}
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.NoError(t, e.Close())

	e = openEngine(t, system, 0)
	defer e.Close()
	for block := range uint64(blockCount) {
		requireData(t, e, block, block+1)
	}
}

func TestInterruptedFileCreationIsCleanedUp(t *testing.T) {
	path := t.TempDir()
	directory := openTestDirectory(t, path)
	for _, name := range []string{superblockName, formatFileName(0)} {
		require.NoError(t, os.WriteFile(filepath.Join(path, name), nil, 0o600))
	}
	e := openEngine(t, directory, MinFileBytes)
	writeBlock(t, e, 0, 1)
	require.NoError(t, e.Close())

	incompletePath := filepath.Join(path, formatFileName(40))
	require.NoError(t, os.WriteFile(incompletePath, []byte{0}, 0o600))
	e = openEngine(t, directory, MinFileBytes)
	defer e.Close()
	requireData(t, e, 0, 1)
	require.NoFileExists(t, incompletePath)
}
