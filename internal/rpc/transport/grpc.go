package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"
	"google.golang.org/grpc/status"

	"drainless/internal/rpc/pki"
)

// MaxMessageBytes bounds a received gRPC message.
const MaxMessageBytes = 64 << 20

// keepaliveInterval is the lowest that a gRPC client supports.
const keepaliveInterval = 10 * time.Second

// NewServer returns a gRPC server for peers with one of allowedRoles. Serve it
// on a plain TCP listener from net.Listen: the server runs the handshakes.
func (t *Transport) NewServer(allowedRoles ...pki.Role) *grpc.Server {
	return grpc.NewServer(t.GetServerOptions(allowedRoles...)...)
}

// GetServerOptions returns the options of NewServer, for a caller that adds its own.
func (t *Transport) GetServerOptions(allowedRoles ...pki.Role) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.Creds(grpcCredentials{transport: t, peerRoles: allowedRoles}),
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2, PermitWithoutStream: true}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 3 * keepaliveInterval, Timeout: keepaliveInterval}),
	}
}

// NewClient returns a gRPC client that uses the first of addresses that
// answers with role, and reconnects within a second. options override the defaults.
func (t *Transport) NewClient(addresses []string, role pki.Role, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	if len(addresses) == 0 {
		return nil, errors.New("the list of " + string(role) + " addresses is empty")
	}
	var state resolver.State
	for _, address := range addresses {
		state.Addresses = append(state.Addresses, resolver.Address{Addr: address})
	}
	staticResolver := manual.NewBuilderWithScheme("drainless")
	staticResolver.InitialState(state)
	return grpc.NewClient("drainless:///"+role.GetServerName(), append([]grpc.DialOption{
		grpc.WithResolvers(staticResolver),
		grpc.WithNoProxy(),
		grpc.WithTransportCredentials(grpcCredentials{transport: t, peerRoles: []pki.Role{role}}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxMessageBytes)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveInterval}),
		WithMaxReconnectDelay(time.Second),
	}, options...)...)
}

// WithMaxReconnectDelay is an option of NewClient that bounds the backoff between dials.
func WithMaxReconnectDelay(maxDelay time.Duration) grpc.DialOption {
	return grpc.WithConnectParams(grpc.ConnectParams{
		Backoff:           backoff.Config{BaseDelay: maxDelay / 20, Multiplier: 1.6, Jitter: 0.2, MaxDelay: maxDelay},
		MinConnectTimeout: handshakeTimeout,
	})
}

func getAuthInfo(ctx context.Context) (info authInfo, isVerified bool) {
	if remote, ok := peer.FromContext(ctx); ok {
		info, isVerified = remote.AuthInfo.(authInfo)
	}
	return info, isVerified
}

// GetPeer returns the verified identity of the other side of the RPC in ctx.
// Its error is a gRPC status.
func GetPeer(ctx context.Context) (pki.Identity, error) {
	if info, isVerified := getAuthInfo(ctx); isVerified {
		return info.identity, nil
	}
	return pki.Identity{}, status.Error(codes.Unauthenticated, "the call has no verified peer")
}

// GetPeerCertificate returns the id of the certificate of GetPeer, or the zero value if that fails.
func GetPeerCertificate(ctx context.Context) pki.CertificateID {
	info, _ := getAuthInfo(ctx)
	return info.certificate
}

// RequireRole is GetPeer, and fails with PermissionDenied unless the peer has one of allowedRoles.
func RequireRole(ctx context.Context, allowedRoles ...pki.Role) (pki.Identity, error) {
	identity, err := GetPeer(ctx)
	if err == nil && !slices.Contains(allowedRoles, identity.Role) {
		return identity, status.Errorf(codes.PermissionDenied, "caller is %s, expected one of the roles %v", identity, allowedRoles)
	}
	return identity, err
}

type authInfo struct {
	credentials.CommonAuthInfo
	identity    pki.Identity
	certificate pki.CertificateID
}

func (authInfo) AuthType() string { return "tls" }

// grpcCredentials gives gRPC the same connections as Dial and Listen, link faults included.
type grpcCredentials struct {
	transport *Transport
	// peerRoles has one element for a client.
	peerRoles []pki.Role
}

var grpcProtocols = []string{"h2"}

func (c grpcCredentials) ClientHandshake(ctx context.Context, _ string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	config := c.transport.credentials.NewClientTLSConfig(c.peerRoles[0], "")
	config.NextProtos = grpcProtocols
	return addAuthInfo(c.transport.performClientHandshake(ctx, socket, config))
}

func (c grpcCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	config := c.transport.credentials.NewServerTLSConfig(c.peerRoles...)
	config.NextProtos = grpcProtocols
	return addAuthInfo(c.transport.performHandshake(context.Background(), socket, tls.Server, config))
}

func addAuthInfo(conn Conn, err error) (net.Conn, credentials.AuthInfo, error) {
	if err != nil {
		return nil, nil, err
	}
	return conn, authInfo{credentials.CommonAuthInfo{SecurityLevel: credentials.PrivacyAndIntegrity}, conn.Peer(), conn.PeerCertificate()}, nil
}

func (grpcCredentials) Info() credentials.ProtocolInfo {
	return credentials.ProtocolInfo{SecurityProtocol: "tls"}
}

func (c grpcCredentials) Clone() credentials.TransportCredentials { return c }

func (grpcCredentials) OverrideServerName(string) error {
	return errors.New("the server name is fixed by the peer's role")
}
