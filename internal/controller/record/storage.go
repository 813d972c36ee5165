package record

import (
	"fmt"

	"drainless/internal/rpc/vdisk"
)

// versionsPerSegment is the number of elements that a segment has in Disk.Versions.
const versionsPerSegment = 1 + vdisk.ReplicaCount

// maxGroupID bounds the leader's table of groups.
const maxGroupID = 1 << 28

// GetKey implements Record.
func (r *Group) GetKey() string { return formatKey("group", uint64(r.Id)) }

// GetKey implements Record.
func (r *StoreProgress) GetKey() string { return "storeprogress/" + r.Name }

// GetLayout returns the disk's mapping of blocks to segments.
func (r *Disk) GetLayout() vdisk.Layout {
	return vdisk.Layout{DiskBytes: r.SizeBytes, SegmentBytes: r.SegmentBytes, StripeBytes: r.StripeBytes}
}

// GetSegmentCount counts the segments with and without a group.
func (r *Disk) GetSegmentCount() int { return max(len(r.GroupIds), len(r.Segments)) }

// GetVersion returns the configuration version of a segment that has a group.
func (r *Disk) GetVersion(index uint32) uint32 {
	if len(r.Versions) == 0 {
		return 1
	}
	return r.Versions[index*versionsPerSegment]
}

// DeriveSegment returns the configuration of a segment from its group. The caller must not change the members.
func (r *Disk) DeriveSegment(index uint32, group *Group) *Segment {
	config := &Segment{Version: r.GetVersion(index), Members: group.Members}
	if config.Version > 1 {
		config.Members = make([]*Member, len(group.Members))
		for slot, member := range group.Members {
			joinedVersion := r.Versions[int(index)*versionsPerSegment+1+slot]
			config.Members[slot] = member.CopyWithJoinedVersion(joinedVersion)
		}
	}
	return config
}

// CopyWithJoinedVersion returns the same incarnation as a member since joinedVersion.
func (r *Member) CopyWithJoinedVersion(joinedVersion uint32) *Member {
	return &Member{Store: r.Store, Address: r.Address, Incarnation: r.Incarnation, JoinedVersion: joinedVersion}
}

func (r *Group) validate() error {
	if r.Id == 0 || r.Id > maxGroupID || len(r.Members) != vdisk.ReplicaCount {
		return fmt.Errorf("the group has id %d and %d members, expected 1 to %d and %d", r.Id, len(r.Members), maxGroupID, vdisk.ReplicaCount)
	}
	return nil
}

func (r *Disk) validate() error {
	for index, segment := range r.Segments {
		if len(segment.Members) != vdisk.ReplicaCount {
			return fmt.Errorf("segment %d has %d members, expected %d", index, len(segment.Members), vdisk.ReplicaCount)
		}
	}
	ungroupedCount := 0
	for _, id := range r.GroupIds {
		if id == 0 {
			ungroupedCount++
		}
	}
	if len(r.GroupIds) > 0 && ungroupedCount != len(r.Segments) || len(r.Versions) > 0 && len(r.Versions) != versionsPerSegment*len(r.GroupIds) {
		return fmt.Errorf("the disk has %d segments and %d versions, which do not match group_ids %v", len(r.Segments), len(r.Versions), r.GroupIds)
	}
	return nil
}
