package record

import "drainless/internal/rpc/vdisk"

// SegmentKey has the whole value of a Segment for which IsSettled is true.
type SegmentKey struct {
	version, seedSlots, recoveryGrantNumber uint32
	grownBytes                              uint64
	members                                 [vdisk.ReplicaCount]vdisk.Member
}

// IsSettled reports whether s has three voters and nothing that a later step removes.
// Nobody modifies such a value, so any number of disks may share it.
func (s *Segment) IsSettled() bool {
	return s.Version != 0 && s.Learner == nil && s.LearnerSlot == 0 && !s.IsAdoptedMove && len(s.ReplacedStores)+len(s.ReplacedVoters) == 0 &&
		s.Retired == nil && s.RetiredVersion == 0 && !s.IsRetiredSource && len(s.ProtoReflect().GetUnknown()) == 0
}

// BuildKey requires IsSettled.
func (s *Segment) BuildKey() SegmentKey {
	key := SegmentKey{version: s.Version, seedSlots: s.SeedSlots, recoveryGrantNumber: s.RecoveryGrantNumber, grownBytes: s.GrownBytes}
	for slot, member := range s.Members {
		key.members[slot] = member.Convert()
	}
	return key
}

// Convert returns m, which may be nil, as a token has it.
func (m *Member) Convert() vdisk.Member {
	return vdisk.Member{Node: m.GetStore(), Address: m.GetAddress(), Incarnation: m.GetIncarnation(), JoinedVersion: m.GetJoinedVersion()}
}

// maxInternedCount bounds the values that a long-lived SegmentInterner keeps after their last use.
const maxInternedCount = 1 << 20

// SegmentInterner makes the equal segments of decoded disks share their memory. Its zero value is ready.
type SegmentInterner struct{ values map[SegmentKey]*Segment }

// Intern replaces the settled segments of value, if it is a Disk.
func (i *SegmentInterner) Intern(value Record) {
	disk, isDisk := value.(*Disk)
	if !isDisk {
		return
	}
	if i.values == nil || len(i.values) > maxInternedCount {
		i.values = map[SegmentKey]*Segment{}
	}
	for index, segment := range disk.Segments {
		if !segment.IsSettled() {
			continue
		}
		key := segment.BuildKey()
		if existing := i.values[key]; existing != nil {
			disk.Segments[index] = existing
		} else {
			i.values[key] = segment
		}
	}
}
