package bench

import (
	"context"
	"time"

	"drainless/internal/rpc/pki"
	"drainless/internal/testing/fault"
)

// holdTimeout bounds the wait for a host that another fault has down or frozen.
const holdTimeout = time.Second

// subscribePhases has every host report the phases that trigger a fault.
func (run *coordinator) subscribePhases(ctx context.Context) (unsubscribe func(), err error) {
	phases := run.injector.GetPhases()
	ctx, cancel := context.WithCancel(ctx)
	run.faultClients = map[string]*fault.Client{}
	unsubscribe = func() {
		cancel()
		for _, client := range run.faultClients {
			client.Close()
		}
	}
	defer time.AfterFunc(max(run.stallTimeout, baseStallTimeout), cancel).Stop()
	cluster := run.machines.local.Cluster
	for _, node := range cluster.Plan.Nodes {
		if node.Role != pki.RoleHost || len(phases) == 0 {
			continue
		}
		client, err := fault.NewClient(cluster.Transport, node.FaultAddress, node.Role)
		if err != nil {
			return unsubscribe, err
		}
		run.faultClients[node.Name] = client
	}
	for _, client := range run.faultClients {
		if err := client.SubscribePhases(ctx, []fault.Phase{fault.PhasePrepare}, run.injector.HandlePhase, phases...); err != nil {
			return unsubscribe, err
		}
	}
	return unsubscribe, nil
}

func (run *coordinator) holdAttempt(ctx context.Context, event fault.PhaseEvent, phases []fault.Phase) {
	ctx, cancel := context.WithTimeout(ctx, holdTimeout)
	defer cancel()
	for _, host := range []string{event.Source, event.Destination} {
		// A host that misses this does not wait, and the injector chooses another attempt.
		_ = run.faultClients[host].HoldAttempt(ctx, event.AttemptID, phases)
	}
}
