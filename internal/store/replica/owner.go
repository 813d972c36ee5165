package replica

import (
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// ownerCheck tracks whether the disk's owner has checked this boot for a rollback.
// Only the owner knows the last write that the replica acknowledged. A copy that is
// taken without it can lack that write, and then replace the one member that has it.
type ownerCheck struct {
	// checkedGrant is the highest grant whose holder has checked, or is released by the controller.
	checkedGrant uint32
	// isAwaited is set by the first refused copy.
	isAwaited bool
}

// getUncheckedGrant returns the grant whose holder has yet to check, or zero. A
// replica without a fence may have been rolled back to before the first grant.
func (s *segment) getUncheckedGrant() uint32 {
	if number := max(1, s.state.Fence.GrantNumber()); number > s.owner.checkedGrant {
		return number
	}
	return 0
}

func (s *segment) setCheckedGrant(number uint32) {
	if number > s.owner.checkedGrant {
		s.owner.checkedGrant = number
		if s.owner.isAwaited {
			s.owner.isAwaited = s.getUncheckedGrant() != 0
			s.updateReport()
		}
	}
}

// noteOwnerRequest follows a request whose position has passed the check. One without
// an epoch may come from a handoff's destination, which has no positions yet. A cold start has
// them at its registration, which may wait for a copy if two voters are full. If the
// learner is on this node, the position may be that of the other incarnation.
func (s *segment) noteOwnerRequest(request *wire.Message, grant *vdisk.Grant) {
	if grant.Number > s.owner.checkedGrant && (request.Epoch != 0 || s.node.isColdStartRegistration(request)) && s.isMember() && s.config.Learner.Node != s.node.config.Name {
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

// canServeCopy reports whether every witness has checked this boot. No timeout replaces one.
func (s *segment) canServeCopy(requester string, isFromAllVoters bool) bool {
	// The operator has accepted the seeds of a generation as they are.
	if s.config.RecoveryGrant != 0 && s.state.Fence.StartCount() == 0 {
		return true
	}
	isChecked, needsOwner, needsVerification := s.node.witness.checkCopyWitnesses(requester)
	if needsOwner && s.getUncheckedGrant() != 0 && !testhook.IsMutated(testhook.DropOwnerWitness) {
		testhook.MarkBranch("replica.owner-awaited")
		s.owner.isAwaited = true
		s.updateReport()
		return false
	}
	// A witness may have replaced the incarnation since the caller's check.
	return isChecked && s.isMember() && (!needsVerification || isFromAllVoters || s.isVerified() || testhook.IsMutated(testhook.DropOwnerWitness))
}

// releaseOwner applies the controller's statement that the holders of some grants have ended.
func (n *Node) releaseOwner(release *nodepb.OwnerRelease) {
	for _, position := range release.GetPositions() {
		n.witness.checkPosition(decodePosition(position))
	}
	n.witness.checkPosition(decodePosition(release.GetExactPosition()))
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
