package blk

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/virtio/guestmem"
	"drainless/internal/virtio/inflight"
	"drainless/internal/virtio/virtqueue"
)

// ErrStartInterrupted reports that Suspend, Reset or ImportLog overtook a Start.
var ErrStartInterrupted = errors.New("the device was stopped during its start")

// ErrStartPostponed marks an error of Storage.Start that the front end is not told
// of, because its device is stopped and started again before it is needed.
var ErrStartPostponed = errors.New("the start is postponed")

// ErrQueueMissing reports a start without a queue that has requests to replay.
var ErrQueueMissing = errors.New("is not part of the start")

// QueueConfig describes one queue that the driver uses.
type QueueConfig struct {
	Index  int
	Layout virtqueue.Layout
	// Base is the front end's index of the first request that was not taken. The
	// device derives that index from the log, and accepts only the same value or
	// used.idx, which a front end offers after it lost the back end.
	Base uint16
}

// StartConfig is the guest's side of one start.
type StartConfig struct {
	// Memory has a dirty log if writes to it must be logged.
	Memory *guestmem.Memory
	// Features are the virtio features that the driver accepted.
	Features uint64
	Queues   []QueueConfig
	// HasExactBases is true if the front end cannot have replaced a Base with used.idx.
	HasExactBases bool
	// HasAllQueues is true if the driver is known to use no queue besides Queues.
	HasAllQueues bool
	// Interrupt notifies the driver. It runs inside the completion gate, so it
	// must not block or call the Device.
	Interrupt func(queueIndex int)
	// Schedule, if not nil, runs a task later or on another goroutine. It gets
	// the replay and every dispatch batch after a caller's first, which bounds
	// the time in Start, Kick and the Completer. If it is nil, they run inline.
	Schedule func(task func())
	// WaitForResume, if not nil, precedes the refusal of a restored guest's unused rings. If the
	// vCPUs have run, and so may have created the rings, it returns after Device.FinishResume.
	WaitForResume func() error
}

// run is the state of the device from one start to the next stop. Nothing in it
// is reused afterwards, so a late storage reply finds only a closed gate.
// Device.mutex guards the fields that change.
type run struct {
	gate
	device    *Device
	session   vdisk.Session
	queues    []*queue
	interrupt func(queueIndex int)
	schedule  func(task func())

	// isReplayDeferred prevents the first scan.
	isReplayDeferred atomic.Bool
	// hasLoadedLog is false until the first scan has admitted the replays.
	hasLoadedLog bool
	nextCounter  uint64
	// pendingCount counts the logged requests, and replayCount the replays among them.
	pendingCount int
	replayCount  int
	// storageRequestCount counts the admitted requests that need storage.
	storageRequestCount int
	// segmentCount counts the buffers of the pending requests.
	segmentCount int
	// backlog has the queues in which requests wait for canTakeRequest, in the order of their turns.
	backlog      []*queue
	freeRequests requestList
	writes       overlapIndex
	dispatcher
	// completable holds the requests that wait for nothing but their used element.
	completable      []*request
	spareCompletable []*request
	// retainedReads are finished, wait for a write, and still have their data.
	retainedReads []*request
	// hasCompletedTwice limits the testhook.CompleteTwice mutation to one request.
	hasCompletedTwice bool
}

type queue struct {
	index int
	ring  *virtqueue.Device
	log   *inflight.Queue
	// batch has the heads of the unpublished used elements.
	batch []uint16
	// hasPublished is true until the interrupt for published elements is decided.
	hasPublished bool
	// hasSuppressedInterrupt is true if no interrupt has followed the last published element.
	hasSuppressedInterrupt bool
	isInBacklog            bool
}

func (q *queue) getIdentity() inflight.Ring {
	layout := q.ring.GetLayout()
	return inflight.Ring{Size: layout.Size, DescriptorAddress: layout.DescriptorAddress}
}

// startPlan is the result of validating a start, which modifies nothing.
type startPlan struct {
	generation uint64
	mode       vdisk.StartMode
	// isLogVoid is true after a device reset.
	isLogVoid bool
	// repairs has one element for each queue of the run.
	repairs []inflight.Repair
}

// Start suspends the device if it is running, takes a higher epoch, loads the
// logs of all queues, replays in counter order, scans the rings and interrupts
// each queue. After an error the device is stopped and has modified neither
// guest memory nor the log.
func (d *Device) Start(config StartConfig) error {
	d.Suspend()
	r, err := d.newRun(config)
	if err != nil {
		return err
	}
	if config.WaitForResume != nil && d.mayHaveNewRings(r.queues, config.Queues) {
		if err := config.WaitForResume(); err != nil {
			return err
		}
	}
	if err := d.checkRestoredRings(r.queues, config.Queues); err != nil {
		return err
	}
	plan, err := d.planStart(r.queues, config)
	if err != nil {
		return err
	}
	if r.session, err = d.config.Storage.Start(plan.mode, r.finishOperations); err != nil {
		return fmt.Errorf("start of the storage session: %w", err)
	}
	isDeferred := d.config.ScheduleReplay != nil && (plan.countReplays() > maxImmediateReplayCount || d.config.IsHostBusy != nil && d.config.IsHostBusy())
	r.isReplayDeferred.Store(isDeferred)
	if err := d.openRun(r, plan, config.Queues); err != nil {
		r.session.Stop()
		return err
	}
	if isDeferred {
		d.config.ScheduleReplay(r.startDeferredReplay)
	} else {
		r.scheduleScan()
	}
	return nil
}

// maxImmediateReplayCount is the largest replay that takes less time than a pause.
const maxImmediateReplayCount = 128

func (p *startPlan) countReplays() (replayCount int) {
	for _, repair := range p.repairs {
		replayCount += repair.PendingCount
	}
	return replayCount
}

func (r *run) startDeferredReplay() {
	r.isReplayDeferred.Store(false)
	r.scheduleScan()
}

func (d *Device) newRun(config StartConfig) (*run, error) {
	if len(config.Queues) == 0 {
		return nil, errors.New("the start has no queue")
	}
	r := &run{device: d, interrupt: config.Interrupt, schedule: config.Schedule, queues: make([]*queue, 0, len(config.Queues))}
	for _, queueConfig := range config.Queues {
		index := queueConfig.Index
		if index < 0 || index >= d.config.QueueCount || containsQueue(r.queues, index) {
			return nil, fmt.Errorf("queue index %d is repeated or not below the queue count %d", index, d.config.QueueCount)
		}
		if int(queueConfig.Layout.Size) > d.GetMaxRingSize() {
			return nil, fmt.Errorf("%w: queue %d: size %d exceeds the configured size %d", ErrMalformedRing, index, queueConfig.Layout.Size, d.GetMaxRingSize())
		}
		ring, err := virtqueue.NewDevice(config.Memory, queueConfig.Layout, config.Features&virtqueue.FeatureEventIndex != 0)
		if err != nil {
			return nil, fmt.Errorf("%w: queue %d: %w", ErrMalformedRing, index, err)
		}
		r.queues = append(r.queues, &queue{index: index, ring: ring, log: d.log.GetQueue(index)})
	}
	return r, nil
}

func containsQueue(queues []*queue, index int) bool {
	return slices.ContainsFunc(queues, func(q *queue) bool { return q.index == index })
}

func (d *Device) planStart(queues []*queue, config StartConfig) (startPlan, error) {
	configs := config.Queues
	d.mutex.Lock()
	defer d.unlock()
	if err := d.log.CheckComplete(); err != nil {
		return startPlan{}, err
	}
	plan := startPlan{generation: d.generation, repairs: make([]inflight.Repair, len(queues))}
	if d.log.IsAbandoned() {
		plan.isLogVoid, plan.mode = true, vdisk.StartRecovery
	} else if err := inspectLogs(queues, plan.repairs); err != nil || d.omitsLoggedRequests(queues, config, plan.repairs) {
		// A guest that is reset on the source and starts its driver on the
		// destination causes no reset message on either host. It shows only as
		// unused rings or bases that contradict the log.
		if !areUnused(queues, configs) {
			return startPlan{}, fmt.Errorf("%w: %w", ErrMalformedRing, err)
		}
		testhook.MarkBranch("blockdev.inferred-reset")
		clear(plan.repairs)
		if plan.isLogVoid = true; d.log.CountMarked() > 0 {
			plan.mode = vdisk.StartRecovery
		}
	}
	for position, q := range queues {
		base, usedIndex, pendingCount := configs[position].Base, q.ring.GetUsedIndex(), plan.repairs[position].PendingCount
		if base != usedIndex && base != usedIndex+uint16(pendingCount) && !testhook.IsMutated(testhook.CompleteTwice) {
			return startPlan{}, fmt.Errorf("queue %d: base %d does not match used.idx %d and %d requests in the in-flight log", q.index, base, usedIndex, pendingCount)
		}
	}
	if index, isMissing := d.findMissingQueue(queues); isMissing && !plan.isLogVoid {
		return startPlan{}, fmt.Errorf("queue %d has requests in the in-flight log, but %w", index, ErrQueueMissing)
	}
	return plan, nil
}

// findMissingQueue returns the index of a queue that has logged requests and is not in queues.
func (d *Device) findMissingQueue(queues []*queue) (index int, isFound bool) {
	for index := range d.config.QueueCount {
		if !containsQueue(queues, index) && d.log.GetQueue(index).CountMarked() > 0 {
			return index, true
		}
	}
	return 0, false
}

func inspectLogs(queues []*queue, repairs []inflight.Repair) error {
	for position, q := range queues {
		if !q.log.IsInitialized() {
			continue
		}
		usedIndex := q.ring.GetUsedIndex()
		repair, err := q.log.Inspect(q.getIdentity(), usedIndex)
		if err != nil {
			return fmt.Errorf("queue %d: %w", q.index, err)
		}
		if submittedCount := int(q.ring.GetAvailableIndex() - usedIndex); repair.PendingCount > submittedCount && !testhook.IsMutated(testhook.CompleteTwice) {
			return fmt.Errorf("queue %d: the in-flight log has %d requests, but the ring has %d", q.index, repair.PendingCount, submittedCount)
		}
		repairs[position] = repair
	}
	return nil
}

// omitsLoggedRequests reports whether the start takes every request from the rings,
// although the log has some. The indexes alone cannot show that if used.idx was 0 modulo 65,536.
func (d *Device) omitsLoggedRequests(queues []*queue, config StartConfig, repairs []inflight.Repair) bool {
	if !areUnused(queues, config.Queues) || !config.HasExactBases && !d.canAssumeReset(queues, config, repairs) {
		return false
	}
	return config.HasAllQueues && d.log.CountMarked() > 0 ||
		slices.ContainsFunc(repairs, func(repair inflight.Repair) bool { return repair.PendingCount > 0 })
}

// canAssumeReset decides for unused rings whose bases were lost before the first start on this host.
// A queue that has never completed a request was reset, or has its pending requests at the beginning
// of its available ring. From there, a start that assumes a reset takes them again.
func (d *Device) canAssumeReset(queues []*queue, config StartConfig, repairs []inflight.Repair) bool {
	if !d.log.IsStartPending() {
		return false
	}
	if _, isMissing := d.findMissingQueue(queues); isMissing && !config.HasAllQueues {
		return false
	}
	for position, q := range queues {
		if q.ring.HasFilledUsedRing() && !q.beginsWithPendingRequests(repairs[position]) {
			return false
		}
	}
	return true
}

// beginsWithPendingRequests reports whether the pending requests are those from available index 0 on.
func (q *queue) beginsWithPendingRequests(repair inflight.Repair) bool {
	var pendingHeads, availableHeads []uint16
	for head := range q.log.IterateMarked() {
		if !repair.IsCompleted(head) {
			pendingHeads = append(pendingHeads, head)
			availableHeads = append(availableHeads, q.ring.GetHead(uint16(len(availableHeads))))
		}
	}
	slices.Sort(availableHeads)
	return slices.Equal(pendingHeads, availableHeads)
}

func areUnused(queues []*queue, configs []QueueConfig) bool {
	for position, q := range queues {
		if configs[position].Base != 0 || q.ring.GetUsedIndex() != 0 {
			return false
		}
	}
	return true
}

// openRun brings the log in line with the rings and opens the gate.
func (d *Device) openRun(r *run, plan startPlan, configs []QueueConfig) error {
	d.mutex.Lock()
	defer d.unlock()
	if d.generation != plan.generation {
		return ErrStartInterrupted
	}
	d.generation++
	if plan.isLogVoid {
		// The storage has recorded that recovery is pending, so the log need not.
		d.log.Clear()
	}
	for position, q := range r.queues {
		repair, usedIndex := plan.repairs[position], q.ring.GetUsedIndex()
		isNewRing := !q.log.IsInitialized()
		if isNewRing {
			q.log.Initialize(q.getIdentity(), usedIndex)
		} else {
			q.log.Repair(repair)
		}
		// Heads are marked in ring order and each gets exactly one used element.
		q.ring.SetNextAvailableIndex(usedIndex + uint16(repair.PendingCount))
		if testhook.IsMutated(testhook.CompleteTwice) {
			q.ring.SetNextAvailableIndex(configs[position].Base)
		}
		d.meter.recordStart(q, isNewRing)
		r.pendingCount += repair.PendingCount
	}
	d.log.SetStarted()
	r.replayCount = r.pendingCount
	d.hasFailed = false
	d.current.Store(r)
	d.notifyWaiters()
	return nil
}
