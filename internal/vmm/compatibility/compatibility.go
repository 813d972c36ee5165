// Package compatibility decides whether a host can run a VM. Placement applies Check to
// the hosts' reports, and a host applies it to the QEMU that it launches, before any pause.
//
// Check is pure. A property that either side leaves unknown passes.
package compatibility

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	apiv1 "drainless/api/v1"
)

// maxListedNameCount bounds a list of features in an Error.
const maxListedNameCount = 12

// VM is what a VM requires.
type VM struct {
	Spec *apiv1.VmSpec
	// IsRunning is false for a cold start.
	IsRunning bool
	// Machine is that of the current boot. It may be nil.
	Machine *apiv1.QemuMachine
	// SourceNetworks are those of the host that runs it, whose MTUs its guest may use.
	SourceNetworks []Network
}

// Host is what a host offers.
type Host struct {
	Networks     []Network
	LacksStandin bool
	HasLibvirt   bool
	// QEMU may be nil.
	QEMU *apiv1.QemuSupport
}

// Reason is the property in which a host fails a VM.
type Reason uint8

// The reasons.
const (
	ReasonNetwork Reason = iota + 1
	ReasonNoStandin
	ReasonNoQEMU
	ReasonUnsafeVMM
	ReasonAccelerator
	ReasonMachineType
	ReasonFirmware
	ReasonDeviceFeatures
	ReasonCPUVendor
	ReasonCPUFamily
	ReasonCPUFeatures
	ReasonAddressBits
	ReasonTSCFrequency
	ReasonNoLibvirt
)

// Error says why a host cannot run a VM. Its text refers to the host as "it".
type Error struct {
	Reason Reason
	text   string
}

func (e *Error) Error() string { return e.text }

func newError(reason Reason, format string, arguments ...any) error {
	return &Error{Reason: reason, text: fmt.Sprintf(format, arguments...)}
}

// Check returns an *Error if host cannot run vm.
func Check(vm VM, host Host) error {
	if vm.Spec.GetLibvirt() != nil && !host.HasLibvirt {
		return newError(ReasonNoLibvirt, "its agent has no --libvirt-uri, which a VM of libvirt needs")
	}
	if vm.Spec.GetQemu() == nil && vm.Spec.GetLibvirt() == nil && host.LacksStandin {
		return newError(ReasonNoStandin, "it has no drainless-guest, which a stand-in VM needs; use --vmm qemu, or install that program and restart the agent")
	}
	return cmp.Or(checkNetworks(vm, host), CheckQEMU(vm, host.QEMU))
}

// SpecKey is equal for two specs that Check does not distinguish.
type SpecKey struct {
	isQEMU, usesTCG, hasUEFI bool
	isLibvirt                bool
	cpuModel, networks       string
	addressBits              uint32
}

// GetSpecKey returns the key of spec.
func GetSpecKey(spec *apiv1.VmSpec) SpecKey {
	qemu := spec.GetQemu()
	key := SpecKey{isQEMU: qemu != nil, usesTCG: qemu.UsesTCG(), hasUEFI: qemu.HasUEFI(), cpuModel: qemu.GetCpuModel(), addressBits: VM{Spec: spec}.GetRequiredAddressBits()}
	key.isLibvirt = spec.GetLibvirt() != nil
	for _, nic := range spec.Nics {
		key.networks += nic.Network + ","
	}
	return key
}

// CheckQEMU is the part of Check that concerns the VMM.
func CheckQEMU(vm VM, host *apiv1.QemuSupport) error {
	spec := vm.Spec.GetQemu()
	if spec == nil || host == nil {
		return nil
	}
	if host.Error != "" {
		return newError(ReasonNoQEMU, "it cannot run QEMU: %s", host.Error)
	}
	accelerator := host.Kvm
	if spec.UsesTCG() {
		accelerator = host.Tcg
	}
	return cmp.Or(checkSafety(spec, host), checkCPU(vm, accelerator), checkMachine(vm, host))
}

func checkSafety(spec *apiv1.QemuSpec, host *apiv1.QemuSupport) error {
	const remedy = "or give the agent --allow-unsafe-vmms (DRAINLESS_HOST_ALLOW_UNSAFE_VMMS=true) for tests"
	switch {
	case host.AllowsUnsafeVmms:
		return nil
	case spec.UsesTCG():
		return newError(ReasonUnsafeVMM, "it refuses TCG, under which a guest executes stale code after a disk read and a pause can exceed --max-pause; use --accelerator kvm, %s", remedy)
	case host.MajorVersion < 9:
		return newError(ReasonUnsafeVMM, "it refuses its QEMU %s, which can abort if a guest suspends to RAM during a migration; install QEMU 9.0 or later, %s", formatVersion(host), remedy)
	}
	return nil
}

func checkMachine(vm VM, host *apiv1.QemuSupport) error {
	spec, machine := vm.Spec.GetQemu(), vm.Machine
	switch missingFeatures := SubtractNames(machine.GetDiskFeatures(), host.DiskFeatures); {
	case spec.HasUEFI() && !vm.IsRunning && host.UefiError != "":
		// The firmware of a running guest moves with its memory.
		return newError(ReasonFirmware, "it has no UEFI firmware: %s; install the package ovmf", host.UefiError)
	case machine == nil:
		return nil
	case spec.UsesTCG() && host.MajorVersion < 9 && machine.MemoryPaddingBytes == 0:
		return newError(ReasonMachineType, "a TCG guest that was booted on QEMU 9.0 or later cannot run on %s", formatVersion(host))
	case len(host.MachineTypes) > 0 && !slices.Contains(host.MachineTypes, machine.MachineType):
		return newError(ReasonMachineType, "its QEMU %s lacks the machine type %.20s, with which the guest was booted", formatVersion(host), machine.MachineType)
	case len(host.DiskFeatures) > 0 && len(missingFeatures) > 0:
		return newError(ReasonDeviceFeatures, "its QEMU %s lacks the disk features %s, with which the guest was booted; the VM can run there after 'vm stop' and 'vm start'",
			formatVersion(host), formatNames(missingFeatures))
	}
	return nil
}

func formatVersion(host *apiv1.QemuSupport) string {
	return fmt.Sprintf("%d.%d", host.MajorVersion, host.MinorVersion)
}

// SubtractNames returns the names that are not in sortedRemoved.
func SubtractNames(names, sortedRemoved []string) (remaining []string) {
	for _, name := range names {
		if _, isRemoved := slices.BinarySearch(sortedRemoved, name); !isRemoved {
			remaining = append(remaining, name)
		}
	}
	return remaining
}

func formatNames(names []string) string {
	if len(names) > maxListedNameCount {
		return fmt.Sprintf("%s and %d more", formatNames(names[:maxListedNameCount]), len(names)-maxListedNameCount)
	}
	return strings.Join(names, ", ")
}
