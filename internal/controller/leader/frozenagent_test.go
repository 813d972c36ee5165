package leader

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
)

func TestAgentWithAnUntrustedCertificateIsNotDown(t *testing.T) {
	s := &Service{Credentials: pkitest.NewAuthority(t).Issue(pki.RoleController, "controller-0")}
	agent := pkitest.NewAuthority(t).Issue(pki.RoleHost, "host-0")
	listener, err := tls.Listen("tcp", "127.0.0.1:0", agent.NewServerTLSConfig(pki.RoleController))
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			_, _ = socket.Read(make([]byte, 1)) // It runs the handshake, which fails.
			socket.Close()
		}
	}()
	_, err = s.checkAgentNotFrozen(t.Context(), "host-0", listener.Addr().String())
	require.ErrorContains(t, err, "with a certificate that is not valid")
	_, err = s.checkAgentNotFrozen(t.Context(), "host-1", listener.Addr().String())
	require.NoError(t, err, "another host has taken the address")
}

func TestFrozenAgentIsNotDownBesideARefusedProcess(t *testing.T) {
	credentials := pkitest.NewAuthority(t).Issue(pki.RoleController, "controller-0")
	s := &Service{Credentials: credentials, Transport: transport.New(credentials, nil)}
	// The kernel completes the connections that this listener never accepts.
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.ErrorContains(t, s.checkRefusedHostAddress(t.Context(), "host-0", listener.Addr().String()), "its agent is frozen")
	require.NoError(t, listener.Close())
}
