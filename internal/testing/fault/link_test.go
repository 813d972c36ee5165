package fault

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sys/unix"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/virtualtime"
)

const senderName = "host-0"

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type pipeConn struct{ net.Conn }

func (pipeConn) TryRead([]byte) (int, error) { return 0, nil }

func (pipeConn) WriteParts([][]byte) error { return errors.ErrUnsupported }

func (pipeConn) ReadTCPInfo() (*unix.TCPInfo, error) { return nil, errors.ErrUnsupported }

func (pipeConn) PeerCertificate() pki.CertificateID { return pki.CertificateID{} }

func (pipeConn) Peer() pki.Identity { return pki.Identity{Name: senderName, Role: pki.RoleHost} }

func (pipeConn) NegotiatedProtocol() string { return "" }

// newPipe returns an in-memory connection, for tests on synctest's clock.
func newPipe(t *testing.T) (injector *Injector, sender, receiver net.Conn) {
	injector = NewInjector("store-0")
	sender, receiver = net.Pipe()
	receiver = injector.WrapConn(pipeConn{receiver})
	t.Cleanup(func() { sender.Close(); receiver.Close() })
	return injector, sender, receiver
}

func setLink(t testing.TB, injector *Injector, link LinkFault) {
	link.Peer = senderName
	require.NoError(t, injector.Apply(Settings{Links: []LinkFault{link}}))
}

// recordArrivals reads until an error, and returns the time of each byte since
// the call. The end of the stream has the key 0.
func recordArrivals(receiver io.Reader) <-chan map[byte]time.Duration {
	result, startTime := make(chan map[byte]time.Duration), time.Now()
	go func() {
		arrivals := map[byte]time.Duration{}
		for {
			var received [1]byte
			_, err := receiver.Read(received[:])
			if arrivals[received[0]] = time.Since(startTime); err != nil {
				result <- arrivals
				return
			}
		}
	}()
	return result
}

func sendThenSleep(t *testing.T, sender net.Conn, text string, duration time.Duration) {
	_, err := io.WriteString(sender, text)
	require.NoError(t, err)
	time.Sleep(duration)
}

func TestDelayOutlastsItsFaultAndKeepsOrder(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		injector, sender, receiver := newPipe(t)
		arrivals := recordArrivals(receiver)
		sendThenSleep(t, sender, "a", time.Second)
		setLink(t, injector, LinkFault{Delay: 10 * time.Second})
		sendThenSleep(t, sender, "b", time.Second)
		sendThenSleep(t, sender, "c", time.Second)
		setLink(t, injector, LinkFault{})
		sendThenSleep(t, sender, "d", 17*time.Second)
		sendThenSleep(t, sender, "e", time.Second)
		require.False(t, receiver.(*faultyConn).isHolding.Load(), "reads must be direct again")
		sender.Close()
		require.Equal(t, map[byte]time.Duration{
			'a': 0, 'b': 11 * time.Second, 'c': 12 * time.Second, 'd': 12 * time.Second, 'e': 20 * time.Second, 0: 21 * time.Second,
		}, <-arrivals)
	})
}

func TestPartitionHoldsBytesAndEndOfStream(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		injector, sender, receiver := newPipe(t)
		setLink(t, injector, LinkFault{IsPartitioned: true})
		arrivals := recordArrivals(receiver)
		sendThenSleep(t, sender, "a", time.Second)
		sender.Close()
		time.Sleep(time.Minute)
		setLink(t, injector, LinkFault{})
		require.Equal(t, map[byte]time.Duration{'a': 61 * time.Second, 0: 61 * time.Second}, <-arrivals)
	})
}

func TestHeldReadHonorsDeadlineAndClose(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		injector, sender, receiver := newPipe(t)
		setLink(t, injector, LinkFault{IsPartitioned: true})
		go func() { _, _ = io.WriteString(sender, "ab") }()
		received := make([]byte, 1)
		require.NoError(t, receiver.SetReadDeadline(time.Now().Add(time.Second)))
		_, err := receiver.Read(received)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		time.Sleep(time.Second)
		require.NoError(t, receiver.SetReadDeadline(time.Time{}))
		setLink(t, injector, LinkFault{})
		_, err = receiver.Read(received)
		require.NoError(t, err)
		require.Equal(t, "a", string(received))

		setLink(t, injector, LinkFault{IsPartitioned: true})
		time.AfterFunc(time.Second, func() { receiver.Close() })
		_, err = receiver.Read(received)
		require.ErrorIs(t, err, net.ErrClosed)
	})
}

func TestHeldBytesAreBounded(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		injector, sender, receiver := newPipe(t)
		setLink(t, injector, LinkFault{IsPartitioned: true})
		go func() { _, _ = io.Copy(io.Discard, receiver) }()
		require.NoError(t, sender.SetWriteDeadline(time.Now().Add(time.Second)))
		count, err := sender.Write(make([]byte, maxHeldBytes+4*chunkBytes))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.LessOrEqual(t, count, maxHeldBytes+chunkBytes)
	})
}

// tlsFixture is a store node with an Injector, and a host.
type tlsFixture struct {
	injector *Injector
	store    *transport.Transport
	host     *transport.Transport
}

func newTLSFixture(t testing.TB) tlsFixture {
	authority, injector := pkitest.NewAuthority(t), NewInjector("store-0")
	return tlsFixture{
		injector, transport.New(authority.Issue(pki.RoleStore, "store-0"), injector), transport.New(authority.Issue(pki.RoleHost, senderName), nil),
	}
}

func (f tlsFixture) connect(t testing.TB) (sender, receiver net.Conn) {
	listener, err := f.store.Listen("127.0.0.1:0", pki.RoleHost)
	require.NoError(t, err)
	defer listener.Close()
	sender, err = f.host.Dial(t.Context(), listener.Addr().String(), pki.RoleStore, "")
	require.NoError(t, err)
	receiver, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { sender.Close(); receiver.Close() })
	return sender, receiver
}

func TestHeldBytesArriveAfterTheSenderHasClosed(t *testing.T) {
	f := newTLSFixture(t)
	sender, receiver := f.connect(t)
	setLink(t, f.injector, LinkFault{IsPartitioned: true})
	received := make(chan []byte)
	go func() { data, _ := io.ReadAll(receiver); received <- data }()
	_, err := io.WriteString(sender, "late write")
	require.NoError(t, err)
	sender.Close()
	// The first write provokes a reset, which the later ones would report.
	for range 5 {
		_, err := io.WriteString(receiver, "reply")
		require.NoError(t, err)
		time.Sleep(5 * time.Millisecond)
	}
	setLink(t, f.injector, LinkFault{})
	require.Equal(t, "late write", string(<-received))
}

func TestStreamIsIntactWhileFaultsChange(t *testing.T) {
	f := newTLSFixture(t)
	sender, receiver := f.connect(t)
	expected := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	go func() {
		defer sender.Close()
		random := rand.New(rand.NewPCG(1, 1))
		links := []LinkFault{{}, {}, {Delay: time.Millisecond}, {IsPartitioned: true}}
		for remaining := expected; len(remaining) > 0; time.Sleep(100 * time.Microsecond) {
			setLink(t, f.injector, links[random.IntN(len(links))])
			count, err := sender.Write(remaining[:min(len(remaining), 1+random.IntN(32<<10))])
			if remaining = remaining[count:]; err != nil {
				break
			}
		}
		setLink(t, f.injector, LinkFault{})
	}()
	received, err := io.ReadAll(receiver)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, received))
}

func TestDialWaitsForPartition(t *testing.T) {
	f := newTLSFixture(t)
	listener, err := f.host.Listen("127.0.0.1:0", pki.RoleStore)
	require.NoError(t, err)
	defer listener.Close()
	setLink(t, f.injector, LinkFault{IsPartitioned: true})
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err = f.store.Dial(ctx, listener.Addr().String(), pki.RoleHost, senderName)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	time.AfterFunc(50*time.Millisecond, func() { setLink(t, f.injector, LinkFault{}) })
	conn, err := f.store.Dial(t.Context(), listener.Addr().String(), pki.RoleHost, senderName)
	require.NoError(t, err)
	conn.Close()
}

type instantConn struct{ pipeConn }

func (instantConn) Read(destination []byte) (int, error) { return len(destination), nil }

func BenchmarkReadWithoutFault(b *testing.B) {
	conn, destination := NewInjector("store-0").WrapConn(instantConn{}), make([]byte, 1)
	for b.Loop() {
		_, _ = conn.Read(destination)
	}
}
