package blk

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/virtio/virtioblk"
)

// These bound the memory that a driver can make a device use for descriptions of
// requests. Further requests wait in their rings.
const (
	maxPendingCount        = 4096
	maxPendingSegmentCount = maxPendingCount * (maxSegmentCount + 2)
	// A replay reads each chain again. It exceeds this only if the driver has extended
	// the chains of pending requests.
	maxReplaySegmentCount = 4 * maxPendingSegmentCount
	// backlogTurnCount is how many requests a queue gives before the next one has its turn.
	backlogTurnCount = 32
)

// SetIntakeBlocked keeps new requests in their rings, or takes those that have waited.
func (d *Device) SetIntakeBlocked(isBlocked bool) {
	d.mutex.Lock()
	wasBlocked := d.isIntakeBlocked
	d.isIntakeBlocked = isBlocked
	d.unlock()
	if r := d.current.Load(); r != nil && wasBlocked && !isBlocked {
		r.scheduleScan()
	}
}

func (r *run) scheduleScan() {
	if r.schedule == nil {
		r.scanAllQueues()
	} else {
		r.schedule(r.scanAllQueues)
	}
}

func (r *run) scanAllQueues() { r.scanQueues(r.queues) }

// scanQueues takes the available requests of queues and dispatches them.
func (r *run) scanQueues(queues []*queue) {
	if r.takeAndComplete(queues) {
		r.dispatch()
	}
}

// takeAndComplete returns true if the caller has become the dispatcher.
func (r *run) takeAndComplete(queues []*queue) bool {
	defer r.device.unlockGuestMemory(r.device.lockGuestMemory())
	if !r.isOpen() || r.isReplayDeferred.Load() {
		return false
	}
	isFirstScan := !r.hasLoadedLog
	if isFirstScan {
		r.admitReplays()
		queues = r.queues
	}
	for _, q := range queues {
		if len(r.backlog) == 0 {
			r.takeRequests(q, maxPendingCount)
		} else if !q.isInBacklog {
			r.takeRequests(q, 0)
		}
	}
	// The previous run may have stopped between a completion and its interrupt.
	r.completeRequests(isFirstScan)
	return r.claimDispatcher()
}

// admitReplays admits the logged requests in counter order. All of them enter
// the overlap index before any is dispatched, because the previous attempt of
// each write may already be visible to a read.
func (r *run) admitReplays() {
	type loggedRequest struct {
		counter       uint64
		queuePosition uint16
		head          uint16
	}
	r.hasLoadedLog = true
	logged := make([]loggedRequest, 0, r.replayCount)
	for position, q := range r.queues {
		for head, counter := range q.log.IterateMarked() {
			logged = append(logged, loggedRequest{counter, uint16(position), head})
			r.nextCounter = max(r.nextCounter, counter+1)
		}
	}
	slices.SortFunc(logged, func(a, b loggedRequest) int { return cmp.Compare(a.counter, b.counter) })
	if len(logged) > 0 && testhook.IsMutated(testhook.SkipReplay) {
		logged = logged[1:]
	}
	r.pendingCount, r.replayCount = len(logged), len(logged)
	for _, entry := range logged {
		req := r.parseRequest(r.queues[entry.queuePosition], entry.head)
		if req == nil || !r.checkReplayedRange(req, entry.head) {
			return
		}
		if r.segmentCount > maxReplaySegmentCount {
			r.device.failQueue(req.queue, fmt.Errorf("the pending requests have more than %d buffers", maxReplaySegmentCount))
			return
		}
		if req.isReplayed = true; req.isWrite() {
			r.unsubmittedReplayCount++
		}
		r.admitRequest(req)
		req.nameRequest(entry.counter)
	}
}

func (r *run) canTakeRequest() bool {
	return !r.device.isIntakeBlocked && !r.device.limiter.isExhausted && r.pendingCount < maxPendingCount && r.segmentCount < maxPendingSegmentCount
}

func (r *run) canTakeBacklog() bool { return len(r.backlog) > 0 && r.canTakeRequest() }

// takeBacklog takes requests from the waiting queues in turn.
func (r *run) takeBacklog() {
	for r.isOpen() && r.canTakeBacklog() {
		q := r.backlog[0]
		r.backlog, q.isInBacklog = r.backlog[1:], false
		r.takeRequests(q, backlogTurnCount)
	}
	r.completeRequests(false)
}

// takeRequests logs and admits up to maxCount available requests of q, and adds q
// to the backlog if it has more. A malformed request stays in the ring, so every
// marked head gets one used element.
func (r *run) takeRequests(q *queue, maxCount int) {
	for takenCount := 0; r.isOpen(); takenCount++ {
		head, isAvailable, err := q.ring.PeekHead()
		if isAvailable && q.log.IsMarked(head) {
			err = fmt.Errorf("head %d is already in flight", head)
		}
		if err != nil {
			r.device.failQueue(q, err)
			return
		}
		if !isAvailable {
			return
		}
		if takenCount == maxCount || !r.canTakeRequest() {
			r.backlog, q.isInBacklog = append(r.backlog, q), true
			r.device.meter.recordBacklog(q)
			return
		}
		req := r.parseRequest(q, head)
		if req == nil {
			return
		}
		r.recordIntake(req, takenCount == 0)
		q.log.Mark(head, r.nextCounter)
		q.log.SetRangeChecksum(head, req.getRangeChecksum())
		q.ring.ConsumeHead()
		r.nextCounter++
		r.pendingCount++
		r.device.chargeRateLimit(req)
		r.admitRequest(req)
		req.nameRequest(r.nextCounter - 1)
	}
}

func (r *run) admitRequest(req *request) {
	if req.operation != 0 {
		r.storageRequestCount++
	}
	switch {
	case req.operation == 0:
		r.finishRequest(req)
	case req.isWrite():
		r.orderWrite(req)
	default:
		r.ready.pushRequest(req)
	}
}

// parseRequest reads the request at head. It returns nil if the run has stopped.
func (r *run) parseRequest(q *queue, head uint16) *request {
	if !r.isOpen() {
		return nil
	}
	req := r.allocateRequest(q, head)
	chain := &req.chain
	err := q.ring.ReadChain(head, chain)
	if err == nil && (chain.ReadableBytes < virtioblk.HeaderBytes || chain.WritableBytes == 0) {
		err = fmt.Errorf("%d readable and %d writable bytes cannot hold a header and a status", chain.ReadableBytes, chain.WritableBytes)
	}
	if err != nil {
		r.device.failQueue(q, fmt.Errorf("head %d: %w", head, err))
		return nil
	}
	r.segmentCount += len(chain.Segments)
	var headerBytes [virtioblk.HeaderBytes]byte
	if !r.copyFromGuest(req, 0, headerBytes[:]) {
		return nil
	}
	readableBytes, writableBytes := chain.ReadableBytes-virtioblk.HeaderBytes, chain.WritableBytes-1
	switch header := virtioblk.DecodeHeader(headerBytes[:]); header.Type {
	case virtioblk.TypeRead:
		r.setRange(req, vdisk.OperationRead, header.Sector, writableBytes)
	case virtioblk.TypeWrite:
		r.setRange(req, vdisk.OperationWrite, header.Sector, readableBytes)
	case virtioblk.TypeDiscard:
		r.parseZeroRequest(req, readableBytes, 0)
	case virtioblk.TypeWriteZeroes:
		r.parseZeroRequest(req, readableBytes, virtioblk.FlagUnmap)
	case virtioblk.TypeFlush:
		// Every completed write is already durable.
	case virtioblk.TypeGetID:
		var serial [virtioblk.SerialBytes]byte
		copy(serial[:], r.device.config.Serial)
		req.writtenBytes = uint32(min(writableBytes, virtioblk.SerialBytes))
		r.copyToGuest(req, chain.ReadableBytes, serial[:req.writtenBytes])
	default:
		req.status = virtioblk.StatusUnsupported
	}
	if !r.isOpen() {
		return nil
	}
	return req
}

func (r *run) parseZeroRequest(req *request, payloadBytes uint64, allowedFlags uint32) {
	if payloadBytes == 0 || payloadBytes%virtioblk.SectorRangeBytes != 0 {
		req.status = virtioblk.StatusIOError
		return
	}
	var rangeBytes [virtioblk.SectorRangeBytes]byte
	if !r.copyFromGuest(req, virtioblk.HeaderBytes, rangeBytes[:]) {
		return
	}
	sectors := virtioblk.DecodeSectorRange(rangeBytes[:])
	switch {
	case payloadBytes > virtioblk.SectorRangeBytes || sectors.Flags&^allowedFlags != 0:
		req.status = virtioblk.StatusUnsupported
	case sectors.SectorCount > maxZeroSectors:
		req.status = virtioblk.StatusIOError
	default:
		r.setRange(req, vdisk.OperationZero, sectors.Sector, uint64(sectors.SectorCount)*virtioblk.SectorBytes)
	}
}

// setRange makes req a storage request, unless its range is empty or invalid.
func (r *run) setRange(req *request, operation vdisk.Operation, sector, length uint64) {
	capacitySectors := r.device.config.SizeBytes / virtioblk.SectorBytes
	req.offset, req.length = sector*virtioblk.SectorBytes, length
	req.windowFirst, _ = req.getBlocks()
	req.windowBlockCount = min(max(r.device.config.MaxDispatchedBytes/vdisk.BlockBytes, 1), maxWindowBlockCount)
	switch {
	case length%virtioblk.SectorBytes != 0,
		sector > capacitySectors || length/virtioblk.SectorBytes > capacitySectors-sector,
		length >= math.MaxUint32:
		req.status = virtioblk.StatusIOError
	case length > 0:
		req.operation = operation
	}
}
