package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
)

// A leader serves restored records only once an operator has confirmed that no patch runs. The permits that they or the agents have stay open even so.

// requireRebootGuard requires that host-0 is out of service for its reboot, also under the next leader.
func requireRebootGuard(c *coretest.Cluster) {
	c.T.Helper()
	for range 2 {
		c.Sleep(time.Second)
		require.True(c.T, c.GetHost("host-0").IsCordoned)
		coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"host-0"}}, codes.FailedPrecondition, "may be about to reboot")
		c.RestartController(0)
	}
	c.Sleep(time.Second)
}

func TestRestoreKeepsAnOpenHook(t *testing.T) {
	coretest.RunWithBothRestores(t, 2, 3, func(t *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		c.CreateVM("vm", "host-0")
		claimID := c.StartHook()
		c.Sleep(time.Second)
		c.RestoreEtcd(takeBackup())
		c.WaitForAgreement()
		require.Equal(t, "host-1", c.CreateVM("new", "").Host)
		c.Hosts[0].Reboot(0)
		requireRebootGuard(c)

		c.StartWave(coretest.NewHookPolicy(1), "host-0")
		c.Sleep(5 * time.Second)
		require.Empty(t, c.ClaimHosts(7), "the first hook is open")
		c.EndHook(claimID, "")
		c.Sleep(time.Second)
		require.Empty(t, c.ClaimHosts(8), "the first hook may have ordered a reboot")
		c.Hosts[0].Reboot(time.Second)
		c.WaitForPhase(coretest.HostSafe)
	})
}

func TestRestoreKeepsTheRebootOfAnEndedHook(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.EndHook(c.StartHook(), "")
	c.Sleep(time.Second)
	c.RestoreEtcd(c.TakeMarkedBackup())
	requireRebootGuard(c)
	c.Hosts[0].Reboot(0)
	c.Sleep(time.Second)
	c.UncordonHosts("host-0")
	c.CreateVM("vm", "host-0")
}

func TestRestoreKeepsOnlyThePermittedMachineOfAQuorumOutOfService(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 4, 3)
	c.CreateVM("vm", "host-3")
	names := []string{"host-0", "host-1", "host-2"}
	policy := coretest.NewHookPolicy(3)
	policy.FirstStageHostCount = 3
	c.StartWave(policy, names...)
	c.Sleep(2 * time.Second)
	safeNames := c.ListSafeHosts()
	require.Equal(t, []string{"host-0"}, safeNames)
	c.Hosts[0].Kill()
	c.RestoreEtcd(c.TakeMarkedBackup())
	c.Sleep(5 * time.Second)
	for _, name := range names {
		require.Equal(t, name == "host-0", c.GetHost(name).IsCordoned, name)
	}
	c.DrainHosts(1, "host-1")
	c.Sleep(time.Minute)
	require.Empty(t, c.ListSafeHosts())
}

func TestRestoreAdoptsTheHookThatItsRecordsLack(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 4, 3)
	c.CreateVM("vm", "host-0")
	backup := c.TakeMarkedBackup()
	claimID := c.StartHook()
	c.Sleep(time.Second)
	c.RestoreEtcd(backup)
	requireRebootGuard(c)
	c.DrainHosts(1, "host-1")
	c.Sleep(10 * time.Second)
	require.NotContains(t, c.ListSafeHosts(), "host-1", "store-0 counts as down")
	c.EndHook(claimID, "")
	requireRebootGuard(c)
	c.Hosts[0].Reboot(0)
	c.Sleep(time.Second)
	c.UncordonHosts("host-0")
	c.CreateVM("new", "host-0")
}

func TestRestoreKeepsEveryHostThatWasSafeCordoned(t *testing.T) {
	for name, release := range map[string]func(c *coretest.Cluster){
		"cordon": func(c *coretest.Cluster) { c.CordonHosts("host-0") },
		"drain":  func(c *coretest.Cluster) { c.DrainHosts(1, "host-0") },
		"wave":   func(c *coretest.Cluster) { c.StartWave(coretest.NewHookPolicy(1), "host-0") },
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 2, 3)
			backup := c.TakeMarkedBackup()
			release(c)
			c.WaitUntil("host-0 is safe", func() bool { return c.GetHost("host-0").IsSafeToReboot })
			c.RestoreEtcd(backup)
			c.Sleep(time.Second)
			require.True(t, c.GetHost("host-0").IsCordoned)

			coretest.MustCall(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"host-0"}, Force: true})
			c.Sleep(time.Second)
			c.RestoreEtcd(backup)
			c.Sleep(time.Second)
			require.False(t, c.GetHost("host-0").IsCordoned, "the uncordon has cleared the agent's mark")
		})
	}
}

func TestPermitOfAStoreNodeWithoutAHostIsShownAfterARestore(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 1, 3)
	c.Stores[2].Origin = &nodepb.Origin{MachineId: "store-machine"}
	c.DisconnectStore(c.Stores[2])
	c.Sleep(time.Second)
	c.CreateVM("vm", "host-0")
	c.StartWave(coretest.NewHookPolicy(1), "store-2")
	c.WaitForPhase(coretest.HostSafe)
	c.Sleep(time.Second)
	c.RestoreEtcd(c.TakeMarkedBackup())
	c.Sleep(10 * time.Second)
	const remedy = "`host uncordon store-2 --force`"
	require.Contains(t, c.GetStore("store-2").Problem, remedy)
	coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest("store-1"), codes.FailedPrecondition, remedy)
	coretest.MustCall(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"store-2"}, Force: true})
	coretest.MustCall(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest("store-1"))
}

func TestRestoreKeepsThePermitOfAMachineWithoutAnAgent(t *testing.T) {
	for _, restartsDuringHook := range []bool{false, true} {
		c := coretest.NewSharedCluster(t, 1, 2, 3)
		c.Stores[2].Origin = &nodepb.Origin{MachineId: "store-machine"}
		c.DisconnectStore(c.Stores[2])
		c.Sleep(time.Second)
		c.CreateVM("vm", "host-0")
		backup := c.TakeMarkedBackup()
		c.StartWave(coretest.NewHookPolicy(1), "store-2")
		c.WaitForPhase(coretest.HostSafe)
		c.DrainHosts(1, "host-1")
		c.Sleep(10 * time.Second)
		require.NotContains(t, c.ListSafeHosts(), "host-1", "store-2 counts as down")
		if restartsDuringHook {
			require.Len(t, c.ClaimHosts(7), 1)
			c.Term = nil
			c.Stores[2].Kill()
			c.Stores[2].Start()
		}

		c.RestoreEtcd(backup)
		c.Sleep(10 * time.Second)
		c.DrainHosts(1, "host-1")
		for range 2 {
			c.Sleep(10 * time.Second)
			require.False(t, c.GetHost("host-1").IsSafeToReboot, "the machines of store-1 and store-2 may both reboot")
			c.RestartController(0)
		}
		c.Sleep(time.Second)
		require.Contains(t, c.GetStore("store-2").Problem, "`host uncordon store-2 --force`")
		coretest.MustCall(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"store-2"}, Force: true})
		c.WaitUntil("host-1 is safe", func() bool { return c.GetHost("host-1").IsSafeToReboot })

		c.RestoreEtcd(backup)
		c.Sleep(10 * time.Second)
		require.NotContains(t, c.GetStore("store-2").Problem, "uncordon", "the uncordon has cleared the node's mark")
	}
}

// No record has the wave of such a permit, so the next leader knows only its claim.
func TestAdoptedHookOfAMachineWithoutAnAgentEndsAfterAFailover(t *testing.T) {
	for _, failure := range []string{"", "exit status 1"} {
		c := coretest.NewCluster(t, 1, 1, 3)
		c.Stores[2].Origin = &nodepb.Origin{MachineId: "store-machine"}
		c.DisconnectStore(c.Stores[2])
		c.Sleep(time.Second)
		backup := c.TakeMarkedBackup()
		c.StartWave(coretest.NewHookPolicy(1), "store-2")
		c.WaitForPhase(coretest.HostSafe)
		request := &apiv1.AcknowledgePatchRequest{Id: c.GetWave().Id, Names: []string{"store-2"}, ClaimId: 8, Failure: failure, MayHaveOrderedReboot: true}
		require.Len(t, c.ClaimHosts(7), 1)
		c.Sleep(time.Second)
		c.RestoreEtcd(backup)
		c.Sleep(10 * time.Second)
		c.RestartController(0)
		c.Sleep(10 * time.Second)

		acknowledge := coretest.AsQuery((*core.Core).AcknowledgePatch)
		coretest.RequireRefusal(c, acknowledge, request, codes.FailedPrecondition, "no longer, in the wave")
		request.RequestId, request.ClaimId = 0, 7
		coretest.MustCall(c, acknowledge, request)
		require.Contains(t, c.GetStore("store-2").Problem, "may reboot")
		c.Stores[2].Kill()
		c.Stores[2].Start()
		c.Sleep(10 * time.Second)
		c.UncordonHosts("store-2")
	}
}

func TestRestoreKeepsThePermitOfAControllersMachine(t *testing.T) {
	for _, isInBackup := range []bool{true, false} {
		c := coretest.NewSharedCluster(t, 1, 1, 3)
		linkControllers := func() {
			c.Term.Apply(func(running *core.Core) {
				for _, name := range []string{"other", "patched"} {
					running.Controllers.Register(name, name+":1", &nodepb.Origin{MachineId: name})
					running.Controllers.Connect(name, 1, feature.ListNames())
					running.Controllers.SetHealth(name, true)
				}
			})
			c.Sleep(time.Second)
		}
		backup := c.TakeMarkedBackup()
		if linkControllers(); isInBackup {
			backup = c.TakeMarkedBackup()
		}
		c.StartWave(coretest.NewHookPolicy(1), "patched")
		c.WaitForPhase(coretest.HostSafe)
		require.Len(t, c.ClaimHosts(7), 1)

		c.RestoreEtcd(backup)
		c.Sleep(5 * time.Second)
		linkControllers()
		c.StartWave(coretest.NewHookPolicy(1), "other")
		c.Sleep(10 * time.Second)
		require.Empty(t, c.ClaimHosts(8), "both controllers may reboot")
		coretest.MustCall(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"patched"}, Force: true})
		c.WaitUntil("the other controller is claimed", func() bool { return len(c.ClaimHosts(8)) == 1 })
	}
}

func TestRestoreKeepsThePermitOfAHostThatRebootsBeforeItReports(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	backup := c.TakeSnapshot()
	c.StartHook()
	c.Term = nil
	c.Hosts[0].Reboot(0)
	c.RestoreEtcd(backup)
	requireRebootGuard(c)
}

func TestHookOfAHostThatRebootedBeforeARestoreEnds(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	backup := c.TakeSnapshot()
	claimID := c.StartHook()
	c.Sleep(time.Second)
	c.Term = nil
	c.Hosts[0].Reboot(0)
	c.RestoreEtcd(backup)
	requireRebootGuard(c)
	c.EndHook(claimID, "")
	requireRebootGuard(c)
	c.Hosts[0].Reboot(0)
	c.Sleep(time.Second)
	c.UncordonHosts("host-0")

	c.Term = nil
	c.Hosts[0].Reboot(0)
	c.RestoreEtcd(backup)
	c.Sleep(10 * time.Second)
	require.False(t, c.GetHost("host-0").IsCordoned, "its patch has ended")
	require.False(t, c.GetHost("host-1").IsCordoned)
}

func TestAdoptedPermitCountsTheRebootThatFollowedItsHook(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	backup := c.TakeSnapshot()
	c.EndHook(c.StartHook(), "")
	c.Sleep(time.Second)
	c.Term = nil
	c.Hosts[0].Reboot(0)
	c.RestoreEtcd(backup)
	c.Sleep(10 * time.Second)
	require.True(t, c.GetHost("host-0").IsCordoned, "no wave has checked it")
	c.UncordonHosts("host-0")
	c.CreateVM("vm", "host-0")
}
