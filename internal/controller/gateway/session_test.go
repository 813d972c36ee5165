package gateway

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/relay"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/testing/virtualtime"
)

var heartbeat = &nodepb.HostMessage{Body: &nodepb.HostMessage_Heartbeat{Heartbeat: &nodepb.HostHeartbeat{}}}

// newOpenLink returns a link whose leader takes Hellos.
func newOpenLink(t *testing.T) *leaderLink {
	link := newLeaderLink(t.Context(), nil)
	link.witnessedPosition.Store(&nodepb.LogPosition{})
	return link
}

func connectHost(t *testing.T, g *Gateway, results ...*apiv1.AttemptResult) *session[nodepb.HostMessage, nodepb.HostCommand] {
	// With isSending set, the answers to heartbeats stay in commands.
	s := &session[nodepb.HostMessage, nodepb.HostCommand]{gateway: g, mirror: &hostMirror{}, isSending: true}
	require.NoError(t, s.relayMessage(&nodepb.HostMessage{Body: &nodepb.HostMessage_Hello{Hello: &nodepb.HostHello{HandoffAddress: "host:1", Results: results}}}))
	return s
}

func TestOnlyIdleHostsWaitForABackloggedLeader(t *testing.T) {
	g := New(Config{})
	idle, active := connectHost(t, g), connectHost(t, g)
	link := newOpenLink(t)
	g.link.Store(link)
	const backlog = hostReplayBacklog + 1
	for range backlog {
		link.send(&relay.Envelope{})
	}
	require.NoError(t, idle.relayMessage(heartbeat))
	require.Len(t, link.queue, backlog)
	require.Len(t, idle.commands, 1)
	require.True(t, link.hasDeferredHellos.Load())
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
	g, link := New(Config{}), newOpenLink(t)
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
		require.NoError(t, s.relayMessage(heartbeat))
	}
	require.Len(t, link.queue, backlog+1)
}

func TestReplayedHelloReportsACopyThatAnAgentRestartDropped(t *testing.T) {
	dropped := &nodepb.CopyReport{VmId: 1, GrantNumber: 2, IsDroppedByRestart: true}
	for name, test := range map[string]struct {
		laterReport   *nodepb.CopyReport
		expectedCount int
	}{
		"no later report":        {nil, 1},
		"repeated report":        {dropped, 1},
		"a later copy has moved": {&nodepb.CopyReport{VmId: 1, GrantNumber: 3}, 0},
	} {
		g := New(Config{})
		s := connectHost(t, g)
		hello := &nodepb.HostHello{HandoffAddress: "host:1", Copies: []*nodepb.CopyReport{dropped}}
		require.NoError(t, s.relayMessage(&nodepb.HostMessage{Body: &nodepb.HostMessage_Hello{Hello: hello}}))
		if test.laterReport != nil {
			require.NoError(t, s.relayMessage(&nodepb.HostMessage{Body: &nodepb.HostMessage_Copy{Copy: test.laterReport}}))
		}
		link := newOpenLink(t)
		g.link.Store(link)
		require.NoError(t, s.relayMessage(heartbeat))
		require.Len(t, (<-link.queue).GetHostMessage().GetHello().Copies, test.expectedCount, name)
	}
}

type discardingStream struct{ relay.Stream }

func (discardingStream) Send(*relay.Batch) error { return nil }

func TestQueueIsBoundedInBytes(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g, link := newLinkedGateway(t)
		large := &relay.Envelope{Refusal: strings.Repeat("x", 4<<20)}
		link.send(large)
		connectHost(t, g)
		require.Len(t, link.queue, 1, "a Hello must wait behind 4 MiB")
		go func() {
			for range 16 {
				link.send(large)
			}
		}()
		synctest.Wait()
		require.Len(t, link.queue, 16)
		for range 17 {
			require.NoError(t, linkStream{discardingStream{}, link}.Send(&relay.Batch{Envelopes: []*relay.Envelope{<-link.queue}}))
		}
		require.Zero(t, link.getBacklog())
	})
}

func TestStoredImagesFollowEachReplayedHello(t *testing.T) {
	g := New(Config{})
	s := connectHost(t, g)
	report := &nodepb.DomainRequest{VmId: 1, StoredImage: &nodepb.SavedImage{Id: 7, GrantNumber: 2}}
	for _, request := range []*nodepb.DomainRequest{report, {VmId: 2, RequestId: 9}} {
		require.NoError(t, s.relayMessage(&nodepb.HostMessage{Body: &nodepb.HostMessage_DomainRequest{DomainRequest: request}}))
	}
	connectLeader := func() *leaderLink {
		link := newOpenLink(t)
		g.link.Store(link)
		require.NoError(t, s.relayMessage(heartbeat))
		require.NotNil(t, (<-link.queue).GetHostMessage().GetHello())
		return link
	}
	for range 2 {
		link := connectLeader()
		require.Len(t, link.queue, 1)
		require.Same(t, report, (<-link.queue).GetHostMessage().GetDomainRequest())
	}
	// The host repeats its reports after a Hello of its own.
	require.NoError(t, s.relayMessage(&nodepb.HostMessage{Body: &nodepb.HostMessage_Hello{Hello: &nodepb.HostHello{HandoffAddress: "host:1"}}}))
	require.Empty(t, connectLeader().queue)
}
