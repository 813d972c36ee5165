package rawsocket

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func createSocketPair(t *testing.T) (sockets [2]*net.UnixConn) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	for index, descriptor := range descriptors {
		file := os.NewFile(uintptr(descriptor), "socket")
		socket, err := net.FileConn(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		t.Cleanup(func() { _ = socket.Close() })
		sockets[index] = socket.(*net.UnixConn)
	}
	return sockets
}

func TestMessageCarriesDescriptor(t *testing.T) {
	sockets := createSocketPair(t)
	sentBytes, err := Send(sockets[0], []byte("hello"), unix.UnixRights(int(os.Stderr.Fd())))
	require.NoError(t, err)
	require.Equal(t, 5, sentBytes)

	data, ancillary := make([]byte, 16), make([]byte, 64)
	received, err := Receive(sockets[1], data, ancillary)
	require.NoError(t, err)
	require.Equal(t, "hello", string(data[:received.DataBytes]))
	messages, err := unix.ParseSocketControlMessage(ancillary[:received.AncillaryBytes])
	require.NoError(t, err)
	descriptors, err := unix.ParseUnixRights(&messages[0])
	require.NoError(t, err)
	flags, err := unix.FcntlInt(uintptr(descriptors[0]), unix.F_GETFD, 0)
	require.NoError(t, err)
	require.Equal(t, unix.FD_CLOEXEC, flags)
	require.NoError(t, unix.Close(descriptors[0]))
}

func TestDeadlinesFullSocketAndEnd(t *testing.T) {
	sockets := createSocketPair(t)
	data := make([]byte, 1)
	require.NoError(t, sockets[0].SetReadDeadline(time.Now().Add(10*time.Millisecond)))
	_, err := Receive(sockets[0], data, nil)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	for err = nil; err == nil; {
		err = TrySend(sockets[0], data)
	}
	require.ErrorIs(t, err, unix.EAGAIN)
	require.NoError(t, sockets[0].SetWriteDeadline(time.Now().Add(10*time.Millisecond)))
	_, err = Send(sockets[0], data, nil)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, sockets[0].Close())
	for err = nil; err == nil; {
		_, err = Receive(sockets[1], data, nil)
	}
	require.ErrorIs(t, err, io.EOF)
	require.ErrorIs(t, TrySend(sockets[1], data), unix.EPIPE)
}
