package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
)

const (
	// guestStatusTimeout keeps vm show responsive when the VM's host is not.
	guestStatusTimeout = 2 * time.Second
	stopReplyMargin    = time.Second
)

func newVMCommand() *cobra.Command {
	return NewGroupCommand("vm", "Manage and migrate VMs",
		newVMCreateCommand(), newVMListCommand(), newVMShowCommand(), newVMMigrateCommand(),
		newVMStopCommand(), newVMRebootCommand(), newVMStartCommand(), newVMStartLostCommand(), newVMUpdateCommand(), newVMAttachCommand(), newVMDetachCommand(), newVMDeleteCommand(), newVMConsoleCommand())
}

func newVMCreateCommand() *cobra.Command {
	command, setRun := newOperatorCommand("create NAME", "Create and start a QEMU VM or a stand-in VM, or register a domain of libvirt")
	specFlags := bindVMSpecFlags(command.Flags())
	request := &apiv1.CreateVmRequest{}
	command.Flags().StringVar(&request.Host, "host", "", "host of the VM (default: the controller's choice)")
	command.Flags().BoolVar(&request.AutoRestart, autoRestartFlag, false, autoRestartUsage)
	bindMaxThrottleFlag(command.Flags(), &request.MaxThrottle)
	command.Flags().Var((*labelsValue)(&request.Labels), "label", "label by which lists and reports select the VM; repeatable")
	command.Flags().Var((*DurationValue)(&request.MaxPauseNs), "max-pause", vmMaxPauseUsage)
	noWait := bindNoWaitFlag(command.Flags())
	command.PreRunE = func(_ *cobra.Command, arguments []string) (err error) {
		request.Spec, err = specFlags.buildSpec(arguments[0])
		return err
	}
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		request.Wait = !*noWait
		return specFlags.qemu.cloudInit.runWithSeed(command, client, arguments[0], func() error {
			vm, err := callWithProgress(command, newVMProgress(client, arguments[0]), client.CreateVm, request)
			return printVMResult(command, vm, err)
		})
	})
}

func newVMListCommand() *cobra.Command {
	command, setRun := newOperatorCommand("list", "List VMs")
	request := &apiv1.ListVmsRequest{}
	command.Flags().StringVar(&request.NamePrefix, "prefix", "", "only VMs whose name starts with this")
	command.Flags().StringVar(&request.Host, "host", "", "only the VMs on this host")
	command.Flags().Var((*labelsValue)(&request.Labels), "label", "only the VMs with this label; repeatable")
	states := command.Flags().StringSlice("state", nil, "only VMs in these states, such as paused,lost")
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		request.States, err = parseEnums[apiv1.VmState]("state", *states...)
		return err
	}
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		vms, err := client.ListAllVms(command.Context(), request)
		if err != nil {
			return err
		}
		return printList(command, vms, []string{"NAME", "STATE", "HOST", "MEMORY", "DISKS", "MIGRATIONS", "REASON"}, func(vm *apiv1.Vm) []any {
			return []any{vm.Spec.Name, formatEnum(vm.State), vm.Host, formatBytes(vm.Spec.MemoryBytes), len(vm.Spec.Disks), vm.MigrationCount, vm.Reason}
		})
	})
}

func newVMShowCommand() *cobra.Command {
	_, setRun := newOperatorCommand("show NAME", "Show a VM, its disks and its guest's counters")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		vm, err := client.GetVm(command.Context(), &apiv1.GetVmRequest{Name: arguments[0]})
		if err != nil {
			return err
		}
		var guest *apiv1.GuestStatus
		if vm.State.IsActive() && vm.IsHostConnected {
			ctx, cancel := context.WithTimeout(command.Context(), guestStatusTimeout)
			defer cancel()
			if guest, err = client.ControlGuest(ctx, &apiv1.ControlGuestRequest{Name: arguments[0]}); err != nil {
				PrintProgress(command, "The guest's counters are unavailable: %s", FormatError(err))
			}
		}
		if !IsJSONOutput(command) {
			return printVMDetails(command, vm, guest)
		}
		object := convertMessage(vm)
		object["guest"] = nil
		if guest != nil {
			object["guest"] = convertMessage(guest)
		}
		return PrintJSON(command, object)
	})
}

func printVMDetails(command *cobra.Command, vm *apiv1.Vm, guest *apiv1.GuestStatus) error {
	var fields table
	fields.addField("Name", vm.Spec.Name)
	fields.addField("State", formatEnum(vm.State))
	fields.addField("Reason", vm.Reason)
	fields.addField("Remedy", vm.Remedy)
	switch {
	case vm.Host == "":
		fields.addField("Last host", vm.LastHost)
	case vm.IsHostConnected:
		fields.addField("Host", vm.Host)
	default:
		fields.addField("Host", vm.Host+" (disconnected)")
	}
	addLibvirtFields(&fields, vm.Spec.GetLibvirt())
	addQEMUFields(&fields, vm.Spec.GetQemu(), guest.GetQemuMachine())
	if vm.Spec.GetQemu().HasUEFI() && vm.Spec.UefiVariablesDisk == nil {
		fields.addField("UEFI variables", "not on the store until the VM's next migration or start, so a power loss can undo their last writes")
	}
	fields.addField("Memory", formatBytes(vm.Spec.MemoryBytes))
	fields.addField("vCPUs", vm.Spec.VcpuCount)
	addNICFields(&fields, vm.Spec.Nics)
	fields.addField("Pool", vm.Spec.Pool)
	fields.addField("Group", vm.Spec.Group)
	fields.addField("Labels", formatLabelList(vm.Labels))
	if vm.MaxPauseNs > 0 {
		fields.addField("Maximum pause", time.Duration(vm.MaxPauseNs))
	}
	fields.addField("Automatic restart", formatYesOrNo(vm.AutoRestart))
	fields.addField("Max throttle", percentValue{&vm.MaxThrottle}.String())
	fields.addField("Grant", vm.GrantNumber)
	fields.addField("Migrations", vm.MigrationCount)
	fields.addField("Open migration", formatID(vm.MigrationId))
	fields.addField("Created", formatUnixTime(vm.CreateUnixNs))
	if guest != nil && vm.Spec.GetStandin() != nil {
		fields.addField("Workload", formatEnum(guest.Phase))
		fields.addField("Requests", fmt.Sprintf("%d submitted, %d completed, %d failed", guest.SubmittedCount, guest.CompletedCount, guest.ErrorCount))
	}
	disks := newTable("DISK", "SIZE", "QUEUES", "DEPTH", "ID")
	for _, disk := range vm.Spec.Disks {
		disks.addRow(disk.Name, formatBytes(disk.SizeBytes), disk.QueueCount, disk.QueueDepth, formatID(disk.Id))
	}
	return PrintTables(command, fields, disks)
}

func newVMMigrateCommand() *cobra.Command {
	command, setRun := newOperatorCommand("migrate NAME", "Move a running VM to another host")
	request := &apiv1.MigrateVmRequest{}
	command.Flags().StringVar(&request.Destination, "to", "", "destination host (default: the controller's choice)")
	command.Flags().Uint32Var(&request.MaxAttemptCount, "attempts", 3, "attempts before the migration fails")
	getOptions := bindHandoffFlags(command.Flags())
	noWait := bindNoWaitFlag(command.Flags())
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		request.Name, request.Options, request.Wait = arguments[0], getOptions(), !*noWait
		response, err := callWithProgress(command, newVMProgress(client, request.Name), client.MigrateVm, request)
		if err != nil {
			return err
		}
		if len(response.Attempts) == 0 {
			return PrintResult(command, response, "Requested the migration of %s.", request.Name)
		}
		lastIndex := len(response.Attempts) - 1
		for _, attempt := range response.Attempts[:lastIndex] {
			PrintProgress(command, "%s", describeMigration(attempt))
		}
		return PrintResult(command, response, "%s", describeMigration(response.Attempts[lastIndex]))
	})
}

func newVMStopCommand() *cobra.Command {
	return newShutdownCommand("stop NAME", "Shut a VM down and keep its disks", false)
}

func newVMRebootCommand() *cobra.Command {
	return newShutdownCommand("reboot NAME", "Shut a VM down and cold-start it again", true)
}

func newShutdownCommand(use, summary string, restart bool) *cobra.Command {
	command, setRun := newOperatorCommand(use, summary)
	command.Flags().Lookup("timeout").Usage = "fail, and leave the guest running, if it has not shut down after this long (default 1m)"
	force := command.Flags().Bool("force", false, "kill the VM at once, as a power loss would")
	noWait := bindNoWaitFlag(command.Flags())
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		request := &apiv1.StopVmRequest{Name: arguments[0], Force: *force, Wait: !*noWait, Restart: restart}
		if deadline, hasDeadline := command.Context().Deadline(); hasDeadline && !*force {
			// The controller's account of a failure must arrive before --timeout ends the call.
			remaining := time.Until(deadline)
			request.TimeoutNs = int64(max(remaining-min(stopReplyMargin, remaining/4), 1))
		}
		vm, err := callWithProgress(command, newVMProgress(client, request.Name), client.StopVm, request)
		return printVMResult(command, vm, err)
	})
}

func newVMStartCommand() *cobra.Command {
	command, setRun := newOperatorCommand("start NAME", "Cold-start a stopped or lost VM from its disks")
	host := command.Flags().String("host", "", "host of the VM (default: the controller's choice)")
	noWait := bindNoWaitFlag(command.Flags())
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		request := &apiv1.StartVmRequest{Name: arguments[0], Host: *host, Wait: !*noWait}
		vm, err := callWithProgress(command, newVMProgress(client, request.Name), client.StartVm, request)
		return printVMResult(command, vm, err)
	})
}

func newVMDeleteCommand() *cobra.Command {
	command, setRun := newOperatorCommand("delete NAME", "Delete a stopped or lost VM")
	request := &apiv1.DeleteVmRequest{}
	command.Flags().BoolVar(&request.Force, "force", false, "power off the VM if it runs")
	command.Flags().BoolVar(&request.DeleteDisks, "delete-disks", false, "also delete its disks and their data")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		request.Name = arguments[0]
		if _, err := callWithProgress(command, newVMProgress(client, request.Name), client.DeleteVm, request); err != nil {
			return err
		}
		disksOutcome := "Its disks are kept."
		if request.DeleteDisks {
			disksOutcome = "Its disks are deleted."
		}
		return PrintResult(command, map[string]string{"deleted": request.Name}, "Deleted VM %s. %s", request.Name, disksOutcome)
	})
}

// printVMResult prints the outcome of a call that returns a VM.
func printVMResult(command *cobra.Command, vm *apiv1.Vm, err error) error {
	if err != nil {
		return err
	}
	return PrintResult(command, vm, "%s", describeVM(vm))
}

func describeVM(vm *apiv1.Vm) string {
	description := fmt.Sprintf("VM %s is %s", vm.Spec.Name, formatEnum(vm.State))
	if vm.Host != "" {
		description += " on " + vm.Host
	}
	return appendExplanation(description, vm.Reason, vm.Remedy)
}

// appendExplanation ends a sentence with an optional reason and remedy.
func appendExplanation(description, reason, remedy string) string {
	if reason != "" {
		description += ": " + reason
	}
	if remedy != "" {
		description += "; " + remedy
	}
	return description + "."
}

// newVMProgress returns a function that describes what a VM is doing now.
func newVMProgress(client *apiclient.Client, name string) func(context.Context) string {
	return func(ctx context.Context) string {
		vm, err := client.GetVm(ctx, &apiv1.GetVmRequest{Name: name})
		if err != nil {
			return ""
		}
		if vm.MigrationId != 0 {
			return newMigrationProgress(client, vm.MigrationId)(ctx)
		}
		return describeVM(vm)
	}
}
