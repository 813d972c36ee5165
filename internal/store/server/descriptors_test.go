package server

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/store/link"
)

func TestConnectionsLeaveDescriptorsToLog(t *testing.T) {
	const descriptorCount = 512
	c := newTestCluster(t)
	n := c.nodes[0]
	func() {
		var limit syscall.Rlimit
		require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorCount, Max: limit.Max}))
		defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }()
		c.startNodes(n)
	}()

	silent := make([]net.Conn, descriptorCount/8+1)
	for index := range silent {
		conn, err := net.Dial("tcp", n.config.ListenAddress)
		require.NoError(t, err)
		defer conn.Close()
		silent[index] = conn
	}
	readByte := func(conn net.Conn, timeout time.Duration) error {
		_ = conn.SetReadDeadline(time.Now().Add(timeout))
		_, err := conn.Read(make([]byte, 1))
		return err
	}
	require.ErrorIs(t, readByte(silent[0], testTimeout), io.EOF)
	// The second is still open, so the handshake timeout did not close the first.
	require.ErrorIs(t, readByte(silent[1], 100*time.Millisecond), os.ErrDeadlineExceeded)

	host := transport.New(c.authority.Issue(pki.RoleHost, "host-0"), nil).WithProtocols(link.Protocol.ListNames())
	closed := make(chan error, descriptorCount)
	for range descriptorCount/2 + 1 {
		conn, err := host.Dial(t.Context(), n.config.ListenAddress, pki.RoleStore, n.name)
		require.NoError(t, err)
		defer conn.Close()
		go func() { closed <- readByte(conn, 2*testTimeout) }()
	}
	require.ErrorIs(t, receiveValue(t, closed), io.EOF)
}
