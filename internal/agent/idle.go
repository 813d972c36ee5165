package agent

import (
	"context"
	"sync"
	"time"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/vmm/monitors"
)

// idleCheckInterval is how long a device may stay stopped while something waits for its start.
const idleCheckInterval = 250 * time.Millisecond

// idleStorage is the storage of a device that its guest may leave stopped, as in
// firmware or without a driver. A migration is complete only once the disks are
// held, and a device fences only when it starts, so the agent holds such a disk
// with a session of its own. That session submits nothing and never calls
// EndReplay, so it settles nothing that the device has yet to replay.
type idleStorage struct {
	disk *disk

	mutex sync.Mutex
	// At most one of these is not nil.
	deviceSession, holdSession vdisk.Session
}

// deviceSession tells its idleStorage when the device stops.
type deviceSession struct {
	vdisk.Session
	storage *idleStorage
}

// createDeviceStorage returns the storage for the disk's device.
func (d *disk) createDeviceStorage() vdisk.Storage {
	if !monitors.CanLeaveDisksStopped(d.owner.assignment.Spec) {
		return d
	}
	d.idle = &idleStorage{disk: d}
	go pollUntil(d.owner.ctx, func() (isHeld bool) {
		d.owner.vm.runCallback(func() { isHeld = d.isHeld })
		// A fence ahead of the guest's first step would rule out a rollback if the VMM then dies.
		if !isHeld && d.owner.hasResumed.Load() {
			d.idle.startHold()
		}
		return isHeld
	})
	return d.idle
}

// notifyReplayed is Device.NotifyReplayed, and also calls done if the device
// stays stopped, since no replay is running then.
func (d *disk) notifyReplayed(done func()) {
	if d.idle == nil {
		d.device.NotifyReplayed(done)
		return
	}
	ctx, cancel := context.WithCancel(d.owner.ctx)
	finish := sync.OnceFunc(func() {
		cancel()
		done()
	})
	d.device.NotifyReplayed(finish)
	go pollUntil(ctx, func() bool {
		if d.idle.isDeviceStopped() {
			finish()
		}
		return false
	})
}

func pollUntil(ctx context.Context, isDone func() bool) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(idleCheckInterval):
			if isDone() {
				return
			}
		}
	}
}

// Start implements vdisk.Storage. The new session replaces the hold.
func (s *idleStorage) Start(mode vdisk.StartMode, complete vdisk.Completer) (vdisk.Session, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	session, err := s.disk.Start(mode, complete)
	if err != nil {
		return nil, err
	}
	s.deviceSession, s.holdSession = &deviceSession{Session: session, storage: s}, nil
	return s.deviceSession, nil
}

// Stop implements vdisk.Session.
func (d *deviceSession) Stop() {
	d.Session.Stop()
	d.storage.mutex.Lock()
	defer d.storage.mutex.Unlock()
	if d.storage.deviceSession == d {
		d.storage.deviceSession = nil
	}
}

func (s *idleStorage) isDeviceStopped() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.deviceSession == nil
}

// startHold fences the disk, unless it has a session or the copy may not run.
func (s *idleStorage) startHold() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.deviceSession != nil || s.holdSession != nil {
		return
	}
	if session, err := s.disk.Start(vdisk.StartReplay, func([]*vdisk.Request) {}); err == nil {
		s.holdSession = session
	}
}

// stopHold ends the hold before the disk's state is exported. s may be nil.
func (s *idleStorage) stopHold() {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.holdSession != nil {
		s.holdSession.Stop()
		s.holdSession = nil
	}
}
