//go:build testhooks

package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"drainless/internal/agent/migration"
	"drainless/internal/agent/task"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/storetest"
	"drainless/internal/vmm"
)

// peerTimeout bounds the wait for an answer on a stream.
const peerTimeout = 15 * time.Second

var errStreamEnded = errors.New("the stream ended")

// stream is the connection of one attempt. It implements migration.Link.
type stream struct {
	world     *world
	ctx       context.Context
	command   *nodepb.StartAttempt
	attemptID uint64
	// destination is nil if no agent was running there at the dial.
	source, destination *agent
	// incoming is the copy that this stream's Prepare created.
	incoming migration.Incoming
	// chunks wait for the next frame.
	chunks                 [][]byte
	launched, acknowledged chan struct{}

	isClosed, hasSentState bool
	// onClose ends the forwarding of completions, and may be nil.
	onClose func()
}

// dial is a migration.Dialer. Once State is sent, the stream stays open for the rest of the exchange.
func (a *agent) dial(ctx context.Context, command *nodepb.StartAttempt) (migration.Link, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	w := a.world
	s := &stream{
		world: w, ctx: ctx, command: command, attemptID: command.Assignment.AttemptId, source: a,
		launched: make(chan struct{}, 1), acknowledged: make(chan struct{}, 1),
	}
	w.streams = append(w.streams, s)
	w.beginHandoff(s.attemptID, a.host, w.findHost(command.Destination))
	a.StartWork(func() error {
		a.WaitForSignal(ctx, nil, task.NoTimeout)
		return nil
	}, func(error) {
		switch {
		case !s.hasSentState:
			s.close()
		case !w.faults.isSettling && w.DrawChance(0.3):
			w.Schedule(w.drawFaultDuration(), s.close)
		default:
			s.destination.scheduleStep(func() { s.incoming.NotifyForwardingEnded(s.close) })
		}
	})
	return s, nil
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
	s.source.Schedule(s.drawCloseDelay(), func() {
		if s.source.machine.FailTransfer(s.attemptID, errStreamEnded); s.onClose != nil {
			s.onClose()
		}
	})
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

func (s *stream) waitForAnswer(signal <-chan struct{}) error {
	if !s.source.WaitForSignal(s.ctx, signal, peerTimeout) {
		return errStreamEnded
	}
	return nil
}

// SendPrepare implements migration.Link. A duplicate of Prepare may arrive at any time.
func (s *stream) SendPrepare(prepare *handoff.Message) error {
	w, receiver := s.world, s.world.findHost(s.command.Destination)
	prepare.SourceAddress = s.source.host.name
	deliver := func() {
		if a := receiver.agent; a != nil {
			a.run(func() { s.handlePrepare(a, prepare) })
		}
	}
	if s.destination = receiver.agent; s.destination == nil || s.isClosed || !w.network.sendBetweenHosts(s.source.host.name, receiver.name, deliver) {
		s.close()
	}
	return s.waitForAnswer(s.launched)
}

func (s *stream) handlePrepare(a *agent, prepare *handoff.Message) {
	created := a.handleMessage(s.source.host.name, prepare)
	if created == nil {
		return
	}
	if s.destination, s.incoming = a, created; s.isClosed {
		s.failIncoming(errStreamEnded)
	}
	created.NotifyLaunched(func() error {
		s.sendFrame(a, s.source, func() { task.SendSignal(s.launched) })
		return nil
	})
}

// SendChunk implements migration.Link.
func (s *stream) SendChunk(parts ...[]byte) error {
	s.chunks = append(s.chunks, slices.Concat(parts...))
	return nil
}

// flushChunks calls loaded in the destination once its VMM has the chunks.
func (s *stream) flushChunks(loaded func()) {
	chunks := s.chunks
	s.chunks = nil
	s.sendFrame(s.source, s.destination, func() {
		for _, chunk := range chunks {
			if err := s.incoming.LoadChunk(chunk); err != nil {
				s.failIncoming(err)
				s.close()
				return
			}
		}
		loaded()
	})
}

// WaitForChunkAck implements migration.Link.
func (s *stream) WaitForChunkAck() ([]byte, error) {
	var report []byte
	s.flushChunks(func() {
		var err error
		if report, err = s.incoming.AcknowledgeChunks(); err != nil {
			s.destination.machine.FailIncoming(s.attemptID, err)
		} else {
			s.sendFrame(s.destination, s.source, func() { task.SendSignal(s.acknowledged) })
		}
	})
	err := s.waitForAnswer(s.acknowledged)
	return report, err
}

// SendState implements migration.Link.
func (s *stream) SendState(state *handoff.Message, _ time.Duration) error {
	s.hasSentState = true
	s.world.reachPhase(phaseState)
	s.flushChunks(func() { s.destination.handleMessage(s.source.host.name, state) })
	return nil
}

// BeginCompletions implements migration.Link.
func (s *stream) BeginCompletions(onClose func()) {
	s.onClose = onClose
	s.world.reachForwardingStep("start")
	if s.isClosed {
		onClose()
	}
}

// SendCompletions implements migration.Link. Unlike the real stream, it may repeat and reorder them.
func (s *stream) SendCompletions(completions *handoff.Completions) error {
	s.world.reachForwardingStep("send")
	deliver := func() {
		s.world.reachForwardingStep("delivery")
		s.destination.Schedule(max(0, s.world.faults.completionReleaseTime-s.world.Now()), func() { s.incoming.AcceptCompletions(completions) })
	}
	if s.isClosed || !s.world.network.sendBetweenHosts(s.source.host.name, s.destination.host.name, deliver) {
		s.close()
		return errStreamEnded
	}
	return nil
}

// ReachPhase implements migration.Link.
func (s *stream) ReachPhase(reached migration.Phase) {
	if reached == migration.PhasePrecopy {
		s.world.reachPhase(phasePrecopy)
	} else {
		s.world.incrementCount("pause")
		s.world.reachPhase(phasePaused)
	}
}

// The rest of migration.Link shares a host's link and CPUs among several VMs.
func (s *stream) SendBulk(send func() error) error     { return send() }
func (s *stream) SupportsMarkers() bool                { return false }
func (s *stream) OpenChannels() ([]vmm.Channel, error) { return nil, nil }
func (s *stream) Flush() error                         { return nil }
func (s *stream) AnnouncePause(time.Duration) error    { return nil }
func (s *stream) BeginPause() error                    { return nil }
