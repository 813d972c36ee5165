package wave_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/handoff"
)

func getPeakOpenCountBy(migrations []*apiv1.Migration, getKey func(*apiv1.Migration) string) (peakCount int) {
	byKey := map[string][]*apiv1.Migration{}
	for _, migration := range migrations {
		byKey[getKey(migration)] = append(byKey[getKey(migration)], migration)
	}
	for _, selected := range byKey {
		peakCount = max(peakCount, coretest.GetPeakOpenCount(selected))
	}
	return peakCount
}

func getPeakOutOfServiceCount(hosts []*apiv1.WaveHost) int {
	var intervals []*apiv1.Migration
	for _, member := range hosts {
		intervals = append(intervals, &apiv1.Migration{StartUnixNs: member.DrainUnixNs, EndUnixNs: member.EndUnixNs})
	}
	return coretest.GetPeakOpenCount(intervals)
}

func TestWaveSurvivesAControllerCrashAtEveryStep(t *testing.T) {
	for crashOffset := 1; ; crashOffset++ {
		c := coretest.NewCluster(t, 1, 3, 3)
		c.CreateVMs(2, "host-0")
		c.CreateVMs(1, "host-1")
		c.CrashStep = c.StepCount + crashOffset
		policy := coretest.NewQuickPolicy(1)
		policy.SkipsReboot, policy.NeedsAcknowledgement = false, true
		c.StartWave(policy, "host-0", "host-1")
		for _, h := range c.Hosts[:2] {
			var names []string
			c.WaitUntil("a host is claimed", func() bool {
				names = c.ClaimHosts(0)
				return len(names) > 0
			})
			require.Equal(t, []string{h.Name}, names)
			require.NoError(t, h.FindDependent())
			h.PowerOff()
			c.World.Schedule(time.Second, h.Start)
			c.AcknowledgePatch(h.Name)
			c.WaitUntil("the next host is safe", func() bool {
				return len(c.ListWaveHosts(coretest.HostSafe)) > 0 || len(c.ListWaveHosts(coretest.HostDone)) == 2
			})
		}
		require.EqualValues(t, 2, c.WaitForWave(coretest.WaveFinished).DoneCount, "crash offset %d", crashOffset)
		c.WaitForAgreement()
		status := c.Term.Core.GetClusterStatus()
		require.EqualValues(t, 3, status.RunningVmCount)
		require.Zero(t, status.CordonedHostCount)
		if c.StepCount < c.CrashStep {
			return
		}
	}
}

func TestWaveKeepsItsCaps(t *testing.T) {
	for _, test := range []struct{ perSource, perDestination, concurrency, fleet uint32 }{{2, 9, 9, 9}, {9, 1, 9, 9}, {9, 9, 3, 9}, {9, 9, 9, 5}} {
		c := coretest.NewCluster(t, 1, 7, 3)
		c.Config.MaxMigrations = int(test.fleet)
		c.RestartController(0)
		for _, h := range c.Hosts[:4] {
			c.CreateVMs(6, h.Name)
		}
		policy := coretest.NewQuickPolicy(2)
		policy.MaxPerSource, policy.MaxPerDestination, policy.Concurrency = test.perSource, test.perDestination, test.concurrency
		c.StartWave(policy, "host-0", "host-1", "host-2", "host-3")
		// No VM moves to a host that is still queued.
		require.EqualValues(t, 24, c.WaitForWave(coretest.WaveFinished).Drain.CompletedCount)
		migrations := c.ListMigrations(&apiv1.ListMigrationsRequest{})
		require.LessOrEqual(t, getPeakOpenCountBy(migrations, (*apiv1.Migration).GetSource), int(test.perSource))
		require.LessOrEqual(t, getPeakOpenCountBy(migrations, (*apiv1.Migration).GetDestination), int(test.perDestination))
		if test.perDestination > 1 {
			require.EqualValues(t, min(test.concurrency, test.fleet, 2*test.perSource), coretest.GetPeakOpenCount(migrations))
		}
		require.Equal(t, 2, getPeakOutOfServiceCount(c.ListWaveHosts()))
	}
}

func TestDrainsShareTheFleetCap(t *testing.T) {
	c := coretest.NewCluster(t, 1, 3, 3)
	c.Config.MaxMigrations = 2
	c.RestartController(0)
	c.CreateVMs(10, "host-0")
	c.CreateVMs(2, "host-1")
	c.Hosts[1].FailsLaunches = true
	first, second := c.DrainHosts(8, "host-0"), c.DrainHosts(8, "host-1")
	require.Less(t, c.WaitForDrain(second).EndUnixNs, c.WaitForDrain(first).EndUnixNs)
	require.Equal(t, 2, coretest.GetPeakOpenCount(c.ListMigrations(&apiv1.ListMigrationsRequest{})))
}

func TestWaveDividesItsBandwidth(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVMs(1, "host-0")
	policy := coretest.NewQuickPolicy(1)
	policy.BandwidthBytesPerSecond = coretest.Mebibyte
	coretest.RequireRefusal(c, (*core.Core).StartWave, &apiv1.StartWaveRequest{Names: []string{"host-0"}, Policy: policy}, codes.InvalidArgument, "each of 4 concurrent attempts")
	policy.BandwidthBytesPerSecond = 100 * coretest.Mebibyte
	c.StartWave(policy, "host-0")
	c.WaitForWave(coretest.WaveFinished)
	require.EqualValues(t, 25*coretest.Mebibyte, c.GetLastMigration().Options.BandwidthBytesPerSecond)
}

func TestLaterWaveOfARolloutPrefersPatchedHosts(t *testing.T) {
	c := coretest.NewCluster(t, 1, 6, 3)
	c.CreateVMs(4, "host-1")
	policy := coretest.NewQuickPolicy(1)
	policy.Rollout = "january"
	c.StartWave(policy, "host-5")
	c.WaitForWave(coretest.WaveFinished)
	c.RestartController(0)
	c.StartWave(policy, "host-1")
	c.WaitForWave(coretest.WaveFinished)
	require.Len(t, slices.DeleteFunc(c.ListMigrations(&apiv1.ListMigrationsRequest{}), func(m *apiv1.Migration) bool { return m.Destination != "host-5" }), 4)
	require.EqualValues(t, 1, c.GetHost("host-1").VmCount, "one VM has returned to prove the patch")
}

func TestPreferenceEndsWithAWaveThatNamesNoRollout(t *testing.T) {
	c := coretest.NewCluster(t, 1, 4, 3)
	c.StartWave(coretest.NewQuickPolicy(1), "host-3")
	c.WaitForWave(coretest.WaveFinished)
	for round := range uint32(2) {
		c.CreateVMs(4, "")
		require.Equal(t, round+1, c.GetHost("host-3").VmCount)
		c.RestartController(0)
	}
}

func TestGroupSpreadsAndMovesOneAtATime(t *testing.T) {
	c := coretest.NewCluster(t, 1, 9, 3)
	for index, h := range c.Hosts {
		h.FailureDomain = fmt.Sprint("rack-", index/3)
	}
	c.ReconnectHosts()
	var sources []string
	for index := range 3 {
		sources = append(sources, c.CreateGroupVM(fmt.Sprint("db-", index), "", "db").Host)
	}
	require.Equal(t, []string{"host-0", "host-3", "host-6"}, sources)
	coretest.RequireRefusal(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "db-0", Destination: "host-3"}, codes.ResourceExhausted, "another VM of group db")
	c.StartWave(coretest.NewQuickPolicy(3), sources...)
	require.EqualValues(t, 3, c.WaitForWave(coretest.WaveFinished).DoneCount)
	require.Equal(t, 1, coretest.GetPeakOpenCount(c.ListMigrations(&apiv1.ListMigrationsRequest{})))
	for index, v := range c.ListVMs() {
		require.Equal(t, fmt.Sprint("rack-", index), c.GetHost(v.Host).FailureDomain)
	}
}

func TestWaveLimitsHostsPerDomain(t *testing.T) {
	c := coretest.NewCluster(t, 1, 4, 3)
	for index, h := range c.Hosts {
		h.FailureDomain, h.Labels = fmt.Sprint("rack-", index/2), map[string]string{"kernel": "old"}
	}
	c.ReconnectHosts()
	policy := coretest.NewQuickPolicy(4)
	policy.MaxHostsPerDomain = 1
	coretest.MustCall(c, (*core.Core).StartWave, &apiv1.StartWaveRequest{Labels: map[string]string{"kernel": "old"}, Policy: policy})
	require.EqualValues(t, 4, c.WaitForWave(coretest.WaveFinished).DoneCount)
	require.Equal(t, 1, getPeakOutOfServiceCount(c.ListWaveHosts()[:2]))
	require.Equal(t, 2, getPeakOutOfServiceCount(c.ListWaveHosts()))
}

func TestVMStaysInItsPool(t *testing.T) {
	c := coretest.NewCluster(t, 1, 4, 3)
	c.Hosts[0].Labels, c.Hosts[3].Labels = map[string]string{"pool": "arm"}, map[string]string{"pool": "arm"}
	c.ReconnectHosts()
	require.Equal(t, "arm", c.CreateVM("pooled", "host-0").Spec.Pool)
	require.Equal(t, "host-1", c.CreateVM("plain", "").Host)
	coretest.RequireRefusal(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "pooled", Destination: "host-2"}, codes.ResourceExhausted, `the VM is in pool "arm"`)
	c.WaitForDrain(c.DrainHosts(1, "host-0"))
	require.Equal(t, "host-3", c.GetVM("pooled").Host)
}

func TestHostReturnsOnlyAfterItsAcknowledgementRebootAndHealthPeriod(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.StartWave(&apiv1.WavePolicy{NeedsAcknowledgement: true, HealthPeriodNs: int64(10 * time.Second)}, "host-0")
	c.WaitForPhase(coretest.HostSafe)
	require.Equal(t, []string{"host-0"}, c.ClaimHosts(7))
	require.Empty(t, c.ClaimHosts(8))
	c.RestartController(0)
	require.Equal(t, []string{"host-0"}, c.ClaimHosts(7))
	c.AcknowledgePatch("host-0")
	c.Sleep(time.Minute)
	require.Equal(t, "waiting for the host to reboot", c.WaitForPhase(coretest.HostChecking).Reason)
	c.Hosts[0].PowerOff()
	for range 5 {
		c.Hosts[0].Start()
		c.Sleep(8 * time.Second)
		c.Hosts[0].Kill()
	}
	require.True(t, c.GetHost("host-0").IsCordoned)
	c.Hosts[0].Start()
	c.WaitForWave(coretest.WaveFinished)
	require.False(t, c.GetHost("host-0").IsCordoned)
}

func TestStuckHostsFailAndFreeTheirSlots(t *testing.T) {
	c := coretest.NewCluster(t, 1, 6, 3)
	for _, h := range c.Hosts[:4] {
		c.CreateVMs(2, h.Name)
	}
	c.Hosts[0].Kill()
	c.Hosts[1].IsIsolated = true
	c.Sleep(coretest.ReconnectDelay)
	policy := coretest.NewQuickPolicy(1)
	policy.FailureBudget, policy.MaxAttemptCount, policy.StallTimeoutNs = new(uint32(2)), 3, int64(20*time.Second)
	c.StartWave(policy, "host-0", "host-1", "host-2", "host-3")
	require.EqualValues(t, 6, c.WaitForWave(coretest.WaveFinished).Drain.FailedCount)
	hosts := c.ListWaveHosts()
	require.Contains(t, hosts[0].Reason, "host-0 is disconnected")
	require.Contains(t, hosts[1].Reason, "has failed 3 attempts")
	require.Less(t, hosts[3].EndUnixNs, hosts[0].EndUnixNs, "the disconnected host comes last")
	require.True(t, c.GetHost("host-1").IsCordoned)

	c.Hosts[0].Start()
	c.Hosts[1].IsIsolated = false
	c.ControlWave(apiv1.WaveAction_WAVE_ACTION_RETRY)
	require.EqualValues(t, 4, c.WaitForWave(coretest.WaveFinished).DoneCount)
	require.Zero(t, c.Term.Core.GetClusterStatus().CordonedHostCount)
}

func TestFailureBudgetHaltsAWave(t *testing.T) {
	c := coretest.NewCluster(t, 1, 4, 3)
	c.StartWave(&apiv1.WavePolicy{FirstStageHostCount: 4, FailureBudget: new(uint32(1)), PatchTimeoutNs: int64(20 * time.Second)}, "host-0", "host-1", "host-2", "host-3")
	require.Contains(t, c.WaitForWave(coretest.WaveHalted).Reason, "host-1: timed out after 20s waiting for the host to reboot")
	c.RestartController(0)
	c.Sleep(time.Minute)
	require.EqualValues(t, 2, c.WaitForWave(coretest.WaveHalted).QueuedCount)
	c.ControlWave(apiv1.WaveAction_WAVE_ACTION_RESUME)
	require.EqualValues(t, 4, c.WaitForWave(coretest.WaveFinished).FailedCount)
}

func TestHandoffInDoubtExhaustsThePauseBudget(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVMs(3, "host-0")
	c.InjectAt(c.Hosts[0], handoff.Kind_KIND_COMMIT, func() { c.Hosts[1].IsIsolated = true })
	policy := coretest.NewQuickPolicy(1)
	policy.PauseBudget, policy.Concurrency = new(uint32(0)), 1
	c.StartWave(policy, "host-0")
	require.Contains(t, c.WaitForWave(coretest.WaveHalted).Reason, "pause budget of 0")
	c.Hosts[1].IsIsolated = false
	c.Sleep(time.Minute)
	require.Len(t, c.ListMigrations(&apiv1.ListMigrationsRequest{}), 1)
	c.ControlWave(apiv1.WaveAction_WAVE_ACTION_RESUME)
	require.EqualValues(t, 1, c.WaitForWave(coretest.WaveFinished).LongPauseCount)
}

func TestAbortUncordonsOnlyHostsThatWereNeverSafe(t *testing.T) {
	c := coretest.NewCluster(t, 1, 5, 3)
	c.CreateVMs(20, "host-1")
	c.CreateVMs(20, "host-2")
	c.StartWave(&apiv1.WavePolicy{FirstStageHostCount: 4, MaxHosts: 3, Concurrency: 1, NeedsAcknowledgement: true}, "host-0", "host-1", "host-2", "host-3")
	coretest.MustCall(c, coretest.AsQuery((*core.Core).CordonHosts), &apiv1.CordonHostsRequest{Names: []string{"host-2"}})
	coretest.RequireRefusal(c, (*core.Core).StartWave, &apiv1.StartWaveRequest{Names: []string{"host-3"}}, codes.FailedPrecondition, "already in wave")
	c.ControlWave(apiv1.WaveAction_WAVE_ACTION_PAUSE)
	c.Sleep(10 * time.Minute)
	require.Len(t, c.ListWaveHosts(coretest.HostDraining), 2)
	require.Empty(t, c.ClaimHosts(0))
	c.ControlWave(apiv1.WaveAction_WAVE_ACTION_ABORT)
	require.EqualValues(t, 4, c.WaitForWave(apiv1.WaveState_WAVE_STATE_ABORTED).SkippedCount)
	for index, expected := range []bool{true, false, true, false} {
		require.Equal(t, expected, c.GetHost(c.Hosts[index].Name).IsCordoned, index)
	}
	require.Len(t, c.ListMigrations(&apiv1.ListMigrationsRequest{}), 1)
}

func TestAbortKeepsACordonFromBeforeTheWave(t *testing.T) {
	c := coretest.NewCluster(t, 1, 3, 3)
	c.CreateVMs(20, "host-0")
	coretest.MustCall(c, coretest.AsQuery((*core.Core).CordonHosts), &apiv1.CordonHostsRequest{Names: []string{"host-0"}})
	c.StartWave(&apiv1.WavePolicy{Concurrency: 1}, "host-0")
	require.Len(t, c.ListWaveHosts(coretest.HostDraining), 1)
	c.ControlWave(apiv1.WaveAction_WAVE_ACTION_ABORT)
	c.WaitForWave(apiv1.WaveState_WAVE_STATE_ABORTED)
	require.True(t, c.GetHost("host-0").IsCordoned)
}

func TestUncordonedHostCannotBeClaimedOrAcknowledged(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.StartWave(&apiv1.WavePolicy{NeedsAcknowledgement: true}, "host-0")
	c.WaitForPhase(coretest.HostSafe)
	coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"host-0"}}, codes.FailedPrecondition, "may be about to reboot")
	coretest.MustCall(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"host-0"}, Force: true})
	require.Empty(t, c.ClaimHosts(0))
	coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).AcknowledgePatch), &apiv1.AcknowledgePatchRequest{Names: []string{"host-0"}}, codes.FailedPrecondition, "no longer")
	require.EqualValues(t, 1, c.WaitForWave(coretest.WaveFinished).SkippedCount)
}

func TestAttemptTimeoutCancelsALongPrecopy(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.Config.AttemptTimeout = 10 * time.Millisecond
	c.RestartController(0)
	c.CreateVMs(8, "host-0")
	policy := coretest.NewQuickPolicy(1)
	policy.MaxAttemptCount = 1
	c.StartWave(policy, "host-0")
	require.Contains(t, c.WaitForPhase(coretest.HostFailed).Reason, "has failed 1 attempts")
	require.NotEmpty(t, c.ListMigrations(&apiv1.ListMigrationsRequest{States: []apiv1.MigrationState{apiv1.MigrationState_MIGRATION_STATE_CANCELLED}}))
	c.WaitForAgreement()
}

func TestPlanNamesBlockersAndChangesNothing(t *testing.T) {
	c := coretest.NewCluster(t, 1, 3, 3)
	c.CreateVMs(20, "host-0")
	c.CreateVMs(20, "host-1")
	planWave := func(maxHosts uint32) *apiv1.WavePlan {
		policy := &apiv1.WavePolicy{MaxHosts: maxHosts, FirstStageHostCount: 2, HealthPeriodNs: int64(10 * time.Second)}
		return coretest.Read(c, (*core.Core).PlanWave, &apiv1.PlanWaveRequest{Wave: &apiv1.StartWaveRequest{Names: []string{"host-0", "host-1"}, Policy: policy}, PatchNs: int64(time.Minute)})
	}
	before := c.ListVMs()
	// The fleet has room for the VMs of only one host at a time, whatever the limit.
	for maxHosts := range uint32(2) {
		plan := planWave(maxHosts + 1)
		require.Zero(t, plan.BlockerCount)
		require.EqualValues(t, 40, plan.MigrationCount)
		require.EqualValues(t, 20*coretest.VMMemoryBytes, plan.RequiredMemoryBytes)
		require.EqualValues(t, (32+12)*coretest.VMMemoryBytes, plan.FreeMemoryBytes)
		// Each batch has 20 VMs of 64 MiB, 4 at a time at 1 GiB/s, the patch and the health period.
		require.Equal(t, 2*(5*time.Second/16+70*time.Second), time.Duration(plan.EstimatedDurationNs))
	}
	c.Hosts[2].PowerOff()
	c.Sleep(time.Second)
	plan := planWave(2)
	require.EqualValues(t, 2, plan.BlockerCount)
	require.Contains(t, plan.Blockers[0].Reason, "free memory")
	require.True(t, slices.EqualFunc(before, c.ListVMs(), func(a, b *apiv1.Vm) bool { return a.Host == b.Host }))
	require.Zero(t, c.Term.Core.GetClusterStatus().CordonedHostCount)
	c.Hosts[0].Kill()
	c.Sleep(time.Second)
	require.Contains(t, planWave(1).Blockers[0].Reason, "host-0 is disconnected")
}

func TestOldWavesAreEvictedWithTheirHosts(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	for range 105 {
		c.StartWave(coretest.NewQuickPolicy(1), "host-0")
		c.WaitForWave(coretest.WaveFinished)
	}
	c.RestartController(0)
	require.Len(t, coretest.Read(c, (*core.Core).ListWaves, &apiv1.ListWavesRequest{}).Waves, 100)
}

func TestWaveWaitsForADestinationThatADrainKeepsBusy(t *testing.T) {
	c := coretest.NewCluster(t, 1, 3, 3)
	c.CreateVMs(4, "host-0")
	c.CreateVMs(2, "host-1")
	coretest.MustCall(c, coretest.AsQuery((*core.Core).CordonHosts), &apiv1.CordonHostsRequest{Names: []string{"host-1"}})
	c.DrainHosts(4, "host-0")
	policy := coretest.NewQuickPolicy(1)
	policy.MaxPerDestination = 1
	c.StartWave(policy, "host-1")
	require.EqualValues(t, 1, c.WaitForWave(coretest.WaveFinished).DoneCount)
	require.True(t, c.GetHost("host-1").IsCordoned, "an operator's cordon outlasts the wave")
}

// TestWaveUnderRandomFaults powers each claimed host off at once, while agents and the controller crash.
func TestWaveUnderRandomFaults(t *testing.T) {
	for seed := range *coretest.SeedCount {
		c := coretest.NewCluster(t, seed, 7, 3)
		var names []string
		for index, h := range c.Hosts[:5] {
			names = append(names, h.Name)
			c.CreateVMs(2, h.Name)
			c.CreateGroupVM(fmt.Sprint("member-", index), h.Name, fmt.Sprint("group-", index%2))
		}
		policy := coretest.NewQuickPolicy(2)
		policy.SkipsReboot, policy.NeedsAcknowledgement, policy.MaxAttemptCount, policy.PauseBudget = false, true, 100, new(uint32(100))
		c.StartWave(policy, names...)
		random, remainingFaultCount := c.World.Random, 12
		c.Repeat(150*time.Millisecond, func() {
			if remainingFaultCount--; remainingFaultCount < 0 {
				return
			}
			switch h, downtime := c.Hosts[random.IntN(len(c.Hosts))], time.Duration(random.Int64N(int64(4*time.Second))); random.IntN(4) {
			case 0:
				c.RestartController(downtime / 10)
			case 1:
				h.IsIsolated = true
				c.World.Schedule(downtime, func() { h.IsIsolated = false })
			default:
				h.Kill()
				c.World.Schedule(downtime, h.Start)
			}
		})
		c.WaitUntil(fmt.Sprint("the wave of seed ", seed, " is done"), func() bool {
			claimed := c.ClaimHosts(0)
			for _, name := range claimed {
				h := c.World.GetHost(name)
				require.NoError(t, h.FindDependent(), "seed %d", seed)
				h.PowerOff()
				c.World.Schedule(time.Second, h.Start)
			}
			if len(claimed) > 0 {
				c.AcknowledgePatch(claimed...)
			}
			return len(c.ListWaveHosts(coretest.HostDone)) == len(names)
		})
		c.WaitForAgreement()
		require.EqualValues(t, 15, c.Term.Core.GetClusterStatus().RunningVmCount, "seed %d", seed)
	}
}

func TestHostThatNeedsNoPatchIsNoBlocker(t *testing.T) {
	c := coretest.NewCluster(t, 1, 3, 3)
	c.CreateVMs(1, "host-1")
	c.StartWave(coretest.NewQuickPolicy(1), "host-0", "host-1", "host-2")
	c.WaitUntil("the wave has finished", func() bool {
		wave, _, _ := coretest.Read(c, (*core.Core).GetWave, &apiv1.GetWaveRequest{}).Poll()
		for _, blocker := range wave.Drain.Blockers {
			require.NotContains(t, blocker.Reason, "is patched")
		}
		return wave.State == coretest.WaveFinished
	})
}
