package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/history/check"
	"drainless/internal/testing/simhost"
)

// failingHostDivisor makes one simulated host in this many fail every incoming migration.
const failingHostDivisor = 100

func (b *benchmark) runFaultyWave(ctx context.Context) error {
	fmt.Printf("Wave 1: log-normal pre-copy times with a median of %s, the leader killed twice, 1%% of the destinations failing\n", b.medianTransfer)
	setFailing := func(isFailing bool) {
		b.fleet.Update(func(world *simhost.World) {
			for index := 0; index < b.hostCount; index += failingHostDivisor {
				world.GetHost(formatHostName(index)).FailsLaunches = isFailing
			}
		})
	}
	setFailing(true)
	defer setFailing(false)
	var kills []interval
	setup := b.newThroughputSetup(0, b.medianTransfer, func(waveCtx context.Context) error { return b.killLeaders(ctx, waveCtx, &kills) })
	// The failing hosts of the wave itself fail their health check.
	result, err := b.runCompleteWave(ctx, setup, (b.getWaveHostCount()+failingHostDivisor-1)/failingHostDivisor)
	if err != nil {
		return err
	}
	return b.printFailovers(ctx, result, kills)
}

// killLeaders kills the leader twice during the wave of waveCtx, and appends to kills.
func (b *benchmark) killLeaders(ctx, waveCtx context.Context, kills *[]interval) error {
	// With the default stages, each share is in the middle of a stage's drain, so that migrations are due after the kill.
	for _, share := range []float64{0.1, 0.6} {
		if err := b.waitForMigrationCount(waveCtx, uint32(share*vmsPerHost*float64(b.getWaveHostCount()))); err != nil {
			return err
		}
		status, err := b.getStatus(waveCtx)
		if err != nil {
			return err
		}
		b.printProgress("killing the leader %s", status.Leader)
		leader, kill := b.cluster.GetNode(status.Leader), interval{start: time.Now()}
		leader.Kill()
		kill.end = time.Now()
		*kills = append(*kills, kill)
		// A restart before the takeover would let the same controller claim the term with a cold cache.
		if _, err := b.getStatus(ctx); err != nil {
			return err
		}
		b.printProgress("a new leader answers after %.1f s", time.Since(kill.start).Seconds())
		if err := leader.Start(ctx); err != nil {
			return err
		}
		err = b.waitForStatus(ctx, "the store nodes' reports", func(status *apiv1.ClusterStatus) bool { return status.UnreportedSegmentCount == 0 })
		if err != nil {
			return err
		}
		printFigure("from a kill to every store node's report", "%.1f s", time.Since(kill.start).Seconds())
	}
	return nil
}

func (b *benchmark) printFailovers(ctx context.Context, result *waveResult, kills []interval) error {
	b.printTarget(len(kills) == 2, "leaders killed", "%d", len(kills))
	for _, kill := range kills {
		// The first attempt that a later leader created, and the first pre-copy after it.
		index := slices.IndexFunc(result.migrations, func(m *apiv1.Migration) bool { return m.StartUnixNs > kill.end.UnixNano() })
		if index < 0 {
			return fmt.Errorf("no attempt started after the kill at %s", kill.start.Format(time.TimeOnly))
		}
		first := slices.IndexFunc(result.transfers, func(next interval) bool { return next.start.UnixNano() > result.migrations[index].StartUnixNs })
		delay := result.transfers[max(first, 0)].start.Sub(kill.start)
		refill := result.transfers[min(first+b.getConcurrency()/2, len(result.transfers)-1)].start.Sub(kill.start)
		b.printTarget(first >= 0 && delay <= 5*time.Second, "from a kill to the next pre-copy on a host", "%.2f s (%.2f s to %d of them)", delay.Seconds(), refill.Seconds(), b.getConcurrency()/2)
		printFigure("of which until the first new attempt", "%.2f s", time.Unix(0, result.migrations[index].StartUnixNs).Sub(kill.start).Seconds())
	}
	return b.waitForAllNodes(ctx)
}

func (b *benchmark) waitForMigrationCount(ctx context.Context, count uint32) error {
	for ; ; time.Sleep(pollInterval) {
		wave, err := b.cluster.Operator.GetWave(ctx, &apiv1.GetWaveRequest{})
		if err != nil || wave.Drain.CompletedCount >= count {
			return err
		}
	}
}

func (b *benchmark) reconnectAllHosts(ctx context.Context) error {
	fmt.Println("Every simulated host reconnects at once")
	before, err := b.getStatus(ctx)
	if err != nil {
		return err
	}
	start := time.Now()
	for _, p := range b.proxies {
		p.reconnectHosts()
	}
	after, previousAnswer := before, start
	var longestGap time.Duration
	err = b.waitForStatus(ctx, "every Hello", func(status *apiv1.ClusterStatus) bool {
		after, longestGap, previousAnswer = status, max(longestGap, time.Since(previousAnswer)-pollInterval), time.Now()
		hasEveryHello := status.Term != before.Term || status.HostMessageCount-before.HostMessageCount >= uint64(b.hostCount)
		return hasEveryHello && int(status.ConnectedHostCount) == b.hostCount+b.realHostCount
	})
	if err != nil {
		return err
	}
	printFigure("until all are connected", "%.1f s", time.Since(start).Seconds())
	printFigure("slowest API answer meanwhile", "%.2f s", longestGap.Seconds())
	b.printTarget(after.Term == before.Term, "the leader kept its term", "%t", after.Term == before.Term)
	return b.printResources(ctx)
}

// verifyRecords compares each record with the simulated hosts' own state.
func (b *benchmark) verifyRecords(ctx context.Context) error {
	fmt.Println("Checks")
	vms, err := b.cluster.Operator.ListAllVms(ctx, &apiv1.ListVmsRequest{Page: &apiv1.Page{Size: apiv1.MaxPageSize}})
	if err != nil {
		return err
	}
	var problems []string
	b.hostsByVM = map[string]string{}
	b.fleet.Update(func(world *simhost.World) {
		problems = slices.Clone(world.Violations)
		groupHosts := map[[2]string]bool{}
		for _, v := range vms {
			b.hostsByVM[v.Spec.Name] = v.Host
			running, placement := world.ListRunningHosts(v.Spec.Id), [2]string{v.Spec.Group, v.Host}
			expectedState := apiv1.VmState_VM_STATE_RUNNING
			if b.absentHostCount > 0 && v.Spec.Pool == simulatedPool && v.Host >= formatHostName(b.getConnectedHostCount()) {
				expectedState = apiv1.VmState_VM_STATE_UNREACHABLE
			}
			if v.State != expectedState || v.Spec.Pool == simulatedPool && !slices.Equal(running, []string{v.Host}) {
				problems = append(problems, fmt.Sprintf("%s is %s on %q and runs on %v", v.Spec.Name, v.State, v.Host, running))
			}
			if v.Spec.Group != "" && groupHosts[placement] {
				problems = append(problems, fmt.Sprintf("%s has two VMs of %s", v.Host, v.Spec.Group))
			}
			groupHosts[placement] = true
		}
	})
	b.printTarget(len(vms) == b.vmCount, "VMs on record", "%d of %d", len(vms), b.vmCount)
	b.printTarget(len(problems) == 0, "lost, duplicated or on the wrong host", "%d %v", len(problems), problems[:min(len(problems), 5)])
	b.printTarget(b.crashCount.Load() == 0, "unplanned exits of real nodes", "%d", b.crashCount.Load())
	b.printTarget(b.cluster.GetConfirmationCount() == b.expectedConfirmationCount, "confirmations of the records", "%d", b.cluster.GetConfirmationCount())
	return nil
}

// verifyGuests has the real guests read their writes back, and checks their history.
func (b *benchmark) verifyGuests(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	var errorCount uint64
	for index := range guestsPerHost * b.realHostCount {
		request := &apiv1.ControlGuestRequest{Name: fmt.Sprint("real-vm-", index), Action: apiv1.GuestAction_GUEST_ACTION_FINISH_WORKLOAD}
		for ; ; time.Sleep(pollInterval) {
			guest, err := b.cluster.Operator.ControlGuest(ctx, request)
			if err != nil {
				return err
			}
			if guest.Phase == apiv1.GuestPhase_GUEST_PHASE_FINISHED {
				errorCount += guest.ErrorCount
				break
			}
		}
		if _, err := b.cluster.Operator.StopVm(ctx, &apiv1.StopVmRequest{Name: request.Name, Wait: true}); err != nil {
			return err
		}
	}
	report, err := check.Run(b.getHistoryDirectory())
	if err != nil {
		return err
	}
	b.printTarget(report.IsClean() && errorCount == 0, "real guests: violations, I/O errors", "%d, %d", report.Violations.GetTotal(), errorCount)
	return nil
}
