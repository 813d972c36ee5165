package agent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/vmm"
)

const (
	assignmentFileName = "assignment"
	launchTimeout      = 2 * time.Minute
	// guestTimeout bounds a guest's shutdown, and its answer to a workload command.
	guestTimeout = 10 * time.Second
)

// vmCopy is one VMM process with its disks. It implements handoff.Copy.
type vmCopy struct {
	vm         *vm
	assignment *nodepb.Assignment
	directory  string
	// ctx ends when the copy is destroyed.
	ctx    context.Context
	cancel context.CancelFunc

	// opened is closed when a launch or adoption has ended. Then disks, instance
	// and openErr no longer change; instance is nil if openErr is not.
	opened   chan struct{}
	disks    []*disk
	instance vmm.Instance
	openErr  error
	// useMutex is held for reading while instance or disks are in use, so that
	// Destroy unmaps nothing under them.
	useMutex sync.RWMutex

	// isRunnable permits device starts. It is set only while the saved state is running.
	isRunnable   atomic.Bool
	isRegistered atomic.Bool
	// hasStartedDisk is set before a disk can raise its fence.
	hasStartedDisk atomic.Bool
	// endGuestPriority is not nil from raiseGuest to lowerGuest.
	endGuestPriority atomic.Pointer[func()]
	// hasResumed is set when a Resume has succeeded.
	hasResumed atomic.Bool
	// transfer is the latest one, guarded by vm.mutex.
	transfer *transfer
	// segmentMutex guards the segment tokens in assignment, and its file.
	segmentMutex sync.Mutex
}

func newCopy(v *vm, assignment *nodepb.Assignment) *vmCopy {
	c := &vmCopy{
		vm:         v,
		assignment: assignment,
		directory:  v.agent.runtime.getCopyPath(v.id, assignment.GrantNumber),
		opened:     make(chan struct{}),
	}
	c.ctx, c.cancel = context.WithCancel(v.agent.ctx)
	return c
}

// adoptCopy takes over the copy that an earlier agent created. It connects to
// the VMM in the background, so that one frozen guest delays no other. It is
// called with vm.mutex held.
func adoptCopy(v *vm, record *handoff.Record) (*vmCopy, error) {
	path := filepath.Join(v.agent.runtime.getCopyPath(v.id, record.GrantNumber), assignmentFileName)
	contents, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) && record.IsStopping {
		// The earlier agent had already destroyed the guest and its files.
		c := newCopy(v, &nodepb.Assignment{GrantNumber: record.GrantNumber})
		c.openErr = vmm.ErrNotRunning
		close(c.opened)
		return c, nil
	} else if err != nil {
		return nil, err
	}
	assignment := &nodepb.Assignment{}
	if err := proto.Unmarshal(contents, assignment); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	c := newCopy(v, assignment)
	// A running guest reconnects and starts its devices without waiting for Resume.
	c.isRunnable.Store(record.State == nodepb.CopyState_COPY_STATE_RUNNING)
	if err := c.openDisks(); err != nil {
		return nil, err
	}
	go v.runWork(func() error { return c.openInstance(c.ctx, v.agent.monitor.Adopt, false) }, func(err error) {
		if err != nil {
			v.logger.Warn("could not adopt the guest", "error", err)
			v.machine.HandleGuestExit(c)
		}
	})
	return c, nil
}

func (c *vmCopy) launch(isIncoming bool) error {
	if launchSlots := c.vm.agent.launchSlots; isIncoming {
		select {
		case <-launchSlots:
			defer launchSlots.releaseSlot()
		case <-c.ctx.Done():
		}
	}
	err := c.ctx.Err()
	if err == nil {
		err = os.Mkdir(c.directory, 0o700)
	}
	if err == nil {
		err = saveMessage(filepath.Join(c.directory, assignmentFileName), c.assignment)
	}
	if err == nil {
		err = c.openDisks()
	}
	if err != nil {
		c.openErr = err
		close(c.opened)
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, launchTimeout)
	defer cancel()
	return c.openInstance(ctx, c.vm.agent.monitor.Launch, isIncoming)
}

func (c *vmCopy) openDisks() error {
	c.segmentMutex.Lock()
	defer c.segmentMutex.Unlock()
	for index := range c.assignment.Disks {
		opened, err := openDisk(c, index)
		if err != nil {
			return fmt.Errorf("open disk %s: %w", c.assignment.Spec.Disks[index].Name, err)
		}
		c.disks = append(c.disks, opened)
	}
	return nil
}

func (c *vmCopy) openInstance(ctx context.Context, open func(context.Context, vmm.Config) (vmm.Instance, error), isIncoming bool) error {
	defer close(c.opened)
	config := vmm.Config{
		Spec:        c.assignment.Spec,
		Host:        c.vm.agent.machineConfig.Host,
		GrantNumber: c.assignment.GrantNumber,
		Directory:   c.directory,
		IsIncoming:  isIncoming,
	}
	for _, d := range c.disks {
		config.DiskSockets = append(config.DiskSockets, d.socketPath)
	}
	if c.instance, c.openErr = open(ctx, config); c.openErr != nil {
		return c.openErr
	}
	go func() {
		select {
		case <-c.instance.Exited():
			c.vm.update(func(machine *handoff.Machine) { machine.HandleGuestExit(c) })
		case <-c.ctx.Done():
		}
	}()
	return nil
}

// useInstance waits for the copy to open, and runs use unless it is destroyed.
func (c *vmCopy) useInstance(use func(vmm.Instance) error) error {
	<-c.opened
	c.useMutex.RLock()
	defer c.useMutex.RUnlock()
	if err := errors.Join(c.openErr, c.ctx.Err()); err != nil {
		return err
	}
	return use(c.instance)
}

// RegisterGrant implements handoff.Copy.
func (c *vmCopy) RegisterGrant(done func(knownHosts []string, err error)) {
	var knownHosts []string
	var firstErr error
	finishDisk := c.joinDisks(func() {
		c.isRegistered.Store(true)
		done(knownHosts, nil)
	})
	for _, d := range c.disks {
		d.registerGrant(time.Now().Add(redialTimeout), func(registration client.Registration, err error) {
			c.vm.runCallback(func() {
				if tooLow, ok := errors.AsType[*client.GrantTooLowError](err); ok {
					err = &handoff.StaleGrantError{HighestGrantNumber: tooLow.Highest}
				}
				for _, grant := range registration.KnownGrants {
					if !grant.IsForOperator() {
						knownHosts = append(knownHosts, grant.Host)
					}
				}
				if err == nil {
					finishDisk()
				} else if firstErr == nil {
					firstErr = fmt.Errorf("register the grant of disk %s: %w", d.spec.Name, err)
					done(nil, firstErr)
				}
			})
		})
	}
}

// joinDisks returns a function to call once per disk, with vm.mutex held. The
// last call runs done.
func (c *vmCopy) joinDisks(done func()) func() {
	remainingCount := len(c.disks)
	return func() {
		if remainingCount--; remainingCount == 0 {
			done()
		}
	}
}

// checkQuorum refuses a VM that would have no storage here. It looks at the
// state of the links and sends nothing.
func (c *vmCopy) checkQuorum() error {
	if !c.isRegistered.Load() {
		return nil
	}
	for _, d := range c.disks {
		if !d.attachment.HasQuorum() {
			return fmt.Errorf("disk %s: %w", d.spec.Name, client.ErrUnreachable)
		}
	}
	return nil
}

func (c *vmCopy) loadChunk(chunk []byte) error {
	return c.useInstance(func(instance vmm.Instance) error { return instance.LoadChunk(chunk) })
}

// LoadState implements handoff.Copy.
func (c *vmCopy) LoadState(disks []*handoff.DiskState, done func(error)) {
	load := func(instance vmm.Instance) error {
		if len(disks) != len(c.disks) {
			return fmt.Errorf("the state has %d disks, expected %d", len(disks), len(c.disks))
		}
		for index, d := range c.disks {
			if err := d.load(disks[index]); err != nil {
				return fmt.Errorf("disk %s: %w", d.spec.Name, err)
			}
		}
		return instance.FinishIncoming(c.ctx)
	}
	c.vm.addStep(func() { c.vm.runWork(func() error { return c.useInstance(load) }, done) })
}

// Resume implements handoff.Copy.
func (c *vmCopy) Resume(done func(error)) {
	stopped := c.transfer
	resume := func() error {
		if stopped != nil {
			<-stopped.finished
		}
		err := c.useInstance(func(instance vmm.Instance) error {
			c.isRunnable.Store(true)
			return instance.Resume(c.ctx)
		})
		if err == nil {
			c.hasResumed.Store(true)
		} else if (errors.Is(err, vmm.ErrNeverRan) || errors.Is(c.openErr, vmm.ErrNotRunning)) && c.forbidDiskStarts() {
			return handoff.ErrNeverRan
		}
		return err
	}
	c.vm.addStep(func() {
		c.vm.runWork(resume, done)
		c.lowerGuest()
	})
}

// raiseGuest gives the guest priority until it has resumed or is about to be destroyed.
func (c *vmCopy) raiseGuest(instance vmm.Instance) {
	c.lowerGuest()
	lower := c.vm.agent.priority.raiseGuest(instance)
	c.endGuestPriority.Store(&lower)
}

func (c *vmCopy) lowerGuest() {
	if lower := c.endGuestPriority.Swap(nil); lower != nil {
		(*lower)()
	}
}

// permitDiskStart reports whether a disk may start. It stores before its last
// load, as forbidDiskStarts does, so at least one of the two sees the other.
func (c *vmCopy) permitDiskStart() bool {
	if c.isRunnable.Load() {
		c.hasStartedDisk.Store(true)
		return c.isRunnable.Load()
	}
	return false
}

// forbidDiskStarts reports whether it has come before the first start.
func (c *vmCopy) forbidDiskStarts() bool {
	c.isRunnable.Store(false)
	return !c.hasStartedDisk.Load()
}

// NotifyReplayed implements handoff.Copy.
func (c *vmCopy) NotifyReplayed(done func()) {
	finishDisk := c.joinDisks(done)
	for _, d := range c.disks {
		d.notifyReplayed(func() { go c.vm.runCallback(finishDisk) })
	}
}

// QueryFence implements handoff.Copy.
func (c *vmCopy) QueryFence(done func(grantNumber uint32)) {
	var highest vdisk.Epoch
	finishDisk := c.joinDisks(func() { done(highest.GrantNumber()) })
	for _, d := range c.disks {
		d.attachment.QueryFence(func(fence vdisk.Epoch) {
			c.vm.runCallback(func() {
				highest = max(highest, fence)
				finishDisk()
			})
		})
	}
}

// StartTransfer implements handoff.Copy.
func (c *vmCopy) StartTransfer(command *nodepb.StartAttempt) handoff.Transfer {
	c.transfer = startTransfer(c, command, c.transfer)
	return c.transfer
}

// handleHeld is called by each disk, once per start.
func (c *vmCopy) handleHeld(held *disk) {
	c.vm.update(func(machine *handoff.Machine) {
		held.isHeld = true
		if !slices.ContainsFunc(c.disks, func(d *disk) bool { return !d.isHeld }) {
			machine.HandleHeld(c)
		}
	})
}

func (c *vmCopy) controlGuest(action apiv1.GuestAction) (status *apiv1.GuestStatus, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, guestTimeout)
	defer cancel()
	err = c.useInstance(func(instance vmm.Instance) (err error) {
		status, err = instance.ControlGuest(ctx, action)
		return err
	})
	return status, err
}

// Destroy implements handoff.Copy.
func (c *vmCopy) Destroy(isGraceful bool, done func()) {
	lastTransfer := c.transfer
	var storeStates [][]byte
	go c.vm.runWork(func() error {
		if isGraceful {
			c.shutDownGuest()
		}
		if wasRunnable := c.isRunnable.Swap(false); !wasRunnable {
			c.vm.agent.priority.waitForPauses(c.ctx)
		}
		c.cancel()
		<-c.opened
		c.lowerGuest()
		// Until the guest is dead, the record must keep naming it.
		for err := c.vm.agent.monitor.Destroy(c.directory); err != nil; err = c.vm.agent.monitor.Destroy(c.directory) {
			c.vm.logger.Error("could not destroy the guest", "error", err)
			time.Sleep(time.Second)
		}
		if lastTransfer != nil {
			<-lastTransfer.closed
		}
		for _, d := range c.disks {
			storeStates = append(storeStates, d.attachment.ExportState())
		}
		return c.releaseResources()
	}, func(err error) {
		if err != nil {
			c.vm.logger.Warn("could not release all resources of a copy", "error", err)
		}
		c.vm.finalStoreStates = storeStates
		done()
		c.vm.finalStoreStates = nil
	})
}

func (c *vmCopy) shutDownGuest() {
	ctx, cancel := context.WithTimeout(c.ctx, guestTimeout)
	defer cancel()
	err := c.useInstance(func(instance vmm.Instance) error {
		if err := instance.Shutdown(ctx); err != nil {
			return err
		}
		select {
		case <-instance.Exited():
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	if err != nil {
		c.vm.logger.Warn("the guest did not shut down, so it is killed", "error", err)
	}
}

func (c *vmCopy) releaseResources() error {
	c.useMutex.Lock()
	defer c.useMutex.Unlock()
	var errs []error
	for _, d := range c.disks {
		errs = append(errs, d.close())
	}
	if c.openErr == nil {
		errs = append(errs, c.instance.Close())
	}
	c.segmentMutex.Lock()
	defer c.segmentMutex.Unlock()
	return errors.Join(append(errs, os.RemoveAll(c.directory))...)
}
