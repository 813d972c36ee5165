package volume

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
)

// CutDisks is client.CutDisks for disks of the set.
func (s *Set) CutDisks(snapshot vdisk.SnapshotID, diskIDs []uint64) (*client.PendingCut, error) {
	var attachments []*client.Attachment
	for _, diskID := range slices.Compact(slices.Sorted(slices.Values(diskIDs))) {
		v, err := s.findVolume(diskID)
		if err != nil {
			return nil, err
		}
		attachment, isStored := v.attachment.(interface{ UnwrapAttachment() *client.Attachment })
		if !isStored {
			return nil, fmt.Errorf("disk %s is not in the store", vdisk.ID(diskID))
		}
		if err := v.endEmptyReplay(); err != nil {
			return nil, err
		}
		attachments = append(attachments, attachment.UnwrapAttachment())
	}
	if testhook.IsMutated(testhook.CutDisksSeparately) {
		return cutDisksSeparately(snapshot, attachments)
	}
	return client.CutDisks(snapshot, attachments...)
}

// cutDisksSeparately removes one rule only: the first disk has an earlier cut, which must still be confirmed.
func cutDisksSeparately(snapshot vdisk.SnapshotID, attachments []*client.Attachment) (*client.PendingCut, error) {
	first, err := client.CutDisks(snapshot, attachments[0])
	if err != nil {
		return nil, err
	}
	time.Sleep(200 * time.Millisecond)
	if isReady, err := first.CheckProgress(); !isReady {
		return nil, cmp.Or(err, client.ErrCutInterrupted)
	}
	return client.CutDisks(snapshot, attachments[1:]...)
}
