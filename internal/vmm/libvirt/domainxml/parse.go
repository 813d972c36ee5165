package domainxml

import (
	"encoding/xml"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"

	"libvirt.org/go/libvirtxml"

	apiv1 "drainless/api/v1"
)

// MetadataNamespace is that of the element with the id of a saved image.
const MetadataNamespace = "urn:drainless:libvirt:1"

// ErrNoVM marks a domain that has neither a lease nor a disk of a VM.
var ErrNoVM = errors.New("the domain has no drainless lease")

// Domain is the XML that libvirt has formatted for a domain with a VM's lease.
type Domain struct {
	libvirtxml.Domain
	VMID uint64
}

// Parse returns ErrNoVM for any other domain.
func Parse(text string) (*Domain, error) {
	// The full schema could reject an element of a domain that is no concern of this package.
	var outline struct {
		Leases []struct {
			Lockspace string `xml:"lockspace"`
			Key       string `xml:"key"`
			Target    struct {
				Path string `xml:"path,attr"`
			} `xml:"target"`
		} `xml:"devices>lease"`
		Sources []struct {
			Path string `xml:"path,attr"`
		} `xml:"devices>disk>source"`
	}
	if err := xml.Unmarshal([]byte(text), &outline); err != nil {
		return nil, fmt.Errorf("parse the domain's XML: %w", err)
	}
	d := &Domain{}
	for _, lease := range outline.Leases {
		if lease.Lockspace != lockspace {
			continue
		}
		vmID, err := ParseKey(lease.Key)
		switch {
		case err != nil:
			return nil, err
		case d.VMID != 0:
			return nil, errors.New("the domain has 2 drainless leases, expected 1")
		case lease.Target.Path != SocketDirectory:
			return nil, fmt.Errorf("the lease has the target path %.200q, expected %q", lease.Target.Path, SocketDirectory)
		}
		d.VMID = vmID
	}
	if d.VMID != 0 {
		return d, d.Unmarshal(text)
	}
	for _, source := range outline.Sources {
		if filepath.Dir(source.Path) == SocketDirectory {
			return nil, errors.New("the domain has a drainless disk and no drainless lease, so it could run on two hosts; add all that 'drainless libvirt xml' prints")
		}
	}
	return nil, ErrNoVM
}

// ParseKey is the inverse of FormatKey.
func ParseKey(key string) (vmID uint64, err error) {
	if vmID, err = strconv.ParseUint(key, 16, 64); err != nil || vmID == 0 {
		return 0, fmt.Errorf("the lease has the key %.100q, expected a VM's id", key)
	}
	return vmID, nil
}

// CheckSpec returns an error unless the domain uses exactly the disks of spec, and fits its memory.
// A restore may lack a disk or have other queues: a hot-plug has caused that, and libvirt permits no edit of those devices.
func (d *Domain) CheckSpec(spec *apiv1.VmSpec, isRestore bool) error {
	if d.Memory != nil && uint64(d.Memory.Value)<<10 > spec.MemoryBytes { // libvirt formats it in KiB.
		return fmt.Errorf("the domain has %d KiB of memory, expected at most the %d KiB of VM %q; 'vm update --memory' changes that", d.Memory.Value, spec.MemoryBytes>>10, spec.Name)
	}
	unused := slices.Clone(spec.Disks)
	for _, disk := range d.Devices.Disks {
		if disk.Source == nil || disk.Source.VHostUser == nil || disk.Source.VHostUser.UNIX == nil {
			continue
		}
		socket := disk.Source.VHostUser.UNIX
		if filepath.Dir(socket.Path) != SocketDirectory {
			// A restore would take a disk with a misspelled directory for a removed one, and QEMU would wait for its socket forever.
			expectedPath := filepath.Join(SocketDirectory, filepath.Base(socket.Path))
			if slices.ContainsFunc(unused, func(other *apiv1.DiskSpec) bool { return GetSocketPath(other.Id) == expectedPath }) {
				return fmt.Errorf("a disk has the socket %.200q, expected %q", socket.Path, expectedPath)
			}
			continue
		}
		index := slices.IndexFunc(unused, func(other *apiv1.DiskSpec) bool { return GetSocketPath(other.Id) == socket.Path })
		if index < 0 {
			return fmt.Errorf("the socket %.200q is repeated, or is no disk of VM %q", socket.Path, spec.Name)
		}
		expected, driver := unused[index], disk.Driver
		hasQueues := driver != nil && driver.Queues != nil && *driver.Queues == uint(expected.QueueCount) && driver.QueueSize != nil && *driver.QueueSize == uint(expected.GetRingSize())
		if !hasQueues && !isRestore {
			return fmt.Errorf("the driver of disk %q needs queues='%d' queue_size='%d'", expected.Name, expected.QueueCount, expected.GetRingSize())
		}
		if socket.Reconnect == nil || socket.Reconnect.Enabled != "yes" {
			return fmt.Errorf("the source of disk %q needs <reconnect enabled='yes' timeout='1'/>, or a restart of the agent would disconnect it for good", expected.Name)
		}
		unused = slices.Delete(unused, index, index+1)
	}
	if len(unused) > 0 && !isRestore {
		return fmt.Errorf("the domain lacks disk %q; add all that 'drainless libvirt xml %s' prints", unused[0].Name, spec.Name)
	}
	return nil
}

// maxTableCellCount leaves half of a vhost-user memory table to the regions into which the firmware and the PCI hole split the cells.
const maxTableCellCount = 4

// CanExceedMemoryTable reports whether the domain's memory can have more than the 8 regions of that table, now or by a hot-plug.
func (d *Domain) CanExceedMemoryTable() bool {
	return d.MaximumMemory != nil || d.CPU != nil && d.CPU.Numa != nil && len(d.CPU.Numa.Cell) > maxTableCellCount
}

// FormatImageID returns the metadata element that GetImageID reads.
func FormatImageID(imageID uint64) string { return fmt.Sprintf("<image>%016x</image>", imageID) }

// GetImageID returns the id in the domain's metadata, or zero.
func (d *Domain) GetImageID() uint64 {
	var metadata struct {
		ID string `xml:"urn:drainless:libvirt:1 image"`
	}
	if d.Metadata == nil || xml.Unmarshal([]byte("<metadata>"+d.Metadata.XML+"</metadata>"), &metadata) != nil {
		return 0
	}
	imageID, _ := strconv.ParseUint(metadata.ID, 16, 64) // Such an image is refused.
	return imageID
}

// Tap is a tap device that libvirt has created for a running domain.
type Tap struct{ Name, Address string }

// ListTaps returns the taps in the order of the interfaces.
func (d *Domain) ListTaps() (taps []Tap) {
	for _, nic := range d.Devices.Interfaces {
		if source := nic.Source; nic.Target != nil && nic.MAC != nil && source != nil && (source.Bridge != nil || source.Network != nil || source.Ethernet != nil) {
			taps = append(taps, Tap{Name: nic.Target.Dev, Address: nic.MAC.Address})
		}
	}
	return taps
}
