package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize/english"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/bench/benchpb"
	"drainless/internal/testing/bench/inject"
	"drainless/internal/testing/bench/machine"
	"drainless/internal/testing/bench/realguest"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/scenario"
)

// settleTime keeps the load and the latency on for the I/O stall window of the last pause.
const settleTime = 2 * time.Second

// coordinator is machine 0's side of one run.
type coordinator struct {
	options   Options
	scenario  *scenario.Scenario
	vms       []scenario.VM
	vmsByName map[string]scenario.VM
	// standins are the VMs that record a history.
	standins     []scenario.VM
	faults       []scenario.Fault
	progress     *progressLog
	stallTimeout time.Duration

	machines *fleet
	client   *apiclient.Client
	injector *inject.Injector
	// faultClients has the hosts by name, if a fault has a phase.
	faultClients map[string]*fault.Client

	state runState
	// isResumed is true if an earlier process has begun the run.
	isResumed bool
	// guestAction is the GuestAction that a cold-started guest needs.
	guestAction atomic.Int32

	coldStartMutex sync.Mutex
	coldStarts     []coldStart

	// The observations from which the report is built.
	failures        []string
	cpuSeconds      map[string]float64
	attempts        []*apiv1.Migration
	disks           []*apiv1.Disk
	stores          []*apiv1.Store
	resourceSamples []ResourceSample
	// realResults is indexed like vms, and is nil for the stand-ins.
	realResults []*realguest.Result
}

// Serve runs the share of a machine other than 0 until machine 0 ends the run,
// and returns nil if the run has passed. options must be validated.
func Serve(ctx context.Context, options Options) error {
	options.PrintLine = (&progressLog{output: options.Progress, start: time.Now()}).printLine
	return machine.Serve(ctx, options.Config)
}

// Run runs a scenario as machine 0, or as the only machine, and stops all that
// it started. options must be validated. A run that fails after its nodes were
// launched gives an invalid report. The error is for an earlier failure, or for
// the end of ctx.
func Run(ctx context.Context, options Options) (*Report, error) {
	run := &coordinator{
		scenario: options.Scenario, vms: options.Scenario.BuildVMs(), faults: options.selectFaults(),
		progress: &progressLog{output: options.Progress, start: time.Now()}, stallTimeout: options.getStallTimeout(),
		state: runState{RunID: rand.Uint64()},
	}
	run.vmsByName, run.standins = map[string]scenario.VM{}, slices.DeleteFunc(slices.Clone(run.vms), scenario.VM.IsReal)
	for _, vm := range run.vms {
		run.vmsByName[vm.Spec.Name] = vm
	}
	options.PrintLine = run.progress.printLine
	run.options = options
	saved, err := options.loadCheckpoint()
	if err != nil {
		return nil, err
	}
	if run.isResumed = saved != nil; run.isResumed {
		run.state = *saved
		run.progress.printLine("continuing the interrupted run after %d rounds", saved.RoundCount)
	} else if err := options.saveCheckpoint(run.state); err != nil {
		return nil, err
	}

	cluster := run.scenario.Cluster
	run.progress.printLine("starting %d hosts, %d store nodes and %s", cluster.HostCount, cluster.StoreCount, english.Plural(cluster.ControllerCount, "controller", ""))
	if run.machines, err = startFleet(options.Config, run.state.RunID); err != nil {
		return nil, fmt.Errorf("start the cluster: %w", err)
	}
	run.client = run.machines.local.Cluster.Operator
	// The watchdog of each stage bounds the calls instead.
	run.client.LeaderTimeout = 365 * 24 * time.Hour

	report := run.produceReport(ctx)
	if ctx.Err() != nil {
		return nil, errors.Join(fmt.Errorf("the run was interrupted: %w", context.Cause(ctx)), run.machines.stop(false, false), options.removeCheckpoint())
	}
	keepLogs := !report.HasPassed() || len(report.UnexpectedExits) > 0
	if keepLogs {
		report.LogDirectory = run.machines.local.LogDirectory
	}
	if err := errors.Join(run.machines.stop(report.HasPassed(), keepLogs), options.removeCheckpoint()); err != nil {
		report.Warnings = append(report.Warnings, "clean up: "+err.Error())
	}
	return report, nil
}

// recordFailure makes the run invalid if err is not nil, and reports whether it is nil.
func (run *coordinator) recordFailure(ctx context.Context, err error) (isSuccess bool) {
	if err != nil && ctx.Err() == nil {
		run.progress.printLine("failed: %v", err)
		run.failures = append(run.failures, err.Error())
	}
	return err == nil
}

// produceReport returns nil if ctx has ended.
func (run *coordinator) produceReport(ctx context.Context) *Report {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	run.injector = inject.New(ctx, inject.Config{
		Cluster: run.scenario.Cluster, Seed: run.scenario.Seed, Faults: run.faults,
		Driver: run.applyNodeAction, FindLeader: run.findLeader, SetStoreRemoved: run.setStoreRemoved, HoldAttempt: run.holdAttempt,
		OnFire: func(fired scenario.Fault, targets []inject.Node) {
			run.progress.printLine("fault: %s: %s", fired, joinFirstNames(listNames(targets)))
			if fired.Action == scenario.ActionPowerOff && fired.Target.Role == pki.RoleHost {
				go run.confirmHostDown(ctx, targets[0].Name, fired.Duration)
			}
		},
	})
	if len(run.machines.remotes) > 0 {
		run.progress.printLine("waiting for %d other machines", len(run.machines.remotes))
	}
	hasHistory := false
	if run.recordFailure(ctx, run.machines.waitForMembers(ctx)) {
		stopMonitor := startLoop(ctx, func(ctx context.Context) { run.machines.monitorMembers(ctx, run.restoreMachine) })
		run.runStages(ctx)
		hasHistory = run.recordFailure(ctx, run.machines.collectHistories(ctx)) && !run.state.Start.IsZero()
		defer stopMonitor()
	}
	if ctx.Err() != nil {
		return nil
	}
	return run.buildReport(ctx, hasHistory)
}

// startLoop runs loop in a goroutine. stop ends its context and waits for it.
func startLoop(ctx context.Context, loop func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { loop(ctx) })
	return func() { cancel(); group.Wait() }
}

func listNames(nodes []inject.Node) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.Name
	}
	return names
}

func (run *coordinator) applyNodeAction(ctx context.Context, request *benchpb.NodeActionRequest) error {
	ctx, cancel := context.WithTimeout(ctx, max(run.stallTimeout, baseStallTimeout))
	defer cancel()
	return run.machines.owners[request.Node].ApplyAction(ctx, request)
}

func (run *coordinator) findLeader(ctx context.Context) (string, error) {
	leader, err := run.client.GetLeader(ctx, &apiv1.GetLeaderRequest{})
	return leader.GetName(), err
}

// restoreMachine does not wait, since its calls need the machine's monitor to keep polling.
func (run *coordinator) restoreMachine(index int, nodes []inject.Node) {
	run.progress.printLine("machine %d was restarted", index)
	go func() {
		if err := run.injector.RestoreNodes(nodes); err != nil {
			run.progress.printLine("the faults of machine %d were not restored: %v", index, err)
		}
	}()
}

// runStages runs everything from the start of the cluster to the read-back.
// After a failed wave the guests still finish, so that the history is checked.
func (run *coordinator) runStages(ctx context.Context) {
	if !run.recordFailure(ctx, run.waitForCluster(ctx)) {
		return
	}
	defer startLoop(ctx, run.runOperator)()
	if !run.recordFailure(ctx, run.startWorkloads(ctx)) {
		return
	}
	stopBesideWave := startLoop(ctx, func(ctx context.Context) {
		if run.options.RunBesideWave != nil {
			run.options.RunBesideWave(ctx, run.client)
		}
	})
	if run.state.End.IsZero() {
		run.recordFailure(ctx, run.measure(ctx))
	}
	run.recordFailure(ctx, run.injector.Heal())
	run.recordFailure(ctx, run.injector.SetStorageLatency(fault.StorageLatency{}))
	stopBesideWave()
	if ctx.Err() == nil {
		run.recordFailure(ctx, run.finishRealGuests(ctx))
		run.recordFailure(ctx, run.finishGuests(ctx))
		run.recordFailure(ctx, run.listAttempts(ctx))
		run.recordFailure(ctx, run.listStorage(ctx))
	}
}

func (run *coordinator) waitForCluster(ctx context.Context) error {
	if run.isResumed {
		// The earlier process may have left faults on the other machines.
		if err := run.machines.forEachMember(func(_ int, target *member) error { return run.injector.RestoreNodes(target.nodes) }); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, max(run.stallTimeout, baseStallTimeout))
	defer cancel()
	return run.machines.local.Cluster.WaitUntilReady(ctx)
}

// startWorkloads returns at the end of the warmup.
func (run *coordinator) startWorkloads(ctx context.Context) error {
	if run.state.Start.IsZero() {
		if err := run.createVMs(ctx); err != nil {
			return err
		}
		if err := run.driveGuests(ctx, apiv1.GuestAction_GUEST_ACTION_UNSPECIFIED, apiv1.GuestPhase_GUEST_PHASE_WAITING, "prefill"); err != nil {
			return err
		}
		if err := run.driveRealGuests(ctx, benchpb.RealGuestStage_REAL_GUEST_STAGE_PREPARE, "booting and preparing"); err != nil {
			return err
		}
	}
	if err := run.injector.SetStorageLatency(run.scenario.Storage); err != nil {
		return err
	}
	run.guestAction.Store(int32(apiv1.GuestAction_GUEST_ACTION_START_WORKLOAD))
	if err := run.driveGuests(ctx, apiv1.GuestAction_GUEST_ACTION_START_WORKLOAD, apiv1.GuestPhase_GUEST_PHASE_RUNNING, "workload start"); err != nil {
		return err
	}
	if err := run.driveRealGuests(ctx, benchpb.RealGuestStage_REAL_GUEST_STAGE_START, "starting the clients"); err != nil {
		return err
	}
	warmup := run.scenario.Wave.Warmup
	run.progress.printLine("warming up for %s", warmup)
	// Copies from the middle of the warmup have data, and are behind when the wave starts.
	if err := clock.Sleep(ctx, warmup/2); err != nil {
		return err
	}
	if err := run.injector.SaveDisks(); err != nil {
		return err
	}
	return clock.Sleep(ctx, warmup/2)
}

// measure runs the wave or the control load, with the faults.
func (run *coordinator) measure(ctx context.Context) error {
	unsubscribe, err := run.subscribePhases(ctx)
	defer unsubscribe()
	if err != nil {
		return err
	}
	firstCPUTime := run.machines.sampleCPUTime(ctx)
	if run.state.Start.IsZero() {
		run.state.Start = time.Now()
	}
	if err := run.options.saveCheckpoint(run.state); err != nil {
		return err
	}
	run.injector.StartTimers(run.state.Start)
	defer startLoop(ctx, run.sampleResources)()
	if run.options.isControl() {
		run.progress.printLine("running the load for %s with no wave", run.options.ControlDuration)
		err = clock.Sleep(ctx, run.options.ControlDuration-time.Since(run.state.Start))
	} else {
		run.progress.printLine("starting the wave")
		if err = run.runWave(ctx); err == nil {
			run.progress.printLine("emptied %s in %s", english.Plural(run.state.EmptiedHostCount, "host", ""), run.state.WaveDuration.Round(time.Millisecond))
		}
	}
	// The monotonic duration keeps End after Start if the wall clock has jumped.
	run.state.End = run.state.Start.Add(time.Since(run.state.Start))
	run.injector.StopTriggers()
	run.cpuSeconds = map[string]float64{}
	for session, roles := range run.machines.sampleCPUTime(ctx) {
		for role, usedNs := range roles {
			run.cpuSeconds[role] += time.Duration(max(0, usedNs-firstCPUTime[session][role])).Seconds()
		}
	}
	if err != nil {
		return err
	}
	if !run.options.isControl() {
		err = clock.Sleep(ctx, run.state.WaveDuration+settleTime-time.Since(run.state.Start))
	}
	return errors.Join(err, run.options.saveCheckpoint(run.state))
}

func (run *coordinator) listStorage(ctx context.Context) (err error) {
	ctx, _, stop := startWatchdog(ctx, run.stallTimeout)
	defer stop()
	if run.disks, err = run.client.ListAllDisks(ctx, &apiv1.ListDisksRequest{}); err == nil {
		run.stores, err = run.client.ListAllStores(ctx, &apiv1.ListStoresRequest{})
	}
	if err != nil {
		return fmt.Errorf("list the disks and store nodes: %w", explainError(ctx, err))
	}
	return nil
}

func (run *coordinator) listAttempts(ctx context.Context) (err error) {
	ctx, _, stop := startWatchdog(ctx, run.stallTimeout)
	defer stop()
	if run.attempts, err = run.client.ListAllMigrations(ctx, nil); err != nil {
		return fmt.Errorf("list the attempts: %w", explainError(ctx, err))
	}
	if count := len(run.attempts); count > 0 && run.attempts[count-1].Sequence != uint64(count) {
		return fmt.Errorf("the controller lists only %d of %d attempts", count, run.attempts[count-1].Sequence)
	}
	return nil
}
