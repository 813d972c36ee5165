package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

var errDiskDeleted = errors.New("the disk was deleted")

// ensureSegment returns the segment of key, in phaseAbsent if it is new.
func (n *Node) ensureSegment(key engine.SegmentKey) (*segment, error) {
	n.segmentMutex.Lock()
	defer n.segmentMutex.Unlock()
	s := n.segments[key]
	if s == nil && n.deletedDisks[key.Disk] {
		return nil, errDiskDeleted
	}
	if s == nil {
		s = &segment{node: n, key: key}
		n.segments[key] = s
	}
	return s, nil
}

func getConfigKey(config *vdisk.SegmentConfig) engine.SegmentKey {
	return engine.SegmentKey{Disk: config.Disk, Index: config.Index}
}

func getRequestKey(request *wire.Message) engine.SegmentKey {
	return engine.SegmentKey{Disk: request.Disk, Index: request.Segment}
}

// hasNode reports whether the configuration names any incarnation of the node.
func hasNode(config *vdisk.SegmentConfig, node string) bool {
	return slices.ContainsFunc(config.ListMembers(), func(member vdisk.Member) bool { return member.Node == node })
}

// findSelf returns the index of this node's incarnation in config.ListMembers, or -1.
func (n *Node) findSelf(config *vdisk.SegmentConfig) int {
	return slices.IndexFunc(config.ListMembers(), func(member vdisk.Member) bool {
		return member.Node == n.config.Name && member.Incarnation == n.witness.incarnation.Load()
	})
}

// verifyRequestConfig checks that a request's token is the configuration that its header names.
func (n *Node) verifyRequestConfig(request *wire.Message) (*vdisk.SegmentConfig, error) {
	config, err := wire.VerifyConfig(n.config.Verifier, request.Context.Config)
	if err == nil && (getConfigKey(&config) != getRequestKey(request) || config.Version != request.ConfigVersion) {
		err = fmt.Errorf("the token has version %d of segment %s, expected version %d of segment %s",
			config.Version, getConfigKey(&config), request.ConfigVersion, getRequestKey(request))
	}
	return &config, err
}

// lockSegment returns the request's segment, locked and under the request's
// configuration, which it installs if necessary. Otherwise it adds the rejection
// and returns nil. s is the result of findSegment.
func (h *handler) lockSegment(request *wire.Message, s *segment) *segment {
	var config *vdisk.SegmentConfig
	var err error
	if s == nil {
		if config, err = h.node.verifyRequestConfig(request); err == nil && !hasNode(config, h.node.config.Name) {
			err = fmt.Errorf("the configuration of segment %s does not name node %q", getConfigKey(config), h.node.config.Name)
		}
		if err == nil {
			s, err = h.node.ensureSegment(getRequestKey(request))
		}
		if err != nil {
			h.denyRequest(request, err)
			return nil
		}
	}
	s.mutex.Lock()
	if !h.checkConfig(request, s, config) {
		s.mutex.Unlock()
		return nil
	}
	return s
}

// checkConfig takes the request's configuration if it is verified already, or nil.
func (h *handler) checkConfig(request *wire.Message, s *segment, config *vdisk.SegmentConfig) bool {
	switch {
	case s.isDeleted:
		h.denyRequest(request, errDiskDeleted)
	case request.ConfigVersion > s.config.Version:
		var err error
		if config == nil {
			config, err = h.node.verifyRequestConfig(request)
		}
		if err != nil {
			h.denyRequest(request, err)
			return false
		}
		if err = s.installConfig(config, request.Context.Config); err == nil {
			return true
		}
		h.deferRequest(request, err)
	case request.ConfigVersion < s.config.Version:
		if h.role == RoleHost && testhook.IsMutated(testhook.DropConfigurationRule) {
			return true
		}
		testhook.MarkBranch("replica.stale-configuration")
		h.addReply(request, wire.StatusStaleConfig, &wire.Body{Config: s.token}, 0)
	case s.token == nil || !bytes.Equal(request.Context.Config, s.token):
		h.denyRequest(request, fmt.Errorf("segment %s has another configuration with version %d", s.key, s.config.Version))
	default:
		return true
	}
	return false
}

// installConfig adopts a configuration from a host or a peer, whose version is higher than the current one.
func (s *segment) installConfig(config *vdisk.SegmentConfig, token []byte) error {
	if s.config.IsAbandonedBy(config) || s.config.RecoveryUnixMs != 0 && s.config.RecoveryUnixMs != config.RecoveryUnixMs {
		// Only the controller knows whether the data of the abandoned one may be discarded.
		return fmt.Errorf("version %d of segment %s is of another recovery than version %d", config.Version, s.key, s.config.Version)
	}
	return s.applyConfig(config, token)
}

// replaceAbandonedConfig also forgets the fence and the grants of the abandoned recovery.
func (s *segment) replaceAbandonedConfig(config *vdisk.SegmentConfig, token []byte) error {
	if err := s.discardData(); err != nil {
		return err
	}
	s.isTokenRequested = true // A dropped replica sends no other report, and its gateway would keep the higher version.
	return s.applyConfig(config, token)
}

func (s *segment) applyConfig(config *vdisk.SegmentConfig, token []byte) error {
	next := s.metadata
	switch index := s.node.findSelf(config); {
	case index < 0:
		if next.phase == phaseVoting {
			next.lastVotingVersion = s.config.Version
		}
		if next.phase != phaseDropped {
			next.phase = phaseRemoved
		}
	case !s.isMember() || config.ListMembers()[index].JoinedVersion != s.joinedVersion:
		var err error
		if next, err = s.prepareJoin(config, index); err != nil {
			return err
		}
	case index == vdisk.LearnerIndex:
	case s.needsCopy():
		next.phase = phaseRebuilding
	default:
		next.phase = phaseVoting
	}
	next.token, next.acceptor = slices.Clone(token), acceptor{}
	next.isCopied = next.phase == phaseLearning && next.wasComplete && testhook.IsMutated(testhook.KeepEarlierCopy)
	return s.saveConfig(config, next)
}

// prepareJoin returns the metadata with which the replica becomes entry index of
// config.ListMembers. The data of an earlier membership in the same generation
// stays, and saves copying.
func (s *segment) prepareJoin(config *vdisk.SegmentConfig, index int) (metadata, error) {
	self := config.ListMembers()[index]
	// A founding member that has no record of the segment never answered for
	// it, so it is only a replica that has missed every write so far.
	isFounding := s.phase == phaseAbsent && self.JoinedVersion <= 1
	// A log that has lost commits has a new incarnation.
	generation := vdisk.GetGeneration(config.Version)
	mayHaveOtherGeneration := vdisk.GetGeneration(s.joinedVersion) != generation || s.hasDeletedGeneration && s.incarnation != self.Incarnation
	hasDeletedGeneration := s.hasDeletedGeneration || mayHaveOtherGeneration && s.phase != phaseAbsent && !config.IsSeed(index)
	var err error
	switch {
	case config.IsSeed(index) && len(s.cuts.all) > 0:
		err = s.setCuts(nil) // The seeds may lack any of their versions.
	case s.phase == phaseAbsent || s.phase == phaseDropped || config.IsSeed(index):
	case mayHaveOtherGeneration && !testhook.IsMutated(testhook.KeepOldGeneration):
		testhook.MarkBranch("replica.generation-discarded")
		err = s.discardData()
	default:
		// The replica's seal has settled or voided these writes, unless the engine lost that record.
		err = s.recordMutation(s.node.engine.Void(s.key, s.watermark, vdisk.Version{Epoch: s.state.GetSeal().Epoch}))
	}
	next := s.metadata
	next.incarnation, next.joinedVersion, next.lastVotingVersion = self.Incarnation, self.JoinedVersion, 0
	next.hasDeletedGeneration = hasDeletedGeneration
	if !testhook.IsMutated(testhook.DropGenerationFence) {
		next.state.Fence = max(next.state.Fence, vdisk.NewEpoch(config.RecoveryGrant, 0))
	}
	hasNoOtherSeed := config.RecoveryGrant != 0 && config.SeedSlots&^(1<<index) == 0
	if config.RecoveryGrant != 0 && err == nil {
		err = s.prepareGeneration(config, index, hasNoOtherSeed)
	}
	switch {
	case index == vdisk.LearnerIndex:
		next.phase = phaseLearning
	case isFounding || hasNoOtherSeed && (!s.hasRetiredBlocks || !config.IsSeed(index)) || testhook.IsMutated(testhook.VoteBeforeRebuild):
		next.phase, next.wasComplete, next.hasLostCommits = phaseVoting, true, false
	case config.RecoveryGrant != 0:
		next.phase = phaseSeeding
	default:
		next.phase = phaseRebuilding
	}
	return next, err
}

// discardData empties the replica. The tombstone covers a crash before the next configuration is saved.
func (s *segment) discardData() error {
	if s.token != nil {
		if err := s.saveConfig(&s.config, metadata{token: s.token, phase: phaseDropped}); err != nil {
			return err
		}
	}
	s.watermark = vdisk.Version{}
	return s.recordMutation(s.node.engine.DeleteSegment(s.key))
}

// saveConfig also restarts the segment's transfers.
func (s *segment) saveConfig(config *vdisk.SegmentConfig, next metadata) error {
	if err := s.saveMetadata(next); err != nil {
		return err
	}
	s.resetUnreachableMembers(config)
	s.renumberHostOutage(config)
	if !s.config.IsJoint() {
		s.ownerActivity.time = s.node.config.Now()
	}
	if s.countLackingBlocks() > 0 {
		s.lag.markBehind() // Until a catch-up under config has counted them again.
	}
	s.config, s.isCopyBlocked, s.missing, s.search.voters = *config, false, missingBlocks{}, nil
	s.cuts.all = s.node.engine.ListCuts(s.key)
	s.applyMembership()
	s.repairRound++
	s.releaseUndecided()
	s.releaseRetiredBlocks()
	if s.phase == phaseDropped {
		s.watermark, s.corrupt, s.lag = vdisk.Version{}, nil, lagTracker{}
	}
	s.markChanged(s.needsCopy() || s.lag.isBehind || !s.isVerified())
	s.queueReport()
	return nil
}

// InstallSegment applies a configuration token from the controller. One that
// does not name the node drops the replica. If the node has a newer or a
// conflicting configuration, the segment's next Report carries it.
func (n *Node) InstallSegment(token []byte) error { return n.installSegment(token, nil) }

// installSegment takes nodepb.InstallSegments.AbandonedRecoveryTimes.
func (n *Node) installSegment(token []byte, abandonedTimes []int64) error {
	return n.applyControllerToken(token, abandonedTimes, func(s *segment) error {
		if hasNode(&s.config, n.config.Name) || s.phase == phaseDropped {
			return nil
		}
		return s.saveConfig(&s.config, metadata{token: s.token, phase: phaseDropped})
	})
}

// applyControllerToken installs token if it is newer. If it is the segment's
// configuration then, it runs command under the segment's mutex. A report follows in any case.
func (n *Node) applyControllerToken(token []byte, abandonedTimes []int64, command func(*segment) error) error {
	config, err := wire.VerifyConfig(n.config.Verifier, token)
	if err != nil {
		return err
	}
	if err := n.reviveSegment(&config); err != nil {
		return fmt.Errorf("revive segment %s: %w", getConfigKey(&config), err)
	}
	s, err := n.ensureSegment(getConfigKey(&config))
	if err != nil {
		n.deletionReports.add(&nodepb.SegmentReport{DiskId: uint64(config.Disk), Index: config.Index, IsDiskDeleted: true})
		return nil //nolint:nilerr // The token was overtaken by the deletion of its disk, or is from outdated records.
	}
	defer n.commitSegments()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDeleted {
		return nil
	}
	if s.phase == phaseAbsent {
		s.lag.markBehind()
	}
	if s.config.IsAbandonedBy(&config) || slices.Contains(abandonedTimes, s.config.RecoveryUnixMs) {
		err = s.replaceAbandonedConfig(&config, token)
	} else if config.Supersedes(&s.config) || testhook.IsMutated(testhook.AcceptStaleDrop) && !hasNode(&config, n.config.Name) {
		err = s.applyConfig(&config, token)
	}
	switch {
	case err != nil:
	case bytes.Equal(token, s.token):
		err = command(s)
	default:
		s.isTokenRequested = true
	}
	if err != nil {
		return fmt.Errorf("apply version %d of segment %s: %w", config.Version, s.key, err)
	}
	s.queueReport()
	return nil
}

// DeleteDisk drops the replicas of a disk and refuses its requests from then on.
func (n *Node) DeleteDisk(disk vdisk.ID) error {
	defer n.commitSegments()
	n.segmentMutex.Lock()
	defer n.segmentMutex.Unlock()
	if n.deletedDisks[disk] && !n.isDiskRevived(disk) {
		return nil
	}
	tombstone := wire.Marshal(func(c *wire.Coder) { codeFormatVersion(c) })
	position, err := n.engine.SetMetadata(engine.SegmentKey{Disk: disk, Index: diskTombstoneIndex}, tombstone)
	if err != nil {
		return fmt.Errorf("delete disk %s: %w", disk, err)
	}
	n.recordSegmentMutation(position)
	n.deletedDisks[disk] = true
	for index := range uint32(vdisk.MaxSegmentCount) {
		if s := n.segments[engine.SegmentKey{Disk: disk, Index: index}]; s != nil {
			delete(n.segments, s.key)
			s.mutex.Lock()
			s.isDeleted, s.phase = true, phaseAbsent
			s.markChanged(false)
			n.deleteObsoleteKey(s.key)
			n.deleteObsoleteKey(getTombstoneKey(s.key))
			for _, key := range listSalvageKeys(s.key) {
				n.deleteObsoleteKey(key)
			}
			s.mutex.Unlock()
		}
	}
	return nil
}
