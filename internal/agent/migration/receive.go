package migration

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"drainless/internal/agent/task"
	"drainless/internal/handoff"
	"drainless/internal/platform/processors"
	"drainless/internal/rpc/frame"
)

var errExchangeFinished = errors.New("the exchange has finished")

// readFrames processes frames until the stream fails or is finished, then closes it.
func (s *stream) readFrames(timeout time.Duration) error {
	defer processors.Reserve()() // A pause must not wait behind pre-copy or disk requests.
	defer func() {
		s.endIncomingPause()
		s.close()
		s.endpoint.streams.CompareAndDelete(s.key, s)
	}()
	reader := frame.NewReader(&s.input, maxFrameBytes)
	err := s.conn.SetReadDeadline(time.Now().Add(timeout))
	if err == nil {
		err = reader.ReadPreamble(protocolName, s.version)
	}
	for err == nil {
		if err = s.conn.SetReadDeadline(time.Now().Add(timeout)); err == nil {
			err = s.readFrame(reader)
		}
	}
	return err
}

// handleFrame ignores the source's frames after a refusal. The stream stays open,
// so that the source reads the reason before it sees a reset.
func (s *stream) handleFrame(kind byte, payload []byte) error {
	switch kind {
	case frameMessage:
		message, err := handoff.DecodeMessage(payload)
		if err != nil {
			return err
		}
		return s.handleMessage(message)
	case frameSynced:
		select {
		case s.synced <- slices.Clone(payload):
		default: // Nothing waits for the answer to a loss probe.
		}
	case frameLaunched:
		s.applySourceReport(payload)
		task.SendSignal(s.launched)
	case framePauseNotice:
		s.endYielding()
		if len(payload) == 0 {
			s.beginIncomingPause(0)
			s.endQuorumWaits()
		} else {
			lead := time.Duration(payload[0]) * leadUnit
			s.beginIncomingPause(lead)
			postponeCollection(lead)
			if lead > leadUnit {
				s.barrierTime = time.Now().Add(lead)
			}
		}
	case frameChunk:
		s.loadChunk(payload)
	case frameSync:
		s.unsyncedBytes = 0
		return s.acknowledgeChunks()
	case frameCompletions:
		return s.acceptCompletions(payload)
	default:
		return fmt.Errorf("unknown frame kind %d", kind)
	}
	return nil
}

func (s *stream) loadChunk(chunk []byte) {
	if s.incoming == nil {
		return
	}
	err := s.incoming.LoadChunk(chunk)
	if s.input.endLoad(); err != nil {
		s.failIncoming(err)
	} else if s.endPause == nil {
		if len(chunk) >= minPacedBytes {
			s.endpoint.budget.sources.recordChunk(s)
		}
		processors.Yield()
	}
}

// beginIncomingPause raises the guest only just before the pause, because that priority expires.
func (s *stream) beginIncomingPause(lead time.Duration) {
	if s.incoming == nil {
		return
	}
	if s.endPause == nil {
		s.endPause = s.endpoint.config.Pauses.AnnouncePause(lead)
	}
	if lead <= leadUnit {
		s.updateVM(func(*handoff.Machine) { s.incoming.RaisePriority() })
	}
}

func (s *stream) endIncomingPause() {
	if s.endPause != nil {
		s.endPause()
	}
}

func (s *stream) failIncoming(cause error) {
	if s.incoming != nil {
		s.updateVM(func(machine *handoff.Machine) { machine.FailIncoming(s.key.attemptID, cause) })
		s.incoming = nil
	}
}

func (s *stream) updateVM(change func(*handoff.Machine)) {
	s.endpoint.config.GetVM(s.key.vmID).Update(change)
}

func (s *stream) handleMessage(message *handoff.Message) error {
	config, peerName := &s.endpoint.config, s.conn.Peer().Name
	s.isCommitUnanswered.Store(false)
	isPrepare := message.Kind == handoff.Kind_KIND_PREPARE
	if isPrepare {
		if s.key != (attemptKey{}) {
			return errors.New("a second Prepare on one stream")
		}
		s.key = attemptKey{message.VmId, message.AttemptId}
		if err := config.VerifyAssignment(message.Assignment, peerName); err != nil {
			return s.sendMessage(&handoff.Message{
				Kind: handoff.Kind_KIND_REFUSED, VmId: message.VmId, AttemptId: message.AttemptId, Reason: err.Error(),
			})
		}
		s.phaseEvent = newPhaseEvent(message.Assignment, peerName, config.Host)
	}
	var answer *handoff.Message
	config.GetVM(message.VmId).UpdateAndContinue(func(machine *handoff.Machine) {
		var created Incoming
		if answer, created = DeliverMessage(machine, peerName, message); created != nil {
			s.incoming = created
			s.input.joinPrecopy(s)
			target := &channelTarget{incoming: created}
			target.freeCount.Store(int64(GetChannelCount(message.Assignment.Spec.MemoryBytes)))
			s.channelTarget.Store(target)
			s.endpoint.streams.Store(s.key, s)
			go s.reserveReplayHeap(message.ExpectedReplayCount)
			created.NotifyLaunched(func() error { return s.endpoint.budget.sources.reportLaunch(s) })
		}
	})
	if message.Kind == handoff.Kind_KIND_COMMIT {
		s.endIncomingPause()
	}
	if answer != nil {
		if answer.Kind == handoff.Kind_KIND_ACKNOWLEDGE {
			config.Pauses.WaitForPauses()
		}
		s.claimKind(answer.Kind)
		if err := s.sendMessage(answer); err != nil {
			return err
		}
	}
	switch message.Kind {
	case handoff.Kind_KIND_ACKNOWLEDGE:
		return s.finishExchange()
	case handoff.Kind_KIND_ABORT, handoff.Kind_KIND_REFUSED, handoff.Kind_KIND_UNKNOWN:
		return errExchangeFinished
	}
	return nil
}

// DeliverMessage is machine.HandleMessage, and also returns the copy that a Prepare has created.
func DeliverMessage(machine *handoff.Machine, peerName string, message *handoff.Message) (answer *handoff.Message, created Incoming) {
	previous := machine.GetCopy()
	answer = machine.HandleMessage(peerName, message)
	if current := machine.GetCopy(); current != previous {
		created, _ = current.(Incoming)
	}
	return answer, created
}
