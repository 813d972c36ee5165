package domains

import (
	"slices"

	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/vdisk"
)

// No holder of a cold start's or an operator's grant writes before a quorum of each segment has its fence.
// So an image has the disks' last write if no fence is above the grant of its copy, other than that of a snapshot.

// GetCopyGrantNumber returns the grant of the last copy that has ended with the VM's saved image current.
func GetCopyGrantNumber(vm *record.Vm) uint32 {
	if vm.SavedCopy.GetImageId() == vm.SavedImageId {
		return vm.SavedCopy.GetGrantNumber()
	}
	return min(vm.SavedGrantNumber, vm.Owner.GetGrantNumber()) // A leader of release 0.4.0 has recorded the image.
}

// getCheckedGrantNumber returns the grant up to which the fence of a snapshot hides no write. vm.SavedGrantNumber
// also covers failed attempts, whose numbers may have reached no replica, so that another generation has issued them again.
func getCheckedGrantNumber(vm *record.Vm) uint32 {
	if vm.SavedCopy.GetImageId() == vm.SavedImageId {
		return max(vm.SavedCopy.GetGrantNumber(), vm.SavedCopy.GetSnapshotGrantNumber())
	}
	return vm.SavedGrantNumber
}

// IsImageOutdated takes one survey with a quorum for each disk of vm.
func IsImageOutdated(vm *record.Vm, surveys []*segments.Survey) bool {
	var snapshotNumbers []uint32
	for _, survey := range surveys {
		if number := survey.Fence.GrantNumber(); number <= GetCopyGrantNumber(vm) || isImageConfirmed(vm, survey) {
			continue
		} else if !isSnapshotFence(survey) {
			return true
		} else if number > getCheckedGrantNumber(vm) {
			snapshotNumbers = append(snapshotNumbers, number)
		}
	}
	// The fence of a snapshot that the record lacks, and that names no image, can hide that of any grant between the two.
	slices.Sort(snapshotNumbers)
	for index, number := range snapshotNumbers {
		if number != getCheckedGrantNumber(vm)+uint32(index)+1 {
			return true
		}
	}
	return false
}

// isImageConfirmed reports whether the fence is that of a snapshot before which a leader has found the image current.
// That needs no record. A replica that lacks the fence may know a user whose grant is from another generation of the records.
func isImageConfirmed(vm *record.Vm, survey *segments.Survey) bool {
	return isSnapshotFence(survey) && !slices.ContainsFunc(survey.Grants, func(grant vdisk.Grant) bool {
		mayBeHidden := grant.Number > GetCopyGrantNumber(vm) && grant.Number <= survey.Fence.GrantNumber() && !grant.IsStopMark()
		return mayBeHidden && (!grant.IsForWorker() || grant.BootID != vm.SavedImageId)
	})
}

func isSnapshotFence(survey *segments.Survey) bool {
	holders := slices.DeleteFunc(slices.Clone(survey.Grants), func(grant vdisk.Grant) bool {
		return grant.Number != survey.Fence.GrantNumber() || grant.IsStopMark()
	})
	return len(holders) > 0 && !slices.ContainsFunc(holders, func(grant vdisk.Grant) bool { return !grant.IsForWorker() })
}
