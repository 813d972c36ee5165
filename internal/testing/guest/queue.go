package guest

import (
	"time"
	"unsafe"

	"drainless/internal/platform/clock"
	"drainless/internal/testing/guest/workload"
	"drainless/internal/testing/history"
	"drainless/internal/virtio/virtioblk"
	"drainless/internal/virtio/virtqueue"
	"drainless/internal/vmm/standin/spec"
)

// queue is the driver of one virtqueue. A request takes one head, whose
// indirect table is in the head's slot.
type queue struct {
	disk           *disk
	index          int
	state          *queueState
	driver         *virtqueue.Driver
	hasUnpublished bool
}

var operationCodes = [...]struct {
	requestType virtioblk.RequestType
	recorded    history.Operation
}{
	workload.Read:  {virtioblk.TypeRead, history.OperationRead},
	workload.Write: {virtioblk.TypeWrite, history.OperationWrite},
	workload.Flush: {virtioblk.TypeFlush, history.OperationFlush},
}

func newQueue(d *disk, index int) (*queue, error) {
	stateAddress := d.layout.QueueStatesAddress + uint64(index)*spec.QueueStateBytes
	cursorAddress := stateAddress + uint64(unsafe.Offsetof(queueState{}.usedCursor))
	driver, err := virtqueue.NewDriver(d.machine.memory, d.layout.Rings[index], cursorAddress, true)
	if err != nil {
		return nil, err
	}
	return &queue{disk: d, index: index, state: getValue[queueState](d.machine.bytes, stateAddress), driver: driver}, nil
}

func (q *queue) initializeMemory() {
	for head := range uint16(q.disk.spec.QueueDepth) {
		entry, _ := q.getSlot(head)
		entry.nextFreeHead = head + 1
	}
}

func (q *queue) getSlot(head uint16) (entry *slot, address uint64) {
	d := q.disk
	address = d.layout.SlotsAddress + (uint64(head)*uint64(d.spec.QueueCount)+uint64(q.index))*spec.SlotBytes
	return getValue[slot](d.machine.bytes, address), address
}

func (q *queue) hasFreeSlot() bool { return uint32(q.state.freeHead) < q.disk.spec.QueueDepth }

func (m *machine) getBuffer(entry *slot) (bytes []byte, address uint64) {
	address = m.layout.Buffers.Address + uint64(entry.bufferPage)*spec.PageBytes
	return m.bytes[address:][:uint64(entry.request.BlockCount)*spec.BlockBytes], address
}

// submitRequests submits a batch of due requests, oldest first. It returns the
// guest time at which it can submit more without a completion.
func (m *machine) submitRequests() time.Duration {
	if m.state.isShutdownRequested {
		return workload.Never
	}
	now := m.getTime()
	defer func() {
		for _, d := range m.disks {
			d.publishRequests()
		}
	}()
	bufferPageCount := m.layout.Buffers.SizeBytes / spec.PageBytes
	for budget := maxBatchPages; budget > 0; {
		d, wakeTime := m.selectDueDisk(now)
		if d == nil {
			return wakeTime
		}
		blockCount := d.state.due.BlockCount
		// Younger requests wait too, or small ones would starve a large one.
		bufferPage, isAllocated := m.bufferBitmap.allocateRange(uint64(blockCount), bufferPageCount)
		if !isAllocated && blockCount > 0 {
			return workload.Never
		}
		d.selectQueue().submitDueRequest(uint32(bufferPage))
		budget -= max(int(blockCount), 1)
	}
	return now
}

// selectDueDisk returns the disk with a free slot whose due request is the
// oldest or, if there is none, the guest time at which there may be one.
func (m *machine) selectDueDisk(now time.Duration) (oldest *disk, wakeTime time.Duration) {
	wakeTime = workload.Never
	for offset := range m.disks {
		// The rotation breaks ties fairly.
		d := m.disks[(m.state.submittedCount+uint64(offset))%uint64(len(m.disks))]
		if !d.hasFreeSlot() {
			continue
		}
		if d.state.due.Operation == 0 && d.getNextRequestTime() <= now {
			d.generateRequest(now)
		}
		if d.state.due.Operation == 0 {
			wakeTime = min(wakeTime, d.getNextRequestTime())
		} else if oldest == nil || d.state.dueTime < oldest.state.dueTime {
			oldest = d
		}
	}
	return oldest, wakeTime
}

// submitDueRequest records the disk's due request and adds it to the available ring.
func (q *queue) submitDueRequest(bufferPage uint32) {
	d, m, head := q.disk, q.disk.machine, q.state.freeHead
	entry, slotAddress := q.getSlot(head)
	request := d.state.due
	q.state.freeHead, q.hasUnpublished = entry.nextFreeHead, true
	d.state.due = workload.Request{}
	d.state.pendingCount++
	m.state.submittedCount++

	entry.id = history.NewRequestID(m.state.bootGrantNumber, m.state.submittedCount)
	entry.request, entry.bufferPage, entry.status = request, bufferPage, history.StatusUnset
	virtioblk.Header{
		Type:   operationCodes[request.Operation].requestType,
		Sector: request.FirstBlock * (spec.BlockBytes / virtioblk.SectorBytes),
	}.Encode(entry.header[:])
	m.memory.MarkDirty(slotAddress, spec.SlotBytes)

	buffer, bufferAddress := m.getBuffer(entry)
	for offset := 0; offset < len(buffer); offset += spec.BlockBytes {
		if request.Operation == workload.Write {
			history.FillBlock(buffer[offset:], d.spec.ID, request.FirstBlock*spec.BlockBytes+uint64(offset), entry.id)
		} else {
			history.InvalidateBlock(buffer[offset:])
		}
	}
	m.memory.MarkDirty(bufferAddress, uint64(len(buffer)))

	segments := [...]virtqueue.Segment{
		{Address: slotAddress + uint64(unsafe.Offsetof(entry.header)), Length: virtioblk.HeaderBytes},
		{Address: bufferAddress, Length: uint32(len(buffer))},
		{Address: slotAddress + uint64(unsafe.Offsetof(entry.status)), Length: 1},
	}
	readable, writable := segments[:1], segments[2:]
	switch request.Operation {
	case workload.Read:
		writable = segments[1:]
	case workload.Write:
		readable = segments[:2]
		d.markWritten(request)
	}
	if err := q.driver.AddIndirect(head, slotAddress+uint64(unsafe.Offsetof(entry.indirectTable)), readable, writable); err != nil {
		panic(err) // The layout puts every slot inside guest memory.
	}

	now := clock.Now()
	scheduledTime := d.state.dueTime - m.state.clockOffset
	if m.isClosedLoop() {
		scheduledTime = now
	}
	m.history.RecordSubmission(now, history.Submission{
		ID:            entry.id,
		Operation:     operationCodes[request.Operation].recorded,
		DiskIndex:     uint16(d.index),
		Queue:         uint16(q.index),
		FirstBlock:    request.FirstBlock,
		BlockCount:    request.BlockCount,
		ScheduledTime: scheduledTime,
	})
}

// reapCompletions handles a batch of used-ring entries and reports whether more
// may be waiting without an interrupt.
func (m *machine) reapCompletions() (hasMore bool) {
	budget := maxBatchPages
	for range m.queues {
		q := m.queues[m.nextPolledIndex]
		m.nextPolledIndex = (m.nextPolledIndex + 1) % len(m.queues)
		if !q.driver.HasUsed() {
			continue
		}
		for budget > 0 {
			element, isPresent := q.driver.PopUsed()
			if !isPresent {
				break
			}
			budget -= max(q.completeRequest(element.Head), 1)
		}
		// While entries remain the device need not interrupt. The last pop of a
		// queue is always followed by EnableInterrupts.
		if q.driver.HasUsed() || q.driver.EnableInterrupts() {
			hasMore = true
		}
		if budget <= 0 {
			return true
		}
	}
	return hasMore
}

// completeRequest records one used-ring entry, whatever its head, and returns
// the number of blocks that it parsed.
func (q *queue) completeRequest(head uint32) int {
	d, m := q.disk, q.disk.machine
	now := clock.Now()
	completion := history.Completion{DiskIndex: uint16(d.index), Queue: uint16(q.index), Head: head, Status: history.StatusUnset}
	var entry *slot
	var slotAddress uint64
	if head < d.spec.QueueDepth {
		entry, slotAddress = q.getSlot(uint16(head))
		completion.ID, completion.Status = entry.id, entry.status
	}
	if completion.ID != 0 && completion.Status == history.StatusOK && entry.request.Operation == workload.Read {
		buffer, _ := m.getBuffer(entry)
		completion.Stamps = m.stamps[:0]
		for offset := 0; offset < len(buffer); offset += spec.BlockBytes {
			stamp := history.ParseBlock(buffer[offset:], d.spec.ID, entry.request.FirstBlock*spec.BlockBytes+uint64(offset))
			completion.Stamps = append(completion.Stamps, stamp)
		}
	}
	m.history.RecordCompletion(now, completion)
	if completion.ID == 0 || completion.Status != history.StatusOK {
		m.state.errorCount++
	}
	// An entry that left the status unset is a duplicate of an earlier request on
	// this head. The device still owns the current one.
	if completion.ID == 0 || completion.Status == history.StatusUnset {
		return 0
	}
	m.bufferBitmap.assignRange(uint64(entry.bufferPage), uint64(entry.bufferPage+entry.request.BlockCount), false)
	entry.id, entry.nextFreeHead, q.state.freeHead = 0, q.state.freeHead, uint16(head)
	m.memory.MarkDirty(slotAddress, spec.SlotBytes)
	d.state.pendingCount--
	m.state.completedCount++
	return len(completion.Stamps)
}
