package transport

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHandshakeAboveTheLimitClosesTheOldest(t *testing.T) {
	f := newFixture(t)
	silent := make([]net.Conn, maxPendingCount)
	for index := range silent {
		conn, err := net.Dial("tcp", f.address)
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		silent[index] = conn
	}
	f.connect(t)
	readByte := func(conn net.Conn, timeout time.Duration) error {
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(timeout)))
		_, err := conn.Read(make([]byte, 1))
		return err
	}
	require.ErrorIs(t, readByte(silent[0], time.Minute), io.EOF)
	// The second is still open, so the handshake timeout did not close the first.
	require.ErrorIs(t, readByte(silent[1], 100*time.Millisecond), os.ErrDeadlineExceeded)
}
