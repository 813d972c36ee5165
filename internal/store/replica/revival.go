package replica

import (
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// A deletion may reach only one voter, and restored records may then keep the disk. That node's tombstone stays, so no
// request creates a replica. Only a controller's token in which the node has just rejoined does, and that one copies from both peers.

func codeRevivedTombstone(c *wire.Coder) {
	codeFormatVersion(c)
	wire.CodeBool(c, new(true))
}

// isDiskRevived reports whether the keys of a disk with a tombstone must stay.
func (n *Node) isDiskRevived(disk vdisk.ID) bool {
	return wire.Unmarshal(n.engine.GetMetadata(engine.SegmentKey{Disk: disk, Index: diskTombstoneIndex}), codeRevivedTombstone) == nil
}

// reviveSegment precedes the installation of a controller's token.
func (n *Node) reviveSegment(config *vdisk.SegmentConfig) error {
	n.segmentMutex.Lock()
	defer n.segmentMutex.Unlock()
	key := getConfigKey(config)
	if !n.deletedDisks[key.Disk] || n.segments[key] != nil || !config.HasRejoined(n.findSelf(config)) {
		return nil
	}
	position, err := n.engine.SetMetadata(engine.SegmentKey{Disk: key.Disk, Index: diskTombstoneIndex}, wire.Marshal(codeRevivedTombstone))
	if err == nil {
		n.recordSegmentMutation(position)
		n.segments[key] = &segment{node: n, key: key, metadata: metadata{phase: phaseDropped}}
	}
	return err
}
