package network

import (
	"context"
	"errors"

	apiv1 "drainless/api/v1"
	"drainless/internal/vmm"
)

// AddDisk implements vmm.DiskPlugger.
func (i *instance) AddDisk(ctx context.Context, spec *apiv1.VmSpec, index int, socketPath string) error {
	if plugger, canPlug := i.Instance.(vmm.DiskPlugger); canPlug {
		return plugger.AddDisk(ctx, spec, index, socketPath)
	}
	return errors.ErrUnsupported
}

// RemoveDisk implements vmm.DiskPlugger.
func (i *instance) RemoveDisk(ctx context.Context, spec *apiv1.VmSpec, index int) error {
	if plugger, canPlug := i.Instance.(vmm.DiskPlugger); canPlug {
		return plugger.RemoveDisk(ctx, spec, index)
	}
	return errors.ErrUnsupported
}
