package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/record"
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
