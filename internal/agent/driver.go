package agent

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sync/semaphore"

	"drainless/internal/vmm"
	"drainless/internal/vmm/drivers"
	"drainless/internal/vmm/standin"
)

const (
	// launchSlotCount is the number of incoming launches that a host runs at once. Each
	// keeps a CPU busy, and more of them only delay the requests of the host's guests.
	launchSlotCount = 2
	// A launch allocates the guest's memory, so its timeout grows with that.
	baseLaunchTimeout   = 30 * time.Second
	launchTimeoutPerGiB = 5 * time.Second
)

// boundedDriver limits the number and the duration of launches.
type boundedDriver struct {
	vmm.Driver
	launchSlots *semaphore.Weighted
}

func newDriver(config Config) vmm.Driver {
	return &boundedDriver{launchSlots: semaphore.NewWeighted(launchSlotCount), Driver: drivers.New(newDriversConfig(config))}
}

func newDriversConfig(config Config) drivers.Config {
	config.Sandbox.HiddenDirectories = []string{filepath.Dir(config.Credentials.KeyPath()), config.RuntimeDirectory}
	if keyPath, err := filepath.EvalSymlinks(config.Credentials.KeyPath()); err == nil {
		config.Sandbox.HiddenDirectories = append(config.Sandbox.HiddenDirectories, filepath.Dir(keyPath))
	}
	config.QEMU.Sandbox = config.Sandbox
	return drivers.Config{
		Standin: standin.Config{GuestBinary: config.GuestBinary, HistoryDirectory: config.HistoryDirectory, Sandbox: config.Sandbox},
		QEMU:    config.QEMU,
		Libvirt: config.libvirt,
	}
}

func (d *boundedDriver) Launch(ctx context.Context, config vmm.Config) (vmm.Instance, error) {
	if config.IsIncoming {
		if err := d.launchSlots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer d.launchSlots.Release(1)
	}
	timeout := baseLaunchTimeout + launchTimeoutPerGiB*time.Duration(config.Spec.MemoryBytes>>30)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	guest, err := d.Driver.Launch(ctx, config)
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return nil, fmt.Errorf("the VMM has not started in time: %w", err)
	}
	return guest, err
}
