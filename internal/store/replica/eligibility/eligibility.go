// Package eligibility decides what a replica may answer. It is pure: Apply adds evidence to a State, and Decide reads one.
//
// After a restart a replica may lack writes that it acknowledged, because its disk was rolled back. Peers and
// controllers cannot tell, since the positions that they remember lag. It is verified by an exact position,
// or by a catch-up from both other voters, one of which has each of those writes. A host's position is
// exact because every position that it stores is from a verified replica.
package eligibility

import (
	"slices"

	"drainless/internal/rpc/vdisk"
)

// Role is the part that a replica has in its configuration.
type Role uint8

const (
	// RoleNone is a replica whose incarnation the configuration does not name.
	RoleNone Role = iota
	// RoleRebuilding is a voter without its data.
	RoleRebuilding
	// RoleSeed is a source of a new generation that has yet to copy from the other seeds.
	RoleSeed
	// RoleLearner is the learner of a joint configuration.
	RoleLearner
	// RoleVoter is a voter with its data.
	RoleVoter
)

// State is what is known of one replica in one boot. The zero State is that of a restart.
type State struct {
	Role Role
	// IsBootConfirmed is true once the witnesses have found no rollback.
	IsBootConfirmed bool
	// IsVerified is true once the replica has every write that it acknowledged before this boot.
	IsVerified bool
	// CheckedGrant is the highest grant whose holder has checked this boot, or has ended.
	CheckedGrant uint32
	// Peers has the incarnations of the other voters. CheckedPeers has those that have no write which the
	// replica may have lost, and LostPeers those of them whose data is lost or abandoned. All are immutable.
	Peers, CheckedPeers, LostPeers []uint64
}

// Evidence is an event that changes a State.
type Evidence interface{ applyTo(State) State }

// Membership is the evidence of a loaded or installed configuration.
type Membership struct {
	Role  Role
	Peers []uint64
	// HasNoEarlierVotes is true if the incarnation is new, or the replica has yet to copy the segment.
	HasNoEarlierVotes bool
}

// BootConfirmation is the evidence that the witnesses have checked this boot.
type BootConfirmation struct{}

// ExactPosition is the evidence that the node has the last position that it acknowledged to any host.
type ExactPosition struct{}

// PeerCheck is the evidence of a complete catch-up from a voter, or of the loss of its data.
type PeerCheck struct {
	Incarnation uint64
	HasLostData bool
}

// OwnerCheck is the evidence that the holder of a grant has checked this boot, or has ended.
type OwnerCheck struct{ GrantNumber uint32 }

func (m Membership) applyTo(s State) State {
	s.Role, s.Peers = m.Role, m.Peers
	s.IsVerified = s.IsVerified || m.Role != RoleNone && m.HasNoEarlierVotes
	return s
}

func (BootConfirmation) applyTo(s State) State {
	s.IsBootConfirmed = true
	return s
}

func (ExactPosition) applyTo(s State) State {
	s.IsVerified = s.IsVerified || s.Role != RoleNone
	return s
}

func (c PeerCheck) applyTo(s State) State {
	if s.IsVerified {
		return s
	}
	if s.CheckedPeers = addIncarnation(s.CheckedPeers, c.Incarnation); c.HasLostData {
		s.LostPeers = addIncarnation(s.LostPeers, c.Incarnation)
	}
	return s
}

func (c OwnerCheck) applyTo(s State) State {
	s.CheckedGrant = max(s.CheckedGrant, c.GrantNumber)
	return s
}

func addIncarnation(incarnations []uint64, added uint64) []uint64 {
	if slices.Contains(incarnations, added) {
		return incarnations
	}
	return append(slices.Clip(incarnations), added)
}

// Apply returns the state after evidence.
func Apply(s State, evidence Evidence) State {
	s = evidence.applyTo(s)
	checkedCount := 0
	for _, peer := range s.Peers {
		if slices.Contains(s.CheckedPeers, peer) {
			checkedCount++
		}
	}
	s.IsVerified = s.IsVerified || s.Role != RoleNone && checkedCount >= vdisk.Quorum
	return s
}
