package lifecycle

import (
	"cmp"
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// configureDisks saves the disks' new sizes and limits, and then applies them. So no later agent offers a smaller disk.
func (i *Instance) configureDisks(command *nodepb.ConfigureDisks, done func(error)) {
	var saved *nodepb.Assignment
	isStarted := false
	i.addCall(&call{
		isReady: func() bool { return i.volumes != nil && !i.isUpdatingSegments },
		begin:   func() { i.isUpdatingSegments, isStarted = true, true },
		work: func(context.Context) error {
			updated := proto.CloneOf(i.assignment)
			for _, disk := range command.Disks {
				if err := i.mergeDiskSettings(updated, disk); err != nil {
					return err
				}
			}
			if !proto.Equal(updated, i.assignment) {
				if err := i.directory.SaveAssignment(updated); err != nil {
					return err
				}
			}
			saved = updated
			for _, spec := range updated.Spec.Disks {
				if err := i.volumes.ApplySettings(spec); err != nil {
					return err
				}
			}
			return nil
		},
		done: func(err error) {
			if i.assignment = cmp.Or(saved, i.assignment); isStarted {
				i.isUpdatingSegments = false
			}
			done(err)
		},
	})
}

// mergeDiskSettings installs the segments of disk, and edits assignment. A size never decreases, as a restored controller could ask.
func (i *Instance) mergeDiskSettings(assignment *nodepb.Assignment, disk *nodepb.DiskSettings) error {
	diskID := disk.GetSpec().GetId()
	index := assignment.Spec.FindDisk(diskID)
	if index < 0 {
		return fmt.Errorf("the VM has no disk %s", vdisk.ID(diskID))
	}
	if err := cmp.Or(i.volumes.UpdateSegments(diskID, disk.Segments), vdisk.MergeSegments(i.host.Verifier, assignment.Disks[index].Segments, disk.Segments)); err != nil {
		return err
	}
	spec := assignment.Spec.Disks[index]
	spec.GrowTo(disk.Spec.SizeBytes)
	spec.MaxIops, spec.MaxBytesPerSecond, spec.Revision = disk.Spec.MaxIops, disk.Spec.MaxBytesPerSecond, disk.Spec.Revision
	return nil
}
