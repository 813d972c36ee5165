package cli

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	apiv1 "drainless/api/v1"
	"drainless/internal/apiclient"
	"drainless/internal/clock"
	"drainless/internal/vmm/qemu"
)

const (
	defaultQEMUMemoryBytes = 512 << 20
	consolePollInterval    = 250 * time.Millisecond
)

// qemuFlags are --vmm, and the flags of vm create that apply only to QEMU.
type qemuFlags struct {
	vmm, accelerator *choiceValue
	flags            *pflag.FlagSet
	spec             apiv1.QemuSpec
}

func bindQEMUFlags(flags *pflag.FlagSet) *qemuFlags {
	f := &qemuFlags{vmm: newChoiceValue("standin", "qemu"), accelerator: newChoiceValue("kvm", "tcg"), flags: pflag.NewFlagSet("qemu", pflag.ContinueOnError)}
	flags.Var(f.vmm, "vmm", "virtual machine monitor: standin or qemu")
	f.flags.Var(f.accelerator, "accelerator", "QEMU's accelerator: kvm, or tcg for software emulation")
	f.flags.StringVar(&f.spec.CpuModel, "cpu-model", qemu.DefaultCPUModel, "QEMU's CPU model, which every host of the VM must support")
	f.flags.StringVar(&f.spec.Kernel, "kernel", "", "kernel in the hosts' --image-directory (default: boot from the first disk)")
	f.flags.StringVar(&f.spec.Initrd, "initrd", "", "initrd in the hosts' --image-directory")
	f.flags.StringVar(&f.spec.KernelCommandLine, "kernel-command-line", "", `command line of --kernel (default "console=ttyS0")`)
	flags.AddFlagSet(f.flags)
	return f
}

// applyVMM makes the VM a QEMU VM if --vmm says so, and refuses the other VMM's flags.
func (f *vmSpecFlags) applyVMM() (err error) {
	otherFlags := f.qemu.flags
	if f.qemu.vmm.value == "qemu" {
		otherFlags = f.workloadFlags
		spec := &f.qemu.spec
		spec.Accelerator = apiv1.Accelerator(apiv1.Accelerator_value["ACCELERATOR_"+strings.ToUpper(f.qemu.accelerator.value)])
		if spec.Kernel != "" && !f.flags.Changed("kernel-command-line") {
			spec.KernelCommandLine = "console=ttyS0"
		}
		if !f.flags.Changed("memory") {
			f.vm.MemoryBytes = defaultQEMUMemoryBytes
		}
		f.vm.Vmm = &apiv1.VmSpec_Qemu{Qemu: spec}
	}
	otherFlags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			err = formatUsageError("--%s does not apply to --vmm %s", flag.Name, f.qemu.vmm.value)
		}
	})
	return err
}

// addQEMUFields describes spec, which may be nil.
func addQEMUFields(fields *table, spec *apiv1.QemuSpec) {
	if spec == nil {
		return
	}
	accelerator := formatEnum(cmp.Or(spec.Accelerator, apiv1.Accelerator_ACCELERATOR_KVM))
	fields.addField("VMM", fmt.Sprintf("qemu (%s, %s)", accelerator, cmp.Or(spec.CpuModel, qemu.DefaultCPUModel)))
	fields.addField("Kernel", spec.Kernel)
	fields.addField("Initrd", spec.Initrd)
	fields.addField("Kernel command line", spec.KernelCommandLine)
}

func newVMConsoleCommand() *cobra.Command {
	command, setRun := newOperatorCommand("console NAME", "Print the serial console log of a running QEMU VM")
	follow := command.Flags().BoolP("follow", "f", false, "keep printing new output, also across migrations")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		ctx := command.Context()
		vm, err := client.GetVm(ctx, &apiv1.GetVmRequest{Name: arguments[0]})
		if err != nil {
			return err
		}
		if vm.Spec.GetQemu() == nil {
			return fmt.Errorf("VM %q is a stand-in VM, which has no console", vm.Spec.Name)
		}
		var printedOffset uint64
		for {
			guest, err := client.ControlGuest(ctx, &apiv1.ControlGuestRequest{Name: vm.Spec.Name, Action: apiv1.GuestAction_GUEST_ACTION_READ_CONSOLE})
			if *follow && ctx.Err() != nil {
				return nil
			} else if err != nil {
				return err
			}
			text := selectConsoleText(guest, printedOffset)
			printedOffset = guest.ConsoleEndOffset
			if len(text) > 0 || !*follow {
				err = printConsoleText(command, text, printedOffset)
			}
			if err != nil || !*follow {
				return err
			}
			if clock.Sleep(ctx, consolePollInterval) != nil {
				return nil
			}
		}
	})
}

// selectConsoleText returns what follows printedOffset, or everything if the log
// is shorter than that, as after a cold start.
func selectConsoleText(guest *apiv1.GuestStatus, printedOffset uint64) []byte {
	if newBytes := guest.ConsoleEndOffset - printedOffset; guest.ConsoleEndOffset >= printedOffset && newBytes < uint64(len(guest.Console)) {
		return guest.Console[len(guest.Console)-int(newBytes):]
	}
	return guest.Console
}

// printConsoleText keeps a guest from sending control sequences to the operator's terminal.
func printConsoleText(command *cobra.Command, text []byte, endOffset uint64) error {
	if isJSONOutput(command) {
		return printJSON(command, map[string]any{"text": string(text), "end_offset": endOffset})
	}
	lines := strings.ToValidUTF8(string(bytes.ReplaceAll(text, []byte("\r"), nil)), "?")
	_, err := fmt.Fprint(command.OutOrStdout(), escapeLines(lines))
	return err
}
