package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
)

func TestSilentPeersDelayAHandshakeButDoNotBlockIt(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	server := New(authority.Issue(pki.RoleController, "controller-0"), nil).NewServer(pki.RoleOperator)
	grpc_health_v1.RegisterHealthServer(server, operatorOnlyService{})
	listener, err := net.Listen("tcp", loopbackAddress)
	require.NoError(t, err)
	go func() { _ = server.Serve(LimitHandshakes(listener)) }()
	t.Cleanup(server.Stop)

	start := time.Now()
	for range maxHandshakeCount {
		silent, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { silent.Close() })
	}
	client, err := New(authority.Issue(pki.RoleOperator, "caller"), nil).NewClient([]string{listener.Addr().String()}, pki.RoleController)
	require.NoError(t, err)
	defer client.Close()
	_, err = grpc_health_v1.NewHealthClient(client).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{}, grpc.WaitForReady(true))
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(start), admissionTimeout)
}
