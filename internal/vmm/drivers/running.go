package drivers

import (
	"context"

	"drainless/internal/vmm"
	"drainless/internal/vmm/libvirt"
	"drainless/internal/vmm/qemu"
	"drainless/internal/vmm/standin"
)

// IsGuestRunning asks the VMM of config, which must not be adopted yet, whether its vCPUs run.
func IsGuestRunning(ctx context.Context, config vmm.Config) (bool, error) {
	if config.Spec.GetLibvirt() != nil {
		return libvirt.IsGuestRunning(ctx, config.Directory)
	}
	if config.Spec.GetQemu() != nil {
		return qemu.IsGuestRunning(ctx, config.Directory)
	}
	return standin.IsGuestRunning(ctx, config)
}
