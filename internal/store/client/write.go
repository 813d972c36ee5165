package client

import (
	"time"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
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

func (s *session) handleWriteReply(op *operation, slot int) {
	if op.answered.add(slot); op.answered.isQuorum() {
		state := &s.segments[op.segment.index]
		s.finishOperation(op, nil, nil)
		s.advanceWatermark(state)
	}
}

// advanceWatermark raises the watermark to just below the oldest unfinished
// write. Any watermark of this epoch also settles the earlier epochs, so there
// is none until their writes are superseded by a replay or void by a seal.
func (s *session) advanceWatermark(state *segmentSession) {
	watermark := vdisk.Version{Epoch: s.epoch, Sequence: state.lastSequence}
	if oldest := state.unfinishedWrites.getFront(); oldest != nil {
		watermark.Sequence = oldest.operation.sequence - 1
	}
	if !s.isReplayEnded || state.recovery != nil || watermark.Sequence < state.replaySequence || watermark == state.watermark {
		return
	}
	state.watermark, state.watermarkSent = watermark, 0
	s.attachment.armDeadline(&s.watermarkDeadline, watermarkDelay)
}

// sendIdleWatermarks sends the watermarks that no request has carried.
func (s *session) sendIdleWatermarks(now time.Duration) {
	a := s.attachment
	if now < s.watermarkDeadline {
		a.client.scheduleTick(s.watermarkDeadline)
		return
	}
	s.watermarkDeadline = noDeadline
	for index := range s.segments {
		state := &s.segments[index]
		for slot := range vdisk.ReplicaCount {
			if state.watermark.Epoch != 0 && !state.watermarkSent.has(slot) {
				a.queueControl(&a.segments[index], slot, wire.KindFence)
			}
		}
	}
}
