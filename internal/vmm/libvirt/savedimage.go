package libvirt

import (
	"errors"
	"math/rand/v2"

	golibvirt "github.com/digitalocean/go-libvirt"
	"golang.org/x/sys/unix"

	"drainless/internal/vmm/libvirt/domainxml"
	"drainless/internal/vmm/process"
)

// Two checks keep an outdated image of the guest's memory from running. The controller compares the id
// in the image's XML, which an operator can replace. The disks then compare the rings in its memory.

var errOutdatedImage = errors.New("the restored image has the id of the latest one, but older memory")

// LoadImageID returns the id that an image has if libvirt has saved it since the guest in directory last ran, or zero.
func LoadImageID(directory string) (imageID uint64, err error) {
	saved, err := loadState(directory)
	return saved.ImageID, err
}

// replaceImageID outdates every image of the guest's memory so far, such as that of a snapshot.
func (i *instance) replaceImageID(client *golibvirt.Libvirt, domain golibvirt.Domain) error {
	imageID := max(1, rand.Uint64())
	err := client.DomainSetMetadata(domain, int32(golibvirt.DomainMetadataElement), golibvirt.OptString{domainxml.FormatImageID(imageID)},
		golibvirt.OptString{"drainless"}, golibvirt.OptString{domainxml.MetadataNamespace}, golibvirt.DomainAffectLive)
	if err == nil {
		i.driver.update(func() {
			if !i.isImageOutdated {
				i.saved.ImageID = imageID
				err = i.saveState()
			}
		})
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
