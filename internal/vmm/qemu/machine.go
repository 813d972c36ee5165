package qemu

import (
	"fmt"
	"regexp"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/virtio/virtioblk"
	"drainless/internal/vmm"
	"drainless/internal/vmm/compatibility"
)

const (
	oldestMachineType = "pc-q35-7.2"
	// tcgPaddingBytes avoids a bug of TCG before QEMU 9.0. If the memory size is a
	// multiple of 256 KiB, a dirty bitmap sync does not re-arm the TLBs' write
	// tracking, and the destination gets stale pages.
	tcgPaddingBytes  = 8 << 10
	maxFirmwareBytes = 16 << 20
	sizeMaxFeature   = "VIRTIO_BLK_F_SIZE_MAX"
)

var machineTypePattern = regexp.MustCompile(`^pc-q35-\d+\.\d+$`)

// selectMachineType returns the type for a cold start. QEMU deprecates a type after
// three major versions and deletes it after six, so with one that is two behind, the
// guest can move to both older and newer versions.
func selectMachineType(qemuVersion version) string {
	if !qemuVersion.isAtLeast(10, 2) {
		return oldestMachineType
	}
	return fmt.Sprintf("pc-q35-%d.0", qemuVersion.major-2)
}

// planMachine returns the machine that a Launch with config must provide. Its zero
// fields are left to this host's QEMU.
func planMachine(config vmm.Config, qemuVersion version) (*apiv1.QemuMachine, error) {
	if config.IsIncoming {
		machine, err := decodeMachine(config.Description)
		if err == nil {
			machine.Cpu = config.CPU
		}
		return machine, err
	}
	machine := &apiv1.QemuMachine{MachineType: selectMachineType(qemuVersion), HasPanicDevice: true, HasDiskBridge: config.Spec.HasDiskBridge}
	if config.Spec.GetQemu().UsesTCG() && !qemuVersion.isAtLeast(9, 0) {
		machine.MemoryPaddingBytes = tcgPaddingBytes
	}
	return machine, nil
}

// decodeMachine validates everything that reaches QEMU's command line.
func decodeMachine(description []byte) (*apiv1.QemuMachine, error) {
	machine := &apiv1.QemuMachine{}
	switch err := proto.Unmarshal(description, machine); {
	case err != nil:
		return nil, fmt.Errorf("decode the guest's machine: %w", err)
	case len(machine.ProtoReflect().GetUnknown()) > 0:
		return nil, fmt.Errorf("%w: the guest's machine has a property that only a later agent knows", vmm.ErrIncompatible)
	case !machineTypePattern.MatchString(machine.MachineType):
		return nil, fmt.Errorf("machine_type is %.100q, expected a match of %s", machine.MachineType, machineTypePattern)
	case machine.UefiVariablesBytes > maxFirmwareBytes:
		return nil, fmt.Errorf("uefi_variables_bytes is %d, expected at most %d", machine.UefiVariablesBytes, maxFirmwareBytes)
	case machine.FirmwareBytes > maxFirmwareBytes || machine.MemoryPaddingBytes > tcgPaddingBytes:
		return nil, fmt.Errorf("firmware_bytes is %d and memory_padding_bytes %d, expected at most %d and %d",
			machine.FirmwareBytes, machine.MemoryPaddingBytes, maxFirmwareBytes, tcgPaddingBytes)
	}
	return machine, nil
}

// GetExtraDiskFeatures implements vmm.Driver. A guest that has booted with SIZE_MAX keeps it.
func (m *monitor) GetExtraDiskFeatures(config vmm.Config) uint64 {
	described, _ := decodeMachine(config.Description) // Launch reports an invalid one.
	if slices.Contains(described.GetDiskFeatures(), sizeMaxFeature) {
		return virtioblk.FeatureSizeMax
	}
	return 0
}

func (p *launchPlan) getRequirements() compatibility.VM {
	return compatibility.VM{Spec: p.Spec, IsRunning: p.IsIncoming, Machine: p.machine}
}

func checkSupport(required compatibility.VM, support *apiv1.QemuSupport) error {
	if err := compatibility.CheckQEMU(required, support); err != nil {
		return fmt.Errorf("%w: %w", vmm.ErrIncompatible, err)
	}
	return nil
}

// checkMachine returns an error unless a QEMU that has launched as actual has all that plan
// requires. unavailableFeatures are those of the CPU model that the host lacks.
func (m *monitor) checkMachine(plan launchPlan, actual *apiv1.QemuMachine, unavailableFeatures []string) error {
	required, support := plan.getRequirements(), m.newSupport(plan.version)
	if !plan.IsIncoming {
		required.Machine = proto.CloneOf(plan.machine)
		required.Machine.CpuFeatures = unavailableFeatures
	}
	accelerator := &apiv1.AcceleratorSupport{CpuVendor: actual.CpuVendor, CpuFeatures: actual.CpuFeatures, Cpu: actual.Cpu, HasTscScaling: hasTSCScaling()}
	support.Kvm, support.Tcg, support.DiskFeatures = accelerator, accelerator, actual.DiskFeatures
	return checkSupport(required, support)
}
