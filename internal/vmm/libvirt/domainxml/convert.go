package domainxml

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"libvirt.org/go/libvirtxml"

	apiv1 "drainless/api/v1"
)

// SaveDirectory has the images of `virsh managedsave`.
const SaveDirectory = "/var/lib/libvirt/qemu/save"

// Image is a disk of a domain that becomes a disk of its VM.
type Image struct {
	Path, TargetName string
	IsRaw            bool
	index            int
}

// Conversion turns the domain of `virsh dumpxml --inactive` into that of a VM.
type Conversion struct {
	domain      libvirtxml.Domain
	Images      []Image
	MemoryBytes uint64
	VCPUCount   uint32
}

// NewConversion selects every disk that the guest can write and that no other domain shares.
func NewConversion(text string) (*Conversion, error) {
	c := &Conversion{VCPUCount: 1}
	if _, err := Parse(text); !errors.Is(err, ErrNoVM) {
		return nil, cmp.Or(err, errors.New("the domain already has a drainless lease"))
	}
	if err := c.domain.Unmarshal(text); err != nil {
		return nil, fmt.Errorf("parse the domain's XML: %w", err)
	}
	switch domain := &c.domain; {
	case domain.ID != nil:
		return nil, errors.New("the XML is that of a running domain; shut it down, and pass the output of 'virsh dumpxml --security-info'")
	case domain.Memory == nil || domain.Memory.Unit != "KiB" || domain.Devices == nil:
		return nil, errors.New("the XML has no devices, or no memory in KiB, expected the output of 'virsh dumpxml'")
	case domain.VCPU != nil:
		c.VCPUCount = uint32(domain.VCPU.Value)
	}
	c.MemoryBytes = uint64(c.domain.Memory.Value) << 10
	for index, disk := range c.domain.Devices.Disks {
		if cmp.Or(disk.Device, "disk") != "disk" || disk.ReadOnly != nil || disk.Shareable != nil {
			continue
		}
		image, err := describeImage(disk)
		if err != nil {
			return nil, err
		}
		image.index = index
		c.Images = append(c.Images, image)
	}
	if len(c.Images) == 0 {
		return nil, errors.New("the domain has no writable disk")
	}
	return c, nil
}

// CheckNotRunning takes the names of the host's domains that have a process. Inactive XML does not show that.
func (c *Conversion) CheckNotRunning(runningNames []string) error {
	if slices.Contains(runningNames, c.domain.Name) {
		return fmt.Errorf("domain %.100q is running, so the copy would lack its later writes; wait until 'virsh domstate' prints 'shut off'", c.domain.Name)
	}
	return nil
}

// CheckNoManagedSave looks in libvirt's saveDirectory. The next start would restore such an image with its own XML, and so use the old disks.
func (c *Conversion) CheckNoManagedSave(saveDirectory string) error {
	if _, err := os.Stat(filepath.Join(saveDirectory, c.domain.Name+".save")); err == nil {
		return fmt.Errorf("domain %.100q has a managed save; start it and shut it down first", c.domain.Name)
	}
	return nil
}

func describeImage(disk libvirtxml.DomainDisk) (image Image, err error) {
	target, source := cmp.Or(disk.Target, &libvirtxml.DomainDiskTarget{}), cmp.Or(disk.Source, &libvirtxml.DomainDiskSource{})
	image = Image{TargetName: target.Dev, IsRaw: disk.Driver == nil || cmp.Or(disk.Driver.Type, "raw") == "raw"}
	switch {
	case target.Bus != "virtio":
		err = fmt.Errorf("disk %.100q has the bus %.100q, expected virtio; change that and boot the guest once first", target.Dev, target.Bus)
	case disk.Encryption != nil || source.Encryption != nil || source.Slices != nil:
		err = fmt.Errorf("disk %.100q is encrypted or a slice; convert it with qemu-img first", target.Dev)
	case !image.IsRaw && (disk.BackingStore != nil || source.DataStore != nil):
		err = fmt.Errorf("disk %.100q has a <backingStore> or <dataStore>, and an import follows only the image's header; remove the element if 'qemu-img info --backing-chain' shows the same files, and otherwise run 'virsh blockpull' first", target.Dev)
	case disk.BlockIO != nil:
		err = fmt.Errorf("disk %.100q has a <blockio>, and a drainless disk has logical blocks of 512 bytes; remove the element if the guest works with those", target.Dev)
	case disk.Serial != "" || disk.Geometry != nil:
		err = fmt.Errorf("disk %.100q has a <serial> or <geometry>, and a drainless disk has its id as its serial number and no geometry; remove the element once the guest needs neither, such as for a name in /dev/disk/by-id", target.Dev)
	case disk.IOTune != nil || disk.ThrottleFilters != nil:
		err = fmt.Errorf("disk %.100q has an <iotune> or <throttlefilters>, which libvirt cannot apply to a drainless disk; remove the element, and set the limits with 'drainless disk update' before the first start", target.Dev)
	case disk.Transient != nil:
		err = fmt.Errorf("disk %.100q is <transient>, and a drainless disk keeps its writes; remove the element if the guest may keep them", target.Dev)
	case source.File != nil:
		image.Path = source.File.File
	case source.Block != nil:
		image.Path = source.Block.Dev
	default:
		err = fmt.Errorf("disk %.100q is no file or block device; convert it with qemu-img first", target.Dev)
	}
	return image, err
}

// FormatDomain returns the domain with the disks of spec, which are in the order of Images. They keep their addresses, aliases, models and boot order.
func (c *Conversion) FormatDomain(spec *apiv1.VmSpec) (string, error) {
	for diskIndex, image := range c.Images {
		previous, disk := c.domain.Devices.Disks[image.index], NewDisk(spec.Disks[diskIndex], image.TargetName)
		disk.Address, disk.Boot, disk.Alias, disk.ACPI, disk.Model = previous.Address, previous.Boot, previous.Alias, previous.ACPI, previous.Model
		c.domain.Devices.Disks[image.index] = disk
	}
	AddLease(&c.domain, spec.Id)
	return c.domain.Marshal()
}
