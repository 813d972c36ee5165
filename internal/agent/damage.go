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
	"strconv"
	"strings"
	"sync"
	"time"

	"drainless/internal/handoff"
	"drainless/internal/platform/atomicfile"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm"
	"drainless/internal/vmm/drivers"
)

const (
	// damagedSuffix follows the name of a record that could not be read or rebuilt. Its grant
	// floor is unknown, so the host refuses every grant of that VM until it reboots.
	damagedSuffix = ".damaged"
	// rebuildTimeout bounds one question to a VMM whose record is damaged.
	rebuildTimeout, rebuildRetryInterval = 10 * time.Second, time.Second
)

// heldCopy is a copy with a damaged record whose guest is paused or silent. It could be in any state,
// so it is neither resumed nor destroyed until its guest is seen to run, or the controller stops it.
type heldCopy struct {
	vmID         uint64
	grantNumbers []uint32
	// discard ends the wait with the copy's destruction.
	discard context.CancelFunc
	// ended is closed once the copy is rebuilt or its VMM has exited.
	ended chan struct{}
}

// recoverDamagedVM returns after the first question to the VMM, and asks again in the background.
func (a *agent) recoverDamagedVM(vmID uint64, grantNumbers []uint32, damage error) {
	logger := a.logger.With("vm_id", formatID(vmID), "damage", damage)
	ctx, discard := context.WithCancel(context.Background())
	held := &heldCopy{vmID: vmID, grantNumbers: grantNumbers, discard: discard, ended: make(chan struct{})}
	a.heldCopies.Store(vmID, held)
	asked := make(chan struct{})
	go func() {
		defer discard()
		markAsked := sync.OnceFunc(func() { close(asked) })
		defer markAsked()
		// Only the mark keeps the VM's grants refused once the copy is destroyed.
		for err := a.markRecordDamaged(vmID); err != nil; err = a.markRecordDamaged(vmID) {
			logger.Error("could not mark the VM's record as damaged; retrying", "error", err)
			markAsked()
			time.Sleep(rebuildRetryInterval)
		}
		err := a.rebuildVM(ctx, held)
		if err != nil && !errors.Is(err, vmm.ErrNotRunning) {
			logger.Error("the VM's record is damaged; holding its copy until its guest is seen to run", "error", err)
			markAsked()
		}
		for err != nil && !errors.Is(err, vmm.ErrNotRunning) && clock.Sleep(ctx, rebuildRetryInterval) == nil {
			err = a.rebuildVM(ctx, held)
		}
		if err == nil {
			logger.Warn("rebuilt the damaged record of a running VM")
			return
		}
		logger.Error("the VM's record is damaged; destroying its copy, and refusing the VM until this host reboots", "error", err)
		markAsked()
		for _, grantNumber := range grantNumbers {
			a.destroyOrphan(a.runtime.getCopyPath(vmID, grantNumber))
		}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.releaseHeldCopy(held)
		a.session.enqueue(&nodepb.HostMessage{Body: &nodepb.HostMessage_Copy{Copy: a.buildDamageReport(vmID)}})
	}()
	<-asked
}

func (a *agent) markRecordDamaged(vmID uint64) error {
	path := a.runtime.getRecordPath(vmID)
	if err := os.Rename(path, path+damagedSuffix); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return atomicfile.ReplaceWithoutSync(path+damagedSuffix, nil)
}

func (a *agent) releaseHeldCopy(held *heldCopy) {
	a.heldCopies.Delete(held.vmID)
	close(held.ended)
}

// rebuildVM relies on the invariant that a guest runs only in state running. A paused
// guest could be in any state, and might run elsewhere, so it must never resume.
func (a *agent) rebuildVM(ctx context.Context, held *heldCopy) error {
	if len(held.grantNumbers) == 0 {
		return vmm.ErrNotRunning
	}
	directory := a.newDirectory(held.vmID, slices.Max(held.grantNumbers), a.logger)
	assignment, err := directory.LoadAssignment()
	if errors.Is(err, fs.ErrNotExist) {
		return vmm.ErrNotRunning // The assignment precedes the launch, and outlasts the VMM.
	} else if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, rebuildTimeout)
	defer cancel()
	if isRunning, err := drivers.IsGuestRunning(ctx, vmm.Config{Spec: assignment.Spec, Directory: directory.path}); !isRunning {
		return cmp.Or(err, errors.New("the guest is paused"))
	}
	record := &handoff.Record{
		FormatVersion: handoff.RecordFormatVersion, VmId: held.vmID, State: nodepb.CopyState_COPY_STATE_RUNNING,
		GrantNumber: assignment.GrantNumber, GrantFloor: assignment.GrantNumber + 1, AttemptId: assignment.AttemptId,
	}
	damagedPath := a.runtime.getRecordPath(held.vmID) + damagedSuffix
	// The new record needs these blocks if the runtime directory is full.
	_ = os.Truncate(damagedPath, 0) // restoreRecord reports any lack of space.
	if err := a.restoreRecord(record, held.grantNumbers); err != nil {
		if _, statErr := os.Lstat(damagedPath); statErr != nil { // The new record has superseded the mark.
			err = errors.Join(err, a.markRecordDamaged(held.vmID))
		}
		return err
	}
	a.releaseHeldCopy(held)
	return nil
}

// buildDamageReport shows a held copy as loaded, which to any release is a copy that may not run.
func (a *agent) buildDamageReport(vmID uint64) *nodepb.CopyReport {
	report := &nodepb.CopyReport{VmId: vmID, HasDamagedRecord: true}
	if held, isHeld := a.heldCopies.Load(vmID); isHeld && len(held.(*heldCopy).grantNumbers) > 0 {
		report.State, report.GrantNumber = nodepb.CopyState_COPY_STATE_LOADED, slices.Max(held.(*heldCopy).grantNumbers)
	}
	return report
}

// addDamageToHello replaces the report of each VM whose record is damaged.
func (a *agent) addDamageToHello(hello *nodepb.HostHello) {
	paths, _ := filepath.Glob(filepath.Join(a.runtime.path, "records", "*"+damagedSuffix)) // The pattern is valid.
	var vmIDs []uint64
	for _, path := range paths {
		if vmID, err := strconv.ParseUint(strings.TrimSuffix(filepath.Base(path), damagedSuffix), 16, 64); err == nil {
			vmIDs = append(vmIDs, vmID)
		}
	}
	for vmID := range a.heldCopies.Range {
		vmIDs = append(vmIDs, vmID.(uint64))
	}
	for _, vmID := range vmIDs {
		if !slices.ContainsFunc(hello.Copies, func(report *nodepb.CopyReport) bool { return report.VmId == vmID }) {
			hello.Copies = append(hello.Copies, a.buildDamageReport(vmID))
		}
	}
}

// answerForHeldCopy reports whether the VM has a held copy, and then answers command. Only a forced stop has an effect.
func (a *agent) answerForHeldCopy(vmID uint64, command *nodepb.HostCommand, reply handoff.Reply) bool {
	value, isHeld := a.heldCopies.Load(vmID)
	if !isHeld {
		return false
	}
	held, cause := value.(*heldCopy), a.newHeldCopyError()
	if stop := command.GetStop(); !stop.GetForce() || stop.GrantNumber < a.buildDamageReport(vmID).GrantNumber {
		reply(handoff.NewReply(cause))
		return true
	}
	held.discard()
	go func() {
		<-held.ended
		if a.checkRecordIntact(vmID) == nil {
			reply(handoff.NewReply(cause)) // It was rebuilt meanwhile, so the command must be repeated.
		} else {
			reply(handoff.NewReply(nil))
		}
	}()
	return true
}

func (a *agent) newHeldCopyError() error {
	return fmt.Errorf("the VM's record on %s is damaged, and its copy there is held", a.machineConfig.Host)
}

// checkRecordIntact returns an error if the host must refuse all grants of the VM.
func (a *agent) checkRecordIntact(vmID uint64) error {
	if _, isHeld := a.heldCopies.Load(vmID); isHeld {
		return a.newHeldCopyError()
	}
	if _, err := os.Lstat(a.runtime.getRecordPath(vmID) + damagedSuffix); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("the VM's record on %s was damaged, so that host refuses the VM until it reboots", a.machineConfig.Host))
	}
	return nil
}
