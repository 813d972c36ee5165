package cli

import (
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
)

func newDiskCommand() *cobra.Command {
	return NewGroupCommand("disk", "Manage replicated disks", newDiskCreateCommand(), newDiskListCommand(), newDiskDeleteCommand(),
		newDiskImportCommand(), newDiskExportCommand(), newDiskRecoverCommand(), newDiskOrphansCommand(), newDiskAdoptCommand())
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
	limit := command.Flags().Uint32("limit", 100, "number of disks; 0 lists all, which is the default except for a table on a terminal")
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		if !command.Flags().Changed("limit") && (IsJSONOutput(command) || !term.IsTerminal(int(os.Stdout.Fd()))) {
			*limit = 0
		}
		disks, err := listDisks(command, client, request, int(*limit))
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

func listDisks(command *cobra.Command, client *apiclient.Client, request *apiv1.ListDisksRequest, limit int) (disks []*apiv1.Disk, err error) {
	if limit == 0 {
		return client.ListAllDisks(command.Context(), request)
	}
	for request.Page = (&apiv1.Page{}); len(disks) < limit; {
		request.Page.Size = uint32(min(limit-len(disks), apiv1.MaxPageSize))
		response, err := client.ListDisks(command.Context(), request)
		if disks = append(disks, response.GetDisks()...); response.GetNextPageToken() == "" {
			return disks, err
		}
		request.Page.Token = response.NextPageToken
	}
	PrintProgress(command, "Listing the first %d disks; --limit 0 lists all.", limit)
	return disks, nil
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
