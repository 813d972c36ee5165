package machine_test

import (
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

func TestRollingRebootNeverHasTwoSafeMachinesOfAQuorum(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 4, 3)
	c.CreateVM("vm", "host-3")
	c.DrainHosts(1, "host-0", "host-1", "host-2")
	for index, h := range c.Hosts[:3] {
		c.WaitUntil(h.Name+" is safe", func() bool {
			safeNames := c.ListSafeHosts()
			require.LessOrEqual(t, len(safeNames), 1, safeNames)
			return slices.Contains(safeNames, h.Name)
		})
		c.Stores[index].Kill()
		h.Reboot(time.Second)
		c.Sleep(2 * time.Second)
		c.Stores[index].Start()
	}
}

func TestCordonedMachineOfAQuorumIsSafeOnlyOnceItIsReleased(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 5, 3)
	c.CreateVM("vm", "host-4")
	c.CordonHosts("host-0")
	require.Contains(t, c.GetHost("host-0").UnsafeReason, "`host drain host-0` releases it")
	c.CordonHosts("host-1", "host-3")
	c.Sleep(coretest.TickInterval)
	require.Equal(t, []string{"host-3"}, c.ListSafeHosts())
	c.UncordonHosts("host-3")
	c.StartWave(coretest.NewHookPolicy(1), "host-0", "host-1", "host-3")
	c.WaitForPhase(coretest.HostSafe)
	require.Equal(t, []string{"host-3"}, c.ListSafeHosts())
}

func TestDisconnectedHostOfAWaveIsNotSafe(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	c.WaitForPhase(coretest.HostSafe)
	c.SetReachable(c.Hosts[0], false)
	require.Empty(t, c.ListWaveHosts(coretest.HostSafe))
	require.Zero(t, coretest.MustCall(c, (*core.Core).GetWave, &apiv1.GetWaveRequest{}).SafeCount)
	c.SetReachable(c.Hosts[0], true)
	c.WaitForPhase(coretest.HostSafe)
}

func TestRestoredWaveListsNoOccupiedHostAsSafe(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	c.WaitForPhase(coretest.HostSafe)
	c.Sleep(time.Second)
	backup := c.DecodeRecords()
	c.RebootClaimedHosts(time.Second, nil)
	c.CreateVM("vm", "host-0")
	c.ReplaceRecords(backup)
	require.Contains(t, c.WaitForWave(apiv1.WaveState_WAVE_STATE_ABORTED).Reason, "records were restored")
	c.RestartController(0)
	c.Sleep(time.Second)
	require.Empty(t, c.ListSafeHosts())
	require.False(t, c.GetHost("host-0").IsSafeToReboot)
	coretest.MustCall(c, coretest.AsQuery((*core.Core).AcknowledgePatch), &apiv1.AcknowledgePatchRequest{Names: []string{"host-0"}, IsRebootCancelled: true})
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	c.WaitForPhase(coretest.HostSafe)
	require.NoError(t, c.Hosts[0].FindDependent())
}

func TestPatchedHostIsNotSafeDuringItsHealthCheck(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.StartWave(&apiv1.WavePolicy{}, "host-0")
	c.WaitForPhase(coretest.HostSafe)
	c.Hosts[0].Reboot(time.Second)
	c.Sleep(coretest.TickInterval)
	c.WaitUntil("the host is done", func() bool {
		require.Empty(t, c.ListSafeHosts())
		return len(c.ListWaveHosts(coretest.HostDone)) > 0
	})
}

func TestNewDiskHasAtMostOneReplicaThatMayStop(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 5, 5)
	c.CreateVM("old", "host-0")
	policy := coretest.NewHookPolicy(2)
	policy.FirstStageHostCount = 2
	c.StartWave(policy, "host-3", "host-4")
	c.WaitUntil("both hosts are safe", func() bool { return len(c.ListWaveHosts(coretest.HostSafe)) == 2 })
	c.CreateVM("new", "host-0")
	require.LessOrEqual(t, c.Stores[3].GetReplicaCount()+c.Stores[4].GetReplicaCount(), 1)
	require.Equal(t, []string{"host-3", "host-4"}, c.ClaimHosts(0))
}

func TestNewDiskIsRefusedIfItNeedsTwoStoresThatMayStop(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 3, 3)
	c.WaitForDrain(c.DrainHosts(1, "host-0"))
	coretest.MustCall(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest("store-1"))
	coretest.RequireRefusal(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: coretest.NewSpec("vm")}, codes.ResourceExhausted, "may stop at any time")
	c.UncordonHosts("host-0")
	c.CreateVM("vm", "")
}

func TestReleasedMachineCountsForAsLongAsItIsSafe(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 3, 3)
	c.CreateDisks(1)
	c.WaitForRedundancy()
	c.WaitForDrain(c.DrainHosts(1, "host-0"))
	c.Sleep(61 * time.Minute)
	require.Equal(t, []string{"host-0"}, c.ListSafeHosts())
	coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest("store-1"), codes.FailedPrecondition, "needs store node store-1")
}

func TestMaintenanceOfADisconnectedStoreIsChecked(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	c.WaitForRedundancy()
	coretest.MustCall(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest("store-1"))
	c.Unreachable["store-0"] = true
	c.DisconnectStore(c.Stores[0])
	for range 2 {
		coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest("store-0"), codes.FailedPrecondition, "needs store node store-0")
		c.RestartController(0)
	}
}

func TestReinstalledMachineKeepsItsQuorumCheck(t *testing.T) {
	for _, isConfirmedDown := range []bool{true, false} {
		c := coretest.NewSharedCluster(t, 1, 4, 3)
		c.CreateVM("vm", "host-3")
		c.WaitForDrain(c.DrainHosts(1, "host-0"))
		c.Hosts[0].PowerOff()
		if c.Sleep(time.Second); isConfirmedDown {
			c.ConfirmDown(c.Hosts[0])
		}
		successor := c.World.AddHost("host-4", 32*coretest.VMMemoryBytes, 8)
		successor.Origin, c.Hosts = c.Hosts[0].Origin, append(c.Hosts, successor)
		c.Sleep(time.Second)
		require.Empty(t, c.ListSafeHosts(), "the former name stands for a machine that is in service")
		c.WaitForDrain(c.DrainHosts(1, "host-4"))
		c.DrainHosts(1, "host-1")
		c.Sleep(time.Second)
		require.Equal(t, []string{"host-4"}, c.ListSafeHosts())
		successor.Kill()
		c.Sleep(2 * time.Second)
		require.Empty(t, c.ListSafeHosts())
	}
}

func TestMachineThatIsRenamedDuringItsHookStaysReleased(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 4, 3)
	c.CreateVM("vm", "host-3")
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	c.WaitForPhase(coretest.HostSafe)
	require.Equal(t, []string{"host-0"}, c.ClaimHosts(0))
	c.Hosts[0].PowerOff()
	c.Sleep(time.Second)
	successor := c.World.AddHost("host-4", 32*coretest.VMMemoryBytes, 8)
	successor.Origin, c.Hosts = c.Hosts[0].Origin, append(c.Hosts, successor)
	c.Sleep(time.Second)

	c.DrainHosts(1, "host-1")
	c.Sleep(time.Second)
	require.NotContains(t, c.ListSafeHosts(), "host-1")
	coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest("store-1"), codes.FailedPrecondition, "needs store node store-1")
	coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"host-4"}}, codes.FailedPrecondition, "it has appeared while host-0 could reboot")
}

func TestApprovalEndsTheWaitOfSeveralHostsWithOneMachineID(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 4, 0)
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	c.WaitForPhase(coretest.HostSafe)
	require.Equal(t, []string{"host-0"}, c.ClaimHosts(0))
	c.Hosts[0].PowerOff()
	c.Sleep(time.Second)
	for _, name := range []string{"host-4", "host-5"} {
		added := c.World.AddHost(name, 32*coretest.VMMemoryBytes, 8)
		added.Origin, c.Hosts = c.Hosts[0].Origin, append(c.Hosts, added)
	}
	c.Sleep(time.Second)
	c.ApproveHosts("host-4", "host-5")
	require.EqualValues(t, 1, c.Term.Core.GetClusterStatus().CordonedHostCount)
}

func TestDrainOfAMachineWithMostOfAQuorumNeedsAnOperator(t *testing.T) {
	t.Run("stores", func(t *testing.T) {
		c := coretest.NewSharedCluster(t, 1, 2, 3)
		c.Stores[2].Origin = c.Hosts[0].Origin
		c.DisconnectStore(c.Stores[2])
		c.Sleep(time.Second)
		c.CreateDisks(1)
		drain := c.GetDrain(c.DrainHosts(1, "host-0"))
		require.True(t, drain.NeedsOperator)
		require.Contains(t, drain.Blockers[0].Reason, "has no quorum without them")
	})
	t.Run("controllers", func(t *testing.T) {
		c := coretest.NewSharedCluster(t, 1, 2, 0)
		c.Config.EtcdMembers = []string{"a", "b", "c"}
		c.RestartController(0)
		c.Sleep(time.Second)
		for index, name := range c.Config.EtcdMembers {
			c.Term.Core.Controllers.Register(name, name+":1", c.Hosts[index/2].Origin)
			c.Term.Core.Controllers.SetHealth(name, true)
		}
		drain := c.GetDrain(c.DrainHosts(1, "host-0"))
		require.True(t, drain.NeedsOperator)
		require.Contains(t, drain.Blockers[0].Reason, "controllers a, b, and the cluster needs 2 of its 3")
	})
}

func TestDestinationIsSafeOnceItsSourceHasReturnedAtAnotherAddress(t *testing.T) {
	c := coretest.NewCluster(t, 1, 3, 3)
	c.CreateVM("vm", "host-0")
	source := c.Hosts[0]
	c.InjectAt(source, handoff.Kind_KIND_COMMIT, func() { source.IsIsolated = true })
	c.MigrateVM("vm", "host-1")
	c.CordonHosts("host-0")
	drainID := c.DrainHosts(1, "host-1")
	source.HandoffPort++
	source.Reboot(time.Minute)
	c.Sleep(50 * time.Second)
	require.Contains(t, c.GetHost("host-1").UnsafeReason, "host-0 has not acknowledged")
	require.EqualValues(t, 1, c.WaitForDrain(drainID).EmptiedHostCount)
}

func TestFlappingStoreIsNoQuorumMemberAfterAFailover(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	for range 4 {
		c.DisconnectStore(c.Stores[1])
		c.Sleep(time.Second)
	}
	for range 2 {
		coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest("store-0"), codes.FailedPrecondition, "disconnects repeatedly")
		c.RestartController(0)
		c.Sleep(3 * time.Second)
	}
	c.Sleep(20 * time.Second)
	coretest.MustCall(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest("store-0"))
}

func TestDrainOfAHostThatAnEarlierLeaderConfirmedNeedsAnOperator(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.Hosts[0].PowerOff()
	c.WaitUntil("the host is disconnected", func() bool { return !c.GetHost("host-0").IsConnected })
	c.ConfirmDown(c.Hosts[0])
	c.RestartController(0)
	c.Sleep(10 * time.Second)
	drain := c.GetDrain(c.DrainHosts(1, "host-0"))
	require.True(t, drain.NeedsOperator)
	require.Contains(t, drain.Blockers[0].Reason, "host confirm-down")
}

func TestRecoveredSegmentHasAtMostOneReplicaThatMayStop(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	c.WaitForRedundancy()
	for _, name := range []string{"spare-0", "spare-1"} {
		c.Stores = append(c.Stores, c.World.AddStore(name, ""))
		c.Sleep(time.Second)
		coretest.MustCall(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest(name))
	}
	c.Stores[0].Kill()
	c.Stores[1].Kill()
	c.Sleep(3 * coretest.StoreDeadAfter)
	coretest.RequireRefusal(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "disk-0"}, codes.FailedPrecondition, "may stop at any time")
	coretest.MustCall(c, (*core.Core).SetStoreMaintenance, &apiv1.SetStoreMaintenanceRequest{Name: "spare-0"})
	require.Len(t, coretest.MustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "disk-0"}).Segments, 1)
}

func TestWaveWithoutARebootKeepsTheReleaseOfADrain(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 4, 3)
	c.CreateVM("vm", "host-3")
	c.WaitForDrain(c.DrainHosts(1, "host-0"))
	c.StartWave(coretest.NewQuickPolicy(1), "host-0")
	c.WaitForWave(coretest.WaveFinished)
	c.DrainHosts(1, "host-1")
	c.Sleep(time.Second)
	require.Equal(t, []string{"host-0"}, c.ListSafeHosts())
}

func TestReleaseOfADrainedMachineEndsNeitherWithTimeNorByARemoval(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 4, 3)
	c.CreateVM("vm", "host-3")
	c.WaitForDrain(c.DrainHosts(1, "host-0"))
	c.Sleep(61 * time.Minute)
	coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest("store-1"), codes.FailedPrecondition, "needs store node store-1")
	c.Hosts[0].Kill()
	c.Sleep(time.Second)
	c.ConfirmDown(c.Hosts[0])
	coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).RemoveHost), &apiv1.RemoveHostRequest{Name: "host-0"}, codes.FailedPrecondition, "`host uncordon host-0`")
	c.UncordonHosts("host-0")
	c.RemoveHost("host-0")
}

func TestRemovalEndsNoReleaseWhileTheStoreNodeReconnects(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 4, 3)
	c.CreateVM("vm", "host-3")
	c.WaitForDrain(c.DrainHosts(1, "host-0"))
	c.Hosts[0].Kill()
	c.Sleep(time.Minute)
	c.ConfirmDown(c.Hosts[0])
	c.Unreachable["store-0"] = true
	c.DisconnectStore(c.Stores[0])
	for range 2 {
		coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).RemoveHost), &apiv1.RemoveHostRequest{Name: "host-0"}, codes.FailedPrecondition, "`host uncordon host-0`")
		c.RestartController(0)
	}
	c.Sleep(2 * coretest.StoreDeadAfter)
	c.RemoveHost("host-0")
}

func TestDrainedMachineIsRemovedAtOnceAfterItsPowerOff(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 4, 3)
	c.CreateVM("vm", "host-3")
	c.WaitForDrain(c.DrainHosts(1, "host-0"))
	c.Hosts[0].PowerOff()
	c.Stores[0].Kill()
	c.Sleep(time.Second)
	c.ConfirmDown(c.Hosts[0])
	c.RemoveHost("host-0")
}

func TestMachineWithASecondAgentIsNotSafe(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 4, 3)
	second := c.World.AddHost("second", 32*coretest.VMMemoryBytes, 8)
	c.AddHostOnMachine(second, c.Hosts[0].Origin)
	c.CreateVM("vm", "second")
	drainID := c.DrainHosts(1, "host-0")
	// The guest outlives the second agent.
	for range 2 {
		c.Sleep(time.Second)
		require.Empty(t, c.ListSafeHosts())
		require.True(t, c.GetDrain(drainID).NeedsOperator)
		require.Regexp(t, "also runs host second.*--machine-id", c.GetHost("host-0").UnsafeReason)
		second.Kill()
	}
}

func TestSecondAgentThatReturnsToASafeMachineGetsNoVM(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 4, 3)
	second := c.World.AddHost("second", 32*coretest.VMMemoryBytes, 8)
	c.AddHostOnMachine(second, c.Hosts[0].Origin)
	second.Kill()
	c.WaitForDrain(c.DrainHosts(1, "host-0"))
	second.Start()
	c.Sleep(time.Second)
	require.True(t, c.GetHost("second").IsCordoned)
	c.UncordonHosts("host-0")
	c.CreateVM("vm", "second")
}
