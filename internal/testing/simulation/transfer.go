//go:build testhooks

package simulation

import (
	"errors"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/client"
	"drainless/internal/store/storetest"
)

// waitRoundInterval is the time between pre-copy rounds while the pause is not permitted.
const waitRoundInterval = 250 * time.Millisecond

var errStreamEnded = errors.New("the stream ended")

// stream is the connection and the source's goroutine of one attempt. It
// implements handoff.Transfer.
type stream struct {
	world     *world
	command   *nodepb.StartAttempt
	attemptID uint64
	// destination is nil if no agent was running there at the dial.
	source, destination *agent
	// incoming is the copy that this stream's Prepare created.
	outgoing, incoming *vmCopy

	isClosed, isStopped, hasSentState bool
	// isWaiting is set between two rounds, until a timer or Wake starts the next.
	isWaiting, isWoken bool
	roundCount         int
}

// StartTransfer implements handoff.Copy.
func (c *vmCopy) StartTransfer(command *nodepb.StartAttempt) handoff.Transfer {
	w := c.world
	s := &stream{world: w, command: command, attemptID: command.Assignment.AttemptId, source: c.agent, outgoing: c}
	w.streams = append(w.streams, s)
	w.beginHandoff(s.attemptID, c.agent.host, w.findHost(command.Destination))
	c.runWhenOpened(s.whileActive(s.sendPrepare))
	return s
}

// Wake implements handoff.Transfer.
func (s *stream) Wake() {
	s.isWoken = true
	s.source.scheduleStep(s.whileActive(s.endWait))
}

// Stop implements handoff.Transfer. Once State is sent, the stream stays open
// for the rest of the exchange.
func (s *stream) Stop() {
	if s.isStopped = true; s.hasSentState {
		s.world.Schedule(s.world.drawFaultDuration(), s.close)
	} else {
		s.close()
	}
}

// GetMetrics implements handoff.Transfer.
func (s *stream) GetMetrics() *apiv1.AttemptMetrics {
	return &apiv1.AttemptMetrics{PrecopyRoundCount: uint32(s.roundCount)}
}

func (w *world) closeStreams(isSelected func(*stream) bool) {
	for _, s := range slices.Clone(w.streams) {
		if isSelected(s) {
			s.close()
		}
	}
}

// close lets each side notice the end of the stream after its own delay.
func (s *stream) close() {
	if s.isClosed {
		return
	}
	w := s.world
	s.isClosed = true
	w.streams = slices.DeleteFunc(w.streams, func(other *stream) bool { return other == s })
	if !s.isStopped {
		s.source.Schedule(s.drawCloseDelay(), func() { s.source.machine.FailTransfer(s.attemptID, errStreamEnded) })
	}
	if s.incoming != nil {
		s.failIncoming(errStreamEnded)
	}
}

func (s *stream) drawCloseDelay() time.Duration {
	return s.world.DrawDuration(0, drawChoice(s.world.Scheduler, time.Millisecond, 4*storetest.LinkTimeout))
}

func (s *stream) failIncoming(cause error) {
	s.destination.Schedule(s.drawCloseDelay(), func() { s.destination.machine.FailIncoming(s.attemptID, cause) })
}

// whileActive returns a function that runs step unless the transfer has been
// stopped or its VMM is gone.
func (s *stream) whileActive(step func()) func() {
	return func() {
		if s.isStopped {
			return
		}
		if err := s.outgoing.checkGuest(); err != nil {
			s.source.machine.FailTransfer(s.attemptID, err)
			return
		}
		step()
	}
}

// sendFrame runs handle once in the receiver. A loss closes the stream.
func (s *stream) sendFrame(sender, receiver *agent, handle func()) {
	isDelivered := false
	deliver := func() {
		if !isDelivered {
			isDelivered = true
			receiver.run(handle)
		}
	}
	if s.isClosed || !s.world.network.sendBetweenHosts(sender.host.name, receiver.host.name, deliver) {
		s.close()
	}
}

func (s *stream) newMessage(kind handoff.Kind) *handoff.Message {
	return &handoff.Message{Kind: kind, VmId: s.command.Assignment.Spec.Id, AttemptId: s.attemptID}
}

// sendPrepare continues with the first round when Prepare has arrived, which
// gives the order of a stream. A duplicate of Prepare may arrive at any time.
func (s *stream) sendPrepare() {
	w, receiver := s.world, s.world.findHost(s.command.Destination)
	prepare := s.newMessage(handoff.Kind_KIND_PREPARE)
	prepare.Assignment, prepare.SourceAddress = s.command.Assignment, s.source.host.name
	hasArrived := false
	deliver := func() {
		if a := receiver.agent; a != nil {
			a.run(func() { s.handlePrepare(a, prepare) })
		}
		if !hasArrived {
			hasArrived = true
			s.source.scheduleStep(s.whileActive(s.sendRound))
		}
	}
	if s.destination = receiver.agent; s.destination == nil || s.isClosed || !w.network.sendBetweenHosts(s.source.host.name, receiver.name, deliver) {
		s.close()
	}
}

func (s *stream) handlePrepare(a *agent, prepare *handoff.Message) {
	machine := a.getMachine(prepare.VmId)
	previous := machine.GetCopy()
	a.handleMessage(s.source.host.name, prepare)
	if created, ok := machine.GetCopy().(*vmCopy); ok && previous != handoff.Copy(created) {
		s.destination, s.incoming = a, created
		if s.isClosed {
			s.failIncoming(errStreamEnded)
		}
	}
}

// sendPages sends the dirty pages, and calls applied in the destination once its VMM has them.
func (s *stream) sendPages(applied func()) {
	pages := s.outgoing.directory.guest.collectPages(s.roundCount == 0)
	s.roundCount++
	s.sendFrame(s.source, s.destination, func() {
		if s.incoming == nil {
			// The refusal travels separately, and the real stream ends after it.
			s.close()
			return
		}
		s.incoming.runWhenOpened(func() {
			if err := s.incoming.checkGuest(); err != nil {
				s.failIncoming(err)
				s.close()
				return
			}
			s.incoming.directory.guest.loadPages(pages)
			applied()
		})
	})
}

func (s *stream) sendRound() {
	s.isWoken = false
	s.world.addDemand(1)
	s.sendPages(func() {
		if s.incoming.isRegistered && !s.incoming.attachment.HasQuorum() {
			s.destination.machine.FailIncoming(s.attemptID, client.ErrUnreachable)
			return
		}
		s.sendFrame(s.destination, s.source, s.whileActive(s.finishRound))
	})
}

func (s *stream) finishRound() {
	machine := s.source.machine
	if s.roundCount == 1 {
		machine.ReportProgress(s.attemptID)
		s.world.reachPhase(phasePrecopy)
	}
	if _, isPermitted := machine.CheckPause(s.attemptID); isPermitted {
		// New requests just before the pause are the ones that it has to carry.
		s.world.addDemand(1 + s.world.Random.IntN(slotCount))
		s.source.Schedule(s.world.DrawDuration(0, s.world.profile.storeConditions.MaxDelay), s.whileActive(s.pauseGuest))
		return
	}
	if s.isWaiting = true; s.isWoken {
		s.endWait()
	} else {
		s.source.Schedule(waitRoundInterval, s.whileActive(s.endWait))
	}
}

func (s *stream) endWait() {
	if s.isWaiting {
		s.isWaiting = false
		s.sendRound()
	}
}

func (s *stream) pauseGuest() {
	if !s.source.machine.RequestPause(s.attemptID) {
		s.sendRound()
		return
	}
	s.source.scheduleStep(s.whileActive(func() {
		s.outgoing.directory.guest.pause()
		s.world.reachPhase(phasePaused)
		suspend := func() { s.source.scheduleStep(s.whileActive(s.suspendAndSend)) }
		if s.command.Options.GetMode() == apiv1.HandoffMode_HANDOFF_MODE_DRAIN {
			s.outgoing.device.Drain(suspend)
		} else {
			suspend()
		}
	}))
}

func (s *stream) suspendAndSend() {
	c := s.outgoing
	c.stopDevice()
	c.directory.guest.saveBases(c.device)
	c.isRunnable = false
	state := s.newMessage(handoff.Kind_KIND_STATE)
	state.Disks = []*handoff.DiskState{{InflightLog: c.device.ExportLog(), ClientState: c.attachment.ExportState()}}
	s.world.incrementCount("pause")
	s.world.result.Counts["request.carried"] += uint64(c.device.GetPendingCount())
	s.source.scheduleStep(s.whileActive(func() {
		s.hasSentState = true
		s.world.reachPhase(phaseState)
		s.sendPages(func() { s.destination.handleMessage(s.source.host.name, state) })
	}))
}
