package cli

import (
	"strings"

	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
)

func newSnapshotCommand() *cobra.Command {
	return NewGroupCommand("snapshot", "Manage crash-consistent snapshots of disks", newSnapshotCreateCommand(), newSnapshotListCommand(), newSnapshotDeleteCommand())
}

func newSnapshotCreateCommand() *cobra.Command {
	command, setRun := newOperatorCommand("create NAME", "Take a snapshot of all disks of a VM, or of one disk, without stopping the guest")
	request := &apiv1.CreateSnapshotRequest{}
	command.Flags().StringVar(&request.VmName, "vm", "", "the VM, running or stopped")
	command.Flags().StringVar(&request.DiskName, "disk", "", "the disk")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		if request.Name = arguments[0]; (request.VmName == "") == (request.DiskName == "") {
			return FormatUsageError("pass either --vm or --disk")
		}
		snapshot, err := client.CreateSnapshot(command.Context(), request)
		if err != nil {
			return err
		}
		return PrintResult(command, snapshot, "Created snapshot %s of %s.", snapshot.Name, strings.Join(snapshot.DiskNames, ", "))
	})
}

func newSnapshotListCommand() *cobra.Command {
	command, setRun := newOperatorCommand("list", "List snapshots, with the space that each one holds")
	request := &apiv1.ListSnapshotsRequest{}
	command.Flags().StringVar(&request.NamePrefix, "prefix", "", "only snapshots whose name starts with this")
	command.Flags().StringVar(&request.VmName, "vm", "", "only the snapshots of this VM")
	command.Flags().StringVar(&request.DiskName, "disk", "", "only the snapshots that have this disk")
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		snapshots, err := client.ListAllSnapshots(command.Context(), request)
		if err != nil {
			return err
		}
		return printList(command, snapshots, []string{"NAME", "STATE", "VM", "DISKS", "CREATED", "HELD", "REPLICAS", "PROBLEM"}, func(s *apiv1.Snapshot) []any {
			state := strings.ToLower(strings.TrimPrefix(s.State.String(), "SNAPSHOT_STATE_"))
			createTime := ""
			if s.CreateUnixNs != 0 {
				createTime = formatUnixTime(s.CreateUnixNs)
			}
			return []any{s.Name, state, s.VmName, strings.Join(s.DiskNames, ","), createTime, formatBytes(s.HeldBytes), s.ReplicaCount, s.Problem}
		})
	})
}

func newSnapshotDeleteCommand() *cobra.Command {
	_, setRun := newOperatorCommand("delete NAME", "Delete a snapshot, and free the space that only it holds")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		name := arguments[0]
		if _, err := client.DeleteSnapshot(command.Context(), &apiv1.DeleteSnapshotRequest{Name: name}); err != nil {
			return err
		}
		return PrintResult(command, map[string]string{"deleted": name}, "Deleted snapshot %s.", name)
	})
}
