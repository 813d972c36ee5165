package cli

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/image"
	"drainless/internal/store/pool"
)

const (
	grantRenewalInterval = time.Second
	// releaseTimeout is how long an interrupted or failed copy tries to leave its store state with the controller.
	releaseTimeout = 5 * time.Second
)

// useDisk attaches a disk under a new grant, runs use and releases the disk. source is nil unless use imports it.
func useDisk(command *cobra.Command, client *apiclient.Client, name string, source *image.Source, use func(*apiv1.Disk, *image.Disk) error) error {
	ctx, fail := context.WithCancelCause(command.Context())
	defer fail(nil)
	grant, err := client.GrantDisk(ctx, &apiv1.GrantDiskRequest{Name: name})
	if err != nil {
		return err
	}
	if grant.Disk.IsIncomplete && source == nil {
		command.PrintErrf("The import of disk %s has not completed, so it has only a part of its image.\n", name)
	}
	go renewDiskGrant(ctx, client, grant, fail)
	storePool := pool.New(pool.Config{
		Transport: client.GetTransport(), Verifier: client.GetTransport().GrantVerifier(), Logger: slog.New(slog.DiscardHandler),
	})
	defer storePool.Close()
	disk, err := image.Attach(ctx, storePool, grant)
	if disk == nil {
		return fmt.Errorf("disk %s: %w", name, err)
	}
	if err == nil && source != nil {
		if err = beginImport(ctx, client, grant, source); err == nil {
			err = disk.SetIncomplete(true)
		}
	}
	if err == nil {
		err = use(grant.Disk, disk)
	}
	if err == nil && source != nil {
		err = disk.SetIncomplete(false)
	}
	disk.Stop()
	release := &apiv1.ReleaseDiskRequest{
		DiskId: grant.Disk.Id, StoreState: disk.ExportState(), GrantNumber: grant.GrantNumber, IsImportComplete: source != nil && err == nil,
	}
	// The release ends the grant, so a renewal that is refused from now on must not cancel it.
	releaseCtx := command.Context()
	if err != nil {
		var cancel context.CancelFunc
		releaseCtx, cancel = context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
		defer cancel()
	}
	switch _, releaseErr := client.ReleaseDisk(releaseCtx, release); {
	case err != nil:
		return fmt.Errorf("disk %s: %w", name, preferDenial(err, releaseErr))
	case releaseErr != nil && release.IsImportComplete:
		return fmt.Errorf("the controller has not recorded the import of disk %s as complete: %w", name, releaseErr)
	case releaseErr != nil:
		command.PrintErrf("The copy is complete, but the controller did not take the store state of disk %s: %v\n", name, releaseErr)
	}
	return nil
}

// renewDiskGrant runs until ctx ends, or until it has called fail because the disk was deleted, the grant superseded or the certificate revoked.
func renewDiskGrant(ctx context.Context, client *apiclient.Client, grant *apiv1.GrantDiskResponse, fail context.CancelCauseFunc) {
	watchRevocation(ctx, fail, func() error {
		_, err := client.RenewDiskGrant(ctx, &apiv1.RenewDiskGrantRequest{DiskId: grant.Disk.Id, GrantNumber: grant.GrantNumber})
		if code := status.Code(err); code == codes.NotFound || code == codes.FailedPrecondition {
			fail(err)
		}
		return err
	})
}

// watchRevocation repeats call until ctx ends, and fails a copy whose certificate the controller refuses. Store nodes close their links without a cause.
// One refusal is not enough, since the next call connects again, with a certificate that may have replaced the revoked one.
func watchRevocation(ctx context.Context, fail context.CancelCauseFunc, call func() error) {
	for wasDenied := false; clock.Sleep(ctx, grantRenewalInterval) == nil; {
		err := call()
		isDenied := status.Code(err) == codes.PermissionDenied
		if isDenied && wasDenied {
			fail(err)
		}
		wasDenied = isDenied
	}
}

// preferDenial returns the controller's refusal of a later call, if any, as the cause of a copy's error.
func preferDenial(copyErr, callErr error) error {
	if status.Code(callErr) == codes.PermissionDenied {
		return callErr
	}
	return copyErr
}

// requestImportSpace calls request with the space that source needs in a disk of diskBytes. It reads the
// whole image for the exact amount only if there is no space for the estimate.
func requestImportSpace(ctx context.Context, source *image.Source, diskBytes uint64, request func(dataBytes *uint64) error) error {
	indexBytes := vdisk.EstimateIndexBytes(diskBytes)
	estimatedBytes := source.EstimateDataBytes() + indexBytes
	if err := request(&estimatedBytes); status.Code(err) != codes.ResourceExhausted {
		return err
	}
	dataBytes, err := source.CountDataBytes(ctx)
	if err != nil {
		return err
	}
	return request(new(dataBytes + indexBytes))
}

// createDiskForImport creates a disk that no VM can use until an import has completed.
func createDiskForImport(ctx context.Context, client *apiclient.Client, request *apiv1.CreateDiskRequest, source *image.Source) error {
	return requestImportSpace(ctx, source, request.SizeBytes, func(dataBytes *uint64) error {
		request.ImportDataBytes = dataBytes
		_, err := client.CreateDisk(ctx, request)
		return err
	})
}

// beginImport must precede the first write.
func beginImport(ctx context.Context, client *apiclient.Client, grant *apiv1.GrantDiskResponse, source *image.Source) error {
	return requestImportSpace(ctx, source, grant.Disk.SizeBytes, func(dataBytes *uint64) error {
		_, err := client.RenewDiskGrant(ctx, &apiv1.RenewDiskGrantRequest{DiskId: grant.Disk.Id, GrantNumber: grant.GrantNumber, ImportDataBytes: dataBytes})
		return err
	})
}
