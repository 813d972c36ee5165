package engine

import (
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readQueueDepth is the number of transfers that may wait for the device.
const readQueueDepth = 128

// ReadJob is a read for a ReadQueue.
type ReadJob interface {
	GetPendingRead() PendingRead
	// Run must call Finish, which waits for the device only if a transfer has failed.
	Run()
}

// ReadQueue loads the pages of pending reads with Linux asynchronous I/O. Two
// goroutines submit and reap them in batches, where a blocking read would cost a
// thread and several wake-ups each. It is optional, and no part of an Engine.
type ReadQueue struct {
	context   uintptr
	jobs      chan ReadJob
	transfers [readQueueDepth]transfer
	// idle has the transfers that are not in use.
	idle chan *transfer
	// batch has the transfers that are prepared and not yet submitted.
	batch []*transfer
	// submitted has one element for each transfer that the reaper must collect.
	submitted  chan struct{}
	goroutines sync.WaitGroup
	// lookups counts the jobs that have yet to submit their data, which their index pages locate.
	lookups sync.WaitGroup

	submittedCount, completedCount atomic.Uint64
}

// transfer is one run of consecutive pages. Its first field is struct iocb of
// linux/aio_abi.h, so a pointer to it is what io_submit takes.
type transfer struct {
	control struct {
		index                      uint64
		_                          [3]uint32 // The zero opcode is IOCB_CMD_PREAD.
		descriptor                 uint32
		address, sizeBytes, offset uint64
		_                          [2]uint64
	}
	file   *directoryFile
	blocks []Block
	// read is set last. It orders the other fields before the reaper's use of them.
	read atomic.Pointer[queuedRead]
}

// completionEvent is struct io_event.
type completionEvent struct {
	index, _  uint64
	result, _ int64
}

type queuedRead struct {
	job            ReadJob
	referenceCount atomic.Int32
}

var queuedReadPool = sync.Pool{New: func() any { return &queuedRead{} }}

func (q *ReadQueue) releaseRead(r *queuedRead) {
	if r.referenceCount.Add(-1) == 0 {
		job := r.job
		r.job = nil
		queuedReadPool.Put(r)
		if job.GetPendingRead().isLookupPending() {
			go q.submitData(job) // It may wait for a transfer, which needs this goroutine.
			return
		}
		job.Run()
		q.completedCount.Add(1)
	}
}

func (q *ReadQueue) submitData(job ReadJob) {
	defer q.lookups.Done()
	job.GetPendingRead().finishLookup()
	q.jobs <- job
}

// NewReadQueue starts a queue, which the caller must close.
func NewReadQueue() (*ReadQueue, error) {
	q := &ReadQueue{
		jobs:      make(chan ReadJob, readQueueDepth),
		idle:      make(chan *transfer, readQueueDepth),
		submitted: make(chan struct{}, readQueueDepth),
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, readQueueDepth, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil, os.NewSyscallError("io_setup (limited by fs.aio-max-nr)", errno)
	}
	for index := range q.transfers {
		q.transfers[index].control.index = uint64(index)
		q.idle <- &q.transfers[index]
	}
	q.goroutines.Go(q.runSubmitter)
	q.goroutines.Go(q.runReaper)
	return q, nil
}

// Submit has the queue call job.Run once the pages are loaded. It blocks while
// the queue is full.
func (q *ReadQueue) Submit(job ReadJob) {
	q.submittedCount.Add(1)
	if job.GetPendingRead().isLookupPending() {
		q.lookups.Add(1)
	}
	q.jobs <- job
}

// GetCounts returns the number of jobs that have been submitted, and that have run.
func (q *ReadQueue) GetCounts() (submittedCount, completedCount uint64) {
	return q.submittedCount.Load(), q.completedCount.Load()
}

// Close runs the remaining jobs. No call of Submit may be running or follow.
func (q *ReadQueue) Close() {
	q.lookups.Wait()
	close(q.jobs)
	q.goroutines.Wait()
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0)
}

func (q *ReadQueue) runSubmitter() {
	defer close(q.submitted)
	for job := range q.jobs {
		read, pending := queuedReadPool.Get().(*queuedRead), job.GetPendingRead()
		read.job = job
		read.referenceCount.Store(1)
		for blocks, data := range pending.iterateRuns() {
			q.prepareTransfer(read, blocks, data)
		}
		q.releaseRead(read)
		if len(q.jobs) == 0 {
			q.submitBatch()
		}
	}
}

// prepareTransfer adds a run to the batch, or leaves it to Finish.
func (q *ReadQueue) prepareTransfer(read *queuedRead, blocks []Block, data []byte) {
	stored := blocks[0].file.File
	if wrapper, isWrapper := stored.(FileWrapper); isWrapper {
		stored = wrapper.Unwrap() // A pinned page has been synced.
	}
	file, isDirectoryFile := stored.(*directoryFile)
	if !isDirectoryFile {
		return
	}
	if _, err := file.acquireHandle(0); err != nil {
		return
	}
	if len(q.idle) == 0 {
		q.submitBatch()
	}
	t := <-q.idle
	t.file, t.blocks = file, blocks
	t.control.descriptor, t.control.offset = uint32(file.descriptor), blocks[0].page*pageBytes
	// The job keeps data alive, and the heap does not move it.
	t.control.address, t.control.sizeBytes = uint64(uintptr(unsafe.Pointer(&data[0]))), uint64(len(data))
	read.referenceCount.Add(1)
	t.read.Store(read)
	q.batch = append(q.batch, t)
}

func (q *ReadQueue) submitBatch() {
	for remaining := q.batch; len(remaining) > 0; {
		count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(remaining)), uintptr(unsafe.Pointer(&remaining[0])))
		if errno != 0 {
			q.completeTransfer(remaining[0], -1)
			remaining = remaining[1:]
			continue
		}
		for range count {
			q.submitted <- struct{}{}
		}
		remaining = remaining[count:]
	}
	q.batch = q.batch[:0]
}

func (q *ReadQueue) runReaper() {
	events := make([]completionEvent, readQueueDepth)
	for range q.submitted {
		count, errno := uintptr(0), unix.EINTR
		for errno == unix.EINTR {
			count, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, q.context, 1, readQueueDepth, uintptr(unsafe.Pointer(&events[0])), 0, 0)
		}
		if errno != 0 {
			panic(os.NewSyscallError("io_getevents", errno)) // Only invalid arguments remain.
		}
		for i, event := range events[:count] {
			if i > 0 {
				<-q.submitted
			}
			q.completeTransfer(&q.transfers[event.index], event.result)
		}
	}
}

// completeTransfer leaves the blocks of a failed transfer to Finish, which reads
// them again one by one.
func (q *ReadQueue) completeTransfer(t *transfer, resultBytes int64) {
	read := t.read.Swap(nil)
	t.file.releaseHandle()
	t.blocks[0].isLoaded = resultBytes == int64(t.control.sizeBytes)
	t.file, t.blocks = nil, nil
	q.idle <- t
	q.releaseRead(read)
}
