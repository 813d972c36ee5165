package migration

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/rpc/pki"
	"drainless/internal/testing/virtualtime"
)

type pipeConn struct{ net.Conn }

func (pipeConn) TryRead([]byte) (int, error) { return 0, nil }

func (pipeConn) WriteParts([][]byte) error { return errors.ErrUnsupported }

func (pipeConn) ReadTCPInfo() (*unix.TCPInfo, error) { return nil, errors.ErrUnsupported }

func (pipeConn) PeerCertificate() pki.CertificateID { return pki.CertificateID{} }

func (pipeConn) Peer() pki.Identity { return pki.Identity{Role: pki.RoleHost, Name: "destination"} }

func (pipeConn) NegotiatedProtocol() string { return handoffProtocol.ListNames()[0] }

// The destination sends nothing until the round has ended.
func TestStreamOutlastsItsIdleTimeoutOnlyWhileItSendsChunks(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		local, remote := net.Pipe()
		go io.Copy(io.Discard, remote) //nolint:errcheck // It ends when the stream is closed.
		s := new(Endpoint).newStream(pipeConn{local})
		ended := make(chan error, 1)
		go func() { ended <- s.readFrames(idleTimeout) }()

		for startTime := time.Now(); time.Since(startTime) < 3*idleTimeout; {
			time.Sleep(time.Second)
			require.NoError(t, s.writeFrame(frameChunk, true, []byte("page")))
		}
		lastChunkTime := time.Now()
		require.ErrorIs(t, <-ended, os.ErrDeadlineExceeded)
		require.Equal(t, idleTimeout, time.Since(lastChunkTime))
	})
}
