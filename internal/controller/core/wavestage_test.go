package core_test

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

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/handoff"
)

var waveHostCount = flag.Int("wave-hosts", 0, "hosts in the waves of TestCompareStagings, which is skipped without any")

func (c *cluster) listHostNames(hostCount int) (names []string) {
	for _, h := range c.hosts[:hostCount] {
		names = append(names, h.Name)
	}
	return names
}

// runSlowWave runs a wave over half of a fleet with 15 VMs per host, with five-minute reboots and drains of about
// two minutes. One in crashDivisor patched hosts, or none for zero, crashes 60 s after its first VM arrives.
func runSlowWave(t *testing.T, hostCount int, policy *apiv1.WavePolicy, crashDivisor int) (wave *apiv1.Wave, patchedCount, lostCount int) {
	c := newCluster(t, 1, 2*hostCount, 3)
	c.world.SetTransferTime(func(random *rand.Rand, _ *apiv1.VmSpec) time.Duration {
		return time.Duration(float64(20*time.Second) * min(math.Exp(0.7*random.NormFloat64()), 8))
	})
	for index := range 15 * len(c.hosts) {
		c.term.apply(func(running *core.Core) {
			_, err := running.CreateVM(&apiv1.CreateVmRequest{Spec: newSpec(fmt.Sprint("vm-", index)), Host: c.hosts[index/15].Name})
			require.NoError(t, err)
		})
	}
	c.sleep(5 * time.Second)
	policy.MaxHosts, policy.NeedsAcknowledgement = uint32(hostCount), true
	c.startWave(policy, c.listHostNames(hostCount)...)
	for isRunning := true; isRunning; c.sleep(time.Second) {
		names := c.claimHosts(0)
		for _, name := range names {
			h := c.world.GetHost(name)
			require.NoError(t, h.FindDependent())
			h.Reboot(5 * time.Minute)
			if patchedCount++; crashDivisor > 0 && patchedCount%crashDivisor == 0 {
				h.CrashAfterFirstVM(time.Minute, 5*time.Minute)
			}
		}
		if len(names) > 0 {
			c.acknowledgePatch(names...)
		}
		wave = mustCall(c, (*core.Core).GetWave, &apiv1.GetWaveRequest{})
		isRunning = wave.State == apiv1.WaveState_WAVE_STATE_RUNNING
	}
	c.sleep(10 * time.Minute)
	return wave, patchedCount, int(c.term.core.GetClusterStatus().LostVmCount)
}

func TestDefaultHealthPeriodOutlastsASlowCrash(t *testing.T) {
	wave, patchedCount, lostCount := runSlowWave(t, 20, &apiv1.WavePolicy{}, 1)
	require.Equal(t, waveHalted, wave.State)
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

func (c *cluster) countStageHosts() (hostCounts []int) {
	for _, member := range c.listWaveHosts() {
		for len(hostCounts) < int(member.Stage) {
			hostCounts = append(hostCounts, 0)
		}
		hostCounts[member.Stage-1]++
	}
	return hostCounts
}

func newHookPolicy(maxHosts uint32) *apiv1.WavePolicy {
	return &apiv1.WavePolicy{MaxHosts: maxHosts, NeedsAcknowledgement: true, HealthPeriodNs: int64(time.Second)}
}

func newFilledCluster(t *testing.T, hostCount int) *cluster {
	c := newCluster(t, 1, hostCount, 3)
	for _, h := range c.hosts {
		c.createVMs(2, h.Name)
	}
	return c
}

func TestStagesGrowWithTheProofsOfTheirRollout(t *testing.T) {
	c := newFilledCluster(t, 70)
	policy, names := newHookPolicy(100), c.listHostNames(70)
	policy.Rollout = "january"
	require.Equal(t, []uint32{1, 4, 20, 5}, read(c, (*core.Core).PlanWave, &apiv1.PlanWaveRequest{Wave: &apiv1.StartWaveRequest{Names: names[:30], Policy: policy}}).StageHostCounts)
	c.startWave(policy, names[:30]...)
	require.Equal(t, waveFinished, c.rebootClaimedHosts(time.Second, func(name string) {
		if name == "host-10" {
			c.restartController(0)
		}
	}).State)
	require.Equal(t, []int{1, 4, 20, 5}, c.countStageHosts())
	c.restartController(0)
	c.startWave(policy, names[30:]...)
	require.Equal(t, waveFinished, c.rebootClaimedHosts(time.Second, nil).State)
	require.Equal(t, []int{40}, c.countStageHosts())
}

func TestHostThatDoesNotBootDelaysNoLargeStage(t *testing.T) {
	c := newFilledCluster(t, 20)
	policy := newHookPolicy(10)
	policy.FirstStageHostCount, policy.PatchTimeoutNs = 10, int64(time.Minute)
	c.startWave(policy, c.listHostNames(20)...)
	require.EqualValues(t, 19, c.rebootClaimedHosts(time.Second, func(name string) { c.unreachable[name] = name == "host-0" }).DoneCount)
	failed := c.listWaveHosts(hostFailed)[0]
	for _, done := range c.listWaveHosts(hostDone) {
		require.Less(t, done.EndUnixNs, failed.EndUnixNs)
	}
}

func TestLossOnAHostOfAnEarlierWaveHaltsItsRollout(t *testing.T) {
	c := newFilledCluster(t, 3)
	policy := newHookPolicy(1)
	policy.Rollout = "january"
	c.startWave(policy, "host-0")
	c.rebootClaimedHosts(time.Second, nil)
	c.startWave(policy, "host-1")
	c.waitForPhase(hostSafe)
	c.controlWave(apiv1.WaveAction_WAVE_ACTION_PAUSE)
	c.sleep(2 * time.Minute)
	c.hosts[0].Reboot(0)
	c.sleep(time.Second)
	require.Equal(t, []string{"host-0"}, c.waitForWave(waveHalted).SuspectHosts)
	require.Empty(t, c.listWaveHosts(hostSafe))
	require.False(t, c.getHost("host-1").IsSafeToReboot)
}

func TestPauseOfAWaveCountsBeforeAndAfterItsHalt(t *testing.T) {
	for _, isPausedFirst := range []bool{true, false} {
		c := newFilledCluster(t, 3)
		isPaused := func() bool {
			return mustCall(c, asQuery((*core.Core).ClaimWaveHosts), &apiv1.ClaimWaveHostsRequest{}).IsPaused
		}
		policy := newHookPolicy(1)
		policy.Rollout = "january"
		c.startWave(policy, "host-0")
		c.rebootClaimedHosts(time.Second, nil)
		c.startWave(policy, "host-1")
		c.waitForPhase(hostSafe)
		if isPausedFirst {
			c.controlWave(apiv1.WaveAction_WAVE_ACTION_PAUSE)
		}
		c.hosts[0].Reboot(0)
		c.sleep(time.Second)
		c.waitForWave(waveHalted)
		require.Equal(t, isPausedFirst, isPaused())

		c.controlWave(apiv1.WaveAction_WAVE_ACTION_PAUSE)
		c.restartController(0)
		c.waitForWave(waveHalted)
		require.True(t, isPaused())
		c.controlWave(apiv1.WaveAction_WAVE_ACTION_RESUME)
		require.False(t, isPaused())
	}
}

func TestFailuresOfADestinationDoNotFailTheSource(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.createVMs(1, "host-0")
	c.hosts[1].FailsLaunches, c.hosts[2].FailsLaunches = true, true
	policy := newQuickPolicy(1)
	policy.MaxAttemptCount = 1
	c.startWave(policy, "host-0")
	wave := c.waitForWave(waveFinished)
	require.Equal(t, []uint32{1, 2}, []uint32{wave.DoneCount, wave.Drain.FailedCount})
}

func TestDrainNeverPausesAVMThatItsOptionsCannotMove(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	isUnsupported := true
	c.config.CheckHandoffOptions = func(spec *apiv1.VmSpec, _ *apiv1.HandoffOptions) error {
		if isUnsupported && spec.Name == "vm-1" {
			return fmt.Errorf("the VMM of %s lacks the mode", spec.Name)
		}
		return nil
	}
	c.restartController(0)
	c.createVMs(2, "host-0")
	requireRefusal(c, (*core.Core).DrainHosts, &apiv1.DrainHostsRequest{Names: []string{"host-0"}}, codes.FailedPrecondition, "lacks the mode")
	requireRefusal(c, (*core.Core).StartWave, &apiv1.StartWaveRequest{Names: []string{"host-0"}}, codes.FailedPrecondition, "lacks the mode")
	require.False(t, c.getHost("host-0").IsCordoned)

	// The same VM may arrive after the request was accepted.
	isUnsupported = false
	drainID := c.drainHosts(1, "host-0")
	isUnsupported = true
	for range 2 {
		c.sleep(time.Minute)
		require.True(t, c.getDrain(drainID).NeedsOperator)
		require.Len(t, c.listMigrations(&apiv1.ListMigrationsRequest{}), 1)
		c.restartController(0)
	}
}

func TestHostThatNoVMCanReachWidensNoStage(t *testing.T) {
	c := newCluster(t, 1, 9, 3)
	for _, h := range c.hosts[1:] {
		c.createVMs(2, h.Name)
	}
	c.hosts[0].Labels = map[string]string{"pool": "empty"}
	c.hosts[0].Reboot(0)
	c.sleep(2 * time.Second)
	c.startWave(newHookPolicy(100), c.listHostNames(7)...)
	require.Equal(t, waveFinished, c.rebootClaimedHosts(time.Second, nil).State)
	require.Equal(t, apiv1.WaveHostProof_WAVE_HOST_PROOF_NO_VM, c.listWaveHosts()[0].Proof)
	require.Equal(t, []int{1, 1, 4, 1}, c.countStageHosts())
}

func TestMoveIsNotRepeatedAfterAPermanentFailure(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createVM("vm", "host-0")
	c.hosts[1].LaunchError = &handoff.AttemptError{Side: handoff.SideSource, IsPermanent: true, Err: errors.New("the ring is corrupt")}
	requireRefusal(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", Wait: true}, codes.Aborted, "the ring is corrupt")
	drainID := c.drainHosts(1, "host-0")
	for range 2 {
		c.sleep(time.Minute)
		require.True(t, c.getDrain(drainID).NeedsOperator)
		require.Len(t, c.listMigrations(&apiv1.ListMigrationsRequest{}), 2)
		c.restartController(0)
	}
}

func TestSingleStageEndsOnlyAfterAVMHasProvenItsPatch(t *testing.T) {
	for _, hasBadPatch := range []bool{false, true} {
		c := newFilledCluster(t, 4)
		policy := newHookPolicy(2)
		policy.FirstStageHostCount, policy.HealthPeriodNs = 2, int64(10*time.Second)
		c.startWave(policy, "host-0", "host-1")
		wave := c.rebootClaimedHosts(time.Second, func(name string) {
			c.repeat(3*time.Second, func() {
				if h := c.world.GetHost(name); hasBadPatch && h.FindDependent() != nil {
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

// runSingleStage patches host-0, which has two VMs, and then the empty host-1. changeSampleVM
// runs before the reboots, with the name of the only sample VM.
func runSingleStage(t *testing.T, changeSampleVM func(c *cluster, name string)) *apiv1.Wave {
	c := newCluster(t, 1, 4, 3)
	c.createVM("sample", "host-0")
	c.createVM("other", "host-0")
	policy := newHookPolicy(2)
	policy.FirstStageHostCount, policy.StallTimeoutNs = 2, int64(time.Minute)
	c.startWave(policy, "host-0", "host-1")
	c.waitUntil("both hosts are safe", func() bool { return len(c.listSafeHosts()) == 2 })
	require.Len(t, c.claimHosts(0), 2)
	changeSampleVM(c, "sample")
	for index, h := range c.hosts[:2] {
		h.Reboot(time.Duration(1+5*index) * time.Second)
		c.acknowledgePatch(h.Name)
	}
	wave := c.rebootClaimedHosts(time.Second, nil)
	require.Equal(t, waveFinished, wave.State)
	return wave
}

func TestSingleStageWaitsForAMigratingSampleVMUntilTheStallTimeout(t *testing.T) {
	for transferTime, expectedProvenCount := range map[time.Duration]uint32{30 * time.Second: 1, 2 * time.Minute: 0} {
		wave := runSingleStage(t, func(c *cluster, name string) {
			c.stopAndWait("other")
			c.setTransferTime(transferTime)
			c.startMigration(name, "")
		})
		require.Equal(t, expectedProvenCount, wave.Stage.ProvenCount, transferTime)
	}
}

func TestSingleStageReplacesASampleVMThatCannotReturn(t *testing.T) {
	for name, changeSampleVM := range map[string]func(*cluster, string){
		"stopped": (*cluster).stopAndWait,
		"deleted before a failover": func(c *cluster, name string) {
			c.stopAndWait(name)
			mustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: name})
			c.restartController(0)
		},
		"migrating beyond the stall timeout": func(c *cluster, name string) {
			c.setTransferTime(2 * time.Minute)
			c.startMigration(name, "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			wave := runSingleStage(t, changeSampleVM)
			require.Equal(t, []uint32{2, 1}, []uint32{wave.DoneCount, wave.Stage.ProvenCount})
		})
	}
}

func TestSingleStageEndsWithoutARunningFormerVM(t *testing.T) {
	wave := runSingleStage(t, func(c *cluster, name string) {
		c.stopAndWait(name)
		c.stopAndWait("other")
	})
	require.Equal(t, []uint32{2, 0}, []uint32{wave.DoneCount, wave.Stage.ProvenCount})
}
