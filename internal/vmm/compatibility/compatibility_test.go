package compatibility

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

func TestCheckNamesTheMismatch(t *testing.T) {
	var vm VM
	var host *apiv1.QemuSupport
	var spec *apiv1.QemuSpec
	stopVM := func() { vm.IsRunning, vm.Machine = false, nil }
	for name, test := range map[string]struct {
		expected Reason
		change   func()
	}{
		"equal":       {0, func() {}},
		"no report":   {0, func() { host = nil }},
		"unknown CPU": {0, func() { vm.Machine.Cpu, host.Kvm.Cpu.Family = nil, 23 }},
		"network":     {ReasonNetwork, func() { vm.Spec.Nics = []*apiv1.NicSpec{{Network: "private"}} }},
		"smaller MTU": {ReasonNetwork, func() {
			vm.Spec.Nics, vm.SourceNetworks = []*apiv1.NicSpec{{Network: "public"}}, []Network{{Name: "public", MTU: 9000}}
		}},
		"larger MTU": {0, func() {
			vm.Spec.Nics, vm.SourceNetworks = []*apiv1.NicSpec{{Network: "public"}}, []Network{{Name: "public", MTU: 1400}}
		}},
		"stand-in":                  {ReasonNoStandin, func() { vm.Spec.Vmm = nil }},
		"no QEMU":                   {ReasonNoQEMU, func() { host.Error = "not found" }},
		"no KVM":                    {ReasonAccelerator, func() { host.Kvm.Error = "not found" }},
		"QEMU 8":                    {ReasonUnsafeVMM, func() { host.MajorVersion = 8 }},
		"allowed QEMU 8":            {0, func() { host.MajorVersion, host.AllowsUnsafeVmms = 8, true }},
		"TCG":                       {ReasonUnsafeVMM, func() { spec.Accelerator = apiv1.Accelerator_ACCELERATOR_TCG }},
		"machine type":              {ReasonMachineType, func() { host.MachineTypes = []string{"pc-q35-8.0"} }},
		"disk features":             {ReasonDeviceFeatures, func() { vm.Machine.DiskFeatures, host.DiskFeatures = []string{"a"}, []string{"b"} }},
		"UEFI at a cold start":      {ReasonFirmware, func() { stopVM(); host.UefiError = "not found" }},
		"UEFI of a running guest":   {0, func() { host.UefiError = "not found" }},
		"vendor":                    {ReasonCPUVendor, func() { host.Kvm.CpuVendor = "GenuineIntel" }},
		"family":                    {ReasonCPUFamily, func() { host.Kvm.Cpu.Family = 23 }},
		"fewer address bits":        {ReasonAddressBits, func() { host.Kvm.Cpu.PhysicalAddressBits = 46 }},
		"more address bits":         {0, func() { host.Kvm.Cpu.PhysicalAddressBits = 52 }},
		"1 TiB with 40 bits":        {ReasonAddressBits, func() { stopVM(); vm.Spec.MemoryBytes, host.Kvm.Cpu.PhysicalAddressBits = 1<<40, 40 }},
		"TSC":                       {ReasonTSCFrequency, func() { host.Kvm.Cpu.TscFrequencyHz = 2.001e9 }},
		"TSC within the tolerance":  {0, func() { host.Kvm.Cpu.TscFrequencyHz = 2.0004e9 }},
		"scaled TSC":                {0, func() { host.Kvm.Cpu.TscFrequencyHz, host.Kvm.HasTscScaling = 3e9, true }},
		"CPU feature":               {ReasonCPUFeatures, func() { vm.Machine.CpuFeatures = []string{"topoext"} }},
		"feature of a usable model": {0, func() { spec.CpuModel, vm.Machine.CpuFeatures, host.Kvm.Cpu.Family = "EPYC", []string{"topoext"}, 23 }},
		"optional feature":          {ReasonCPUFeatures, func() { spec.CpuModel, vm.Machine.CpuFeatures = "Haswell-v4", []string{"ssbd"} }},
		"added feature":             {ReasonCPUFeatures, func() { stopVM(); spec.CpuModel = "EPYC,+ssbd" }},
		"unusable model":            {ReasonCPUFeatures, func() { stopVM(); spec.CpuModel = "Skylake-Server" }},
	} {
		newCPU := func() *apiv1.QemuCpu { return &apiv1.QemuCpu{Family: 25, PhysicalAddressBits: 48, TscFrequencyHz: 2e9} }
		spec = &apiv1.QemuSpec{CpuModel: "host", Firmware: apiv1.Firmware_FIRMWARE_UEFI}
		vm = VM{Spec: &apiv1.VmSpec{Vmm: &apiv1.VmSpec_Qemu{Qemu: spec}}, IsRunning: true,
			Machine: &apiv1.QemuMachine{MachineType: "pc-q35-9.0", CpuVendor: "AuthenticAMD", CpuFeatures: []string{"aes"}, Cpu: newCPU()}}
		host = &apiv1.QemuSupport{MajorVersion: 9, Kvm: &apiv1.AcceleratorSupport{
			CpuVendor: "AuthenticAMD", CpuFeatures: []string{"aes"}, CpuModels: []string{"EPYC", "Haswell-v4", "host"}, Cpu: newCPU()}}
		test.change()
		if err := Check(vm, Host{QEMU: host, Networks: []Network{{Name: "public", MTU: 1500}}, LacksStandin: true}); test.expected == 0 {
			require.NoError(t, err, name)
		} else {
			var mismatch *Error
			require.ErrorAs(t, err, &mismatch, name)
			require.Equal(t, test.expected, mismatch.Reason, name)
		}
	}
}
