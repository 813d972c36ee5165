package lifecycle

import (
	"context"
	"errors"
	"fmt"

	"drainless/internal/agent/volume"
	"drainless/internal/vmm"
)

// A VMM reads its flash memory when it is launched, and a host may read a disk only once it has
// the right to run the VM. So a cold start with flash memory launches the VMM twice. The first
// launch only proves that this host can run it, while the controller can still choose another.

func isBootPending(volumes *volume.Set) bool {
	return volumes.GetFlash() != nil && volumes.GetFlash().IsBootPending()
}

// connectVolumes gives config the sockets of volumes.
func connectVolumes(config *vmm.Config, volumes *volume.Set) {
	config.DiskSockets, config.Disks = volumes.ListSocketPaths(), volumes
	if flash := volumes.GetFlash(); flash != nil {
		config.Flash = &vmm.Flash{SocketPath: flash.SocketPath, ImagePath: flash.ImagePath, Initialize: flash.Initialize}
	}
}

// endTrialLaunch is called from work.
func (i *Instance) endTrialLaunch(guest vmm.Instance) error {
	return errors.Join(guest.Close(), i.host.Driver.Destroy(i.directory.GetPath()))
}

// PrepareBoot implements handoff.BootPreparer.
func (i *Instance) PrepareBoot(done func()) {
	if i.state != stateConnecting {
		done()
	} else {
		i.launchWithFlash(false, done)
	}
}

// launchWithFlash replaces, with isAdopted, any VMM that an earlier agent has left. Its guest has not run.
func (i *Instance) launchWithFlash(isAdopted bool, done func()) {
	config, flash := i.newVMMConfig(i.assignment), i.volumes.GetFlash()
	connectVolumes(&config, i.volumes)
	var guest vmm.Instance
	i.addCall(&call{begin: i.volumes.PermitStarts, work: func(ctx context.Context) (err error) {
		if isAdopted {
			if err := i.host.Driver.Destroy(config.Directory); err != nil {
				return err
			}
		}
		if err := flash.Load(ctx); err != nil {
			return fmt.Errorf("disk %s: %w", config.Spec.UefiVariablesDisk.Name, err)
		}
		if guest, err = i.host.Driver.Launch(ctx, config); err == nil {
			flash.FinishBoot()
		}
		return err
	}, done: func(err error) {
		done() // Its Resume precedes the other calls that wait for the guest.
		i.finishOpening(guest, err)
	}})
}
