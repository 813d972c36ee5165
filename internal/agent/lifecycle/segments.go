package lifecycle

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// updateSegments installs newer segment configurations of one disk, and saves
// them so that a restarted agent finds the members without a controller.
func (i *Instance) updateSegments(diskID uint64, tokens [][]byte) {
	var updated *nodepb.Assignment
	i.addCall(&call{
		isReady: func() bool { return i.volumes != nil && !i.isUpdatingSegments },
		begin:   func() { i.isUpdatingSegments = true },
		work: func(context.Context) error {
			index := slices.IndexFunc(i.assignment.Spec.ListStoreDisks(), func(disk *apiv1.DiskSpec) bool { return disk.Id == diskID })
			if index < 0 {
				return nil
			}
			if err := i.volumes.UpdateSegments(diskID, tokens); err != nil {
				return err
			}
			updated = proto.CloneOf(i.assignment)
			if err := vdisk.MergeSegments(i.host.Verifier, updated.Disks[index].Segments, tokens); err != nil {
				return err
			}
			return i.directory.SaveAssignment(updated)
		},
		done: func(err error) {
			if i.isUpdatingSegments = false; updated != nil {
				i.assignment = updated
			}
			if err != nil && i.state < stateKilling {
				i.host.Logger.Warn("could not update the segment configurations", "disk_id", vdisk.ID(diskID).String(), "error", err)
			}
		},
	})
}
