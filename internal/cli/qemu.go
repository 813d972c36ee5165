package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/pflag"

	apiv1 "drainless/api/v1"
)

const defaultQEMUMemoryBytes = 512 << 20

// qemuFlags are --vmm, and the flags of vm create that apply only to QEMU or to libvirt.
type qemuFlags struct {
	vmm, accelerator, firmware *choiceValue
	cloudInit                  *cloudInitFlags
	flags, libvirtFlags        *pflag.FlagSet
	libvirt                    apiv1.LibvirtSpec
	spec                       apiv1.QemuSpec
}

func bindQEMUFlags(flags *pflag.FlagSet) *qemuFlags {
	f := &qemuFlags{vmm: newChoiceValue("standin", "qemu", "libvirt"), accelerator: newChoiceValue("kvm", "tcg"), flags: pflag.NewFlagSet("qemu", pflag.ContinueOnError)}
	flags.Var(f.vmm, "vmm", "virtual machine monitor: standin, qemu or libvirt; required with --attach")
	f.libvirtFlags = pflag.NewFlagSet("libvirt", pflag.ContinueOnError)
	f.libvirtFlags.BoolVar(&f.libvirt.IsMovedExternally, movedExternallyFlag, false, "with --vmm libvirt: "+movedExternallyUsage)
	flags.AddFlagSet(f.libvirtFlags)
	f.flags.Var(f.accelerator, "accelerator", "QEMU's accelerator: kvm, or tcg for software emulation")
	f.flags.StringVar(&f.spec.CpuModel, "cpu-model", "", fmt.Sprintf(
		"QEMU's CPU model as NAME[,+FEATURE][,-FEATURE], which every host of the VM must support in full (default: %s, or %s with tcg)", apiv1.DefaultKVMCPUModel, apiv1.DefaultTCGCPUModel))
	f.firmware, f.cloudInit = newChoiceValue("bios", "uefi"), bindCloudInitFlags(f.flags)
	f.flags.Var(f.firmware, "firmware", "QEMU's firmware: bios or uefi")
	f.flags.StringVar(&f.spec.Kernel, "kernel", "", "kernel in the hosts' --image-directory (default: boot from the first disk)")
	f.flags.StringVar(&f.spec.Initrd, "initrd", "", "initrd in the hosts' --image-directory")
	f.flags.StringVar(&f.spec.KernelCommandLine, "kernel-command-line", "", `command line of --kernel (default "console=ttyS0")`)
	flags.AddFlagSet(f.flags)
	return f
}

// applyVMM gives the VM the VMM of --vmm, and refuses the flags of the others.
func (f *vmSpecFlags) applyVMM() (err error) {
	if len(f.existingDisks) > 0 && !f.flags.Changed("vmm") {
		return FormatUsageError("--attach needs --vmm: pass --vmm qemu to boot from disk %q, or --vmm standin to let a test workload overwrite it", f.existingDisks[0])
	}
	switch f.qemu.vmm.value {
	case "libvirt":
		if !f.flags.Changed("memory") {
			return FormatUsageError("--vmm libvirt needs --memory, with that of the domain")
		}
		f.vm.Vmm = &apiv1.VmSpec_Libvirt{Libvirt: &f.qemu.libvirt}
	case "qemu":
		spec := &f.qemu.spec
		spec.Accelerator = apiv1.Accelerator(apiv1.Accelerator_value["ACCELERATOR_"+strings.ToUpper(f.qemu.accelerator.value)])
		if f.qemu.firmware.value == "uefi" {
			spec.Firmware = apiv1.Firmware_FIRMWARE_UEFI
		}
		if spec.Kernel != "" && !f.flags.Changed("kernel-command-line") {
			spec.KernelCommandLine = "console=ttyS0"
		}
		if !f.flags.Changed("memory") {
			f.vm.MemoryBytes = defaultQEMUMemoryBytes
		}
		f.vm.Vmm = &apiv1.VmSpec_Qemu{Qemu: spec}
	}
	for vmm, flags := range map[string]*pflag.FlagSet{"standin": f.workloadFlags, "qemu": f.qemu.flags, "libvirt": f.qemu.libvirtFlags} {
		flags.VisitAll(func(flag *pflag.Flag) {
			if flag.Changed && vmm != f.qemu.vmm.value {
				err = FormatUsageError("--%s does not apply to --vmm %s", flag.Name, f.qemu.vmm.value)
			}
		})
	}
	return err
}

// addQEMUFields describes spec and machine, which may be nil.
func addQEMUFields(fields *table, spec *apiv1.QemuSpec, machine *apiv1.QemuMachine) {
	if spec == nil {
		return
	}
	accelerator := formatEnum(cmp.Or(spec.Accelerator, apiv1.Accelerator_ACCELERATOR_KVM))
	fields.addField("VMM", fmt.Sprintf("qemu (%s, %s)", accelerator, spec.GetEffectiveCPUModel()))
	fields.addField("Machine type", machine.GetMachineType())
	fields.addField("Firmware", formatEnum(cmp.Or(spec.Firmware, apiv1.Firmware_FIRMWARE_BIOS)))
	fields.addField("Kernel", spec.Kernel)
	fields.addField("Initrd", spec.Initrd)
	fields.addField("Kernel command line", spec.KernelCommandLine)
}
