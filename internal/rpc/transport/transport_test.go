package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
)

const loopbackAddress = "127.0.0.1:0"

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fixture is a store node that listens for hosts, and a host.
type fixture struct {
	authority *pkitest.Authority
	listener  *Listener
	address   string
	host      *Transport
}

func newFixture(t testing.TB) *fixture {
	authority := pkitest.NewAuthority(t)
	listener, err := New(authority.Issue(pki.RoleStore, "store-0"), nil).Listen(loopbackAddress, pki.RoleHost)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return &fixture{authority, listener, listener.Addr().String(), New(authority.Issue(pki.RoleHost, "host-0"), nil)}
}

func (f *fixture) connect(t testing.TB) (client, server Conn) {
	client, err := f.host.Dial(t.Context(), f.address, pki.RoleStore, "store-0")
	require.NoError(t, err)
	server, err = f.listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { client.Close(); server.Close() })
	return client, server
}

func TestConnectionCarriesBytesAndIdentities(t *testing.T) {
	client, server := newFixture(t).connect(t)
	require.Equal(t, pki.Identity{Name: "store-0", Role: pki.RoleStore}, client.Peer())
	require.Equal(t, pki.Identity{Name: "host-0", Role: pki.RoleHost}, server.Peer())
	require.Equal(t, uint16(tls.VersionTLS13), client.(*secureConn).tls.ConnectionState().Version)

	expected := make([]byte, 8<<20)
	rand.Read(expected)
	go func() {
		defer client.Close()
		for remaining, length := expected, 1; len(remaining) > 0; length *= 3 {
			count, err := client.Write(remaining[:min(length, len(remaining))])
			if err != nil {
				return
			}
			remaining = remaining[count:]
		}
	}()
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, received))
}

func TestRenoAppliesToDialedAndAcceptedConnections(t *testing.T) {
	f := newFixture(t)
	listener, err := New(f.authority.Issue(pki.RoleStore, "store-0"), nil).WithReno().Listen(loopbackAddress, pki.RoleHost)
	require.NoError(t, err)
	defer listener.Close()
	f.listener, f.address, f.host = listener, listener.Addr().String(), f.host.WithReno()
	client, server := f.connect(t)
	for _, conn := range []Conn{client, server} {
		require.NoError(t, conn.(*secureConn).socket.raw.Control(func(descriptor uintptr) {
			algorithm, err := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			require.NoError(t, err)
			require.Equal(t, "reno", algorithm)
		}))
	}
}

func TestUnsentLimitBoundsTheSendQueue(t *testing.T) {
	const limitBytes = 64 << 10
	f := newFixture(t)
	f.host = f.host.WithUnsentLimit(limitBytes)
	client, _ := f.connect(t)
	require.NoError(t, client.SetWriteDeadline(time.Now().Add(time.Second)))
	_, err := client.Write(make([]byte, 64<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, client.(*secureConn).socket.raw.Control(func(descriptor uintptr) {
		unsentBytes, err := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQNSD)
		require.NoError(t, err)
		require.LessOrEqual(t, unsentBytes, limitBytes+2*socketWriteBytes)
	}))
}

func TestReadResumesAfterTimeout(t *testing.T) {
	client, server := newFixture(t).connect(t)
	require.NoError(t, server.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := server.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, server.SetReadDeadline(time.Time{}))
	_, err = client.Write([]byte("x"))
	require.NoError(t, err)
	count, err := server.Read(make([]byte, 8))
	require.NoError(t, err)
	require.Equal(t, 1, count)
}

func TestCloseInterruptsBlockedCalls(t *testing.T) {
	client, _ := newFixture(t).connect(t)
	results := make(chan error)
	go func() { _, err := client.Write(make([]byte, 64<<20)); results <- err }()
	go func() { _, err := client.Read(make([]byte, 1)); results <- err }()
	time.Sleep(50 * time.Millisecond)
	require.NoError(t, client.Close())
	require.ErrorIs(t, <-results, net.ErrClosed)
	require.ErrorIs(t, <-results, net.ErrClosed)
}

type writeCounter struct {
	syscall.RawConn
	writeCount atomic.Int32
}

func (c *writeCounter) Write(tryWrite func(descriptor uintptr) bool) error {
	c.writeCount.Add(1)
	return c.RawConn.Write(tryWrite)
}

func TestRecordsShareSocketWrites(t *testing.T) {
	client, server := newFixture(t).connect(t)
	socket := client.(*secureConn).socket
	counter := &writeCounter{RawConn: socket.raw}
	socket.raw = counter
	go func() { _, _ = io.Copy(io.Discard, server) }()
	_, err := client.Write(make([]byte, 8*maxRecordBytes))
	require.NoError(t, err)
	require.EqualValues(t, 2, counter.writeCount.Swap(0))
	_, err = client.Write(make([]byte, 32*maxRecordBytes))
	require.NoError(t, err)
	require.EqualValues(t, 2, counter.writeCount.Load(), "a bulk write has larger batches")
}

func TestDialVerifiesServer(t *testing.T) {
	f := newFixture(t)
	_, err := f.host.Dial(t.Context(), f.address, pki.RoleStore, "store-1")
	require.ErrorContains(t, err, `peer is store "store-0", expected store "store-1"`)
	_, err = f.host.Dial(t.Context(), f.address, pki.RoleController, "")
	require.ErrorContains(t, err, "not controller.drainless.internal")
	foreignHost := New(pkitest.NewAuthority(t).Issue(pki.RoleHost, "host-0"), nil)
	_, err = foreignHost.Dial(t.Context(), f.address, pki.RoleStore, "store-0")
	require.ErrorContains(t, err, "unknown authority")
}

func TestListenerVerifiesClient(t *testing.T) {
	f := newFixture(t)
	foreign := pkitest.NewAuthority(t).Issue(pki.RoleHost, "host-0").NewClientTLSConfig(pki.RoleStore, "")
	for name, modify := range map[string]func(*tls.Config){
		"other role": func(config *tls.Config) {
			config.Certificates = f.authority.Issue(pki.RoleOperator, "operator").NewClientTLSConfig(pki.RoleStore, "").Certificates
		},
		"other authority": func(config *tls.Config) {
			config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &foreign.Certificates[0], nil }
		},
		"no certificate": func(config *tls.Config) { config.Certificates = nil },
		"TLS 1.2":        func(config *tls.Config) { config.MinVersion, config.MaxVersion = tls.VersionTLS12, tls.VersionTLS12 },
	} {
		config := f.host.credentials.NewClientTLSConfig(pki.RoleStore, "")
		modify(config)
		conn, err := tls.Dial("tcp", f.address, config)
		if err == nil {
			_, err = conn.Read(make([]byte, 1))
			conn.Close()
		}
		require.ErrorContains(t, err, "remote error: tls", name)
	}
}

func TestSilentClientsDoNotBlockAccept(t *testing.T) {
	f := newFixture(t)
	for range 50 {
		silent, err := net.Dial("tcp", f.address)
		require.NoError(t, err)
		defer silent.Close()
	}
	_, server := f.connect(t)
	require.Equal(t, "host-0", server.Peer().Name)
	require.NoError(t, f.listener.Close())
	_, err := f.listener.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}

// operatorOnlyService answers only operators.
type operatorOnlyService struct {
	grpc_health_v1.UnimplementedHealthServer
}

func (operatorOnlyService) Check(ctx context.Context, _ *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	_, err := RequireRole(ctx, pki.RoleOperator)
	return &grpc_health_v1.HealthCheckResponse{}, err
}

func TestGRPCEnforcesRolesAndSkipsWrongAddresses(t *testing.T) {
	f := newFixture(t)
	server := New(f.authority.Issue(pki.RoleController, "controller-0"), nil).NewServer(pki.RoleOperator, pki.RoleHost)
	grpc_health_v1.RegisterHealthServer(server, operatorOnlyService{})
	listener, err := net.Listen("tcp", loopbackAddress)
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	for role, expected := range map[pki.Role]codes.Code{pki.RoleOperator: codes.OK, pki.RoleHost: codes.PermissionDenied, pki.RoleStore: codes.Unavailable} {
		// The first address belongs to a store node.
		client, err := New(f.authority.Issue(role, "caller"), nil).NewClient([]string{f.address, listener.Addr().String()}, pki.RoleController)
		require.NoError(t, err)
		_, err = grpc_health_v1.NewHealthClient(client).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{}, grpc.WaitForReady(expected != codes.Unavailable))
		require.Equal(t, expected, status.Code(err), "%s: %v", role, err)
		client.Close()
	}
	_, err = GetPeer(t.Context())
	require.Equal(t, codes.Unauthenticated, status.Code(err))
}

func BenchmarkHandshake(b *testing.B) {
	f := newFixture(b)
	for b.Loop() {
		client, server := f.connect(b)
		client.Close()
		server.Close()
	}
}

// BenchmarkStream compares a connection with crypto/tls directly on the socket.
func BenchmarkStream(b *testing.B) {
	measure := func(b *testing.B, client, server net.Conn) {
		data := make([]byte, 256<<10)
		go func() {
			for received := make([]byte, len(data)); ; {
				if _, err := server.Read(received); err != nil {
					return
				}
			}
		}()
		b.SetBytes(int64(len(data)))
		for b.Loop() {
			_, err := client.Write(data)
			require.NoError(b, err)
		}
	}
	b.Run("batched", func(b *testing.B) {
		client, server := newFixture(b).connect(b)
		measure(b, client, server)
	})
	b.Run("unbatched", func(b *testing.B) {
		f := newFixture(b)
		listener, err := tls.Listen("tcp", loopbackAddress, f.listener.config)
		require.NoError(b, err)
		defer listener.Close()
		socket, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(b, err)
		defer socket.Close()
		server, err := listener.Accept()
		require.NoError(b, err)
		defer server.Close()
		measure(b, tls.Client(socket, f.host.credentials.NewClientTLSConfig(pki.RoleStore, "")), server)
	})
}
