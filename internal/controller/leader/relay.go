package leader

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/controller/core"
	"drainless/internal/controller/relay"
	"drainless/internal/controller/witness"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
)

const (
	// maxQueuedEnvelopes ends the link of a gateway that does not read.
	maxQueuedEnvelopes = 1 << 17
	// stampLifetime is how long an ended stream still outranks earlier ones. It is
	// finite because the clock of a node of an earlier release may step back.
	stampLifetime = 10 * time.Second
)

// gatewayLink is the stream of one gateway.
type gatewayLink struct {
	controller string
	queue      chan *relay.Envelope
	cancel     context.CancelCauseFunc
	// process is set by its first batch.
	process  process
	isBehind bool
	// firstBatch describes the gateway. witnessedPosition is what it was last told.
	firstBatch        *relay.Batch
	witnessedPosition *nodepb.LogPosition
	// reports is keyed like nodes, and is nil once the link has ended.
	reports map[uint64]witness.Session
	// nodes is keyed by the gateway's session number, and is nil once the link has ended.
	nodes map[uint64]*node
}

func (g *gatewayLink) send(envelope *relay.Envelope) {
	select {
	case g.queue <- envelope:
	default:
		g.cancel(errors.New("the gateway does not read its commands"))
	}
}

// node is the latest stream of a host or a store node.
type node struct {
	pki.Identity
	process process
	// These two order the node's Hellos.
	stamp       int64
	helloNumber uint64
	endTime     time.Time
	// link is nil once the stream has ended.
	link           *gatewayLink
	gatewaySession uint64
	session        core.Session
}

type sessionTable struct {
	links       map[*gatewayLink]struct{}
	nodes       map[pki.Identity]*node
	sessions    map[core.Session]*node
	lastSession core.Session
	// movedHosts are those whose streams balanceGateways has ended since a gateway last joined.
	movedHosts map[string]bool
}

func newSessionTable() sessionTable {
	return sessionTable{links: map[*gatewayLink]struct{}{}, nodes: map[pki.Identity]*node{}, sessions: map[core.Session]*node{}, movedHosts: map[string]bool{}}
}

func (t *sessionTable) sendToNode(session core.Session, envelope *relay.Envelope) {
	if target := t.sessions[session]; target != nil {
		envelope.Session = target.gatewaySession
		target.link.send(envelope)
	}
}

// ServeGateway runs the link of the controller with name until it or the term ends. While the
// core is loading, its keepalives let the gateway keep its nodes and queue their first Hellos.
func (l *Leader) ServeGateway(name string, stream relay.RelayService_RelayServer) error {
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	go func() {
		select {
		case <-l.ended:
			cancel(errNotLeader)
		case <-ctx.Done():
		}
	}()
	link := &gatewayLink{
		controller: name, queue: make(chan *relay.Envelope, maxQueuedEnvelopes), cancel: cancel, nodes: map[uint64]*node{}, reports: map[uint64]witness.Session{},
	}
	err := relay.Exchange(ctx, stream, link.queue, func(batch *relay.Batch) { l.receiveBatch(link, batch) })
	slog.Info("the link of a gateway has ended", "controller", name, "error", err)
	var isOpen bool
	l.updateTracker(func() {
		l.untrackLink(link)
		if isOpen = l.tracker.IsOpen(); !isOpen {
			link.nodes = nil
		}
	})
	if !isOpen {
		return err
	}
	l.updateInSteps(func() bool { return l.endLink(link) })
	return err
}

// updateInSteps repeats change, each time in an update of its own, until it reports that it is done or the term ends.
func (l *Leader) updateInSteps(change func() (isDone bool)) {
	for isDone := false; !isDone; {
		isDone = true
		l.updateOnceLoaded(func() { isDone = change() })
	}
}

// endLink ends the sessions of link until the core needs to settle, and reports whether none remains.
func (l *Leader) endLink(link *gatewayLink) bool {
	_, isRegistered := l.links[link]
	if isRegistered {
		l.core.StartWarmup()
	}
	for _, gatewaySession := range slices.Sorted(maps.Keys(link.nodes)) {
		if l.endSession(link.nodes[gatewaySession]); l.core.NeedsSettle() {
			return false
		}
	}
	link.nodes = nil
	if isRegistered {
		delete(l.links, link)
		l.core.Controllers.Disconnect(link.controller)
		l.updateControllerHealth(link.controller)
	}
	return true
}

// receiveBatch gives the core nothing while the records are closed.
func (l *Leader) receiveBatch(link *gatewayLink, batch *relay.Batch) {
	if link.firstBatch == nil {
		link.firstBatch = batch
	}
	if term := link.firstBatch.Term; term != 0 && term != l.term.Number {
		link.cancel(status.Errorf(codes.Unavailable, "the link is for term %d, and this is term %d", term, l.term.Number))
		return
	}
	var isOpen bool
	l.updateTracker(func() {
		l.applyPositions(link, batch)
		isOpen = l.tracker.IsOpen()
	})
	if isOpen {
		l.updateInSteps(func() bool {
			batch = &relay.Batch{Envelopes: l.applyBatch(link, batch)}
			return len(batch.Envelopes) == 0
		})
	}
}

// applyBatch returns the envelopes that remain once the core needs to settle.
func (l *Leader) applyBatch(link *gatewayLink, batch *relay.Batch) []*relay.Envelope {
	if _, isRegistered := l.links[link]; !isRegistered {
		if link.nodes == nil {
			return nil
		}
		if err := l.registerLink(link, link.firstBatch); err != nil {
			link.nodes = nil
			link.cancel(err)
			return nil
		}
	}
	for index, envelope := range batch.Envelopes {
		hostMessage, storeMessage := envelope.GetHostMessage(), envelope.GetStoreMessage()
		if hostMessage != nil {
			l.hostMessageCount++
		}
		switch sender := link.nodes[envelope.Session]; {
		case hostMessage.GetHello() != nil:
			l.applyHostHello(link, envelope, hostMessage.GetHello())
		case storeMessage.GetHello() != nil:
			l.applyStoreHello(link, envelope, storeMessage.GetHello())
		case envelope.GetGatewayHealth() != nil:
			link.isBehind = envelope.GetGatewayHealth().IsBehind
			l.updateControllerHealth(link.controller)
			if envelope.GetGatewayHealth().HasDeferredHellos {
				l.core.RecordDeferredHellos()
			}
		case sender == nil:
		case envelope.Body == nil:
			l.endSession(sender)
		case hostMessage != nil && sender.Role == pki.RoleHost:
			l.core.HandleHostMessage(sender.Name, hostMessage)
		case storeMessage.GetHeartbeat() != nil && sender.Role == pki.RoleStore:
			l.core.HandleStoreHeartbeat(sender.Name, storeMessage.GetHeartbeat())
		}
		if l.core.EndWriteGroup(); l.core.NeedsSettle() {
			return batch.Envelopes[index+1:]
		}
	}
	return nil
}

func (l *Leader) endSession(ended *node) {
	delete(ended.link.nodes, ended.gatewaySession)
	delete(l.sessions, ended.session)
	ended.link, ended.endTime = nil, time.Now()
	if ended.Role == pki.RoleHost {
		l.core.DisconnectHost(ended.Name)
	} else {
		l.core.DisconnectStore(ended.Name)
	}
	l.core.EndWriteGroup()
}
