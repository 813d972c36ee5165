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

// ReadQueue loads the pages of pending reads with Linux asynchronous I/O, where a blocking
// read would cost a thread and several wake-ups. Callers submit their own batches and collect
// what has completed by then. One goroutine waits for the rest. It is no part of an Engine.
type ReadQueue struct {
	context   uintptr
	transfers [readQueueDepth]transfer
	// idle has the transfers that are not in use.
	idle chan *transfer
	// awaited has one element for each completion that the reaper must collect.
	awaited chan struct{}
	reaper  sync.WaitGroup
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

// submission is the reusable memory of one call of Load.
type submission struct {
	reads []*queuedRead
	// transfers are prepared and not yet submitted.
	transfers []*transfer
	events    [readQueueDepth]completionEvent
}

var (
	queuedReadPool = sync.Pool{New: func() any { return &queuedRead{} }}
	submissionPool = sync.Pool{New: func() any { return &submission{} }}
)

// releaseRead returns the job if that was the last reference, and otherwise nil.
func releaseRead(r *queuedRead) (job ReadJob) {
	if r.referenceCount.Add(-1) == 0 {
		job, r.job = r.job, nil
		queuedReadPool.Put(r)
	}
	return job
}

// NewReadQueue starts a queue, which the caller must close.
func NewReadQueue() (*ReadQueue, error) {
	q := &ReadQueue{idle: make(chan *transfer, readQueueDepth), awaited: make(chan struct{}, readQueueDepth)}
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

// Submit has job.Run called once the pages are loaded, possibly by the caller. It blocks
// while the queue is full.
func (q *ReadQueue) Submit(job ReadJob) {
	if len(q.Load([]ReadJob{job})) > 0 {
		job.Run()
	}
}

// Load starts jobs, and returns those that are loaded already, in the memory of jobs. The
// caller finishes those, and the queue calls Run of the others. It blocks while the queue is full.
func (q *ReadQueue) Load(jobs []ReadJob) (loaded []ReadJob) {
	s := submissionPool.Get().(*submission)
	defer submissionPool.Put(s)
	q.submittedCount.Add(uint64(len(jobs)))
	for _, job := range jobs {
		read, pending := queuedReadPool.Get().(*queuedRead), job.GetPendingRead()
		read.job, s.reads = job, append(s.reads, read)
		if read.referenceCount.Store(1); pending.isLookupPending() {
			q.lookups.Add(1)
		}
		for blocks, data := range pending.iterateRuns() {
			q.prepareTransfer(s, read, blocks, data)
		}
	}
	q.submitTransfers(s)
	loaded = jobs[:0]
	var located []ReadJob
	for _, read := range s.reads {
		switch job := releaseRead(read); {
		case job == nil:
		case job.GetPendingRead().finishLookup():
			located = append(located, job)
		default:
			loaded = append(loaded, job)
		}
	}
	s.reads = s.reads[:0]
	if q.completedCount.Add(uint64(len(loaded) + len(located))); len(located) > 0 {
		defer q.lookups.Add(-len(located))
		loaded = append(loaded, q.Load(located)...)
	}
	return loaded
}

// GetCounts returns the number of jobs that have been submitted, and that have been loaded.
func (q *ReadQueue) GetCounts() (submittedCount, completedCount uint64) {
	return q.submittedCount.Load(), q.completedCount.Load()
}

// Close runs the remaining jobs. No call of Submit or Load may be running or follow.
func (q *ReadQueue) Close() {
	q.lookups.Wait()
	close(q.awaited)
	q.reaper.Wait()
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0)
}

// prepareTransfer adds a run to s, or leaves it to Finish.
func (q *ReadQueue) prepareTransfer(s *submission, read *queuedRead, blocks []Block, data []byte) {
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
	var t *transfer
	select {
	case t = <-q.idle:
	default:
		q.submitTransfers(s)
		t = <-q.idle
	}
	t.file, t.blocks = file, blocks
	t.control.descriptor, t.control.offset = uint32(file.descriptor), blocks[0].page*pageBytes
	// The job keeps data alive, and the heap does not move it.
	t.control.address, t.control.sizeBytes = uint64(uintptr(unsafe.Pointer(&data[0]))), uint64(len(data))
	read.referenceCount.Add(1)
	t.read.Store(read)
	s.transfers = append(s.transfers, t)
}

// submitTransfers collects one completion for each transfer that it submits, or leaves that
// to the reaper. The completions may be those of other callers.
func (q *ReadQueue) submitTransfers(s *submission) {
	awaitedCount := 0
	for remaining := s.transfers; len(remaining) > 0; {
		count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(remaining)), uintptr(unsafe.Pointer(&remaining[0])))
		if errno != 0 {
			q.completeTransfer(remaining[0], -1)
			remaining = remaining[1:]
			continue
		}
		remaining, awaitedCount = remaining[count:], awaitedCount+int(count)
	}
	if s.transfers = s.transfers[:0]; awaitedCount == 0 {
		return
	}
	for range awaitedCount - q.collectCompletions(0, s.events[:awaitedCount]) {
		q.awaited <- struct{}{}
	}
}

func (q *ReadQueue) runReaper() {
	events := make([]completionEvent, readQueueDepth+1)
	for range q.awaited {
		for range q.collectCompletions(1, events[:1+len(q.awaited)]) - 1 {
			<-q.awaited
		}
	}
}

// collectCompletions waits for minCount completions, and handles up to len(events).
func (q *ReadQueue) collectCompletions(minCount uintptr, events []completionEvent) int {
	count, errno := uintptr(0), unix.EINTR
	for errno == unix.EINTR {
		count, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, q.context, minCount, uintptr(len(events)), uintptr(unsafe.Pointer(&events[0])), 0, 0)
	}
	if errno != 0 {
		panic(os.NewSyscallError("io_getevents", errno)) // Only invalid arguments remain.
	}
	for _, event := range events[:count] {
		q.completeTransfer(&q.transfers[event.index], event.result)
	}
	return int(count)
}

// completeTransfer leaves the blocks of a failed transfer to Finish, which reads
// them again one by one.
func (q *ReadQueue) completeTransfer(t *transfer, resultBytes int64) {
	read := t.read.Swap(nil)
	t.file.releaseHandle()
	t.blocks[0].isLoaded = resultBytes == int64(t.control.sizeBytes)
	t.file, t.blocks = nil, nil
	q.idle <- t
	if job := releaseRead(read); job != nil {
		if job.GetPendingRead().isLookupPending() {
			go q.submitData(job) // It may wait for a transfer, which needs this goroutine.
		} else {
			job.Run()
		}
		q.completedCount.Add(1)
	}
}

func (q *ReadQueue) submitData(job ReadJob) {
	defer q.lookups.Done()
	job.GetPendingRead().finishLookup()
	q.Submit(job)
}
