package vhostuser

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"

	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/guestmem"
	"drainless/internal/virtio/virtqueue"
)

// ring is what the front end has said about one queue.
type ring struct {
	// userLayout has front-end addresses, which a later memory table may translate.
	userLayout virtqueue.Layout
	// usedLogAddress is valid if isUsedLogged. QEMU always sets it.
	usedLogAddress uint64
	isUsedLogged   bool
	base           uint16
	hasBase        bool
	// isArmed is true from SET_VRING_KICK to GET_VRING_BASE. A front end arms only
	// the rings that the driver uses.
	isArmed   bool
	isEnabled bool
	// isUnused is true if the front end has enabled the ring without configuring it, after
	// it has armed another. QEMU does that for the rings that the driver does not use.
	isUnused bool
	// isInROM is isUsedRingInROM from SET_VRING_ADDR to GET_VRING_BASE.
	isInROM bool
	// runningLayout is the ring's guest layout while isRunning.
	runningLayout virtqueue.Layout
	isRunning     bool
}

func (c *connection) handleRingRequest(request, reply *message) error {
	index, value := int(request.getUint32(0)), request.getUint32(4)
	if request.code == setVringKick || request.code == setVringCall || request.code == setVringError {
		index &= vringIndexMask
	}
	if index >= len(c.rings) {
		return fmt.Errorf("queue index %d is not below the queue count %d", index, len(c.rings))
	}
	r := &c.rings[index]
	switch request.code {
	case setVringSize, setVringBase:
		if r.isRunning || value > math.MaxUint16 {
			return fmt.Errorf("queue %d is running, or value %d exceeds 16 bits", index, value)
		}
		if request.code == setVringSize {
			r.userLayout.Size = uint16(value)
		} else {
			r.base, r.hasBase = uint16(value), true
		}
	case setVringAddress:
		return c.setRingAddresses(r, request)
	case setVringKick:
		return c.armRing(index, takeFD(request))
	case setVringCall:
		err := c.calls.setFD(index, takeFD(request))
		if r.isRunning {
			// An interrupt may have gone to the previous descriptor, or to none.
			c.calls.interruptQueue(index)
		}
		return err
	case setVringEnable:
		return c.enableRing(r, value != 0)
	case getVringBase, getVringBaseSkipDrain:
		reply.payload = encodeVringState(index, uint32(c.stopRing(r)))
	}
	return nil
}

func takeFD(request *message) int {
	if len(request.fds) == 0 {
		return noFD
	}
	fd := request.fds[0]
	request.fds = nil
	return fd
}

func (c *connection) setRingAddresses(r *ring, request *message) error {
	r.userLayout.DescriptorAddress, r.userLayout.UsedAddress, r.userLayout.AvailableAddress = request.getUint64(8), request.getUint64(16), request.getUint64(24)
	r.isUsedLogged, r.usedLogAddress = request.getUint32(4)&vringFlagLog != 0, request.getUint64(32)
	// The result is published first, so that a migration either finds it or has set ExpectsDirtyLog.
	if isInROM := c.isUsedRingInROM(r); isInROM != r.isInROM {
		r.isInROM = isInROM
		c.publishRingInROM()
	}
	if r.isInROM && !r.isArmed && (r.isUsedLogged || c.device.ExpectsDirtyLog()) {
		// Only a failed start keeps QEMU from syncing this ring in the migration that is in progress.
		return fmt.Errorf("the used ring at %#x is in ROM, where the dirty log does not cover it", r.usedLogAddress)
	}
	if !r.isRunning {
		// This moves the page faults out of the start, which reports any error.
		if queue, err := c.openRing(r); err == nil {
			queue.Prefault()
		}
		return nil
	}
	layout, err := c.translateLayout(r)
	if err == nil && layout != r.runningLayout {
		err = fmt.Errorf("a running queue moves from %+v to %+v", r.runningLayout, layout)
	}
	return err
}

func (c *connection) translateLayout(r *ring) (virtqueue.Layout, error) {
	if c.memory == nil {
		return virtqueue.Layout{}, errors.New("no memory table is set")
	}
	layout := r.userLayout
	for _, address := range [...]*uint64{&layout.DescriptorAddress, &layout.AvailableAddress, &layout.UsedAddress} {
		var err error
		if *address, err = c.memory.TranslateUserAddress(*address); err != nil {
			return virtqueue.Layout{}, err
		}
	}
	// The device logs the used ring at its guest address, like every other write.
	if r.isUsedLogged && r.usedLogAddress != layout.UsedAddress {
		return virtqueue.Layout{}, fmt.Errorf("log address %#x is not the used ring's guest address %#x", r.usedLogAddress, layout.UsedAddress)
	}
	return layout, nil
}

func (c *connection) openRing(r *ring) (*virtqueue.Device, error) {
	layout, err := c.translateLayout(r)
	if err != nil {
		return nil, err
	}
	return virtqueue.NewDevice(c.memory, layout, false)
}

func (c *connection) armRing(index, kickFD int) error {
	if kickFD == noFD {
		return fmt.Errorf("queue %d has no kick descriptor, and polling is not supported", index)
	}
	if err := c.kicks.setFD(index, kickFD); err != nil {
		return err
	}
	r := &c.rings[index]
	if r.isRunning {
		// The previous descriptor may have had an unhandled kick.
		scheduleTask(c.device.KickAll)
		return nil
	}
	r.isArmed = true
	// Without protocol features there is no SET_VRING_ENABLE.
	if !r.isEnabled && (c.hasNegotiated || c.features&featureProtocolFeatures != 0) {
		return nil
	}
	return c.enableRing(r, true)
}

func (c *connection) enableRing(r *ring, isEnabled bool) error {
	r.isEnabled = isEnabled
	r.isUnused = isEnabled && !r.isArmed && !r.hasBase && slices.ContainsFunc(c.rings, func(other ring) bool { return other.isArmed })
	if r.isUnused && c.device.IsFirstStartPending() {
		// The start may have waited for this ring.
		return c.updateDevice()
	}
	if !r.isArmed || r.isRunning == isEnabled {
		return nil
	}
	// All queues of a device start and stop together.
	c.stopDevice()
	return c.updateDevice()
}

// stopRing suspends the whole device and returns the base of r. The kick
// descriptor stays registered, which keeps system calls out of the pause.
func (c *connection) stopRing(r *ring) uint16 {
	c.stopDevice()
	if r.isArmed = false; r.isInROM {
		r.isInROM = false
		c.publishRingInROM()
	}
	// QEMU also enables rings that the driver does not use. That must not count when a
	// later driver uses them.
	for index := range c.rings {
		c.rings[index].isEnabled = c.rings[index].isEnabled && c.rings[index].isArmed
	}
	// A guest can overwrite used.idx, and QEMU cannot load a base that is out of its range.
	if usedIndex, err := c.readUsedIndex(r); err == nil && (!r.hasBase || r.base-usedIndex > r.userLayout.Size) {
		return usedIndex
	}
	return r.base
}

// readUsedIndex also works for a ring that is otherwise invalid.
func (c *connection) readUsedIndex(r *ring) (uint16, error) {
	layout, err := c.translateLayout(r)
	if err != nil {
		return 0, err
	}
	return virtqueue.ReadUsedIndex(c.memory, layout)
}

func (c *connection) disableRings() {
	for index := range c.rings {
		c.rings[index].isEnabled = false
	}
}

func (c *connection) suspendDevice() {
	if !c.isRunning {
		return
	}
	c.device.Suspend()
	c.isRunning = false
	for index := range c.rings {
		if r := &c.rings[index]; r.isRunning {
			r.base, r.hasBase, r.isRunning = c.device.GetBase(index), true, false
		}
	}
}

// updateDevice gives a running device the current memory and dirty log, and
// starts a stopped one once every armed ring is enabled. Afterwards the device
// uses no earlier memory table or dirty log.
func (c *connection) updateDevice() error {
	if c.features&featureLogAll != 0 && c.dirtyLog == nil {
		// The front end would miss every write until SET_LOG_BASE.
		c.suspendDevice()
		return nil
	}
	if c.isRunning {
		memory, err := c.getMemoryView()
		if err == nil {
			err = c.device.SetMemory(memory)
		}
		if err != nil {
			c.suspendDevice()
		}
		return err
	}
	if !c.areRingsEnabled() {
		return nil
	}
	// A front end that starts its rings one at a time has yet to start the missing one.
	if err := c.startDevice(); err != nil && !errors.Is(err, blk.ErrQueueMissing) {
		c.disableRings()
		return fmt.Errorf("%w: %w", errStartRefused, err)
	}
	return nil
}

func (c *connection) areRingsEnabled() bool {
	hasArmedRing := false
	for index := range c.rings {
		if r := &c.rings[index]; r.isArmed {
			if !r.isEnabled {
				return false
			}
			hasArmedRing = true
		}
	}
	return hasArmedRing
}

func (c *connection) getMemoryView() (*guestmem.Memory, error) {
	if c.features&featureLogAll == 0 {
		return c.memory, nil
	}
	return c.memory.WithDirtyLog(c.dirtyLog)
}

// getStartBase replaces the base of a front end that has not negotiated. It may
// have stopped the ring on a connection that knew nothing of it, and got zero.
func (c *connection) getStartBase(r *ring) uint16 {
	if !c.hasNegotiated && !c.hasExactBases {
		if usedIndex, err := c.readUsedIndex(r); err == nil {
			return usedIndex
		}
	}
	return r.base
}

func (c *connection) startDevice() error {
	queues := make([]blk.QueueConfig, 0, len(c.rings))
	for index := range c.rings {
		if r := &c.rings[index]; r.isArmed {
			layout, err := c.translateLayout(r)
			if err != nil {
				return fmt.Errorf("%w: queue %d: %w", blk.ErrMalformedRing, index, err)
			}
			queues = append(queues, blk.QueueConfig{Index: index, Layout: layout, Base: c.getStartBase(r)})
		}
	}
	memory, err := c.getMemoryView()
	if err != nil {
		return err
	}
	c.device.PrepareStart(c.memory)
	err = c.device.Start(blk.StartConfig{
		Memory: memory, Features: c.features, Queues: queues, Interrupt: c.calls.interruptQueue, Schedule: scheduleTask,
		HasExactBases: c.hasExactBases,
		WaitForResume: func() error { return c.device.WaitForResume(c.closing) },
		HasAllQueues:  !slices.ContainsFunc(c.rings, func(r ring) bool { return !r.isArmed && !r.isUnused }),
	})
	if err != nil {
		return err
	}
	c.isRunning, c.hasExactBases = true, false
	c.repeatConfigChange()
	for _, queue := range queues {
		c.rings[queue.Index].runningLayout, c.rings[queue.Index].isRunning = queue.Layout, true
	}
	return nil
}

// scheduleTask runs task behind the goroutines that are already runnable, so
// that a long replay does not delay another device's pause.
func scheduleTask(task func()) {
	go func() {
		runtime.Gosched()
		task()
	}()
}
