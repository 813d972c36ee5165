package libvirt

import (
	"context"
	"errors"
	"time"

	"drainless/internal/platform/clock"
	"drainless/internal/vmm/libvirt/daemon"
	"drainless/internal/vmm/process"
)

const versionPollInterval = time.Second

// CheckHealth returns an error if this host cannot run a domain. No hook may wait for it: during
// its autostart, libvirtd runs hooks and answers no client.
func (d *Driver) CheckHealth(ctx context.Context) error {
	if d.config.URI == "" {
		return errDisabled
	}
	if err := d.checkVersions(ctx); err != nil {
		return err
	}
	// The probe reaches the operator's own hooks too, so each libvirtd gets one.
	d.probeMutex.Lock()
	defer d.probeMutex.Unlock()
	daemonPID := process.ReadLivePID(daemon.PIDPath)
	if daemonPID != 0 && d.probedDaemonPID == daemonPID {
		return nil
	}
	err := daemon.CheckHook(ctx, "agent")
	if err == nil {
		d.probedDaemonPID = daemonPID
	}
	return err
}

// checkVersions keeps its verdict for the hooks.
func (d *Driver) checkVersions(ctx context.Context) error {
	err := daemon.CheckVersions(ctx)
	if err == nil || errors.Is(err, daemon.ErrOldVersion) {
		d.update(func() { d.versionErr = err })
	}
	return err
}

func (d *Driver) watchVersions(ctx context.Context) {
	for d.checkVersions(ctx) != nil {
		if clock.Sleep(ctx, versionPollInterval) != nil {
			return
		}
	}
}

// checkLaunch calls libvirtd only if no hook waits for the launch of the VM with vmID.
func (d *Driver) checkLaunch(ctx context.Context, vmID uint64, isIncoming bool) (err error) {
	var hasHook bool
	if d.read(func() { hasHook, err = d.starts[vmID] != nil, d.versionErr }); d.config.URI == "" || isIncoming && !hasHook {
		return d.CheckHealth(ctx)
	}
	return err
}
