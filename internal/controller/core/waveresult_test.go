package core_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

const waveRunning = apiv1.WaveState_WAVE_STATE_RUNNING

func (c *cluster) getWave() *apiv1.Wave {
	return mustCall(c, (*core.Core).GetWave, &apiv1.GetWaveRequest{})
}

func (c *cluster) setTransferTime(duration time.Duration) {
	c.world.SetTransferTime(func(*rand.Rand, *apiv1.VmSpec) time.Duration { return duration })
}

func TestWaveCountsAVMThatIsLostJustAfterItsMove(t *testing.T) {
	for name, loseVM := range map[string]func(c *cluster){
		"after a failover": func(c *cluster) {
			c.restartController(0)
			c.sleep(time.Second)
			c.hosts[1].Reboot(0)
		},
		"during a long outage": func(c *cluster) {
			c.restartController(2 * time.Minute)
			c.hosts[1].Reboot(0)
		},
		"on a host that boots slowly": func(c *cluster) { c.hosts[1].Reboot(2 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 2, 3)
			c.createVM("vm", "host-0")
			c.startWave(newHookPolicy(1), "host-0")
			c.waitForPhase(hostSafe)
			c.sleep(time.Second)
			loseVM(c)
			c.waitForVMState("vm", apiv1.VmState_VM_STATE_LOST)
			require.EqualValues(t, 1, c.getWave().LostVmCount)
			require.Equal(t, waveHalted, c.getWave().State)
		})
	}
}

func TestWaveIgnoresALossLongAfterItsMove(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createVM("vm", "host-0")
	c.startWave(newHookPolicy(1), "host-0")
	c.sleep(2 * time.Minute)
	c.hosts[1].Reboot(0)
	c.waitForVMState("vm", apiv1.VmState_VM_STATE_LOST)
	require.Equal(t, waveRunning, c.getWave().State)
}

func TestDrainCountsAVMThatIsLostAfterAFailover(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.createVM("vm", "host-0")
	c.hosts[2].Kill()
	c.sleep(time.Second)
	drainID := c.drainHosts(1, "host-0", "host-2")
	c.sleep(5 * time.Second)
	c.restartController(0)
	c.sleep(time.Second)
	c.hosts[1].Reboot(0)
	c.waitForVMState("vm", apiv1.VmState_VM_STATE_LOST)
	require.EqualValues(t, 1, c.getDrain(drainID).LostVmCount)
}

func TestCrashOfAHostOfAnEarlierWaveHaltsItsRollout(t *testing.T) {
	c := newFilledCluster(t, 3)
	policy := newHookPolicy(1)
	policy.Rollout = "january"
	c.startWave(policy, "host-0")
	c.rebootClaimedHosts(time.Second, nil)
	c.startWave(policy, "host-1")
	c.waitForPhase(hostSafe)
	c.hosts[0].PowerOff()
	c.sleep(time.Second)
	require.Empty(t, c.claimHosts(0))
	require.Contains(t, c.waitForWave(waveHalted).Reason, "host-0 has been disconnected")
	c.controlWave(apiv1.WaveAction_WAVE_ACTION_RESUME)
	require.Equal(t, waveFinished, c.rebootClaimedHosts(time.Second, nil).State)
}

func TestProbeStartsTheVMMOfAVMThatWasDeleted(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createVM("vm", "host-0")
	c.startWave(newHookPolicy(1), "host-0")
	c.waitForPhase(hostSafe)
	c.deleteVMByForce("vm")
	c.restartController(0)
	c.hosts[0].FailsLaunches = true
	require.EqualValues(t, 1, c.rebootClaimedHosts(time.Second, nil).FailedCount)
}

func (c *cluster) deleteVMByForce(name string) {
	c.t.Helper()
	mustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: name, Force: true})
}

func TestProbeStartsTheVMMOfAVMThatLeftAsACanary(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createVM("vm", "host-1")
	c.startWave(newHookPolicy(1), "host-0", "host-1")
	wave := c.rebootClaimedHosts(time.Second, func(name string) { c.hosts[1].FailsLaunches = name == "host-1" })
	require.EqualValues(t, 1, wave.FailedCount)
}

func TestOnlyANewGuestCrashHaltsAWave(t *testing.T) {
	c := newFilledCluster(t, 3)
	vmID, isCrashed := c.createVM("crashed", "host-0").Spec.Id, true
	// Each new owner reports the crash some time after it runs the VM.
	c.repeat(300*time.Millisecond, func() {
		for _, name := range c.world.ListRunningHosts(vmID) {
			if isCrashed {
				c.world.GetHost(name).SetGuestState(vmID, apiv1.GuestState_GUEST_STATE_CRASHED)
			}
		}
	})
	c.waitForVMState("crashed", apiv1.VmState_VM_STATE_CRASHED)
	c.startWave(newHookPolicy(1), c.listHostNames(3)...)
	wave := c.rebootClaimedHosts(time.Second, func(string) { c.restartController(0) })
	require.Equal(t, waveFinished, wave.State, wave.Reason)
	require.EqualValues(t, 3, wave.DoneCount)

	owner := c.getVM("crashed").Host
	isCrashed = false
	c.world.GetHost(owner).SetGuestState(vmID, apiv1.GuestState_GUEST_STATE_UNSPECIFIED)
	c.sleep(time.Minute)
	c.startWave(newHookPolicy(1), owner)
	c.waitForPhase(hostSafe)
	isCrashed = true
	require.Contains(t, c.waitForWave(waveHalted).Reason, "VM crashed has stalled")
}

func TestReservationOutlastsAFailoverAndAnAgentRestart(t *testing.T) {
	for name, interrupt := range map[string]func(c *cluster){
		"failover":      func(c *cluster) { c.restartController(0) },
		"agent restart": func(c *cluster) { c.hosts[0].Kill() },
		"both":          func(c *cluster) { c.hosts[0].Kill(); c.restartController(0) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 2, 3)
			c.createVMs(2, "host-0")
			c.createVMs(30, "host-1")
			c.setTransferTime(20 * time.Second)
			c.startWave(&apiv1.WavePolicy{Concurrency: 1}, "host-0")
			c.sleep(time.Second)
			interrupt(c)
			c.sleep(tickInterval)
			requireRefusal(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: newSpec("new"), Host: "host-1"}, codes.ResourceExhausted, "memory")
			c.hosts[0].Start()
			c.waitForPhase(hostSafe)
		})
	}
}

func TestFailuresOfAPatchedHostOutlastAFailover(t *testing.T) {
	c := newFilledCluster(t, 2)
	policy := newHookPolicy(1)
	policy.MaxAttemptCount = 3
	c.startWave(policy, "host-0", "host-1")
	c.waitForPhase(hostSafe)
	c.hosts[0].Reboot(0)
	c.acknowledgePatch("host-0")
	c.waitForPhase(hostDone)
	c.hosts[0].FailsLaunches = true
	for count := range policy.MaxAttemptCount {
		c.waitUntil("another attempt has failed", func() bool { return c.getWave().Drain.FailedCount > count })
		c.restartController(0)
	}
	require.Equal(t, []string{"host-0"}, c.getWave().SuspectHosts)
}

func TestUnreportedStallCountsAgainstTheBudget(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createVM("vm", "host-0")
	policy := newHookPolicy(1)
	policy.IoStallBudget = new(uint32(0))
	c.startWave(policy, "host-0")
	c.waitForPhase(hostSafe)
	c.sleep(time.Second)
	// A simulated host measures no impact.
	for _, value := range c.decodeRecords() {
		if stored, ok := value.(*record.Attempt); ok {
			stored.Migration.Result.Metrics.IsDiskImpactMeasured = true
			c.etcd[stored.GetKey()] = record.Encode(stored).Value
		}
	}
	for range 2 {
		c.restartController(0)
		c.sleep(time.Minute)
		require.Contains(t, c.getWave().Reason, "host-1 has not reported the stall of VM vm")
		require.EqualValues(t, 1, c.getWave().LongIoStallCount)
	}
}

func (c *cluster) deferHellos(duration time.Duration) {
	for range duration / time.Second {
		c.term.apply((*core.Core).NoteDeferredHellos)
		c.sleep(time.Second)
	}
}

func TestPatchedHostHaltsNoWaveWhileHellosAreDeferred(t *testing.T) {
	c := newFilledCluster(t, 3)
	c.startWave(newHookPolicy(1), "host-0", "host-1")
	c.waitForPhase(hostSafe)
	c.hosts[0].Reboot(time.Second)
	c.acknowledgePatch("host-0")
	c.waitForPhase(hostDone)
	c.waitForPhase(hostSafe)
	c.setReachable(c.hosts[0], false)
	c.restartController(0)
	c.deferHellos(2 * time.Minute)
	require.Equal(t, waveRunning, c.getWave().State)
	require.Empty(t, c.claimHosts(0), "the host may have crashed")
	c.sleep(10 * time.Second)
	require.Equal(t, waveHalted, c.getWave().State)
}

func TestStoreIsNotReplacedWhileHellosAreDeferred(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createDisks(1)
	added := c.world.AddStore("added", "")
	c.stores = append(c.stores, added)
	c.stores[0].Kill()
	c.deferHellos(3 * storeDeadAfter)
	require.Zero(t, added.GetReplicaCount())
	c.sleep(storeDeadAfter)
	require.Equal(t, 1, added.GetReplicaCount())
}

func TestHostIsNotSafeUntilItsFormerVMMHasExited(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	vmID := c.createVM("vm", "host-1").Spec.Id
	c.cordonHosts("host-0")
	for _, isExiting := range []bool{true, false} {
		c.term.apply(func(running *core.Core) {
			running.HandleHostMessage("host-0", &nodepb.HostMessage{Body: &nodepb.HostMessage_Copy{Copy: &nodepb.CopyReport{VmId: vmID, HasExitingVmm: isExiting}}})
		})
		require.Equal(t, !isExiting, c.getHost("host-0").IsSafeToReboot)
	}
}
