package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/store/image"
)

func newDiskRecoverCommand() *cobra.Command {
	command, setRun := newOperatorCommand("recover NAME", "Rebuild the segments that have no quorum from their surviving replicas")
	command.Long = command.Short + ".\n\nThis can lose writes. Without --confirm it changes nothing: it states which writes, prints the code for --confirm, and exits with 1."
	request := &apiv1.RecoverDiskRequest{}
	command.Flags().StringSliceVar(&request.Survivors, "from", nil, "store nodes whose data is used, as NAME, or as SEGMENT:NAME for one segment (default: every connected node that has some)")
	command.Flags().StringVar(&request.ConfirmationCode, "confirm", "", "carry out the plan that has this code")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		request.Name = arguments[0]
		plan, err := client.RecoverDisk(command.Context(), request)
		switch {
		case err != nil:
			return err
		case plan.IsApplied:
			if err := finishRecovery(command, client, request.Name); err != nil {
				return err
			}
			return PrintResult(command, plan, "Recovered disk %s. Check its file systems before you rely on it.", request.Name)
		case len(plan.Segments) == 0:
			return PrintResult(command, plan, "Every segment of disk %s has a quorum, so there is nothing to recover.", request.Name)
		}
		return refuseUnconfirmedRecovery(command, request, plan)
	})
}

// refuseUnconfirmedRecovery prints plan, and returns an error with the command that confirms it.
func refuseUnconfirmedRecovery(command *cobra.Command, request *apiv1.RecoverDiskRequest, plan *apiv1.RecoveryPlan) (err error) {
	var tables []table
	for _, segment := range plan.Segments {
		var fields table
		location := fmt.Sprintf("%d, %s from offset %d", segment.Index, formatBytes(segment.SizeBytes), segment.OffsetBytes)
		if segment.StripeBytes != 0 {
			location += fmt.Sprintf(", as %s of every %s", formatBytes(segment.StripeBytes), formatBytes(segment.StrideBytes))
		}
		fields.addField("Segment", location)
		fields.addField("No quorum", segment.Problem)
		fields.addField("Survivors", strings.Join(segment.Survivors, ", "))
		fields.addField("May lose", segment.PossibleLoss)
		tables = append(tables, fields)
	}
	if IsJSONOutput(command) {
		err = PrintJSON(command, plan)
	} else {
		err = PrintTables(command, tables...)
	}
	if err != nil {
		return err
	}
	arguments := request.Name
	if len(request.Survivors) > 0 {
		arguments += " --from " + strings.Join(request.Survivors, ",")
	}
	return fmt.Errorf("nothing was changed, and a node that returns with its data loses no write; to accept the loss, run 'drainless disk recover %s --confirm %s'",
		arguments, plan.ConfirmationCode)
}

// finishRecovery waits until the new replicas vote, and then fences and seals the disk as a cold start does.
func finishRecovery(command *cobra.Command, client *apiclient.Client, name string) error {
	ctx := command.Context()
	defer StartProgress(command, func(ctx context.Context) string {
		if disk, err := getDisk(ctx, client, name); err == nil && disk.WaitingSegmentCount > 0 {
			return fmt.Sprintf("Copying %d segments; %s.", disk.WaitingSegmentCount, disk.Problem)
		}
		return ""
	})()
	for {
		disk, err := getDisk(ctx, client, name)
		if err != nil {
			return err
		}
		if disk.WaitingSegmentCount == 0 {
			return useDisk(command, client, name, nil, func(*apiv1.Disk, *image.Disk) error { return nil })
		}
		if disk.IsRecoveryBlocked {
			return fmt.Errorf("a survivor of disk %s has found unreadable index pages during the copy, and the confirmed plan did not give up their blocks; "+
				"run 'drainless disk recover %[1]s' again for a plan that does", name)
		}
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

func getDisk(ctx context.Context, client *apiclient.Client, name string) (*apiv1.Disk, error) {
	response, err := client.ListDisks(ctx, &apiv1.ListDisksRequest{NamePrefix: name, Page: &apiv1.Page{Size: 1}})
	if err != nil {
		return nil, err
	}
	if len(response.Disks) == 0 || response.Disks[0].Name != name {
		return nil, fmt.Errorf("disk %q no longer exists", name)
	}
	return response.Disks[0], nil
}

func newDiskOrphansCommand() *cobra.Command {
	_, setRun := newOperatorCommand("orphans", "List the disks that are on store nodes and not in the records")
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		disks, err := client.ListAllOrphanDisks(command.Context(), nil)
		if err != nil {
			return err
		}
		return printList(command, disks, []string{"ID", "DATA", "SEGMENTS", "STORES"}, func(disk *apiv1.OrphanDisk) []any {
			return []any{formatID(disk.Id), formatBytes(disk.DataBytes), disk.SegmentCount, strings.Join(disk.Stores, ",")}
		})
	})
}

func newDiskAdoptCommand() *cobra.Command {
	_, setRun := newOperatorCommand("adopt ID NAME", "Give a record to a disk that 'disk orphans' lists")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		diskID, err := parseID(arguments[0], "disk")
		if err != nil {
			return FormatUsageError("ID is %q, expected the 16 hexadecimal digits that 'drainless disk orphans' shows", arguments[0])
		}
		disk, err := client.AdoptDisk(command.Context(), &apiv1.AdoptDiskRequest{DiskId: diskID, Name: arguments[1]})
		if err != nil {
			return err
		}
		if disk.WaitingSegmentCount > 0 {
			PrintProgress(command, "%d segments have no quorum. Start their store nodes, or run 'drainless disk recover %s'.", disk.WaitingSegmentCount, disk.Name)
		}
		return PrintResult(command, disk, "Adopted disk %s: %s on %s.", disk.Name, formatBytes(disk.SizeBytes), strings.Join(disk.Stores, ", "))
	})
}
