package wave_test

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/handoff"
)

var waveHostCount = flag.Int("wave-hosts", 0, "hosts in the waves of TestCompareStagings, which is skipped without any")

// runSlowWave runs a wave over half of a fleet with 15 VMs per host, with five-minute reboots and drains of about
// two minutes. One in crashDivisor patched hosts, or none for zero, crashes 60 s after its first VM arrives.
func runSlowWave(t *testing.T, hostCount int, policy *apiv1.WavePolicy, crashDivisor int) (wave *apiv1.Wave, patchedCount, lostCount int) {
	c := coretest.NewCluster(t, 1, 2*hostCount, 3)
	c.World.SetTransferTime(func(random *rand.Rand, _ *apiv1.VmSpec) time.Duration {
		return time.Duration(float64(20*time.Second) * min(math.Exp(0.7*random.NormFloat64()), 8))
	})
	for index := range 15 * len(c.Hosts) {
		c.Term.Apply(func(running *core.Core) {
			_, err := running.CreateVM(&apiv1.CreateVmRequest{Spec: coretest.NewSpec(fmt.Sprint("vm-", index)), Host: c.Hosts[index/15].Name})
			require.NoError(t, err)
		})
	}
	c.Sleep(5 * time.Second)
	policy.MaxHosts, policy.NeedsAcknowledgement = uint32(hostCount), true
	c.StartWave(policy, c.ListHostNames(hostCount)...)
	for isRunning := true; isRunning; c.Sleep(time.Second) {
		names := c.ClaimHosts(0)
		for _, name := range names {
			h := c.World.GetHost(name)
			require.NoError(t, h.FindDependent())
			h.Reboot(5 * time.Minute)
			if patchedCount++; crashDivisor > 0 && patchedCount%crashDivisor == 0 {
				h.CrashAfterFirstVM(time.Minute, 5*time.Minute)
			}
		}
		if len(names) > 0 {
			c.AcknowledgePatch(names...)
		}
		wave = coretest.MustCall(c, (*core.Core).GetWave, &apiv1.GetWaveRequest{})
		isRunning = wave.State == apiv1.WaveState_WAVE_STATE_RUNNING
	}
	c.Sleep(10 * time.Minute)
	return wave, patchedCount, int(c.Term.Core.GetClusterStatus().LostVmCount)
}

func TestDefaultHealthPeriodOutlastsASlowCrash(t *testing.T) {
	wave, patchedCount, lostCount := runSlowWave(t, 20, &apiv1.WavePolicy{}, 1)
	require.Equal(t, coretest.WaveHalted, wave.State)
	require.Equal(t, []int{1, 1}, []int{patchedCount, lostCount})
}

func TestCompareStagings(t *testing.T) {
	hostCount := *waveHostCount
	if hostCount == 0 {
		t.Skip("needs -wave-hosts")
	}
	for _, staging := range []struct {
		firstStagePercent int
		healthPeriod      time.Duration
	}{{1, 2 * time.Minute}, {1, 10 * time.Second}, {5, 2 * time.Minute}, {20, 2 * time.Minute}, {100, 2 * time.Minute}, {100, 10 * time.Second}} {
		for _, crashDivisor := range []int{0, 1, 10} {
			t.Run(fmt.Sprintf("first_stage=%d%%/health_period=%s/crash_divisor=%d", staging.firstStagePercent, staging.healthPeriod, crashDivisor), func(t *testing.T) {
				t.Parallel()
				policy := &apiv1.WavePolicy{FirstStageHostCount: uint32(hostCount * staging.firstStagePercent / 100), HealthPeriodNs: int64(staging.healthPeriod)}
				wave, patchedCount, lostCount := runSlowWave(t, hostCount, policy, crashDivisor)
				if crashDivisor == 0 {
					require.EqualValues(t, hostCount, wave.DoneCount)
					t.Logf("%d stages in %s, with %d migrations", wave.Stage.Number, time.Duration(wave.Drain.EndUnixNs-wave.Drain.StartUnixNs), wave.Drain.CompletedCount)
				} else {
					t.Logf("%s with %d hosts patched and %d VMs lost", wave.State, patchedCount, lostCount)
				}
			})
		}
	}
}

func countStageHosts(c *coretest.Cluster) (hostCounts []int) {
	for _, member := range c.ListWaveHosts() {
		for len(hostCounts) < int(member.Stage) {
			hostCounts = append(hostCounts, 0)
		}
		hostCounts[member.Stage-1]++
	}
	return hostCounts
}

func TestStagesGrowWithTheProofsOfTheirRollout(t *testing.T) {
	c := coretest.NewFilledCluster(t, 70)
	policy, names := coretest.NewHookPolicy(100), c.ListHostNames(70)
	policy.Rollout = "january"
	require.Equal(t, []uint32{1, 4, 20, 5}, coretest.Read(c, (*core.Core).PlanWave, &apiv1.PlanWaveRequest{Wave: &apiv1.StartWaveRequest{Names: names[:30], Policy: policy}}).StageHostCounts)
	c.StartWave(policy, names[:30]...)
	require.Equal(t, coretest.WaveFinished, c.RebootClaimedHosts(time.Second, func(name string) {
		if name == "host-10" {
			c.RestartController(0)
		}
	}).State)
	require.Equal(t, []int{1, 4, 20, 5}, countStageHosts(c))
	c.RestartController(0)
	c.StartWave(policy, names[30:]...)
	require.Equal(t, coretest.WaveFinished, c.RebootClaimedHosts(time.Second, nil).State)
	require.Equal(t, []int{40}, countStageHosts(c))
}

func TestStageTakesARemainderOfAFifthOfItsSize(t *testing.T) {
	for hostCount, expected := range map[int][]int{29: {1, 4, 24}, 30: {1, 4, 20, 5}} {
		c := coretest.NewFilledCluster(t, 40)
		policy, names := coretest.NewHookPolicy(100), c.ListHostNames(hostCount)
		planned := coretest.Read(c, (*core.Core).PlanWave, &apiv1.PlanWaveRequest{Wave: &apiv1.StartWaveRequest{Names: names, Policy: policy}}).StageHostCounts
		require.Equal(t, fmt.Sprint(expected), fmt.Sprint(planned))
		c.StartWave(policy, names...)
		require.Equal(t, coretest.WaveFinished, c.RebootClaimedHosts(time.Second, nil).State)
		require.Equal(t, expected, countStageHosts(c))
	}
}

func TestHostWhoseAbsenceWouldStopAWaveIsNotIdle(t *testing.T) {
	c := coretest.NewFilledCluster(t, 8)
	c.StartWave(coretest.NewHookPolicy(1), c.ListHostNames(2)...)
	patched := c.WaitForPhase(coretest.HostSafe).Name
	c.AcknowledgePatch(c.ClaimHosts(1)...)
	c.World.GetHost(patched).Reboot(time.Second)
	c.WaitForPhase(coretest.HostDone)
	c.WaitForPhase(coretest.HostSafe)
	c.Sleep(time.Second)
	require.False(t, c.Term.Core.IsHostIdle(patched))
	c.ControlWave(apiv1.WaveAction_WAVE_ACTION_ABORT)
	c.WaitUntil("the patched host is idle", func() bool { return c.Term.Core.IsHostIdle(patched) })
}

func TestHostThatDoesNotBootDelaysNoLargeStage(t *testing.T) {
	c := coretest.NewFilledCluster(t, 20)
	policy := coretest.NewHookPolicy(10)
	policy.FirstStageHostCount, policy.PatchTimeoutNs = 10, int64(time.Minute)
	c.StartWave(policy, c.ListHostNames(20)...)
	require.EqualValues(t, 19, c.RebootClaimedHosts(time.Second, func(name string) { c.Unreachable[name] = name == "host-0" }).DoneCount)
	failed := c.ListWaveHosts(coretest.HostFailed)[0]
	for _, done := range c.ListWaveHosts(coretest.HostDone) {
		require.Less(t, done.EndUnixNs, failed.EndUnixNs)
	}
}

func TestLossOnAHostOfAnEarlierWaveHaltsItsRollout(t *testing.T) {
	c := coretest.NewFilledCluster(t, 3)
	policy := coretest.NewHookPolicy(1)
	policy.Rollout = "january"
	c.StartWave(policy, "host-0")
	c.RebootClaimedHosts(time.Second, nil)
	c.StartWave(policy, "host-1")
	c.WaitForPhase(coretest.HostSafe)
	c.ControlWave(apiv1.WaveAction_WAVE_ACTION_PAUSE)
	c.Sleep(2 * time.Minute)
	c.Hosts[0].Reboot(0)
	c.Sleep(time.Second)
	require.Equal(t, []string{"host-0"}, c.WaitForWave(coretest.WaveHalted).SuspectHosts)
	require.Empty(t, c.ListWaveHosts(coretest.HostSafe))
	require.False(t, c.GetHost("host-1").IsSafeToReboot)
}

func TestPauseOfAWaveCountsBeforeAndAfterItsHalt(t *testing.T) {
	for _, isPausedFirst := range []bool{true, false} {
		c := coretest.NewFilledCluster(t, 3)
		isPaused := func() bool {
			return coretest.MustCall(c, coretest.AsQuery((*core.Core).ClaimWaveHosts), &apiv1.ClaimWaveHostsRequest{}).IsPaused
		}
		policy := coretest.NewHookPolicy(1)
		policy.Rollout = "january"
		c.StartWave(policy, "host-0")
		c.RebootClaimedHosts(time.Second, nil)
		c.StartWave(policy, "host-1")
		c.WaitForPhase(coretest.HostSafe)
		if isPausedFirst {
			c.ControlWave(apiv1.WaveAction_WAVE_ACTION_PAUSE)
		}
		c.Hosts[0].Reboot(0)
		c.Sleep(time.Second)
		c.WaitForWave(coretest.WaveHalted)
		require.Equal(t, isPausedFirst, isPaused())

		c.ControlWave(apiv1.WaveAction_WAVE_ACTION_PAUSE)
		c.RestartController(0)
		c.WaitForWave(coretest.WaveHalted)
		require.True(t, isPaused())
		c.ControlWave(apiv1.WaveAction_WAVE_ACTION_RESUME)
		require.False(t, isPaused())
	}
}

func TestFailuresOfADestinationDoNotFailTheSource(t *testing.T) {
	c := coretest.NewCluster(t, 1, 4, 3)
	c.CreateVMs(1, "host-0")
	c.Hosts[1].FailsLaunches, c.Hosts[2].FailsLaunches = true, true
	policy := coretest.NewQuickPolicy(1)
	policy.MaxAttemptCount = 1
	c.StartWave(policy, "host-0")
	wave := c.WaitForWave(coretest.WaveFinished)
	require.Equal(t, []uint32{1, 2}, []uint32{wave.DoneCount, wave.Drain.FailedCount})
}

func TestDrainNeverPausesAVMThatItsOptionsCannotMove(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	isUnsupported := true
	c.Config.CheckHandoffOptions = func(spec *apiv1.VmSpec, _ *apiv1.HandoffOptions) error {
		if isUnsupported && spec.Name == "vm-1" {
			return fmt.Errorf("the VMM of %s lacks the mode", spec.Name)
		}
		return nil
	}
	c.RestartController(0)
	c.CreateVMs(2, "host-0")
	coretest.RequireRefusal(c, (*core.Core).DrainHosts, &apiv1.DrainHostsRequest{Names: []string{"host-0"}}, codes.FailedPrecondition, "lacks the mode")
	coretest.RequireRefusal(c, (*core.Core).StartWave, &apiv1.StartWaveRequest{Names: []string{"host-0"}}, codes.FailedPrecondition, "lacks the mode")
	require.False(t, c.GetHost("host-0").IsCordoned)

	// The same VM may arrive after the request was accepted.
	isUnsupported = false
	drainID := c.DrainHosts(1, "host-0")
	isUnsupported = true
	for range 2 {
		c.Sleep(time.Minute)
		require.True(t, c.GetDrain(drainID).NeedsOperator)
		require.Len(t, c.ListMigrations(&apiv1.ListMigrationsRequest{}), 1)
		c.RestartController(0)
	}
}

func TestHostThatNoVMCanReachWidensNoStage(t *testing.T) {
	c := coretest.NewCluster(t, 1, 9, 3)
	for _, h := range c.Hosts[1:] {
		c.CreateVMs(2, h.Name)
	}
	c.Hosts[0].Labels = map[string]string{"pool": "empty"}
	c.Hosts[0].Reboot(0)
	c.Sleep(2 * time.Second)
	c.ApproveHosts("host-0")
	c.StartWave(coretest.NewHookPolicy(100), c.ListHostNames(7)...)
	require.Equal(t, coretest.WaveFinished, c.RebootClaimedHosts(time.Second, nil).State)
	require.Equal(t, apiv1.WaveHostProof_WAVE_HOST_PROOF_NO_VM, c.ListWaveHosts()[0].Proof)
	require.Equal(t, []int{1, 1, 4, 1}, countStageHosts(c))
}

func TestMoveIsNotRepeatedAfterAPermanentFailure(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.Hosts[1].LaunchError = &handoff.AttemptError{Side: handoff.SideSource, IsPermanent: true, Err: errors.New("the ring is corrupt")}
	coretest.RequireRefusal(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", Wait: true}, codes.Aborted, "the ring is corrupt")
	drainID := c.DrainHosts(1, "host-0")
	for range 2 {
		c.Sleep(time.Minute)
		require.True(t, c.GetDrain(drainID).NeedsOperator)
		require.Len(t, c.ListMigrations(&apiv1.ListMigrationsRequest{}), 2)
		c.RestartController(0)
	}
}

func TestSingleStageEndsOnlyAfterAVMHasProvenItsPatch(t *testing.T) {
	for _, hasBadPatch := range []bool{false, true} {
		c := coretest.NewFilledCluster(t, 4)
		policy := coretest.NewHookPolicy(2)
		policy.FirstStageHostCount, policy.HealthPeriodNs = 2, int64(10*time.Second)
		c.StartWave(policy, "host-0", "host-1")
		wave := c.RebootClaimedHosts(time.Second, func(name string) {
			c.Repeat(3*time.Second, func() {
				if h := c.World.GetHost(name); hasBadPatch && h.FindDependent() != nil {
					h.Reboot(0)
				}
			})
		})
		if hasBadPatch {
			require.Equal(t, apiv1.WaveState_WAVE_STATE_HALTED, wave.State)
			require.EqualValues(t, 1, wave.LostVmCount)
		} else {
			require.Equal(t, []uint32{2, 1, 5}, []uint32{wave.DoneCount, wave.Stage.ProvenCount, wave.Drain.CompletedCount})
		}
	}
}

func TestLargestStallTimeoutNeverExpires(t *testing.T) {
	c := coretest.NewFilledCluster(t, 4)
	policy := coretest.NewHookPolicy(2)
	policy.FirstStageHostCount, policy.StallTimeoutNs = 2, math.MaxInt64
	c.StartWave(policy, "host-0", "host-1")
	wave := c.RebootClaimedHosts(time.Second, nil)
	require.Empty(t, wave.Problems)
	require.False(t, wave.IsUnproven)
}

// runSingleStage patches host-0, which has two VMs, and then the empty host-1. changeSampleVM
// runs before the reboots, with the name of the only sample VM.
func runSingleStage(t *testing.T, changeSampleVM func(c *coretest.Cluster, name string)) *apiv1.Wave {
	c := coretest.NewCluster(t, 1, 4, 3)
	c.CreateVM("sample", "host-0")
	c.CreateVM("other", "host-0")
	policy := coretest.NewHookPolicy(2)
	policy.FirstStageHostCount, policy.StallTimeoutNs = 2, int64(time.Minute)
	c.StartWave(policy, "host-0", "host-1")
	c.WaitUntil("both hosts are safe", func() bool { return len(c.ListSafeHosts()) == 2 })
	require.Len(t, c.ClaimHosts(0), 2)
	changeSampleVM(c, "sample")
	for index, h := range c.Hosts[:2] {
		h.Reboot(time.Duration(1+5*index) * time.Second)
		c.AcknowledgePatch(h.Name)
	}
	wave := c.RebootClaimedHosts(time.Second, nil)
	require.Equal(t, coretest.WaveFinished, wave.State)
	return wave
}

func TestSingleStageWaitsForAMigratingSampleVMUntilTheStallTimeout(t *testing.T) {
	for transferTime, expectedProvenCount := range map[time.Duration]uint32{30 * time.Second: 1, 2 * time.Minute: 0} {
		wave := runSingleStage(t, func(c *coretest.Cluster, name string) {
			c.StopAndWait("other")
			c.SetTransferTime(transferTime)
			c.StartMigration(name, "")
		})
		require.Equal(t, expectedProvenCount, wave.Stage.ProvenCount, transferTime)
	}
}

func TestSingleStageReplacesASampleVMThatCannotReturn(t *testing.T) {
	for name, changeSampleVM := range map[string]func(*coretest.Cluster, string){
		"stopped": (*coretest.Cluster).StopAndWait,
		"deleted before a failover": func(c *coretest.Cluster, name string) {
			c.StopAndWait(name)
			coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: name})
			c.RestartController(0)
		},
		"migrating beyond the stall timeout": func(c *coretest.Cluster, name string) {
			c.SetTransferTime(2 * time.Minute)
			c.StartMigration(name, "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			wave := runSingleStage(t, changeSampleVM)
			require.Equal(t, []uint32{2, 1}, []uint32{wave.DoneCount, wave.Stage.ProvenCount})
		})
	}
}

func TestSingleStageEndsWithoutARunningFormerVM(t *testing.T) {
	wave := runSingleStage(t, func(c *coretest.Cluster, name string) {
		c.StopAndWait(name)
		c.StopAndWait("other")
	})
	require.Equal(t, []uint32{2, 0}, []uint32{wave.DoneCount, wave.Stage.ProvenCount})
}
