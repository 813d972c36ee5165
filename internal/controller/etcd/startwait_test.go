package etcd

import (
	"context"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
)

// newConfigWithSilentPeer returns the configuration of the member "first", and a listener that accepts nothing.
func newConfigWithSilentPeer(t *testing.T) (MemberConfig, net.Listener) {
	peer, err := net.Listen("tcp", "127.18.0.2:0") // No other test can reuse a closed port of this address.
	require.NoError(t, err)
	t.Cleanup(func() { peer.Close() })
	return MemberConfig{
		Credentials: pkitest.NewAuthority(t).Issue(pki.RoleController, "first"), Logger: slog.New(slog.DiscardHandler),
		ControllerAddress: "127.0.0.1:1", DataDirectory: t.TempDir(), PeerListen: "127.0.0.1:0",
	}, peer
}

func TestMemberServesTheCauseWhileItWaitsForAQuorum(t *testing.T) {
	config, peer := newConfigWithSilentPeer(t)
	member, err := StartMember(t.Context(), config)
	require.NoError(t, err)
	for len(member.ListNames()) == 1 {
		_, _ = member.Client.MemberAdd(t.Context(), []string{formatURL(peer.Addr().String())}) // It can time out on a slow disk.
	}
	member.Close()

	reservation, err := net.Listen("tcp", "127.18.0.1:0")
	require.NoError(t, err)
	require.NoError(t, reservation.Close())
	// AcceptsOldRecords skips the wait before etcd's start, which listens too.
	config.PeerListen, config.AcceptsOldRecords = reservation.Addr().String(), true
	config.Cluster = []string{"first=" + config.PeerListen, "second=" + peer.Addr().String()}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	isStopped := false
	config.ServeCause = func(func() error) (func(), error) {
		cancel()
		return func() { isStopped = true }, peer.Close()
	}
	_, err = StartMember(ctx, config)
	require.ErrorIs(t, err, context.Canceled)
	require.True(t, isStopped)
}

func TestMemberWaitsForAPeerThatIsSilentAndThenRefuses(t *testing.T) {
	t.Parallel()
	config, peer := newConfigWithSilentPeer(t)
	// This is called after the first request to the peer has timed out.
	config.ServeCause = func(func() error) (func(), error) { return func() {}, peer.Close() }
	ctx, cancel := context.WithTimeout(t.Context(), 4*peerTimeout)
	defer cancel()
	wait := newStartWait(config)
	_, waitErr := waitUntilVoteIsSafe(ctx, config, map[string]string{"first": "", "second": peer.Addr().String()}, memberState{}, wait)
	require.ErrorIs(t, waitErr, context.DeadlineExceeded)
	require.ErrorContains(t, *wait.cause.Load(), "start second, or restart this controller once with --accept-old-records")
}
