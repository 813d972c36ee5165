package eligibility

// Action is a kind of answer.
type Action uint8

const (
	// Vote is an answer that counts towards a host's quorum.
	Vote Action = iota
	// Reject tells a host that a later grant or epoch exists, which stays true after a rollback.
	Reject
	// ServeCatchUp lets a peer pull what it has missed.
	ServeCatchUp
	// ServeCopy is a source of a new member, which may replace the one voter that has a write.
	ServeCopy
)

// Purpose is what a replica is asked for. The fields after Action describe a ServeCopy.
type Purpose struct {
	Action Action
	// OwnerGrant is the grant whose holder knows the last write that the replica acknowledged.
	OwnerGrant uint32
	// NeedsNoWitness is true in a new incarnation, and in a generation that has had no owner.
	NeedsNoWitness bool
	// IsWitnessed is true if the controller and the requester have checked this boot.
	IsWitnessed bool
	// IsFromAllVoters is true if the copy counts only with those of both other voters.
	IsFromAllVoters bool
}

// Decision is Eligible, or the first reason against an answer.
type Decision uint8

// The decisions, with the reasons in the order of their precedence.
const (
	Eligible Decision = iota
	NotMember
	Incomplete
	BootUnconfirmed
	OwnerAwaited
	WitnessAwaited
	Unverified
)

// Decide returns whether a replica in state s may answer for purpose.
func Decide(s State, purpose Purpose) Decision {
	isForHost := purpose.Action == Vote || purpose.Action == Reject
	switch {
	case s.Role == RoleNone:
		return NotMember
	case s.Role == RoleRebuilding, s.Role == RoleSeed && isForHost, s.Role == RoleLearner && !isForHost:
		return Incomplete
	case s.Role != RoleSeed && !s.IsBootConfirmed:
		return BootUnconfirmed
	case purpose.Action == Vote && !s.IsVerified:
		return Unverified
	case purpose.Action == ServeCopy && !purpose.NeedsNoWitness:
		return decideCopy(s, purpose)
	}
	return Eligible
}

func decideCopy(s State, purpose Purpose) Decision {
	switch {
	case s.CheckedGrant < purpose.OwnerGrant:
		return OwnerAwaited
	case !purpose.IsWitnessed:
		return WitnessAwaited
	case !s.IsVerified && !purpose.IsFromAllVoters:
		return Unverified
	}
	return Eligible
}
