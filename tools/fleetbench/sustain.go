package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
)

// fleetPatchMinutes is the target for a wave over all hosts.
const fleetPatchMinutes = 4 * 60

// sustainTimeScale makes a host's cycle last about a minute, so that each minute offers more than the target.
const sustainTimeScale = 10

// runFleetWave runs the first -sustain-time of a wave over all hosts, and aborts it.
func (b *benchmark) runFleetWave(ctx context.Context) error {
	fmt.Printf("Wave 7: all hosts, a hundredth at a time, for %s; reboots and pre-copies run %d times as fast\n", b.sustainTime, sustainTimeScale)
	setup, probes := settings{timeScale: sustainTimeScale}.newDefaultSetup(0), b.buildProbes()
	setup.hasAllHosts, setup.flags = true, append(setup.flags, fmt.Sprint("--max-hosts=", b.hostCount/100+1), fmt.Sprint("--first-stage=", b.hostCount+1))
	var minuteCounts []uint32
	setup.companion = func(waveCtx context.Context) error {
		probeCtx, endProbes := context.WithCancel(waveCtx)
		defer endProbes()
		var prober errgroup.Group
		prober.Go(func() error { return b.runProbes(probeCtx, probes) })
		var wave *apiv1.Wave
		for start := time.Now(); len(minuteCounts) < int(b.sustainTime/time.Minute); {
			previousCount := wave.GetDrain().GetCompletedCount()
			err := clock.Sleep(waveCtx, time.Duration(len(minuteCounts)+1)*time.Minute-time.Since(start))
			if err == nil {
				wave, err = b.cluster.Operator.GetWave(waveCtx, &apiv1.GetWaveRequest{})
			}
			if err != nil {
				return err
			}
			minuteCounts = append(minuteCounts, wave.Drain.CompletedCount-previousCount)
		}
		endProbes()
		if err := prober.Wait(); err != nil {
			return err
		}
		return getError(b.runCommand(ctx, "wave", "abort", fmt.Sprintf("%016x", wave.Id)))
	}
	result, err := b.runWave(ctx, setup)
	if err != nil {
		return err
	}
	if len(minuteCounts) < int(b.sustainTime/time.Minute) {
		return fmt.Errorf("the wave is in state %s after %d minutes: %s", result.State, len(minuteCounts), result.Reason)
	}
	b.printTarget(int(slices.Min(minuteCounts)) >= vmsPerHost*b.hostCount/fleetPatchMinutes, "migrations in each minute", "%v", minuteCounts)
	b.printProbes(probes)
	if err := b.waitForStatus(ctx, "the open migrations", func(status *apiv1.ClusterStatus) bool { return status.OpenMigrationCount == 0 }); err != nil {
		return err
	}
	return b.printResources(ctx)
}
