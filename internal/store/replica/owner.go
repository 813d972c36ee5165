package replica

import (
	"slices"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica/eligibility"
	"drainless/internal/store/wire"
)

// getUncheckedGrant returns the grant whose holder has yet to check this boot, or zero. Only the owner knows the
// last write that the replica acknowledged. A replica without a fence may have been rolled back to before the first grant.
func (s *segment) getUncheckedGrant() uint32 {
	if number := max(1, s.state.Fence.GrantNumber()); number > s.eligibility.CheckedGrant {
		return number
	}
	return 0
}

// HasUncheckedOwner reports whether a used replica has had neither a request of its owner nor that owner's release since the boot.
func (n *Node) HasUncheckedOwner() bool {
	return slices.ContainsFunc(n.listSegments(), func(s *segment) bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.isMember() && s.state.Fence != 0 && s.getUncheckedGrant() != 0
	})
}

func (s *segment) setCheckedGrant(number uint32) {
	if number > s.eligibility.CheckedGrant {
		s.applyEvidence(eligibility.OwnerCheck{GrantNumber: number})
		if s.isOwnerAwaited {
			s.isOwnerAwaited = s.getUncheckedGrant() != 0
			s.updateReport()
		}
	}
}

// recordOwnerRequest follows a request whose position has passed the check. One without
// an epoch may come from a handoff's destination, which has no positions yet. A cold start has
// them at its registration, which may wait for a copy if two voters are full. If the
// learner is on this node, the position may be that of the other incarnation.
func (s *segment) recordOwnerRequest(request *wire.Message, grant *vdisk.Grant) {
	if grant.Number > s.eligibility.CheckedGrant && (request.Epoch != 0 || s.node.isColdStartRegistration(request)) && s.isMember() && s.config.Learner.Node != s.node.config.Name {
		s.setCheckedGrant(grant.Number)
	}
}

func (n *Node) isColdStartRegistration(request *wire.Message) bool {
	if request.Kind != wire.KindRegister {
		return false
	}
	grant, err := n.grants.verifyToken(n.config.Verifier, request.Context.Grant)
	return err == nil && grant.Scope.VM != 0 && grant.Scope.Source == ""
}

// getCopyPurpose describes the witnesses of a copy. No timeout replaces one.
func (s *segment) getCopyPurpose(requester string, isFromAllVoters bool) eligibility.Purpose {
	purpose := eligibility.Purpose{
		Action: eligibility.ServeCopy, OwnerGrant: s.getUncheckedGrant(), IsFromAllVoters: isFromAllVoters,
		// The operator has accepted the seeds of a generation as they are.
		NeedsNoWitness: s.config.RecoveryGrant != 0 && s.state.Fence.StartCount() == 0 || s.node.witness.hasNoEarlierProcess(),
		IsWitnessed:    s.node.witness.isCheckedForCopy(requester),
	}
	if testhook.IsMutated(testhook.DropOwnerWitness) {
		purpose.OwnerGrant, purpose.IsFromAllVoters = 0, true
	}
	return purpose
}

// releaseOwner applies the controller's statement that the holders of some grants have ended.
func (n *Node) releaseOwner(release *nodepb.OwnerRelease) {
	for _, position := range release.GetPositions() {
		n.witness.checkPosition(decodePosition(position))
	}
	n.witness.checkPosition(decodePosition(release.GetExactPosition()))
	n.witness.lowerSupersededGrants(release.GetSupersededGrants())
	if s := n.findSegment(engine.SegmentKey{Disk: vdisk.ID(release.GetDiskId()), Index: release.GetIndex()}); s != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.setCheckedGrant(release.GetGrantNumber())
		s.applyVerification(release)
	}
}

func decodePosition(position *nodepb.WitnessedPosition) wire.Position {
	return wire.Position{Incarnation: position.GetIncarnation(), Boot: position.GetBootId(), Log: position.GetLogPosition()}
}
