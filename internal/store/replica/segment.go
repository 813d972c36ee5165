package replica

import (
	"slices"
	"sync"
	"sync/atomic"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica/eligibility"
	"drainless/internal/store/wire"
)

// segment is this node's replica of one segment.
type segment struct {
	node *Node
	key  engine.SegmentKey
	// authorization caches the latest verified grant.
	authorization atomic.Pointer[authorization]
	// pairs, formerPairs and isWatched are guarded by repairer.mutex.
	pairs, formerPairs []*pair
	isWatched          bool

	mutex sync.Mutex
	metadata
	config      vdisk.SegmentConfig
	watermark   vdisk.Version
	isDeleted   bool
	eligibility eligibility.State
	cuts        cutState
	// answeredPeers has the peers that have shown, before the boot is confirmed, that they have no newer configuration.
	answeredPeers []string
	// isOwnerAwaited is set by a copy that is refused until the owner has checked this boot.
	isOwnerAwaited  bool
	verification    verification
	lag             lagTracker
	uncomparedFence uncomparedFence
	// repairRound rises when the transfers so far stop counting.
	repairRound uint64
	// isCopyBlocked is true while a copy lacks sources or space.
	isCopyBlocked bool
	missing       missingBlocks
	// hasRetiredBlocks is true while the engine has the segment's retired key.
	hasRetiredBlocks bool
	// nextRetiredChunk is the position of restoreRetiredChunk.
	nextRetiredChunk uint32
	// position is that of the latest mutation, and statePosition that of the metadata.
	position, statePosition engine.Position
	// corrupt has every stored version that is lost or has failed verification.
	corrupt map[blockVersion]bool
	search  damageSearch
	// unreachableMembers is the result of findUnreachableMembers.
	unreachableMembers uint32
	hostAbsence        hostAbsence
	hostOutage         hostOutage
	ownerActivity      ownerActivity
	// hasUnreadableChunks follows the engine within a tick of the repairer.
	hasUnreadableChunks bool

	// isChanged is true while the segment is in Node.changedSegments.
	isChanged, isUrgent bool
	// needsProbe asks the repairer for the state of every peer.
	needsProbe bool
	// report becomes durable at reportPosition. Until then durableReport applies.
	report, durableReport Report
	reportPosition        engine.Position
	isReportQueued        bool
	// isTokenRequested adds the token to the next report.
	isTokenRequested bool
	// arrivalSequence serves only the mutation DropVersions.
	arrivalSequence uint64
}

// recordMutation takes the results of a mutation of the engine.
func (s *segment) recordMutation(position engine.Position, err error) error {
	if err == nil {
		s.position = max(s.position, position)
		s.node.recordSegmentMutation(position)
	}
	return err
}

// markChanged schedules a comparison with both peers.
func (s *segment) markChanged(isUrgent bool) {
	s.isUrgent = s.isUrgent || isUrgent
	if !s.isChanged {
		s.isChanged = true
		s.node.changedSegments.add(s)
	}
}

// isMember is false once the node has a new incarnation.
func (s *segment) isMember() bool {
	return s.phase != phaseAbsent && s.phase != phaseRemoved && s.phase != phaseDropped && s.incarnation == s.node.witness.incarnation.Load()
}

// needsCopy reports whether a member has yet to copy the segment under its configuration.
func (s *segment) needsCopy() bool { return s.phase != phaseVoting && !s.isCopied }

func (s *segment) getState() wire.SegmentState {
	state := s.state
	state.Watermark, state.Cuts = s.watermark, s.listCuts()
	return state
}

func (s *segment) getHistoryState() vdisk.RecordedReplica {
	return vdisk.RecordedReplica{
		DiskID: uint64(s.key.Disk), Segment: s.key.Index, ConfigVersion: s.config.Version,
		JoinedVersion: s.joinedVersion, IsVoting: s.phase == phaseVoting, Fence: uint64(s.state.Fence),
	}
}

func (s *segment) recordFence() {
	if recorder := s.node.config.Recorder; recorder != nil {
		state := s.getHistoryState()
		s.node.runWhenDurable(durabilityWaiter{position: s.statePosition, isRecord: true, action: func() { recorder.RecordFence(state) }})
	}
}

// mergeState adopts everything in other that is newer. The seals come first,
// because the watermark must not settle a write that they void.
func (s *segment) mergeState(other *wire.SegmentState) error {
	isSealNewer := other.GetSeal().Epoch > s.state.GetSeal().Epoch
	if isSealNewer {
		if err := s.applySeals(other.Seals); err != nil {
			return err
		}
	}
	// An owner's first fence has no watermark.
	if other.Watermark.Epoch > s.state.Fence && s.phase == phaseVoting {
		s.lag.recordMissedStart(other.Watermark, s.node.config.Now())
		s.markChanged(true)
	}
	next := s.metadata
	state := &next.state
	if isSealNewer {
		state.Seals = s.node.truncateSeals(other.Seals)
	}
	state.Fence = max(state.Fence, other.Fence, state.GetSeal().Epoch)
	state.Grants = mergeGrants(state.Grants, other.Grants, state.Fence)
	if other.LowestGrant != 0 && (state.LowestGrant == 0 || other.LowestGrant < state.LowestGrant) {
		state.LowestGrant = other.LowestGrant
	}
	if state.Fence != s.state.Fence {
		s.recordFenceRise()
	}
	if isSealNewer || state.Fence != s.state.Fence || state.LowestGrant != s.state.LowestGrant || !slices.Equal(state.Grants, s.state.Grants) {
		if err := s.saveMetadata(next); err != nil {
			return err
		}
	}
	// A seal's own watermark settles nothing, since its sender may not know the cuts below it.
	if testhook.IsMutated(testhook.SettleSealWatermark) {
		_ = s.settle(state.GetSeal().Watermark, other.Cuts)
	}
	return s.settle(other.Watermark, other.Cuts)
}

// settle raises the watermark. cuts has every cut of a ready snapshot below it.
func (s *segment) settle(watermark vdisk.Version, cuts []vdisk.Cut) error {
	if !s.watermark.Less(watermark) {
		return nil
	}
	if err := s.adoptCuts(cuts, watermark); err != nil {
		return err
	}
	if err := s.recordMutation(s.node.engine.Settle(s.key, watermark)); err != nil {
		return err
	}
	if len(s.listCuts()) < len(s.cuts.all) {
		s.statePosition = s.position // A reply may now list another cut.
	}
	s.watermark = watermark
	s.markChanged(false)
	return nil
}
