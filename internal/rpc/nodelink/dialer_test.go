package nodelink

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDialerLimitsSYNRetransmissions(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := newDialer(func(error) {})(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	file, err := socket.(*net.TCPConn).File()
	require.NoError(t, err)
	defer file.Close()
	retryCount, err := unix.GetsockoptInt(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_SYNCNT)
	require.NoError(t, err)
	require.Equal(t, synRetryCount, retryCount)
}
