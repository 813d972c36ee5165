package engine

import (
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// readQueueDepth is the number of transfers that may wait for the device.
	readQueueDepth = 128
	// maxSubmissionCount transfers share a system call. Their pages fit in a CPU's cache.
	maxSubmissionCount = 32
)

// ReadJob is a read for a ReadQueue.
type ReadJob interface {
	GetPendingRead() PendingRead
	// Run must call Finish, which waits for the device only if a transfer has failed.
	Run()
}

// ReadQueue loads the pages of pending reads with Linux asynchronous I/O, where a blocking
// read would cost a thread and several wake-ups each. A caller submits its own transfers, and
// takes the completions that are ready by then. One goroutine waits for the others.
// It is optional, and no part of an Engine.
type ReadQueue struct {
	context   uintptr
	transfers [readQueueDepth]transfer
	// idle has the transfers that are not in use.
	idle chan *transfer
	// deferredCounts has the numbers of completions that submitters have left to the reaper. Nobody takes
	// more completions than it is owed, so the reaper never waits for one that another has taken.
	deferredCounts chan int
	reaper         sync.WaitGroup
	// lookups counts the jobs that have yet to submit their data, which their index pages locate.
	lookups sync.WaitGroup

	submittedCount, completedCount atomic.Uint64
}

// submission is the memory of one call of submitJobs.
type submission struct {
	// transfers are prepared and not yet submitted.
	transfers []*transfer
	events    [maxSubmissionCount]completionEvent
}

var submissionPool = sync.Pool{New: func() any { return &submission{} }}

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
	// jobCount is the queue's submittedCount when the transfer was prepared, or zero while it is idle.
	jobCount atomic.Uint64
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
	q.submitJobs(job)
}

// NewReadQueue starts a queue, which the caller must close.
func NewReadQueue() (*ReadQueue, error) {
	q := &ReadQueue{idle: make(chan *transfer, readQueueDepth), deferredCounts: make(chan int, readQueueDepth)}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, readQueueDepth, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil, os.NewSyscallError("io_setup (limited by fs.aio-max-nr)", errno)
	}
	for index := range q.transfers {
		q.transfers[index].control.index = uint64(index)
		q.idle <- &q.transfers[index]
	}
	q.reaper.Go(q.runReaper)
	return q, nil
}

// Submit has the queue call Run of each job once its pages are loaded. It blocks while the queue
// is full. It may run any caller's jobs itself, so the caller must hold no lock that one needs.
func (q *ReadQueue) Submit(jobs ...ReadJob) {
	q.submittedCount.Add(uint64(len(jobs)))
	for _, job := range jobs {
		if job.GetPendingRead().isLookupPending() {
			q.lookups.Add(1)
		}
	}
	q.submitJobs(jobs...)
}

// GetSubmittedCount returns the number of jobs that have been submitted.
func (q *ReadQueue) GetSubmittedCount() uint64 { return q.submittedCount.Load() }

// HasFinished reports whether jobCount jobs have run, and no transfer from the time of that GetSubmittedCount is pending.
func (q *ReadQueue) HasFinished(jobCount uint64) bool {
	for index := range q.transfers {
		if count := q.transfers[index].jobCount.Load(); count != 0 && count <= jobCount {
			return false
		}
	}
	return q.completedCount.Load() >= jobCount
}

// Close runs the remaining jobs. No call of Submit may be running or follow.
func (q *ReadQueue) Close() {
	q.lookups.Wait()
	close(q.deferredCounts)
	q.reaper.Wait()
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0)
}

func (q *ReadQueue) submitJobs(jobs ...ReadJob) {
	batch := submissionPool.Get().(*submission)
	defer submissionPool.Put(batch)
	for _, job := range jobs {
		read := queuedReadPool.Get().(*queuedRead)
		read.job = job
		read.referenceCount.Store(1)
		for blocks, data := range job.GetPendingRead().iterateRuns() {
			q.prepareTransfer(batch, read, blocks, data)
		}
		q.releaseRead(read)
	}
	q.submitBatch(batch)
}

// prepareTransfer adds a run to batch, or leaves it to Finish.
func (q *ReadQueue) prepareTransfer(batch *submission, read *queuedRead, blocks []Block, data []byte) {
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
	t := q.takeIdleTransfer(batch)
	t.file, t.blocks = file, blocks
	t.control.descriptor, t.control.offset = uint32(file.descriptor), blocks[0].page*pageBytes
	// The job keeps data alive, and the heap does not move it.
	t.control.address, t.control.sizeBytes = uint64(uintptr(unsafe.Pointer(&data[0]))), uint64(len(data))
	read.referenceCount.Add(1)
	t.jobCount.Store(q.submittedCount.Load())
	t.read.Store(read)
	batch.transfers = append(batch.transfers, t)
}

// takeIdleTransfer submits batch before it waits, since other callers may wait for those transfers.
func (q *ReadQueue) takeIdleTransfer(batch *submission) *transfer {
	if len(batch.transfers) < maxSubmissionCount {
		select {
		case t := <-q.idle:
			return t
		default:
		}
	}
	q.submitBatch(batch)
	return <-q.idle
}

func (q *ReadQueue) submitBatch(batch *submission) {
	owedCount := 0
	for remaining := batch.transfers; len(remaining) > 0; {
		count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(remaining)), uintptr(unsafe.Pointer(&remaining[0])))
		if errno != 0 {
			q.completeTransfer(remaining[0], -1)
			remaining = remaining[1:]
			continue
		}
		owedCount, remaining = owedCount+int(count), remaining[count:]
	}
	if batch.transfers = batch.transfers[:0]; owedCount == 0 {
		return
	}
	ready := q.takeEvents(batch.events[:owedCount], 0)
	if len(ready) < owedCount {
		q.deferredCounts <- owedCount - len(ready)
	}
	q.completeTransfers(ready)
}

func (q *ReadQueue) runReaper() {
	events := make([]completionEvent, readQueueDepth)
	for owedCount := range q.deferredCounts {
		for owedCount > 0 {
			for len(q.deferredCounts) > 0 {
				owedCount += <-q.deferredCounts
			}
			ready := q.takeEvents(events[:owedCount], 1)
			owedCount -= len(ready)
			q.completeTransfers(ready)
		}
	}
}

// takeEvents waits for minCount completions, and returns a prefix of events.
func (q *ReadQueue) takeEvents(events []completionEvent, minCount uintptr) []completionEvent {
	count, errno := uintptr(0), unix.EINTR
	for errno == unix.EINTR {
		count, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, q.context, minCount, uintptr(len(events)), uintptr(unsafe.Pointer(&events[0])), 0, 0)
	}
	if errno != 0 {
		panic(os.NewSyscallError("io_getevents", errno)) // Only invalid arguments remain.
	}
	return events[:count]
}

func (q *ReadQueue) completeTransfers(events []completionEvent) {
	for _, event := range events {
		q.completeTransfer(&q.transfers[event.index], event.result)
	}
}

// completeTransfer leaves the blocks of a failed transfer to Finish, which reads
// them again one by one.
func (q *ReadQueue) completeTransfer(t *transfer, resultBytes int64) {
	read := t.read.Swap(nil)
	t.file.releaseHandle()
	t.blocks[0].isLoaded = resultBytes == int64(t.control.sizeBytes)
	t.file, t.blocks = nil, nil
	t.jobCount.Store(0)
	q.idle <- t
	q.releaseRead(read)
}
