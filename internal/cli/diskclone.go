package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
)

func newDiskCloneCommand() *cobra.Command {
	command, setRun := newOperatorCommand("clone SOURCE NAME", "Copy a snapshot of the disk SOURCE to a new disk, inside the store")
	request := &apiv1.CloneDiskRequest{}
	command.Flags().StringVar(&request.SnapshotName, "snapshot", "", "the snapshot (required)")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		if request.SourceDiskName, request.Name = arguments[0], arguments[1]; request.SnapshotName == "" {
			return FormatUsageError("pass --snapshot; `snapshot create` takes one")
		}
		clone, err := client.CloneDisk(command.Context(), request)
		diskID := clone.GetDiskId()
		for previous := ""; err == nil && !clone.IsComplete; {
			if clone.HasFailed {
				return fmt.Errorf("disk %s stays incomplete, so delete it: %s", clone.Name, clone.Problem)
			}
			if line := describeClone(clone); line != previous && (clone.DoneBytes > 0 || clone.Problem != "") {
				PrintProgress(command, "%s", line)
				previous = line
			}
			clone, err = client.GetDiskClone(command.Context(), &apiv1.GetDiskCloneRequest{Name: request.Name, TimeoutNs: int64(ProgressInterval)})
			// A controller of release 0.4.0 returns no id.
			if currentID := clone.GetDiskId(); diskID != 0 && currentID != 0 && currentID != diskID {
				return fmt.Errorf("the clone was deleted, and another disk now has the name %s", request.Name)
			}
		}
		if err != nil {
			return err
		}
		return PrintResult(command, clone, "Created disk %s from snapshot %s of %s.", clone.Name, request.SnapshotName, request.SourceDiskName)
	})
}

func describeClone(clone *apiv1.DiskClone) string {
	line := fmt.Sprintf("Copied %s of %s to disk %s", formatBytes(clone.DoneBytes), formatBytes(clone.SizeBytes), clone.Name)
	if clone.Problem != "" {
		return line + "; retrying: " + clone.Problem
	}
	return line + "."
}
