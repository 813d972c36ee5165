package replica

import (
	"errors"
	"time"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
)

// A copy gives a new member everything that a quorum has acknowledged. It is a
// transfer from each of two voters, which intersect every quorum, or from each seed
// of a generation. The transfers run one after the other, so the second sends only
// the difference. The repairer's mutex guards the state of a copy.

// sourceTimeout is how long a copy waits for a silent source before it starts on the next.
const sourceTimeout = 2 * time.Second

// maxAbortCount is the pair.abortCount from which a source counts as unusable.
const maxAbortCount = 3

// listSources returns the members to pull from, in the order of preference. A voter
// that is being replaced is last, because it may be slow or gone.
func listSources(config *vdisk.SegmentConfig, isSeeding bool) []vdisk.Member {
	var sources []vdisk.Member
	for offset := range uint64(vdisk.ReplicaCount) {
		// The rotation spreads the copies of a node over its peers.
		slot := int((uint64(config.Disk)%vdisk.ReplicaCount + uint64(config.Index) + offset) % vdisk.ReplicaCount)
		if config.GetSharedMask()&(1<<slot) == 0 && (!isSeeding || config.IsSeed(slot)) {
			sources = append(sources, config.Members[slot])
		}
	}
	if config.IsJoint() {
		sources = append(sources, config.Members[config.LearnerSlot])
	}
	return sources
}

func (t *transfer) isStalled(now time.Duration) bool {
	return t.outstandingCount > 0 && now >= t.activityTime+sourceTimeout
}

// isUsable reports whether a transfer of the pair can be expected to finish.
func (p *pair) isUsable(now time.Duration) bool {
	switch {
	case !p.peer.isConnected:
		return now < p.peer.connectDeadline
	case p.transfer != nil:
		return p.failureCount == 0 && !p.transfer.isStalled(now)
	}
	return p.failureCount == 0 && (len(p.peer.running) < maxTransfersPerPeer || !p.peer.running[0].transfer.isStalled(now))
}

// canStartCopy reports whether no preferred source is ahead of the pair.
func (p *pair) canStartCopy(now time.Duration) bool {
	for _, preferred := range p.segment.pairs {
		if preferred == p {
			break
		}
		if !preferred.isCopied && preferred.isUsable(now) {
			return false
		}
	}
	return true
}

func (s *segment) countSources(isSelected func(*pair) bool) (sourceCount int) {
	for _, p := range s.pairs {
		if p.isSource && isSelected(p) {
			sourceCount++
		}
	}
	return sourceCount
}

// lacksSources reports whether the copy is blocked by a cause that another learner might not have.
func (s *segment) lacksSources(now time.Duration) bool {
	return s.countSources(func(p *pair) bool {
		return p.isCopied || !p.isOutOfSpace && p.abortCount < maxAbortCount && (p.peer.isConnected || now < p.peer.connectDeadline)
	}) < vdisk.Quorum
}

// canCopyFromAllVoters reports whether a learner can do without verified sources. Each acknowledged
// write is on two voters, and at most one has lost it. Full voters may be unable to verify each other.
func (s *segment) canCopyFromAllVoters() bool {
	return s.phase == phaseLearning && s.countSources(func(p *pair) bool { return p.peer.isConnected }) == vdisk.ReplicaCount
}

// hasVerifiedCopy reports whether the source counts for a quorum of sources.
func (p *pair) hasVerifiedCopy() bool { return p.isCopied && !p.needsAllVoters }

// isCopiedFromAllVoters is false while a version lacks its data: only verified sources can tell whether that was on a quorum.
func (s *segment) isCopiedFromAllVoters() bool {
	if s.countSources(func(p *pair) bool { return p.isCopied }) < vdisk.ReplicaCount {
		return false
	}
	_, isMissing := s.findMissingExtent()
	return !isMissing
}

func (s *segment) isCopyComplete() bool {
	copiedCount := s.countSources((*pair).hasVerifiedCopy)
	switch {
	case testhook.IsMutated(testhook.VoteBeforeRebuild) || copiedCount > 0 && testhook.IsMutated(testhook.CopyFromOneSource):
		return true
	case s.phase == phaseSeeding:
		return s.countSources(func(p *pair) bool { return !p.isCopied }) == 0 && !s.isRestoringRetiredBlocks()
	case copiedCount < vdisk.Quorum:
		return s.isCopiedFromAllVoters()
	}
	return copiedCount == s.countSources(func(*pair) bool { return true }) || !s.awaitsMissingBlocks()
}

// finishCopy lets a learner report its copy, and any other member vote, once the copy is complete.
func (s *segment) finishCopy() error {
	if len(s.pairs) == 0 || !s.pairs[0].isCurrent() || !s.isCopyComplete() {
		return nil
	}
	if err := errors.Join(s.storeMissingBlocks(), s.coverIncompleteSeeds(), s.node.witness.savePositions()); err != nil {
		return err
	}
	testhook.MarkBranch("replica.rebuilt")
	next := s.metadata
	if next.wasComplete, next.hasLostCommits = true, false; s.phase == phaseLearning {
		next.isCopied = true
	} else {
		next.phase = phaseVoting
		s.lag.markBehind() // It has refused the host's writes so far.
	}
	s.node.config.Logger.Debug("replica is copied", "segment", s.key, "configuration", s.config.Version)
	return s.saveConfig(&s.config, next)
}
