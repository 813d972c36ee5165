package volume

import (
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
		attachment, isStored := v.attachment.(*client.Attachment)
		if !isStored {
			return nil, fmt.Errorf("disk %s is not in the store", vdisk.ID(diskID))
		}
		attachments = append(attachments, attachment)
	}
	if testhook.IsMutated(testhook.CutDisksSeparately) {
		_, _ = client.CutDisks(snapshot, attachments[0])
		time.Sleep(200 * time.Millisecond)
		attachments = attachments[1:]
	}
	return client.CutDisks(snapshot, attachments...)
}
