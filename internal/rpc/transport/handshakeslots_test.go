package transport

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
)

func TestHandshakeComputesOnlyWithASlot(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.listener.slots.Acquire(t.Context(), getHandshakeSlotCount()))
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := f.host.Dial(ctx, f.address, pki.RoleStore, "store-0")
	require.ErrorIs(t, err, context.DeadlineExceeded)

	f.listener.slots.Release(getHandshakeSlotCount())
	f.connect(t)
	require.NoError(t, f.listener.slots.Acquire(t.Context(), getHandshakeSlotCount()), "failed and finished handshakes return their slots")
}

// writeOnlyConn ends a client's handshake after its ClientHello, and leaves the socket open.
type writeOnlyConn struct{ net.Conn }

func (writeOnlyConn) Read([]byte) (int, error) { return 0, io.EOF }

func TestHandshakeThatWaitsForItsPeerHoldsNoSlot(t *testing.T) {
	f := newFixture(t)
	for range getHandshakeSlotCount() {
		socket, err := net.Dial("tcp", f.address)
		require.NoError(t, err)
		t.Cleanup(func() { socket.Close() })
		client := tls.Client(writeOnlyConn{socket}, f.host.credentials.NewClientTLSConfig(pki.RoleStore, "store-0"))
		require.ErrorIs(t, client.HandshakeContext(t.Context()), io.EOF)
		_, err = socket.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), handshakeTimeout/2)
	defer cancel()
	require.NoError(t, f.listener.slots.Acquire(ctx, getHandshakeSlotCount()))
}
