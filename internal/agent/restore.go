package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"drainless/internal/handoff"
)

const orphanRetryInterval = 5 * time.Second

// restoreVMs adopts the copies that the records name, and starts to destroy all others.
// It finishes before the agent answers anyone. During a replacement, an error means that it has adopted nothing.
func (a *agent) restoreVMs() (err error) {
	if a.floors, err = loadFloorTable(a.runtime.getFloorTablePath()); err != nil {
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

// restoreVM takes the grant numbers of the VM's copies. A record that it cannot use counts as damaged, so that it affects no other VM.
func (a *agent) restoreVM(vmID uint64, grantNumbers []uint32) error {
	path := a.runtime.getRecordPath(vmID)
	contents, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		// A record precedes its copy, and is compacted only once that may be destroyed.
		if vmID != probeVMID && slices.ContainsFunc(grantNumbers, func(grantNumber uint32) bool {
			_, err := os.Stat(filepath.Join(a.runtime.getCopyPath(vmID, grantNumber), assignmentFileName))
			return !isAbsent(err) && grantNumber >= a.floors.findRecord(vmID).GetGrantFloor()
		}) {
			a.recoverDamagedVM(vmID, grantNumbers, err)
		} else {
			a.destroyOrphans(vmID, grantNumbers)
		}
		return nil
	} else if err != nil {
		a.recoverDamagedVM(vmID, grantNumbers, err)
		return nil
	}
	// Release 58714f6 kept no spare file, and wrote no end marker.
	spare, err := os.Stat(path + temporarySuffix)
	record, damage := parseRecordLog(contents, err == nil && spare.Size() >= idleLogBytes)
	switch {
	case errors.Is(damage, handoff.ErrNewerRecord) && a.config.predecessor == nil: // A predecessor has named its version.
		return fmt.Errorf("%s: %w", path, damage)
	case damage == nil && record.VmId == vmID:
		damage = a.restoreRecord(record, grantNumbers)
	case damage == nil:
		damage = fmt.Errorf("it names VM %s", formatID(record.VmId))
	}
	if damage != nil {
		a.recoverDamagedVM(vmID, grantNumbers, damage)
	}
	return nil
}

func isAbsent(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) }

func (a *agent) restoreRecord(record *handoff.Record, grantNumbers []uint32) error {
	a.destroyOrphans(record.VmId, slices.DeleteFunc(slices.Clone(grantNumbers), func(grantNumber uint32) bool {
		return record.IsAdoptable() && grantNumber == record.GrantNumber
	}))
	if record.IsAdoptable() {
		path := a.runtime.getCopyPath(record.VmId, record.GrantNumber)
		assignment, _ := (&instanceDirectory{path: path}).LoadAssignment() // The adoption reports any error.
		a.descriptors.addAdoptedReservation(path, assignment.GetSpec())
	}
	return a.findOrCreateVM(record.VmId).restore(record)
}

func (a *agent) destroyOrphans(vmID uint64, grantNumbers []uint32) {
	for _, grantNumber := range grantNumbers {
		path := a.runtime.getCopyPath(vmID, grantNumber)
		a.orphans.Store(path, vmID)
		go a.destroyOrphan(path)
	}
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
