package client

import (
	"drainless/internal/platform/buffer"
	"drainless/internal/store/wire"
)

// startWrite gives op the next version and takes over the reference to data,
// which is nil for a zero range.
func (s *session) startWrite(op *operation, data *buffer.Buffer) {
	op.kind, op.copies[0].data = wire.KindWrite, data
	if data == nil {
		op.kind = wire.KindZero
	}
	state := &s.segments[op.segment.index]
	state.lastSequence++
	op.sequence = state.lastSequence
	if op.kind == wire.KindWrite {
		state.withholdNewWrite(op)
	}
	state.unfinishedWrites.pushBack(&op.order)
	sendOperation(op)
}

// addChecksums completes a write message. It runs without the attachment's
// mutex, so the size of a write cannot delay Stop.
func addChecksums(message *wire.Message) {
	message.Blocks = wire.NewBlockTable(int(message.BlockCount))
	for index := range message.Blocks.Len() {
		message.Blocks.Set(index, wire.Block{Checksum: wire.ComputeChecksum(wire.GetBlockBytes(message.Data.Bytes, index))})
	}
}

// handleWriteReply takes a member's acceptance of op, which is nil if it has finished.
func (s *session) handleWriteReply(seg *segment, slot int, op *operation) {
	wasRefused := op != nil && op.refused.has(slot)
	if op != nil {
		op.withheld &^= 1 << slot
		op.deferred &^= 1 << slot
		if op.answered.add(slot); seg.isQuorum(op.answered) {
			s.finishOperation(op, nil, nil)
			s.advanceWatermark(&s.segments[seg.index])
		}
	}
	s.releaseEarnedWrites(seg, slot, wasRefused)
}
