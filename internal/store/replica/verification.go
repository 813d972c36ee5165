package replica

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// verification tracks whether a replica has every write that it acknowledged before this
// boot. Peers and controllers cannot tell, because the positions that they remember lag.
// An unverified replica serves no host, and only a copy from all voters. It is verified by an exact
// position, or by a catch-up from two other voters, one of which has each of those writes.
//
// A host's position is exact because every position that it stores is from a verified replica.
type verification struct {
	isDone bool
	// isAwaited is set by the first request of a host.
	isAwaited bool
	// checkedIncarnations has the voters that have no write which the replica may have lost.
	checkedIncarnations []uint64
	// lostIncarnations has those of them that have lost their data, or whose data an operator has given up.
	lostIncarnations []uint64
	refused          refusedVersions
	// fullUntil is in the future while transfers fail for lack of space.
	fullUntil time.Duration
}

// isVerified requires a member. Its first call must precede the end of a copy, as that of buildReport does.
func (s *segment) isVerified() bool {
	v := &s.verification
	if !v.isDone && (s.needsCopy() || len(s.listCheckedVoters(true)) >= vdisk.Quorum || s.node.witness.hasNoEarlierProcess()) {
		v.isDone, v.refused = true, refusedVersions{}
		// Every later position then covers what the catch-up has restored.
		s.statePosition = s.position
	}
	return v.isDone || testhook.IsMutated(testhook.DropVerification) || testhook.IsMutated(testhook.DropOwnerPositions)
}

// listCheckedVoters returns the other voters that are, or are not, in checkedIncarnations.
func (s *segment) listCheckedVoters(isChecked bool) (nodes []string) {
	for _, voter := range s.config.Members {
		if voter.Node != s.node.config.Name && slices.Contains(s.verification.checkedIncarnations, voter.Incarnation) == isChecked {
			nodes = append(nodes, voter.Node)
		}
	}
	return nodes
}

// isOnlyIntactPeer reports whether the voter other than node and this one is in lostIncarnations.
func (s *segment) isOnlyIntactPeer(node string) bool {
	return slices.ContainsFunc(s.config.Members[:], func(voter vdisk.Member) bool {
		return voter.Node != node && voter.Node != s.node.config.Name && slices.Contains(s.verification.lostIncarnations, voter.Incarnation)
	})
}

func (s *segment) addCheckedIncarnation(incarnation uint64, hasLostData bool) {
	v := &s.verification
	if s.isVerified() {
		return
	}
	if hasLostData && !slices.Contains(v.lostIncarnations, incarnation) {
		if v.lostIncarnations = append(v.lostIncarnations, incarnation); len(v.refused.offers) > 0 {
			s.markChanged(true)
		}
	}
	if !slices.Contains(v.checkedIncarnations, incarnation) {
		v.checkedIncarnations = append(v.checkedIncarnations, incarnation)
		s.updateReport()
	}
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
	if exact.Incarnation == s.incarnation && s.node.witness.hasPosition(exact) {
		s.verification.isDone, s.verification.refused = true, refusedVersions{}
		s.updateReport()
	}
}

// verifyForRequest reports whether the replica may answer a host's request.
func (s *segment) verifyForRequest(request *wire.Message, grant *vdisk.Grant) bool {
	if s.isVerified() {
		return true
	}
	isRegistration := request.Kind == wire.KindRegister
	if isRegistration && grant.Number < s.state.GetHighestGrant() || !isRegistration && s.isFenced(request) {
		return true // The answer is a rejection, and a later owner may have later positions.
	}
	s.verifyOwnerPosition(request, grant)
	s.verification.isAwaited = true
	return s.isVerified()
}

func (s *segment) verifyOwnerPosition(request *wire.Message, grant *vdisk.Grant) {
	switch {
	case request.Flags&wire.FlagInexactPosition != 0:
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
