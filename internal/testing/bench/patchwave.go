package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "drainless/api/v1"
)

const (
	// claimInterval bounds the time between a host's safety and its power-off.
	claimInterval = 10 * time.Millisecond
	healthPeriod  = time.Second
)

// patchHosts hands the hosts to the controller as one unattended wave, and acts
// as its hook: it reboots each host the moment that it can claim it.
func (wave *waveRunner) patchHosts(ctx context.Context, round int, names []string) error {
	plan := wave.scenario.Wave
	current, err := wave.client.StartWave(ctx, &apiv1.StartWaveRequest{Names: names, Policy: &apiv1.WavePolicy{
		Options: wave.options.getHandoffOptions(), MaxHosts: uint32(plan.MaxHostCount), Concurrency: uint32(plan.Concurrency),
		NeedsAcknowledgement: true, HealthPeriodNs: int64(healthPeriod),
	}})
	if err != nil {
		return fmt.Errorf("start the wave: %w", explainError(ctx, err))
	}
	waveID := current.Id
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for current.State == apiv1.WaveState_WAVE_STATE_RUNNING {
			claimed, err := wave.client.ClaimWaveHosts(groupCtx, &apiv1.ClaimWaveHostsRequest{RequestId: rand.Uint64(), Id: waveID, MaxCount: uint32(len(names))})
			if err != nil {
				return err
			}
			for _, name := range claimed.Names {
				group.Go(func() error { return wave.patchHost(groupCtx, waveID, name) })
				wave.countEmptiedHost()
			}
			next, err := wave.client.GetWave(groupCtx, &apiv1.GetWaveRequest{Id: waveID, TimeoutNs: int64(claimInterval)})
			if err != nil {
				return err
			}
			current = next
			wave.recordDrain(current.Drain)
			wave.progress.printUpdate("round %d of %d: %d of %d hosts patched, %d handoffs open, %d failed",
				round+1, plan.RoundCount, current.DoneCount, len(names), current.Drain.GetOpenCount(), current.Drain.GetFailedCount())
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return fmt.Errorf("%w%s", explainError(ctx, err), describeBlockers(current.Drain))
	}
	if int(current.DoneCount) < len(names) {
		return fmt.Errorf("the wave is in %s with %d of %d hosts patched: %s%s", current.State, current.DoneCount, len(names), current.Reason, describeBlockers(current.Drain))
	}
	return nil
}

func (wave *waveRunner) patchHost(ctx context.Context, waveID uint64, name string) error {
	if err := wave.injector.RebootHost(ctx, name, wave.scenario.Wave.Reboot); err != nil {
		return fmt.Errorf("reboot %s: %w", name, err)
	}
	_, err := wave.client.AcknowledgePatch(ctx, &apiv1.AcknowledgePatchRequest{Id: waveID, Names: []string{name}})
	return err
}
