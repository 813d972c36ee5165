package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/task"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm"
)

// diskChangeTimeout bounds the addition or removal of a disk, which delays a migration.
const diskChangeTimeout = 15 * time.Second

// The saved assignment has every disk that the VMM may have: a disk is saved before
// it is added, and dropped after it is removed. The controller repeats an interrupted change.

// ListBridgeDiskIDs returns nodepb.CopyReport.BridgeDiskIds.
func (i *Instance) ListBridgeDiskIDs() []uint64 { return i.assignment.GetSpec().ListBridgeDiskIDs() }

// HasDiskSettings returns nodepb.CopyReport.HasDiskSettings.
func (i *Instance) HasDiskSettings() bool { return i.assignment.GetSpec().HasDiskSettings() }

// HasNICs reports whether the VM's spec has a NIC.
func (i *Instance) HasNICs() bool { return len(i.assignment.GetSpec().GetNics()) > 0 }

// changeDisks runs change as work, outside any handoff. change passes each new assignment to save.
func (i *Instance) changeDisks(grantNumber uint32, change func(context.Context, vmm.DiskPlugger, func(*nodepb.Assignment) error) error, done func(error)) {
	var saved *nodepb.Assignment
	var isStarted, isSettled bool
	i.addCall(&call{
		timeout:    diskChangeTimeout,
		needsGuest: true,
		isReady:    i.isOutsideHandoff,
		begin:      func() { i.isUpdatingSegments, isStarted, isSettled = true, true, i.host.Machine.IsSettled() },
		work: func(ctx context.Context) error {
			plugger, canPlug := i.guest.(vmm.DiskPlugger)
			switch {
			case !canPlug:
				return errors.New("this kind of VMM cannot change its disks while it runs")
			case !isSettled || grantNumber != i.assignment.GrantNumber:
				return fmt.Errorf("the VM is moving or stopping, or has another grant than %d", grantNumber)
			}
			err := change(ctx, plugger, func(updated *nodepb.Assignment) (err error) {
				if err = i.directory.SaveAssignment(updated); err == nil {
					saved = updated
				}
				return err
			})
			// This releases the share of a disk that was removed, or never saved.
			return errors.Join(err, i.directory.UpdateReservation(cmp.Or(saved, i.assignment).Spec))
		},
		done: func(err error) {
			if i.assignment = cmp.Or(saved, i.assignment); isStarted {
				i.isUpdatingSegments = false
			}
			if saved != nil {
				i.host.Machine.RepeatReport()
			}
			done(err)
		},
	})
}

func (i *Instance) addDisk(command *nodepb.AddDisk, done func(error)) {
	i.changeDisks(command.GrantNumber, func(ctx context.Context, plugger vmm.DiskPlugger, save func(*nodepb.Assignment) error) error {
		updated := proto.CloneOf(i.assignment)
		spec, index := updated.Spec, updated.Spec.FindDisk(command.Spec.GetId())
		if index < 0 {
			if slot := command.Spec.GetBridgeSlot(); slot == 0 || slot > apiv1.MaxDiskCount || command.Assignment == nil {
				return fmt.Errorf("bridge_slot is %d, expected 1 to %d and an assignment", slot, apiv1.MaxDiskCount)
			}
			index = len(spec.Disks)
			spec.Disks, updated.Disks = append(spec.Disks, command.Spec), slices.Insert(updated.Disks, index, command.Assignment)
			if err := i.directory.UpdateReservation(spec); err != nil {
				return err
			}
			if _, err := i.volumes.AddVolume(spec.GetDiskSlot(index), command.Spec, command.Assignment); err != nil {
				return err
			}
			err := i.registerAddedDisk(ctx, command.Spec.Id)
			if err == nil {
				err = save(updated)
			}
			if err != nil {
				_, removeErr := i.volumes.RemoveVolume(command.Spec.Id)
				return errors.Join(err, removeErr)
			}
		}
		i.volumes.PermitVolumeStart(command.Spec.Id)
		return plugger.AddDisk(ctx, spec, index, i.volumes.ListSocketPaths()[index])
	}, done)
}

// registerAddedDisk is called from work.
func (i *Instance) registerAddedDisk(ctx context.Context, diskID uint64) error {
	var result error
	finished := make(chan struct{})
	i.host.Scheduler.RunCallback(func() {
		i.volumes.RegisterAddedVolume(diskID, func(err error) {
			result = err
			close(finished)
		})
	})
	if !i.host.Scheduler.WaitForSignal(ctx, finished, task.NoTimeout) {
		return ctx.Err()
	}
	return result
}

// removeDisk gives done no store state if the disk was removed earlier.
func (i *Instance) removeDisk(command *nodepb.RemoveDisk, done func(storeState []byte, err error)) {
	var storeState []byte
	i.changeDisks(command.GrantNumber, func(ctx context.Context, plugger vmm.DiskPlugger, save func(*nodepb.Assignment) error) (err error) {
		updated := proto.CloneOf(i.assignment)
		spec, index := updated.Spec, updated.Spec.FindDisk(command.DiskId)
		switch {
		case index < 0:
			return nil
		case spec.Disks[index].BridgeSlot == 0 || len(spec.Disks) == 1:
			return fmt.Errorf("disk %s is on the root bus, or is the VM's last one", spec.Disks[index].Name)
		}
		if err := plugger.RemoveDisk(ctx, spec, index); err != nil {
			return err
		}
		spec.Disks, updated.Disks = slices.Delete(spec.Disks, index, index+1), slices.Delete(updated.Disks, index, index+1)
		if err := save(updated); err != nil {
			return err
		}
		storeState, err = i.volumes.RemoveVolume(command.DiskId)
		return err
	}, func(err error) { done(storeState, err) })
}

// checkSameDisks refuses an attempt that the controller has begun before it knew of a change.
func (i *Instance) checkSameDisks(spec *apiv1.VmSpec) error {
	if actual, expected := i.ListBridgeDiskIDs(), spec.ListBridgeDiskIDs(); !slices.Equal(actual, expected) {
		return fmt.Errorf("the VM has the attached disks %x, and the attempt names %x", actual, expected)
	}
	return nil
}

// bindDiskCommand is BindCommand for a command that needs the VM's instance, and has a reply.
func bindDiskCommand(hostName string, reply handoff.Reply, execute func(*Instance)) func(*handoff.Machine) {
	return func(machine *handoff.Machine) {
		if current, exists := machine.GetCopy().(*Instance); exists {
			execute(current)
		} else {
			reply(handoff.NewReply(fmt.Errorf("%s has no copy of the VM", hostName)))
		}
	}
}
