package simhost

import (
	"fmt"
	"maps"
	"slices"

	"drainless/internal/rpc/vdisk"
)

// TryFenceDisk is FenceDisk that fails, like the replicas, if they know another grant with at least that number.
func (w *World) TryFenceDisk(grant vdisk.Grant, startCount uint32) bool {
	disk := w.getDisk(uint64(grant.Disk))
	if !disk.register(grant) {
		return false
	}
	disk.raiseFence(max(disk.fence, vdisk.NewEpoch(grant.Number, startCount)))
	return true
}

// register reports whether grant is the highest afterwards.
func (d *diskState) register(grant vdisk.Grant) bool {
	if len(d.grants) == 0 || d.getHighestGrantNumber() < grant.Number {
		d.grants = append(d.grants, grant)
	}
	return d.grants[len(d.grants)-1] == grant
}

// CheckDisksInUse returns an error if a disk of a running guest is fenced or deleted. It ignores the hosts with MayBeSuperseded.
func (w *World) CheckDisksInUse() error {
	for _, vmID := range slices.Sorted(maps.Keys(w.runningCopies)) {
		for _, running := range w.runningCopies[vmID] {
			if running.vm.host.MayBeSuperseded {
				continue
			}
			for _, grant := range running.grants {
				fenceNumber, isDeleted := w.getDisk(uint64(grant.Disk)).fence.GrantNumber(), false
				for _, s := range w.stores {
					isDeleted = isDeleted || s.image.deletedDisks[grant.Disk]
				}
				if fenceNumber > grant.Number || isDeleted {
					return fmt.Errorf("VM %s runs on %s under grant %d, and its disk %s has fence %d and is_deleted %t",
						running.assignment.Spec.Name, grant.Host, grant.Number, grant.Disk, fenceNumber, isDeleted)
				}
			}
		}
	}
	return nil
}

// GetFenceGrantNumber returns the grant below which the replicas refuse every write.
func (w *World) GetFenceGrantNumber(disk vdisk.ID) uint32 {
	return w.getDisk(uint64(disk)).fence.GrantNumber()
}
