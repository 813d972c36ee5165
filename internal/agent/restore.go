package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm"
	"drainless/internal/vmm/drivers"
)

const (
	// damagedSuffix follows the name of a record that could not be read or rebuilt. Its grant
	// floor is unknown, so the host refuses every grant of that VM until it reboots.
	damagedSuffix = ".damaged"
	// rebuildTimeout bounds the wait for a VMM whose record is damaged.
	rebuildTimeout      = 10 * time.Second
	orphanRetryInterval = 5 * time.Second
)

// restoreVMs adopts the copies that the records name, and starts to destroy all others.
// It finishes before the agent answers anyone.
func (a *agent) restoreVMs() (err error) {
	if a.floors, err = loadFloorTable(filepath.Join(a.runtime.path, "floors")); err != nil {
		return err
	}
	grantNumbersByVM, err := a.runtime.listVMs()
	if err != nil {
		return err
	}
	var group errgroup.Group
	for vmID, grantNumbers := range grantNumbersByVM {
		group.Go(func() error { return a.restoreVM(vmID, grantNumbers) })
	}
	return group.Wait()
}

// restoreVM takes the grant numbers of the VM's copies.
func (a *agent) restoreVM(vmID uint64, grantNumbers []uint32) error {
	record, err := a.loadRecord(vmID, grantNumbers)
	if err != nil {
		return err
	}
	for _, grantNumber := range grantNumbers {
		if record == nil || !record.IsAdoptable() || grantNumber != record.GrantNumber {
			path := a.runtime.getCopyPath(vmID, grantNumber)
			a.orphans.Store(path, vmID)
			go a.destroyOrphan(path)
		}
	}
	if record == nil {
		return nil
	}
	return a.findOrCreateVM(vmID).restore(record)
}

// loadRecord returns nil if the VM has no usable record.
func (a *agent) loadRecord(vmID uint64, grantNumbers []uint32) (*handoff.Record, error) {
	path := a.runtime.getRecordPath(vmID)
	contents, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	record, damage := parseRecordLog(contents)
	switch {
	case errors.Is(damage, handoff.ErrNewerRecord):
		return nil, fmt.Errorf("%s: %w", path, damage)
	case damage == nil && record.VmId == vmID:
		return record, nil
	case damage == nil:
		damage = fmt.Errorf("it names VM %s", formatID(record.VmId))
	}
	logger := a.logger.With("vm_id", formatID(vmID), "damage", damage)
	if record, err = a.rebuildRecord(vmID, grantNumbers); err == nil {
		logger.Warn("rebuilt the damaged record of a running VM")
		return record, nil
	}
	logger.Error("the VM's record is damaged; destroying its copy, and refusing the VM until this host reboots", "error", err)
	return nil, os.Rename(path, path+damagedSuffix)
}

// rebuildRecord relies on the invariant that a guest runs only in state running. A paused
// guest could be in any state, and might run elsewhere, so it must never resume.
func (a *agent) rebuildRecord(vmID uint64, grantNumbers []uint32) (*handoff.Record, error) {
	if len(grantNumbers) == 0 {
		return nil, vmm.ErrNotRunning
	}
	directory := a.newDirectory(vmID, slices.Max(grantNumbers), a.logger)
	assignment, err := directory.LoadAssignment()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), rebuildTimeout)
	defer cancel()
	if isRunning, err := drivers.IsGuestRunning(ctx, vmm.Config{Spec: assignment.Spec, Directory: directory.path}); !isRunning {
		return nil, cmp.Or(err, errors.New("the guest is paused"))
	}
	return &handoff.Record{
		FormatVersion: handoff.RecordFormatVersion, VmId: vmID, State: nodepb.CopyState_COPY_STATE_RUNNING,
		GrantNumber: assignment.GrantNumber, GrantFloor: assignment.GrantNumber + 1, AttemptId: assignment.AttemptId,
	}, nil
}

func (a *agent) destroyOrphan(path string) {
	for err := a.driver.Destroy(path); err != nil; err = a.driver.Destroy(path) {
		a.logger.Error("could not destroy a copy that no record names; retrying", "path", path, "error", err)
		time.Sleep(orphanRetryInterval)
	}
	if err := os.RemoveAll(path); err != nil {
		a.logger.Warn("could not remove the files of a destroyed copy", "error", err)
	}
	a.orphans.Delete(path)
}

// listOrphanVMs returns the VM id of each orphan.
func (a *agent) listOrphanVMs() (vmIDs []uint64) {
	for _, vmID := range a.orphans.Range {
		vmIDs = append(vmIDs, vmID.(uint64))
	}
	return vmIDs
}

// checkRecordIntact returns an error if the host must refuse all grants of the VM.
func (a *agent) checkRecordIntact(vmID uint64) error {
	if _, err := os.Lstat(a.runtime.getRecordPath(vmID) + damagedSuffix); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("the VM's record on %s was damaged, so that host refuses the VM until it reboots", a.machineConfig.Host))
	}
	return nil
}

// checkRevocable returns an error while a copy without a record might run. Other orphans are paused.
func (a *agent) checkRevocable(vmID uint64) error {
	if slices.Contains(a.listOrphanVMs(), vmID) && a.checkRecordIntact(vmID) != nil {
		return fmt.Errorf("the VM's record on %s was damaged, and its VMM has not exited yet", a.machineConfig.Host)
	}
	return nil
}
