package main

import (
	"context"
	"math/rand/v2"
	"os/exec"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/platform/stats"
)

const maxAnswerMilliseconds = 200

// probe is a request that is timed during a wave.
type probe struct {
	label     string
	hasTarget bool
	run       func(context.Context) error
	latencies []float64
}

func getError[T any](_ T, err error) error { return err }

func (b *benchmark) buildProbes() []*probe {
	operator := b.cluster.Operator
	drawVMName := func() string { return formatVMName(rand.N(vmsPerHost * b.hostCount)) }
	newProbe := func(label string, run func(context.Context) error) *probe {
		return &probe{label: label, hasTarget: true, run: run}
	}
	return []*probe{
		newProbe("wave status, whole command", func(ctx context.Context) error { return getError(b.runCommand(ctx, "wave", "status")) }),
		newProbe("vm show, whole command", func(ctx context.Context) error { return getError(b.runCommand(ctx, "vm", "show", drawVMName())) }),
		newProbe("a page of VMs", func(ctx context.Context) error {
			return getError(operator.ListVms(ctx, &apiv1.ListVmsRequest{Page: &apiv1.Page{Token: drawVMName()}}))
		}),
		newProbe("a page of lost VMs", func(ctx context.Context) error {
			return getError(operator.ListVms(ctx, &apiv1.ListVmsRequest{States: []apiv1.VmState{apiv1.VmState_VM_STATE_LOST}}))
		}),
		newProbe("a page of disks", func(ctx context.Context) error {
			return getError(operator.ListDisks(ctx, &apiv1.ListDisksRequest{Page: &apiv1.Page{Token: drawVMName()}}))
		}),
		newProbe("a page of hosts", func(ctx context.Context) error {
			return getError(operator.ListHosts(ctx, &apiv1.ListHostsRequest{Page: &apiv1.Page{Token: formatHostName(rand.N(b.hostCount))}}))
		}),
		newProbe("a page of store nodes", func(ctx context.Context) error { return getError(operator.ListStores(ctx, &apiv1.ListStoresRequest{})) }),
		newProbe("a page of a wave's hosts", func(ctx context.Context) error {
			return getError(operator.ListWaveHosts(ctx, &apiv1.ListWaveHostsRequest{}))
		}),
		newProbe("a page of migrations", func(ctx context.Context) error {
			return getError(operator.ListMigrations(ctx, &apiv1.ListMigrationsRequest{NewestFirst: true}))
		}),
		{label: "version, a command that calls nothing", run: func(ctx context.Context) error { return exec.CommandContext(ctx, b.binary, "version").Run() }},
	}
}

// runProbes runs one probe after the other until ctx ends.
func (b *benchmark) runProbes(ctx context.Context, probes []*probe) error {
	for index := 0; clock.Sleep(ctx, pollInterval) == nil; index++ {
		next, start := probes[index%len(probes)], time.Now()
		if err := next.run(context.WithoutCancel(ctx)); err != nil {
			return err
		}
		next.latencies = append(next.latencies, stats.ToMilliseconds(time.Since(start)))
	}
	return nil
}

func (b *benchmark) printProbes(probes []*probe) {
	for _, next := range probes {
		latency := stats.NewDistribution(next.latencies)
		slowCount := len(slices.DeleteFunc(next.latencies, func(milliseconds float64) bool { return milliseconds <= maxAnswerMilliseconds }))
		b.printTarget(slowCount == 0 || !next.hasTarget, next.label, "p50 %.0f ms, maximum %.0f ms, %d of %d above %d ms", latency.P50, latency.Max, slowCount, latency.Count, maxAnswerMilliseconds)
	}
}
