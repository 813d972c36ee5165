package replica

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

var errDiskDeleted = errors.New("the disk was deleted")

// ensureSegment returns the segment of key, in phaseAbsent if it is new.
func (n *Node) ensureSegment(key engine.SegmentKey) (*segment, error) {
	n.segmentMutex.Lock()
	defer n.segmentMutex.Unlock()
	if n.deletedDisks[key.Disk] {
		return nil, errDiskDeleted
	}
	s := n.segments[key]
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

// findMember returns nil if the configuration does not name the node.
func findMember(config *vdisk.SegmentConfig, node string) *vdisk.Member {
	for slot := range config.Members {
		if config.Members[slot].Node == node {
			return &config.Members[slot]
		}
	}
	return nil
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
		if config, err = h.node.verifyRequestConfig(request); err == nil && findMember(config, h.node.config.Name) == nil {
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
		if s.installConfig(config, request.Context.Config) == nil {
			return true
		}
		h.addReply(request, wire.StatusUnavailable, nil, 0)
	case request.ConfigVersion < s.config.Version:
		if h.role == RoleHost && testhook.IsMutated(testhook.DropConfigurationRule) {
			return true
		}
		testhook.MarkBranch("replica.stale-configuration")
		h.addReply(request, wire.StatusStaleConfig, &wire.Body{Config: s.token}, 0)
	case s.phase == phaseAbsent || !bytes.Equal(request.Context.Config, s.token):
		h.denyRequest(request, fmt.Errorf("segment %s has another configuration with version %d", s.key, s.config.Version))
	default:
		return true
	}
	return false
}

// installConfig adopts a configuration whose version is higher than the current one.
func (s *segment) installConfig(config *vdisk.SegmentConfig, token []byte) error {
	next := s.metadata
	next.token = slices.Clone(token)
	switch self := findMember(config, s.node.config.Name); {
	case self == nil || self.Incarnation != s.node.witness.incarnation.Load():
		if s.phase == phaseVoting && s.isMember() {
			previous := s.config
			s.lastVotingConfig = &previous
		}
		if next.phase != phaseDropped {
			next.phase = phaseRemoved
		}
	case s.isMember() && self.JoinedVersion == s.joinedVersion:
	default:
		// A founding member that has no record of the segment never answered for
		// it, so it is only a replica that has missed every write so far.
		isFounding := s.phase == phaseAbsent && self.JoinedVersion <= 1
		next.phase, next.incarnation, next.joinedVersion = phaseRebuilding, self.Incarnation, self.JoinedVersion
		if isFounding || testhook.IsMutated(testhook.VoteBeforeRebuild) {
			next.phase = phaseVoting
		}
		if err := s.discardUnsettled(); err != nil {
			return err
		}
	}
	return s.saveConfig(config, next)
}

// discardUnsettled prepares the data of an earlier membership for a rebuild.
// Settled versions stay valid and save copying. Unsettled ones may be void under
// a seal that the members have since forgotten.
func (s *segment) discardUnsettled() error {
	if s.phase == phaseAbsent || s.phase == phaseDropped {
		return nil
	}
	return s.noteMutation(s.node.engine.Void(s.key, s.watermark, vdisk.Version{Epoch: math.MaxUint64}))
}

func (s *segment) saveConfig(config *vdisk.SegmentConfig, next metadata) error {
	if err := s.saveMetadata(next); err != nil {
		return err
	}
	s.config = *config
	s.markChanged(next.phase == phaseRebuilding)
	s.updateReport(nil)
	return nil
}

// InstallSegment applies a configuration token from the controller. One that
// does not name the node drops the replica. If the node has a newer or a
// conflicting configuration, the segment's next Report carries it.
func (n *Node) InstallSegment(token []byte) error {
	config, err := wire.VerifyConfig(n.config.Verifier, token)
	if err != nil {
		return err
	}
	s, err := n.ensureSegment(getConfigKey(&config))
	if err != nil {
		return nil //nolint:nilerr // The token was overtaken by the deletion of its disk.
	}
	defer n.commitSegments()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.isDeleted:
	case config.Version <= s.config.Version && !bytes.Equal(token, s.token):
		s.updateReport(s.token)
	case findMember(&config, n.config.Name) == nil:
		if s.phase != phaseDropped || config.Version > s.config.Version {
			if err = s.saveConfig(&config, metadata{token: slices.Clone(token), phase: phaseDropped}); err == nil {
				s.watermark, s.corrupt = vdisk.Version{}, nil
			}
		}
	case config.Version > s.config.Version:
		err = s.installConfig(&config, token)
	default:
		s.updateReport(nil)
	}
	if err != nil {
		return fmt.Errorf("install version %d of segment %s: %w", config.Version, s.key, err)
	}
	return nil
}

// DeleteDisk drops the replicas of a disk and refuses its requests from then on.
func (n *Node) DeleteDisk(disk vdisk.ID) error {
	defer n.commitSegments()
	n.segmentMutex.Lock()
	defer n.segmentMutex.Unlock()
	if n.deletedDisks[disk] {
		return nil
	}
	tombstone := wire.Marshal(func(c *wire.Coder) { codeFormatVersion(c) })
	position, err := n.engine.SetMetadata(engine.SegmentKey{Disk: disk, Index: diskTombstoneIndex}, tombstone)
	if err != nil {
		return fmt.Errorf("delete disk %s: %w", disk, err)
	}
	n.noteSegmentMutation(position)
	n.deletedDisks[disk] = true
	for index := range uint32(vdisk.MaxSegmentCount) {
		if s := n.segments[engine.SegmentKey{Disk: disk, Index: index}]; s != nil {
			delete(n.segments, s.key)
			s.mutex.Lock()
			s.isDeleted, s.phase = true, phaseAbsent
			s.markChanged(false)
			n.deleteObsoleteKey(s.key)
			n.deleteObsoleteKey(getTombstoneKey(s.key))
			s.mutex.Unlock()
		}
	}
	return nil
}
