package libvirt

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"drainless/internal/virtio/guestmem"
	"drainless/internal/vmm/libvirt/imageid"
)

// vgaPattern matches a device on QEMU's command line that covers the video window. Behind a bridge, the guest would decide that.
var vgaPattern = regexp.MustCompile(`\x00-device\x00\{"driver":"(VGA|cirrus-vga|qxl-vga|vmware-svga|(virtio|vhost-user)-vga(-gl)?)",[^\x00]*"bus":"pcie?\.0"`)

// createFirstImageID needs the mutex. With its first lease, the guest leaves the state of any image from which it was restored.
func (i *instance) createFirstImageID() uint64 {
	switch {
	case i.saved.IsStampWaived:
		return imageid.NewUnbound()
	case i.saved.IsIncoming || i.saved.RestoredImageID != 0:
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
		i.confirmStamp(memory)
	})
}

// FinishStop implements vmm.ConnectionGuard. A guest without a VGA device can overwrite its stamps.
// QEMU stops the disks after the vCPUs, and before it saves the memory.
func (i *instance) FinishStop(memory *guestmem.Memory) {
	i.driver.read(func() { i.confirmStamp(memory) })
}

// canWriteStamp needs the mutex.
func (i *instance) canWriteStamp() bool {
	return i.saved.Gate.HasGranted && i.isUsable() && !i.isImageOutdated
}

// confirmStamp needs the mutex. It makes the memory confirm only the current id, or else makes that id promise no stamp.
func (i *instance) confirmStamp(memory *guestmem.Memory) {
	if imageID := i.saved.ImageID; i.canWriteStamp() && imageid.IsStamped(imageID) && !imageid.WriteStamp(memory, imageid.WindowShared, imageID, imageID) {
		i.saved.ImageID = imageid.RemoveStamp(imageID)
		_ = i.saveState() // The image's restore then needs the operator's confirmation.
	}
}

// replaceStamp needs the mutex. The memory confirms the old id and the new one, so that the agent can end at any step.
func (i *instance) replaceStamp(memory *guestmem.Memory) {
	previous, imageID := i.saved, imageid.NewStamped()
	commandLine, _ := i.readCommandLine() // The memory then gets no stamp.
	if window, isPC := parseVideoWindow(commandLine); !isPC || !imageid.WriteStamp(memory, window, previous.ImageID, imageID) {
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

func parseVideoWindow(commandLine []byte) (window imageid.Window, isPC bool) {
	if vgaPattern.Match(commandLine) {
		window = imageid.WindowHidden
	} else if !isLoadingMemory(commandLine) {
		window = imageid.WindowBooted
	}
	return window, bytes.Contains(commandLine, []byte("\x00-machine\x00pc-"))
}

// checkStamps needs the mutex. It takes the stamps that the hook has found in a restored guest, or none if it could not read them.
func (i *instance) checkStamps(stamps []uint64) error {
	expected := imageid.GetStamp(i.saved.RestoredImageID)
	switch isUnstamped := slices.Equal(stamps, []uint64{imageid.NoStamp}); {
	case expected == 0 || slices.Contains(stamps, expected):
	case isUnstamped && i.saved.IsStampWaived:
	case isUnstamped:
		return fmt.Errorf("either the disks of VM %q have been used since this image was saved, or its guest has overwritten the video window; only if no image was saved later, give it the image id %016x in the <metadata> of its XML",
			i.config.Spec.Name, imageid.RemoveStamp(i.saved.RestoredImageID))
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
