package volume

import (
	"fmt"
	"net"
	"slices"
	"time"

	"drainless/internal/virtio/blk"
	"drainless/internal/vmm"
)

// EnableSaves implements vmm.Disks.
func (s *Set) EnableSaves(onOutdated func()) {
	for _, v := range s.listBlockVolumes() {
		v.device.EnableSaves(onOutdated)
	}
}

// RequireMemorySlots implements vmm.Disks.
func (s *Set) RequireMemorySlots() { s.visitDevices((*blk.Device).RequireMemorySlots) }

// RecordPause implements vmm.Disks.
func (s *Set) RecordPause() { s.visitDevices((*blk.Device).RecordPause) }

// BeginResume implements vmm.Disks.
func (s *Set) BeginResume() { s.visitDevices((*blk.Device).BeginResume) }

// FinishResume implements vmm.Disks.
func (s *Set) FinishResume() { s.visitDevices((*blk.Device).FinishResume) }

func (s *Set) visitDevices(visit func(*blk.Device)) {
	for _, v := range s.listBlockVolumes() {
		visit(v.device)
	}
}

// ExportSavedStates returns the state of each disk that a saved image of the guest lacks.
func (s *Set) ExportSavedStates() (states [][]byte) {
	for _, v := range s.listBlockVolumes() {
		states = append(states, v.device.ExportSavedState())
	}
	return states
}

// ImportSavedStates implements vmm.Disks.
func (s *Set) ImportSavedStates(states [][]byte) error {
	volumes := s.listBlockVolumes()
	if len(states) != len(volumes) {
		return fmt.Errorf("the VM was saved with %d disks, and has %d", len(states), len(volumes))
	}
	for index, v := range volumes {
		if err := v.device.ImportSavedState(states[index]); err != nil {
			return fmt.Errorf("restore disk %s: %w", v.spec.Name, err)
		}
	}
	return nil
}

// SetConnectionGuard implements vmm.Disks.
func (s *Set) SetConnectionGuard(guard vmm.ConnectionGuard) {
	for index, v := range s.listBlockVolumes() {
		v.device.SetFrontEndGuard(blk.FrontEndGuard{
			AdmitConnection: func(socket *net.UnixConn) bool { return guard.AdmitConnection(index, socket) },
			WaitForStart:    guard.WaitForStart,
			PrepareStart:    guard.PrepareStart,
			FinishStop:      guard.FinishStop,
			WaitForResume:   guard.WaitForResume,
		})
	}
}

// GetStopTime implements vmm.Disks.
func (s *Set) GetStopTime(since time.Time) (earliest time.Time) {
	for _, v := range s.listBlockVolumes() {
		if stopTime := v.device.GetStopTime(); stopTime.After(since) && (earliest.IsZero() || stopTime.Before(earliest)) {
			earliest = stopTime
		}
	}
	return earliest
}

// HasPausedDevice implements vmm.Disks.
func (s *Set) HasPausedDevice(since time.Time) bool {
	return slices.ContainsFunc(s.listBlockVolumes(), func(v *volume) bool { return v.device.GetStopTime().After(since) && !v.device.MayBeReset() })
}
