package volume

import (
	"errors"
	"fmt"
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
)

// listVolumes returns a slice that must not be modified.
func (s *Set) listVolumes() []*volume { return *s.volumes.Load() }

func (s *Set) findVolume(diskID uint64) (*volume, error) {
	for _, v := range s.listVolumes() {
		if v.spec.Id == diskID {
			return v, nil
		}
	}
	return nil, fmt.Errorf("the VM has no disk %s", vdisk.ID(diskID))
}

// AddVolume serves another disk in a free slot. It cannot start before RegisterAddedVolume and
// PermitVolumeStart. As in a cold start, its device takes no request until the disk is held.
//
// AddVolume and RemoveVolume must not overlap each other, Close or a handoff.
func (s *Set) AddVolume(slot int, spec *apiv1.DiskSpec, assignment *nodepb.DiskAssignment) (socketPath string, err error) {
	if slot < 0 || slot >= flashSlot {
		return "", fmt.Errorf("slot is %d, expected 0 to %d", slot, flashSlot-1)
	}
	for _, v := range s.listVolumes() {
		if v.slot == slot || v.spec.Id == spec.Id {
			return "", fmt.Errorf("cannot add disk %s in slot %d, because disk %s is in slot %d", vdisk.ID(spec.Id), slot, vdisk.ID(v.spec.Id), v.slot)
		}
	}
	// An agent that has crashed during an addition or a removal may have left the files of another disk.
	if err := s.config.Resources.RemoveSlot(slot); err != nil {
		return "", err
	}
	added := &volume{set: s, slot: slot, spec: spec, assignment: assignment}
	added.isRemoved.Store(true)
	if err := added.openResources(true); err != nil {
		return "", errors.Join(err, s.config.Resources.RemoveSlot(slot))
	}
	s.replaceVolumes(slices.Insert(slices.Clone(s.listVolumes()), len(s.listBlockVolumes()), added))
	return added.socketPath, nil
}

// RegisterAddedVolume is RegisterGrant for one disk. Its earlier holders cannot run this VM, so its fence suffices against them.
func (s *Set) RegisterAddedVolume(diskID uint64, done func(error)) {
	v, err := s.findVolume(diskID)
	if err != nil {
		done(err)
		return
	}
	s.runWithRedial(func(finish func(error)) {
		v.attachment.Register(func(_ client.Registration, err error) { finish(err) })
	}, done)
}

// PermitVolumeStart follows the save of an added disk, whose epochs must outlast this process.
func (s *Set) PermitVolumeStart(diskID uint64) {
	if v, err := s.findVolume(diskID); err == nil {
		v.isRemoved.Store(false)
	}
}

// RemoveVolume abandons the pending requests of one disk, frees its slot, and returns its element of ExportStoreStates.
func (s *Set) RemoveVolume(diskID uint64) (storeState []byte, err error) {
	removed, err := s.findVolume(diskID)
	if err != nil {
		return nil, err
	}
	if removed.isFlash() || len(s.listBlockVolumes()) == 1 {
		return nil, fmt.Errorf("cannot remove disk %s, which has the VM's UEFI variables or is its last one", vdisk.ID(diskID))
	}
	remaining := slices.DeleteFunc(slices.Clone(s.listVolumes()), func(v *volume) bool { return v == removed })
	removed.isRemoved.Store(true)
	s.replaceVolumes(remaining)
	removed.suspend()
	storeState = removed.attachment.ExportState()
	err = s.config.Resources.RemoveSlot(removed.slot)
	// The disk may have been the only one that was stalled or not held.
	removed.recordStall(client.Stall{})
	s.postCallback(func() {
		if !removed.isHeld {
			s.reportIfHeld()
		}
	})
	return storeState, err
}

func (s *Set) replaceVolumes(volumes []*volume) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.volumes.Store(&volumes)
}
