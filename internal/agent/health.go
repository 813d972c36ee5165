package agent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/volume"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/vmm"
	"drainless/internal/vmm/drivers"
)

// healthTimeout is below the 30 s within which a controller expects the reply.
const healthTimeout = 25 * time.Second

// checkHealth proves that the host can start each kind of VMM, and exchange
// full-size messages with a quorum of each segment, and that its networks work as before.
func (a *agent) checkHealth(command *nodepb.CheckHealth) error {
	tokensByDisk := map[vdisk.ID][][]byte{}
	for _, token := range command.Segments {
		config, err := vdisk.VerifyToken[vdisk.SegmentConfig](a.config.Credentials.GrantVerifier(), token)
		if err != nil {
			return err
		}
		tokensByDisk[config.Disk] = append(tokensByDisk[config.Disk], token)
	}
	ctx, cancel := context.WithTimeout(context.Background(), healthTimeout)
	defer cancel()
	var group errgroup.Group
	group.Go(func() error { return a.network.CheckNetworks(ctx, command.PreviousNetworks) })
	group.Go(func() error {
		a.refreshQEMUSupport(ctx) // A patch may have replaced QEMU.
		return nil
	})
	for _, tokens := range tokensByDisk {
		group.Go(func() error { return volume.ProbeSegments(ctx, a.storePool, tokens) })
	}
	group.Go(func() error {
		for _, spec := range command.Specs {
			if err := a.checkVMM(ctx, drivers.MinimizeSpec(spec)); err != nil {
				return fmt.Errorf("%s cannot run %s: %w", a.machineConfig.Host, a.driver.GetCapabilities(spec).Name, err)
			}
		}
		return nil
	})
	return group.Wait()
}

// probeVMID names the directories of checkVMM, which have no record. No VM has this id.
const probeVMID = 0

// checkVMM launches a paused VMM with one disk that has no storage, and destroys it.
// After a crash, the next agent destroys it as an orphan.
func (a *agent) checkVMM(ctx context.Context, spec *apiv1.VmSpec) (err error) {
	if spec.GetLibvirt() != nil {
		return a.libvirt.driver.CheckHealth(ctx)
	}
	config := a.config
	config.HistoryDirectory = ""
	driver, directory := newDriver(config), a.newDirectory(probeVMID, rand.Uint32(), a.logger)
	defer func() {
		err = errors.Join(err, driver.Destroy(directory.path), directory.Close(), directory.Remove())
	}()
	if err := directory.Create(&nodepb.Assignment{Spec: spec}); err != nil {
		return err
	}
	socketPath, err := directory.ServeDetachedDisk(spec.Disks[0])
	if err != nil {
		return err
	}
	guest, err := driver.Launch(ctx, vmm.Config{
		Spec: spec, Host: a.machineConfig.Host, GrantNumber: 1, Directory: directory.path, DiskSockets: []string{socketPath},
	})
	if err != nil {
		return err
	}
	return guest.Close()
}
