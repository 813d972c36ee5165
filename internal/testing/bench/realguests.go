package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/bench/benchpb"
	"drainless/internal/testing/bench/realguest"
	"drainless/internal/testing/history/metrics"
)

// realGuestSetupTime allows for a boot and for the creation or the check of a database, under emulation.
const realGuestSetupTime = 10 * time.Minute

// driveRealGuests runs one stage on every real guest, from the machine that has its clients.
func (run *coordinator) driveRealGuests(ctx context.Context, stage benchpb.RealGuestStage, description string) error {
	if !run.scenario.HasRealGuests() {
		return nil
	}
	run.progress.printLine("real guests: %s", description)
	ctx, markProgress, stop := startWatchdog(ctx, cmp.Or(run.options.StallTimeout, run.stallTimeout+realGuestSetupTime))
	defer stop()
	run.realResults = make([]*realguest.Result, len(run.vms))
	var group errgroup.Group
	for index, vm := range run.vms {
		if !vm.IsReal() {
			continue
		}
		group.Go(func() error {
			owner := run.machines.members[run.options.Layout.GetClientOwner(index)]
			request := &benchpb.RealGuestRequest{VmName: vm.Spec.Name, Stage: stage}
			isFinish := stage == benchpb.RealGuestStage_REAL_GUEST_STAGE_FINISH
			if isFinish {
				run.addWindows(request, run.machines.getClockOffset(owner))
			}
			response, err := owner.DriveRealGuest(ctx, request)
			if err == nil && isFinish {
				err = json.Unmarshal(response.ResultJson, &run.realResults[index])
			}
			if err != nil {
				return fmt.Errorf("%s: %s: %w", description, vm.Spec.Name, err)
			}
			markProgress()
			return nil
		})
	}
	return group.Wait()
}

// addWindows adds the times of a VM's attempts, on a clock that is ahead of machine 0's by clockOffset.
func (run *coordinator) addWindows(request *benchpb.RealGuestRequest, clockOffset time.Duration) {
	measured := realguest.Interval{Start: run.state.Start, End: run.state.End}
	windows := realguest.ListControlWindows(measured)
	if !run.options.isControl() {
		var migrations []realguest.Interval
		for _, migration := range run.attempts {
			if migration.VmName == request.VmName {
				migrations = append(migrations, realguest.Interval{Start: toTime(migration.StartUnixNs), End: cmp.Or(toTime(migration.EndUnixNs), time.Now())})
			}
		}
		measured.End, windows = measured.End.Add(realguest.SettleTime), realguest.ListMigrationWindows(migrations)
	}
	encodeInterval := func(interval realguest.Interval) *benchpb.WallInterval {
		return &benchpb.WallInterval{StartUnixNs: interval.Start.Add(clockOffset).UnixNano(), EndUnixNs: interval.End.Add(clockOffset).UnixNano()}
	}
	request.Measured = encodeInterval(measured)
	for _, window := range windows {
		request.Windows = append(request.Windows, encodeInterval(window))
	}
}

func (run *coordinator) finishRealGuests(ctx context.Context) error {
	if !run.scenario.HasRealGuests() {
		return nil
	}
	if err := run.listAttempts(ctx); err != nil {
		return err
	}
	return run.driveRealGuests(ctx, benchpb.RealGuestStage_REAL_GUEST_STAGE_FINISH, "stopping the clients and checking the data")
}

// addRealGuestResults adds the verdicts of the real guests, and the figures of their clients.
func (run *coordinator) addRealGuestResults(report *Report) {
	measurements := map[string][]realguest.Measurement{}
	for index, result := range run.realResults {
		if result == nil {
			continue
		}
		vm, checks := run.vms[index], result.Checks
		measurements[vm.Group] = append(measurements[vm.Group], result.Measurement)
		report.CheckedRequestCount += checks.CheckedCount
		report.GuestIOErrorCount += checks.IOErrorCount
		report.IOPS += result.Measurement.IOPS
		report.Groups[vm.Group].IOPS += result.Measurement.IOPS
		for kind, count := range checks.GetViolations() {
			if count > 0 {
				report.addViolations(kind, count, fmt.Sprintf("the check of VM %q has found %d; %s", vm.Spec.Name, count, cmp.Or(checks.Example, "no block was wrong")))
			}
		}
	}
	for name, members := range measurements {
		report.Groups[name].ClientFigures = realguest.ComputeFigures(members...)
	}
	report.ClientFigures = realguest.ComputeFigures(slices.Concat(slices.Collect(maps.Values(measurements))...)...)
	// A scenario with real guests has no power_off of a host.
	for _, start := range run.getColdStarts() {
		switch {
		case !run.vmsByName[start.vmName].IsReal():
		case report.AreExemptionsKnown:
			report.addViolations(LostGuest, 1, fmt.Sprintf("VM %q was lost with no power_off: %s", start.vmName, start.reason))
		default:
			report.LostGuestCount++
		}
	}
}

// listRealGuestPauses returns the pauses of the real guests, which record none, as their sources timed them.
func (run *coordinator) listRealGuestPauses() (pauses []metrics.Pause) {
	for index, migration := range run.attempts {
		measured := migration.GetResult().GetMetrics()
		if !run.vmsByName[migration.VmName].IsReal() || measured.GetPauseNs() == 0 {
			continue
		}
		pause := metrics.Pause{
			VMID: migration.VmId, VMName: migration.VmName, AttemptIndex: index, SourceHost: migration.Source, ResumeHost: migration.Source,
			Start: toTime(measured.PauseStartUnixNs), Duration: time.Duration(measured.PauseNs), CarriedCount: measured.CarriedRequestCount, HasResumed: true,
		}
		if migration.State == apiv1.MigrationState_MIGRATION_STATE_COMPLETED {
			pause.ResumeHost = migration.Destination
		}
		pauses = append(pauses, pause)
	}
	return pauses
}
