package standin

import (
	"context"
	"time"

	"drainless/internal/vmm"
	"drainless/internal/vmm/standin/control"
)

// IsGuestRunning reports whether the guest of config takes steps. It needs no disks and
// changes nothing. No Instance of that guest may be open.
func IsGuestRunning(ctx context.Context, config vmm.Config) (bool, error) {
	const sampleInterval = 100 * time.Millisecond
	guest, err := attachInstance(ctx, config)
	if err != nil {
		return false, err
	}
	defer guest.Close()
	first, err := guest.connection.call(ctx, control.GetStatus, 0)
	if err != nil {
		return false, err
	}
	time.Sleep(sampleInterval)
	second, err := guest.connection.call(ctx, control.GetStatus, 0)
	return err == nil && second.StepCount > first.StepCount, err
}
