package replica

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// errSealMissing reports a seal that inherits one which this replica never got.
var errSealMissing = errors.New("an inherited seal is missing")

// segment is this node's replica of one segment.
type segment struct {
	node *Node
	key  engine.SegmentKey
	// authorization caches the latest verified grant.
	authorization atomic.Pointer[authorization]
	// pairs is guarded by repairer.mutex.
	pairs []*pair

	mutex sync.Mutex
	metadata
	config    vdisk.SegmentConfig
	watermark vdisk.Version
	isDeleted bool
	// isConfirmed caches that the witnesses have confirmed this boot.
	isConfirmed bool
	// lastVotingConfig is set when a voting member is replaced. It is not durable,
	// because hosts and peers do not check a replaced member for a rollback.
	lastVotingConfig *vdisk.SegmentConfig
	// position is that of the latest mutation, and statePosition that of the metadata.
	position, statePosition engine.Position
	// corrupt has the stored versions that failed verification.
	corrupt []blockVersion

	// isChanged is true while the segment is in Node.changedSegments.
	isChanged, isUrgent bool
	// report becomes durable at reportPosition. Until then durableReport applies.
	report, durableReport Report
	reportPosition        engine.Position
	isReportQueued        bool
	// arrivalSequence serves only the mutation DropVersions.
	arrivalSequence uint64
}

// noteMutation takes the results of a mutation of the engine.
func (s *segment) noteMutation(position engine.Position, err error) error {
	if err == nil {
		s.position = max(s.position, position)
		s.node.noteSegmentMutation(position)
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
	return (s.phase == phaseVoting || s.phase == phaseRebuilding) && s.incarnation == s.node.witness.incarnation.Load()
}

func (s *segment) canVote() bool {
	if s.phase != phaseVoting || !s.isMember() {
		return false
	}
	s.isConfirmed = s.isConfirmed || s.node.witness.isBootConfirmed(&s.config)
	return s.isConfirmed
}

// canServeSuccessor reports whether this replica is the configuration's retired
// member, has everything that it acknowledged, and was replaced by requester.
func (s *segment) canServeSuccessor(requester *vdisk.Member) bool {
	if s.phase != phaseRemoved || s.lastVotingConfig == nil || !isSuccessor(&s.config, requester.JoinedVersion) {
		return false
	}
	retired, voter := &s.config.Retired, findMember(s.lastVotingConfig, s.node.config.Name)
	return retired.Node == voter.Node && retired.JoinedVersion == voter.JoinedVersion && retired.JoinedVersion == s.joinedVersion &&
		retired.Incarnation == voter.Incarnation && retired.Incarnation == s.node.witness.incarnation.Load() &&
		s.node.witness.isBootConfirmed(s.lastVotingConfig)
}

// isSuccessor reports whether the member that joined in joinedVersion replaced config.Retired.
func isSuccessor(config *vdisk.SegmentConfig, joinedVersion uint32) bool {
	return config.RetiredVersion != 0 && config.RetiredVersion == joinedVersion
}

func (s *segment) getState() wire.SegmentState {
	state := s.state
	state.Watermark = s.watermark
	return state
}

func (s *segment) getHistoryState() vdisk.RecordedReplica {
	return vdisk.RecordedReplica{
		DiskID: uint64(s.key.Disk), Segment: s.key.Index, ConfigVersion: s.config.Version,
		JoinedVersion: s.joinedVersion, IsVoting: s.phase == phaseVoting, Fence: uint64(s.state.Fence),
	}
}

func (s *segment) recordFence() {
	s.node.fenceCount.Add(1)
	if recorder := s.node.config.Recorder; recorder != nil {
		state := s.getHistoryState()
		s.node.runWhenDurable(durabilityWaiter{position: s.statePosition, isRecord: true, action: func() { recorder.RecordFence(state) }})
	}
}

// mergeState adopts everything in other that is newer. The seals come first,
// because the watermark must not settle a write that they void.
func (s *segment) mergeState(other *wire.SegmentState) error {
	next := s.metadata
	state := &next.state
	isSealNewer := other.GetSeal().Epoch > state.GetSeal().Epoch
	if isSealNewer {
		for _, seal := range other.Seals {
			if err := s.voidWrites(seal); err != nil {
				return err
			}
		}
		state.Seals = other.Seals
	}
	state.Fence = max(state.Fence, other.Fence, state.GetSeal().Epoch)
	state.Grants = mergeGrants(state.Grants, other.Grants, state.Fence)
	if other.LowestGrant != 0 && (state.LowestGrant == 0 || other.LowestGrant < state.LowestGrant) {
		state.LowestGrant = other.LowestGrant
	}
	if isSealNewer || state.Fence != s.state.Fence || state.LowestGrant != s.state.LowestGrant || !slices.Equal(state.Grants, s.state.Grants) {
		if err := s.saveMetadata(next); err != nil {
			return err
		}
	}
	if err := s.settle(state.GetSeal().Watermark); err != nil {
		return err
	}
	return s.settle(other.Watermark)
}

func (s *segment) voidWrites(seal wire.Seal) error {
	if testhook.IsMutated(testhook.DropSeal) || slices.Contains(s.state.Seals, seal) {
		return nil
	}
	return s.noteMutation(s.node.engine.Void(s.key, seal.Watermark, vdisk.Version{Epoch: seal.Epoch}))
}

// extendSeals returns the chain that ends in a host's newer seal, from the known
// seals. If they lack the one that it inherits, a peer must supply the chain.
func (s *segment) extendSeals(known []wire.Seal, seal wire.Seal) ([]wire.Seal, error) {
	if index := slices.Index(known, seal); index >= 0 {
		return known[:index+1], nil
	}
	keptCount := 1 + slices.IndexFunc(known, func(earlier wire.Seal) bool { return earlier.Epoch == seal.Previous })
	if (keptCount == 0 && seal.Previous != 0) || keptCount == wire.MaxSealCount {
		testhook.MarkBranch("replica.seal-missing")
		s.markChanged(true)
		return nil, errSealMissing
	}
	return append(slices.Clone(known[:keptCount]), seal), nil
}

func (s *segment) settle(watermark vdisk.Version) error {
	if !s.watermark.Less(watermark) {
		return nil
	}
	if err := s.noteMutation(s.node.engine.Settle(s.key, watermark)); err != nil {
		return err
	}
	s.watermark = watermark
	s.markChanged(false)
	return nil
}

// noteCorrupt schedules the repair of a stored version.
func (s *segment) noteCorrupt(damaged blockVersion) {
	if len(s.corrupt) < maxDamagedCount && !slices.Contains(s.corrupt, damaged) {
		s.node.config.Logger.Warn("block is corrupt", "segment", s.key, "block", damaged.block, "version", damaged.version)
		s.node.corruptBlockCount.Add(1)
		s.corrupt = append(s.corrupt, damaged)
		s.markChanged(true)
	}
}
