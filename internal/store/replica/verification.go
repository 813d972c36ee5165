package replica

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/replica/eligibility"
	"drainless/internal/store/wire"
)

// verification is the progress of the catch-up that verifies a replica. Package eligibility has the rules.
type verification struct {
	// isAwaited is set by the first request of a host.
	isAwaited bool
	refused   refusedVersions
	// fullUntil is in the future while transfers fail for lack of space.
	fullUntil time.Duration
}

// listCheckedVoters returns the other voters that are, or are not, in CheckedPeers.
func (s *segment) listCheckedVoters(isChecked bool) (nodes []string) {
	for _, voter := range s.config.Members {
		if voter.Node != s.node.config.Name && slices.Contains(s.eligibility.CheckedPeers, voter.Incarnation) == isChecked {
			nodes = append(nodes, voter.Node)
		}
	}
	return nodes
}

// isOnlyIntactPeer reports whether the voter other than node and this one is in LostPeers.
func (s *segment) isOnlyIntactPeer(node string) bool {
	return slices.ContainsFunc(s.config.Members[:], func(voter vdisk.Member) bool {
		return voter.Node != node && voter.Node != s.node.config.Name && slices.Contains(s.eligibility.LostPeers, voter.Incarnation)
	})
}

func (s *segment) addCheckedIncarnation(incarnation uint64, hasLostData bool) {
	if s.isVerified() {
		return
	}
	if hasLostData && !slices.Contains(s.eligibility.LostPeers, incarnation) && len(s.verification.refused.offers) > 0 {
		s.markChanged(true)
	}
	s.applyEvidence(eligibility.PeerCheck{Incarnation: incarnation, HasLostData: hasLostData})
	s.updateReport()
}

// addCheckedPeer follows a complete catch-up from a peer, or its answer with wire.FlagDataLost.
func (s *segment) addCheckedPeer(node string, hasLostData bool) {
	for _, voter := range s.config.Members {
		if voter.Node == node {
			s.addCheckedIncarnation(voter.Incarnation, hasLostData)
		}
	}
}

// verifyPosition takes the last position that the disk's writers were acknowledged.
func (s *segment) verifyPosition(exact wire.Position) {
	if exact.Incarnation != s.incarnation || exact != s.checkedPosition && !s.node.witness.hasPosition(exact) {
		return
	}
	s.applyEvidence(eligibility.ExactPosition{})
	s.updateReport()
	// Nothing renews the position of a disk without a user. A directory with this record has everything that preceded it.
	bootAge := wire.BootRecord{Boot: s.node.witness.boot}.GetBootCount() - wire.BootRecord{Boot: exact.Boot}.GetBootCount()
	if exact.Boot != 0 && bootAge >= wire.MaxBootCount/2 && exact != s.checkedPosition && s.isMember() {
		next := s.metadata
		next.checkedPosition = exact
		_ = s.saveMetadata(next) // The next boot tries again.
	}
}

// admitHostRequest applies the evidence of a host's request, and decides whether the replica answers it.
func (s *segment) admitHostRequest(request *wire.Message, grant *vdisk.Grant, isPositionProven bool) eligibility.Decision {
	purpose := eligibility.Purpose{Action: eligibility.Vote}
	isRegistration := request.Kind == wire.KindRegister
	if isRegistration && grant.Number < s.state.GetHighestGrant() || !isRegistration && s.isFenced(request) {
		purpose.Action = eligibility.Reject // Its position verifies nothing, since a later owner may have later ones.
	}
	s.applyBootConfirmation()
	if decision := eligibility.Decide(s.getEligibility(), purpose); decision != eligibility.Unverified || !isPositionProven {
		return decision
	}
	s.verifyOwnerPosition(request, grant)
	s.verification.isAwaited = true
	return eligibility.Decide(s.getEligibility(), purpose)
}

func (s *segment) verifyOwnerPosition(request *wire.Message, grant *vdisk.Grant) {
	switch {
	case request.Flags&wire.FlagInexactPosition != 0:
	case s.node.witness.isGrantSuperseded(grant):
		// A rollback may have undone the later grant's fence together with its writes.
	case request.Position.Incarnation == 0 && grant.Number == 1:
		// The disk's first owner would remember any acknowledgement.
		s.verifyPosition(wire.Position{Incarnation: s.incarnation})
	default:
		s.verifyPosition(request.Position)
	}
}

// applyVerification applies what the controller knows for an unverified replica.
func (s *segment) applyVerification(release *nodepb.OwnerRelease) {
	if !s.isMember() {
		return
	}
	if abandoned := release.GetAbandonedIncarnations(); len(abandoned) > 0 {
		s.missing.abandonedIncarnations, s.search.abandonmentDeadline = abandoned, s.node.config.Now()+AbandonmentTimeout
	}
	for _, incarnation := range release.GetAbandonedIncarnations() {
		s.addCheckedIncarnation(incarnation, true)
	}
	// A restored controller may lack a later grant.
	if exact := release.GetExactPosition(); exact != nil && release.GetGrantNumber() >= s.state.Fence.GrantNumber() {
		s.verifyPosition(decodePosition(exact))
	}
}

func (s *segment) lacksVerificationSpace() bool {
	return s.node.config.Now() < s.verification.fullUntil
}

// explainVerification tells a host what an unverified replica waits for.
func (s *segment) explainVerification() string {
	nodes := s.listCheckedVoters(false)
	if s.lacksVerificationSpace() {
		return fmt.Sprintf("restarted, and lacks the space to catch up from %s; grow its file system, or run `disk delete` for another of its disks",
			strings.Join(nodes, " and "))
	}
	return fmt.Sprintf("restarted, and must first catch up from %s, which may have the only copy of a write; start that node or, if its data is gone, run `store abandon %s`",
		strings.Join(nodes, " and "), strings.Join(nodes, "|"))
}

// getDataLossFlag returns wire.FlagDataLost if this node is a voter of the configuration, and its
// own data directory shows that it has lost data since. Its peers then need not wait for it: the
// store tolerates one such node. An empty directory shows nothing, because the old one may return.
func (s *segment) getDataLossFlag() wire.Flags {
	w := &s.node.witness
	for _, voter := range s.config.Members {
		if voter.Node != s.node.config.Name {
			continue
		}
		isReplaced := voter.Incarnation != w.incarnation.Load() && (voter.Incarnation == s.incarnation || w.hasHadIncarnation(voter.Incarnation))
		if isReplaced || voter.Incarnation == s.incarnation && s.isMember() && s.needsCopy() {
			return wire.FlagDataLost
		}
	}
	return 0
}

func (w *witness) hasNoEarlierProcess() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isNewIncarnation
}

func (w *witness) isGrantSuperseded(grant *vdisk.Grant) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return grant.Number <= w.supersededGrants[grant.Disk].GetGrantNumber()
}

// lowerSupersededGrants accepts nil. An entry that is not provisional stays, since later records may be restored ones.
func (w *witness) lowerSupersededGrants(current *nodepb.SupersededGrants) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	diskID := vdisk.ID(current.GetDiskId())
	if admitted := w.supersededGrants[diskID]; admitted.GetIsProvisional() && current.GetGrantNumber() < admitted.GetGrantNumber() {
		w.supersededGrants[diskID] = current
	}
}

// hasPosition accepts a position without a boot, which stands for no acknowledgement.
func (w *witness) hasPosition(position wire.Position) bool {
	return position.Boot == 0 || w.boots.CheckPosition(position.Boot, position.Log) == wire.PositionPresent
}

// rememberIncarnation adds the current incarnation to the remembered positions, under the node's own name. It requires the mutex.
func (w *witness) rememberIncarnation() {
	w.rememberPosition(w.node.config.Name, wire.Position{Incarnation: w.incarnation.Load(), Boot: w.boot}, 0)
}

func (w *witness) hasHadIncarnation(incarnation uint64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.ContainsFunc(w.remembered, func(known peerPosition) bool {
		return known.node == w.node.config.Name && known.position.Incarnation == incarnation
	})
}
