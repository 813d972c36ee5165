package guest

import (
	"time"

	"drainless/internal/testing/guest/workload"
	"drainless/internal/vmm/standin/control"
	"drainless/internal/vmm/standin/spec"
)

// maxScanGranules bounds one search of the written bitmap to a few microseconds.
const maxScanGranules = 1 << 18

// disk is the source of the requests to one device.
type disk struct {
	machine       *machine
	index         int
	spec          spec.Disk
	layout        *spec.DiskLayout
	generator     *workload.Generator
	state         *diskState
	queues        []*queue
	writtenBitmap bitmap
}

func newDisk(m *machine, index int) (*disk, error) {
	layout := &m.layout.Disks[index]
	d := &disk{
		machine:       m,
		index:         index,
		spec:          m.config.Machine.Disks[index],
		layout:        layout,
		generator:     workload.NewGenerator(&m.config.Machine, index),
		state:         getValue[diskState](m.bytes, layout.StateAddress),
		writtenBitmap: newBitmap(m.bytes, m.memory, layout.WrittenBitmap),
	}
	for queueIndex := range layout.Rings {
		q, err := newQueue(d, queueIndex)
		if err != nil {
			return nil, err
		}
		d.queues = append(d.queues, q)
	}
	return d, nil
}

func (d *disk) initializeMemory() {
	stream := uint64(d.machine.state.bootGrantNumber)<<32 | uint64(d.index)
	d.state.stream.Random = workload.NewRandom(d.machine.config.Machine.Workload.Seed, stream)
	d.state.nextArrivalTime = workload.Never
	for _, q := range d.queues {
		q.initializeMemory()
	}
}

func (d *disk) hasFreeSlot() bool { return uint64(d.state.pendingCount) < d.spec.GetSlotCount() }

// getNextRequestTime returns the guest time from which generateRequest has
// work: zero if it always has, and workload.Never if this phase has no more.
func (d *disk) getNextRequestTime() time.Duration {
	state := d.machine.state
	switch state.phase {
	case control.PhasePrefilling, control.PhaseReadingBack:
		if d.state.bulkBlock < d.spec.GetBlockCount() {
			return 0
		}
	case control.PhaseRunning, control.PhaseDraining:
		if state.phase == control.PhaseRunning && d.machine.isClosedLoop() {
			return 0
		}
		// The backlog of an open loop needs no queue: it is the arrivals from
		// nextArrivalTime until now, generated as slots become free.
		if d.state.nextArrivalTime <= state.arrivalEndTime {
			return d.state.nextArrivalTime
		}
	}
	return workload.Never
}

// generateRequest sets state.due, unless a read-back found nothing in the part
// of the bitmap that it searched.
func (d *disk) generateRequest(now time.Duration) {
	state := d.state
	state.dueTime = now
	switch d.machine.state.phase {
	case control.PhasePrefilling:
		d.generateBulkRequest(workload.Write, d.spec.GetBlockCount())
	case control.PhaseReadingBack:
		d.generateBulkRequest(workload.Read, d.seekWrittenBlocks())
	default:
		state.due = d.generator.DrawRequest(&state.stream)
		if !d.machine.isClosedLoop() {
			state.dueTime = state.nextArrivalTime
			state.nextArrivalTime = d.generator.DrawArrival(&state.stream, state.dueTime)
		}
	}
}

func (d *disk) generateBulkRequest(operation workload.Operation, endBlock uint64) {
	if blockCount := min(endBlock-d.state.bulkBlock, spec.BulkRequestBlocks); blockCount > 0 {
		d.state.due = workload.Request{Operation: operation, FirstBlock: d.state.bulkBlock, BlockCount: uint32(blockCount)}
		d.state.bulkBlock += blockCount
	}
}

// seekWrittenBlocks advances bulkBlock over blocks that were never written, and
// returns the end of the written blocks that start there.
func (d *disk) seekWrittenBlocks() (endBlock uint64) {
	blockCount, shift := d.spec.GetBlockCount(), d.layout.GranuleShift
	if !d.machine.isFirstBoot() {
		return blockCount
	}
	granule := d.state.bulkBlock >> shift
	scanEnd := min(granule+maxScanGranules, (blockCount-1)>>shift+1)
	granule = d.writtenBitmap.findBit(granule, scanEnd, true)
	d.state.bulkBlock = min(max(d.state.bulkBlock, granule<<shift), blockCount)
	runEnd := d.writtenBitmap.findBit(granule, min(granule+spec.BulkRequestBlocks, scanEnd), false)
	return min(runEnd<<shift, blockCount)
}

func (d *disk) markWritten(request workload.Request) {
	shift, lastBlock := d.layout.GranuleShift, request.FirstBlock+uint64(request.BlockCount)-1
	d.state.writtenGranuleCount += d.writtenBitmap.assignRange(request.FirstBlock>>shift, lastBlock>>shift+1, true)
}

// selectQueue returns a queue with a free slot. A batch stays on one queue for
// as long as it can, which dirties fewer ring pages.
func (d *disk) selectQueue() *queue {
	for !d.queues[d.state.nextQueueIndex].hasFreeSlot() {
		d.rotateQueue()
	}
	return d.queues[d.state.nextQueueIndex]
}

func (d *disk) rotateQueue() {
	d.state.nextQueueIndex = (d.state.nextQueueIndex + 1) % uint16(len(d.queues))
}

// publishRequests makes the submitted requests visible to the device.
func (d *disk) publishRequests() {
	var hasPublished, needsKick bool
	for _, q := range d.queues {
		if q.hasUnpublished {
			q.hasUnpublished, hasPublished = false, true
			needsKick = q.driver.Publish() || needsKick
		}
	}
	if needsKick {
		d.machine.kick(d.index)
	}
	if hasPublished {
		d.rotateQueue()
	}
}

// takeBases fills in the ring bases for a start: those of the last stop or,
// if a back end was lost since, used.idx. It reports whether they are the former.
func (d *disk) takeBases(bases []uint16) (areFromStop bool) {
	areFromStop = d.state.hasBases
	for index, q := range d.queues {
		if bases[index] = q.state.base; !areFromStop {
			bases[index] = q.driver.GetUsedIndex()
		}
	}
	d.state.hasBases = false
	d.machine.markRegistersDirty()
	return areFromStop
}

// storeBases keeps the ring bases of a stopped device for its next start.
func (d *disk) storeBases(bases []uint16) {
	for index, q := range d.queues {
		q.state.base = bases[index]
	}
	d.state.hasBases = true
	d.machine.markRegistersDirty()
}

// countCarriedRequests returns how many requests the stopped device has taken
// and not completed. Without the bases of a stop, it counts up to the end of the
// device's last scan, which the device publishes for the event index.
func (d *disk) countCarriedRequests() (count uint32) {
	for _, q := range d.queues {
		takenIndex := q.state.base
		if !d.state.hasBases {
			takenIndex = q.driver.GetKickIndex()
		}
		count += uint32(max(0, int16(takenIndex-q.driver.GetUsedIndex())))
	}
	return count
}
