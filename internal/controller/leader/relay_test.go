package leader_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/relay"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
)

func TestInputsThatNeedSeveralStepsAreAllApplied(t *testing.T) {
	const hostCount, copiesPerHost = 20, 100
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	linkCtx, endLink := context.WithCancel(ctx)
	defer endLink()
	current, stream := electLeader(t), gatewayStream{ctx: linkCtx, toLeader: make(chan *relay.Batch), fromLeader: make(chan *relay.Batch)}
	var group errgroup.Group
	group.Go(func() error {
		return current.Run(ctx, core.Config{Random: rand.New(rand.NewPCG(1, 1)), Logger: logger}, nil, func() {})
	})
	group.Go(func() error { return current.ServeGateway("gateway", stream) })
	batch := &relay.Batch{Features: feature.ListNames()}
	for session := uint64(1); session <= hostCount; session++ {
		hello := &nodepb.HostHello{Features: feature.ListNames(), BootId: session, HandoffAddress: fmt.Sprint("host:", session)}
		for index := range uint64(copiesPerHost) {
			hello.Copies = append(hello.Copies, &nodepb.CopyReport{VmId: session*copiesPerHost + index, GrantNumber: 1, State: nodepb.CopyState_COPY_STATE_RUNNING})
		}
		message := &nodepb.HostMessage{Body: &nodepb.HostMessage_Hello{Hello: hello}}
		batch.Envelopes = append(batch.Envelopes, &relay.Envelope{Session: session, Node: fmt.Sprint("host-", session), Body: &relay.Envelope_HostMessage{HostMessage: message}})
	}
	stream.toLeader <- batch
	waitForHostCount := func(expectedCount uint32) {
		require.Eventually(t, func() (isReached bool) {
			select {
			case stream.toLeader <- &relay.Batch{}: // The keepalive.
			default:
			}
			current.Inspect(func(_ *core.Core, status *apiv1.ClusterStatus) {
				isReached = status.ConnectedHostCount == expectedCount
			})
			return isReached
		}, time.Minute, time.Millisecond)
	}
	waitForHostCount(hostCount)
	endLink()
	waitForHostCount(0)
	cancel()
	require.Error(t, group.Wait())
}
