package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/settings"
	"drainless/internal/rpc/apiclient"
)

func newDiskResizeCommand() *cobra.Command {
	command, setRun := newOperatorCommand("resize NAME", "Grow a disk, also while its VM runs")
	var sizeBytes uint64
	command.Flags().Var(newAlignedSizeValue(&sizeBytes, 0), "size", "new size of the disk (required)")
	cobra.CheckErr(command.MarkFlagRequired("size"))
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		disk, err := client.UpdateDisk(command.Context(), &apiv1.UpdateDiskRequest{Name: arguments[0], SizeBytes: &sizeBytes})
		if err != nil {
			return err
		}
		return PrintResult(command, disk, "Disk %s has %s.", disk.Name, formatBytes(disk.SizeBytes))
	})
}

func newDiskUpdateCommand() *cobra.Command {
	command, setRun := newOperatorCommand("update NAME", "Limit the requests and bytes a second of a disk")
	maxIOPS := command.Flags().Uint64("max-iops", 0, "reads and writes a second; 0 removes the limit")
	var maxThroughput uint64
	command.Flags().Var((*settings.ByteCount)(&maxThroughput), "max-throughput", "bytes a second, such as 200MiB; 0 removes the limit")
	command.MarkFlagsOneRequired("max-iops", "max-throughput")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		request := &apiv1.UpdateDiskRequest{Name: arguments[0]}
		if command.Flags().Changed("max-iops") {
			request.MaxIops = maxIOPS
		}
		if command.Flags().Changed("max-throughput") {
			request.MaxBytesPerSecond = &maxThroughput
		}
		disk, err := client.UpdateDisk(command.Context(), request)
		if err != nil {
			return err
		}
		if limits := formatDiskLimits(disk); limits != "" {
			return PrintResult(command, disk, "Disk %s is limited to %s.", disk.Name, limits)
		}
		return PrintResult(command, disk, "Disk %s has no limit.", disk.Name)
	})
}

// formatDiskLimits returns "" for a disk without any.
func formatDiskLimits(disk *apiv1.Disk) string {
	var limits []string
	if disk.MaxIops != 0 {
		limits = append(limits, fmt.Sprint(disk.MaxIops, " IOPS"))
	}
	if disk.MaxBytesPerSecond != 0 {
		limits = append(limits, formatBytes(disk.MaxBytesPerSecond)+"/s")
	}
	return strings.Join(limits, " and ")
}
