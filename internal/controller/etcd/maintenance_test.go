package etcd

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
)

// startPassiveMember runs only etcd, which is all that a controller of 1396873 does for a learner.
func startPassiveMember(t *testing.T, authority *pkitest.Authority, name string, peerAddresses map[string]string, clusterState string) *Member {
	config := MemberConfig{
		Credentials: authority.Issue(pki.RoleController, name), Logger: slog.New(slog.DiscardHandler),
		ControllerAddress: "127.0.0.1:1", DataDirectory: t.TempDir(), PeerListen: peerAddresses[name],
	}
	require.NoError(t, savePeerCredentials(config))
	etcdConfig := newEtcdConfig(config, peerAddresses)
	etcdConfig.ClusterState, etcdConfig.UnsafeNoFsync = clusterState, true
	etcd, err := startServer(config, etcdConfig, true)
	require.NoError(t, err)
	t.Cleanup(func() {
		etcd.Server.HardStop()
		etcd.Close()
	})
	return &Member{Client: v3client.New(etcd.Server), etcd: etcd, config: config, peerAddresses: peerAddresses}
}

func TestFollowerPromotesALearner(t *testing.T) {
	const timeout, interval = 3 * time.Minute, 50 * time.Millisecond
	// The ports are reserved on one loopback address and used on another, so no other test can take them.
	addresses := map[string]string{}
	for _, name := range []string{"a", "b", "c"} {
		reservation, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { reservation.Close() })
		_, port, _ := net.SplitHostPort(reservation.Addr().String())
		addresses[name] = net.JoinHostPort("127.0.0.77", port)
	}
	authority, voterAddresses := pkitest.NewAuthority(t), map[string]string{"a": addresses["a"], "b": addresses["b"]}
	var voters []*Member
	for name := range voterAddresses {
		voters = append(voters, startPassiveMember(t, authority, name, voterAddresses, embed.ClusterStateFlagNew))
	}
	for _, voter := range voters {
		<-voter.etcd.Server.ReadyNotify()
		// A member cannot join before a new cluster has decided its version.
		require.Eventually(t, func() bool {
			decided := voter.etcd.Server.ClusterVersion()
			return decided != nil && version.Cluster(decided.String()) == version.Cluster(version.Version)
		}, timeout, interval)
	}
	require.Eventually(t, func() bool {
		_, _ = voters[0].Client.MemberAddAsLearner(t.Context(), []string{formatURL(addresses["c"])})
		return !slices.ContainsFunc(voters, func(voter *Member) bool { return len(voter.etcd.Server.Cluster().Members()) < 3 })
	}, timeout, interval)
	startPassiveMember(t, authority, "c", addresses, embed.ClusterStateFlagExisting)

	follower := voters[slices.IndexFunc(voters, func(voter *Member) bool { return voter.etcd.Server.Leader() != voter.etcd.Server.MemberID() })]
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	workers.Go(func() { follower.RunMaintenance(ctx) })
	require.Eventually(t, func() bool { return len(follower.ListNames()) == 3 }, timeout, interval)
}
