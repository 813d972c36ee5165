package libvirt

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"time"

	"drainless/internal/platform/clock"
	"drainless/internal/vmm/libvirt/daemon"
	"drainless/internal/vmm/libvirt/domainxml"
	"drainless/internal/vmm/process"
)

const versionPollInterval = time.Second

var emulatorVersionPattern = regexp.MustCompile(`QEMU emulator version (\d+\.\d+)`)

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
	qemuVersion, err := daemon.CheckVersions(ctx)
	if err == nil {
		err = d.checkQEMUSafety(qemuVersion)
	} else if !errors.Is(err, daemon.ErrOldVersion) {
		return err
	}
	d.update(func() { d.versionErr = err })
	return err
}

// checkQEMUSafety takes a major and minor number. Nothing can refuse or delay the save of a paused domain, so its start is refused.
func (d *Driver) checkQEMUSafety(version string) error {
	if version != "11.1" || d.config.AllowsUnsafeVMMs {
		return nil
	}
	return fmt.Errorf("QEMU %s crashes if libvirt saves a domain while the agent and its socket holder are dead; install another version, or give the agent --allow-unsafe-vmms", version)
}

// checkEmulator is checkQEMUSafety for the QEMU of domain, without a call to libvirtd.
func (d *Driver) checkEmulator(ctx context.Context, domain *domainxml.Domain) error {
	if d.config.AllowsUnsafeVMMs {
		return nil
	}
	output, _ := exec.CommandContext(ctx, domain.Devices.Emulator, "--version").Output() // The verdict of checkVersions then decides.
	if match := emulatorVersionPattern.FindSubmatch(output); match != nil {
		return d.checkQEMUSafety(string(match[1]))
	}
	return nil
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
