package libvirt

import (
	"cmp"
	"context"
	"errors"
	"time"

	golibvirt "github.com/digitalocean/go-libvirt"
	"golang.org/x/sys/unix"

	"drainless/internal/platform/clock"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm/libvirt/domainxml"
	"drainless/internal/vmm/libvirt/imageid"
	"drainless/internal/vmm/process"
)

// Three checks keep an outdated image of the guest's memory from running. The controller compares the disks' fences, and
// names the current id. The stamp in the loaded memory must confirm that id. The disks then compare their rings.

var errOutdatedImage = errors.New("the restored image has the id of the latest one, but older memory")

// blockedResumeSampleCount gives a libvirtd that was frozen the time to read a reply that QEMU has sent.
const blockedResumeSampleCount = 12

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
	i.updateHolds()
	return i.saveState()
}

// updateHolds needs the mutex. If the host loses power after a fence, nothing proves that the VM's image is still current.
func (i *instance) updateHolds() {
	i.config.Disks.DeferHolds(i.saved.ImageID != 0 && i.saved.IsLaunching && !i.saved.Gate.HasGranted)
}

// replaceImageID outdates every image of the guest's memory so far, such as that of a snapshot. If a
// start of a disk has done so, it only copies the id to the domain's metadata.
func (i *instance) replaceImageID(client *golibvirt.Libvirt, domain golibvirt.Domain) error {
	var previousID, imageID uint64
	i.driver.read(func() {
		if previousID, imageID = i.saved.ImageID, i.saved.ImageID; !i.saved.IsStampCurrent {
			imageID = imageid.Advance(previousID)
		}
	})
	err := client.DomainSetMetadata(domain, int32(golibvirt.DomainMetadataElement), golibvirt.OptString{domainxml.FormatImageID(imageID)},
		golibvirt.OptString{"drainless"}, golibvirt.OptString{domainxml.MetadataNamespace}, golibvirt.DomainAffectLive)
	if err == nil {
		i.driver.update(func() {
			if i.isUsable() && i.saved.Gate.HasGranted {
				i.config.Disks.FinishResume() // The call has waited for libvirt's job.
			}
			if !i.isImageOutdated && i.saved.ImageID == previousID && imageID != previousID { // Any other change has requested another call.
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

// WaitForResume implements vmm.ConnectionGuard. QEMU starts the disks that ran at the save within libvirt's command
// `cont`, which then waits for this call. So any other start is the guest's own. Without an answer of libvirtd, the guest waits.
func (i *instance) WaitForResume(ctx context.Context) error {
	for startTime, blockedCount := time.Now(), 0; blockedCount < blockedResumeSampleCount; {
		var isBlocked bool
		err := i.useDomain(ctx, func(client *golibvirt.Libvirt, domain golibvirt.Domain) error {
			minDuration := time.Since(startTime).Truncate(time.Millisecond)
			state, _, milliseconds, err := client.DomainGetControlInfo(domain, 0)
			// A command of the restore itself is reported as a job. One that is younger than this call has not caused it.
			hasCommand := state == uint32(golibvirt.DomainControlJob) || state == uint32(golibvirt.DomainControlOccupied)
			isBlocked = hasCommand && time.Duration(milliseconds)*time.Millisecond >= minDuration
			return err
		})
		var isUsable bool
		i.driver.read(func() {
			if isUsable = i.isUsable() && !i.hasProcessExited; isUsable && err == nil && !isBlocked {
				i.config.Disks.FinishResume()
			}
		})
		switch {
		case !isUsable:
			return errNoRight
		case err == nil && !isBlocked:
			return nil
		case err == nil:
			blockedCount++
		}
		if err := clock.Sleep(ctx, maintenanceInterval); err != nil {
			return err
		}
	}
	return nil
}

// mustTakeLease needs the mutex. It is true for a boot or a restore that libvirt has left paused. A resume that
// asks for no lease must end the image's validity all the same.
func (i *instance) mustTakeLease() bool {
	return !i.saved.IsIncoming && !i.saved.IsLaunching && !i.saved.Gate.HasGranted
}

// takeLease needs the mutex. It stands in for libvirt's request, once the gate is open.
func (i *instance) takeLease() (err error) {
	if i.mustTakeLease() && i.saved.Gate.IsOpen() && i.isUsable() {
		_, err = i.requestLease()
		i.driver.notifyWaiters()
	}
	return err
}

// rejectImage runs while QEMU starts a disk, which precedes the start of its vCPUs. So the latest image stays current.
func (i *instance) rejectImage() {
	i.driver.update(func() {
		i.isImageOutdated, i.saved.ImageID = true, i.saved.RestoredImageID
		_ = i.saveState() // The latest image is then refused too.
	})
	_ = process.SignalRecorded(getPIDPath(i.config.Directory), unix.SIGKILL) // The disk stays stopped either way.
}
