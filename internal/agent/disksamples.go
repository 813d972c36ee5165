package agent

import (
	"context"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/lifecycle"
	"drainless/internal/handoff"
)

// useInstances calls use as a callback for each instance.
func (a *agent) useInstances(use func(*lifecycle.Instance)) {
	for _, v := range a.listVMs() {
		v.update(func(machine *handoff.Machine) {
			if instance, exists := machine.GetCopy().(*lifecycle.Instance); exists {
				use(instance)
			}
		})
	}
}

// sampleDisks keeps the VMs' baselines until ctx ends, and attributes what they do not explain to the host's attempts.
func (a *agent) sampleDisks(ctx context.Context) {
	ticker := time.NewTicker(lifecycle.SampleInterval)
	defer ticker.Stop()
	for wasMigrating := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		a.priority.WaitForPauses()
		isMigrating := false
		a.useInstances(func(instance *lifecycle.Instance) { isMigrating = isMigrating || instance.IsMigrating() })
		var impact *apiv1.BystanderImpact
		a.useInstances(func(instance *lifecycle.Instance) {
			impact = impact.Add(instance.SampleDisks(isMigrating || wasMigrating))
		})
		if wasMigrating = isMigrating; impact == nil {
			continue
		}
		a.useInstances(func(instance *lifecycle.Instance) {
			if impact != nil && instance.IsMigrating() {
				instance.AddBystanderImpact(impact)
				impact = nil
			}
		})
	}
}
