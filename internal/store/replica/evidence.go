package replica

import (
	"drainless/internal/platform/testhook"
	"drainless/internal/store/replica/eligibility"
)

// applyEvidence is the only writer of s.eligibility.
func (s *segment) applyEvidence(evidence eligibility.Evidence) {
	wasVerified := s.eligibility.IsVerified
	if s.eligibility = eligibility.Apply(s.eligibility, evidence); s.eligibility.IsVerified && !wasVerified {
		s.verification.refused = refusedVersions{}
		// Every later position then covers what the catch-up has restored.
		s.statePosition = s.position
	}
}

// applyMembership follows each change of the configuration or the phase.
func (s *segment) applyMembership() {
	membership := eligibility.Membership{Role: s.getRole(), HasNoEarlierVotes: s.needsCopy() || s.node.witness.hasNoEarlierProcess()}
	for _, voter := range s.config.Members {
		if voter.Node != s.node.config.Name {
			membership.Peers = append(membership.Peers, voter.Incarnation)
		}
	}
	s.applyEvidence(membership)
}

func (s *segment) getRole() eligibility.Role {
	switch index := s.node.findSelf(&s.config); {
	case !s.isMember() || index < 0:
		return eligibility.RoleNone
	case s.phase == phaseVoting:
		return eligibility.RoleVoter
	case s.phase == phaseLearning:
		return eligibility.RoleLearner
	case s.phase == phaseSeeding && s.config.IsSeed(index):
		return eligibility.RoleSeed
	}
	return eligibility.RoleRebuilding
}

// applyBootConfirmation polls the witnesses, whose confirmation also depends on the time.
func (s *segment) applyBootConfirmation() {
	if !s.eligibility.IsBootConfirmed && (s.phase == phaseVoting || s.phase == phaseLearning) && s.isMember() &&
		s.node.witness.isBootConfirmed(&s.config, s.answeredPeers) {
		s.answeredPeers = nil
		s.applyEvidence(eligibility.BootConfirmation{})
	}
}

// getEligibility covers a new incarnation of the node, which ends every membership without the segments' mutexes.
func (s *segment) getEligibility() eligibility.State {
	state := s.eligibility
	if !s.isMember() {
		state.Role = eligibility.RoleNone
	}
	state.IsVerified = s.isVerified()
	return state
}

func (s *segment) isVerified() bool {
	return s.eligibility.IsVerified || testhook.IsMutated(testhook.DropVerification) || testhook.IsMutated(testhook.DropOwnerPositions)
}
