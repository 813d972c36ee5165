package simhost

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm/compatibility"
)

// ReplaceQEMU is a package upgrade under the running agent.
func (h *Host) ReplaceQEMU(support *apiv1.QemuSupport) {
	h.QEMU = support
	h.send(&nodepb.HostMessage{Body: &nodepb.HostMessage_QemuSupport{QemuSupport: h.QEMU}})
}

// launchMachine refuses a copy as an agent would, and gives a cold start the newest machine and the whole CPU of the host.
func (h *Host) launchMachine(spec *apiv1.VmSpec, isIncoming bool) error {
	if h.QEMU == nil || spec.GetQemu() == nil {
		return nil
	}
	host := compatibility.Host{QEMU: h.QEMU}
	for _, name := range h.Networks {
		host.Networks = append(host.Networks, compatibility.Network{Name: name})
	}
	vm := compatibility.VM{Spec: spec, IsRunning: isIncoming}
	if isIncoming {
		vm.Machine = h.world.machines[spec.Id]
	}
	if err := compatibility.Check(vm, host); err != nil {
		h.world.IncompatibleLaunches = append(h.world.IncompatibleLaunches, fmt.Sprintf("%s on %s: %v", spec.Name, h.Name, err))
		return &handoff.AttemptError{Side: handoff.SideDestination, IsPermanent: true, Err: err}
	}
	if !isIncoming {
		machine := &apiv1.QemuMachine{MachineType: slices.Max(h.QEMU.MachineTypes), Cpu: h.QEMU.Kvm.Cpu}
		if spec.GetQemu().ParseCPUModel().IsPassthrough() {
			machine.CpuFeatures = h.QEMU.Kvm.CpuFeatures
		}
		h.world.machines[spec.Id] = machine
	}
	return nil
}

func (h *Host) addMachineToReport(report *nodepb.CopyReport) {
	report.IsNetworkCheckPending = h.NeverChecksNetworks && report.State == nodepb.CopyState_COPY_STATE_RUNNING
	if v, _ := h.vms.Get(report.VmId); v != nil && v.copy != nil && report.State != nodepb.CopyState_COPY_STATE_UNSPECIFIED {
		report.BridgeDiskIds, report.HasDiskSettings = v.copy.assignment.Spec.ListBridgeDiskIDs(), v.copy.assignment.Spec.HasDiskSettings()
	}
	if machine := h.world.machines[report.VmId]; machine != nil && report.State != nodepb.CopyState_COPY_STATE_UNSPECIFIED {
		report.QemuMachine, _ = proto.Marshal(machine) // Its strings are valid UTF-8.
	}
}
