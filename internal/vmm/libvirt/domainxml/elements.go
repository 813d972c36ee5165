// Package domainxml writes and checks the elements by which a libvirt domain uses a VM's disks.
package domainxml

import (
	"encoding/xml"
	"errors"
	"fmt"
	"path/filepath"

	"libvirt.org/go/libvirtxml"

	apiv1 "drainless/api/v1"
)

const (
	// SocketDirectory is the same on every host, because a migration keeps a domain's paths.
	SocketDirectory = "/run/drainless-libvirt"
	lockspace       = "drainless"
	// LockspacePath is the name under which libvirt requests a lease.
	LockspacePath = SocketDirectory + "/" + lockspace
	// ReconnectKeyPrefix precedes the VM's key in FormatReconnectLease.
	ReconnectKeyPrefix = "reconnect-"

	maxQueueCount = 256
	minQueueDepth = 4
	maxQueueDepth = 1024
)

// ValidateSpec returns an error if libvirt cannot run spec.
func ValidateSpec(spec *apiv1.VmSpec) error {
	if len(spec.Disks) == 0 {
		return errors.New("the VM has 0 disks, expected at least 1")
	}
	for _, disk := range spec.Disks {
		if disk.GetQueueCount() == 0 || disk.QueueCount > maxQueueCount {
			return fmt.Errorf("queue_count is %d, expected 1 to %d", disk.GetQueueCount(), maxQueueCount)
		}
		if disk.QueueDepth < minQueueDepth || disk.QueueDepth > maxQueueDepth {
			return fmt.Errorf("queue_depth is %d, expected %d to %d", disk.QueueDepth, minQueueDepth, maxQueueDepth)
		}
	}
	return nil
}

// FormatKey returns the key of the VM's lease.
func FormatKey(vmID uint64) string { return fmt.Sprintf("%016x", vmID) }

// FormatReconnectLease returns the element of a lease that the lease server never grants.
func FormatReconnectLease(vmID uint64) string {
	return fmt.Sprintf("<lease><lockspace>%s</lockspace><key>%s</key><target path='%s'/></lease>", lockspace, ReconnectKeyPrefix+FormatKey(vmID), SocketDirectory)
}

// GetSocketPath returns the path to which QEMU connects for a disk.
func GetSocketPath(diskID uint64) string {
	return filepath.Join(SocketDirectory, fmt.Sprintf("disk-%016x.sock", diskID))
}

// NewDisk returns the element of disk, which the guest sees as targetName.
func NewDisk(disk *apiv1.DiskSpec, targetName string) libvirtxml.DomainDisk {
	return libvirtxml.DomainDisk{
		Device: "disk", Snapshot: "no",
		Driver: &libvirtxml.DomainDiskDriver{Name: "qemu", Type: "raw", Queues: new(uint(disk.QueueCount)), QueueSize: new(uint(disk.GetRingSize()))},
		Source: &libvirtxml.DomainDiskSource{VHostUser: &libvirtxml.DomainDiskSourceVHostUser{UNIX: &libvirtxml.DomainChardevSourceUNIX{
			Path: GetSocketPath(disk.Id), Reconnect: &libvirtxml.DomainChardevSourceReconnect{Enabled: "yes", Timeout: new(uint(1))},
		}}},
		Target: &libvirtxml.DomainDiskTarget{Dev: targetName, Bus: "virtio"},
	}
}

// AddLease gives domain the VM's lease, and memory that the agent can map.
func AddLease(domain *libvirtxml.Domain, vmID uint64) {
	domain.Devices.Leases = append(domain.Devices.Leases,
		libvirtxml.DomainLease{Lockspace: lockspace, Key: FormatKey(vmID), Target: &libvirtxml.DomainLeaseTarget{Path: SocketDirectory}})
	if domain.MemoryBacking == nil {
		domain.MemoryBacking = &libvirtxml.DomainMemoryBacking{}
	}
	if domain.MemoryBacking.MemorySource == nil || domain.MemoryBacking.MemorySource.Type == "anonymous" {
		domain.MemoryBacking.MemorySource = &libvirtxml.DomainMemorySource{Type: "memfd"}
	}
	domain.MemoryBacking.MemoryAccess = &libvirtxml.DomainMemoryAccess{Mode: "shared"}
}

// FormatElements returns the children that a domain element needs for spec.
func FormatElements(spec *apiv1.VmSpec) (string, error) {
	domain := &libvirtxml.Domain{Devices: &libvirtxml.DomainDeviceList{}}
	for index, disk := range spec.Disks {
		domain.Devices.Disks = append(domain.Devices.Disks, NewDisk(disk, fmt.Sprintf("vd%c", 'a'+index)))
	}
	AddLease(domain, spec.Id)
	type memoryBacking libvirtxml.DomainMemoryBacking
	type devices libvirtxml.DomainDeviceList
	text, err := xml.MarshalIndent([]any{(*memoryBacking)(domain.MemoryBacking), (*devices)(domain.Devices)}, "", "  ")
	return string(text), err
}
