package lifecycle

import (
	"fmt"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
)

// BindCommand is handoff.BindCommand, with the commands for a VM's Instance too.
func BindCommand(hostName string, command *nodepb.HostCommand, reply handoff.Reply) (vmID uint64, execute func(*handoff.Machine)) {
	switch body := command.Body.(type) {
	case *nodepb.HostCommand_ControlGuest:
		return body.ControlGuest.VmId, func(machine *handoff.Machine) {
			current, exists := machine.GetCopy().(*Instance)
			if !exists {
				reply(handoff.NewReply(fmt.Errorf("the VM is not running on %s", hostName)))
				return
			}
			current.controlGuest(body.ControlGuest, func(status *apiv1.GuestStatus, err error) {
				answer := handoff.NewReply(err)
				answer.GuestStatus = status
				reply(answer)
			})
		}
	case *nodepb.HostCommand_CutDisks:
		return body.CutDisks.VmId, func(machine *handoff.Machine) {
			if current, exists := machine.GetCopy().(*Instance); exists {
				current.cutDisks(body.CutDisks, func(err error) { reply(handoff.NewReply(err)) })
			} else {
				reply(handoff.NewReply(fmt.Errorf("the VM is not running on %s", hostName)))
			}
		}
	case *nodepb.HostCommand_Describe:
		return body.Describe.VmId, func(machine *handoff.Machine) {
			switch current, exists := machine.GetCopy().(*Instance); {
			case !exists:
				reply(handoff.NewReply(fmt.Errorf("%s has no copy of the VM", hostName)))
			case current.assignment == nil:
				reply(&nodepb.CommandReply{Assignment: &nodepb.Assignment{}})
			default:
				reply(&nodepb.CommandReply{Assignment: current.assignment})
			}
		}
	case *nodepb.HostCommand_ConfigureDisks:
		return body.ConfigureDisks.VmId, bindDiskCommand(hostName, reply, func(current *Instance) {
			current.configureDisks(body.ConfigureDisks, func(err error) { reply(handoff.NewReply(err)) })
		})
	case *nodepb.HostCommand_SaveVmSettings:
		return body.SaveVmSettings.VmId, bindDiskCommand(hostName, reply, func(current *Instance) {
			current.saveSettings(body.SaveVmSettings.Settings, func(err error) { reply(handoff.NewReply(err)) })
		})
	case *nodepb.HostCommand_AddDisk:
		return body.AddDisk.VmId, bindDiskCommand(hostName, reply, func(current *Instance) {
			current.addDisk(body.AddDisk, func(err error) { reply(handoff.NewReply(err)) })
		})
	case *nodepb.HostCommand_RemoveDisk:
		return body.RemoveDisk.VmId, bindDiskCommand(hostName, reply, func(current *Instance) {
			current.removeDisk(body.RemoveDisk, func(storeState []byte, err error) {
				answer := handoff.NewReply(err)
				answer.StoreState = storeState
				reply(answer)
			})
		})
	case *nodepb.HostCommand_UpdateSegments:
		return body.UpdateSegments.VmId, func(machine *handoff.Machine) {
			if current, exists := machine.GetCopy().(*Instance); exists {
				current.updateSegments(body.UpdateSegments.DiskId, body.UpdateSegments.Segments)
			}
			reply(handoff.NewReply(nil))
		}
	}
	return handoff.BindCommand(command, reply)
}
