package simhost

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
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
		h.editAssignment(body.CutDisks.VmId, reply, func(*nodepb.Assignment) {})
	case *nodepb.HostCommand_SaveVmSettings:
		h.editAssignment(body.SaveVmSettings.VmId, reply, func(edited *nodepb.Assignment) { edited.Settings = body.SaveVmSettings.Settings })
	case *nodepb.HostCommand_ConfigureDisks:
		h.editAssignment(body.ConfigureDisks.VmId, reply, func(edited *nodepb.Assignment) {
			for _, disk := range body.ConfigureDisks.Disks {
				index := edited.Spec.FindDisk(disk.Spec.Id)
				edited.Spec.Disks[index], edited.Disks[index].Segments = disk.Spec, slices.Concat(disk.Segments, edited.Disks[index].Segments[len(disk.Segments):])
			}
		})
	case *nodepb.HostCommand_AddDisk:
		if h.DiskChangeError != nil {
			reply(handoff.NewReply(h.DiskChangeError))
			return
		}
		h.editAssignment(body.AddDisk.VmId, reply, func(edited *nodepb.Assignment) {
			if edited.Spec.FindDisk(body.AddDisk.Spec.Id) < 0 {
				edited.Disks = slices.Insert(edited.Disks, len(edited.Spec.Disks), body.AddDisk.Assignment)
				edited.Spec.Disks = append(edited.Spec.Disks, body.AddDisk.Spec)
			}
		})
	case *nodepb.HostCommand_RemoveDisk:
		h.editAssignment(body.RemoveDisk.VmId, reply, func(edited *nodepb.Assignment) {
			if index := edited.Spec.FindDisk(body.RemoveDisk.DiskId); index >= 0 {
				edited.Spec.Disks, edited.Disks = slices.Delete(edited.Spec.Disks, index, index+1), slices.Delete(edited.Disks, index, index+1)
			}
		})
	}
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
