package leader

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/rpc/nodepb"
)

// hookedContext runs the next of steps whenever a query waits, which it does without the mutex.
type hookedContext struct {
	context.Context
	steps []func()
}

func (c *hookedContext) Done() <-chan struct{} {
	if len(c.steps) > 0 {
		c.steps[0]()
		c.steps = c.steps[1:]
	}
	return c.Context.Done()
}

func TestCallWaitsForAWarmupThatRestartsBeforeIt(t *testing.T) {
	l := &Leader{writeQueued: make(chan struct{}, 1), watchers: map[core.Topic]map[chan struct{}]struct{}{}}
	var err error
	l.core, err = core.New(core.Config{Sink: sink{l}, Term: 1, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler)}, nil, time.Now())
	require.NoError(t, err)
	l.core.Start(time.Now())
	connectStore := func() {
		l.lastSession++
		l.update(func() {
			l.core.ConnectStore("store", l.lastSession, &nodepb.StoreHello{Position: &nodepb.StorePosition{Incarnation: 1}})
		})
	}
	failGateway := func() {
		l.update(func() {
			l.core.DisconnectStore("store")
			l.core.StartWarmup()
		})
	}
	connectStore()
	ctx := &hookedContext{Context: t.Context(), steps: []func(){failGateway, connectStore}}
	wasWarm, err := runQueryAfterWarmup(ctx, l, callOptions{needsWarmup: true, skipsCommit: true}, func(c *core.Core) (core.Query[bool], error) {
		return apicall.NewReadyQuery(c.IsWarm()), nil
	})
	require.NoError(t, err)
	require.True(t, wasWarm)
	require.Empty(t, ctx.steps)
}
