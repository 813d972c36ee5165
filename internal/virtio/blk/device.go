// Package blk implements a virtio-blk device that can be suspended without
// a drain. It logs each request before dispatch, completes through a gate that
// Suspend closes, and replays the log at every start.
//
// A Device is a deterministic state machine: it has no goroutine, clock or I/O
// of its own, and makes progress only inside its methods, its vdisk.Completer
// and the tasks that it passes to StartConfig.Schedule.
package blk

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"drainless/internal/virtio/guestmem"
	"drainless/internal/virtio/inflight"
)

// Device is one disk of one VM. It is safe for concurrent use. It does not hold mutex
// while it calls Storage, Session, OnFailure or a done function.
type Device struct {
	config Config
	// current is nil while the device is stopped. It is written under mutex.
	current         atomic.Pointer[run]
	hasRingInROM    atomic.Bool
	expectsDirtyLog atomic.Bool
	hasHandshake    atomic.Bool
	// These three are for the back end.
	guard      atomic.Pointer[FrontEndGuard]
	stopTime   atomic.Pointer[time.Time]
	resetProbe atomic.Pointer[func() bool]

	// restartMutex keeps a stop out of RestartWithRecovery. It precedes mutex.
	restartMutex sync.Mutex
	// mutex guards the fields below, the current run, and all access to guest memory.
	mutex sync.Mutex
	log   *inflight.Log
	meter meter
	image savedImage
	// generation changes with everything that invalidates a start in progress.
	generation uint64
	// bases has the next available index of each queue at its last stop.
	bases         []uint16
	hasFailed     bool
	failureCount  uint64
	drainWaiters  []func()
	replayWaiters []func()
	// isIntakeBlocked keeps new requests in their rings.
	isIntakeBlocked bool
	limiter         rateLimiter
	// onGrowth may be nil.
	hasGrown bool
	onGrowth func()
	// callbacks run when mutex is released.
	callbacks []func()
}

// New returns a stopped device.
func New(config Config) (*Device, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	log, err := inflight.Open(config.Log, config.QueueCount, config.QueueSize)
	if err != nil {
		return nil, err
	}
	if !log.IsGuestPaused() {
		log.ClearRingChecksums() // The guest may have restarted its rings while no agent ran.
	}
	if config.MaxDispatchedBytes == 0 {
		config.MaxDispatchedBytes = DefaultMaxDispatchedBytes
	}
	return &Device{config: config, log: log, meter: newMeter(config, log.GetMaxRingSize()), bases: make([]uint16, config.QueueCount)}, nil
}

func (d *Device) unlock() {
	callbacks := d.callbacks
	d.callbacks = nil
	d.mutex.Unlock()
	for _, callback := range callbacks {
		callback()
	}
}

// Kick takes and dispatches the available requests of one queue. It does
// nothing unless that queue is running.
func (d *Device) Kick(queueIndex int) {
	r := d.current.Load()
	if r == nil {
		return
	}
	for position, q := range r.queues {
		if q.index == queueIndex {
			r.scanQueues(r.queues[position : position+1])
		}
	}
}

// KickAll is Kick for all queues, as one batch.
func (d *Device) KickAll() {
	if r := d.current.Load(); r != nil {
		r.scanAllQueues()
	}
}

// RepeatNotifications is KickAll, and also sends the interrupts that the driver has suppressed.
func (d *Device) RepeatNotifications() {
	d.KickAll()
	d.mutex.Lock()
	defer d.unlock()
	r := d.current.Load()
	if r == nil {
		return
	}
	for _, q := range r.queues {
		if q.hasSuppressedInterrupt && r.isOpen() {
			q.hasSuppressedInterrupt = false
			r.interrupt(q.index)
		}
	}
}

// Suspend closes the completion gate and stops the storage session. Afterwards
// nothing accesses guest memory or interrupts, and the pending requests remain
// in the log. It waits for nothing in storage and does no work per request.
func (d *Device) Suspend() {
	d.closeGateAndLock()
	d.unlock()
}

// closeGateAndLock stops the device and returns with mutex held. The gate
// closes first, which makes the current holder of mutex abandon its work.
func (d *Device) closeGateAndLock() {
	d.restartMutex.Lock()
	defer d.restartMutex.Unlock()
	if r := d.current.Load(); r != nil {
		r.isClosed.Store(true)
	}
	d.mutex.Lock()
	d.stopRun()
}

// stopRun drops the current run, whose memory the garbage collector reclaims.
func (d *Device) stopRun() {
	d.generation++
	r := d.current.Swap(nil)
	if r == nil {
		return
	}
	r.isClosed.Store(true)
	r.updateAccount()
	d.meter.recordStop()
	for _, q := range r.queues {
		d.bases[q.index] = q.ring.GetNextAvailableIndex()
	}
	d.callbacks = append(d.callbacks, r.stopSession)
}

// GetBase returns the index of the first request that a queue had not taken
// when it last stopped.
func (d *Device) GetBase(queueIndex int) uint16 {
	d.mutex.Lock()
	defer d.unlock()
	return d.bases[queueIndex]
}

// SetMemory moves a running device to another memory table or dirty log.
// Afterwards the previous one is not accessed. An error has stopped the device.
func (d *Device) SetMemory(memory *guestmem.Memory) error {
	d.mutex.Lock()
	defer d.unlock()
	r := d.current.Load()
	if r == nil {
		return nil
	}
	for _, q := range r.queues {
		if err := q.ring.Remap(memory); err != nil {
			d.failQueue(q, err)
			return fmt.Errorf("queue %d: %w", q.index, err)
		}
	}
	return nil
}

// Reset suspends the device and abandons its pending requests. The next start,
// on this host or after ExportLog on another, runs recovery.
func (d *Device) Reset() {
	d.closeGateAndLock()
	defer d.unlock()
	d.log.Abandon()
	d.notifyWaiters()
}

// SetLogShared records in the log that the front end holds an in-flight region.
func (d *Device) SetLogShared() {
	d.mutex.Lock()
	defer d.unlock()
	d.log.SetShared()
}

// RequireMemorySlots precedes the first connection of a front end whose memory can have more regions than one table. It outlasts the agent.
func (d *Device) RequireMemorySlots() { d.log.RequireMemorySlots() }

// NeedsMemorySlots reports whether RequireMemorySlots has been called.
func (d *Device) NeedsMemorySlots() bool { return d.log.NeedsMemorySlots() }

// IsLogShared reports whether SetLogShared was called, also by an earlier process.
func (d *Device) IsLogShared() bool {
	d.mutex.Lock()
	defer d.unlock()
	return d.log.IsShared()
}

// IsFirstStartPending reports whether no start has followed the first SetLogShared.
func (d *Device) IsFirstStartPending() bool {
	d.mutex.Lock()
	defer d.unlock()
	return d.log.IsStartPending()
}

// ExportLog suspends the device, if it is running, and returns its log in a
// compact, checksummed form.
func (d *Device) ExportLog() []byte {
	d.closeGateAndLock()
	defer d.unlock()
	return d.log.Export()
}

// ImportLog replaces the log of a stopped device with the result of ExportLog.
// After a crash in the middle, Start fails until ImportLog has been repeated.
func (d *Device) ImportLog(exported []byte) error {
	d.mutex.Lock()
	defer d.unlock()
	if d.current.Load() != nil {
		return errors.New("a running device cannot import an in-flight log")
	}
	d.generation++
	return d.log.Import(exported)
}

// GetPendingCount returns the number of requests that were taken and not completed.
func (d *Device) GetPendingCount() int {
	d.mutex.Lock()
	defer d.unlock()
	return d.countPending()
}

func (d *Device) countPending() int {
	if r := d.current.Load(); r != nil {
		return r.pendingCount
	}
	return d.log.CountMarked()
}

// Drain takes the available requests and calls done once nothing is pending or
// the device has failed, possibly before it returns.
func (d *Device) Drain(done func()) {
	d.KickAll()
	d.mutex.Lock()
	defer d.unlock()
	d.drainWaiters = append(d.drainWaiters, done)
	d.notifyWaiters()
}

// NotifyReplayed calls done once the replays of the current start, or of the
// next one if the device is stopped, have all completed, or the device has
// failed. It may call done before it returns.
func (d *Device) NotifyReplayed(done func()) {
	d.mutex.Lock()
	defer d.unlock()
	d.replayWaiters = append(d.replayWaiters, done)
	d.notifyWaiters()
}

func (d *Device) notifyWaiters() {
	if len(d.drainWaiters) > 0 && (d.hasFailed || d.countPending() == 0) {
		d.callbacks, d.drainWaiters = append(d.callbacks, d.drainWaiters...), nil
	}
	if r := d.current.Load(); d.hasFailed || r != nil && r.replayCount == 0 {
		d.callbacks, d.replayWaiters = append(d.callbacks, d.replayWaiters...), nil
	}
}
