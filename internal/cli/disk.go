package cli

import (
	"strings"

	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
)

func newDiskCommand() *cobra.Command {
	return NewGroupCommand("disk", "Manage replicated disks", newDiskCreateCommand(), newDiskListCommand(), newDiskResizeCommand(), newDiskUpdateCommand(), newDiskDeleteCommand(),
		newDiskImportCommand(), newDiskExportCommand(), newDiskRestoreCommand(), newDiskCloneCommand(), newDiskRecoverCommand(), newDiskOrphansCommand(), newDiskAdoptCommand())
}

func newDiskCreateCommand() *cobra.Command {
	command, setRun := newOperatorCommand("create NAME", "Create a disk that reads as zeros")
	request := &apiv1.CreateDiskRequest{}
	command.Flags().Var(newAlignedSizeValue(&request.SizeBytes, defaultDiskBytes), "size", "size of the disk")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		request.Name = arguments[0]
		disk, err := client.CreateDisk(command.Context(), request)
		if err != nil {
			return err
		}
		return PrintResult(command, disk, "Created disk %s: %s on %s.", disk.Name, formatBytes(disk.SizeBytes), strings.Join(disk.Stores, ", "))
	})
}

func newDiskListCommand() *cobra.Command {
	command, setRun := newOperatorCommand("list", "List disks")
	request := &apiv1.ListDisksRequest{}
	command.Flags().StringVar(&request.NamePrefix, "prefix", "", "only disks whose name starts with this")
	command.Flags().StringVar(&request.VmName, "vm", "", "only the disks of this VM")
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		disks, err := client.ListAllDisks(command.Context(), request)
		if err != nil {
			return err
		}
		return printList(command, disks, []string{"NAME", "SIZE", "VM", "SEGMENTS", "DEGRADED", "STORES", "PROBLEM"}, func(disk *apiv1.Disk) []any {
			problem := disk.Problem
			if disk.IsIncomplete {
				problem = strings.TrimSuffix("its import has not completed; "+problem, "; ")
			}
			return []any{disk.Name, formatBytes(disk.SizeBytes), disk.VmName, disk.SegmentCount, disk.DegradedSegmentCount, strings.Join(disk.Stores, ","), problem}
		})
	})
}

func newDiskDeleteCommand() *cobra.Command {
	_, setRun := newOperatorCommand("delete NAME", "Delete a detached disk and its data")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		name := arguments[0]
		if _, err := client.DeleteDisk(command.Context(), &apiv1.DeleteDiskRequest{Name: name}); err != nil {
			return err
		}
		return PrintResult(command, map[string]string{"deleted": name}, "Deleted disk %s.", name)
	})
}
