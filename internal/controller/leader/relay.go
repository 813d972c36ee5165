package leader

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"drainless/internal/controller/core"
	"drainless/internal/controller/relay"
	"drainless/internal/rpc/pki"
)

const (
	// maxQueuedEnvelopes ends the link of a gateway that does not read.
	maxQueuedEnvelopes = 1 << 17
	// stampLifetime is how long an ended stream still outranks earlier ones. It is
	// finite because a node's clock may step back.
	stampLifetime = 10 * time.Second
)

// gatewayLink is the stream of one gateway.
type gatewayLink struct {
	controller string
	queue      chan *relay.Envelope
	cancel     context.CancelCauseFunc
	// isRegistered is set by its first batch.
	isRegistered bool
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
	stamp   int64
	endTime time.Time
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
	link := &gatewayLink{controller: name, queue: make(chan *relay.Envelope, maxQueuedEnvelopes), cancel: cancel, nodes: map[uint64]*node{}}
	err := relay.Exchange(ctx, stream, link.queue, func(batch *relay.Batch) {
		l.updateOnceLoaded(func() { l.applyBatch(link, batch) })
	})
	l.updateOnceLoaded(func() {
		for _, gatewaySession := range slices.Sorted(maps.Keys(link.nodes)) {
			l.endSession(link.nodes[gatewaySession])
		}
		if link.isRegistered {
			l.core.DisconnectController(name)
		}
		l.core.StartWarmup()
		link.nodes = nil
		delete(l.links, link)
	})
	slog.Info("the link of a gateway has ended", "controller", name, "error", err)
	return err
}

func (l *Leader) applyBatch(link *gatewayLink, batch *relay.Batch) {
	if link.nodes == nil {
		return
	}
	l.links[link] = struct{}{}
	if batch.Address != "" && !link.isRegistered {
		link.isRegistered = true
		clear(l.movedHosts)
		l.core.RegisterController(link.controller, batch.Address)
		l.core.ConnectController(link.controller, batch.Features)
	}
	for _, envelope := range batch.Envelopes {
		hostMessage, storeMessage := envelope.GetHostMessage(), envelope.GetStoreMessage()
		if hostMessage != nil {
			l.hostMessageCount++
		}
		switch sender := link.nodes[envelope.Session]; {
		case hostMessage.GetHello() != nil:
			if sender = l.startSession(link, envelope, pki.RoleHost, hostMessage.GetHello().Features); sender != nil {
				l.core.ConnectHost(sender.Name, link.controller, sender.session, hostMessage.GetHello())
			}
		case storeMessage.GetHello() != nil:
			if sender = l.startSession(link, envelope, pki.RoleStore, storeMessage.GetHello().Features); sender != nil {
				l.core.ConnectStore(sender.Name, sender.session, storeMessage.GetHello())
			}
		case sender == nil:
		case envelope.Body == nil:
			l.endSession(sender)
		case hostMessage != nil && sender.Role == pki.RoleHost:
			l.core.HandleHostMessage(sender.Name, hostMessage)
		case storeMessage.GetHeartbeat() != nil && sender.Role == pki.RoleStore:
			l.core.HandleStoreHeartbeat(sender.Name, storeMessage.GetHeartbeat())
		}
	}
}

// startSession returns nil if the node is refused or has opened a later stream, whose state this Hello must not replace.
func (l *Leader) startSession(link *gatewayLink, envelope *relay.Envelope, role pki.Role, features []string) *node {
	identity := pki.Identity{Name: envelope.Node, Role: role}
	previous := l.nodes[identity]
	if previous != nil && previous.stamp > envelope.Stamp && (previous.link != nil || time.Since(previous.endTime) < stampLifetime) {
		link.send(&relay.Envelope{Session: envelope.Session})
		return nil
	}
	if err := l.core.AdmitFeatures(identity, features); err != nil {
		link.send(&relay.Envelope{Session: envelope.Session, Refusal: err.Error()})
		return nil
	}
	if previous != nil && previous.link != nil {
		if previous.link != link || previous.gatewaySession != envelope.Session {
			previous.link.send(&relay.Envelope{Session: previous.gatewaySession})
		}
		l.endSession(previous)
	}
	l.lastSession++
	started := &node{Identity: identity, stamp: envelope.Stamp, link: link, gatewaySession: envelope.Session, session: l.lastSession}
	l.nodes[identity], l.sessions[started.session], link.nodes[envelope.Session] = started, started, started
	return started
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
}
