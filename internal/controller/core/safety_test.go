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
	"drainless/internal/controller/record"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
)

// newSharedCluster returns a cluster in which host-N and store-N are on machine-N.
func newSharedCluster(t testing.TB, seed uint64, hostCount, storeCount int) *cluster {
	c := newCluster(t, seed, hostCount, storeCount)
	for index, h := range c.hosts {
		h.Origin = &nodepb.Origin{MachineId: fmt.Sprint("machine-", index)}
		if index < storeCount {
			c.stores[index].Origin = h.Origin
		}
	}
	c.restartController(0)
	c.sleep(2 * time.Second)
	return c
}

func (c *cluster) listSafeHosts() (names []string) {
	for _, h := range read(c, (*core.Core).ListHosts, &apiv1.ListHostsRequest{}).Hosts {
		if h.IsSafeToReboot {
			names = append(names, h.Name)
		}
	}
	return names
}

func (c *cluster) cordonHosts(names ...string) {
	c.t.Helper()
	mustCall(c, asQuery((*core.Core).CordonHosts), &apiv1.CordonHostsRequest{Names: names})
}

func newMaintenanceRequest(name string) *apiv1.SetStoreMaintenanceRequest {
	return &apiv1.SetStoreMaintenanceRequest{Name: name, DurationNs: int64(24 * time.Hour)}
}

func TestRollingRebootNeverHasTwoSafeMachinesOfAQuorum(t *testing.T) {
	c := newSharedCluster(t, 1, 4, 3)
	c.createVM("vm", "host-3")
	c.drainHosts(1, "host-0", "host-1", "host-2")
	for index, h := range c.hosts[:3] {
		c.waitUntil(h.Name+" is safe", func() bool {
			safeNames := c.listSafeHosts()
			require.LessOrEqual(t, len(safeNames), 1, safeNames)
			return slices.Contains(safeNames, h.Name)
		})
		c.stores[index].Kill()
		h.Reboot(time.Second)
		c.sleep(2 * time.Second)
		c.stores[index].Start()
	}
}

func TestCordonedMachineOfAQuorumIsSafeOnlyOnceItIsReleased(t *testing.T) {
	c := newSharedCluster(t, 1, 5, 3)
	c.createVM("vm", "host-4")
	c.cordonHosts("host-0")
	require.Contains(t, c.getHost("host-0").UnsafeReason, "`host drain host-0` releases it")
	c.cordonHosts("host-1", "host-3")
	require.Equal(t, []string{"host-3"}, c.listSafeHosts())
	c.uncordonHosts("host-3")
	c.startWave(newHookPolicy(1), "host-0", "host-1", "host-3")
	c.waitForPhase(hostSafe)
	require.Equal(t, []string{"host-3"}, c.listSafeHosts())
}

func TestDisconnectedHostOfAWaveIsNotSafe(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.startWave(newHookPolicy(1), "host-0")
	c.waitForPhase(hostSafe)
	c.setReachable(c.hosts[0], false)
	require.Empty(t, c.listWaveHosts(hostSafe))
	require.Zero(t, mustCall(c, (*core.Core).GetWave, &apiv1.GetWaveRequest{}).SafeCount)
	c.setReachable(c.hosts[0], true)
	c.waitForPhase(hostSafe)
}

func TestRestoredWaveListsNoOccupiedHostAsSafe(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.startWave(newHookPolicy(1), "host-0")
	c.waitForPhase(hostSafe)
	c.sleep(time.Second)
	backup := c.decodeRecords()
	c.rebootClaimedHosts(time.Second, nil)
	c.createVM("vm", "host-0")
	c.replaceRecords(backup)
	require.Contains(t, c.waitForWave(waveHalted).Reason, "restored from a backup")
	c.controlWave(apiv1.WaveAction_WAVE_ACTION_RESUME)
	c.restartController(0)
	c.waitForPhase(hostSafe)
	require.NoError(t, c.hosts[0].FindDependent())
}

func TestPatchedHostIsNotSafeDuringItsHealthCheck(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.startWave(&apiv1.WavePolicy{}, "host-0")
	c.waitForPhase(hostSafe)
	c.hosts[0].Reboot(time.Second)
	c.sleep(tickInterval)
	c.waitUntil("the host is done", func() bool {
		require.Empty(t, c.listSafeHosts())
		return len(c.listWaveHosts(hostDone)) > 0
	})
}

func TestNewDiskHasAtMostOneReplicaThatMayStop(t *testing.T) {
	c := newSharedCluster(t, 1, 5, 5)
	c.createVM("old", "host-0")
	policy := newHookPolicy(2)
	policy.FirstStageHostCount = 2
	c.startWave(policy, "host-3", "host-4")
	c.waitUntil("both hosts are safe", func() bool { return len(c.listWaveHosts(hostSafe)) == 2 })
	c.createVM("new", "host-0")
	require.LessOrEqual(t, c.stores[3].GetReplicaCount()+c.stores[4].GetReplicaCount(), 1)
	require.Equal(t, []string{"host-3", "host-4"}, c.claimHosts(0))
}

func TestNewDiskIsRefusedIfItNeedsTwoStoresThatMayStop(t *testing.T) {
	c := newSharedCluster(t, 1, 3, 3)
	c.waitForDrain(c.drainHosts(1, "host-0"))
	mustCall(c, (*core.Core).SetStoreMaintenance, newMaintenanceRequest("store-1"))
	requireRefusal(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: newSpec("vm")}, codes.ResourceExhausted, "may stop at any time")
	c.uncordonHosts("host-0")
	c.createVM("vm", "")
}

func TestReleasedMachineCountsForAsLongAsItIsSafe(t *testing.T) {
	c := newSharedCluster(t, 1, 3, 3)
	c.createDisks(1)
	c.waitForRedundancy()
	c.waitForDrain(c.drainHosts(1, "host-0"))
	c.sleep(61 * time.Minute)
	require.Equal(t, []string{"host-0"}, c.listSafeHosts())
	requireRefusal(c, (*core.Core).SetStoreMaintenance, newMaintenanceRequest("store-1"), codes.FailedPrecondition, "needs store node store-1")
}

func TestMaintenanceOfADisconnectedStoreIsChecked(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createDisks(1)
	c.waitForRedundancy()
	mustCall(c, (*core.Core).SetStoreMaintenance, newMaintenanceRequest("store-1"))
	c.unreachable["store-0"] = true
	c.disconnectStore(c.stores[0])
	for range 2 {
		requireRefusal(c, (*core.Core).SetStoreMaintenance, newMaintenanceRequest("store-0"), codes.FailedPrecondition, "needs store node store-0")
		c.restartController(0)
	}
}

func TestReinstalledMachineKeepsItsQuorumCheck(t *testing.T) {
	for _, isConfirmedDown := range []bool{true, false} {
		c := newSharedCluster(t, 1, 4, 3)
		c.createVM("vm", "host-3")
		c.waitForDrain(c.drainHosts(1, "host-0"))
		c.hosts[0].PowerOff()
		if c.sleep(time.Second); isConfirmedDown {
			c.confirmDown(c.hosts[0])
		}
		successor := c.world.AddHost("host-4", 32*vmMemoryBytes, 8)
		successor.Origin, c.hosts = c.hosts[0].Origin, append(c.hosts, successor)
		c.sleep(time.Second)
		require.Empty(t, c.listSafeHosts(), "the former name stands for a machine that is in service")
		c.waitForDrain(c.drainHosts(1, "host-4"))
		c.drainHosts(1, "host-1")
		c.sleep(time.Second)
		require.Equal(t, []string{"host-4"}, c.listSafeHosts())
		successor.Kill()
		c.sleep(2 * time.Second)
		require.Empty(t, c.listSafeHosts())
	}
}

func TestMachineThatIsRenamedDuringItsHookStaysReleased(t *testing.T) {
	c := newSharedCluster(t, 1, 4, 3)
	c.createVM("vm", "host-3")
	c.startWave(newHookPolicy(1), "host-0")
	c.waitForPhase(hostSafe)
	require.Equal(t, []string{"host-0"}, c.claimHosts(0))
	c.hosts[0].PowerOff()
	c.sleep(time.Second)
	successor := c.world.AddHost("host-4", 32*vmMemoryBytes, 8)
	successor.Origin, c.hosts = c.hosts[0].Origin, append(c.hosts, successor)
	c.sleep(time.Second)

	c.drainHosts(1, "host-1")
	c.sleep(time.Second)
	require.NotContains(t, c.listSafeHosts(), "host-1")
	requireRefusal(c, (*core.Core).SetStoreMaintenance, newMaintenanceRequest("store-1"), codes.FailedPrecondition, "needs store node store-1")
	requireRefusal(c, asQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"host-4"}}, codes.FailedPrecondition, "its machine was host host-0")
}

func TestHookDoesNotConcernSeveralConnectedHostsWithItsMachineID(t *testing.T) {
	c := newSharedCluster(t, 1, 4, 0)
	c.startWave(newHookPolicy(1), "host-0")
	c.waitForPhase(hostSafe)
	require.Equal(t, []string{"host-0"}, c.claimHosts(0))
	c.hosts[0].PowerOff()
	c.sleep(time.Second)
	for _, name := range []string{"host-4", "host-5"} {
		added := c.world.AddHost(name, 32*vmMemoryBytes, 8)
		added.Origin, c.hosts = c.hosts[0].Origin, append(c.hosts, added)
	}
	c.sleep(time.Second)
	c.uncordonHosts("host-4", "host-5")
}

func TestDrainOfAMachineWithMostOfAQuorumNeedsAnOperator(t *testing.T) {
	t.Run("stores", func(t *testing.T) {
		c := newSharedCluster(t, 1, 2, 3)
		c.stores[2].Origin = c.hosts[0].Origin
		c.disconnectStore(c.stores[2])
		c.sleep(time.Second)
		c.createDisks(1)
		drain := c.getDrain(c.drainHosts(1, "host-0"))
		require.True(t, drain.NeedsOperator)
		require.Contains(t, drain.Blockers[0].Reason, "has no quorum without them")
	})
	t.Run("controllers", func(t *testing.T) {
		c := newSharedCluster(t, 1, 2, 0)
		c.config.EtcdMembers = []string{"a", "b", "c"}
		c.restartController(0)
		c.sleep(time.Second)
		for index, name := range c.config.EtcdMembers {
			c.term.core.RegisterController(name, name+":1", c.hosts[index/2].Origin)
			c.term.core.SetControllerHealth(name, true)
		}
		drain := c.getDrain(c.drainHosts(1, "host-0"))
		require.True(t, drain.NeedsOperator)
		require.Contains(t, drain.Blockers[0].Reason, "controllers a, b, and the cluster needs 2 of its 3")
	})
}

func TestDestinationIsSafeOnceItsSourceHasReturnedAtAnotherAddress(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.createVM("vm", "host-0")
	source := c.hosts[0]
	c.injectAt(source, handoff.Kind_KIND_COMMIT, func() { source.IsIsolated = true })
	c.migrateVM("vm", "host-1")
	c.cordonHosts("host-0")
	drainID := c.drainHosts(1, "host-1")
	source.HandoffPort++
	source.Reboot(time.Minute)
	c.sleep(50 * time.Second)
	require.Contains(t, c.getHost("host-1").UnsafeReason, "host-0 has not acknowledged")
	require.EqualValues(t, 1, c.waitForDrain(drainID).EmptiedHostCount)
}

func TestFlappingStoreIsNoQuorumMemberAfterAFailover(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createDisks(1)
	for range 4 {
		c.disconnectStore(c.stores[1])
		c.sleep(time.Second)
	}
	for range 2 {
		requireRefusal(c, (*core.Core).SetStoreMaintenance, newMaintenanceRequest("store-0"), codes.FailedPrecondition, "disconnects repeatedly")
		c.restartController(0)
		c.sleep(3 * time.Second)
	}
	c.sleep(20 * time.Second)
	mustCall(c, (*core.Core).SetStoreMaintenance, newMaintenanceRequest("store-0"))
}

func TestDrainOfAHostThatAnEarlierLeaderConfirmedNeedsAnOperator(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.hosts[0].PowerOff()
	c.waitUntil("the host is disconnected", func() bool { return !c.getHost("host-0").IsConnected })
	c.confirmDown(c.hosts[0])
	c.restartController(0)
	c.sleep(10 * time.Second)
	drain := c.getDrain(c.drainHosts(1, "host-0"))
	require.True(t, drain.NeedsOperator)
	require.Contains(t, drain.Blockers[0].Reason, "host confirm-down")
}

func TestRecoveredSegmentHasAtMostOneReplicaThatMayStop(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createDisks(1)
	c.waitForRedundancy()
	for _, name := range []string{"spare-0", "spare-1"} {
		c.stores = append(c.stores, c.world.AddStore(name, ""))
		c.sleep(time.Second)
		mustCall(c, (*core.Core).SetStoreMaintenance, newMaintenanceRequest(name))
	}
	c.stores[0].Kill()
	c.stores[1].Kill()
	c.sleep(3 * storeDeadAfter)
	requireRefusal(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "disk-0"}, codes.FailedPrecondition, "may stop at any time")
	mustCall(c, (*core.Core).SetStoreMaintenance, &apiv1.SetStoreMaintenanceRequest{Name: "spare-0"})
	require.Len(t, mustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "disk-0"}).Segments, 1)
}

func TestWaveWithoutARebootKeepsTheReleaseOfADrain(t *testing.T) {
	c := newSharedCluster(t, 1, 4, 3)
	c.createVM("vm", "host-3")
	c.waitForDrain(c.drainHosts(1, "host-0"))
	c.startWave(newQuickPolicy(1), "host-0")
	c.waitForWave(waveFinished)
	c.drainHosts(1, "host-1")
	c.sleep(time.Second)
	require.Equal(t, []string{"host-0"}, c.listSafeHosts())
}

func TestReleaseOfADrainedMachineEndsNeitherWithTimeNorByARemoval(t *testing.T) {
	c := newSharedCluster(t, 1, 4, 3)
	c.createVM("vm", "host-3")
	c.waitForDrain(c.drainHosts(1, "host-0"))
	c.sleep(61 * time.Minute)
	requireRefusal(c, (*core.Core).SetStoreMaintenance, newMaintenanceRequest("store-1"), codes.FailedPrecondition, "needs store node store-1")
	c.hosts[0].Kill()
	c.sleep(time.Second)
	c.confirmDown(c.hosts[0])
	requireRefusal(c, asQuery((*core.Core).RemoveHost), &apiv1.RemoveHostRequest{Name: "host-0"}, codes.FailedPrecondition, "`host uncordon host-0`")
	c.uncordonHosts("host-0")
	c.removeHost("host-0")
}

func TestRemovalEndsNoReleaseWhileTheStoreNodeReconnects(t *testing.T) {
	c := newSharedCluster(t, 1, 4, 3)
	c.createVM("vm", "host-3")
	c.waitForDrain(c.drainHosts(1, "host-0"))
	c.hosts[0].Kill()
	c.sleep(time.Minute)
	c.confirmDown(c.hosts[0])
	c.unreachable["store-0"] = true
	c.disconnectStore(c.stores[0])
	for range 2 {
		requireRefusal(c, asQuery((*core.Core).RemoveHost), &apiv1.RemoveHostRequest{Name: "host-0"}, codes.FailedPrecondition, "`host uncordon host-0`")
		c.restartController(0)
	}
	c.sleep(2 * storeDeadAfter)
	c.removeHost("host-0")
}

func TestDrainedMachineIsRemovedAtOnceAfterItsPowerOff(t *testing.T) {
	c := newSharedCluster(t, 1, 4, 3)
	c.createVM("vm", "host-3")
	c.waitForDrain(c.drainHosts(1, "host-0"))
	c.hosts[0].PowerOff()
	c.stores[0].Kill()
	c.sleep(time.Second)
	c.confirmDown(c.hosts[0])
	c.removeHost("host-0")
}

func TestControllersOfTheFirstReleaseMayRunOnAnyMachine(t *testing.T) {
	c := newSharedCluster(t, 1, 3, 0)
	clear(c.etcd)
	oldRecord := record.Encode(&record.Controller{Name: "b"})
	c.etcd[oldRecord.Key] = oldRecord.Value
	c.config.EtcdMembers, c.term = []string{"a", "b", "c"}, nil
	c.startController()
	c.term.apply(func(leader *core.Core) {
		for _, name := range c.config.EtcdMembers {
			leader.RegisterController(name, name+":1", nil)
			leader.ConnectController(name, nil)
			leader.SetControllerHealth(name, true)
		}
		leader.RegisterController("a", "a:1", c.hosts[0].Origin)
	})
	c.sleep(5 * time.Second)
	c.drainHosts(1, "host-1", "host-2")
	c.sleep(time.Second)
	require.Equal(t, []string{"host-1"}, c.listSafeHosts())
	c.term.apply(func(leader *core.Core) { leader.SetControllerHealth("a", false) })
	require.Empty(t, c.listSafeHosts())
	c.term.apply(func(leader *core.Core) { leader.SetControllerHealth("a", true) })
	c.uncordonHosts("host-1")
	c.waitUntil("host-2 is safe", func() bool { return c.getHost("host-2").IsSafeToReboot })
}
