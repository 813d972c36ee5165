package volume

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"drainless/internal/handoff"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
)

// RegisterGrant is handoff.Copy.RegisterGrant.
func (s *Set) RegisterGrant(done func(knownHosts []string, err error)) {
	var knownHosts []string
	runOnAll(s.listVolumes(), func(v *volume, finish func(error)) {
		var knownGrants []vdisk.Grant
		s.runWithRedial(func(finishTry func(error)) {
			v.attachment.Register(func(registration client.Registration, err error) {
				knownGrants = registration.KnownGrants
				finishTry(err)
			})
		}, func(err error) {
			knownHosts = append(knownHosts, handoff.ListPossibleHolders(v.assignment, knownGrants)...)
			if tooLow, ok := errors.AsType[*client.GrantTooLowError](err); ok {
				err = &handoff.StaleGrantError{HighestGrantNumber: tooLow.Highest}
			}
			if err != nil {
				err = fmt.Errorf("register the grant of disk %s: %w", v.spec.Name, err)
			}
			finish(err)
		})
	}, func(err error) { done(knownHosts, err) })
}

// CheckQuorum returns an error if some segment has no links to a quorum. It sends nothing.
func (s *Set) CheckQuorum() error {
	for _, v := range s.listVolumes() {
		if !v.attachment.HasQuorum() {
			return fmt.Errorf("disk %s: %w", v.spec.Name, client.ErrUnreachable)
		}
	}
	return nil
}

// QueryFence is handoff.Copy.QueryFence.
func (s *Set) QueryFence(done func(grantNumber uint32)) {
	var highest vdisk.Epoch
	reportHighest := sync.OnceFunc(func() { done(highest.GrantNumber()) })
	runOnAll(s.listVolumes(), func(v *volume, finish func(error)) {
		v.attachment.QueryFence(func(fence vdisk.Epoch) {
			s.postCallback(func() {
				if highest = max(highest, fence); highest.GrantNumber() > s.config.Assignment.GrantNumber {
					reportHighest() // Another disk's query may wait for a hung replica.
				}
				finish(nil)
			})
		})
	}, func(error) { reportHighest() })
}

// NotifyReplayed calls done when the replays of the current or next start have
// completed. A device that stays stopped has no replay running. A stalled disk
// counts as done, since its replays may be able to complete only on another host.
func (s *Set) NotifyReplayed(done func()) {
	runOnAll(s.listBlockVolumes(), func(v *volume, finish func(error)) {
		isFinished := false
		finishOnce := sync.OnceFunc(func() {
			isFinished = true
			finish(nil)
		})
		v.device.NotifyReplayed(func() { s.postCallback(finishOnce) })
		if v.onStall = finishOnce; v.isStalled() {
			s.postCallback(finishOnce)
		}
		if s.config.CanStayStopped {
			s.pollUntil(func() bool {
				if !v.isDeviceRunning() {
					finishOnce()
				}
				return isFinished
			})
		}
	}, func(error) { done() })
}

// Drain calls done once no request is pending.
func (s *Set) Drain(done func()) {
	runOnAll(s.listBlockVolumes(), func(v *volume, finish func(error)) {
		v.device.Drain(func() { s.postCallback(func() { finish(nil) }) })
	}, func(error) { done() })
}

// CheckStopped returns an error if a front end has left a device running.
func (s *Set) CheckStopped() error {
	for _, v := range s.listBlockVolumes() {
		if v.isDeviceRunning() {
			return fmt.Errorf("the VMM has paused the guest without stopping disk %s", v.spec.Name)
		}
	}
	return nil
}

// HasMissedDisconnect is vmm.Config.HasMissedDisconnect.
func (s *Set) HasMissedDisconnect() bool {
	return slices.ContainsFunc(s.listBlockVolumes(), func(v *volume) bool { return !v.device.HasHandshake() })
}

// Suspend forbids starts and stops the devices, without waiting for storage.
// Afterwards nothing accesses guest memory.
func (s *Set) Suspend() {
	s.ForbidStarts()
	for _, v := range s.listVolumes() {
		v.suspend()
	}
}

// ExportState returns the state of the suspended disks, which moves with the VM,
// and the number of requests in it.
func (s *Set) ExportState() (states []*handoff.DiskState, carriedCount int) {
	for _, v := range s.listVolumes() {
		state := &handoff.DiskState{ClientState: v.attachment.ExportState()}
		if v.isFlash() {
			state.InflightLog = s.flash.ExportLog()
		} else {
			state.InflightLog, state.RangeChecksums = v.device.ExportLog(), v.device.ExportRangeChecksums()
			carriedCount += v.device.GetPendingCount()
		}
		states = append(states, state)
	}
	return states, carriedCount
}

// ImportState loads the result of the source's ExportState.
func (s *Set) ImportState(states []*handoff.DiskState) error {
	volumes := s.listVolumes()
	if len(states) < len(volumes) {
		// This handoff gives the VM its disk for UEFI variables, which starts empty.
		volumes = s.listBlockVolumes()
	}
	if len(states) != len(volumes) {
		return fmt.Errorf("the state has %d disks, expected %d", len(states), len(volumes))
	}
	for index, v := range volumes {
		if err := v.importState(states[index]); err != nil {
			return fmt.Errorf("disk %s: %w", v.spec.Name, err)
		}
	}
	if s.isRecoveryPending() {
		s.BlockIntakeUntilHeld()
	}
	return nil
}

// ExportStoreStates returns the store client's state of each disk.
func (s *Set) ExportStoreStates() (states [][]byte) {
	for _, v := range s.listVolumes() {
		states = append(states, v.attachment.ExportState())
	}
	return states
}
