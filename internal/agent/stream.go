package agent

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"drainless/internal/handoff"
	"drainless/internal/platform/processors"
	"drainless/internal/rpc/frame"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/vmm"
)

const (
	protocolName = "drainless-handoff"
	// HandoffProtocolVersion is the version of the stream between two hosts.
	HandoffProtocolVersion = 1
)

var handoffProtocol = frame.Protocol{Name: protocolName, MinVersion: 1, MaxVersion: HandoffProtocolVersion}

// The frames between two hosts.
const (
	// frameMessage holds a handoff.Message.
	frameMessage byte = iota + 1
	// frameChunk holds a chunk of the VMM's migration stream.
	frameChunk
	// frameSync asks for frameSynced once all earlier chunks are applied.
	frameSync
	frameSynced
	// framePauseNotice precedes the pause, so that the destination raises its priority first.
	framePauseNotice
	// frameLaunched says that the destination's VMM can take chunks.
	frameLaunched
)

const (
	maxFrameBytes = 4 * vmm.MaxChunkBytes
	// maxUnsentBytes is what the kernel still sends of a round that has yielded to a pause.
	// See journal/network-pauses.md.
	maxUnsentBytes = 256 << 10
	// peerTimeout is the silence after which a source takes its destination to be
	// unreachable. It only ever refuses an attempt.
	peerTimeout = 15 * time.Second
	// idleTimeout closes a stream on which nothing arrives. A source that is
	// waiting sends frameSync more often.
	idleTimeout = 2 * peerTimeout
	// answerTimeout bounds a stream that exists to repeat one message.
	answerTimeout = 5 * time.Second
)

// stream is a connection to another host, about one attempt. The source opens
// one at Prepare and uses it through the pause, so that the pause needs no dial
// and waits behind no other VM's memory.
type stream struct {
	agent *agent
	conn  transport.Conn
	// version is the highest protocol version that both hosts have.
	version uint32
	// attemptID and owner are set when the stream becomes owner.stream.
	attemptID uint64
	owner     *vm
	// sentKinds has a bit for each handoff.Kind that was sent, and all bits once
	// the stream is closed.
	sentKinds atomic.Uint32
	// synced and launched receive a signal for each such frame.
	synced, launched chan struct{}
	// incoming is the copy that this stream's Prepare created. Only the reader uses it.
	incoming *vmCopy
	// endPause is not nil while the incoming pause has priority. Only the reader uses it.
	endPause func()
	// phaseEvent describes the attempt to Config.OnPhase, on its own stream only.
	phaseEvent *PhaseEvent

	writeMutex sync.Mutex
	writer     *frame.Writer
}

func (a *agent) newStream(conn transport.Conn) *stream {
	s := &stream{agent: a, conn: conn, writer: frame.NewWriter(conn), synced: make(chan struct{}, 1), launched: make(chan struct{}, 1)}
	s.version = handoffProtocol.SelectVersion(conn.NegotiatedProtocol())
	_ = s.writer.WritePreamble(protocolName, s.version) // The first Flush returns any error.
	return s
}

func (a *agent) dialStream(ctx context.Context, peer *handoff.Peer, timeout time.Duration) (*stream, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, err := a.config.Transport.WithProtocols(handoffProtocol.ListNames()).WithUnsentLimit(maxUnsentBytes).Dial(ctx, peer.Address, pki.RoleHost, peer.Name)
	if err != nil {
		return nil, fmt.Errorf("%s is unreachable: %w", peer.Name, err)
	}
	return a.newStream(conn), nil
}

func (a *agent) acceptStreams(listener *transport.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			s := a.newStream(conn)
			err := s.readFrames(idleTimeout)
			if s.incoming != nil {
				s.failIncoming(fmt.Errorf("the stream from %s ended: %w", conn.Peer().Name, err))
			}
		}()
	}
}

// sendOnNewStream makes one attempt to deliver message and process its answers.
func (a *agent) sendOnNewStream(peer *handoff.Peer, message *handoff.Message) {
	s, err := a.dialStream(a.ctx, peer, answerTimeout)
	if err == nil {
		if err = s.sendMessage(message); err == nil {
			err = s.readFrames(answerTimeout)
		}
	}
	a.logger.Debug("repeated a handoff message", "migration_id", formatID(message.AttemptId),
		"kind", message.Kind.String(), "peer", peer.Name, "end", err)
}

// claimKind reports whether the stream is open and has not carried kind yet.
func (s *stream) claimKind(kind handoff.Kind) bool {
	return s.sentKinds.Or(1<<kind)&(1<<kind) == 0
}

func (s *stream) close() {
	s.sentKinds.Store(^uint32(0))
	s.conn.Close()
}

// writeFrame buffers a frame, and sends everything buffered if isFlushed. A
// failure closes the stream.
func (s *stream) writeFrame(kind byte, isFlushed bool, parts ...[]byte) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	err := s.conn.SetWriteDeadline(time.Now().Add(peerTimeout))
	if err == nil && kind == frameChunk {
		// The destination sends nothing during a round, which may outlast idleTimeout.
		err = s.conn.SetReadDeadline(time.Now().Add(idleTimeout))
	}
	if err == nil {
		err = s.writer.Write(kind, parts...)
	}
	if err == nil && isFlushed {
		err = s.writer.Flush()
	}
	if err != nil {
		s.close()
		return fmt.Errorf("send to %s: %w", s.conn.Peer().Name, err)
	}
	return nil
}

func (s *stream) sendMessage(message *handoff.Message) error {
	payload, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	if s.phaseEvent != nil && message.Kind == getCommitPhaseMessage(message.AttemptId) {
		s.reachPhase(PhaseCommit)
	}
	err = s.writeFrame(frameMessage, true, payload)
	if s.phaseEvent != nil && message.Kind == handoff.Kind_KIND_RUNNING {
		s.reachPhase(PhaseReplay)
	}
	return err
}

// getCommitPhaseMessage returns the message before which an attempt reports the
// commit phase. The ids are random, so faults hit both halves of the exchange.
func getCommitPhaseMessage(attemptID uint64) handoff.Kind {
	if attemptID&2 == 0 {
		return handoff.Kind_KIND_COMMIT
	}
	return handoff.Kind_KIND_RUNNING
}

func (s *stream) reachPhase(phase Phase) {
	event := *s.phaseEvent
	event.Phase = phase
	s.agent.config.OnPhase(event)
}

var errExchangeFinished = errors.New("the exchange has finished")

// readFrames processes frames until the stream fails or is finished, then closes it.
func (s *stream) readFrames(timeout time.Duration) error {
	defer processors.Reserve()() // A pause must not wait behind pre-copy or disk requests.
	defer func() {
		s.endIncomingPause()
		s.close()
		if v := s.owner; v != nil {
			v.runCallback(func() {
				if v.stream == s {
					v.stream = nil
				}
			})
		}
	}()
	reader := frame.NewReader(s.conn, maxFrameBytes)
	err := s.conn.SetReadDeadline(time.Now().Add(timeout))
	if err == nil {
		err = reader.ReadPreamble(protocolName, s.version)
	}
	for err == nil {
		var kind byte
		var payload []byte
		if err = s.conn.SetReadDeadline(time.Now().Add(timeout)); err != nil {
			break
		}
		if kind, payload, err = reader.Next(); err == nil {
			err = s.handleFrame(kind, payload)
		}
	}
	return err
}

func (s *stream) handleFrame(kind byte, payload []byte) error {
	switch {
	case kind == frameMessage:
		message, err := handoff.DecodeMessage(payload)
		if err != nil {
			return err
		}
		return s.handleMessage(message)
	case kind == frameSynced:
		notify(s.synced)
		return nil
	case kind == frameLaunched:
		notify(s.launched)
		return nil
	case kind == framePauseNotice:
		s.beginIncomingPause()
		return nil
	case kind != frameChunk && kind != frameSync:
		return fmt.Errorf("unknown frame kind %d", kind)
	}
	// After a refusal the stream stays open, so that the source reads the reason
	// before it sees a reset.
	if s.incoming == nil {
		return nil
	}
	var err error
	if kind == frameChunk {
		if err = s.incoming.loadChunk(payload); s.endPause == nil {
			processors.Yield()
		}
	} else if err = s.incoming.checkQuorum(); err == nil {
		return s.writeFrame(frameSynced, true)
	}
	if err != nil {
		s.failIncoming(err)
	}
	return nil
}

func (s *stream) beginIncomingPause() {
	if s.endPause == nil && s.incoming != nil {
		_ = s.incoming.useInstance(func(instance vmm.Instance) error { // A destroyed copy has no pause.
			s.endPause = s.agent.priority.beginPause()
			s.incoming.raiseGuest(instance)
			return nil
		})
	}
}

func (s *stream) endIncomingPause() {
	if s.endPause != nil {
		s.endPause()
	}
}

func (s *stream) failIncoming(cause error) {
	s.incoming.vm.update(func(machine *handoff.Machine) { machine.FailIncoming(s.attemptID, cause) })
	s.incoming = nil
}

func (s *stream) handleMessage(message *handoff.Message) error {
	peerName := s.conn.Peer().Name
	isPrepare := message.Kind == handoff.Kind_KIND_PREPARE
	if isPrepare {
		if s.attemptID != 0 {
			return errors.New("a second Prepare on one stream")
		}
		s.attemptID = message.AttemptId
		if err := s.agent.verifyAssignment(message.Assignment); err != nil {
			return s.sendMessage(&handoff.Message{
				Kind: handoff.Kind_KIND_REFUSED, VmId: message.VmId, AttemptId: message.AttemptId, Reason: err.Error(),
			})
		}
		s.phaseEvent = newPhaseEvent(message.Assignment, peerName, s.agent.machineConfig.Host)
	}
	var answer *handoff.Message
	v := s.agent.getVM(message.VmId)
	v.updateAndContinue(func(machine *handoff.Machine) {
		previous := machine.GetCopy()
		answer = machine.HandleMessage(peerName, message)
		if created, ok := machine.GetCopy().(*vmCopy); ok && isPrepare && previous != handoff.Copy(created) {
			s.incoming, s.owner, v.stream = created, v, s
			go func() {
				<-created.opened
				_ = s.writeFrame(frameLaunched, true) // A failure closes the stream.
			}()
		}
	})
	if message.Kind == handoff.Kind_KIND_COMMIT {
		s.endIncomingPause()
	}
	if answer != nil {
		if answer.Kind == handoff.Kind_KIND_ACKNOWLEDGE {
			s.agent.priority.waitForPauses(s.agent.ctx)
		}
		s.claimKind(answer.Kind)
		if err := s.sendMessage(answer); err != nil {
			return err
		}
	}
	switch message.Kind {
	case handoff.Kind_KIND_ACKNOWLEDGE, handoff.Kind_KIND_ABORT, handoff.Kind_KIND_REFUSED, handoff.Kind_KIND_UNKNOWN:
		return errExchangeFinished
	}
	return nil
}

// notify leaves a signal in a channel of capacity 1.
func notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
