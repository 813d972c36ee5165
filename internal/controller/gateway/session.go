package gateway

import (
	"context"
	"math/bits"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/controller/relay"
	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

// maxQueuedCommands ends the stream of a node that does not read. It loses
// nothing: the leader sends again whatever the next Hello does not show as done.
const maxQueuedCommands = 1 << 16

var (
	errSilent   = status.Errorf(codes.Unavailable, "the node sent nothing for %s", nodelink.SilenceTimeout)
	errIsolated = status.Errorf(codes.Unavailable, "this controller has had no leader for %s", isolationTimeout)
	errBacklog  = status.Errorf(codes.Unavailable, "more than %d commands wait for the node", maxQueuedCommands)
)

// mirror is a node's state as its messages have described it.
type mirror[Message, Command any] interface {
	classify(message *Message) (isHello, isHeartbeat bool)
	// apply validates and records a message, and returns what the leader needs of it, or nil.
	apply(message *Message) (*relay.Envelope, error)
	// getReplayBacklog returns the length of the leader's queue above which its Hello is deferred.
	getReplayBacklog() int
	// buildHello returns a Hello with the current state.
	buildHello() *relay.Envelope
	// listReportsAfterHello returns the part of that state which a node sends in further messages.
	listReportsAfterHello() []*relay.Envelope
	// unwrap records a command, and returns what the node needs of it, or nil.
	unwrap(envelope *relay.Envelope) *Command
	buildHeartbeatAnswer(position *nodepb.LogPosition, revocationDigest uint64) *Command
	// buildPositionReport leaves out what only the stream's metadata has.
	buildPositionReport() *relay.PositionReport
}

type session[Message, Command any] struct {
	gateway     *Gateway
	id          uint64
	node        string
	role        pki.Role
	certificate pki.CertificateID
	stamp       int64
	canWitness  bool
	// position is what the node remembers of the records.
	position nodelink.PositionTracker
	stream   grpc.BidiStreamingServer[Message, Command]
	cancel   context.CancelCauseFunc

	// relayMutex orders what is sent to the leader. It is taken before mutex.
	relayMutex sync.Mutex
	hasHello   bool
	// helloCount is the number of Hellos that have gone to a leader.
	helloCount uint64
	isClosed   bool
	// deferralCount is the number of consecutive messages at which the Hello was deferred.
	deferralCount int

	mutex  sync.Mutex
	mirror mirror[Message, Command]
	// checkedLink has accepted the node's position. A change also needs relayMutex.
	checkedLink *leaderLink
	// link has had the node's Hello.
	link      *leaderLink
	commands  []*Command
	isSending bool
}

func serveNode[Message, Command any](g *Gateway, role pki.Role, stream grpc.BidiStreamingServer[Message, Command], state mirror[Message, Command]) error {
	identity, err := transport.RequireRole(stream.Context(), role)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	s := &session[Message, Command]{gateway: g, node: identity.Name, role: role, stamp: nodelink.GetStamp(ctx), stream: stream, cancel: cancel, mirror: state}
	s.certificate = transport.GetPeerCertificate(ctx)
	s.position.RecordStream(ctx)
	s.canWitness = nodelink.CanWitness(ctx)
	if err := g.addSession(s, &s.id); err != nil {
		g.refusalLog.Do(func() { g.config.Logger.Warn("refusing a node", "node", s.node, "error", err) })
		return err
	}
	defer s.close()

	go func() { cancel(s.receiveMessages()) }()
	<-ctx.Done()
	return context.Cause(ctx)
}

func (s *session[Message, Command]) receiveMessages() error {
	watchdog := time.AfterFunc(nodelink.SilenceTimeout, func() { s.cancel(errSilent) })
	defer watchdog.Stop()
	for {
		message, err := s.stream.Recv()
		if err != nil {
			return err
		}
		if s.gateway.isIsolated() {
			return errIsolated
		}
		watchdog.Stop()
		if err := s.relayMessage(message); err != nil {
			s.gateway.refusalLog.Do(func() { s.gateway.config.Logger.Warn("refusing a node's message", "node", s.node, "error", err) })
			return err
		}
		watchdog.Reset(nodelink.SilenceTimeout)
	}
}

func (s *session[Message, Command]) relayMessage(message *Message) error {
	s.relayMutex.Lock()
	defer s.relayMutex.Unlock()
	isHello, isHeartbeat := s.mirror.classify(message)
	if !s.hasHello && !isHello {
		return status.Error(codes.InvalidArgument, "the first message must be a Hello")
	}
	if s.isClosed {
		return nil
	}
	link := s.gateway.link.Load()
	var hello, envelope *relay.Envelope
	var reports []*relay.Envelope
	var err error
	if isHello {
		s.mutex.Lock()
		hello, err = s.mirror.apply(message)
		s.mutex.Unlock()
		if s.hasHello = err == nil; err != nil {
			return err
		}
	}
	if err := s.checkPosition(link); err != nil {
		return err
	}
	if storeMessage, _ := any(message).(*nodepb.StoreMessage); storeMessage.GetSavedPosition() != nil {
		if link != nil {
			link.send(&relay.Envelope{Session: s.id, Body: &relay.Envelope_StoreMessage{StoreMessage: storeMessage}})
		}
		return nil
	}

	s.mutex.Lock()
	if link != nil && !link.takesHellos() || (isHello || isHeartbeat) && s.shouldDeferHello(link) {
		// The mirror keeps this message's reports until a later heartbeat replays the Hello.
		link = nil
	}
	if !isHello {
		if link != nil && link != s.link {
			hello, reports = s.mirror.buildHello(), s.mirror.listReportsAfterHello()
		}
		envelope, err = s.mirror.apply(message)
	}
	if err == nil {
		s.link = link
	}
	if isHeartbeat {
		s.queueCommand(s.buildHeartbeatAnswer(link))
	}
	s.mutex.Unlock()

	if err != nil || link == nil {
		return err
	}
	if hello != nil {
		s.helloCount++
		hello.Stamp, hello.HelloNumber = s.stamp, s.helloCount
		link.send(s.addIdentity(hello))
	}
	if envelope != nil {
		reports = append(reports, envelope)
	}
	for _, report := range reports {
		report.Session = s.id
		link.send(report)
	}
	return nil
}

// buildHeartbeatAnswer sends the digest only beside a position, without which the node would take it for a command.
func (s *session[Message, Command]) buildHeartbeatAnswer(link *leaderLink) *Command {
	position := s.advancePosition(link)
	if position == nil {
		return s.mirror.buildHeartbeatAnswer(nil, 0)
	}
	return s.mirror.buildHeartbeatAnswer(position, s.gateway.config.Transport.GetRevocations().GetDigest())
}

// addIdentity names the stream, its node and its certificate in envelope.
func (s *session[Message, Command]) addIdentity(envelope *relay.Envelope) *relay.Envelope {
	envelope.Session, envelope.Node = s.id, s.node
	envelope.CertificateSerialNumber, envelope.CertificateNotBeforeUnix = s.certificate.SerialNumber, s.certificate.NotBeforeUnix
	envelope.CertificateAuthorityIds = s.certificate.AuthorityIDs
	return envelope
}

// shouldDeferHello reports whether link lacks the node's Hello and is too busy for it. It needs both mutexes.
func (s *session[Message, Command]) shouldDeferHello(link *leaderLink) bool {
	if link == nil || link == s.link {
		return false
	}
	backlog := s.mirror.getReplayBacklog() << min(s.deferralCount/deferralsPerDoubling, bits.Len(busyHostReplayBacklog))
	if link.getBacklog() > min(backlog, busyHostReplayBacklog) {
		s.deferralCount++
		link.hasDeferredHellos.Store(true)
		return true
	}
	s.deferralCount = 0
	return false
}

func (s *session[Message, Command]) close() {
	s.gateway.mutex.Lock()
	delete(s.gateway.sessions, s.id)
	s.gateway.mutex.Unlock()

	s.relayMutex.Lock()
	defer s.relayMutex.Unlock()
	s.isClosed = true
	if s.checkedLink != nil {
		s.checkedLink.send(&relay.Envelope{Session: s.id})
	}
}

func (s *session[Message, Command]) deliver(link *leaderLink, envelope *relay.Envelope) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch position := envelope.GetStoreCommand().GetPositionToSave(); {
	case position != nil && link == s.checkedLink:
		s.position.FollowPosition(position)
		s.queueCommand(s.mirror.unwrap(envelope))
	case link != s.link:
	case envelope.Refusal != "":
		s.cancel(status.Error(codes.FailedPrecondition, envelope.Refusal))
	case envelope.Body == nil:
		s.cancel(nodelink.NewReplacedError(envelope.Stamp))
	default:
		if command := s.mirror.unwrap(envelope); command != nil {
			s.queueCommand(command)
		}
	}
}

// queueCommand needs the mutex. An idle session has no goroutine for sending.
func (s *session[Message, Command]) queueCommand(command *Command) {
	if len(s.commands) == maxQueuedCommands {
		s.cancel(errBacklog)
		return
	}
	s.commands = append(s.commands, command)
	if !s.isSending {
		s.isSending = true
		go s.sendCommands()
	}
}

func (s *session[Message, Command]) sendCommands() {
	for {
		s.mutex.Lock()
		commands := s.commands
		s.commands, s.isSending = nil, len(commands) > 0
		s.mutex.Unlock()
		if len(commands) == 0 {
			return
		}
		for _, command := range commands {
			if err := s.stream.Send(command); err != nil {
				s.cancel(err)
				return
			}
		}
	}
}
