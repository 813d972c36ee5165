package migration

import (
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"drainless/internal/agent/priority"
	"drainless/internal/rpc/pki"
	"drainless/internal/vmm"
)

func newSingleSlotEndpoint() *Endpoint {
	return &Endpoint{config: Config{Pauses: new(priority.Pauses)}, channelSlots: semaphore.NewWeighted(1)}
}

func TestChannelProgressRestartsTheIdleTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent, _ := net.Pipe()
		s := newSingleSlotEndpoint().newStream(pipeConn{silent})
		ended := make(chan error, 1)
		go func() { ended <- s.readFrames(idleTimeout) }()
		local, remote := net.Pipe()
		go io.Copy(io.Discard, remote) //nolint:errcheck // It ends when the channel is closed.
		c := newChannel(pipeConn{local}, s)

		for startTime := time.Now(); time.Since(startTime) < 3*idleTimeout; {
			time.Sleep(2 * time.Second)
			_, err := c.Write([]byte("page"))
			require.NoError(t, err)
		}
		lastWriteTime := time.Now()
		_, err := c.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.ErrClosedPipe)
		require.ErrorIs(t, <-ended, os.ErrDeadlineExceeded)
		require.Equal(t, idleTimeout, time.Since(lastWriteTime))
	})
}

func TestTurnWaitsForOtherPausesAndNotForABlockedChannel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newSingleSlotEndpoint()
		s := e.newStream(pipeConn{})
		measureWait := func() time.Duration {
			startTime := time.Now()
			s.beginTurn(channelWriteBytes)()
			return time.Since(startTime)
		}
		require.Zero(t, measureWait())
		defer e.newStream(pipeConn{}).beginTurn(channelWriteBytes)()
		require.Equal(t, maxTurnTime, measureWait())

		time.AfterFunc(20*time.Millisecond, e.config.Pauses.BeginPause())
		require.Equal(t, 20*time.Millisecond, measureWait())
		defer e.config.Pauses.BeginPause()()
		time.AfterFunc(5*time.Millisecond, s.endYielding)
		require.Equal(t, 5*time.Millisecond, measureWait())
	})
}

type otherHostConn struct{ pipeConn }

func (otherHostConn) Peer() pki.Identity { return pki.Identity{Role: pki.RoleHost, Name: "other"} }

func TestOnlyTheSourceJoinsAnAttemptAndEachIndexOnce(t *testing.T) {
	e := newSingleSlotEndpoint()
	attemptStream, joining := e.newStream(pipeConn{}), e.newStream(pipeConn{})
	attemptStream.key = attemptKey{1, 2}
	claim := func(s *stream, request joinRequest) error {
		_, _, err := s.claimChannel(request)
		return err
	}
	e.streams.Store(attemptStream.key, attemptStream)
	require.ErrorContains(t, claim(joining, joinRequest{1, 2, 0}), "cannot join", "an attempt that has created no copy")
	attemptStream.channelTarget.Store(&channelTarget{})
	require.ErrorContains(t, claim(joining, joinRequest{1, 3, 0}), "cannot join")
	require.ErrorContains(t, claim(attemptStream, joinRequest{1, 2, 0}), "cannot join")
	require.ErrorContains(t, claim(e.newStream(otherHostConn{}), joinRequest{1, 2, 0}), "cannot join")
	require.ErrorContains(t, claim(joining, joinRequest{1, 2, vmm.MaxChannelCount}), "expected an unused one")
	require.NoError(t, claim(joining, joinRequest{1, 2, 0}))
	require.ErrorContains(t, claim(joining, joinRequest{1, 2, 0}), "expected an unused one")
}
