//go:build testhooks

package simulation

import (
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

// restoreAcrossStop starts from a settled cluster. The VM is stopped or deleted, and its disk may go to
// another VM. The records then return to a time when it ran with automatic restarts.
func (w *world) restoreAcrossStop() {
	f := &w.faults
	f.isSettling, f.membershipFaultBudget = true, 0
	w.enableAutoRestart()
	w.waitForCommits()
	backup, recorded := w.controller.etcd.clone(), w.getVM()
	if w.hasFailed() {
		return
	}
	isDeleted := w.DrawChance(0.6)
	isReused := isDeleted && w.DrawChance(0.6)
	w.incrementCount("restore.across-stop")
	w.endVM(recorded, isDeleted)
	if isReused {
		// A simulated agent has only one VM in each boot, so no late message may name the deleted one.
		w.RunUntil(2*(w.profile.maxFaultDuration+w.profile.hostConditions.MaxTailDelay), w.hasFailed)
	}
	for _, h := range w.hosts {
		if isReused || w.DrawChance(0.5) {
			h.powerOff()
			h.powerOn()
		}
	}
	if isReused {
		w.incrementCount("restore.reused-disk")
		f.mayLoseGuest = true
		w.reuseDisk(recorded)
	}

	// The oracle refuses any boot from here until an operator's start.
	f.mayLoseGuest = false
	w.restoreControllers(backup)
	for range w.Random.IntN(3) {
		w.cutPair(drawChoice(w.Scheduler, drawChoice(w.Scheduler, w.hosts...).name, w.drawStore().Name), controllerName)
	}
	w.RunUntil(2*w.profile.maxFaultDuration+w.DrawDuration(0, 5*time.Second), w.hasFailed)
	if isReused {
		w.endVM(recorded, true)
		w.waitUntil("the disk's new VM is adopted", func() bool { return w.findVM() != nil })
	}
	f.mayLoseGuest = !isReused
	w.settleCluster(true)
}

func (w *world) enableAutoRestart() {
	w.waitUntil("automatic restarts are set", func() bool {
		return w.callAPI("update the VM", func(leader *core.Core) error {
			_, err := leader.UpdateVM(&apiv1.UpdateVmRequest{Name: vmName, AutoRestart: new(true)})
			return err
		})
	})
}

func (w *world) waitForCommits() {
	w.waitUntil("etcd has every write", func() bool { return !w.controller.hasPendingWrites() })
}

// findVM is getVM for a VM that may have no record.
func (w *world) findVM() *apiv1.Vm {
	if w.controller.core == nil {
		return nil
	}
	vm, _ := w.controller.core.GetVM(&apiv1.GetVmRequest{Name: vmName})
	return vm
}

// endVM returns when the stop, or the deletion that keeps the disk, would return to an operator.
func (w *world) endVM(ended *apiv1.Vm, isDeleted bool) {
	w.waitUntil("the end of the VM is ordered", func() bool {
		return w.callAPI("end the VM", func(leader *core.Core) (err error) {
			if isDeleted {
				_, err = leader.DeleteVM(&apiv1.DeleteVmRequest{Name: vmName, Force: true})
			} else {
				_, err = leader.StopVM(&apiv1.StopVmRequest{Name: vmName, Force: true})
			}
			return err
		})
	})
	w.waitUntil("the VM has ended", func() bool {
		vm := w.findVM()
		return vm.GetSpec().GetId() != ended.Spec.Id || vm.State == apiv1.VmState_VM_STATE_STOPPED
	})
	w.waitForCommits()
}

func (w *world) reuseDisk(deleted *apiv1.Vm) {
	disk := &apiv1.DiskSpec{Name: deleted.Spec.Disks[0].Name, QueueCount: queueCount, QueueDepth: queueSize}
	w.waitUntil("the disk has a new VM", func() bool { return w.createVMWithDisk(disk) })
	w.waitUntilSettled()
}
