package qemu

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/vmm"
	"drainless/internal/vmm/socketholder"
)

// The root bus takes no device while the guest runs, so further disks are on one PCI bridge, with ACPI hot-plug.
const (
	diskBridgeID = "bridge"
	// diskBridgeSlot is between the disks and the NICs of the root bus.
	diskBridgeSlot = firstNICSlot - 1
	// ejectTimeout also bounds the time for which a removal delays a migration.
	ejectTimeout = 3 * time.Second
)

func getDiskID(spec *apiv1.VmSpec, index int) string {
	return fmt.Sprint(diskIDPrefix, spec.GetDiskSlot(index))
}

// buildBridgeArguments precede those of the disks. The firmware gives an empty bridge no address space.
// SeaBIOS honours the reserves. OVMF does not, and gets a device without any function instead.
func buildBridgeArguments(plan launchPlan) []string {
	if !plan.machine.HasDiskBridge {
		return nil
	}
	arguments := []string{"-device", fmt.Sprintf("pci-bridge,id=%s,chassis_nr=1,shpc=off,io-reserve=4K,mem-reserve=4M,addr=%#x", diskBridgeID, diskBridgeSlot)}
	if plan.Spec.GetQemu().HasUEFI() {
		arguments = append(arguments, "-device", fmt.Sprintf("pci-testdev,bus=%s,addr=0", diskBridgeID))
	}
	return arguments
}

func formatDiskAddress(disk *apiv1.DiskSpec) string {
	if disk.BridgeSlot == 0 {
		return ""
	}
	return fmt.Sprintf(",bus=%s,addr=%#x", diskBridgeID, disk.BridgeSlot)
}

// checkBridgeSlots requires distinct slots, which follow the disks without one.
func checkBridgeSlots(spec *apiv1.VmSpec) error {
	var usedSlots []uint32
	for _, disk := range spec.Disks {
		slot := disk.BridgeSlot
		if slot > apiv1.MaxDiskCount || slices.Contains(usedSlots, slot) || slot == 0 && len(usedSlots) > 0 || slot != 0 && !spec.HasDiskBridge {
			return fmt.Errorf("bridge_slot is %d after %v, expected a free one up to %d in a VM with has_disk_bridge", slot, usedSlots, apiv1.MaxDiskCount)
		}
		if slot != 0 {
			usedSlots = append(usedSlots, slot)
		}
	}
	return nil
}

type diskSocket struct{ Label string }
type diskDevice struct{ Name string }

// listDiskParts also returns the sockets and devices that are no disks.
func (i *instance) listDiskParts(ctx context.Context) (sockets []diskSocket, devices []diskDevice, err error) {
	if err = i.qmp.execute(ctx, "query-chardev", nil, &sockets); err == nil {
		err = i.qmp.execute(ctx, "qom-list", object{"path": "/machine/peripheral"}, &devices)
	}
	return sockets, devices, err
}

// findDisk reports which of the two parts of a disk exist.
func (i *instance) findDisk(ctx context.Context, id string) (hasSocket, hasDevice bool, err error) {
	sockets, devices, err := i.listDiskParts(ctx)
	return slices.Contains(sockets, diskSocket{id}), slices.Contains(devices, diskDevice{id}), err
}

// AddDisk implements vmm.DiskPlugger.
func (i *instance) AddDisk(ctx context.Context, spec *apiv1.VmSpec, index int, socketPath string) error {
	if !i.machine.HasDiskBridge {
		return errors.New("the guest has booted without a bridge for further disks; it gets one at `vm reboot`")
	}
	id, disk := getDiskID(spec, index), spec.Disks[index]
	hasSocket, hasDevice, err := i.findDisk(ctx, id)
	if err != nil || hasDevice {
		return err
	}
	if err := checkDescriptorLimit(spec, i.threads.pid); err != nil {
		return err
	}
	// The wake-up resets the chipset, which drops the hot-plug event.
	if runState, err := i.getRunState(ctx); err != nil {
		return err
	} else if runState == runStateSuspended {
		return errors.New("a guest that is suspended to RAM would not find the disk; `vm migrate` wakes it")
	}
	if !hasSocket {
		socket := object{"addr": object{"type": "unix", "data": object{"path": socketPath}}, "server": false}
		name, value := getReconnectOption(i.version)
		socket[name] = value
		if err := i.qmp.execute(ctx, "chardev-add", object{"id": id, "backend": object{"type": "socket", "data": socket}}, nil); err != nil {
			return err
		}
	}
	i.ejections.forgetDisk(id)
	return i.qmp.execute(ctx, "device_add", object{
		"driver": "vhost-user-blk-pci", "id": id, "chardev": id, "bus": diskBridgeID, "addr": fmt.Sprintf("%#x", disk.BridgeSlot),
		"num-queues": disk.QueueCount, "queue-size": max(disk.GetRingSize(), i.machine.MinRingSize),
	}, nil)
}

// RemoveDisk implements vmm.DiskPlugger.
func (i *instance) RemoveDisk(ctx context.Context, spec *apiv1.VmSpec, index int) error {
	id, hasAsked := getDiskID(spec, index), false
	for deadline := time.Now().Add(ejectTimeout); time.Now().Before(deadline); {
		hasSocket, hasDevice, err := i.findDisk(ctx, id)
		switch {
		case err != nil:
			return err
		case !hasSocket:
			i.stopRemovalHolder(id)
			i.ejections.forgetDisk(id)
			return nil
		case !hasDevice:
			err = i.qmp.execute(ctx, "chardev-remove", object{"id": id}, nil)
		case !hasAsked:
			if err := i.startRemovalHolder(ctx, id); err != nil {
				return err
			}
			hasAsked, err = true, i.qmp.execute(ctx, "device_del", object{"id": id}, nil)
		}
		// QEMU refuses a repeated request, and a socket whose device it has yet to free.
		if err != nil && !isRefusal(err) {
			return err
		}
		if err := clock.Sleep(ctx, reconnectPollInterval); err != nil {
			return err
		}
	}
	return vmm.ErrDiskInUse
}

// startRemovalHolder precedes a request that QEMU keeps until the guest answers or resets.
func (i *instance) startRemovalHolder(ctx context.Context, id string) error {
	if _, exists := i.removalHolders.Load(id); exists || i.duplicateDiskSockets == nil {
		return nil
	}
	sockets := i.duplicateDiskSockets()
	for _, socket := range sockets {
		defer socket.Close()
	}
	stop, err := socketholder.HoldUntilRemoval(ctx, sockets)
	if err == nil {
		i.removalHolders.Store(id, stop)
	}
	return err
}

func (i *instance) stopRemovalHolder(id any) {
	if stop, exists := i.removalHolders.LoadAndDelete(id); exists {
		stop.(func())()
	}
}
