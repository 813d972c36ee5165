//go:build testhooks

package simulation

import (
	"errors"
	"fmt"
	"slices"

	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/storetest"
	"drainless/internal/virtio/blk"
)

var (
	errGuestGone   = errors.New("the VMM process is not running")
	errNotRunnable = errors.New("this host does not have the right to run the VM")
)

// copyDirectory is what remains of a copy after a crash of its agent.
type copyDirectory struct {
	assignment       *nodepb.Assignment
	segments         [][]byte
	clientState, log []byte
	guest            *guest
}

// vmCopy is one agent's handle on a copy with one disk. It implements
// handoff.Copy and follows the agent's vmCopy and disk step by step.
type vmCopy struct {
	agent *agent
	world *world
	// directory is nil until the launch, and if an earlier agent removed it.
	directory  *copyDirectory
	attachment *client.Attachment
	device     *blk.Device
	// openWaiters run after the launch or adoption, which sets isOpened.
	isOpened    bool
	openWaiters []func()

	isRunnable, isStarted, isRegistered, isDeposed, isDestroyed bool
}

// CreateCopy implements handoff.Environment.
func (a *agent) CreateCopy(assignment *nodepb.Assignment, isIncoming bool, done func(error)) handoff.Copy {
	c := &vmCopy{agent: a, world: a.world}
	if !isIncoming {
		a.world.beginColdStart(a.host)
	}
	a.scheduleStep(func() {
		c.directory = &copyDirectory{
			assignment: assignment, segments: slices.Clone(assignment.Disks[0].Segments),
			clientState: make([]byte, client.StateBytes), log: make([]byte, blk.GetLogBytes(queueCount, queueSize)),
			guest: newGuest(a.host),
		}
		a.host.directories = append(a.host.directories, c.directory)
		c.openDisk()
		a.scheduleStep(func() {
			c.finishOpening()
			done(c.checkGuest())
		})
	})
	return c
}

// adoptCopy takes over directory, which is nil if an earlier agent removed it.
func adoptCopy(a *agent, record *handoff.Record, directory *copyDirectory) *vmCopy {
	c := &vmCopy{agent: a, world: a.world, directory: directory}
	if directory == nil {
		if !record.IsStopping {
			a.world.reportViolation(Internal, "the record of %s has state %v, but the copy's directory is gone", a.host.name, record.State)
		}
		c.isOpened = true
		return c
	}
	c.isRunnable = record.State == nodepb.CopyState_COPY_STATE_RUNNING
	c.openDisk()
	a.scheduleStep(func() {
		c.finishOpening()
		if c.checkGuest() != nil {
			a.machine.HandleGuestExit(c)
		} else if directory.guest.isRunning {
			// A running guest reconnects and starts its device without waiting for Resume.
			_ = c.startDevice() // Resume returns the same error.
		}
	})
	return c
}

func (c *vmCopy) openDisk() {
	a, directory := c.agent, c.directory
	var err error
	c.attachment, err = a.storeHost.Client.Attach(client.Config{
		Grant: directory.assignment.Disks[0].Grant, Segments: slices.Clone(directory.segments), State: directory.clientState,
		OnHeld: func(epoch vdisk.Epoch) {
			c.world.oracle.recordHold(directory.guest.getBoot(), epoch)
			a.scheduleStep(func() { a.machine.HandleHeld(c) })
		},
		OnDeposed: func(fence vdisk.Epoch) {
			c.isDeposed = true
			a.scheduleStep(func() { a.machine.HandleDeposed(c, fence.GrantNumber()) })
		},
		OnSegment: func(token []byte) { c.updateSegments([][]byte{slices.Clone(token)}) },
	})
	c.world.checkError("attach the disk", err)
	a.openCopyCount++
	c.device, err = blk.New(blk.Config{
		SizeBytes: directory.assignment.Spec.Disks[0].SizeBytes, QueueCount: queueCount, QueueSize: queueSize,
		Log: directory.log, Storage: c,
		OnFailure: func(err error) { c.world.reportViolation(ExactlyOnce, "the device on %s failed: %v", a.host.name, err) },
	})
	c.world.checkError("create the device", err)
}

func (c *vmCopy) finishOpening() {
	c.isOpened, c.directory.guest.backend = true, c
	for _, waiter := range c.openWaiters {
		c.agent.scheduleStep(waiter)
	}
	c.openWaiters = nil
}

// runWhenOpened runs step in the background, after the launch or adoption.
func (c *vmCopy) runWhenOpened(step func()) {
	if c.isOpened {
		c.agent.scheduleStep(step)
	} else {
		c.openWaiters = append(c.openWaiters, step)
	}
}

// runOnGuest runs work in the background if the VMM exists, and then done.
func (c *vmCopy) runOnGuest(done func(error), work func() error) {
	c.runWhenOpened(func() {
		err := c.checkGuest()
		if err == nil {
			err = work()
		}
		c.agent.scheduleStep(func() { done(err) })
	})
}

func (c *vmCopy) checkGuest() error {
	if c.isDestroyed || c.directory == nil || c.directory.guest.isKilled {
		return errGuestGone
	}
	return nil
}

// Start implements vdisk.Storage.
func (c *vmCopy) Start(mode vdisk.StartMode, complete vdisk.Completer) (vdisk.Session, error) {
	if !c.isRunnable {
		return nil, errNotRunnable
	}
	session, err := c.attachment.Start(mode, complete)
	if err == nil {
		c.world.oracle.recordStart(c.directory.guest.getBoot(), c.attachment.GetEpoch())
	}
	return session, err
}

func (c *vmCopy) startDevice() error {
	if c.isStarted {
		return nil
	}
	config := c.directory.guest.takeStartConfig()
	config.Schedule = c.agent.scheduleStep
	err := c.device.Start(config)
	if c.isStarted = err == nil; err != nil && !c.isDeposed && !errors.Is(err, errNotRunnable) {
		c.world.reportViolation(ExactlyOnce, "the device on %s cannot start: %v", c.agent.host.name, err)
	}
	return err
}

func (c *vmCopy) stopDevice() {
	c.device.Suspend()
	c.isStarted = false
}

// handleGuestExit reacts to the end of the VMM's connections.
func (c *vmCopy) handleGuestExit() {
	c.stopDevice()
	c.agent.scheduleStep(func() { c.agent.machine.HandleGuestExit(c) })
}

// updateSegments installs newer configurations and saves them for the next agent.
func (c *vmCopy) updateSegments(tokens [][]byte) {
	c.runOnGuest(func(error) {}, func() error {
		c.world.checkError("update the segments", c.attachment.UpdateSegments(tokens))
		for _, token := range tokens {
			config := c.decodeSegment(token)
			if saved := &c.directory.segments[config.Index]; config.Version > c.decodeSegment(*saved).Version {
				*saved = token
			}
		}
		return nil
	})
}

func (c *vmCopy) decodeSegment(token []byte) vdisk.SegmentConfig {
	config, err := vdisk.VerifyToken[vdisk.SegmentConfig](storetest.Verify, token)
	c.world.checkError("decode a segment configuration", err)
	return config
}

// RegisterGrant implements handoff.Copy.
func (c *vmCopy) RegisterGrant(done func(knownHosts []string, err error)) {
	c.attachment.Register(func(registration client.Registration, err error) {
		if tooLow, ok := errors.AsType[*client.GrantTooLowError](err); ok {
			err = &handoff.StaleGrantError{HighestGrantNumber: tooLow.Highest}
		}
		var knownHosts []string
		for _, grant := range registration.KnownGrants {
			knownHosts = append(knownHosts, grant.Host)
		}
		c.isRegistered = c.isRegistered || err == nil
		done(knownHosts, err)
	})
}

// LoadState implements handoff.Copy.
func (c *vmCopy) LoadState(disks []*handoff.DiskState, done func(error)) {
	c.runOnGuest(done, func() error {
		err := errors.Join(c.attachment.ImportState(disks[0].ClientState), c.device.ImportLog(disks[0].InflightLog))
		c.world.checkError("import the state of the disk", err)
		return err
	})
}

// Resume implements handoff.Copy.
func (c *vmCopy) Resume(done func(error)) {
	finish := func(err error) {
		if errors.Is(err, errGuestGone) {
			err = handoff.ErrNeverRan
		}
		done(err)
	}
	c.runOnGuest(finish, func() error {
		c.isRunnable = true
		g := c.directory.guest
		g.bootIfEmpty(c.directory.assignment.GrantNumber)
		if err := c.startDevice(); err != nil {
			return fmt.Errorf("start the device: %w", err)
		}
		g.resume()
		return nil
	})
}

// NotifyReplayed implements handoff.Copy.
func (c *vmCopy) NotifyReplayed(done func()) {
	c.device.NotifyReplayed(func() { c.agent.scheduleStep(done) })
}

// QueryFence implements handoff.Copy.
func (c *vmCopy) QueryFence(done func(grantNumber uint32)) {
	c.attachment.QueryFence(func(fence vdisk.Epoch) { done(fence.GrantNumber()) })
}

// Destroy implements handoff.Copy. A graceful shutdown is the guest running on for a while.
func (c *vmCopy) Destroy(isGraceful bool, done func()) {
	delay := c.world.drawStepDelay()
	if isGraceful {
		delay = c.world.drawFaultDuration()
	}
	c.agent.Schedule(delay, func() {
		c.isRunnable, c.isDestroyed = false, true
		c.runWhenOpened(func() {
			if c.directory != nil {
				c.stopDevice()
				c.attachment.Close()
				c.agent.openCopyCount--
				c.agent.host.removeDirectory(c.directory)
			}
			c.agent.scheduleStep(done)
		})
	})
}
