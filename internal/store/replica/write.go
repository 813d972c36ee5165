package replica

import (
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// writeBatch is the reusable memory of storeWrites. writes[i] is requests[i].
type writeBatch struct {
	requests  []*wire.Message
	writes    []engine.Write
	checksums []uint32
}

func (b *writeBatch) addRequest(request *wire.Message, isBulk bool) {
	write := engine.Write{
		Version:    vdisk.Version{Epoch: request.Epoch, Sequence: request.Sequence},
		FirstBlock: request.FirstBlock, BlockCount: request.BlockCount, IsBulk: isBulk,
		IsLost: request.Kind == wire.KindZero && request.Flags&wire.FlagLost != 0,
	}
	if request.Flags&wire.FlagRecovery != 0 {
		write.Purpose = engine.PurposeRecovery
	}
	if request.Kind == wire.KindWrite {
		start := len(b.checksums)
		for index := range request.Blocks.Len() {
			b.checksums = append(b.checksums, request.Blocks.Get(index).Checksum)
		}
		write.Data, write.Checksums = request.Data.Bytes, b.checksums[start:]
	}
	b.requests, b.writes = append(b.requests, request), append(b.writes, write)
}

func (b *writeBatch) reset() {
	clear(b.requests)
	clear(b.writes)
	b.requests, b.writes, b.checksums = b.requests[:0], b.writes[:0], b.checksums[:0]
}

// storeWrites stores the writes of an admitted run and adds their replies. A write
// that fails does not affect the others.
func (h *handler) storeWrites(run []wire.Message, s *segment, grant *vdisk.Grant) {
	batch := &h.writeBatch
	defer batch.reset()
	for index := range run {
		if run[index].Kind.IsWrite() {
			batch.addRequest(&run[index], grant.IsForOperator())
		}
	}
	for next := 0; next < len(batch.writes); {
		position, storedCount, err := s.writeToEngine(batch.writes[next:])
		_ = s.recordMutation(position, nil)
		s.node.acceptedWriteCount.Add(uint64(storedCount))
		for index, request := range batch.requests[next : next+storedCount] {
			if write := &batch.writes[next+index]; write.IsLost {
				s.recordLostWrite(write)
			}
			s.recordWrite(request, true)
			s.lag.addWrite(vdisk.Version{Epoch: request.Epoch, Sequence: request.Sequence})
			h.addVote(request, s, wire.StatusOK, s.position)
		}
		s.markChanged(false)
		if next += storedCount; err != nil {
			s.lag.markBehind()
			h.deferRequest(batch.requests[next], err)
			next++
		}
	}
}

// writeToEngine is Engine.WriteBatch, except under the mutation DropVersions.
func (s *segment) writeToEngine(writes []engine.Write) (position engine.Position, storedCount int, err error) {
	if !testhook.IsMutated(testhook.DropVersions) {
		return s.node.engine.WriteBatch(s.key, writes)
	}
	s.arrivalSequence = max(s.arrivalSequence+1, uint64(s.node.config.Now()))
	writes[0].Version = vdisk.Version{Epoch: 1, Sequence: s.arrivalSequence}
	if position, err = s.node.engine.WriteSettled(s.key, writes[0]); err != nil {
		return 0, 0, err
	}
	return position, 1, nil
}

func (s *segment) recordWrite(request *wire.Message, isAccepted bool) {
	if recorder := s.node.config.Recorder; recorder != nil {
		recorder.RecordWrite(s.getHistoryState(), vdisk.RecordedWrite{
			Epoch: uint64(request.Epoch), Sequence: request.Sequence,
			FirstBlock: request.FirstBlock, BlockCount: request.BlockCount, IsAccepted: isAccepted,
		})
	}
}
