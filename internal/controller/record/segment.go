package record

import "drainless/internal/rpc/vdisk"

// SegmentKey has the whole value of a Segment for which IsSettled is true.
type SegmentKey struct {
	version, seedSlots, recoveryGrantNumber uint32
	grownBytes                              uint64
	recoveryUnixMs                          int64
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
	key := SegmentKey{version: s.Version, seedSlots: s.SeedSlots, recoveryGrantNumber: s.RecoveryGrantNumber, grownBytes: s.GrownBytes, recoveryUnixMs: s.RecoveryUnixMs}
	for slot, member := range s.Members {
		key.members[slot] = member.Convert()
	}
	return key
}

// Convert returns m, which may be nil, as a token has it.
func (m *Member) Convert() vdisk.Member {
	return vdisk.Member{Node: m.GetStore(), Address: m.GetAddress(), Incarnation: m.GetIncarnation(), JoinedVersion: m.GetJoinedVersion()}
}
