package migration

import (
	"time"

	"drainless/internal/handoff"
)

// maxBarrierLateness is the time after a barrier from which acknowledgements wait for the store again.
const maxBarrierLateness = 200 * time.Millisecond

// acknowledgeChunks answers frameSync. Until the pause the answer waits for a recent echo
// from the store, which holds back the source. The reader never waits for it, because
// a VMM that stops by itself sends its last chunks and the pause notice meanwhile.
func (s *stream) acknowledgeChunks() error {
	incoming := s.incoming
	if incoming == nil {
		return nil
	}
	// The announcement of a barrier's pause confirms the quorum for the last rounds, which must not miss its time.
	isBeforeBarrier := time.Since(s.barrierTime) < maxBarrierLateness
	if s.quorumWaitCtx.Err() != nil || isBeforeBarrier && s.isBarrierConfirmed {
		return s.sendChunkAck(incoming, nil)
	}
	s.isBarrierConfirmed = isBeforeBarrier
	confirmed := incoming.ConfirmQuorum()
	select {
	case err := <-confirmed:
		return s.sendChunkAck(incoming, err)
	default:
	}
	go func() {
		var err error
		select {
		case err = <-confirmed:
		case <-s.quorumWaitCtx.Done():
		}
		if s.openCtx.Err() == nil {
			_ = s.sendChunkAck(incoming, err) // A failed write closes the stream, which ends the reader.
		}
	}()
	return nil
}

// sendChunkAck refuses the attempt instead, if quorumErr is not nil or incoming reports an error.
func (s *stream) sendChunkAck(incoming Incoming, quorumErr error) error {
	var report []byte
	err := quorumErr
	s.updateVM(func(machine *handoff.Machine) {
		if err == nil {
			report, err = incoming.AcknowledgeChunks()
		}
		if err != nil {
			machine.FailIncoming(s.key.attemptID, err)
		}
	})
	if err != nil {
		return nil
	}
	return s.writeFrame(frameSynced, true, report)
}
