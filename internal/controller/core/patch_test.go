package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/handoff"
)

const (
	hostDraining = apiv1.WaveHostPhase_WAVE_HOST_PHASE_DRAINING
	hostSafe     = apiv1.WaveHostPhase_WAVE_HOST_PHASE_SAFE
	hostChecking = apiv1.WaveHostPhase_WAVE_HOST_PHASE_CHECKING
	hostDone     = apiv1.WaveHostPhase_WAVE_HOST_PHASE_DONE
	hostFailed   = apiv1.WaveHostPhase_WAVE_HOST_PHASE_FAILED
	waveFinished = apiv1.WaveState_WAVE_STATE_FINISHED
	waveHalted   = apiv1.WaveState_WAVE_STATE_HALTED
)

func (c *cluster) startWave(policy *apiv1.WavePolicy, names ...string) uint64 {
	c.t.Helper()
	return mustCall(c, (*core.Core).StartWave, &apiv1.StartWaveRequest{Names: names, Policy: policy}).Id
}

func (c *cluster) waitForWave(state apiv1.WaveState) *apiv1.Wave {
	c.t.Helper()
	wave := mustCall(c, (*core.Core).GetWave, &apiv1.GetWaveRequest{TimeoutNs: 1})
	require.Equal(c.t, state, wave.State, wave)
	return wave
}

func (c *cluster) controlWave(action apiv1.WaveAction) {
	c.t.Helper()
	mustCall(c, (*core.Core).ControlWave, &apiv1.ControlWaveRequest{Action: action})
}

func (c *cluster) listWaveHosts(phases ...apiv1.WaveHostPhase) []*apiv1.WaveHost {
	return read(c, (*core.Core).ListWaveHosts, &apiv1.ListWaveHostsRequest{Phases: phases}).Hosts
}

func (c *cluster) waitForPhase(phase apiv1.WaveHostPhase) *apiv1.WaveHost {
	c.t.Helper()
	c.waitUntil("a host is in "+phase.String(), func() bool { return len(c.listWaveHosts(phase)) > 0 })
	return c.listWaveHosts(phase)[0]
}

func (c *cluster) claimHosts(requestID uint64) []string {
	return mustCall(c, asQuery((*core.Core).ClaimWaveHosts), &apiv1.ClaimWaveHostsRequest{RequestId: requestID, MaxCount: 100}).Names
}

func (c *cluster) acknowledgePatch(names ...string) {
	c.t.Helper()
	mustCall(c, asQuery((*core.Core).AcknowledgePatch), &apiv1.AcknowledgePatchRequest{Names: names})
}

func (c *cluster) createGroupVM(name, host, group string) *apiv1.Vm {
	spec := newSpec(name)
	spec.Group = group
	return mustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: host, Wait: true})
}

// reconnectHosts makes the hosts report their changed domains and labels.
func (c *cluster) reconnectHosts() {
	for _, h := range c.hosts {
		h.Kill()
		h.Start()
	}
	c.sleep(2 * reconnectDelay)
}

// newQuickPolicy returns a policy whose hosts return to service without a patch.
func newQuickPolicy(maxHosts uint32) *apiv1.WavePolicy {
	return &apiv1.WavePolicy{MaxHosts: maxHosts, SkipsReboot: true, HealthPeriodNs: int64(100 * time.Millisecond)}
}

func getPeakOpenCountBy(migrations []*apiv1.Migration, getKey func(*apiv1.Migration) string) (peakCount int) {
	byKey := map[string][]*apiv1.Migration{}
	for _, migration := range migrations {
		byKey[getKey(migration)] = append(byKey[getKey(migration)], migration)
	}
	for _, selected := range byKey {
		peakCount = max(peakCount, getPeakOpenCount(selected))
	}
	return peakCount
}

func getPeakOutOfServiceCount(hosts []*apiv1.WaveHost) int {
	var intervals []*apiv1.Migration
	for _, member := range hosts {
		intervals = append(intervals, &apiv1.Migration{StartUnixNs: member.DrainUnixNs, EndUnixNs: member.EndUnixNs})
	}
	return getPeakOpenCount(intervals)
}

func TestWaveSurvivesAControllerCrashAtEveryStep(t *testing.T) {
	for crashOffset := 1; ; crashOffset++ {
		c := newCluster(t, 1, 3, 3)
		c.createVMs(2, "host-0")
		c.createVMs(1, "host-1")
		c.crashStep = c.stepCount + crashOffset
		policy := newQuickPolicy(1)
		policy.SkipsReboot, policy.NeedsAcknowledgement = false, true
		c.startWave(policy, "host-0", "host-1")
		for _, h := range c.hosts[:2] {
			var names []string
			c.waitUntil("a host is claimed", func() bool {
				names = c.claimHosts(0)
				return len(names) > 0
			})
			require.Equal(t, []string{h.Name}, names)
			require.NoError(t, h.FindDependent())
			h.PowerOff()
			c.world.Schedule(time.Second, h.Start)
			c.acknowledgePatch(h.Name)
			c.waitUntil("the next host is safe", func() bool { return len(c.listWaveHosts(hostSafe)) > 0 || len(c.listWaveHosts(hostDone)) == 2 })
		}
		require.EqualValues(t, 2, c.waitForWave(waveFinished).DoneCount, "crash offset %d", crashOffset)
		c.waitForAgreement()
		status := c.term.core.GetClusterStatus()
		require.EqualValues(t, 3, status.RunningVmCount)
		require.Zero(t, status.CordonedHostCount)
		if c.stepCount < c.crashStep {
			return
		}
	}
}

func TestWaveKeepsItsCaps(t *testing.T) {
	for _, test := range []struct{ perSource, perDestination, concurrency, fleet uint32 }{{2, 9, 9, 9}, {9, 1, 9, 9}, {9, 9, 3, 9}, {9, 9, 9, 5}} {
		c := newCluster(t, 1, 7, 3)
		c.config.MaxMigrations = int(test.fleet)
		c.restartController(0)
		for _, h := range c.hosts[:4] {
			c.createVMs(6, h.Name)
		}
		policy := newQuickPolicy(2)
		policy.MaxPerSource, policy.MaxPerDestination, policy.Concurrency = test.perSource, test.perDestination, test.concurrency
		c.startWave(policy, "host-0", "host-1", "host-2", "host-3")
		// No VM moves to a host that is still queued.
		require.EqualValues(t, 24, c.waitForWave(waveFinished).Drain.CompletedCount)
		migrations := c.listMigrations(&apiv1.ListMigrationsRequest{})
		require.LessOrEqual(t, getPeakOpenCountBy(migrations, (*apiv1.Migration).GetSource), int(test.perSource))
		require.LessOrEqual(t, getPeakOpenCountBy(migrations, (*apiv1.Migration).GetDestination), int(test.perDestination))
		if test.perDestination > 1 {
			require.EqualValues(t, min(test.concurrency, test.fleet, 2*test.perSource), getPeakOpenCount(migrations))
		}
		require.Equal(t, 2, getPeakOutOfServiceCount(c.listWaveHosts()))
	}
}

func TestDrainsShareTheFleetCap(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.config.MaxMigrations = 2
	c.restartController(0)
	c.createVMs(10, "host-0")
	c.createVMs(2, "host-1")
	c.hosts[1].FailsLaunches = true
	first, second := c.drainHosts(8, "host-0"), c.drainHosts(8, "host-1")
	require.Less(t, c.waitForDrain(second).EndUnixNs, c.waitForDrain(first).EndUnixNs)
	require.Equal(t, 2, getPeakOpenCount(c.listMigrations(&apiv1.ListMigrationsRequest{})))
}

func TestWaveDividesItsBandwidth(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createVMs(1, "host-0")
	policy := newQuickPolicy(1)
	policy.BandwidthBytesPerSecond = mebibyte
	requireRefusal(c, (*core.Core).StartWave, &apiv1.StartWaveRequest{Names: []string{"host-0"}, Policy: policy}, codes.InvalidArgument, "each of 4 concurrent attempts")
	policy.BandwidthBytesPerSecond = 100 * mebibyte
	c.startWave(policy, "host-0")
	c.waitForWave(waveFinished)
	require.EqualValues(t, 25*mebibyte, c.getLastMigration().Options.BandwidthBytesPerSecond)
}

func TestLaterWaveOfARolloutPrefersPatchedHosts(t *testing.T) {
	c := newCluster(t, 1, 6, 3)
	c.createVMs(4, "host-1")
	policy := newQuickPolicy(1)
	policy.Rollout = "january"
	c.startWave(policy, "host-5")
	c.waitForWave(waveFinished)
	c.restartController(0)
	c.startWave(policy, "host-1")
	c.waitForWave(waveFinished)
	require.EqualValues(t, 4, c.getHost("host-5").VmCount)
}

func TestPreferenceEndsWithAWaveThatNamesNoRollout(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.startWave(newQuickPolicy(1), "host-3")
	c.waitForWave(waveFinished)
	for round := range uint32(2) {
		c.createVMs(4, "")
		require.Equal(t, round+1, c.getHost("host-3").VmCount)
		c.restartController(0)
	}
}

func TestGroupSpreadsAndMovesOneAtATime(t *testing.T) {
	c := newCluster(t, 1, 9, 3)
	for index, h := range c.hosts {
		h.FailureDomain = fmt.Sprint("rack-", index/3)
	}
	c.reconnectHosts()
	var sources []string
	for index := range 3 {
		sources = append(sources, c.createGroupVM(fmt.Sprint("db-", index), "", "db").Host)
	}
	require.Equal(t, []string{"host-0", "host-3", "host-6"}, sources)
	requireRefusal(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "db-0", Destination: "host-3"}, codes.ResourceExhausted, "another VM of group db")
	c.startWave(newQuickPolicy(3), sources...)
	require.EqualValues(t, 3, c.waitForWave(waveFinished).DoneCount)
	require.Equal(t, 1, getPeakOpenCount(c.listMigrations(&apiv1.ListMigrationsRequest{})))
	for index, v := range c.listVMs() {
		require.Equal(t, fmt.Sprint("rack-", index), c.getHost(v.Host).FailureDomain)
	}
}

func TestWaveLimitsHostsPerDomain(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	for index, h := range c.hosts {
		h.FailureDomain, h.Labels = fmt.Sprint("rack-", index/2), map[string]string{"kernel": "old"}
	}
	c.reconnectHosts()
	policy := newQuickPolicy(4)
	policy.MaxHostsPerDomain = 1
	mustCall(c, (*core.Core).StartWave, &apiv1.StartWaveRequest{Labels: map[string]string{"kernel": "old"}, Policy: policy})
	require.EqualValues(t, 4, c.waitForWave(waveFinished).DoneCount)
	require.Equal(t, 1, getPeakOutOfServiceCount(c.listWaveHosts()[:2]))
	require.Equal(t, 2, getPeakOutOfServiceCount(c.listWaveHosts()))
}

func TestVMStaysInItsPool(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.hosts[0].Labels, c.hosts[3].Labels = map[string]string{"pool": "arm"}, map[string]string{"pool": "arm"}
	c.reconnectHosts()
	require.Equal(t, "arm", c.createVM("pooled", "host-0").Spec.Pool)
	require.Equal(t, "host-1", c.createVM("plain", "").Host)
	requireRefusal(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "pooled", Destination: "host-2"}, codes.ResourceExhausted, `the VM is in pool "arm"`)
	c.waitForDrain(c.drainHosts(1, "host-0"))
	require.Equal(t, "host-3", c.getVM("pooled").Host)
}

func TestHostReturnsOnlyAfterItsAcknowledgementRebootAndHealthPeriod(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.startWave(&apiv1.WavePolicy{NeedsAcknowledgement: true, HealthPeriodNs: int64(10 * time.Second)}, "host-0")
	c.waitForPhase(hostSafe)
	require.Equal(t, []string{"host-0"}, c.claimHosts(7))
	require.Empty(t, c.claimHosts(8))
	c.restartController(0)
	require.Equal(t, []string{"host-0"}, c.claimHosts(7))
	c.acknowledgePatch("host-0")
	c.sleep(time.Minute)
	require.Equal(t, "waiting for the host to reboot", c.waitForPhase(hostChecking).Reason)
	c.hosts[0].PowerOff()
	for range 5 {
		c.hosts[0].Start()
		c.sleep(8 * time.Second)
		c.hosts[0].Kill()
	}
	require.True(t, c.getHost("host-0").IsCordoned)
	c.hosts[0].Start()
	c.waitForWave(waveFinished)
	require.False(t, c.getHost("host-0").IsCordoned)
}

func TestStuckHostsFailAndFreeTheirSlots(t *testing.T) {
	c := newCluster(t, 1, 6, 3)
	for _, h := range c.hosts[:4] {
		c.createVMs(2, h.Name)
	}
	c.hosts[0].Kill()
	c.hosts[1].IsIsolated = true
	c.sleep(reconnectDelay)
	policy := newQuickPolicy(1)
	policy.FailureBudget, policy.MaxAttemptCount, policy.StallTimeoutNs = new(uint32(2)), 3, int64(20*time.Second)
	c.startWave(policy, "host-0", "host-1", "host-2", "host-3")
	require.EqualValues(t, 6, c.waitForWave(waveFinished).Drain.FailedCount)
	hosts := c.listWaveHosts()
	require.Contains(t, hosts[0].Reason, "host-0 is disconnected")
	require.Contains(t, hosts[1].Reason, "has failed 3 attempts")
	require.Less(t, hosts[3].EndUnixNs, hosts[0].EndUnixNs, "the disconnected host comes last")
	require.True(t, c.getHost("host-1").IsCordoned)

	c.hosts[0].Start()
	c.hosts[1].IsIsolated = false
	c.controlWave(apiv1.WaveAction_WAVE_ACTION_RETRY)
	require.EqualValues(t, 4, c.waitForWave(waveFinished).DoneCount)
	require.Zero(t, c.term.core.GetClusterStatus().CordonedHostCount)
}

func TestFailureBudgetHaltsAWave(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.startWave(&apiv1.WavePolicy{FirstStageHostCount: 4, FailureBudget: new(uint32(1)), PatchTimeoutNs: int64(20 * time.Second)}, "host-0", "host-1", "host-2", "host-3")
	require.Contains(t, c.waitForWave(waveHalted).Reason, "host-1: timed out after 20s waiting for the host to reboot")
	c.restartController(0)
	c.sleep(time.Minute)
	require.EqualValues(t, 2, c.waitForWave(waveHalted).QueuedCount)
	c.controlWave(apiv1.WaveAction_WAVE_ACTION_RESUME)
	require.EqualValues(t, 4, c.waitForWave(waveFinished).FailedCount)
}

func TestHandoffInDoubtExhaustsThePauseBudget(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createVMs(3, "host-0")
	c.injectAt(c.hosts[0], handoff.Kind_KIND_COMMIT, func() { c.hosts[1].IsIsolated = true })
	policy := newQuickPolicy(1)
	policy.PauseBudget, policy.Concurrency = new(uint32(0)), 1
	c.startWave(policy, "host-0")
	require.Contains(t, c.waitForWave(waveHalted).Reason, "pause budget of 0")
	c.hosts[1].IsIsolated = false
	c.sleep(time.Minute)
	require.Len(t, c.listMigrations(&apiv1.ListMigrationsRequest{}), 1)
	c.controlWave(apiv1.WaveAction_WAVE_ACTION_RESUME)
	require.EqualValues(t, 1, c.waitForWave(waveFinished).LongPauseCount)
}

func TestAbortUncordonsOnlyHostsThatWereNeverSafe(t *testing.T) {
	c := newCluster(t, 1, 5, 3)
	c.createVMs(20, "host-1")
	c.createVMs(20, "host-2")
	c.startWave(&apiv1.WavePolicy{FirstStageHostCount: 4, MaxHosts: 3, Concurrency: 1, NeedsAcknowledgement: true}, "host-0", "host-1", "host-2", "host-3")
	mustCall(c, asQuery((*core.Core).CordonHosts), &apiv1.CordonHostsRequest{Names: []string{"host-2"}})
	requireRefusal(c, (*core.Core).StartWave, &apiv1.StartWaveRequest{Names: []string{"host-3"}}, codes.FailedPrecondition, "already in wave")
	c.controlWave(apiv1.WaveAction_WAVE_ACTION_PAUSE)
	c.sleep(10 * time.Minute)
	require.Len(t, c.listWaveHosts(hostDraining), 2)
	require.Empty(t, c.claimHosts(0))
	c.controlWave(apiv1.WaveAction_WAVE_ACTION_ABORT)
	require.EqualValues(t, 4, c.waitForWave(apiv1.WaveState_WAVE_STATE_ABORTED).SkippedCount)
	for index, expected := range []bool{true, false, true, false} {
		require.Equal(t, expected, c.getHost(c.hosts[index].Name).IsCordoned, index)
	}
	require.Len(t, c.listMigrations(&apiv1.ListMigrationsRequest{}), 1)
}

func TestAbortKeepsACordonFromBeforeTheWave(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.createVMs(20, "host-0")
	mustCall(c, asQuery((*core.Core).CordonHosts), &apiv1.CordonHostsRequest{Names: []string{"host-0"}})
	c.startWave(&apiv1.WavePolicy{Concurrency: 1}, "host-0")
	require.Len(t, c.listWaveHosts(hostDraining), 1)
	c.controlWave(apiv1.WaveAction_WAVE_ACTION_ABORT)
	c.waitForWave(apiv1.WaveState_WAVE_STATE_ABORTED)
	require.True(t, c.getHost("host-0").IsCordoned)
}

func TestUncordonedHostCannotBeClaimedOrAcknowledged(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.startWave(&apiv1.WavePolicy{NeedsAcknowledgement: true}, "host-0")
	c.waitForPhase(hostSafe)
	requireRefusal(c, asQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"host-0"}}, codes.FailedPrecondition, "may be about to reboot")
	mustCall(c, asQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"host-0"}, Force: true})
	require.Empty(t, c.claimHosts(0))
	requireRefusal(c, asQuery((*core.Core).AcknowledgePatch), &apiv1.AcknowledgePatchRequest{Names: []string{"host-0"}}, codes.FailedPrecondition, "no longer")
	require.EqualValues(t, 1, c.waitForWave(waveFinished).SkippedCount)
}

func TestAttemptTimeoutCancelsALongPrecopy(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.config.AttemptTimeout = 10 * time.Millisecond
	c.restartController(0)
	c.createVMs(8, "host-0")
	policy := newQuickPolicy(1)
	policy.MaxAttemptCount = 1
	c.startWave(policy, "host-0")
	require.Contains(t, c.waitForPhase(hostFailed).Reason, "has failed 1 attempts")
	require.NotEmpty(t, c.listMigrations(&apiv1.ListMigrationsRequest{States: []apiv1.MigrationState{apiv1.MigrationState_MIGRATION_STATE_CANCELLED}}))
	c.waitForAgreement()
}

func TestPlanNamesBlockersAndChangesNothing(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.createVMs(20, "host-0")
	c.createVMs(20, "host-1")
	planWave := func(maxHosts uint32) *apiv1.WavePlan {
		policy := &apiv1.WavePolicy{MaxHosts: maxHosts, FirstStageHostCount: 2, HealthPeriodNs: int64(10 * time.Second)}
		return read(c, (*core.Core).PlanWave, &apiv1.PlanWaveRequest{Wave: &apiv1.StartWaveRequest{Names: []string{"host-0", "host-1"}, Policy: policy}, PatchNs: int64(time.Minute)})
	}
	before := c.listVMs()
	// The fleet has room for the VMs of only one host at a time, whatever the limit.
	for maxHosts := range uint32(2) {
		plan := planWave(maxHosts + 1)
		require.Zero(t, plan.BlockerCount)
		require.EqualValues(t, 40, plan.MigrationCount)
		require.EqualValues(t, 20*vmMemoryBytes, plan.RequiredMemoryBytes)
		require.EqualValues(t, (32+12)*vmMemoryBytes, plan.FreeMemoryBytes)
		// Each batch has 20 VMs of 64 MiB, 4 at a time at 1 GiB/s, the patch and the health period.
		require.Equal(t, 2*(5*time.Second/16+70*time.Second), time.Duration(plan.EstimatedDurationNs))
	}
	c.hosts[2].PowerOff()
	c.sleep(time.Second)
	plan := planWave(2)
	require.EqualValues(t, 2, plan.BlockerCount)
	require.Contains(t, plan.Blockers[0].Reason, "free memory")
	require.True(t, slices.EqualFunc(before, c.listVMs(), func(a, b *apiv1.Vm) bool { return a.Host == b.Host }))
	require.Zero(t, c.term.core.GetClusterStatus().CordonedHostCount)
	c.hosts[0].Kill()
	c.sleep(time.Second)
	require.Contains(t, planWave(1).Blockers[0].Reason, "host-0 is disconnected")
}

func TestOldWavesAreEvictedWithTheirHosts(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	for range 105 {
		c.startWave(newQuickPolicy(1), "host-0")
		c.waitForWave(waveFinished)
	}
	c.restartController(0)
	require.Len(t, read(c, (*core.Core).ListWaves, &apiv1.ListWavesRequest{}).Waves, 100)
}

func TestWaveWaitsForADestinationThatADrainKeepsBusy(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.createVMs(4, "host-0")
	c.createVMs(2, "host-1")
	mustCall(c, asQuery((*core.Core).CordonHosts), &apiv1.CordonHostsRequest{Names: []string{"host-1"}})
	c.drainHosts(4, "host-0")
	policy := newQuickPolicy(1)
	policy.MaxPerDestination = 1
	c.startWave(policy, "host-1")
	require.EqualValues(t, 1, c.waitForWave(waveFinished).DoneCount)
	require.True(t, c.getHost("host-1").IsCordoned, "an operator's cordon outlasts the wave")
}

// TestWaveUnderRandomFaults powers each claimed host off at once, while agents and the controller crash.
func TestWaveUnderRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		c := newCluster(t, seed, 7, 3)
		var names []string
		for index, h := range c.hosts[:5] {
			names = append(names, h.Name)
			c.createVMs(2, h.Name)
			c.createGroupVM(fmt.Sprint("member-", index), h.Name, fmt.Sprint("group-", index%2))
		}
		policy := newQuickPolicy(2)
		policy.SkipsReboot, policy.NeedsAcknowledgement, policy.MaxAttemptCount, policy.PauseBudget = false, true, 100, new(uint32(100))
		c.startWave(policy, names...)
		random, remainingFaultCount := c.world.Random, 12
		c.repeat(150*time.Millisecond, func() {
			if remainingFaultCount--; remainingFaultCount < 0 {
				return
			}
			switch h, downtime := c.hosts[random.IntN(len(c.hosts))], time.Duration(random.Int64N(int64(4*time.Second))); random.IntN(4) {
			case 0:
				c.restartController(downtime / 10)
			case 1:
				h.IsIsolated = true
				c.world.Schedule(downtime, func() { h.IsIsolated = false })
			default:
				h.Kill()
				c.world.Schedule(downtime, h.Start)
			}
		})
		c.waitUntil(fmt.Sprint("the wave of seed ", seed, " is done"), func() bool {
			claimed := c.claimHosts(0)
			for _, name := range claimed {
				h := c.world.GetHost(name)
				require.NoError(t, h.FindDependent(), "seed %d", seed)
				h.PowerOff()
				c.world.Schedule(time.Second, h.Start)
			}
			if len(claimed) > 0 {
				c.acknowledgePatch(claimed...)
			}
			return len(c.listWaveHosts(hostDone)) == len(names)
		})
		c.waitForAgreement()
		require.EqualValues(t, 15, c.term.core.GetClusterStatus().RunningVmCount, "seed %d", seed)
	}
}
