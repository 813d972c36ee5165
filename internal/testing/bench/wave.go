package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/bench/inject"
)

const (
	drainPollTimeout = time.Second
	maxListedNames   = 5
)

// waveRunner evacuates the hosts of one round after another.
type waveRunner struct {
	*coordinator
	markProgress func()
	// drain is the last status of the current round.
	drain *apiv1.Drain
}

// runWave returns after the last round and its reboots.
func (run *coordinator) runWave(ctx context.Context) error {
	plan := run.scenario.Wave
	wave := &waveRunner{coordinator: run, markProgress: func() {}}
	// Hosts are emptied under drainCtx. The last reboots may outlast it.
	drainCtx := ctx
	if plan.Deadline > 0 {
		// A context deadline would reach the controller, whose error could arrive before the cause.
		var cancel context.CancelCauseFunc
		drainCtx, cancel = context.WithCancelCause(drainCtx)
		defer cancel(nil)
		defer time.AfterFunc(time.Until(run.state.Start.Add(plan.Deadline)), func() {
			cancel(fmt.Errorf("the wave's deadline of %s has passed", plan.Deadline))
		}).Stop()
	}
	if plan.Deadline == 0 || run.options.StallTimeout > 0 {
		var stop func()
		drainCtx, wave.markProgress, stop = startWatchdog(drainCtx, run.stallTimeout+plan.Reboot+plan.Interval)
		defer stop()
	}
	for round := run.state.RoundCount; round < plan.RoundCount; round++ {
		if round > 0 && plan.Interval > 0 {
			if err := clock.Sleep(ctx, plan.Interval); err != nil {
				return err
			}
		}
		if err := wave.runRound(ctx, drainCtx, round); err != nil {
			return fmt.Errorf("round %d of %d: %w", round+1, plan.RoundCount, err)
		}
		run.state.RoundCount++
		if err := run.options.saveCheckpoint(run.state); err != nil {
			return err
		}
	}
	return nil
}

func (wave *waveRunner) runRound(ctx, drainCtx context.Context, round int) error {
	var names []string
	for _, index := range wave.scenario.GetRoundHosts(round) {
		names = append(names, inject.NewNode(pki.RoleHost, index).Name)
	}
	var reboots errgroup.Group
	rebootCtx, cancelReboots := context.WithCancel(ctx)
	defer cancelReboots()
	var drainErr error
	if wave.scenario.Wave.MaxHostCount > 0 {
		drainErr = wave.patchHosts(drainCtx, round, names)
	} else {
		drainErr = wave.emptyHosts(drainCtx, round, names, func(name string) {
			if wave.scenario.Wave.HasReboot {
				reboots.Go(func() error { return wave.rebootHost(rebootCtx, name) })
			}
		})
	}
	if drainErr != nil {
		cancelReboots()
	}
	rebootErr := reboots.Wait()
	// This also ends the drain of a failed round, so that the guests can finish.
	uncordonCtx, _, stop := startWatchdog(ctx, wave.stallTimeout)
	defer stop()
	_, err := wave.client.UncordonHosts(uncordonCtx, &apiv1.UncordonHostsRequest{Names: names})
	if drainErr != nil {
		return drainErr
	}
	if err != nil {
		err = fmt.Errorf("uncordon the hosts: %w", explainError(uncordonCtx, err))
	}
	return errors.Join(rebootErr, err)
}

// emptyHosts calls onEmptied for each host the moment that it is reported safe to reboot.
func (wave *waveRunner) emptyHosts(ctx context.Context, round int, names []string, onEmptied func(name string)) error {
	plan := wave.scenario.Wave
	remaining := slices.Clone(names)
	var err error
	wave.drain, err = wave.client.DrainHosts(ctx, &apiv1.DrainHostsRequest{
		Names: names, Options: wave.options.getHandoffOptions(),
		Concurrency: uint32(plan.Concurrency), Synchronized: plan.IsSynchronized,
	})
	for err == nil && len(remaining) > 0 {
		var response *apiv1.WaitForSafeHostsResponse
		response, err = wave.client.WaitForSafeHosts(ctx, &apiv1.WaitForSafeHostsRequest{Names: remaining, TimeoutNs: int64(drainPollTimeout)})
		if err != nil {
			break
		}
		for _, name := range response.SafeNames {
			onEmptied(name)
			remaining = slices.DeleteFunc(remaining, func(other string) bool { return other == name })
			wave.countEmptiedHost()
		}
		if err = wave.refreshDrain(ctx); len(remaining) == 0 {
			// Every host was emptied in time, even if ctx has ended since.
			err = nil
		}
		wave.progress.printUpdate("round %d of %d: %d of %d hosts emptied, %d VMs left, %d handoffs open, %d failed",
			round+1, plan.RoundCount, len(names)-len(remaining), len(names), wave.drain.RemainingVmCount, wave.drain.OpenCount, wave.drain.FailedCount)
	}
	if err != nil {
		return fmt.Errorf("%w; not emptied: %s%s", explainError(ctx, err), joinFirstNames(remaining), describeBlockers(wave.drain))
	}
	return nil
}

func (wave *waveRunner) refreshDrain(ctx context.Context) error {
	drain, err := wave.client.GetDrain(ctx, &apiv1.GetDrainRequest{Id: wave.drain.Id})
	if err == nil {
		wave.recordDrain(drain)
	}
	return err
}

func (wave *waveRunner) recordDrain(drain *apiv1.Drain) {
	if drain.GetCompletedCount() > wave.drain.GetCompletedCount() {
		wave.markProgress()
	}
	wave.drain = drain
	wave.state.PeakOpenCount = max(wave.state.PeakOpenCount, int(drain.GetPeakOpenCount()))
}

func (wave *waveRunner) countEmptiedHost() {
	wave.state.EmptiedHostCount++
	wave.state.WaveDuration = time.Since(wave.state.Start)
	wave.markProgress()
}

// rebootHost returns once the controller has seen the new boot, unless a fault still has the host down.
func (wave *waveRunner) rebootHost(ctx context.Context, name string) error {
	request := &apiv1.GetHostRequest{Name: name}
	lookupCtx, cancel := context.WithTimeout(ctx, pollInterval)
	previous, _ := wave.client.GetHost(lookupCtx, request) // Without it, any connection counts as the new boot.
	cancel()
	if err := wave.injector.RebootHost(ctx, name, wave.scenario.Wave.Reboot); err != nil {
		return fmt.Errorf("reboot %s: %w", name, err)
	}
	ctx, _, stop := startWatchdog(ctx, wave.stallTimeout)
	defer stop()
	for !wave.injector.IsDown(name) {
		if host, err := wave.client.GetHost(ctx, request); err == nil && host.IsConnected && host.BootId != previous.GetBootId() {
			break
		}
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("%s has not reconnected after its reboot: %w", name, err)
		}
	}
	wave.markProgress()
	return nil
}

func joinFirstNames(names []string) string {
	if len(names) <= maxListedNames {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
}

func describeBlockers(drain *apiv1.Drain) string {
	var descriptions []string
	for _, blocker := range drain.GetBlockers() {
		descriptions = append(descriptions, fmt.Sprintf("%s (%s)", strings.TrimSpace(blocker.Host+" "+blocker.VmName), blocker.Reason))
	}
	if len(descriptions) == 0 {
		return ""
	}
	return "; blocked: " + joinFirstNames(descriptions)
}
