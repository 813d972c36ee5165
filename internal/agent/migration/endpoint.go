package migration

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"drainless/internal/agent/pacer"
	"drainless/internal/agent/priority"
	"drainless/internal/handoff"
	"drainless/internal/platform/processors"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

// bulkSlotCount is the number of bulk copies without channels that a host sends at once. Each keeps
// a CPU busy, and more of them only delay the requests of the host's guests. See
// journal/decisions/pause-priority.md.
const bulkSlotCount = 2

// VM is the serialized access to the handoff.Machine of one VM.
type VM interface {
	// Update runs change as a callback.
	Update(change func(*handoff.Machine))
	// UpdateAndContinue is Update for a goroutine that may block. It also runs the
	// next step of the pause.
	UpdateAndContinue(change func(*handoff.Machine))
}

// Incoming is a handoff.Copy that a Prepare has created. LoadChunk, ReadChunk and
// AcceptCompletions may block, and the other methods are for callbacks.
type Incoming interface {
	// NotifyLaunched runs work once the VMM can take chunks.
	NotifyLaunched(work func() error)
	LoadChunk(chunk []byte) error
	// ReadChunk is LoadChunk for a chunk of sizeBytes in source. After an error it may leave a part unread.
	ReadChunk(source io.Reader, sizeBytes int) error
	// ConfirmQuorum is for work, and does not wait for the store. Its channel receives nil once
	// a quorum of every segment has answered recently, or the error of the probe.
	ConfirmQuorum() <-chan error
	// AcknowledgeChunks returns the VMM's load report, or an error if the VM would
	// have no storage here.
	AcknowledgeChunks() (report []byte, err error)
	RaisePriority()
	AcceptCompletions(completions *handoff.Completions)
	// NotifyForwardingEnded calls done once the disks are held or the copy is destroyed.
	NotifyForwardingEnded(done func())
}

// Config has the dependencies of an Endpoint.
type Config struct {
	Host, AdvertiseAddress string
	Transport              *transport.Transport
	Pauses                 *priority.Pauses
	// Pacer is the result of NewPacer.
	Pacer  *pacer.Pacer
	Logger *slog.Logger
	// OnPhase is called at each phase of an attempt, which waits for it. It may be nil.
	OnPhase          func(PhaseEvent)
	GetVM            func(vmID uint64) VM
	VerifyAssignment func(assignment *nodepb.Assignment, source string) error
	// ServeOther takes the connections that have negotiated one of OtherProtocols.
	OtherProtocols []string
	ServeOther     func(transport.Conn)
}

// Endpoint is a host's end of all connections to other hosts. It is safe for concurrent use.
type Endpoint struct {
	// heldPhases has a channel for each attemptPhase at which Config.OnPhase holds an attempt.
	heldPhases   sync.Map
	config       Config
	bulkSlots    *semaphore.Weighted
	budget       *peerBudget
	preparations *preparationGate
	// streams maps an attemptKey to the *stream that its Prepare has opened.
	streams sync.Map
}

type attemptKey struct{ vmID, attemptID uint64 }

// NewPacer returns the pacer of a host.
func NewPacer() *pacer.Pacer { return pacer.New(getMaxWriterCount()) }

// NewEndpoint returns an Endpoint that does not accept connections yet.
func NewEndpoint(config Config) *Endpoint {
	config.Transport = config.Transport.WithProtocols(append(handoffProtocol.ListNames(), config.OtherProtocols...))
	return &Endpoint{config: config, bulkSlots: semaphore.NewWeighted(bulkSlotCount), budget: newPeerBudget(), preparations: newPreparationGate(processors.ReadIdleTime)}
}

// Listen returns the listener for Serve.
func (e *Endpoint) Listen(address string) (*transport.Listener, error) {
	return e.config.Transport.Listen(address, pki.RoleHost)
}

// Serve answers other hosts until listener is closed.
func (e *Endpoint) Serve(listener *transport.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go e.serveConnection(conn)
	}
}

func (e *Endpoint) serveConnection(conn transport.Conn) {
	unproven := e.budget.admitConnection(conn)
	defer unproven.release()
	if slices.Contains(e.config.OtherProtocols, conn.NegotiatedProtocol()) {
		e.config.ServeOther(conn)
		return
	}
	s := e.newStream(conn)
	s.unproven = unproven
	err := s.readFrames(idleTimeout)
	s.failIncoming(fmt.Errorf("the stream from %s ended: %w", conn.Peer().Name, err))
}

// Send makes one attempt to deliver message, without blocking. It returns the step
// that the caller must run if the attempt's own stream can take it, and otherwise nil.
// A repeated message takes a new connection, because that stream may be stuck in retransmission.
func (e *Endpoint) Send(peer *handoff.Peer, message *handoff.Message) (step func()) {
	value, _ := e.streams.Load(attemptKey{message.VmId, message.AttemptId})
	if s, exists := value.(*stream); exists && s.claimKind(message.Kind) {
		return func() { _ = s.sendMessage(message) } // A failure closes the stream, and the Machine retries.
	}
	go e.sendOnNewStream(peer, message)
	return nil
}

// sendOnNewStream makes one attempt to deliver message and process its answers.
func (e *Endpoint) sendOnNewStream(peer *handoff.Peer, message *handoff.Message) {
	// That hold stops the reader of the attempt's stream, so the answer may already be there.
	e.waitForPhase(message.AttemptId, PhaseReplay)
	s, err := e.dialStream(context.Background(), e.config.Transport, peer, answerTimeout)
	if err == nil {
		err = s.exchangeMessage(message)
	}
	e.config.Logger.Debug("repeated a handoff message", "migration_id", fmt.Sprintf("%016x", message.AttemptId),
		"kind", message.Kind.String(), "peer", peer.Name, "end", err)
}

func (e *Endpoint) dialStream(ctx context.Context, dialer *transport.Transport, peer *handoff.Peer, timeout time.Duration) (*stream, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, err := dialer.Dial(ctx, peer.Address, pki.RoleHost, peer.Name)
	if err != nil {
		return nil, fmt.Errorf("%s is unreachable: %w", peer.Name, err)
	}
	return e.newStream(conn), nil
}
