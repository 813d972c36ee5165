package main

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/wave"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
)

const (
	allCoreStepNames = "plan,wave,upgrade,power-cut,dead-stores"
	// maxStepCost is a fifth of the time for which a core may be blocked before the health check fails.
	maxStepCost  = time.Second
	phaseTimeout = 2 * time.Hour
	// startConcurrency is that of `vm start-lost`.
	startConcurrency = 256
	// nodeReturnDelay is how long after the controllers the other machines have power.
	nodeReturnDelay = 30 * time.Second
)

// corePhase is a part of a case, and the cost of its steps.
type corePhase struct {
	name     string
	duration time.Duration
	stepCosts
}

// coreCases are the faults and the operations of a large fleet.
type coreCases struct {
	*coreRun
	onPhase func(corePhase)
	// onStatus, unless it is nil, gets the status once per virtual second.
	onStatus func(*apiv1.ClusterStatus)
	// rebuiltCount is the result of killThirdOfStores.
	rebuiltCount uint64
}

func measureThreadTime(step func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var start, end unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start) // Linux always has this clock.
	step()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end)
	return time.Duration(end.Nano() - start.Nano())
}

// runCoreOnly prints the CPU time of the longest step of each phase.
func (b *benchmark) runCoreOnly() error {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	b.realHostCount = 0
	b.printProgress("creating %d simulated hosts and their VMs", b.hostCount)
	run, err := newCoreRun(b.settings, rand.Uint64(), func(message []byte) []byte { return ed25519.Sign(key, message) }, measureThreadTime)
	if err != nil {
		return err
	}
	printTime := time.Now()
	cases := &coreCases{coreRun: run, onPhase: func(phase corePhase) {
		b.printTarget(phase.longestCost <= maxStepCost, phase.name, "%.1f s, %.1f s of CPU, %d MiB written; longest step %d ms (%s); at most %d objects",
			phase.duration.Seconds(), phase.totalCost.Seconds(), phase.writtenBytes>>20, phase.longestCost.Milliseconds(), phase.longestName, phase.maxReconcileCount)
	}, onStatus: func(status *apiv1.ClusterStatus) {
		if time.Since(printTime) > 10*time.Second {
			printTime = time.Now()
			b.printProgress("%d hosts, %d store nodes, %d running VMs, %d degraded segments, %d queued messages; %.1f s of CPU, longest step %d ms",
				status.ConnectedHostCount, status.ConnectedStoreCount, status.RunningVmCount, status.DegradedSegmentCount, len(run.inputs), run.totalCost.Seconds(), run.longestCost.Milliseconds())
		}
	}}
	fmt.Println("The core alone, in virtual time")
	if err = cases.run(cmp.Or(b.stepNames, allCoreStepNames)); cases.rebuiltCount > 0 {
		printFigure("segments rebuilt in the first minute", "%d", cases.rebuiltCount)
	}
	return cmp.Or(err, b.checkTargets())
}

func (c *coreCases) run(stepNames string) error {
	steps := []func() error{func() error { return c.takeOver("a new leader's Hellos", nil) }}
	for name := range strings.SplitSeq(stepNames, ",") {
		step := map[string]func() error{
			"plan": c.planWave, "wave": c.runWave, "upgrade": c.upgradeNodes, "power-cut": c.cutPower, "dead-stores": c.killThirdOfStores,
		}[name]
		if step == nil {
			return fmt.Errorf("-steps has %q, expected some of %s with -core-only", name, allCoreStepNames)
		}
		steps = append(steps, step)
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	if violations := c.world.Violations; len(violations) > 0 {
		return fmt.Errorf("the controller has broken %d rules, first: %s", len(violations), violations[0])
	}
	return nil
}

// runPhase runs the fleet until isDone, which it calls with the status once per virtual second. It calls operate, unless that is nil, before each batch.
func (c *coreCases) runPhase(name string, operate func() error, isDone func(*apiv1.ClusterStatus) bool) error {
	c.stepCosts = stepCosts{}
	start := c.world.Now()
	for {
		for statusTime := c.world.Now().Add(time.Second); c.world.Now().Before(statusTime); c.runBatch() {
			if operate == nil {
				continue
			} else if err := operate(); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
		var status *apiv1.ClusterStatus
		c.runStep("cluster status", func() { status = c.core.GetClusterStatus() })
		if c.onStatus != nil {
			c.onStatus(status)
		}
		duration := c.world.Now().Sub(start)
		if isDone(status) {
			c.onPhase(corePhase{name, duration, c.stepCosts})
			return nil
		} else if duration > phaseTimeout {
			return fmt.Errorf("%s has not ended within %s: %s", name, phaseTimeout, status)
		}
	}
}

func countNodesUp[Node interface{ IsUp() bool }](nodes []Node) (count uint32) {
	for _, node := range nodes {
		if node.IsUp() {
			count++
		}
	}
	return count
}

func (c *coreCases) areNodesConnected(status *apiv1.ClusterStatus) bool {
	return status.ConnectedHostCount == countNodesUp(c.hosts) && status.ConnectedStoreCount == countNodesUp(c.stores)
}

func (c *coreCases) takeOver(name string, editRecord func(record.Record)) error {
	if err := c.startTerm(editRecord); err != nil {
		return err
	}
	return c.runPhase(name, nil, c.areNodesConnected)
}

func (c *coreCases) listHostNames(count int) (names []string) {
	for _, h := range c.hosts[:count] {
		names = append(names, h.Name)
	}
	return names
}

// callOnce returns an operate function for runPhase.
func (c *coreCases) callOnce(name string, call func() error) func() error {
	isCalled := false
	return func() (err error) {
		if !isCalled {
			isCalled = true
			c.runStep(name, func() { err = call() })
		}
		return err
	}
}

func (c *coreCases) planWave() error {
	var query core.Query[*wave.Planner]
	start := c.callOnce("wave plan", func() (err error) {
		query, err = c.core.PreparePlanInSteps(&apiv1.PlanWaveRequest{Wave: &apiv1.StartWaveRequest{Names: c.listHostNames(c.hostCount)}})
		return err
	})
	isReady := false
	return c.runPhase("wave plan for all hosts", func() (err error) {
		if err = start(); err == nil && !isReady {
			c.runStep("wave plan", func() { _, isReady, err = query.Poll() })
		}
		return err
	}, func(*apiv1.ClusterStatus) bool { return isReady })
}

// runWave patches the hosts of one wave in a single stage.
func (c *coreCases) runWave() error {
	hostCount := uint32(c.getWaveHostCount())
	start := c.callOnce("wave start", func() error {
		return getError(c.core.StartWave(&apiv1.StartWaveRequest{Names: c.listHostNames(int(hostCount)), Policy: &apiv1.WavePolicy{
			MaxHosts: hostCount, FirstStageHostCount: hostCount, Concurrency: uint32(c.getConcurrency()), MaxPerSource: maxPerSource,
			HealthPeriodNs: int64(healthPeriod), NeedsAcknowledgement: true,
		}}))
	})
	var view *apiv1.Wave
	var pollTime time.Time
	err := c.runPhase("a wave", func() (err error) {
		if err = start(); err == nil && c.world.Now().After(pollTime) {
			pollTime = c.world.Now().Add(pollInterval)
			view, err = c.patchSafeHosts()
		}
		return err
	}, func(*apiv1.ClusterStatus) bool { return view.State != apiv1.WaveState_WAVE_STATE_RUNNING })
	if err == nil && view.DoneCount != hostCount {
		err = fmt.Errorf("the wave is in state %s with %d of %d hosts done: %s", view.State, view.DoneCount, hostCount, view.Reason)
	}
	return err
}

func (c *coreCases) patchSafeHosts() (view *apiv1.Wave, err error) {
	var claimed *apiv1.ClaimWaveHostsResponse
	c.runStep("wave claim", func() { claimed, err = c.core.ClaimWaveHosts(&apiv1.ClaimWaveHostsRequest{MaxCount: math.MaxInt32}) })
	for _, name := range claimed.GetNames() {
		err = errors.Join(err, c.world.GetHost(name).FindDependent())
		c.world.GetHost(name).Reboot(rebootTime)
	}
	if err == nil && len(claimed.Names) > 0 {
		c.runStep("wave acknowledge", func() { _, err = c.core.AcknowledgePatch(&apiv1.AcknowledgePatchRequest{Names: claimed.Names}) })
	}
	c.runStep("wave show", func() {
		query, queryErr := c.core.GetWave(&apiv1.GetWaveRequest{})
		if err = cmp.Or(err, queryErr); err == nil {
			view, _, err = query.Poll()
		}
	})
	return view, err
}

// upgradeNodes starts a leader on the records of release 0.4.0, and restarts every agent and every store node.
func (c *coreCases) upgradeNodes() error {
	delete(c.records, (&record.Feature{Name: feature.Records5.Name}).GetKey())
	oldNames := slices.DeleteFunc(feature.ListNames(), func(name string) bool { return name == feature.Records5.Name })
	if err := c.startTerm(nil); err != nil {
		return err
	}
	// The last controller to be upgraded enables the feature.
	c.core.Controllers.Register("old", "old:1", &nodepb.Origin{})
	c.core.Controllers.Connect("old", 1, oldNames)
	if err := c.runPhase("upgrade: Hellos beside an old controller", nil, c.areNodesConnected); err != nil {
		return err
	}
	endTime, domainCount := scheduleAgentRestarts(c.world, c.hostCount), 0
	err := c.runPhase("upgrade: the nodes restart", nil, func(status *apiv1.ClusterStatus) bool {
		if status.DegradedSegmentCount == 0 && domainCount < restartedDomainCount {
			restartDomain(c.stores, domainCount)
			domainCount++
			return false
		}
		return domainCount == restartedDomainCount && c.world.Now().After(endTime) && c.areNodesConnected(status)
	})
	if err != nil {
		return err
	}
	return c.runPhase("upgrade: the feature is enabled", c.callOnce("the last controller", func() error {
		c.core.Controllers.Connect("old", 2, feature.ListNames())
		return nil
	}), func(status *apiv1.ClusterStatus) bool {
		return c.core.Features.IsEnabled(feature.Records5) && c.areNodesConnected(status)
	})
}

// cutPower restarts every machine on confirmed records, and runs `vm start-lost --all --unknown`.
// The controllers return before the other nodes, and the leader fails once every start is requested.
func (c *coreCases) cutPower() error {
	for _, h := range c.hosts {
		h.PowerOff()
	}
	for _, s := range c.stores {
		s.Kill()
	}
	var names []string
	err := c.startTerm(func(value record.Record) {
		if !record.MarkRestored(value) {
			return
		}
		c.records[value.GetKey()] = record.Encode(value).Value
		if v, isVM := value.(*record.Vm); isVM {
			names = append(names, v.Spec.Name)
		}
	})
	returnTime := c.world.Now().Add(nodeReturnDelay)
	if err = cmp.Or(err, c.runPhase("power cut: only the controllers run", nil, func(*apiv1.ClusterStatus) bool { return c.world.Now().After(returnTime) })); err != nil {
		return err
	}
	for _, h := range c.hosts {
		h.Start()
	}
	for _, s := range c.stores {
		s.RestartUnverified(verifiedReplicasPerSecond)
	}
	if err := c.runPhase("power cut: the nodes return", nil, c.areNodesConnected); err != nil {
		return err
	}
	var answerTime time.Time
	err = c.runPhase("power cut: vm start-lost", func() (err error) {
		if c.world.Now().Before(answerTime) {
			return nil
		}
		for range min(startConcurrency, len(names)) {
			c.runStep("vm start", func() { err = cmp.Or(err, getError(c.core.StartVM(&apiv1.StartVmRequest{Name: names[0]}))) })
			names = names[1:]
		}
		answerTime = c.world.Now().Add(2 * commitLatency)
		return err
	}, func(*apiv1.ClusterStatus) bool { return len(names) == 0 })
	if err = cmp.Or(err, c.startTerm(nil)); err != nil {
		return err
	}
	return c.runPhase("power cut: a new leader starts the rest", nil, func(status *apiv1.ClusterStatus) bool {
		return status.RunningVmCount == status.VmCount && status.DegradedSegmentCount == 0
	})
}

// killThirdOfStores lasts until their replicas have been rebuilt for rebuildTime.
func (c *coreCases) killThirdOfStores() error {
	for _, index := range c.world.Random.Perm(len(c.stores))[:len(c.stores)/3] {
		c.stores[index].Kill()
	}
	endTime := c.world.Now().Add(c.storeDeadAfter + rebuildTime)
	var progress rebuildProgress
	err := c.runPhase("a third of the store nodes is dead", nil, func(status *apiv1.ClusterStatus) bool {
		progress.addStatus(status)
		return c.world.Now().After(endTime)
	})
	if c.rebuiltCount = progress.maxCount - progress.lastCount; err == nil && c.rebuiltCount == 0 {
		err = fmt.Errorf("none of %d degraded segments was rebuilt within %s", progress.maxCount, rebuildTime)
	}
	return err
}
