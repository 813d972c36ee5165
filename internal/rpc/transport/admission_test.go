package transport

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
)

// openStalledPeers opens connections that each send one record, with only the start of a ClientHello.
func openStalledPeers(t *testing.T, listener net.Listener, peerCount int) (peers []net.Conn) {
	for range peerCount {
		peer, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { peer.Close() })
		_, err = peer.Write([]byte("\x16\x03\x01\x00\x04\x01\x00\x01\x00"))
		require.NoError(t, err)
		peers = append(peers, peer)
	}
	return peers
}

func listenWithAdmission(t *testing.T, timeout time.Duration) net.Listener {
	socket, err := net.Listen("tcp", loopbackAddress)
	require.NoError(t, err)
	listener := newAdmittingListener(socket, timeout)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// acceptStalledPeer returns the peer's end of a connection whose handshake nothing runs.
func acceptStalledPeer(t *testing.T, listener net.Listener) net.Conn {
	peer := openStalledPeers(t, listener, 1)[0]
	admitted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { admitted.Close() })
	return peer
}

func TestStalledHandshakesDelayNoOther(t *testing.T) {
	authority, listener := pkitest.NewAuthority(t), listenWithAdmission(t, time.Hour)
	server := New(authority.Issue(pki.RoleController, "controller-0"), nil).NewServer(pki.RoleOperator)
	grpc_health_v1.RegisterHealthServer(server, operatorOnlyService{})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	client, err := New(authority.Issue(pki.RoleOperator, "caller"), nil).NewClient([]string{listener.Addr().String()}, pki.RoleController)
	require.NoError(t, err)
	defer client.Close()

	// Neither timeout frees a permit before ctx ends.
	ctx, cancel := context.WithTimeout(t.Context(), handshakeTimeout)
	defer cancel()
	openStalledPeers(t, listener, 6*maxHandshakeCount)
	_, err = grpc_health_v1.NewHealthClient(client).Check(ctx, &grpc_health_v1.HealthCheckRequest{}, grpc.WaitForReady(true))
	require.NoError(t, err)
}

func TestBusyHandshakesDelayAnotherButDoNotBlockIt(t *testing.T) {
	listener, start := listenWithAdmission(t, admissionTimeout), time.Now()
	for range maxHandshakeCount + 1 {
		acceptStalledPeer(t, listener)
	}
	require.GreaterOrEqual(t, time.Since(start), admissionTimeout)
}

func TestOldestUnfinishedHandshakeIsClosedAtTheLimit(t *testing.T) {
	listener := listenWithAdmission(t, time.Millisecond)
	oldest := acceptStalledPeer(t, listener)
	for range maxPendingCount {
		acceptStalledPeer(t, listener)
	}
	require.NoError(t, oldest.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err := oldest.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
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
