package vmm

import (
	"context"
	"errors"

	apiv1 "drainless/api/v1"
)

// ErrDiskInUse reports that a guest has not given up a disk yet. It may do so at any later time.
var ErrDiskInUse = errors.New("the guest has not released the disk")

// DiskPlugger is an Instance whose running guest can get and lose the disks that have a BridgeSlot.
// Both methods are idempotent, take spec.Disks[index], and must not overlap a migration.
type DiskPlugger interface {
	AddDisk(ctx context.Context, spec *apiv1.VmSpec, index int, socketPath string) error
	// RemoveDisk asks the guest to release the disk, and waits for a short time.
	RemoveDisk(ctx context.Context, spec *apiv1.VmSpec, index int) error
}
