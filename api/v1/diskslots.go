package apiv1

import "slices"

// MaxDiskCount bounds the disks of a VM, and DiskSpec.BridgeSlot.
const MaxDiskCount = 16

// GetDiskSlot returns the number that names the files and the device of Disks[index] on a host. It is
// constant while a VM runs, because the disks without a BridgeSlot come first and cannot leave meanwhile.
func (x *VmSpec) GetDiskSlot(index int) int {
	if slot := x.Disks[index].BridgeSlot; slot != 0 {
		return MaxDiskCount + int(slot)
	}
	return index
}

// ListBridgeDiskIDs returns the disks that can be added and removed while the VM runs. x may be nil.
func (x *VmSpec) ListBridgeDiskIDs() (ids []uint64) {
	for _, disk := range x.GetDisks() {
		if disk.BridgeSlot != 0 {
			ids = append(ids, disk.Id)
		}
	}
	return ids
}

// HasDiskSettings reports whether a disk has a limit, or has had a change of its settings. x may be nil.
func (x *VmSpec) HasDiskSettings() bool {
	return slices.ContainsFunc(x.GetDisks(), func(disk *DiskSpec) bool {
		return disk.Revision != 0 || disk.MaxIops != 0 || disk.MaxBytesPerSecond != 0
	})
}

// FindDisk returns the index in Disks of the disk with id, or -1. x may be nil.
func (x *VmSpec) FindDisk(id uint64) int {
	for index, disk := range x.GetDisks() {
		if disk.Id == id {
			return index
		}
	}
	return -1
}
