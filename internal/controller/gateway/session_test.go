package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/relay"
)

func TestOnlyIdleHostsWaitForABackloggedLeader(t *testing.T) {
	g := New(Config{})
	connectHost := func() *session[apiv1.HostMessage, apiv1.HostCommand] {
		// With isSending set, the answers to heartbeats stay in commands.
		s := &session[apiv1.HostMessage, apiv1.HostCommand]{gateway: g, mirror: &hostMirror{}, isSending: true}
		require.NoError(t, s.relayMessage(&apiv1.HostMessage{Body: &apiv1.HostMessage_Hello{Hello: &apiv1.HostHello{HandoffAddress: "host:1"}}}))
		return s
	}
	idle, active := connectHost(), connectHost()
	link := &leaderLink{ctx: t.Context(), queue: make(chan *relay.Envelope, maxQueuedEnvelopes)}
	g.link.Store(link)
	const backlog = hostReplayBacklog + 1
	for range backlog {
		link.send(&relay.Envelope{})
	}
	heartbeat := &apiv1.HostMessage{Body: &apiv1.HostMessage_Heartbeat{Heartbeat: &apiv1.HostHeartbeat{}}}
	require.NoError(t, idle.relayMessage(heartbeat))
	require.Len(t, link.queue, backlog)
	require.Len(t, idle.commands, 1)
	require.NoError(t, active.relayMessage(&apiv1.HostMessage{Body: &apiv1.HostMessage_Result{Result: &apiv1.AttemptResult{AttemptId: 1}}}))
	require.Len(t, link.queue, backlog+2)

	for len(link.queue) > 0 {
		<-link.queue
	}
	require.NoError(t, idle.relayMessage(heartbeat))
	require.NotNil(t, (<-link.queue).GetHostMessage().GetHello())
}
