package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/atomicfile"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/image"
)

func newDiskImportCommand() *cobra.Command {
	command, setRun := newOperatorCommand("import NAME FILE", "Create a disk from an image: raw, or a format that qemu-img reads")
	request := &apiv1.CreateDiskRequest{}
	command.Flags().Var(newAlignedSizeValue(&request.SizeBytes, 0), "size", "size of the new disk (default: that of the image)")
	overwrite := command.Flags().Bool("overwrite", false, "replace the contents of an existing disk that is not in use")
	isRaw := command.Flags().Bool("raw", false, "copy the bytes of FILE, without converting or checking them")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		request.Name = arguments[0]
		return importDisk(command, client, request, arguments[1], *isRaw, *overwrite)
	})
}

func importDisk(command *cobra.Command, client *apiclient.Client, request *apiv1.CreateDiskRequest, path string, isRaw, overwrite bool) error {
	source, err := openImageSource(command, path, isRaw)
	if err != nil {
		return NewUsageError(err)
	}
	file, imageBytes := source.File, source.SizeBytes
	defer file.Close()
	request.SizeBytes = cmp.Or(request.SizeBytes, uint64(imageBytes+vdisk.BlockBytes-1)&^(vdisk.BlockBytes-1))
	if request.SizeBytes < uint64(imageBytes) {
		return FormatUsageError("--size is %d bytes, and %s has %d", request.SizeBytes, path, imageBytes)
	}
	copyImage := (*image.Disk).Import
	if err = createDiskForImport(command.Context(), client, request, source); status.Code(err) == codes.AlreadyExists && !overwrite {
		err = fmt.Errorf("disk %q already exists; pass --overwrite to replace its contents", request.Name)
	} else if status.Code(err) == codes.AlreadyExists {
		copyImage, err = (*image.Disk).Overwrite, checkExistingDiskSize(command, client, request)
	}
	if err != nil {
		return err
	}
	return copyDisk(command, client, request.Name, "Imported", source, func(_ *apiv1.Disk, disk *image.Disk, progress *image.Progress) error {
		err := copyImage(disk, file, imageBytes, progress)
		if err == nil {
			err = source.CheckUnchanged(command.Context())
		}
		if err != nil && progress.DoneBytes.Load() > 0 {
			PrintProgress(command, "Disk %s is incomplete. Import it again with --overwrite, or delete it.", request.Name)
		}
		return err
	})
}

func openImageSource(command *cobra.Command, path string, isRaw bool) (*image.Source, error) {
	if isRaw {
		return image.OpenRawSource(command.Context(), path)
	}
	source, err := image.OpenSource(command.Context(), path, func(formatName string) {
		PrintProgress(command, "Converting %s from %s.", path, formatName)
	})
	if errors.Is(err, image.ErrUnsuitable) {
		err = fmt.Errorf("%w (--raw copies the file's bytes as they are)", err)
	}
	return source, err
}

// checkExistingDiskSize runs before the disk is fenced, so a refusal changes nothing.
func checkExistingDiskSize(command *cobra.Command, client *apiclient.Client, request *apiv1.CreateDiskRequest) error {
	disks, err := client.ListAllDisks(command.Context(), &apiv1.ListDisksRequest{NamePrefix: request.Name})
	for _, disk := range disks {
		switch {
		case disk.Name != request.Name:
		case command.Flags().Changed("size") && disk.SizeBytes != request.SizeBytes:
			return fmt.Errorf("--size is %d bytes, and disk %q has %d; omit --size, run `disk resize` first, or import under a new name",
				request.SizeBytes, disk.Name, disk.SizeBytes)
		case disk.SizeBytes < request.SizeBytes:
			return fmt.Errorf("disk %s: the image has %d bytes, and the disk only %d", disk.Name, request.SizeBytes, disk.SizeBytes)
		}
	}
	return err
}

func newDiskExportCommand() *cobra.Command {
	command, setRun := newOperatorCommand("export NAME FILE", "Write a disk that is not in use, or a snapshot, to a sparse raw image")
	overwrite := command.Flags().Bool("overwrite", false, "replace FILE if it exists")
	snapshot := bindSnapshotExportFlags(command)
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		path := arguments[1]
		if err := checkExportTarget(path, *overwrite); err != nil {
			return err
		}
		if command.Flags().Changed("snapshot") || command.Flags().Changed("since") {
			return snapshot.run(command, client, arguments[0], path, *overwrite)
		}
		if _, err := image.LoadBackup(path); err == nil {
			return FormatUsageError("%s%s describes %[1]s as the export of a snapshot; delete that manifest first, or export to another file", path, image.ManifestSuffix)
		}
		return copyDisk(command, client, arguments[0], "Exported", nil, func(view *apiv1.Disk, disk *image.Disk, progress *image.Progress) error {
			return exportToFile(command, view, disk, path, *overwrite, progress)
		})
	})
}

// exportToFile keeps the image of an incomplete disk or of one with lost blocks, unless
// it would replace a file, which may have the last copy of the missing data.
func exportToFile(command *cobra.Command, view *apiv1.Disk, disk *image.Disk, path string, overwrite bool, progress *image.Progress) error {
	checkTarget := func() error {
		switch _, err := os.Lstat(path); {
		case err != nil:
		case view.IsIncomplete:
			return fmt.Errorf("its import has not completed, so %s is not replaced; export to a new file", path)
		case len(progress.ListLostRanges()) > 0:
			return newLostBlocksRefusal(path)
		case !overwrite:
			return fmt.Errorf("%s was created during the export; pass --overwrite to replace it", path)
		}
		return nil
	}
	if err := checkTarget(); err != nil {
		return err
	}
	err := atomicfile.ReplaceDurably(path, func(file *os.File) error {
		if err := disk.Export(file, progress); err != nil {
			return err
		}
		return checkTarget()
	})
	lostRanges := progress.ListLostRanges()
	if err == nil && view.IsIncomplete && len(lostRanges) == 0 {
		return fmt.Errorf("its import has not completed, so %s has only a part of its image", path)
	} else if err != nil || len(lostRanges) == 0 {
		return err
	}
	return reportLostRanges(command, lostRanges, path)
}

func newLostBlocksRefusal(path string) error {
	return fmt.Errorf("it has lost blocks, so %s is not replaced; export to a new file", path)
}

// reportLostRanges prints the ranges for which the export at path has zeros, and returns the command's error.
func reportLostRanges(command *cobra.Command, lostRanges []image.ByteRange, path string) error {
	var lostBytes int64
	for _, lost := range lostRanges {
		command.PrintErrf("Lost %d bytes at offset %d.\n", lost.Length, lost.Offset)
		lostBytes += lost.Length
	}
	return fmt.Errorf("%d blocks have no intact copy; %s has zeros for them, and all other data", lostBytes/vdisk.BlockBytes, path)
}

// copyDisk runs copyData under useDisk, with progress output. source is nil for an export.
func copyDisk(command *cobra.Command, client *apiclient.Client, name, pastVerb string, source *image.Source, copyData func(*apiv1.Disk, *image.Disk, *image.Progress) error) error {
	var progress image.Progress
	var sizeBytes uint64
	describe := func(context.Context) string {
		return fmt.Sprintf("%s %s of %s of disk %s, with %s of data.", pastVerb,
			formatBytes(progress.DoneBytes.Load()), formatBytes(sizeBytes), name, formatBytes(progress.DataBytes.Load()))
	}
	err := useDisk(command, client, name, source, func(view *apiv1.Disk, disk *image.Disk) error {
		sizeBytes = view.SizeBytes
		defer StartProgress(command, describe)()
		return copyData(view, disk, &progress)
	})
	if err != nil {
		return err
	}
	result := map[string]any{"disk": name, "size_bytes": sizeBytes, "data_bytes": progress.DataBytes.Load()}
	return PrintResult(command, result, "%s", describe(command.Context()))
}
