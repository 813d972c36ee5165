// Package transport makes every TCP connection of a node, raw or gRPC, with
// mutual TLS 1.3. Peers are verified by role and name, not by address.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/vdisk"
)

const handshakeTimeout = 20 * time.Second

// Conn is an authenticated connection. Close never blocks. A Write that has
// failed, also by its deadline, makes the connection unusable; a Read may be
// repeated after a timeout.
type Conn interface {
	net.Conn
	// TryRead is Read, except that it returns 0 and no error instead of waiting for the peer.
	TryRead(destination []byte) (int, error)
	// WriteParts is Write for the concatenation of parts, which saves a copy of the large ones.
	WriteParts(parts [][]byte) error
	// Peer returns the verified identity of the other side.
	Peer() pki.Identity
	// PeerCertificate returns the id of the other side's certificate.
	PeerCertificate() pki.CertificateID
	// NegotiatedProtocol returns the ALPN result, which is empty if either side offered no name.
	NegotiatedProtocol() string
	// ReadTCPInfo returns the kernel's statistics of the socket. It fails once the connection is closed.
	ReadTCPInfo() (*unix.TCPInfo, error)
}

// LinkFaults disturbs the traffic from chosen peers. *fault.Injector implements it.
type LinkFaults interface {
	// WrapConn returns conn with the faults applied to the bytes that it receives.
	WrapConn(conn Conn) Conn
	// WaitForLink blocks for as long as a message from peer would be held.
	WaitForLink(ctx context.Context, peer string) error
}

// Transport dials and listens with the credentials of one node.
type Transport struct {
	credentials *pki.Credentials
	faults      LinkFaults
	dialer      net.Dialer
	protocols   []string
	// pendingLimit replaces maxPendingCount unless it is zero.
	pendingLimit       int
	admitsRevokedPeers bool
	usesReno           bool
}

// New returns a Transport. faults may be nil.
func New(credentials *pki.Credentials, faults LinkFaults) *Transport {
	return &Transport{credentials: credentials, faults: faults}
}

// WithUnsentLimit returns a copy of t whose Dial sets TCP_NOTSENT_LOWAT: a Write waits
// while the kernel has over limitBytes that it has not sent. The bytes in flight are not limited.
func (t *Transport) WithUnsentLimit(limitBytes int) *Transport {
	limited := *t
	limited.dialer.Control = NewTCPOptionSetter(unix.TCP_NOTSENT_LOWAT, limitBytes)
	return &limited
}

// NewTCPOptionSetter returns a net.Dialer.Control that sets a socket option of the level IPPROTO_TCP.
func NewTCPOptionSetter(option, value int) func(network, address string, raw syscall.RawConn) error {
	return func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(descriptor uintptr) {
			err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, value)
		})
		return cmp.Or(controlErr, os.NewSyscallError("setsockopt", err))
	}
}

// WithProtocols returns a copy of t whose Dial and Listen offer the ALPN names, in order of preference.
func (t *Transport) WithProtocols(names []string) *Transport {
	negotiating := *t
	negotiating.protocols = names
	return &negotiating
}

// WithPendingLimit returns a copy of t whose listeners have at most maxCount handshakes in progress.
func (t *Transport) WithPendingLimit(maxCount int) *Transport {
	limited := *t
	limited.pendingLimit = min(maxCount, maxPendingCount)
	return &limited
}

// Identity returns the identity that the Transport presents.
func (t *Transport) Identity() pki.Identity { return t.credentials.Identity() }

// GrantVerifier returns the verifier of the cluster whose credentials the Transport has.
func (t *Transport) GrantVerifier() vdisk.Verifier { return t.credentials.GrantVerifier() }

// Dial connects to the node at address, which must have role and, unless it is
// empty, name. ctx bounds the call, not the connection. In TLS 1.3 a server's
// refusal of this node appears as an error of the first Read.
func (t *Transport) Dial(ctx context.Context, address string, role pki.Role, name string) (Conn, error) {
	socket, err := t.dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	config := t.credentials.NewClientTLSConfig(role, name)
	config.NextProtos = t.protocols
	return t.performClientHandshake(ctx, socket, config)
}

func (t *Transport) performClientHandshake(ctx context.Context, socket net.Conn, config *tls.Config) (Conn, error) {
	conn, err := t.performHandshake(ctx, socket, tls.Client, config)
	if err != nil || t.faults == nil {
		return conn, err
	}
	if err := t.faults.WaitForLink(ctx, conn.Peer().Name); err != nil {
		conn.Close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", socket.RemoteAddr(), err)
	}
	return conn, nil
}

// performHandshake runs one side of the handshake. It closes socket on an error.
func (t *Transport) performHandshake(ctx context.Context, socket net.Conn, newSide func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := newSecureConn(ctx, socket, newSide, config)
	if err == nil && t.usesReno {
		err = selectReno(conn.socket.raw)
	}
	if err == nil {
		err = t.watchPeer(conn)
	}
	if err != nil {
		socket.Close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", socket.RemoteAddr(), err)
	}
	if t.faults != nil {
		return t.faults.WrapConn(conn), nil
	}
	return conn, nil
}
