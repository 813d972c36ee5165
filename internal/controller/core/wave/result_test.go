package wave_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

const waveRunning = apiv1.WaveState_WAVE_STATE_RUNNING

func TestWaveCountsAVMThatIsLostJustAfterItsMove(t *testing.T) {
	for name, loseVM := range map[string]func(c *coretest.Cluster){
		"after a failover": func(c *coretest.Cluster) {
			c.RestartController(0)
			c.Sleep(time.Second)
			c.Hosts[1].Reboot(0)
		},
		"during a long outage": func(c *coretest.Cluster) {
			c.RestartController(2 * time.Minute)
			c.Hosts[1].Reboot(0)
		},
		"on a host that boots slowly": func(c *coretest.Cluster) { c.Hosts[1].Reboot(2 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 2, 3)
			c.CreateVM("vm", "host-0")
			c.StartWave(coretest.NewHookPolicy(1), "host-0")
			c.WaitForPhase(coretest.HostSafe)
			c.Sleep(time.Second)
			loseVM(c)
			c.WaitForVMState("vm", apiv1.VmState_VM_STATE_LOST)
			require.EqualValues(t, 1, c.GetWave().LostVmCount)
			require.Equal(t, coretest.WaveHalted, c.GetWave().State)
		})
	}
}

func TestWaveIgnoresALossLongAfterItsMove(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	c.Sleep(2 * time.Minute)
	c.Hosts[1].Reboot(0)
	c.WaitForVMState("vm", apiv1.VmState_VM_STATE_LOST)
	require.Equal(t, waveRunning, c.GetWave().State)
}

func TestDrainCountsAVMThatIsLostAfterAFailover(t *testing.T) {
	c := coretest.NewCluster(t, 1, 3, 3)
	c.CreateVM("vm", "host-0")
	c.Hosts[2].Kill()
	c.Sleep(time.Second)
	drainID := c.DrainHosts(1, "host-0", "host-2")
	c.Sleep(5 * time.Second)
	c.RestartController(0)
	c.Sleep(time.Second)
	c.Hosts[1].Reboot(0)
	c.WaitForVMState("vm", apiv1.VmState_VM_STATE_LOST)
	require.EqualValues(t, 1, c.GetDrain(drainID).LostVmCount)
}

func TestCrashOfAHostOfAnEarlierWaveHaltsItsRollout(t *testing.T) {
	c := coretest.NewFilledCluster(t, 3)
	policy := coretest.NewHookPolicy(1)
	policy.Rollout = "january"
	c.StartWave(policy, "host-0")
	c.RebootClaimedHosts(time.Second, nil)
	c.StartWave(policy, "host-1")
	c.WaitForPhase(coretest.HostSafe)
	c.Hosts[0].PowerOff()
	c.Sleep(time.Second)
	require.Empty(t, c.ClaimHosts(0))
	require.Contains(t, c.WaitForWave(coretest.WaveHalted).Reason, "host-0 has been disconnected")
	c.ControlWave(apiv1.WaveAction_WAVE_ACTION_RESUME)
	require.Equal(t, coretest.WaveFinished, c.RebootClaimedHosts(time.Second, nil).State)
}

func TestProbeStartsTheVMMOfAVMThatWasDeleted(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	c.WaitForPhase(coretest.HostSafe)
	deleteVMByForce(c, "vm")
	c.RestartController(0)
	c.Hosts[0].FailsLaunches = true
	require.EqualValues(t, 1, c.RebootClaimedHosts(time.Second, nil).FailedCount)
}

func deleteVMByForce(c *coretest.Cluster, name string) {
	c.T.Helper()
	coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: name, Force: true})
}

func TestProbeStartsTheVMMOfAVMThatLeftAsACanary(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-1")
	c.StartWave(coretest.NewHookPolicy(1), "host-0", "host-1")
	wave := c.RebootClaimedHosts(time.Second, func(name string) { c.Hosts[1].FailsLaunches = name == "host-1" })
	require.EqualValues(t, 1, wave.FailedCount)
}

func TestOnlyANewGuestCrashHaltsAWave(t *testing.T) {
	c := coretest.NewFilledCluster(t, 3)
	vmID, isCrashed := c.CreateVM("crashed", "host-0").Spec.Id, true
	// Each new owner reports the crash some time after it runs the VM.
	c.Repeat(300*time.Millisecond, func() {
		for _, name := range c.World.ListRunningHosts(vmID) {
			if isCrashed {
				c.World.GetHost(name).SetGuestState(vmID, apiv1.GuestState_GUEST_STATE_CRASHED)
			}
		}
	})
	c.WaitForVMState("crashed", apiv1.VmState_VM_STATE_CRASHED)
	c.StartWave(coretest.NewHookPolicy(1), c.ListHostNames(3)...)
	wave := c.RebootClaimedHosts(time.Second, func(string) { c.RestartController(0) })
	require.Equal(t, coretest.WaveFinished, wave.State, wave.Reason)
	require.EqualValues(t, 3, wave.DoneCount)

	owner := c.GetVM("crashed").Host
	isCrashed = false
	c.World.GetHost(owner).SetGuestState(vmID, apiv1.GuestState_GUEST_STATE_UNSPECIFIED)
	c.Sleep(time.Minute)
	c.StartWave(coretest.NewHookPolicy(1), owner)
	c.WaitForPhase(coretest.HostSafe)
	isCrashed = true
	require.Contains(t, c.WaitForWave(coretest.WaveHalted).Reason, "VM crashed has stalled")
}

func TestReservationOutlastsAFailoverAndAnAgentRestart(t *testing.T) {
	for name, interrupt := range map[string]func(c *coretest.Cluster){
		"failover":      func(c *coretest.Cluster) { c.RestartController(0) },
		"agent restart": func(c *coretest.Cluster) { c.Hosts[0].Kill() },
		"both":          func(c *coretest.Cluster) { c.Hosts[0].Kill(); c.RestartController(0) },
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 2, 3)
			c.CreateVMs(2, "host-0")
			c.CreateVMs(30, "host-1")
			c.SetTransferTime(20 * time.Second)
			c.StartWave(&apiv1.WavePolicy{Concurrency: 1}, "host-0")
			c.Sleep(time.Second)
			interrupt(c)
			c.Sleep(coretest.TickInterval)
			coretest.RequireRefusal(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: coretest.NewSpec("new"), Host: "host-1"}, codes.ResourceExhausted, "memory")
			c.Hosts[0].Start()
			c.WaitForPhase(coretest.HostSafe)
		})
	}
}

func TestFailuresOfAPatchedHostOutlastAFailover(t *testing.T) {
	c := coretest.NewFilledCluster(t, 2)
	policy := coretest.NewHookPolicy(1)
	policy.MaxAttemptCount = 3
	c.StartWave(policy, "host-0", "host-1")
	c.WaitForPhase(coretest.HostSafe)
	c.Hosts[0].Reboot(0)
	c.AcknowledgePatch("host-0")
	c.WaitForPhase(coretest.HostDone)
	c.Hosts[0].FailsLaunches = true
	for count := range policy.MaxAttemptCount {
		c.WaitUntil("another attempt has failed", func() bool { return c.GetWave().Drain.FailedCount > count })
		c.RestartController(0)
	}
	require.Equal(t, []string{"host-0"}, c.GetWave().SuspectHosts)
}

func TestUnreportedStallCountsAgainstTheBudget(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	policy := coretest.NewHookPolicy(1)
	policy.IoStallBudget = new(uint32(0))
	c.StartWave(policy, "host-0")
	c.WaitForPhase(coretest.HostSafe)
	c.Sleep(time.Second)
	// A simulated host measures no impact.
	for _, value := range c.DecodeRecords() {
		if stored, ok := value.(*record.Attempt); ok {
			stored.Migration.Result.Metrics.IsDiskImpactMeasured = true
			c.Etcd[stored.GetKey()] = record.Encode(stored).Value
		}
	}
	for range 2 {
		c.RestartController(0)
		c.Sleep(time.Minute)
		require.Contains(t, c.GetWave().Reason, "host-1 has not reported the stall of VM vm")
		require.EqualValues(t, 1, c.GetWave().LongIoStallCount)
	}
}

func deferHellos(c *coretest.Cluster, duration time.Duration) {
	for range duration / time.Second {
		c.Term.Apply((*core.Core).RecordDeferredHellos)
		c.Sleep(time.Second)
	}
}

func TestPatchedHostHaltsNoWaveWhileHellosAreDeferred(t *testing.T) {
	c := coretest.NewFilledCluster(t, 3)
	c.StartWave(coretest.NewHookPolicy(1), "host-0", "host-1")
	c.WaitForPhase(coretest.HostSafe)
	c.Hosts[0].Reboot(time.Second)
	c.AcknowledgePatch("host-0")
	c.WaitForPhase(coretest.HostDone)
	c.WaitForPhase(coretest.HostSafe)
	c.SetReachable(c.Hosts[0], false)
	c.RestartController(0)
	deferHellos(c, 2*time.Minute)
	require.Equal(t, waveRunning, c.GetWave().State)
	require.Empty(t, c.ClaimHosts(0), "the host may have crashed")
	c.Sleep(10 * time.Second)
	require.Equal(t, coretest.WaveHalted, c.GetWave().State)
}

func TestStoreIsNotReplacedWhileHellosAreDeferred(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	added := c.World.AddStore("added", "")
	c.Stores = append(c.Stores, added)
	c.Stores[0].Kill()
	deferHellos(c, 3*coretest.StoreDeadAfter)
	require.Zero(t, added.GetReplicaCount())
	c.Sleep(coretest.StoreDeadAfter)
	require.Equal(t, 1, added.GetReplicaCount())
}

func TestHostIsNotSafeUntilItsFormerVMMHasExited(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	vmID := c.CreateVM("vm", "host-1").Spec.Id
	c.CordonHosts("host-0")
	c.Sleep(coretest.TickInterval)
	for _, isExiting := range []bool{true, false} {
		c.Term.Apply(func(running *core.Core) {
			running.HandleHostMessage("host-0", &nodepb.HostMessage{Body: &nodepb.HostMessage_Copy{Copy: &nodepb.CopyReport{VmId: vmID, HasExitingVmm: isExiting}}})
		})
		require.Equal(t, !isExiting, c.GetHost("host-0").IsSafeToReboot)
	}
}
