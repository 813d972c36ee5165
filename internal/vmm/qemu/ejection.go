package qemu

import (
	"context"
	"fmt"
	"slices"
	"sync"

	apiv1 "drainless/api/v1"
)

// A guest can eject a disk of the bridge at any time, with or without a request. The destination of a
// migration must not create that device, so an attempt fails unless its description has named every such disk.

// ejections is safe for concurrent use.
type ejections struct {
	mutex sync.Mutex
	// diskIDs is sorted, and is QemuMachine.EjectedDisks of the next description.
	diskIDs []string
	// canEject is set if the guest had a device on the bridge at the start of the latest attempt.
	canEject bool
}

func (e *ejections) listDisks() []string {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Clone(e.diskIDs)
}

// forgetDisk precedes the creation of the device with id, or follows the removal of its socket.
func (e *ejections) forgetDisk(id string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.diskIDs = slices.DeleteFunc(e.diskIDs, func(other string) bool { return other == id })
}

// checkEjections fails an attempt after each new ejection, and so at most once for each disk.
// It asks QEMU, since DEVICE_DELETED can follow an ejection late.
func (i *instance) checkEjections(ctx context.Context) error {
	if !i.machine.GetHasDiskBridge() {
		return nil
	}
	sockets, devices, err := i.listDiskParts(ctx)
	if err != nil {
		return err
	}
	var ejectedIDs []string
	var canEject bool
	for slot := 1; slot <= apiv1.MaxDiskCount; slot++ {
		id := getDiskID(&apiv1.VmSpec{Disks: []*apiv1.DiskSpec{{BridgeSlot: uint32(slot)}}}, 0)
		if slices.Contains(devices, diskDevice{id}) {
			canEject = true
		} else if slices.Contains(sockets, diskSocket{id}) {
			ejectedIDs = append(ejectedIDs, id)
		}
	}
	slices.Sort(ejectedIDs)
	e := &i.ejections
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.canEject = canEject; !slices.Equal(ejectedIDs, e.diskIDs) {
		e.diskIDs = ejectedIDs
		return fmt.Errorf("the guest has released the devices %s, which the next attempt omits", ejectedIDs)
	}
	return nil
}

// checkEjectionsInPause sends no command for a guest that had nothing to eject.
func (i *instance) checkEjectionsInPause(ctx context.Context) error {
	i.ejections.mutex.Lock()
	canEject := i.ejections.canEject
	i.ejections.mutex.Unlock()
	if !canEject {
		return nil
	}
	return i.checkEjections(ctx)
}
