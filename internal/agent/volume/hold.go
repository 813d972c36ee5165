package volume

import (
	"fmt"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
)

// HoldStoppedDisks gives a session to each disk whose device stays stopped, from now on. A migration
// is complete only once its disks are held, and only a session reports outages and verifies replicas.
// It must follow the guest's first step: an earlier fence would rule out a rollback if the VMM then dies.
func (s *Set) HoldStoppedDisks() {
	if s.flash != nil {
		_ = s.flash.Start() // It fails only if this host has lost the right to run the VM.
	}
	if !s.config.CanStayStopped || s.isHoldScheduled {
		return
	}
	s.isHoldScheduled = true
	s.pollUntil(func() bool {
		for _, v := range s.listBlockVolumes() {
			v.holdIfStopped()
		}
		return false
	})
}

// DeferHolds implements vmm.Disks.
func (s *Set) DeferHolds(isDeferred bool) { s.areHoldsDeferred.Store(isDeferred) }

// holdIfStopped starts the session of a held disk only at the second check without one. A pause
// stops the device just before it forbids starts, and a new epoch would discard the outcomes that it forwards.
func (v *volume) holdIfStopped() {
	v.set.mutex.Lock()
	defer v.set.mutex.Unlock()
	isDue := v.lacksSession || !v.isHeld
	if v.lacksSession = v.set.isStartPermitted && !v.set.areHoldsDeferred.Load() && v.deviceSession == nil && v.holdSession == nil; !v.lacksSession || !isDue {
		return
	}
	testhook.MarkBranch("volume.hold_stopped_disk")
	if session, err := v.startSession(vdisk.StartReplay, func([]*vdisk.Request) {}); err == nil {
		v.holdSession = session
	}
}

// endEmptyReplay lets the hold of a stopped device take a cut, if no request is pending. That equals a start of the device.
func (v *volume) endEmptyReplay() error {
	v.set.mutex.Lock()
	hold := v.holdSession
	v.set.mutex.Unlock()
	// The device takes a request only in a later session, after which EndReplay has no effect.
	if hold != nil && v.device.HasNothingToReplay() {
		hold.EndReplay()
	} else if hold != nil && v.device.GetPendingCount() > 0 {
		return fmt.Errorf("%w: the guest is paused with %d pending requests on disk %s; resume it, since a snapshot needs no pause", client.ErrCutInterrupted, v.device.GetPendingCount(), v.spec.Name)
	}
	return nil
}
