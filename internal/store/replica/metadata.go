package replica

import (
	"fmt"
	"math"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// MetadataFormatVersion is the version of the metadata of nodes and segments.
// Version 2 added the tag key to nodeMetadata. Version 1 is still read.
const MetadataFormatVersion = 2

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
	phaseRebuilding
	// phaseRemoved keeps its data until the controller orders phaseDropped.
	phaseRemoved
	phaseDropped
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
	// lost has the settled versions that a rebuild found only corrupt copies of.
	// They read as corrupt here too, never as an older version.
	lost []blockVersion
}

// blockVersion is one version of one block.
type blockVersion struct {
	block   uint64
	version vdisk.Version
}

// maxDamagedCount bounds the lost and the corrupt blocks that a replica tracks.
const maxDamagedCount = 1024

func codeFormatVersion(c *wire.Coder) uint32 {
	version := uint32(MetadataFormatVersion)
	if wire.CodeUint32(c, &version); version == 0 || version > MetadataFormatVersion {
		c.Fail(fmt.Errorf("metadata has format version %d, expected 1 to %d", version, MetadataFormatVersion))
	}
	return version
}

func (m *metadata) code(c *wire.Coder) {
	codeFormatVersion(c)
	wire.CodeBytes(c, &m.token, vdisk.MaxTokenBytes)
	wire.CodeEnum(c, &m.phase, phaseEnd)
	wire.CodeUint64(c, &m.incarnation)
	wire.CodeUint32(c, &m.joinedVersion)
	m.state.Code(c)
	wire.CodeList(c, &m.lost, maxDamagedCount, func(lost *blockVersion, c *wire.Coder) {
		wire.CodeUint64(c, &lost.block)
		wire.CodeVersion(c, &lost.version)
	})
}

func getTombstoneKey(key engine.SegmentKey) engine.SegmentKey {
	return engine.SegmentKey{Disk: key.Disk, Index: key.Index | tombstoneIndexBit}
}

// saveMetadata replaces the metadata in the engine, then in memory.
func (s *segment) saveMetadata(next metadata) error {
	key, obsoleteKey := s.key, getTombstoneKey(s.key)
	if next.phase == phaseDropped {
		key, obsoleteKey = obsoleteKey, key
	}
	if err := s.noteMutation(s.node.engine.SetMetadata(key, wire.Marshal(next.code))); err != nil {
		return err
	}
	previous := s.metadata
	s.metadata, s.statePosition = next, s.position
	if next.state.Fence > previous.state.Fence {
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
	n.noteSegmentMutation(position)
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
		if n.deletedDisks[key.Disk] {
			n.deleteObsoleteKey(key)
		} else if err := n.loadSegment(key); err != nil {
			return fmt.Errorf("load the metadata of segment %s: %w", key, err)
		}
	}
	for _, s := range n.listSegments() {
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
		n.deleteObsoleteKey(storedKey)
		return nil
	}
	s := &segment{node: n, key: engine.SegmentKey{Disk: storedKey.Disk, Index: storedKey.Index &^ tombstoneIndexBit}}
	if err := wire.Unmarshal(blob, s.code); err != nil {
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
	return nil
}
