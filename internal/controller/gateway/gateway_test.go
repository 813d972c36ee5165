package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

func TestGatewayKeepsItsNodesWhileTheLeaderMarksTheRecords(t *testing.T) {
	for name, test := range map[string]struct {
		lineage            *record.Lineage
		isLive, isIsolated bool
	}{
		"a confirmation":             {&record.Lineage{NeedsRestoreMarks: true}, true, false},
		"the return of a witness":    {&record.Lineage{NeedsStartPermits: true}, true, false},
		"a leader that has vanished": {&record.Lineage{NeedsRestoreMarks: true}, false, true},
		"an unreachable leader":      {&record.Lineage{}, true, true},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		g := New(Config{GetLeader: func() (*record.Leadership, bool, <-chan struct{}) {
			cancel() // Without a name, Run tries no link.
			return &record.Leadership{Lineage: test.lineage}, test.isLive, nil
		}})
		g.contactTime.Store(new(time.Now().Add(-2 * isolationTimeout)))
		require.NoError(t, g.Run(ctx))
		require.Equal(t, test.isIsolated, g.isIsolated(), name)
	}
}

func TestNodeBeyondTheLimitIsRefusedUntilAStreamEnds(t *testing.T) {
	g := New(Config{MaxNodeCount: 2})
	var sessions [3]session[nodepb.HostMessage, nodepb.HostCommand]
	addSession := func(index int) error {
		sessions[index].gateway = g
		return g.addSession(&sessions[index], &sessions[index].id)
	}
	require.NoError(t, addSession(0))
	require.NoError(t, addSession(1))
	err := addSession(2)
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.ErrorContains(t, err, "LimitNOFILE")
	sessions[0].close()
	require.NoError(t, addSession(2))
	require.Len(t, g.sessions, 2)
}
