package client

import (
	"encoding/binary"
	"slices"

	"drainless/internal/store/wire"
	"drainless/internal/testhook"
	"drainless/internal/vdisk"
)

// After a handoff, a replayed write first asks the members for the versions of
// its blocks. If two have the version that the source gave it, it is durable, and
// the first watermark of the new epoch settles it. Otherwise it is sent as usual.
// The version identifies the write, so a buffer that the guest changed in flight
// does not matter. See journal/replay-or-ask.md.

const carriedWriteBytes = 24

// carriedKey is the range of a write in its segment.
type carriedKey struct {
	segmentIndex, blockCount uint32
	firstBlock               uint64
}

// carriedWrites are the unfinished writes of the previous owner's last session.
type carriedWrites struct {
	versions map[carriedKey]vdisk.Version
	// replayed has, per segment, the ranges that this session has written so far.
	replayed [vdisk.MaxSegmentCount][]wire.Range
}

// appendUnfinishedWrites encodes the writes of a stopped session, which may be nil.
func (s *session) appendUnfinishedWrites(output []byte) []byte {
	if s == nil || s.unsealedCount > 0 {
		return output
	}
	for _, op := range s.operations.all {
		if op.isActive && !op.isFinished && op.kind == wire.KindWrite && op.request != nil {
			output = binary.LittleEndian.AppendUint32(output, uint32(op.segment.index))
			output = binary.LittleEndian.AppendUint32(output, op.blockCount)
			output = binary.LittleEndian.AppendUint64(output, op.firstBlock)
			output = binary.LittleEndian.AppendUint64(output, op.sequence)
		}
	}
	return output
}

// parseCarriedWrites keeps the oldest write of each range, since only the first
// replay of a range may ask.
func parseCarriedWrites(encoded []byte, epoch vdisk.Epoch) *carriedWrites {
	carried := &carriedWrites{versions: map[carriedKey]vdisk.Version{}}
	for ; len(encoded) >= carriedWriteBytes; encoded = encoded[carriedWriteBytes:] {
		key := carriedKey{binary.LittleEndian.Uint32(encoded), binary.LittleEndian.Uint32(encoded[4:]), binary.LittleEndian.Uint64(encoded[8:])}
		version := vdisk.Version{Epoch: epoch, Sequence: binary.LittleEndian.Uint64(encoded[16:])}
		if known, isKnown := carried.versions[key]; !isKnown || version.Less(known) {
			carried.versions[key] = version
		}
	}
	return carried
}

// findAskedVersion returns the zero Version if op must be sent. A write that
// overlaps an earlier replay must, because that replay may take a higher version.
func (s *session) findAskedVersion(op *operation) vdisk.Version {
	if s.carried == nil || s.isReplayEnded {
		return vdisk.Version{}
	}
	blocks, replayed := wire.Range{FirstBlock: op.firstBlock, BlockCount: uint64(op.blockCount)}, &s.carried.replayed[op.segment.index]
	hasOverlap := slices.ContainsFunc(*replayed, func(other wire.Range) bool {
		return other.FirstBlock < blocks.GetEnd() && blocks.FirstBlock < other.GetEnd()
	})
	if *replayed = append(*replayed, blocks); hasOverlap || op.kind != wire.KindWrite {
		return vdisk.Version{}
	}
	return s.carried.versions[carriedKey{uint32(op.segment.index), op.blockCount, op.firstBlock}]
}

func (op *operation) isAsking() bool { return op.askedVersion != vdisk.Version{} }

// getRequestKind returns the kind of the operation's messages.
func (op *operation) getRequestKind() wire.Kind {
	if op.isAsking() {
		return wire.KindRead
	}
	return op.kind
}

// handleAskReply sends the write at the first member that lacks it. A quorum
// never mixes the two versions, because their bytes may differ.
func (s *session) handleAskReply(op *operation, slot int, reply *wire.Message) {
	hasLanded := reply.Blocks.Len() == int(op.blockCount)
	for index := 0; hasLanded && index < reply.Blocks.Len(); index++ {
		block := reply.Blocks.Get(index)
		hasLanded = block.Version == op.askedVersion && block.State == wire.BlockData
	}
	if hasLanded {
		testhook.MarkBranch("client.carried-write-found")
		s.handleWriteReply(op, slot)
		return
	}
	testhook.MarkBranch("client.carried-write-missing")
	op.askedVersion, op.answered, op.deferred = vdisk.Version{}, 0, 0
	sendOperation(op)
}
