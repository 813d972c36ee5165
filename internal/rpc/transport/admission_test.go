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

// connectAfter opens peerCount connections that send prefix, and returns the time until a real client has an answer.
func connectAfter(t *testing.T, peerCount int, prefix []byte) time.Duration {
	authority := pkitest.NewAuthority(t)
	server := New(authority.Issue(pki.RoleController, "controller-0"), nil).NewServer(pki.RoleOperator)
	grpc_health_v1.RegisterHealthServer(server, operatorOnlyService{})
	listener, err := net.Listen("tcp", loopbackAddress)
	require.NoError(t, err)
	go func() { _ = server.Serve(LimitHandshakes(listener)) }()
	t.Cleanup(server.Stop)

	start := time.Now()
	for range peerCount {
		silent, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { silent.Close() })
		_, err = silent.Write(prefix)
		require.NoError(t, err)
	}
	client, err := New(authority.Issue(pki.RoleOperator, "caller"), nil).NewClient([]string{listener.Addr().String()}, pki.RoleController)
	require.NoError(t, err)
	defer client.Close()
	_, err = grpc_health_v1.NewHealthClient(client).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{}, grpc.WaitForReady(true))
	require.NoError(t, err)
	return time.Since(start)
}

func TestSlowPeersDelayAHandshakeButDoNotBlockIt(t *testing.T) {
	// The record has only the start of a ClientHello.
	require.GreaterOrEqual(t, connectAfter(t, 2*maxHandshakeCount, []byte("\x16\x03\x01\x00\x04\x01\x00\x01\x00")), admissionTimeout)
}

func TestPeersWithoutAWholeRecordAreNotAdmitted(t *testing.T) {
	socket, err := net.Listen("tcp", loopbackAddress)
	require.NoError(t, err)
	listener := LimitHandshakes(socket)
	defer listener.Close()
	var last net.Conn
	for _, prefix := range []string{"", "\x16", "\x16\x03\x01\x00\x02\x01", "\x16\x03\x01\x00\x01\x01"} {
		last, err = net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer last.Close()
		_, err = last.Write([]byte(prefix))
		require.NoError(t, err)
	}
	admitted, err := listener.Accept()
	require.NoError(t, err)
	defer admitted.Close()
	require.Equal(t, last.LocalAddr().String(), admitted.RemoteAddr().String())
}
