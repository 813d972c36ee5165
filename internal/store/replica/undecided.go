package replica

import (
	"fmt"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
)

// The writes that discardUndecided drops stay in the engine, unsettled and under a key of
// their own, until the copy ends. A source that lists one as corrupt proves that no seal voids it.
const undecidedIndexBit = 1 << 30

func getUndecidedKey(key engine.SegmentKey) engine.SegmentKey {
	return engine.SegmentKey{Disk: key.Disk, Index: key.Index | undecidedIndexBit}
}

// readExactVersion reads one version of one block into data. Its State is BlockZero if key lacks that version.
func (n *Node) readExactVersion(key engine.SegmentKey, stored blockVersion, data []byte) engine.Block {
	var blocks [1]engine.Block
	n.engine.BeginRead(key, engine.NewVersionView(stored.version), stored.block, blocks[:], data).Finish()
	return blocks[0]
}

func newBlockWrite(stored blockVersion, data []byte, checksum uint32) engine.Write {
	return engine.Write{Version: stored.version, FirstBlock: stored.block, BlockCount: 1, Data: data, Checksums: []uint32{checksum}}
}

// loadBlockWrite returns a write without Data if key has no intact copy of the version, and an error if it may have one.
func (n *Node) loadBlockWrite(key engine.SegmentKey, stored blockVersion) (engine.Write, error) {
	if n.readExactVersion(key, stored, nil).State != engine.BlockData {
		return engine.Write{}, nil
	}
	data := make([]byte, vdisk.BlockBytes)
	switch block := n.readExactVersion(key, stored, data); {
	case block.State == engine.BlockData:
		return newBlockWrite(stored, data, block.Checksum), nil
	case hasReadError(block):
		return engine.Write{}, fmt.Errorf("cannot read version %s of block %d of segment %s", stored.version, stored.block, key)
	}
	return engine.Write{}, nil
}

// retainUndecided copies the intact blocks of extents to the segment's undecided key.
func (s *segment) retainUndecided(extents []engine.Extent) error {
	for _, extent := range extents {
		for offset := uint64(0); !extent.IsZero && offset < uint64(extent.BlockCount); offset++ {
			write, err := s.node.loadBlockWrite(s.key, blockVersion{block: extent.FirstBlock + offset, version: extent.Version})
			if write.Purpose = engine.PurposeRecovery; write.Data != nil {
				err = s.recordMutation(s.node.engine.Write(getUndecidedKey(s.key), write))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// releaseUndecided deletes the retained writes once the copy has ended or the replica is dropped.
func (s *segment) releaseUndecided() {
	if key := getUndecidedKey(s.key); (!s.needsCopy() || s.phase == phaseDropped) && s.node.engine.GetUnsettledCount(key) > 0 {
		s.node.deleteObsoleteKey(key)
	}
}

// checkUndecidedKey finishes a releaseUndecided that a crash interrupted. The key sorts after that of its segment.
func (n *Node) checkUndecidedKey(key engine.SegmentKey) {
	if s := n.segments[engine.SegmentKey{Disk: key.Disk, Index: key.Index &^ undecidedIndexBit}]; s != nil {
		s.releaseUndecided()
	} else {
		n.deleteObsoleteKey(key)
	}
}
