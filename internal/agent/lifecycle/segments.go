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
			if err := mergeSegments(i.host.Verifier, updated.Disks[index].Segments, tokens); err != nil {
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

// mergeSegments replaces the tokens in saved, which is by segment index, with newer ones.
func mergeSegments(verifier vdisk.Verifier, saved, tokens [][]byte) error {
	for _, token := range tokens {
		config, err := vdisk.VerifyToken[vdisk.SegmentConfig](verifier, token)
		if err != nil {
			return err
		}
		if int(config.Index) >= len(saved) {
			continue
		}
		previous, err := vdisk.VerifyToken[vdisk.SegmentConfig](verifier, saved[config.Index])
		if err != nil {
			return err
		}
		if config.Disk == previous.Disk && config.Version > previous.Version {
			saved[config.Index] = token
		}
	}
	return nil
}
