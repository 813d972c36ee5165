package clustertest

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
	"drainless/internal/testing/fault"
)

// OnPhase runs action the first time that an attempt reaches phase, while the
// attempt waits. The returned channel is closed afterwards.
func (c *Fixture) OnPhase(phase fault.Phase, action func()) <-chan struct{} {
	done := make(chan struct{})
	// A host has one subscriber, so each subscription must name all phases.
	handlers := map[fault.Phase]func(){}
	maps.Copy(handlers, c.phaseHandlers)
	handlers[phase] = sync.OnceFunc(func() {
		defer close(done)
		action()
	})
	if c.cancelSubscription != nil {
		c.cancelSubscription()
	}
	ctx, cancel := context.WithCancel(c.Context)
	c.phaseHandlers, c.cancelSubscription = handlers, cancel
	for _, host := range c.GetNodes(pki.RoleHost) {
		require.NoError(c.T, host.SubscribePhases(ctx, slices.Collect(maps.Keys(handlers)), func(event fault.PhaseEvent) { handlers[event.Phase]() }))
	}
	return done
}

// PartitionNode holds everything that node receives from peers. No peers lifts it.
func (c *Fixture) PartitionNode(node string, peers ...string) {
	assert.NoError(c.T, c.GetNode(node).UpdateFaults(c.Context, func(settings *fault.Settings) {
		settings.Links = nil
		for _, peer := range peers {
			settings.Links = append(settings.Links, fault.LinkFault{Peer: peer, IsPartitioned: true})
		}
	}))
}
