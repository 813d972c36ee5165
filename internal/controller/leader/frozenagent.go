package leader

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"time"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/platform/presence"
	"drainless/internal/rpc/pki"
)

const (
	// agentDialTimeout covers one retransmission. Each confirmation of a host without power takes that long.
	agentDialTimeout      = 1500 * time.Millisecond
	agentHandshakeTimeout = 2 * time.Second
)

// checkHostAddress fails if anything at the host's handoff address shows that it runs.
func (s *Service) checkHostAddress(ctx context.Context, hostName, address string) error {
	hasGuests := make(chan bool, 1)
	go func() { hasGuests <- presence.Probe(ctx, address, hostName) }()
	agentResult := make(chan error, 1)
	go func() { agentResult <- s.checkAgentUnreachable(ctx, hostName, address, false) }()
	hasConnected, err := s.checkAgentNotFrozen(ctx, hostName, address)
	if err := cmp.Or(err, <-agentResult); err != nil {
		return err
	}
	// An agent may have died during its handshake, and only then does its launcher answer.
	if <-hasGuests || hasConnected && presence.Probe(ctx, address, hostName) {
		return newRunningGuestsError(hostName)
	}
	return ctx.Err()
}

// checkRefusedHostAddress is checkHostAddress for an address at which a refused process of another boot may listen.
func (s *Service) checkRefusedHostAddress(ctx context.Context, hostName, address string) error {
	if presence.Probe(ctx, address, hostName) {
		return newRunningGuestsError(hostName)
	}
	agentResult := make(chan error, 1)
	go func() { agentResult <- s.checkAgentUnreachable(ctx, hostName, address, true) }()
	_, err := s.checkAgentNotFrozen(ctx, hostName, address)
	return cmp.Or(<-agentResult, err)
}

func newRunningGuestsError(hostName string) error {
	return apicall.NewStateError("host %s is not down: its guests still run without their agent; start the agent, or power the host off first", hostName)
}

// checkAgentUnreachable fails if the host's agent accepts a connection like one from another host.
// With allowsValidCertificate it fails only for a revoked agent, whose guests no other check can notice.
func (s *Service) checkAgentUnreachable(ctx context.Context, hostName, address string, allowsValidCertificate bool) error {
	dialCtx, cancel := context.WithTimeout(ctx, agentHandshakeTimeout)
	defer cancel()
	connection, err := s.Transport.Dial(dialCtx, address, pki.RoleHost, hostName)
	if errors.Is(err, pki.ErrRevoked) {
		return apicall.NewStateError("host %s is not down: its agent answers at %s, with a revoked certificate; give it a new one, or power it off first", hostName, address)
	} else if err != nil {
		return ctx.Err()
	}
	defer connection.Close()
	if allowsValidCertificate {
		return nil
	}
	return apicall.NewStateError("host %s is not down: its agent answers at %s; restore its connection to the controllers, or power it off first", hostName, address)
}

// checkAgentNotFrozen fails if the host's kernel accepts a connection to address, and no process answers on it.
// It also fails if the answer has an expired or untrusted certificate of the host, which checkAgentUnreachable cannot accept.
func (s *Service) checkAgentNotFrozen(ctx context.Context, hostName, address string) (hasConnected bool, err error) {
	socket, err := (&net.Dialer{Timeout: agentDialTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return false, ctx.Err()
	}
	defer socket.Close()
	if err = socket.SetDeadline(time.Now().Add(agentHandshakeTimeout)); err == nil {
		err = tls.Client(socket, s.Credentials.NewClientTLSConfig(pki.RoleHost, hostName)).HandshakeContext(ctx)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return true, apicall.NewStateError("host %s is not down: %s accepts connections and does not answer, so its agent is frozen; restart the agent or power the host off first, or stop the proxy or other program that has this address", hostName, address)
	}
	if invalid, isInvalid := errors.AsType[*tls.CertificateVerificationError](err); isInvalid {
		if peer, _ := pki.ParseIdentity(invalid.UnverifiedCertificates[0]); peer == (pki.Identity{Role: pki.RoleHost, Name: hostName}) {
			return true, apicall.NewStateError("host %s is not down: its agent answers at %s, with a certificate that is not valid (%v); give it a new one, or power it off first", hostName, address, invalid.Err)
		}
	}
	return true, ctx.Err()
}
