package engine

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type testReadJob struct {
	firstBlock uint64
	read       PendingRead
	finished   *sync.WaitGroup
}

func (j *testReadJob) GetPendingRead() PendingRead { return j.read }

func (j *testReadJob) Run() {
	j.read.Finish()
	j.finished.Done()
}

func countOpenFiles(t *testing.T, directoryPath string) (count int) {
	links, err := filepath.Glob("/proc/self/fd/*")
	require.NoError(t, err)
	for _, link := range links {
		if target, _ := os.Readlink(link); strings.HasPrefix(target, directoryPath+"/") {
			count++
		}
	}
	return count
}

// TestReadQueueWithFewDescriptors has more files than descriptors, reads with
// more runs than the queue has transfers, and transfers that fail.
func TestReadQueueWithFewDescriptors(t *testing.T) {
	const blockCount, maxOpenCount = 600, 4
	path := t.TempDir()
	directory := openTestDirectory(t, path)
	directory.descriptors.maxCount = maxOpenCount
	e := openEngine(t, directory, MinFileBytes)
	random := rand.New(rand.NewPCG(7, 0))
	for index, block := range random.Perm(blockCount) {
		writeBlock(t, e, uint64(block), uint64(block)+1)
		if index%10 == 0 {
			runUntilIdle(t, e)
			require.LessOrEqual(t, countOpenFiles(t, path), maxOpenCount)
		}
	}
	require.NoError(t, e.Close())
	require.Zero(t, countOpenFiles(t, path))
	e = openEngine(t, directory, MinFileBytes)
	defer e.Close()
	require.Greater(t, len(e.files.slots), 10*maxOpenCount)
	require.LessOrEqual(t, countOpenFiles(t, path), maxOpenCount)

	// One transfer is short, and its first page is corrupt.
	var damaged [1]Block
	read := e.BeginRead(testKey, ViewHighest, 300, damaged[:], allocateAligned(pageBytes))
	damagedFile, damagedPage := damaged[0].file, damaged[0].page
	read.Finish()
	require.NoError(t, os.Truncate(filepath.Join(path, formatFileName(damagedFile.slot)), int64(damagedPage)*pageBytes+512))

	queue, err := NewReadQueue()
	require.NoError(t, err)
	var finished sync.WaitGroup
	var jobs []*testReadJob
	var expectedStates [blockCount]BlockState
	for index := range 200 {
		count := 1 + random.IntN(4)
		if index%50 == 0 {
			count = blockCount
		}
		job := &testReadJob{firstBlock: random.Uint64N(uint64(blockCount - count + 1)), finished: &finished}
		data := allocateAligned(count*pageBytes + 1)[index%7/6:][:count*pageBytes] // O_DIRECT refuses every seventh.
		job.read = e.BeginRead(testKey, ViewHighest, job.firstBlock, make([]Block, count), data)
		for i, block := range job.read.blocks {
			if expectedStates[job.firstBlock+uint64(i)] = BlockData; block.file == damagedFile && block.page >= damagedPage {
				expectedStates[job.firstBlock+uint64(i)] = BlockCorrupt
			}
		}
		finished.Add(1)
		queue.Submit(job)
		jobs = append(jobs, job)
	}
	queue.Close()
	finished.Wait()
	for _, job := range jobs {
		for i, block := range job.read.blocks {
			number := job.firstBlock + uint64(i)
			require.Equal(t, expectedStates[number], block.State, "block %d", number)
			if block.State == BlockData {
				require.Equal(t, newBlockData(testKey, number, newVersion(1, number+1)), getPage(job.read.data, i))
			}
		}
	}
	for _, file := range e.files.slots {
		require.True(t, file == nil || file.pinCount.Load() == 0)
	}
}

func TestUnsyncedFileKeepsItsDescriptor(t *testing.T) {
	directory := openTestDirectory(t, t.TempDir())
	directory.descriptors.maxCount = 1
	written := directory.newFile("written")
	_, err := written.acquireHandle(os.O_CREATE)
	require.NoError(t, err)
	require.False(t, written.evictDescriptor())
	written.releaseHandle()
	_, err = written.WriteAt(allocateAligned(pageBytes), 0)
	require.NoError(t, err)
	require.False(t, written.evictDescriptor())
	require.NoError(t, written.Sync())
	require.True(t, written.evictDescriptor())
	require.NoError(t, written.Close())
	_, err = written.ReadAt(allocateAligned(pageBytes), 0)
	require.ErrorIs(t, err, os.ErrClosed)
}

func TestLaterReadsDoNotHideAPendingTransfer(t *testing.T) {
	queue, err := NewReadQueue()
	require.NoError(t, err)
	defer queue.Close()
	e := openEngine(t, openTestDirectory(t, t.TempDir()), MinFileBytes)
	defer e.Close()
	writeBlock(t, e, 0, 1)
	commitLog(t, e)
	var finished sync.WaitGroup
	newJob := func() *testReadJob {
		finished.Add(1)
		return &testReadJob{read: e.BeginRead(testKey, ViewHighest, 0, make([]Block, 1), allocateAligned(pageBytes)), finished: &finished}
	}
	// The transfer of the first job is prepared, and stays pending since it is not submitted.
	queue.submittedCount.Add(1)
	var batch submission
	hung := &queuedRead{job: newJob()}
	for blocks, data := range hung.job.GetPendingRead().iterateRuns() {
		queue.prepareTransfer(&batch, hung, blocks, data)
	}
	queue.Submit(newJob())
	require.Eventually(t, func() bool { return queue.completedCount.Load() == 1 }, time.Minute, time.Millisecond)
	require.False(t, queue.HasFinished(1))
	queue.submitBatch(&batch)
	finished.Wait()
	require.True(t, queue.HasFinished(1))
}
