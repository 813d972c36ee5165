// Package standin implements vmm.Driver for the stand-in guest. The agent maps
// the guest's memory and dirty log, so a migration reads and writes pages
// without the guest's help. docs/development/guest.md describes the design.
package standin

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	apiv1 "drainless/api/v1"
	"drainless/internal/vmm"
	"drainless/internal/vmm/process/sandbox"
	"drainless/internal/vmm/standin/control"
	"drainless/internal/vmm/standin/spec"
)

// Config configures a Driver.
type Config struct {
	// GuestBinary is the path of the drainless-guest executable. Only Launch uses it.
	GuestBinary string
	// HistoryDirectory receives the guests' records. Empty disables recording.
	HistoryDirectory string
	Sandbox          sandbox.Policy
}

type driver struct{ config Config }

// New returns a Driver that runs stand-in guests.
func New(config Config) vmm.Driver { return &driver{config: config} }

// GetCapabilities implements vmm.Driver.
func (d *driver) GetCapabilities(*apiv1.VmSpec) vmm.Capabilities {
	return vmm.Capabilities{Name: "the stand-in", CanDrain: true, LoadsWithoutProcess: true}
}

// GetExtraDiskFeatures implements vmm.Driver.
func (d *driver) GetExtraDiskFeatures(vmm.Config) uint64 { return 0 }

// Launch implements vmm.Driver. After an error no process is left.
func (d *driver) Launch(ctx context.Context, config vmm.Config) (vmm.Instance, error) {
	if err := ValidateSpec(config.Spec); err != nil {
		return nil, err
	}
	historyDirectory, err := d.createHistoryDirectory()
	if err != nil {
		return nil, err
	}
	guestConfig := &spec.Config{
		Machine:          convertSpec(config.Spec),
		VMID:             config.Spec.GetId(),
		VMName:           config.Spec.GetName(),
		Host:             config.Host,
		GrantNumber:      config.GrantNumber,
		IsIncoming:       config.IsIncoming,
		DiskSockets:      config.DiskSockets,
		HistoryDirectory: historyDirectory,
	}
	if err := guestConfig.Validate(); err != nil {
		return nil, err
	}
	if err := removeEndedGuest(config.Directory); err != nil {
		return nil, err
	}
	if err := d.startProcess(ctx, config.Directory, guestConfig); err != nil {
		return nil, errors.Join(err, d.Destroy(config.Directory))
	}
	guest, err := attachInstance(ctx, config)
	if err == nil {
		if err = guest.prepareLaunch(ctx, config.IsIncoming); err == nil {
			return guest, nil
		}
		_ = guest.Close()
	}
	err = errors.Join(err, d.Destroy(config.Directory))
	if output := readOutputTail(filepath.Join(config.Directory, outputFileName)); output != "" {
		return nil, fmt.Errorf("launch the guest: %w; its output: %q", err, output)
	}
	return nil, fmt.Errorf("launch the guest: %w", err)
}

// prepareLaunch returns once a pause would meet no connection setup and no
// page fault.
func (i *instance) prepareLaunch(ctx context.Context, isIncoming bool) error {
	if isIncoming {
		if err := i.memory.populate(); err != nil {
			return err
		}
		i.incoming = newChunkLoader(i.memory.Guest)
	}
	_, err := i.connection.call(ctx, control.WaitReady, 0)
	i.listThreads()
	return err
}

// Adopt implements vmm.Driver. An unfinished incoming migration cannot continue.
func (d *driver) Adopt(ctx context.Context, config vmm.Config) (vmm.Instance, error) {
	guest, err := attachInstance(ctx, config)
	if pid, lockErr := getGuestPID(config.Directory); errors.Is(err, vmm.ErrNotRunning) && pid == 0 && lockErr == nil {
		switch control.LoadMilestone(filepath.Join(config.Directory, lockFileName)) {
		case control.BeforeFirstStep:
			err = vmm.ErrNeverRan
		case control.PoweredOff:
			err = vmm.ErrPoweredOff
		}
	}
	if err != nil {
		return nil, fmt.Errorf("adopt the guest in %s: %w", config.Directory, err)
	}
	guest.listThreads()
	guest.permitFirstStep()
	guest.lowerPriority() // The earlier agent may have died with the priority raised.
	return guest, nil
}

// Destroy implements vmm.Driver.
func (d *driver) Destroy(directory string) error {
	if err := killProcess(directory); err != nil {
		return fmt.Errorf("destroy the guest in %s: %w", directory, err)
	}
	return nil
}
