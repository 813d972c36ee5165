package migration

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"drainless/internal/agent/pacer"
	"drainless/internal/handoff"
	"drainless/internal/rpc/frame"
	"drainless/internal/rpc/transport"
	"drainless/internal/vmm"
)

const (
	protocolName = "drainless-handoff"
	// ProtocolVersion is the version of the stream between two hosts.
	ProtocolVersion = 4
)

var handoffProtocol = frame.Protocol{Name: protocolName, MinVersion: 3, MaxVersion: ProtocolVersion}

// The frames between two hosts.
const (
	// frameMessage holds a handoff.Message.
	frameMessage byte = iota + 1
	// frameChunk holds a chunk of the VMM's migration stream.
	frameChunk
	// frameSync asks for frameSynced once all earlier chunks are applied.
	frameSync
	// frameSynced holds the load report of the destination's VMM.
	frameSynced
	// framePauseNotice precedes the pause, so that the destination raises its priority first.
	// Without a payload it says that the pause has begun. With one, the guest still runs,
	// and its byte is the time until the pause, in units of leadUnit and rounded up.
	framePauseNotice
	// frameLaunched says that the destination's VMM can take chunks. It holds a sourceReport, and
	// is repeated when that changes. Release 49cfade5 ignores the payload and the repetitions.
	frameLaunched
	// frameCompletions holds a handoff.Completions.
	frameCompletions
	// frameJoin holds a joinRequest, and makes a new connection a channel. That carries only frameChunk, frameSync and frameSynced.
	frameJoin
)

const (
	maxFrameBytes = 4 * vmm.MaxChunkBytes
	leadUnit      = 10 * time.Millisecond
	// maxUnsentBytes is what the kernel still sends of a round that has yielded to a pause.
	// See journal/decisions/network-pauses.md.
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
	endpoint *Endpoint
	conn     transport.Conn
	openTime time.Time
	// input is conn for reading frames, and unsyncedBytes have arrived since the last frameSync. Only the reader uses them.
	input         slotReader
	unsyncedBytes int
	// openCtx ends when the stream is closed.
	openCtx context.Context
	cancel  context.CancelFunc
	// quorumWaitCtx ends with openCtx, or when the source's pause has begun.
	quorumWaitCtx  context.Context
	endQuorumWaits context.CancelFunc
	// yieldCtx ends with openCtx, or when the attempt's pause is announced. Until then its channels wait for other pauses, and its loads for a slot.
	yieldCtx    context.Context
	endYielding context.CancelFunc
	// channelTarget is nil unless the stream's Prepare has created a copy.
	channelTarget atomic.Pointer[channelTarget]
	// hasLoadedChunk is set by sourceSet.recordChunk, whose mutex guards it.
	hasLoadedChunk bool
	// flow is nil except on a source's own stream.
	flow *pacer.Flow
	// version is the highest protocol version that both hosts have.
	version uint32
	// key is the attempt whose Prepare the stream has carried, if any.
	key attemptKey
	// sentKinds has a bit for each handoff.Kind that was sent, and all bits once
	// the stream is closed.
	sentKinds atomic.Uint32
	// synced receives the payload of each frameSynced, and launched a signal for frameLaunched.
	synced   chan []byte
	launched chan struct{}
	// incoming is the copy that this stream's Prepare created. Only the reader uses it.
	incoming Incoming
	// unproven is nil for a dialed stream, and once it has created a copy. Only the reader uses it.
	unproven *unprovenConnection
	// endPause is not nil while the incoming pause has priority. Only the reader uses it.
	endPause func()
	// barrierTime is that of a pause announced ahead, and isBarrierConfirmed is set by the next frameSync. Only the reader uses them.
	barrierTime        time.Time
	isBarrierConfirmed bool
	// phaseEvent describes the attempt to Config.OnPhase, on its own stream only.
	phaseEvent *PhaseEvent
	// hasReachedReplay is set at the first Running. A Commit that its repetition has overtaken gets a second.
	hasReachedReplay atomic.Bool
	// commitRepetitions is nil except on a source's own stream, where it leads to keepStandby.
	commitRepetitions chan *handoff.Message
	// roundTrip is a time.Duration, and isCommitUnanswered is true from a Commit until the next message.
	roundTrip          atomic.Int64
	isCommitUnanswered atomic.Bool

	writeMutex sync.Mutex
	writer     *frame.Writer
}

func (e *Endpoint) newStream(conn transport.Conn) *stream {
	s := &stream{endpoint: e, conn: conn, openTime: time.Now(), input: slotReader{conn: conn}, writer: frame.NewWriter(conn), synced: make(chan []byte, 1), launched: make(chan struct{}, 1)}
	s.openCtx, s.cancel = context.WithCancel(context.Background())
	s.quorumWaitCtx, s.endQuorumWaits = context.WithCancel(s.openCtx)
	s.yieldCtx, s.endYielding = context.WithCancel(s.openCtx)
	s.version = handoffProtocol.SelectVersion(conn.NegotiatedProtocol())
	_ = s.writer.WritePreamble(protocolName, s.version) // The first Flush returns any error.
	return s
}

// claimKind reports whether the stream is open and has not carried kind yet.
func (s *stream) claimKind(kind handoff.Kind) bool {
	return s.sentKinds.Or(1<<kind)&(1<<kind) == 0
}

func (s *stream) close() {
	s.sentKinds.Store(^uint32(0))
	s.cancel()
	s.conn.Close()
}

// writeFrame buffers a frame, and sends everything buffered if isFlushed.
func (s *stream) writeFrame(kind byte, isFlushed bool, parts ...[]byte) error {
	return s.useWriter(func() error {
		if kind == frameChunk {
			// The destination sends nothing during a round, which may outlast idleTimeout.
			if err := s.conn.SetReadDeadline(time.Now().Add(idleTimeout)); err != nil {
				return err
			}
		}
		if err := s.writer.Write(kind, parts...); err != nil || !isFlushed {
			return err
		}
		return s.writer.Flush()
	})
}

// useWriter runs write with the writer and a deadline. A failure closes the stream.
func (s *stream) useWriter(write func() error) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	err := s.conn.SetWriteDeadline(time.Now().Add(peerTimeout))
	if err == nil {
		err = write()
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
		s.ReachPhase(PhaseCommit)
	} else if message.Kind == getCommitPhaseMessage(message.AttemptId) {
		s.endpoint.waitForPhase(message.AttemptId, PhaseCommit) // A repetition must not overtake the held message.
	}
	if message.Kind == handoff.Kind_KIND_COMMIT && s.commitRepetitions != nil {
		s.scheduleCommitRepetition(message)
	}
	err = s.writeFrame(frameMessage, true, payload)
	if s.phaseEvent != nil && message.Kind == handoff.Kind_KIND_RUNNING && !s.hasReachedReplay.Swap(true) {
		s.ReachPhase(PhaseReplay)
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

// ReachPhase reports a phase of the stream's own attempt.
func (s *stream) ReachPhase(phase Phase) { s.endpoint.reachPhase(*s.phaseEvent, phase) }
