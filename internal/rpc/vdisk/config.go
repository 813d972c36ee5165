package vdisk

import (
	"cmp"
	"fmt"
	"math/bits"

	"drainless/internal/platform/testhook"
)

// ReplicaCount is the number of voters of a segment, and Quorum the number of
// slots whose answers decide a request.
const (
	ReplicaCount = 3
	Quorum       = 2
	// LearnerIndex is the index of the learner in ListMembers, and its bit in IsQuorum.
	LearnerIndex = ReplicaCount
)

// MaxSegmentCount bounds the segments of one disk, so that the cost of a fence
// does not grow with the size of the disk.
const MaxSegmentCount = 64

// Member is one replica of a segment.
type Member struct {
	Node    string `json:"node"`
	Address string `json:"address"`
	// Incarnation identifies the contents of the node's disk. A node that was
	// wiped or rolled back has a new one, so older configurations do not name it.
	Incarnation uint64 `json:"incarnation"`
	// JoinedVersion is the configuration version that added the member. A
	// promotion does not change it.
	JoinedVersion uint32 `json:"joined_version"`
}

// SegmentConfig is one version of the membership of one segment.
type SegmentConfig struct {
	Disk      ID     `json:"disk"`
	DiskBytes uint64 `json:"disk_bytes"`
	// GrownBytes is the size of a disk that has grown. DiskBytes stays that of its creation.
	GrownBytes uint64 `json:"grown_bytes,omitzero"`
	// A contiguous disk has SegmentBytes, and a striped one StripeBytes and SegmentCount. See Layout.
	SegmentBytes uint64 `json:"segment_bytes"`
	StripeBytes  uint64 `json:"stripe_bytes,omitzero"`
	SegmentCount uint32 `json:"segment_count,omitzero"`
	Index        uint32 `json:"index"`
	// Version has the generation in its high bits.
	Version uint32 `json:"version"`
	// Members has the voter of each slot.
	Members [ReplicaCount]Member `json:"members"`
	// Retired is the member that version RetiredVersion replaced without a learner.
	// The member that joined in that version may rebuild from it. Only the previous
	// release sets them.
	Retired        Member `json:"retired,omitzero"`
	RetiredVersion uint32 `json:"retired_version,omitzero"`
	// Learner shares slot LearnerSlot with the voter that it is to replace. It may
	// be another incarnation of that voter's node.
	Learner     Member `json:"learner,omitzero"`
	LearnerSlot uint8  `json:"learner_slot,omitzero"`
	// RecoveryGrant is set only in the first version of a generation. It fences all lower grants.
	RecoveryGrant uint32 `json:"recovery_grant,omitzero"`
	// SeedSlots has a bit per member whose data starts that generation. The other
	// members discard theirs. Without a seed the segment starts empty.
	SeedSlots uint8 `json:"seed_slots,omitzero"`
	// RecoveryUnixMs is the time of the latest recovery under restored records, or zero. Two
	// restores of one backup can start the same generation, and only this orders the two.
	RecoveryUnixMs int64 `json:"recovery_unix_ms,omitzero"`
}

// generationShift leaves each generation about a million versions.
const generationShift = 20

// MaxGeneration is the highest generation.
const MaxGeneration = 1<<(32-generationShift) - 1

// GetGeneration returns how often `disk recover` had restarted the segment at version.
func GetGeneration(version uint32) uint32 { return version >> generationShift }

// GetFirstVersion returns the lowest configuration version of generation.
func GetFirstVersion(generation uint32) uint32 { return generation<<generationShift + 1 }

// Supersedes reports whether c is later than other, which is of the same segment.
func (c *SegmentConfig) Supersedes(other *SegmentConfig) bool {
	return cmp.Or(cmp.Compare(c.RecoveryUnixMs, other.RecoveryUnixMs), cmp.Compare(c.Version, other.Version)) > 0
}

// IsAbandonedBy reports whether later is of a recovery that has not known the generation of c.
// The versions, grants and data of the two then have no order.
func (c *SegmentConfig) IsAbandonedBy(later *SegmentConfig) bool {
	return c.RecoveryUnixMs < later.RecoveryUnixMs && GetGeneration(c.Version) >= GetGeneration(later.Version)
}

// IsJoint reports whether the configuration has a learner.
func (c *SegmentConfig) IsJoint() bool { return c.Learner.Node != "" }

// IsSeed reports whether the data of Members[slot] starts this generation.
func (c *SegmentConfig) IsSeed(slot int) bool { return c.SeedSlots>>slot&1 != 0 }

// HasRejoined reports whether this version has replaced the voter of slot, which may be any index, without a learner or a recovery.
func (c *SegmentConfig) HasRejoined(slot int) bool {
	return slot >= 0 && slot < ReplicaCount && c.Version > 1 && c.RecoveryGrant == 0 && c.Members[slot].JoinedVersion == c.Version
}

// ListMembers returns the voters, followed by the learner if there is one.
func (c *SegmentConfig) ListMembers() []Member {
	members := append(make([]Member, 0, ReplicaCount+1), c.Members[:]...)
	if c.IsJoint() {
		members = append(members, c.Learner)
	}
	return members
}

// GetSharedMask returns the bits of the learner and of the voter that it is to
// replace, or zero without a learner.
func (c *SegmentConfig) GetSharedMask() uint8 {
	if !c.IsJoint() {
		return 0
	}
	return 1<<c.LearnerSlot | 1<<LearnerIndex
}

// IsQuorum reports whether the members in replyMask decide a request. Bit i is
// entry i of ListMembers. The slot of sharedMask counts only with both replies.
func IsQuorum(replyMask, sharedMask uint8) bool {
	const learnerBit = 1 << LearnerIndex
	leavingBit := sharedMask &^ learnerBit
	hasOldMajority := bits.OnesCount8(replyMask&^learnerBit) >= Quorum || testhook.IsMutated(testhook.DropOldMajority)
	return hasOldMajority && (bits.OnesCount8(replyMask&^leavingBit) >= Quorum || testhook.IsMutated(testhook.DropNewMajority))
}

// ValidateMembers checks that no node has two slots, and that the learner and the seeds name slots.
func (c *SegmentConfig) ValidateMembers() error {
	members := &c.Members
	switch {
	case members[0].Node == members[1].Node || members[0].Node == members[2].Node || members[1].Node == members[2].Node:
		return fmt.Errorf("members %q, %q and %q are not distinct", members[0].Node, members[1].Node, members[2].Node)
	case c.SeedSlots >= 1<<ReplicaCount || c.SeedSlots != 0 && c.RecoveryGrant == 0:
		return fmt.Errorf("seed_slots %#b is invalid with recovery_grant %d", c.SeedSlots, c.RecoveryGrant)
	case c.LearnerSlot >= ReplicaCount:
		return fmt.Errorf("learner_slot is %d, expected less than %d", c.LearnerSlot, ReplicaCount)
	case !c.IsJoint():
		return nil
	}
	for slot, voter := range members {
		if voter.Node == c.Learner.Node && (slot != int(c.LearnerSlot) || voter.Incarnation == c.Learner.Incarnation) {
			return fmt.Errorf("learner %q of slot %d is also the voter of slot %d", c.Learner.Node, c.LearnerSlot, slot)
		}
	}
	return nil
}

// MergeSegments replaces the tokens in saved, which is by segment index, with newer ones.
func MergeSegments(verifier Verifier, saved, tokens [][]byte) error {
	for _, token := range tokens {
		config, err := VerifyToken[SegmentConfig](verifier, token)
		if err != nil {
			return err
		}
		if int(config.Index) >= len(saved) {
			continue
		}
		previous, err := VerifyToken[SegmentConfig](verifier, saved[config.Index])
		if err != nil {
			return err
		}
		if config.Disk == previous.Disk && config.Version > previous.Version {
			saved[config.Index] = token
		}
	}
	return nil
}
