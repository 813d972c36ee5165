package leader_test

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/etcd"
	"drainless/internal/controller/leader"
	"drainless/internal/controller/relay"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
)

// blockedSource blocks core.New, which draws a number, until it is closed.
type blockedSource chan struct{}

func (s blockedSource) Uint64() uint64 {
	<-s
	return rand.Uint64()
}

type gatewayStream struct {
	relay.RelayService_RelayServer
	ctx                  context.Context
	toLeader, fromLeader chan *relay.Batch
}

func (s gatewayStream) Context() context.Context { return s.ctx }

func (s gatewayStream) Send(batch *relay.Batch) error {
	select {
	case s.fromLeader <- batch:
	case <-s.ctx.Done():
	}
	return s.ctx.Err()
}

func (s gatewayStream) Recv() (*relay.Batch, error) {
	select {
	case batch := <-s.toLeader:
		return batch, nil
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
}

func (s gatewayStream) receiveCommands() []*relay.Envelope {
	return slices.DeleteFunc((<-s.fromLeader).Envelopes, func(envelope *relay.Envelope) bool { return envelope.GetWitnessedPosition() != nil })
}

var logger = slog.New(slog.DiscardHandler)

func electLeader(t *testing.T) *leader.Leader {
	credentials := pkitest.NewAuthority(t).Issue(pki.RoleController, "controller")
	member, err := etcd.StartMember(t.Context(), etcd.MemberConfig{
		Credentials: credentials, Transport: transport.New(credentials, nil), Logger: logger,
		ControllerAddress: "127.0.0.1:1", DataDirectory: t.TempDir(), PeerListen: "127.0.0.1:0",
	})
	require.NoError(t, err)
	t.Cleanup(member.Close)
	term, _, err := etcd.NewElection(member.Client, "controller", "127.0.0.1:1", nil, logger).WaitForTerm(t.Context())
	require.NoError(t, err)
	return leader.New("controller", term, nil, nil)
}

// A gateway that receives nothing from the leader drops its nodes, and in a large fleet the indexing can take that long.
func TestGatewayReceivesLeaderHeartbeatsDuringIndexing(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	source, current := make(blockedSource), electLeader(t)
	stream := gatewayStream{ctx: ctx, toLeader: make(chan *relay.Batch), fromLeader: make(chan *relay.Batch)}
	var group errgroup.Group
	group.Go(func() error {
		return current.Run(ctx, core.Config{Random: rand.New(source), Logger: logger}, nil, func() {})
	})
	group.Go(func() error { return current.ServeGateway("gateway", stream) })
	hello := &nodepb.StoreMessage{Body: &nodepb.StoreMessage_Hello{Hello: &nodepb.StoreHello{Features: feature.ListNames(), Position: &nodepb.StorePosition{Incarnation: 1}}}}
	stream.toLeader <- &relay.Batch{Features: feature.ListNames(), Envelopes: []*relay.Envelope{{Session: 7, Node: "store", Body: &relay.Envelope_StoreMessage{StoreMessage: hello}}}}
	for range 3 {
		require.Empty(t, stream.receiveCommands())
	}

	close(source)
	var commands []*relay.Envelope
	for len(commands) == 0 {
		commands = stream.receiveCommands()
	}
	require.EqualValues(t, 7, commands[0].Session)
	require.NotNil(t, commands[0].GetStoreCommand().GetAdmit())
	cancel()
	require.Error(t, group.Wait())
}

func TestLeaderWithABlockedCoreIsUnhealthyAndEndsItsTerm(t *testing.T) {
	t.Parallel()
	current := electLeader(t)
	err := current.Run(t.Context(), core.Config{Random: rand.New(rand.NewPCG(1, 1)), Logger: logger}, nil, func() {
		require.NoError(t, current.CheckHealth())
		go current.Inspect(func(*core.Core, *apiv1.ClusterStatus) { <-t.Context().Done() })
	})
	require.ErrorContains(t, err, "the core has been busy")
	require.ErrorContains(t, current.CheckHealth(), "blocked")
}
