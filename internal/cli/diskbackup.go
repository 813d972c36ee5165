package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/atomicfile"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/image"
	"drainless/internal/store/pool"
)

// snapshotExport has the flags of `disk export` that concern a snapshot.
type snapshotExport struct{ snapshotName, basePath string }

func bindSnapshotExportFlags(command *cobra.Command) *snapshotExport {
	e := &snapshotExport{}
	command.Flags().StringVar(&e.snapshotName, "snapshot", "", "export this snapshot of the disk, which may be in use, and write FILE"+image.ManifestSuffix+" too")
	command.Flags().StringVar(&e.basePath, "since", "", "the file of an earlier export with --snapshot: write only the changes, as a qcow2 overlay")
	return e
}

// checkExportTarget refuses to replace a file without overwrite, and ever to replace anything but a regular file.
func checkExportTarget(path string, overwrite bool) error {
	if err := checkReplaceableFile(path); err != nil {
		return err
	} else if _, err := os.Lstat(path); err == nil && !overwrite {
		return FormatUsageError("%s exists; pass --overwrite to replace it", path)
	}
	return nil
}

// loadBases returns nil for a full export. It needs only the base's manifest, but checks what exists of its chain, and protects that from path.
func (e *snapshotExport) loadBases(path string) ([]*image.Backup, error) {
	if e.basePath == "" {
		return nil, nil
	}
	chain, err := image.LoadPartialChain(e.basePath)
	if err != nil {
		return nil, FormatUsageError("--since: %w", err)
	}
	for _, member := range chain {
		if shared := findSharedFile(member.Path, path); shared != "" {
			return nil, FormatUsageError("the export would build on %s, so it cannot replace that file", shared)
		}
	}
	return chain, nil
}

// findSharedFile returns the image or manifest of the export at basePath that an export to path would replace, or "".
func findSharedFile(basePath, path string) string {
	for _, used := range image.ListBackupFiles(basePath) {
		for _, replaced := range image.ListBackupFiles(path) {
			usedInfo, _ := os.Stat(used)
			if replacedInfo, _ := os.Stat(replaced); os.SameFile(usedInfo, replacedInfo) {
				return used
			}
		}
	}
	return ""
}

func (e *snapshotExport) run(command *cobra.Command, client *apiclient.Client, diskName, path string, overwrite bool) error {
	if e.snapshotName == "" {
		return FormatUsageError("--snapshot is empty or missing, expected the name of the snapshot to export")
	}
	if err := checkExportTarget(path+image.ManifestSuffix, overwrite); err != nil {
		return err
	}
	bases, err := e.loadBases(path)
	if err != nil {
		return err
	}
	grant, err := client.GrantSnapshot(command.Context(), &apiv1.GrantSnapshotRequest{Name: e.snapshotName, DiskName: diskName})
	if err != nil {
		return err
	}
	backup := &image.Backup{Path: path, Manifest: image.Manifest{
		DiskID: vdisk.ID(grant.DiskId).String(), DiskName: diskName, SnapshotName: e.snapshotName, SizeBytes: int64(grant.SizeBytes), Generation: grant.Generation,
	}}
	if bases != nil {
		if err := backup.SetBase(bases); err != nil {
			return FormatUsageError("--since: %w", err)
		}
	}
	var progress image.Progress
	describe := func(context.Context) string {
		return fmt.Sprintf("Exported %s of %s of snapshot %s of disk %s, with %s of data.",
			formatBytes(progress.DoneBytes.Load()), formatBytes(grant.SizeBytes), e.snapshotName, diskName, formatBytes(progress.DataBytes.Load()))
	}
	stop := StartProgress(command, describe)
	err = writeBackup(command.Context(), client, grant, backup, overwrite, &progress)
	stop()
	if err != nil {
		err = preferDenial(err, checkAccess(command.Context(), client))
	}
	if lostRanges := progress.ListLostRanges(); err == nil && len(lostRanges) > 0 {
		// The manifest is empty.
		err = errors.Join(reportLostRanges(command, lostRanges, path), os.Remove(path+image.ManifestSuffix))
	}
	if err != nil {
		return fmt.Errorf("snapshot %s of disk %s: %w", e.snapshotName, diskName, err)
	}
	result := map[string]any{"disk": diskName, "snapshot": e.snapshotName, "size_bytes": grant.SizeBytes, "data_bytes": progress.DataBytes.Load()}
	return PrintResult(command, result, "%s", describe(command.Context()))
}

// checkAccess makes a call that every valid operator may make.
func checkAccess(ctx context.Context, client *apiclient.Client) error {
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	_, err := client.ListDisks(ctx, &apiv1.ListDisksRequest{Page: &apiv1.Page{Size: 1}})
	return err
}

// writeBackup replaces the image and its manifest together.
func writeBackup(ctx context.Context, client *apiclient.Client, grant *apiv1.GrantSnapshotResponse, backup *image.Backup, overwrite bool, progress *image.Progress) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	go watchRevocation(ctx, fail, func() error { return checkAccess(ctx, client) })
	storePool := pool.New(pool.Config{Transport: client.GetTransport(), Verifier: client.GetTransport().GrantVerifier(), Logger: slog.New(slog.DiscardHandler)})
	defer storePool.Close()
	source, err := image.OpenSnapshot(ctx, storePool, grant.Grant, grant.Segments, grant.SizeBytes)
	if err != nil {
		return err
	}
	return atomicfile.ReplaceFilesDurably(image.ListBackupFiles(backup.Path), func(files []*os.File) error {
		manifest, err := backup.Export(source, files[0], progress)
		if err != nil {
			return err
		}
		if manifest == nil && cmp.Or(checkExportTarget(backup.Path, false), checkExportTarget(backup.Path+image.ManifestSuffix, false)) != nil {
			return newLostBlocksRefusal(backup.Path)
		}
		return cmp.Or(atomicfile.WriteBytes(manifest)(files[1]), checkExportTarget(backup.Path, overwrite))
	})
}

func newDiskRestoreCommand() *cobra.Command {
	_, setRun := newOperatorCommand("restore NAME FILE", "Create a disk from an exported snapshot and the exports on which it builds")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		ctx, name := command.Context(), arguments[0]
		chain, err := image.LoadChain(arguments[1])
		if err != nil {
			return NewUsageError(err)
		}
		source, err := image.OpenRawSource(ctx, chain[0].Path)
		if err != nil {
			return NewUsageError(err)
		}
		defer source.File.Close()
		source.Overlays = chain[1:]
		for _, backup := range chain {
			PrintProgress(command, "Verifying %s.", backup.Path)
			if err := backup.Verify(ctx); err != nil {
				return NewUsageError(err)
			}
		}
		if err := createDiskForImport(ctx, client, &apiv1.CreateDiskRequest{Name: name, SizeBytes: uint64(chain[len(chain)-1].SizeBytes)}, source); err != nil {
			return err
		}
		return copyDisk(command, client, name, "Restored", source, func(_ *apiv1.Disk, disk *image.Disk, progress *image.Progress) error {
			err := restoreChain(ctx, disk, source, progress)
			if err != nil {
				PrintProgress(command, "Disk %s is incomplete. Delete it, and restore it again.", name)
			}
			return err
		})
	})
}

func restoreChain(ctx context.Context, disk *image.Disk, full *image.Source, progress *image.Progress) error {
	if err := disk.Import(full.File, full.SizeBytes, progress); err != nil {
		return err
	}
	for _, overlay := range full.Overlays {
		if err := disk.ApplyOverlay(overlay, progress); err != nil {
			return err
		}
	}
	return full.CheckUnchanged(ctx)
}
