package simhost

import (
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// GetAssignment returns the assignment of the host's copy of a VM, or nil.
func (h *Host) GetAssignment(vmID uint64) *nodepb.Assignment {
	if current, exists := h.getVM(vmID).machine.GetCopy().(*simulatedCopy); exists {
		return current.assignment
	}
	return nil
}

// executeCopyCommand runs the commands that change only a copy's assignment, and ignores any other.
func (h *Host) executeCopyCommand(command *nodepb.HostCommand, reply handoff.Reply) {
	switch body := command.Body.(type) {
	case *nodepb.HostCommand_CutDisks:
		h.editAssignment(body.CutDisks.VmId, reply, func(*nodepb.Assignment) { h.world.AddCut(body.CutDisks.CutId, body.CutDisks.DiskIds...) })
	case *nodepb.HostCommand_SaveVmSettings:
		h.editAssignment(body.SaveVmSettings.VmId, reply, func(edited *nodepb.Assignment) { edited.Settings = body.SaveVmSettings.Settings })
	case *nodepb.HostCommand_ConfigureDisks:
		h.editAssignment(body.ConfigureDisks.VmId, reply, func(edited *nodepb.Assignment) {
			for _, disk := range body.ConfigureDisks.Disks {
				index := edited.Spec.FindDisk(disk.Spec.Id)
				if index < 0 {
					continue
				}
				spec := edited.Spec.Disks[index]
				spec.GrowTo(disk.Spec.SizeBytes)
				spec.MaxIops, spec.MaxBytesPerSecond, spec.Revision = disk.Spec.MaxIops, disk.Spec.MaxBytesPerSecond, disk.Spec.Revision
				if err := vdisk.MergeSegments(h.world.config.Verifier, edited.Disks[index].Segments, disk.Segments); err != nil {
					panic(err)
				}
			}
		})
	case *nodepb.HostCommand_AddDisk:
		h.addDisk(body.AddDisk, reply)
	case *nodepb.HostCommand_RemoveDisk:
		if h.getVM(body.RemoveDisk.VmId).ignoresUnplug {
			reply(handoff.NewReply(errors.New("the guest has not released the disk")))
			return
		}
		h.editAssignment(body.RemoveDisk.VmId, reply, func(edited *nodepb.Assignment) {
			if index := edited.Spec.FindDisk(body.RemoveDisk.DiskId); index >= 0 {
				edited.Spec.Disks, edited.Disks = slices.Delete(edited.Spec.Disks, index, index+1), slices.Delete(edited.Disks, index, index+1)
				current := h.getVM(body.RemoveDisk.VmId).copy
				current.grants = slices.Delete(current.grants, index, index+1)
			}
		})
	}
}

// SetUnplugIgnored decides whether the guest of a VM keeps each disk that it is asked to release, while it is on this host.
func (h *Host) SetUnplugIgnored(vmID uint64, isIgnored bool) { h.getVM(vmID).ignoresUnplug = isIgnored }

// addDisk registers the disk's grant and fences the disk, without a delay.
func (h *Host) addDisk(command *nodepb.AddDisk, reply handoff.Reply) {
	current, exists := h.getVM(command.VmId).machine.GetCopy().(*simulatedCopy)
	grant, err := vdisk.VerifyToken[vdisk.Grant](h.world.config.Verifier, command.Assignment.Grant)
	switch err = cmp.Or(err, h.DiskChangeError); {
	case err != nil:
	case !exists || !current.isRunning || current.assignment.GrantNumber != command.GrantNumber:
		err = errors.New("the VM is moving or stopping, or has another grant")
	case !h.world.TryFenceDisk(grant, 1):
		err = errors.New("the replicas know a later grant")
	}
	if err != nil {
		reply(handoff.NewReply(err))
		return
	}
	h.editAssignment(command.VmId, reply, func(edited *nodepb.Assignment) {
		if index := len(edited.Spec.Disks); edited.Spec.FindDisk(command.Spec.Id) < 0 {
			edited.Spec.Disks, edited.Disks = append(edited.Spec.Disks, command.Spec), slices.Insert(edited.Disks, index, command.Assignment)
			current.grants = slices.Insert(current.grants, index, grant)
		}
	})
}

// editAssignment replaces the assignment of the VM's copy with one that edit has changed.
func (h *Host) editAssignment(vmID uint64, reply handoff.Reply, edit func(*nodepb.Assignment)) {
	v := h.getVM(vmID)
	current, exists := v.machine.GetCopy().(*simulatedCopy)
	if !exists {
		reply(handoff.NewReply(errors.New("the host has no copy of the VM")))
		return
	}
	current.assignment = proto.CloneOf(current.assignment)
	edit(current.assignment)
	v.ReportCopy(v.machine.GetReport())
	reply(handoff.NewReply(nil))
}
