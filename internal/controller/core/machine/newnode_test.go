package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/testing/simhost"
)

func TestRenamedHostAwaitsTheRebootThatAnEndedHookHasOrdered(t *testing.T) {
	for name, endReboot := range map[string]func(*coretest.Cluster, *simhost.Host){
		"reboot": func(_ *coretest.Cluster, renamed *simhost.Host) { renamed.Reboot(0) },
		"force": func(c *coretest.Cluster, renamed *simhost.Host) {
			coretest.MustCall(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{renamed.Name}, Force: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewSharedCluster(t, 1, 4, 3)
			c.CreateVM("vm", "host-3")
			// Its kernel is older than the patch: only the agent's name changes.
			renamed := c.World.AddHost("renamed", 32*coretest.VMMemoryBytes, 8)
			c.Sleep(time.Second)
			c.EndHook(c.StartHook(), "")
			c.Hosts[0].Kill()
			c.Sleep(time.Second)
			c.AddHostOnMachine(renamed, c.Hosts[0].Origin)
			for range 2 {
				require.True(t, c.GetHost("renamed").IsCordoned)
				coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"renamed"}}, codes.FailedPrecondition, "has not rebooted since")
				coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest("store-1"), codes.FailedPrecondition, "needs store node store-1")
				c.RestartController(0)
				c.Sleep(time.Second)
			}
			endReboot(c, renamed)
			c.Sleep(time.Second)
			c.UncordonHosts("renamed")
			c.CreateVM("other", "renamed")
		})
	}
}

func TestRenamedHostAwaitsTheRebootOfAHookThatEndsLater(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 2, 0)
	claimID := c.StartHook()
	c.Hosts[0].PowerOff()
	c.Sleep(time.Second)
	renamed := c.World.AddHost("renamed", 32*coretest.VMMemoryBytes, 8)
	c.AddHostOnMachine(renamed, c.Hosts[0].Origin)
	c.EndHook(claimID, "")
	coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"renamed"}}, codes.FailedPrecondition, "may be about to reboot")
	renamed.Reboot(time.Second)
	c.Sleep(2 * time.Second)
	c.UncordonHosts("renamed")
}

func TestRenamedHostThatBootsAfterTheHookIsInService(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 2, 0)
	c.EndHook(c.StartHook(), "")
	c.Hosts[0].PowerOff()
	c.Sleep(time.Second)
	c.AddHostOnMachine(c.World.AddHost("renamed", 32*coretest.VMMemoryBytes, 8), c.Hosts[0].Origin)
	require.False(t, c.GetHost("renamed").IsCordoned)
}

func TestAgentThatJoinsOnTheMachineOfAPatchedStoreNodeIsCordoned(t *testing.T) {
	for name, isClaimed := range map[string]bool{"before the hook": false, "during the hook": true} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewSharedCluster(t, 1, 1, 3)
			c.Stores[2].Origin = &nodepb.Origin{MachineId: "store-machine"}
			c.DisconnectStore(c.Stores[2])
			c.Sleep(time.Second)
			c.CreateVM("vm", "host-0")
			joined := c.World.AddHost("joined", 32*coretest.VMMemoryBytes, 8)
			c.Sleep(time.Second)
			c.StartWave(coretest.NewHookPolicy(1), "store-2")
			if c.WaitForPhase(coretest.HostSafe); isClaimed {
				require.Equal(t, []string{"store-2"}, c.ClaimHosts(0))
			}
			c.AddHostOnMachine(joined, c.Stores[2].Origin)
			require.True(t, c.GetHost("joined").IsCordoned)
			coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"joined"}}, codes.FailedPrecondition, "may be about to reboot")

			coretest.MustCall(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"joined"}, Force: true})
			coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest("store-1"), codes.FailedPrecondition, "needs store node store-1")
			c.MigrateVM("vm", "joined")
			require.Empty(t, c.ListWaveHosts(coretest.HostSafe))
			require.Empty(t, c.ClaimHosts(0))
		})
	}
}

func TestHostIsNotRemovedWhileItsStoreNodeHasARebootAhead(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 4, 3)
	c.CreateVM("vm", "host-3")
	c.EndHook(c.StartHook(), "")
	c.Hosts[0].Kill()
	c.ControlWave(coretest.WaveAbort)
	c.Sleep(time.Second)
	c.ConfirmDown(c.Hosts[0])
	coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).RemoveHost), &apiv1.RemoveHostRequest{Name: "host-0"}, codes.FailedPrecondition, "`wave acknowledge host-0 --failed")
	coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest("store-1"), codes.FailedPrecondition, "needs store node store-1")
	c.ReportFailedPatch()
	coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).RemoveHost), &apiv1.RemoveHostRequest{Name: "host-0"}, codes.FailedPrecondition, "`host uncordon host-0`")
	coretest.MustCall(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"host-0"}, Force: true})
	c.RemoveHost("host-0")
}

func TestRebootEndsTheReleaseOfAStoreNodeAfterItsWave(t *testing.T) {
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		c := coretest.NewSharedCluster(t, 1, 1, 3)
		c.Stores[2].Origin = &nodepb.Origin{MachineId: "store-machine"}
		c.DisconnectStore(c.Stores[2])
		c.Sleep(time.Second)
		c.CreateVM("vm", "host-0")
		c.StartWave(coretest.NewHookPolicy(1), "store-2")
		c.WaitForPhase(coretest.HostSafe)
		c.ControlWave(coretest.WaveAbort)
		c.Sleep(time.Second)
		steps := []func(){func() {
			request := &apiv1.AcknowledgePatchRequest{Names: []string{"store-2"}, MayHaveOrderedReboot: order[0] == 0}
			coretest.MustCall(c, coretest.AsQuery((*core.Core).AcknowledgePatch), request)
		}, func() {
			c.SwitchStores(c.Stores[2:], c.Stores[2:])
			c.WaitForRedundancy()
		}}
		for _, index := range order {
			coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest("store-1"), codes.FailedPrecondition, "needs store node store-1")
			steps[index]()
		}
		coretest.MustCall(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest("store-1"))
	}
}

func TestRenamedHostAwaitsTheAcknowledgement(t *testing.T) {
	for _, isAborted := range []bool{false, true} {
		c := coretest.NewSharedCluster(t, 1, 4, 3)
		c.CreateVM("vm", "host-3")
		c.StartWave(coretest.NewHookPolicy(1), "host-0")
		if c.WaitForPhase(coretest.HostSafe); isAborted {
			c.ControlWave(coretest.WaveAbort)
		}
		c.Hosts[0].Reboot(0)
		c.Sleep(2 * time.Second)
		c.Hosts[0].PowerOff()
		c.Sleep(time.Second)
		c.AddHostOnMachine(c.World.AddHost("renamed", 32*coretest.VMMemoryBytes, 8), c.Hosts[0].Origin)
		require.True(t, c.GetHost("renamed").IsCordoned)
		coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"renamed"}}, codes.FailedPrecondition, "`wave acknowledge host-0`")
		coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest("store-1"), codes.FailedPrecondition, "needs store node store-1")
		c.AcknowledgePatch("host-0")
		c.UncordonHosts("renamed")
	}
}

func TestStoreConfirmationAllowsTheRemovalOfItsHostAfterAFailover(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 4, 3)
	c.CreateVM("vm", "host-3")
	c.WaitForDrain(c.DrainHosts(1, "host-0"))
	c.Hosts[0].PowerOff()
	c.SwitchStores(c.Stores[:1], nil)
	c.Sleep(time.Second)
	c.RestartController(0)
	c.ConfirmDown(c.Hosts[0])
	coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).RemoveHost), &apiv1.RemoveHostRequest{Name: "host-0"}, codes.FailedPrecondition, "`store confirm-down`")
	coretest.MustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: "store-0"})
	c.RemoveHost("host-0")
}

// crashDuringPatch reboots host-0 before the acknowledgement of its patch, and then powers it off.
func crashDuringPatch(c *coretest.Cluster) {
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	c.WaitForPhase(coretest.HostSafe)
	c.Hosts[0].Reboot(0)
	c.Sleep(2 * time.Second)
	c.Hosts[0].PowerOff()
	c.Sleep(time.Second)
}

// requireWaitForPatch expects the host name and store-0 to count as down until the acknowledgement of host-0.
func requireWaitForPatch(c *coretest.Cluster, name string) {
	require.True(c.T, c.GetHost(name).IsCordoned)
	coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{name}}, codes.FailedPrecondition, "`wave acknowledge host-0`")
	coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest("store-1"), codes.FailedPrecondition, "needs store node store-1")
	c.AcknowledgePatch("host-0")
	c.UncordonHosts(name)
}

func TestAcknowledgementOfTheFormerNameEndsTheWait(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 4, 3)
	c.CreateVM("vm", "host-3")
	crashDuringPatch(c)
	c.AddHostOnMachine(c.World.AddHost("renamed", 32*coretest.VMMemoryBytes, 8), c.Hosts[0].Origin)
	c.AcknowledgePatch("host-0")
	c.RestartController(0)
	c.UncordonHosts("renamed")
}

func TestReusedNameAwaitsTheAcknowledgement(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		c := coretest.NewSharedCluster(t, 1, 5, 3)
		c.CreateVM("vm", "host-3")
		reused := c.Hosts[4]
		reused.PowerOff()
		c.Sleep(time.Second)
		if c.ConfirmDown(reused); isRemoved {
			c.RemoveHost(reused.Name)
		}
		crashDuringPatch(c)
		reused.Origin = c.Hosts[0].Origin
		reused.Start()
		c.Sleep(2 * time.Second)
		requireWaitForPatch(c, reused.Name)

		// A return on the same machine starts no new wait.
		reused.PowerOff()
		c.Sleep(time.Second)
		c.ConfirmDown(reused)
		reused.Start()
		c.Sleep(2 * time.Second)
		require.False(t, c.GetHost(reused.Name).IsCordoned)
	}
}

// removeHostDuringPatch returns a cluster in which store-0 has returned after removeHost, while the patch of host-0 is not acknowledged.
func removeHostDuringPatch(t *testing.T, removeHost func(*coretest.Cluster)) *coretest.Cluster {
	c := coretest.NewSharedCluster(t, 1, 4, 3)
	c.CreateVM("vm", "host-3")
	crashDuringPatch(c)
	c.SwitchStores(c.Stores[:1], nil)
	c.ControlWave(coretest.WaveAbort)
	c.Sleep(time.Second)
	c.ConfirmDown(c.Hosts[0])
	removeHost(c)
	c.RestartController(0)
	c.SwitchStores(nil, c.Stores[:1])
	c.WaitForRedundancy()
	return c
}

func TestHostIsNotRemovedBeforeItsPatchIsAcknowledged(t *testing.T) {
	c := removeHostDuringPatch(t, func(c *coretest.Cluster) {
		coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).RemoveHost), &apiv1.RemoveHostRequest{Name: "host-0"}, codes.FailedPrecondition, "`wave acknowledge host-0`")
	})
	c.DrainHosts(1, "host-1")
	c.Sleep(time.Minute)
	require.Contains(t, c.GetHost("host-1").UnsafeReason, "needs store node store-1")
	c.AcknowledgePatch("host-0")
	c.UncordonHosts("host-0")
	c.RemoveHost("host-0")
	c.WaitUntil("host-1 is safe", func() bool { return c.GetHost("host-1").IsSafeToReboot })
}

func TestPatchedMachineGetsNoVMUnderTheNameOfADeadHostOfAWave(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 5, 3)
	dead := c.Hosts[4]
	policy := coretest.NewHookPolicy(2)
	policy.FirstStageHostCount = 2
	c.StartWave(policy, "host-0", dead.Name)
	c.WaitUntil("both hosts are safe", func() bool { return len(c.ListWaveHosts(coretest.HostSafe)) == 2 })
	c.Hosts[0].PowerOff()
	dead.PowerOff()
	c.Sleep(2 * time.Second)
	c.ConfirmDown(dead)
	dead.Origin = c.Hosts[0].Origin
	dead.Start()
	c.Sleep(time.Second)
	c.AcknowledgePatch(dead.Name)
	c.WaitForPhase(coretest.HostDone)
	coretest.RequireRefusal(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: coretest.NewSpec("vm"), Host: dead.Name}, codes.FailedPrecondition, "cordoned")
	c.AcknowledgePatch("host-0")
	c.CreateVM("vm", dead.Name)
}

func TestHostThatWasRemovedDuringItsPatchKeepsItsPermit(t *testing.T) {
	// Release e5a5bb6 accepted this removal.
	c := removeHostDuringPatch(t, func(c *coretest.Cluster) {
		downgradeToFormat3(c)
		c.Etcd = c.EditRecords(func(value record.Record) {
			if h, isHost := value.(*record.Host); isHost && h.Name == "host-0" {
				h.IsRemoved = true
			}
		})
	})
	c.Sleep(time.Second)
	restartLeader(c)
	renamed := c.World.AddHost("renamed", 32*coretest.VMMemoryBytes, 8)
	c.AddHostOnMachine(renamed, c.Hosts[0].Origin)
	requireWaitForPatch(c, renamed.Name)

	renamed.PowerOff()
	c.RestartController(0)
	c.AddHostOnMachine(c.World.AddHost("third", 32*coretest.VMMemoryBytes, 8), c.Hosts[0].Origin)
	require.False(t, c.GetHost("third").IsCordoned)
}

// A reinstallation changes the machine's id, and here also the names of its nodes.
func TestReinstalledMachineAwaitsThePatchThatMayStillRebootIt(t *testing.T) {
	for name, endWait := range map[string]func(c *coretest.Cluster, reinstalled *simhost.Host){
		"reboot": func(_ *coretest.Cluster, reinstalled *simhost.Host) { reinstalled.Reboot(time.Second) },
		"approval": func(c *coretest.Cluster, reinstalled *simhost.Host) {
			c.ApproveHosts(reinstalled.Name)
			coretest.MustCall(c, (*core.Core).AddStore, &apiv1.AddStoreRequest{Name: "new-store"})
		},
		"return of the patched host": func(c *coretest.Cluster, _ *simhost.Host) { c.Hosts[0].Start() },
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewSharedCluster(t, 1, 4, 3)
			claimID := c.StartHook()
			c.Hosts[0].PowerOff()
			c.Stores[0].Kill()
			c.Sleep(time.Second)
			reinstalled, store := c.World.AddHost("new-host", 32*coretest.VMMemoryBytes, 8), c.World.AddStore("new-store", "")
			store.Origin, c.Stores = &nodepb.Origin{MachineId: "new-id"}, append(c.Stores, store)
			c.AddHostOnMachine(reinstalled, store.Origin)
			c.CreateDisks(1)
			c.EndHook(claimID, "")
			drainID := c.DrainHosts(1, "host-1")
			for range 2 {
				c.Sleep(5 * time.Second)
				require.Contains(t, c.GetHost("new-host").MaintenanceReason, "`host approve new-host`")
				coretest.RequireRefusal(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: coretest.NewSpec("vm"), Host: "new-host"}, codes.FailedPrecondition, "cordoned")
				require.Contains(t, c.GetHost("host-1").UnsafeReason, "needs store node store-1")
				c.RestartController(0)
			}
			c.Sleep(time.Second)
			endWait(c, reinstalled)
			require.EqualValues(t, 1, c.WaitForDrain(drainID).EmptiedHostCount)
			c.CreateVM("vm", "new-host")
		})
	}
}

func TestNewHostAwaitsNeitherADrainNorALaterPatch(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 3, 0)
	c.WaitForDrain(c.DrainHosts(1, "host-1"))
	c.AddHostOnMachine(c.World.AddHost("first", 32*coretest.VMMemoryBytes, 8), &nodepb.Origin{MachineId: "first"})
	require.False(t, c.GetHost("first").IsCordoned)

	claimID := c.StartHook()
	c.AddHostOnMachine(c.World.AddHost("second", 32*coretest.VMMemoryBytes, 8), &nodepb.Origin{MachineId: "second"})
	c.StartWave(coretest.NewHookPolicy(1), "host-2")
	c.WaitUntil("host-2 is safe", func() bool { return c.GetHost("host-2").IsSafeToReboot })
	require.True(t, c.GetHost("second").IsCordoned)
	c.EndHook(claimID, "")
	c.Hosts[0].Reboot(time.Second)
	c.Sleep(2 * time.Second)
	require.False(t, c.GetHost("second").IsCordoned)
}

func TestRenamedHostAwaitsTheDrainOfItsFormerNameUntilThatIsConfirmedDown(t *testing.T) {
	for _, isConfirmedDown := range []bool{false, true} {
		c := coretest.NewSharedCluster(t, 1, 4, 3)
		c.CreateVM("vm", "host-3")
		// Its kernel is older than the drain.
		renamed := c.World.AddHost("renamed", 32*coretest.VMMemoryBytes, 8)
		c.Sleep(time.Second)
		c.WaitForDrain(c.DrainHosts(1, "host-0"))
		c.Hosts[0].Kill()
		if c.Sleep(time.Second); isConfirmedDown {
			c.ConfirmDown(c.Hosts[0])
		}
		c.AddHostOnMachine(renamed, c.Hosts[0].Origin)
		c.DrainHosts(1, "host-1")
		c.Sleep(time.Second)
		require.Equal(t, !isConfirmedDown, c.GetHost("renamed").IsCordoned)
		require.Equal(t, isConfirmedDown, c.GetHost("host-1").IsSafeToReboot)
	}
}
