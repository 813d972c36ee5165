package replica

import (
	"fmt"
	"math"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// MetadataFormatVersion is the version of the metadata of nodes and segments.
// Version 3 added learners and the acceptor, and moved lost blocks into the engine.
// Version 4 added the tags of the peers' positions. Version 5 added lastVotingVersion, checkedPosition and hasLostCommits.
const (
	MetadataFormatVersion    = 5
	lastVotingFormatVersion  = 5
	peerTagFormatVersion     = 4
	minMetadataFormatVersion = 2
)

// A tombstone keeps a late request from creating a founding member again, empty.
// It has its own engine key, because deleting a segment deletes its metadata.
const (
	tombstoneIndexBit  = 1 << 31
	diskTombstoneIndex = math.MaxUint32
)

// phase is the part that a replica has in its segment.
type phase uint8

const (
	// phaseAbsent is a replica that has no configuration yet, or whose disk was deleted.
	phaseAbsent phase = iota
	phaseVoting
	// phaseRebuilding is a voter without its data. It answers no host until it has copied from both peers.
	phaseRebuilding
	// phaseRemoved keeps its data until the controller orders phaseDropped.
	phaseRemoved
	phaseDropped
	// phaseLearning is the learner of a joint configuration.
	phaseLearning
	// phaseSeeding is phaseRebuilding in the first version of a generation, with the seeds as sources.
	phaseSeeding
	phaseEnd
)

// metadata is the durable state of a replica. Its slices are immutable.
type metadata struct {
	token []byte
	phase phase
	// incarnation and joinedVersion name the member that phase refers to.
	incarnation   uint64
	joinedVersion uint32
	// state has a zero Watermark: the engine stores the watermark.
	state wire.SegmentState
	// isCopied is true once a learner has copied under token.
	isCopied bool
	// wasComplete is true if the replica has voted or finished a copy since it was last empty.
	wasComplete bool
	// hasLostCommits is true if the log has lost commits since then.
	hasLostCommits bool
	// hasDeletedGeneration is true if the log may have had data of an older generation
	// under this key. Losing the commit of its deletion brings that data back.
	hasDeletedGeneration bool
	acceptor             acceptor
	// lastVotingVersion is zero unless the replica went from phaseVoting to phaseRemoved. It is the version before that.
	lastVotingVersion uint32
	// checkedPosition is an exact position that the node was found to have, from a boot that its history may forget.
	checkedPosition wire.Position
}

// blockVersion is one version of one block.
type blockVersion struct {
	block   uint64
	version vdisk.Version
}

// maxLostBlockCount bounds the lost blocks in metadata of version 2.
const maxLostBlockCount = 1 << 16

func codeFormatVersion(c *wire.Coder) uint32 {
	version := uint32(MetadataFormatVersion)
	if wire.CodeUint32(c, &version); version < minMetadataFormatVersion || version > MetadataFormatVersion {
		c.Fail(fmt.Errorf("metadata has format version %d, expected %d to %d", version, minMetadataFormatVersion, MetadataFormatVersion))
	}
	return version
}

// serializeFields returns the lost blocks of version 2.
func (m *metadata) serializeFields(c *wire.Coder) (lostBlocks []blockVersion) {
	version := codeFormatVersion(c)
	wire.CodeBytes(c, &m.token, vdisk.MaxTokenBytes)
	wire.CodeEnum(c, &m.phase, phaseEnd)
	wire.CodeUint64(c, &m.incarnation)
	wire.CodeUint32(c, &m.joinedVersion)
	m.state.SerializeFields(c)
	if version == minMetadataFormatVersion {
		m.wasComplete = m.phase == phaseVoting || m.phase == phaseRemoved && m.joinedVersion != 0
		wire.CodeList(c, &lostBlocks, maxLostBlockCount, func(lost *blockVersion, c *wire.Coder) {
			wire.CodeUint64(c, &lost.block)
			wire.CodeVersion(c, &lost.version)
		})
		return lostBlocks
	}
	wire.CodeBool(c, &m.isCopied)
	wire.CodeBool(c, &m.wasComplete)
	wire.CodeBool(c, &m.hasDeletedGeneration)
	m.acceptor.serializeFields(c)
	if version >= lastVotingFormatVersion {
		wire.CodeUint32(c, &m.lastVotingVersion)
		wire.CodeUint64(c, &m.checkedPosition.Incarnation)
		wire.CodeUint64(c, &m.checkedPosition.Boot)
		wire.CodeUint64(c, &m.checkedPosition.Log)
		wire.CodeBool(c, &m.hasLostCommits)
	}
	return nil
}

func getTombstoneKey(key engine.SegmentKey) engine.SegmentKey {
	return engine.SegmentKey{Disk: key.Disk, Index: key.Index | tombstoneIndexBit}
}

// saveMetadata replaces the metadata in the engine, then in memory.
func (s *segment) saveMetadata(next metadata) error {
	key, obsoleteKey := s.key, getTombstoneKey(s.key)
	if next.phase == phaseDropped {
		key, obsoleteKey = obsoleteKey, key
	} else if s.phase == phaseDropped {
		// The blocks remain if their deletion failed after the drop.
		if err := s.recordMutation(s.node.engine.DeleteSegment(key)); err != nil {
			return err
		}
	}
	if err := s.recordMutation(s.node.engine.SetMetadata(key, wire.Marshal(func(c *wire.Coder) { next.serializeFields(c) }))); err != nil {
		return err
	}
	previous := s.metadata
	s.metadata, s.statePosition = next, s.position
	if next.state.Fence > previous.state.Fence {
		s.node.fenceCount.Add(1)
		s.recordFence()
	} else if next.state.Fence != 0 && next.incarnation != previous.incarnation {
		// A new incarnation inherits the fence with the data, so its copy may raise none.
		s.recordFence()
	}
	s.markChanged(false)
	if next.phase == phaseDropped || previous.phase == phaseDropped {
		s.node.deleteObsoleteKey(obsoleteKey)
	}
	return nil
}

// deleteObsoleteKey frees what a tombstone or newer metadata has replaced. After
// a failure, the next boot does it.
func (n *Node) deleteObsoleteKey(key engine.SegmentKey) {
	position, err := n.engine.DeleteSegment(key)
	if err != nil {
		n.config.Logger.Warn("cannot delete an obsolete replica", "segment", key, "error", err)
	}
	n.recordSegmentMutation(position)
}

// loadSegments also finishes the deletions that a crash interrupted.
func (n *Node) loadSegments() error {
	keys := n.engine.ListSegments()
	for _, key := range keys {
		if key.Index == diskTombstoneIndex {
			n.deletedDisks[key.Disk] = true
		}
	}
	for _, key := range keys {
		if key.Index == diskTombstoneIndex {
			continue
		}
		if n.deletedDisks[key.Disk] && !n.isDiskRevived(key.Disk) {
			n.deleteObsoleteKey(key)
		} else if key.Index == manifestIndex {
			n.checkManifestKey(key)
		} else if key.Index&undecidedIndexBit != 0 {
			n.checkUndecidedKey(key)
		} else if key.Index&engine.RetiredIndexBit != 0 {
			n.loadRetiredKey(key)
		} else if err := n.loadSegment(key); err != nil {
			return fmt.Errorf("load the metadata of segment %s: %w", key, err)
		}
	}
	for _, s := range n.listSegments() {
		if recorder, isSupported := n.config.Recorder.(RecoveryRecorder); isSupported && s.isMember() {
			recorder.RecordRecovery(s.getHistoryState())
		}
		if n.engine.GetDamage().LostCommitCount > 0 && s.wasComplete && !s.hasLostCommits {
			s.hasLostCommits = true
			_ = s.saveMetadata(s.metadata) // Without space, the next change of the metadata saves it.
		}
		s.cuts.all = n.engine.ListCuts(s.key)
		s.applyMembership()
		s.loadLostVersions()
		s.lag.markBehind()
		s.durableReport = s.buildReport()
		s.report = s.durableReport
		s.markChanged(true)
	}
	return nil
}

// loadSegment relies on a segment's key sorting before that of its tombstone.
func (n *Node) loadSegment(storedKey engine.SegmentKey) error {
	blob := n.engine.GetMetadata(storedKey)
	if len(blob) == 0 {
		// The engine has lost the record of the metadata. The blocks can still seed a copy.
		n.segments[storedKey] = &segment{node: n, key: storedKey, metadata: metadata{phase: phaseRemoved}, watermark: n.engine.GetWatermark(storedKey)}
		return nil
	}
	var lostBlocks []blockVersion
	s := &segment{node: n, key: engine.SegmentKey{Disk: storedKey.Disk, Index: storedKey.Index &^ tombstoneIndexBit}}
	if err := wire.Unmarshal(blob, func(c *wire.Coder) { lostBlocks = s.serializeFields(c) }); err != nil {
		return err
	}
	// The signature was verified before the token was stored.
	config, err := wire.VerifyConfig(func(_, _ []byte) bool { return true }, s.token)
	if err != nil {
		return err
	}
	s.config, s.watermark = config, n.engine.GetWatermark(storedKey)
	if live := n.segments[s.key]; live != nil {
		if live.config.Version > config.Version {
			n.deleteObsoleteKey(storedKey)
			return nil
		}
		n.deleteObsoleteKey(s.key)
	}
	n.segments[s.key] = s
	for _, lost := range lostBlocks {
		if err := s.storeLost(engine.Extent{Version: lost.version, FirstBlock: lost.block, BlockCount: 1}, true); err != nil {
			return err
		}
	}
	return nil
}
