package libvirt

import (
	"cmp"
	"errors"
	"math/rand/v2"

	golibvirt "github.com/digitalocean/go-libvirt"
	"golang.org/x/sys/unix"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm/libvirt/domainxml"
	"drainless/internal/vmm/process"
)

// Two checks keep an outdated image of the guest's memory from running. The controller compares the disks' fences, and
// the id in the image's XML, which an operator can replace. The disks then compare the rings in its memory.

var errOutdatedImage = errors.New("the restored image has the id of the latest one, but older memory")

// RecordEnd returns the image that is current at the end of the copy in directory, or nil, and stores it durably.
// libvirt may have saved it since the guest last ran. It also returns an image that it could not store.
func (d *Driver) RecordEnd(directory string, vmID uint64, grantNumber uint32, diskStates [][]byte) (*nodepb.SavedImage, error) {
	defer d.update(func() { delete(d.unstoredImages, directory) })
	saved, err := loadState(directory)
	if err != nil || saved.ImageID == 0 {
		return nil, err
	}
	image := &nodepb.SavedImage{Id: saved.ImageID, GrantNumber: grantNumber}
	if saved.Gate.HasGranted || saved.RestoredImageID != 0 { // Otherwise these disks have never had the image's states.
		image.DiskStates = diskStates
	}
	return image, d.images.saveImage(vmID, image)
}

// admitColdStart needs the mutex. The copy's fences would outdate the VM's current image, so it has that image's id until its guest may run.
func (i *instance) admitColdStart() error {
	if i.start == nil || i.start.request.IsIncoming || !i.start.answer.GetIsAccepted() {
		return errors.New("libvirt is not starting the domain; run 'virsh start' again")
	}
	i.saved.ImageID = cmp.Or(i.start.request.SavedImageId, i.start.answer.CurrentImageId)
	return i.saveState()
}

// replaceImageID outdates every image of the guest's memory so far, such as that of a snapshot.
func (i *instance) replaceImageID(client *golibvirt.Libvirt, domain golibvirt.Domain) error {
	imageID := max(1, rand.Uint64())
	err := client.DomainSetMetadata(domain, int32(golibvirt.DomainMetadataElement), golibvirt.OptString{domainxml.FormatImageID(imageID)},
		golibvirt.OptString{"drainless"}, golibvirt.OptString{domainxml.MetadataNamespace}, golibvirt.DomainAffectLive)
	if err == nil {
		i.driver.update(func() {
			if i.isUsable() && i.saved.Gate.HasGranted {
				i.config.Disks.FinishResume() // The call has waited for libvirt's job.
			}
			if !i.isImageOutdated {
				i.saved.ImageID = imageID
				err = i.saveState()
			}
		})
	}
	return err
}

func (d *Driver) recordPause(vmID uint64, pid int) {
	d.read(func() {
		if i := d.findByProcess(vmID, pid); i != nil && i.isUsable() {
			i.config.Disks.RecordPause()
		}
	})
}

// rejectImage runs while QEMU starts a disk, which precedes the start of its vCPUs. So the latest image stays current.
func (i *instance) rejectImage() {
	i.driver.update(func() {
		i.isImageOutdated, i.saved.ImageID = true, i.saved.RestoredImageID
		_ = i.saveState() // The latest image is then refused too.
	})
	_ = process.SignalRecorded(getPIDPath(i.config.Directory), unix.SIGKILL) // The disk stays stopped either way.
}
