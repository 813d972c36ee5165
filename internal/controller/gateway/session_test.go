package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/relay"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
)

var heartbeat = &nodepb.HostMessage{Body: &nodepb.HostMessage_Heartbeat{Heartbeat: &nodepb.HostHeartbeat{}}}

func connectHost(t *testing.T, g *Gateway, results ...*apiv1.AttemptResult) *session[nodepb.HostMessage, nodepb.HostCommand] {
	// With isSending set, the answers to heartbeats stay in commands.
	s := &session[nodepb.HostMessage, nodepb.HostCommand]{gateway: g, mirror: &hostMirror{}, isSending: true}
	require.NoError(t, s.relayMessage(&nodepb.HostMessage{Body: &nodepb.HostMessage_Hello{Hello: &nodepb.HostHello{HandoffAddress: "host:1", Results: results}}}))
	return s
}

func TestOnlyIdleHostsWaitForABackloggedLeader(t *testing.T) {
	g := New(Config{})
	idle, active := connectHost(t, g), connectHost(t, g)
	link := &leaderLink{ctx: t.Context(), queue: make(chan *relay.Envelope, maxQueuedEnvelopes)}
	g.link.Store(link)
	const backlog = hostReplayBacklog + 1
	for range backlog {
		link.send(&relay.Envelope{})
	}
	require.NoError(t, idle.relayMessage(heartbeat))
	require.Len(t, link.queue, backlog)
	require.Len(t, idle.commands, 1)
	require.NoError(t, active.relayMessage(&nodepb.HostMessage{Body: &nodepb.HostMessage_Result{Result: &apiv1.AttemptResult{AttemptId: 1}}}))
	require.Len(t, link.queue, backlog+2)

	for len(link.queue) > 0 {
		<-link.queue
	}
	require.NoError(t, idle.relayMessage(heartbeat))
	require.NotNil(t, (<-link.queue).GetHostMessage().GetHello())
}

// newLinkedGateway returns a gateway whose leader reads nothing.
func newLinkedGateway(t *testing.T) (*Gateway, *leaderLink) {
	g, link := New(Config{}), &leaderLink{ctx: t.Context(), queue: make(chan *relay.Envelope, maxQueuedEnvelopes)}
	g.link.Store(link)
	return g, link
}

func TestReconnectStormLeavesEveryHeartbeatAnswered(t *testing.T) {
	g, link := newLinkedGateway(t)
	for _, test := range []struct {
		results         []*apiv1.AttemptResult
		expectedBacklog int
	}{{nil, hostReplayBacklog}, {[]*apiv1.AttemptResult{{AttemptId: 1}}, busyHostReplayBacklog}} {
		for range maxQueuedEnvelopes {
			s := connectHost(t, g, test.results...)
			require.NoError(t, s.relayMessage(heartbeat))
			require.Len(t, s.commands, 1)
			require.Less(t, len(link.queue), maxQueuedEnvelopes)
		}
		require.Len(t, link.queue, test.expectedBacklog+1)
	}
}

func TestLastingBacklogStarvesNoHello(t *testing.T) {
	g, link := newLinkedGateway(t)
	const backlog = 4 * hostReplayBacklog
	for range backlog {
		link.send(&relay.Envelope{})
	}
	s := connectHost(t, g)
	for range 2 * deferralsPerDoubling {
		require.Len(t, link.queue, backlog)
		require.True(t, link.hasDeferredHellos.Swap(false))
		require.NoError(t, s.relayMessage(heartbeat))
	}
	require.Len(t, link.queue, backlog+1)
}

func TestStoreWithManyGroupsIsAskedOnceForTheHelloOfANewLeader(t *testing.T) {
	g, link := newLinkedGateway(t)
	g.link.Store(nil)
	s := &session[nodepb.StoreMessage, nodepb.StoreCommand]{gateway: g, mirror: &storeMirror{}, isSending: true}
	hello := &nodepb.StoreMessage{Body: &nodepb.StoreMessage_Hello{Hello: &nodepb.StoreHello{
		Address: "store:1", Position: &nodepb.StorePosition{}, Features: feature.ListNames(), Groups: slices.Repeat([]*nodepb.GroupSummary{{Key: 1}}, 10_000),
	}}}
	require.NoError(t, s.relayMessage(hello))
	g.link.Store(link)
	for range 3 {
		require.NoError(t, s.relayMessage(&nodepb.StoreMessage{Body: &nodepb.StoreMessage_Heartbeat{Heartbeat: &nodepb.StoreHeartbeat{}}}))
	}
	require.Empty(t, link.queue)
	require.Len(t, s.commands, 1+3)
	require.NotNil(t, s.commands[0].GetRequestHello())
	require.NoError(t, s.relayMessage(hello))
	require.Len(t, (<-link.queue).GetStoreMessage().GetHello().GetGroups(), 10_000)
}

// A wave halts once a patched host has been silent for 30 heartbeats.
func TestSaturatedLeaderGetsAnIdleHostsHelloWithinTenHeartbeats(t *testing.T) {
	g, link := newLinkedGateway(t)
	for range busyHostReplayBacklog {
		link.send(&relay.Envelope{})
	}
	s := connectHost(t, g)
	for range 10 {
		require.NoError(t, s.relayMessage(heartbeat))
	}
	require.Len(t, link.queue, busyHostReplayBacklog+1)
}
