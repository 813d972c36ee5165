package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachOpenConnectionHoldsOneSlot(t *testing.T) {
	const maxCount = 2
	socket, err := net.Listen("tcp", loopbackAddress)
	require.NoError(t, err)
	listener := LimitConnections(socket.(*net.TCPListener), maxCount)
	defer listener.Close()
	slots := listener.(*limitedListener).slots
	openStalledPeers(t, listener, maxCount+2)
	acceptConnection := func() net.Conn {
		conn, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	first := acceptConnection()
	acceptConnection()
	require.False(t, slots.TryAcquire(1))

	require.NoError(t, first.Close())
	require.ErrorIs(t, first.Close(), net.ErrClosed)
	require.True(t, peekFirstRecord(acceptConnection(), true))
	require.False(t, slots.TryAcquire(1), "the second Close has released a slot")

	go listener.Close()
	_, err = listener.Accept()
	require.ErrorIs(t, err, net.ErrClosed, "a connection beyond maxCount was accepted")
}
