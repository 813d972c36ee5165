package leader

import (
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/record"
	"drainless/internal/controller/relay"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/origin"
	"drainless/internal/rpc/pki"
)

// process is what a node says about where it runs. Two that are equal cannot run at
// once, since each locks its directory and binds its address, so the later is a restart.
type process struct {
	address string
	origin  *nodepb.Origin
}

// checkSameProcess returns the cause for which newcomer may not replace the connected process of identity.
func checkSameProcess(identity pki.Identity, connected, newcomer process) error {
	difference := origin.Compare(connected.origin, newcomer.origin)
	if difference == "" && connected.address != newcomer.address {
		difference = "at " + newcomer.address
	}
	if difference == "" {
		return nil
	}
	return fmt.Errorf("%s %s is already connected from another process, at %s, and this one runs %s; each node needs its own certificate",
		identity.Role, identity.Name, connected.address, difference)
}

// registerLink applies the first batch of a link. Its error is a gRPC status.
func (l *Leader) registerLink(link *gatewayLink, batch *relay.Batch) error {
	identity := pki.Identity{Name: link.controller, Role: pki.RoleController}
	if err := l.core.Features.AdmitNode(identity, batch.Features); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	link.process = process{address: batch.Address, origin: batch.Origin}
	for other := range l.links {
		if other.controller != link.controller {
			continue
		}
		if err := checkSameProcess(identity, other.process, link.process); err != nil {
			l.core.Features.RecordRefusal(identity, err.Error())
			return status.Error(codes.FailedPrecondition, err.Error())
		}
	}
	l.links[link] = struct{}{}
	clear(l.movedHosts)
	l.core.Machines.RecordProcessAge(pki.Identity{Role: pki.RoleController, Name: link.controller}, batch.ProcessAgeNs)
	l.core.Controllers.Register(link.controller, batch.Address, batch.Origin)
	l.core.Controllers.Connect(link.controller, batch.ProcessId, batch.Features)
	l.updateControllerHealth(link.controller)
	return nil
}

func (l *Leader) updateControllerHealth(name string) {
	isHealthy := false
	for link := range l.links {
		isHealthy = isHealthy || link.controller == name && !link.isBehind
	}
	l.core.Controllers.SetHealth(name, isHealthy)
}

func (l *Leader) applyHostHello(link *gatewayLink, envelope *relay.Envelope, hello *nodepb.HostHello) {
	candidate := newNode(link, envelope, pki.RoleHost, process{address: hello.HandoffAddress, origin: hello.Origin})
	certificate := getCertificateID(envelope)
	if err := l.checkCertificate(candidate.Identity, certificate); err != nil {
		l.refuseProcess(candidate, err)
		return
	}
	if !l.admitNode(candidate, hello.Features) {
		return
	}
	switch check, err := l.core.Machines.AdmitHost(candidate.Name, hello); {
	case err != nil:
		l.refuseProcess(candidate, err)
	case check != nil:
		command := &nodepb.HostCommand{Body: &nodepb.HostCommand_CheckBoot{CheckBoot: check}}
		link.send(&relay.Envelope{Session: envelope.Session, Body: &relay.Envelope_HostCommand{HostCommand: command}})
	default:
		l.startSession(candidate)
		l.core.ConnectHost(candidate.Name, link.controller, candidate.session, hello)
		l.core.RecordHostCertificate(candidate.Name, certificate)
	}
}

func (l *Leader) applyStoreHello(link *gatewayLink, envelope *relay.Envelope, hello *nodepb.StoreHello) {
	candidate := newNode(link, envelope, pki.RoleStore, process{address: hello.Address, origin: hello.Origin})
	if err := l.checkCertificate(candidate.Identity, getCertificateID(envelope)); err != nil {
		l.refuseProcess(candidate, err)
	} else if l.admitNode(candidate, hello.Features) {
		l.startSession(candidate)
		l.core.ConnectStore(candidate.Name, candidate.session, hello)
	}
}

func getCertificateID(envelope *relay.Envelope) pki.CertificateID {
	return pki.CertificateID{SerialNumber: envelope.CertificateSerialNumber, NotBeforeUnix: envelope.CertificateNotBeforeUnix, AuthorityIDs: envelope.CertificateAuthorityIds}
}

// loadRevocations returns a read-only set.
func loadRevocations(records []record.Record) *machine.Revocations {
	return machine.LoadRevocations(nil, record.Select[*record.Revocation](records))
}

func newNode(link *gatewayLink, envelope *relay.Envelope, role pki.Role, sender process) *node {
	return &node{
		Identity: pki.Identity{Name: envelope.Node, Role: role}, process: sender,
		stamp: envelope.Stamp, helloNumber: envelope.HelloNumber, link: link, gatewaySession: envelope.Session,
	}
}

// admitNode ends the stream of candidate and returns false unless its Hello may replace the node's last one.
func (l *Leader) admitNode(candidate *node, features []string) bool {
	previous := l.nodes[candidate.Identity]
	if previous != nil && candidate.isStale(previous, time.Now()) {
		// If the stream is in use after all, the node opens one with a later stamp.
		candidate.link.send(&relay.Envelope{Session: candidate.gatewaySession, Stamp: previous.stamp})
		return false
	}
	if previous != nil && previous.link != nil {
		if err := checkSameProcess(candidate.Identity, previous.process, candidate.process); err != nil {
			l.refuseProcess(candidate, err)
			return false
		}
	}
	err := l.core.Features.AdmitNode(candidate.Identity, features)
	if err != nil {
		candidate.link.send(&relay.Envelope{Session: candidate.gatewaySession, Refusal: err.Error()})
	}
	return err == nil
}

func (l *Leader) refuseProcess(candidate *node, cause error) {
	l.core.Features.RecordRefusal(candidate.Identity, cause.Error())
	candidate.link.send(&relay.Envelope{Session: candidate.gatewaySession, Refusal: cause.Error()})
}

// isStale reports whether the Hello of n may describe an earlier state than that of previous:
// the node has opened a later stream, or the gateway has since replayed this one on another link.
func (n *node) isStale(previous *node, now time.Time) bool {
	if n.stamp == previous.stamp {
		return !n.sharesStream(previous) && n.helloNumber <= previous.helloNumber
	}
	return n.stamp < previous.stamp && (previous.link != nil || now.Sub(previous.endTime) < stampLifetime)
}

func (n *node) sharesStream(other *node) bool {
	return n.link == other.link && n.gatewaySession == other.gatewaySession
}

// startSession replaces the node's session, if it has one.
func (l *Leader) startSession(started *node) {
	if previous := l.nodes[started.Identity]; previous != nil && previous.link != nil {
		if !started.sharesStream(previous) {
			previous.link.send(&relay.Envelope{Session: previous.gatewaySession})
		}
		l.endSession(previous)
	}
	l.lastSession++
	started.session = l.lastSession
	l.nodes[started.Identity], l.sessions[started.session], started.link.nodes[started.gatewaySession] = started, started, started
}
