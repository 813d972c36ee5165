package cli

import (
	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
)

func newVMAttachCommand() *cobra.Command {
	command, setRun := newOperatorCommand("attach VM DISK", "Give a running or stopped VM an existing disk")
	request := &apiv1.AttachDiskRequest{}
	command.Flags().Uint32Var(&request.QueueCount, "queues", 0, "queues of the disk (default: as the VM's first disk)")
	command.Flags().Uint32Var(&request.QueueDepth, "queue-depth", 0, "requests per queue (default: as the VM's first disk)")
	overwrite := command.Flags().Bool("overwrite", false, "attach the disk to a stand-in VM, whose test workload overwrites it")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		request.Name, request.DiskName = arguments[0], arguments[1]
		// A controller of release 0.4.0 has no such guard, and refuses the field.
		if vm, err := client.GetVm(command.Context(), &apiv1.GetVmRequest{Name: request.Name}); err != nil {
			return err
		} else if vm.Spec.GetStandin() != nil && !*overwrite {
			return FormatUsageError("VM %q is a stand-in, whose test workload would destroy the data of disk %q; pass --overwrite to allow that", request.Name, request.DiskName)
		}
		request.Overwrite = *overwrite
		vm, err := client.AttachDisk(command.Context(), request)
		if err != nil {
			return err
		}
		return PrintResult(command, vm, "Attached disk %s to VM %s.", request.DiskName, request.Name)
	})
}

func newVMDetachCommand() *cobra.Command {
	_, setRun := newOperatorCommand("detach VM DISK", "Take a disk from a VM and keep its data; unmount it in a running guest first")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		vm, err := client.DetachDisk(command.Context(), &apiv1.DetachDiskRequest{Name: arguments[0], DiskName: arguments[1]})
		if err != nil {
			return err
		}
		return PrintResult(command, vm, "Detached disk %s from VM %s.", arguments[1], arguments[0])
	})
}
