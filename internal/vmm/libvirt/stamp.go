package libvirt

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"drainless/internal/virtio/guestmem"
	"drainless/internal/vmm/libvirt/imageid"
)

// createFirstImageID needs the mutex. With its first lease, the guest leaves the state of any image from which it was restored.
func (i *instance) createFirstImageID() uint64 {
	if i.saved.IsIncoming || i.saved.RestoredImageID != 0 {
		return imageid.Advance(cmp.Or(i.saved.RestoredImageID, i.sourceImageID))
	}
	return imageid.NewBlank()
}

// PrepareStart implements vmm.ConnectionGuard. The first start of a disk after each lease outdates every image so far.
func (i *instance) PrepareStart(memory *guestmem.Memory) {
	i.driver.read(func() {
		if i.canWriteStamp() && !i.saved.IsStampCurrent {
			i.replaceStamp(memory)
		}
		i.rewriteStamp(memory)
	})
}

// FinishStop implements vmm.ConnectionGuard. A guest without a VGA device can overwrite its stamp.
// QEMU stops the disks after the vCPUs, and before it saves the memory.
func (i *instance) FinishStop(memory *guestmem.Memory) {
	i.driver.read(func() { i.rewriteStamp(memory) })
}

// canWriteStamp needs the mutex.
func (i *instance) canWriteStamp() bool {
	return i.saved.Gate.HasGranted && i.isUsable() && !i.isImageOutdated
}

// rewriteStamp needs the mutex. It makes the memory confirm only the current id.
func (i *instance) rewriteStamp(memory *guestmem.Memory) {
	if i.canWriteStamp() && imageid.IsStamped(i.saved.ImageID) {
		_ = imageid.WriteStamp(memory, i.saved.ImageID, i.saved.ImageID) // It has succeeded in the replaceStamp that created the stamp.
	}
}

// replaceStamp needs the mutex. The memory confirms the old id and the new one, so that the agent can end at any step.
func (i *instance) replaceStamp(memory *guestmem.Memory) {
	previous, imageID := i.saved, imageid.NewStamped()
	if !i.isPC() || imageid.WriteStamp(memory, previous.ImageID, imageID) != nil {
		if !imageid.IsBound(previous.ImageID) {
			return
		}
		imageID = imageid.NewUnbound()
	}
	if i.saved.ImageID, i.saved.IsStampCurrent = imageID, true; i.saveState() != nil {
		i.saved = previous // The next start tries again, and the rings tell the images apart until then.
		return
	}
	i.requestMaintenance()
}

// isPC needs the mutex.
func (i *instance) isPC() bool {
	commandLine, _ := i.readCommandLine() // The memory then gets no stamp.
	return bytes.Contains(commandLine, []byte("\x00-machine\x00pc-"))
}

// checkStamps needs the mutex. It takes the stamps that the hook has found in a restored guest, or none if it could not read them.
func (i *instance) checkStamps(stamps []uint64) error {
	expected := imageid.GetStamp(i.saved.RestoredImageID)
	switch {
	case expected == 0 || slices.Contains(stamps, expected):
	case !i.saved.HasOverriddenID && len(stamps) == 0: // The id in the XML and the rings decide.
	case !i.saved.HasOverriddenID:
		i.isImageOutdated = true
		return errOutdatedImage
	case len(stamps) == 0:
		return errors.New("the XML of the saved image lacks the id of the latest one, and libvirt's hook could not read the guest's memory in /proc")
	default:
		return fmt.Errorf("the disks of VM %q have been used since this image was saved; remove the image and boot the domain", i.config.Spec.Name)
	}
	return nil
}
