package compatibility

import (
	"math/bits"
	"slices"

	apiv1 "drainless/api/v1"
)

const (
	// defaultAddressBits is what QEMU gives a named CPU model on every host.
	defaultAddressBits = 40
	// tscTolerancePPM is KVM's default tolerance, within which it needs no scaling.
	tscTolerancePPM = 250
)

// defaultModelExtensions are the speculation controls and the 1 GiB pages that apiv1.DefaultKVMCPUModel lacks.
// No CPU vendor has all of them, so the model cannot require them.
var defaultModelExtensions = []string{"amd-ssbd", "amd-stibp", "ibpb", "md-clear", "pdpe1gb", "ssbd", "stibp", "virt-ssbd"}

// ListOptionalCPUFeatures returns the features that a cold start adds to model wherever the host has them.
func ListOptionalCPUFeatures(model apiv1.CPUModel) []string {
	if model.Name != apiv1.DefaultKVMCPUModel {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(defaultModelExtensions), func(name string) bool {
		return slices.Contains(model.AddedFeatures, name) || slices.Contains(model.RemovedFeatures, name)
	})
}

// GetRequiredAddressBits returns the physical address bits that the VM needs of a host, or zero if any host has enough.
func (vm VM) GetRequiredAddressBits() uint32 {
	if vm.IsRunning {
		bootBits := vm.Machine.GetCpu().GetPhysicalAddressBits()
		if bootBits > defaultAddressBits || vm.Spec.GetQemu().ParseCPUModel().IsPassthrough() {
			return bootBits
		}
		return 0
	}
	// The PCI windows follow the memory. With an AMD CPU, QEMU moves memory that would reach
	// the HyperTransport range to above 1 TiB.
	const pciWindowBytes, hyperTransportAddress = 64 << 30, 1012 << 30
	if endAddress := vm.Spec.MemoryBytes + pciWindowBytes; endAddress > hyperTransportAddress {
		return uint32(bits.Len64(1<<40 + endAddress - 1))
	}
	return 0
}

func checkCPU(vm VM, host *apiv1.AcceleratorSupport) error {
	if host == nil {
		return nil
	}
	cpu, requiredBits := vm.Machine.GetCpu(), vm.GetRequiredAddressBits()
	switch hostBits := host.Cpu.GetPhysicalAddressBits(); {
	case host.Error != "":
		return newError(ReasonAccelerator, "it cannot use the VM's accelerator: %s", host.Error)
	case isKnownMismatch(vm.Machine.GetCpuVendor(), host.CpuVendor):
		return newError(ReasonCPUVendor, "its CPU vendor is %.20s, and the guest was booted with %.20q", host.CpuVendor, vm.Machine.CpuVendor)
	case vm.Spec.GetQemu().ParseCPUModel().IsPassthrough() && isKnownMismatch(cpu.GetFamily(), host.Cpu.GetFamily()):
		return newError(ReasonCPUFamily, "its CPU family is %d, and the guest was booted with %d", host.Cpu.Family, cpu.Family)
	case hostBits != 0 && hostBits < requiredBits:
		return newError(ReasonAddressBits, "its CPU has %d physical address bits, and the guest needs %d", hostBits, requiredBits)
	case !host.HasTscScaling && needsTSCScaling(cpu.GetTscFrequencyHz(), host.Cpu.GetTscFrequencyHz()):
		return newError(ReasonTSCFrequency, "its TSC runs at %d kHz and cannot be scaled, and the guest was booted with %d kHz", host.Cpu.TscFrequencyHz/1000, cpu.TscFrequencyHz/1000)
	}
	return checkCPUFeatures(vm, host)
}

func isKnownMismatch[T comparable](required, offered T) bool {
	var unknown T
	return required != unknown && offered != unknown && required != offered
}

func needsTSCScaling(guestHz, hostHz uint64) bool {
	return isKnownMismatch(guestHz, hostHz) && max(guestHz, hostHz)-min(guestHz, hostHz) > hostHz/1e6*tscTolerancePPM
}

func checkCPUFeatures(vm VM, host *apiv1.AcceleratorSupport) error {
	if len(host.CpuFeatures) == 0 {
		return nil
	}
	model, required := vm.Spec.GetQemu().ParseCPUModel(), vm.Machine.GetCpuFeatures()
	_, hasModel := slices.BinarySearch(host.CpuModels, model.Name)
	if len(required) == 0 {
		if len(host.CpuModels) > 0 && !hasModel {
			return newError(ReasonCPUFeatures, "its QEMU lacks --cpu-model %s, or its CPU lacks a feature of that model", model.Name)
		}
		required = model.AddedFeatures
	}
	missing := SubtractNames(required, host.CpuFeatures)
	if hasModel && !model.IsPassthrough() && len(missing) > 0 {
		// The host has the whole model, although its most capable vCPU omits features such as topoext.
		extensions := slices.Concat(model.AddedFeatures, ListOptionalCPUFeatures(model))
		missing = slices.DeleteFunc(missing, func(name string) bool { return !slices.Contains(extensions, name) })
	}
	switch {
	case len(missing) == 0:
		return nil
	case vm.IsRunning:
		return newError(ReasonCPUFeatures, "it lacks the CPU features %s, with which the guest was booted", formatNames(missing))
	}
	return newError(ReasonCPUFeatures, "it lacks the features %s of --cpu-model %s", formatNames(missing), vm.Spec.GetQemu().GetEffectiveCPUModel())
}
