package core_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/testing/knownissue"
	"drainless/internal/testing/simhost"
)

// addHostOnMachine connects a new host, and waits until the leader has acted on its Hello.
func (c *cluster) addHostOnMachine(added *simhost.Host, machine *nodepb.Origin) {
	added.Origin, c.hosts = machine, append(c.hosts, added)
	c.sleep(time.Second)
}

func TestSuccessorInheritsTheRebootThatAnEndedHookHasOrdered(t *testing.T) {
	for name, endReboot := range map[string]func(*cluster, *simhost.Host){
		"reboot": func(_ *cluster, successor *simhost.Host) { successor.Reboot(0) },
		"force": func(c *cluster, successor *simhost.Host) {
			mustCall(c, asQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{successor.Name}, Force: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSharedCluster(t, 1, 4, 3)
			c.createVM("vm", "host-3")
			// Its kernel is older than the patch: only the agent's name changes.
			successor := c.world.AddHost("renamed", 32*vmMemoryBytes, 8)
			c.sleep(time.Second)
			c.endHook(c.startHook(), "")
			c.hosts[0].Kill()
			c.sleep(time.Second)
			c.addHostOnMachine(successor, c.hosts[0].Origin)
			for range 2 {
				require.True(t, c.getHost("renamed").IsCordoned)
				requireRefusal(c, asQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"renamed"}}, codes.FailedPrecondition, "has not rebooted since")
				requireRefusal(c, (*core.Core).SetStoreMaintenance, newMaintenanceRequest("store-1"), codes.FailedPrecondition, "needs store node store-1")
				c.restartController(0)
				c.sleep(time.Second)
			}
			endReboot(c, successor)
			c.sleep(time.Second)
			c.uncordonHosts("renamed")
			c.createVM("other", "renamed")
		})
	}
}

func TestSuccessorInheritsTheRebootOfAHookThatEndsLater(t *testing.T) {
	c := newSharedCluster(t, 1, 2, 0)
	claimID := c.startHook()
	c.hosts[0].PowerOff()
	c.sleep(time.Second)
	successor := c.world.AddHost("renamed", 32*vmMemoryBytes, 8)
	c.addHostOnMachine(successor, c.hosts[0].Origin)
	c.endHook(claimID, "")
	requireRefusal(c, asQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"renamed"}}, codes.FailedPrecondition, "may be about to reboot")
	successor.Reboot(time.Second)
	c.sleep(2 * time.Second)
	c.uncordonHosts("renamed")
}

func TestSuccessorThatBootsAfterTheHookIsInService(t *testing.T) {
	c := newSharedCluster(t, 1, 2, 0)
	c.endHook(c.startHook(), "")
	c.hosts[0].PowerOff()
	c.sleep(time.Second)
	c.addHostOnMachine(c.world.AddHost("renamed", 32*vmMemoryBytes, 8), c.hosts[0].Origin)
	require.False(t, c.getHost("renamed").IsCordoned)
}

func TestAgentThatJoinsOnTheMachineOfAPatchedStoreNodeIsCordoned(t *testing.T) {
	for name, isClaimed := range map[string]bool{"before the hook": false, "during the hook": true} {
		t.Run(name, func(t *testing.T) {
			c := newSharedCluster(t, 1, 1, 3)
			c.stores[2].Origin = &nodepb.Origin{MachineId: "store-machine"}
			c.disconnectStore(c.stores[2])
			c.sleep(time.Second)
			c.createVM("vm", "host-0")
			joined := c.world.AddHost("joined", 32*vmMemoryBytes, 8)
			c.sleep(time.Second)
			c.startWave(newHookPolicy(1), "store-2")
			if c.waitForPhase(hostSafe); isClaimed {
				require.Equal(t, []string{"store-2"}, c.claimHosts(0))
			}
			c.addHostOnMachine(joined, c.stores[2].Origin)
			require.True(t, c.getHost("joined").IsCordoned)
			requireRefusal(c, asQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"joined"}}, codes.FailedPrecondition, "may be about to reboot")

			mustCall(c, asQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"joined"}, Force: true})
			requireRefusal(c, (*core.Core).SetStoreMaintenance, newMaintenanceRequest("store-1"), codes.FailedPrecondition, "needs store node store-1")
			c.migrateVM("vm", "joined")
			require.Empty(t, c.listWaveHosts(hostSafe))
			require.Empty(t, c.claimHosts(0))
		})
	}
}

func TestHostIsNotRemovedWhileItsStoreNodeHasARebootAhead(t *testing.T) {
	c := newSharedCluster(t, 1, 4, 3)
	c.createVM("vm", "host-3")
	c.endHook(c.startHook(), "")
	c.hosts[0].Kill()
	c.controlWave(waveAbort)
	c.sleep(time.Second)
	c.confirmDown(c.hosts[0])
	requireRefusal(c, asQuery((*core.Core).RemoveHost), &apiv1.RemoveHostRequest{Name: "host-0"}, codes.FailedPrecondition, "`wave acknowledge host-0 --failed")
	requireRefusal(c, (*core.Core).SetStoreMaintenance, newMaintenanceRequest("store-1"), codes.FailedPrecondition, "needs store node store-1")
	c.reportFailedPatch()
	requireRefusal(c, asQuery((*core.Core).RemoveHost), &apiv1.RemoveHostRequest{Name: "host-0"}, codes.FailedPrecondition, "`host uncordon host-0`")
	mustCall(c, asQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"host-0"}, Force: true})
	c.removeHost("host-0")
}

func TestRebootEndsTheReleaseOfAStoreNodeAfterItsWave(t *testing.T) {
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		c := newSharedCluster(t, 1, 1, 3)
		c.stores[2].Origin = &nodepb.Origin{MachineId: "store-machine"}
		c.disconnectStore(c.stores[2])
		c.sleep(time.Second)
		c.createVM("vm", "host-0")
		c.startWave(newHookPolicy(1), "store-2")
		c.waitForPhase(hostSafe)
		c.controlWave(waveAbort)
		c.sleep(time.Second)
		steps := []func(){func() { c.acknowledgePatch("store-2") }, func() {
			c.switchStores(c.stores[2:], c.stores[2:])
			c.waitForRedundancy()
		}}
		for _, index := range order {
			requireRefusal(c, (*core.Core).SetStoreMaintenance, newMaintenanceRequest("store-1"), codes.FailedPrecondition, "needs store node store-1")
			steps[index]()
		}
		mustCall(c, (*core.Core).SetStoreMaintenance, newMaintenanceRequest("store-1"))
	}
}

func TestSuccessorInheritsTheWaitForAnAcknowledgement(t *testing.T) {
	for _, isAborted := range []bool{false, true} {
		c := newSharedCluster(t, 1, 4, 3)
		c.createVM("vm", "host-3")
		c.startWave(newHookPolicy(1), "host-0")
		if c.waitForPhase(hostSafe); isAborted {
			c.controlWave(waveAbort)
		}
		c.hosts[0].Reboot(0)
		c.sleep(2 * time.Second)
		c.hosts[0].PowerOff()
		c.sleep(time.Second)
		c.addHostOnMachine(c.world.AddHost("renamed", 32*vmMemoryBytes, 8), c.hosts[0].Origin)
		require.True(t, c.getHost("renamed").IsCordoned)
		requireRefusal(c, asQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"renamed"}}, codes.FailedPrecondition, "`wave acknowledge renamed`")
		requireRefusal(c, (*core.Core).SetStoreMaintenance, newMaintenanceRequest("store-1"), codes.FailedPrecondition, "needs store node store-1")
		c.acknowledgePatch("renamed")
		c.uncordonHosts("renamed")
	}
}

func TestStoreConfirmationAllowsTheRemovalOfItsHostAfterAFailover(t *testing.T) {
	c := newSharedCluster(t, 1, 4, 3)
	c.createVM("vm", "host-3")
	c.waitForDrain(c.drainHosts(1, "host-0"))
	c.hosts[0].PowerOff()
	c.switchStores(c.stores[:1], nil)
	c.sleep(time.Second)
	c.restartController(0)
	c.confirmDown(c.hosts[0])
	requireRefusal(c, asQuery((*core.Core).RemoveHost), &apiv1.RemoveHostRequest{Name: "host-0"}, codes.FailedPrecondition, "`store confirm-down`")
	mustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: "store-0"})
	c.removeHost("host-0")
}

// crashDuringPatch reboots host-0 before the acknowledgement of its patch, and then powers it off.
func (c *cluster) crashDuringPatch() {
	c.startWave(newHookPolicy(1), "host-0")
	c.waitForPhase(hostSafe)
	c.hosts[0].Reboot(0)
	c.sleep(2 * time.Second)
	c.hosts[0].PowerOff()
	c.sleep(time.Second)
}

// requireInheritedWait expects the host name to guard the machine of store-0 until its own acknowledgement.
func (c *cluster) requireInheritedWait(name string) {
	require.True(c.t, c.getHost(name).IsCordoned)
	requireRefusal(c, asQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{name}}, codes.FailedPrecondition, "`wave acknowledge "+name+"`")
	requireRefusal(c, (*core.Core).SetStoreMaintenance, newMaintenanceRequest("store-1"), codes.FailedPrecondition, "needs store node store-1")
	c.acknowledgePatch(name)
	c.uncordonHosts(name)
}

func TestAcknowledgementOfTheFormerNameEndsTheSuccessorsWait(t *testing.T) {
	c := newSharedCluster(t, 1, 4, 3)
	c.createVM("vm", "host-3")
	c.crashDuringPatch()
	c.addHostOnMachine(c.world.AddHost("renamed", 32*vmMemoryBytes, 8), c.hosts[0].Origin)
	c.acknowledgePatch("host-0")
	c.restartController(0)
	c.uncordonHosts("renamed")
}

func TestReusedNameInheritsTheWaitForAnAcknowledgement(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		c := newSharedCluster(t, 1, 5, 3)
		c.createVM("vm", "host-3")
		reused := c.hosts[4]
		reused.PowerOff()
		c.sleep(time.Second)
		if c.confirmDown(reused); isRemoved {
			c.removeHost(reused.Name)
		}
		c.crashDuringPatch()
		reused.Origin = c.hosts[0].Origin
		reused.Start()
		c.sleep(2 * time.Second)
		c.requireInheritedWait(reused.Name)

		// The record of host-0 still has the wait, which a return on the same machine must not inherit again.
		reused.PowerOff()
		c.sleep(time.Second)
		c.confirmDown(reused)
		reused.Start()
		c.sleep(2 * time.Second)
		require.False(t, c.getHost(reused.Name).IsCordoned)
	}
}

// removeHostDuringPatch returns a cluster in which store-0 has returned after the removal of host-0, whose patch is not acknowledged.
func removeHostDuringPatch(t *testing.T) *cluster {
	c := newSharedCluster(t, 1, 4, 3)
	c.createVM("vm", "host-3")
	c.crashDuringPatch()
	c.switchStores(c.stores[:1], nil)
	c.controlWave(waveAbort)
	c.sleep(time.Second)
	c.confirmDown(c.hosts[0])
	c.removeHost("host-0")
	c.restartController(0)
	c.switchStores(nil, c.stores[:1])
	c.waitForRedundancy()
	return c
}

func TestMachineOfARemovedHostStaysReleasedWithoutAnAgent(t *testing.T) {
	c := removeHostDuringPatch(t)
	c.drainHosts(1, "host-1")
	c.sleep(time.Minute)
	var violation error
	if c.getHost("host-1").IsSafeToReboot {
		violation = errors.New("the machine of store-1 was safe to reboot while the patch of the machine of store-0 was not acknowledged")
	}
	knownissue.ExpectFailure(t, "removed-name-ends-patch-guard", violation)
}

func TestRemovedHostPassesItsWaitForAnAcknowledgementOnce(t *testing.T) {
	c := removeHostDuringPatch(t)
	renamed := c.world.AddHost("renamed", 32*vmMemoryBytes, 8)
	c.addHostOnMachine(renamed, c.hosts[0].Origin)
	c.requireInheritedWait(renamed.Name)

	renamed.PowerOff()
	c.restartController(0)
	c.addHostOnMachine(c.world.AddHost("third", 32*vmMemoryBytes, 8), c.hosts[0].Origin)
	require.False(t, c.getHost("third").IsCordoned)
}
