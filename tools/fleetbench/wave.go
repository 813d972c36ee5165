package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/simhost"
)

const (
	// Uneven pre-copy times are log-normal with transferSigma, up to maxTransferFactor medians.
	transferSigma     = 0.7
	maxTransferFactor = 8
	rebootTime        = time.Second
	healthPeriod      = time.Second
	// maxPerSource lets the last few hosts of a wave use more of its slots.
	maxPerSource = 8
)

type interval struct{ start, end time.Time }

// transferLog has the simulated pre-copies of the current wave, as the hosts saw them.
type transferLog struct {
	// A pre-copy's median is that of waveSetup.
	setup     waveSetup
	intervals []interval
}

// drawTransferTime runs under the mutex of the fleet.
func (b *benchmark) drawTransferTime(random *rand.Rand, spec *apiv1.VmSpec) time.Duration {
	median := b.transfers.setup.medianTransfer + b.transfers.setup.transferPerGibibyte*time.Duration(spec.MemoryBytes>>30)
	duration := time.Duration(float64(median) * min(math.Exp(transferSigma*random.NormFloat64()), maxTransferFactor))
	now := time.Now()
	b.transfers.intervals = append(b.transfers.intervals, interval{now, now.Add(duration)})
	return duration
}

// getUtilization returns the mean share of slotCount in use, from the first start to the last.
func getUtilization(intervals []interval, slotCount int) float64 {
	compareStarts := func(a, b interval) int { return a.start.Compare(b.start) }
	first, last := slices.MinFunc(intervals, compareStarts).start, slices.MaxFunc(intervals, compareStarts).start
	var busy time.Duration
	for _, next := range intervals {
		busy += min(next.end.Sub(next.start), last.Sub(next.start))
	}
	return busy.Seconds() / last.Sub(first).Seconds() / float64(slotCount)
}

// runCommand runs the real CLI, and returns its time from start to exit.
func (b *benchmark) runCommand(ctx context.Context, arguments ...string) (time.Duration, error) {
	command := exec.CommandContext(ctx, b.binary, append(arguments,
		"--controllers", strings.Join(b.cluster.Plan.GetControllerAddresses(), ","), "--pki-directory", cluster.GetOperatorDirectory(b.directory))...)
	start := time.Now()
	if output, err := command.CombinedOutput(); err != nil {
		return 0, fmt.Errorf("drainless %s: %w: %.2000s", strings.Join(arguments, " "), err, output)
	}
	return time.Since(start), nil
}

// waveSetup describes a wave over the index-th share of the simulated hosts and one real host.
type waveSetup struct {
	index int
	// hasAllHosts selects every simulated host instead.
	hasAllHosts bool
	// transferPerGibibyte is added to medianTransfer for each GiB of a VM's memory.
	transferPerGibibyte time.Duration
	// flags are added to those that select the hosts and ask for acknowledgements.
	flags                      []string
	medianTransfer, rebootTime time.Duration
	// patchHost, if not nil, runs under the mutex of the fleet while a simulated host is off.
	patchHost func(*simhost.Host)
	// companion, if not nil, runs beside the wave. Its context ends with the wave.
	companion func(context.Context) error
}

// newThroughputSetup returns a wave with one stage and short reboots, in which the controller's own delays weigh most.
func (b *benchmark) newThroughputSetup(index int, medianTransfer time.Duration, companion func(context.Context) error) waveSetup {
	hostCount := b.getWaveHostCount() + 1
	return waveSetup{index: index, medianTransfer: medianTransfer, rebootTime: rebootTime, companion: companion, flags: []string{
		fmt.Sprint("--max-hosts=", hostCount), fmt.Sprint("--first-stage=", hostCount), fmt.Sprint("--concurrency=", b.getConcurrency()),
		fmt.Sprint("--max-per-source=", maxPerSource), fmt.Sprint("--health-period=", healthPeriod), "--rollout=benchmark",
	}}
}

// writeHostList returns all the flags of the wave.
func (b *benchmark) writeHostList(setup waveSetup) ([]string, error) {
	names := []string{cluster.FormatNodeName(pki.RoleHost, setup.index%b.realHostCount)}
	firstIndex, hostCount := setup.index*b.getWaveHostCount(), b.getWaveHostCount()
	if setup.hasAllHosts {
		firstIndex, hostCount = 0, b.hostCount
	}
	for index := range hostCount {
		names = append(names, formatHostName(firstIndex+index))
	}
	path := filepath.Join(b.directory, "hosts.txt")
	return append([]string{"--hosts", path, "--acknowledge"}, setup.flags...), os.WriteFile(path, []byte(strings.Join(names, "\n")), 0o600)
}

func (b *benchmark) measurePlan(ctx context.Context) error {
	fmt.Println("Plans")
	return cmp.Or(b.timePlan(ctx, "wave plan, whole command", waveSetup{}, 10*time.Second), b.timePlan(ctx, "the same for all hosts", waveSetup{hasAllHosts: true}, time.Minute))
}

func (b *benchmark) timePlan(ctx context.Context, label string, setup waveSetup, maxDuration time.Duration) error {
	flags, err := b.writeHostList(setup)
	if err != nil {
		return err
	}
	planCtx, endPlan := context.WithCancel(ctx)
	statusProbe := &probe{run: func(ctx context.Context) error { return getError(b.getStatus(ctx)) }}
	var prober errgroup.Group
	prober.Go(func() error { return b.runProbes(planCtx, []*probe{statusProbe}) })
	duration, err := b.runCommand(ctx, append([]string{"wave", "plan"}, flags...)...)
	endPlan()
	err = cmp.Or(err, prober.Wait())
	b.printTarget(duration <= maxDuration, label, "%.2f s; another call waited up to %.0f ms", duration.Seconds(), slices.Max(append(statusProbe.latencies, 0)))
	return err
}

// waveResult is a wave that has finished or halted, with its attempts and its simulated pre-copies.
type waveResult struct {
	*apiv1.Wave
	migrations []*apiv1.Migration
	transfers  []interval
}

// runWave runs a wave until it has finished or halted.
func (b *benchmark) runWave(ctx context.Context, setup waveSetup) (*waveResult, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout+b.scaleTime(time.Hour))
	defer cancel()
	// A collection of the simulated fleet takes every CPU.
	runtime.GC()
	b.fleet.Update(func(*simhost.World) { b.transfers = transferLog{setup: setup} })
	flags, err := b.writeHostList(setup)
	if err == nil {
		_, err = b.runCommand(ctx, append([]string{"wave", "start", "--no-wait"}, flags...)...)
	}
	if err != nil {
		return nil, err
	}
	result, operator := &waveResult{}, b.cluster.Operator
	group, groupCtx := errgroup.WithContext(ctx)
	waveCtx, endWave := context.WithCancel(groupCtx)
	tasks := []func(context.Context) error{func(ctx context.Context) error { return b.patchSafeHosts(ctx, setup) }}
	if setup.companion != nil {
		tasks = append(tasks, setup.companion)
	}
	for _, task := range tasks {
		group.Go(func() error {
			if err := task(waveCtx); waveCtx.Err() == nil {
				return err
			}
			return nil
		})
	}
	group.Go(func() (err error) {
		defer endWave()
		for {
			if result.Wave, err = operator.GetWave(groupCtx, &apiv1.GetWaveRequest{TimeoutNs: int64(5 * time.Second)}); err != nil || result.State != apiv1.WaveState_WAVE_STATE_RUNNING {
				return err
			}
			status, err := b.getStatus(groupCtx)
			if err != nil {
				return err
			}
			b.printProgress("%d hosts done, %d migrations completed, %d open; %d hosts and %d store nodes connected",
				result.DoneCount, result.Drain.CompletedCount, result.Drain.OpenCount, status.ConnectedHostCount, status.ConnectedStoreCount)
		}
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	drain := result.Drain
	b.fleet.Update(func(*simhost.World) { result.transfers = b.transfers.intervals })
	result.migrations, err = operator.ListAllMigrations(ctx, &apiv1.ListMigrationsRequest{DrainId: result.Id})
	movedVMs, realCount := map[string]bool{}, 0
	for _, migration := range result.migrations {
		if migration.State == apiv1.MigrationState_MIGRATION_STATE_COMPLETED {
			if movedVMs[migration.VmName] = true; b.cluster.GetNode(migration.Source) != nil {
				realCount++
			}
		}
	}
	printFigure("migrations", "%d (%d real) of %d VMs, %d failed attempts, at most %d open", drain.CompletedCount, realCount, len(movedVMs), drain.FailedCount, drain.PeakOpenCount)
	return result, err
}

// runCompleteWave runs a wave that must finish, with expectedFailedCount failed hosts.
func (b *benchmark) runCompleteWave(ctx context.Context, setup waveSetup, expectedFailedCount int) (*waveResult, error) {
	result, err := b.runWave(ctx, setup)
	if err != nil {
		return nil, err
	}
	if result.State != apiv1.WaveState_WAVE_STATE_FINISHED {
		return nil, fmt.Errorf("the wave is in state %s: %s", result.State, result.Reason)
	}
	drain := result.Drain
	b.printTarget(int(drain.HostCount-result.DoneCount) == expectedFailedCount, "hosts emptied, rebooted and back in service", "%d of %d (1 real) in %.1f s; %d cannot run a VM",
		result.DoneCount, drain.HostCount, time.Duration(drain.EndUnixNs-drain.StartUnixNs).Seconds(), expectedFailedCount)
	return result, nil
}

// patchSafeHosts powers each host off as soon as it is reported safe, and starts it again.
func (b *benchmark) patchSafeHosts(ctx context.Context, setup waveSetup) error {
	for ; ; time.Sleep(pollInterval) {
		claimed, err := b.cluster.Operator.ClaimWaveHosts(ctx, &apiv1.ClaimWaveHostsRequest{MaxCount: math.MaxInt32})
		if err != nil {
			return err
		}
		if len(claimed.Names) == 0 {
			continue
		}
		for _, name := range claimed.Names {
			if node := b.cluster.GetNode(name); node != nil {
				err = errors.Join(err, node.PowerOff(), node.Start(ctx))
				continue
			}
			b.fleet.Update(func(world *simhost.World) {
				h := world.GetHost(name)
				err = errors.Join(err, h.FindDependent())
				if h.Reboot(setup.rebootTime); setup.patchHost != nil {
					setup.patchHost(h)
				}
			})
		}
		if err != nil {
			return fmt.Errorf("reboot a safe host: %w", err)
		}
		if _, err = b.cluster.Operator.AcknowledgePatch(ctx, &apiv1.AcknowledgePatchRequest{Names: claimed.Names}); err != nil {
			return err
		}
	}
}

func (b *benchmark) runInstantWave(ctx context.Context) error {
	fmt.Println("Wave 2: instant simulated handoffs")
	result, err := b.runCompleteWave(ctx, b.newThroughputSetup(1, 0, nil), 0)
	if err != nil {
		return err
	}
	var endUnixNs int64
	for _, migration := range result.migrations {
		endUnixNs = max(endUnixNs, migration.EndUnixNs)
	}
	rate := float64(result.Drain.CompletedCount) / time.Duration(endUnixNs-result.Drain.StartUnixNs).Minutes()
	b.printTarget(rate >= 15_000, "migrations per minute", "%.0f", rate)
	return nil
}

func (b *benchmark) runUnevenWave(ctx context.Context) error {
	fmt.Println("Wave 3: as wave 1, with no faults")
	probes := b.buildProbes()
	setup := b.newThroughputSetup(2, b.medianTransfer, func(ctx context.Context) error { return b.runProbes(ctx, probes) })
	result, err := b.runCompleteWave(ctx, setup, 0)
	if err != nil {
		return err
	}
	var attempts []interval
	for _, migration := range result.migrations {
		attempts = append(attempts, interval{time.Unix(0, migration.StartUnixNs), time.Unix(0, migration.EndUnixNs)})
	}
	utilization := getUtilization(attempts, b.getConcurrency())
	b.printTarget(utilization >= 0.9, "slots with an open attempt, until the last start", "%.1f%%", 100*utilization)
	printFigure("slots with a pre-copy running on a host", "%.1f%%", 100*getUtilization(result.transfers, b.getConcurrency()))
	b.printProbes(probes)
	return b.printResources(ctx)
}
