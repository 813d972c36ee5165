package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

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

func TestHostWithAnOpenHookGetsNoVMAfterARestore(t *testing.T) {
	coretest.RunWithBothRestores(t, 2, 3, func(t *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		c.CreateVM("vm", "host-0")
		backup := takeBackup()
		claimID := c.StartHook()
		c.RestoreEtcd(backup)
		c.WaitForAgreement()
		require.Equal(t, "host-1", c.CreateVM("new", "").Host)
		requireRebootGuard(c)

		c.StartWave(coretest.NewHookPolicy(1), "host-0")
		c.Sleep(5 * time.Second)
		require.Empty(t, c.ClaimHosts(7), "a second hook must wait for the reboot of the first")
		c.ControlWave(coretest.WaveAbort)
		c.EndHook(claimID, "")
		c.Hosts[0].Reboot(0)
		c.Sleep(time.Second)
		c.UncordonHosts("host-0")
		c.MigrateVM("vm", "host-0")
	})
}

func TestHostThatCrashedDuringItsHookIsCordonedAfterARestore(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	backup := c.TakeMarkedBackup()
	c.StartHook()
	c.Hosts[0].Reboot(0)
	c.Sleep(time.Second)
	c.RestoreEtcd(backup)
	requireRebootGuard(c)
}

func TestQueuedHostOfARestoredWaveIsCordonedIfItWasReleasedSince(t *testing.T) {
	c := coretest.NewCluster(t, 1, 3, 3)
	c.Hosts[0].Kill()
	c.Sleep(time.Second)
	c.StartWave(coretest.NewHookPolicy(1), "host-0", "host-1")
	backup := c.TakeMarkedBackup()
	require.Equal(t, apiv1.WaveHostPhase_WAVE_HOST_PHASE_QUEUED, c.ListWaveHosts()[0].Phase)
	c.Hosts[0].Start()
	coretest.MustCall(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"host-1"}, Force: true})
	c.WaitUntil("host-0 is safe", func() bool { return c.GetHost("host-0").IsSafeToReboot })
	c.RestoreEtcd(backup)
	requireRebootGuard(c)
	c.Hosts[0].Reboot(0)
	c.Sleep(time.Second)
	c.UncordonHosts("host-0")
	c.StartWave(coretest.NewHookPolicy(1), "host-0", "host-1")
	require.EqualValues(t, 2, c.RebootClaimedHosts(time.Second, nil).DoneCount)
	require.False(t, c.GetHost("host-0").IsCordoned)
}

func TestEndedReleaseCordonsNoHostAfterARestore(t *testing.T) {
	forceUncordon := func(c *coretest.Cluster) {
		coretest.MustCall(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"host-0"}, Force: true})
	}
	for name, endRelease := range map[string]func(c *coretest.Cluster, claimID uint64){
		"reboot":   func(c *coretest.Cluster, claimID uint64) { c.EndHook(claimID, ""); c.Hosts[0].Reboot(time.Second) },
		"uncordon": func(c *coretest.Cluster, _ uint64) { forceUncordon(c) },
		"uncordon while disconnected": func(c *coretest.Cluster, _ uint64) {
			c.Hosts[0].Kill()
			forceUncordon(c)
			c.RestartController(0)
			c.Hosts[0].Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 2, 3)
			backup := c.TakeMarkedBackup()
			endRelease(c, c.StartHook())
			c.Sleep(5 * time.Second)
			c.RestoreEtcd(backup)
			c.Sleep(time.Second)
			c.CreateVM("vm", "host-0")
		})
	}
}

func TestWaveReleasesAHostOnlyAfterItHasStoredTheMark(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.Sleep(time.Second)
	c.Term.Receivers[c.Term.Sessions["host-0"]] = func(proto.Message) {}
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	c.Sleep(2 * time.Second)
	require.Empty(t, c.ClaimHosts(7))
	c.RestartController(0)
	c.WaitForPhase(coretest.HostSafe)
}

func TestRestoreCordonsOnlyTheReleasedMachineOfAQuorum(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 4, 3)
	c.CreateVM("vm", "host-3")
	backup := c.TakeMarkedBackup()
	names := []string{"host-0", "host-1", "host-2"}
	policy := coretest.NewHookPolicy(3)
	policy.FirstStageHostCount = 3
	c.StartWave(policy, names...)
	c.Sleep(2 * time.Second)
	require.Len(t, c.ListWaveHosts(coretest.HostDraining), 2)
	safeNames := c.ListSafeHosts()
	require.Len(t, safeNames, 1)
	c.RestoreEtcd(backup)
	c.Sleep(5 * time.Second)
	for _, name := range names {
		require.Equal(t, name == safeNames[0], c.GetHost(name).IsCordoned, name)
	}
}

func TestRebootAfterARestoreDoesNotEndAnOpenHook(t *testing.T) {
	coretest.RunWithBothRestores(t, 2, 3, func(t *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		backup := takeBackup()
		claimID := c.StartHook()
		c.Sleep(time.Second)
		c.RestoreEtcd(backup)
		c.Sleep(time.Second)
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

func TestRestoreDoesNotReopenAnEndedHook(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	backup := c.TakeMarkedBackup()
	c.EndHook(c.StartHook(), "")
	c.Sleep(time.Second)
	c.RestoreEtcd(backup)
	requireRebootGuard(c)
	c.Hosts[0].Reboot(0)
	c.Sleep(time.Second)
	c.UncordonHosts("host-0")
}

// claimAfterRestoredAbort restores a backup in which host-0 is not yet safe, aborts that wave,
// and returns the claims of a new one. beforeRestore runs after the first claim of host-0.
func claimAfterRestoredAbort(c *coretest.Cluster, beforeRestore func(claimID uint64)) []string {
	c.Hosts[0].Kill()
	c.Sleep(time.Second)
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	backup := c.TakeMarkedBackup()
	c.Hosts[0].Start()
	c.WaitForPhase(coretest.HostSafe)
	request := &apiv1.ClaimWaveHostsRequest{MaxCount: 1, Runner: "runner"}
	require.Len(c.T, coretest.MustCall(c, coretest.AsQuery((*core.Core).ClaimWaveHosts), request).Names, 1)
	beforeRestore(request.RequestId)
	c.Sleep(time.Second)
	c.RestoreEtcd(backup)
	c.Sleep(time.Second)
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	c.Sleep(5 * time.Second)
	return c.ClaimHosts(7)
}

func TestAbortOfARestoredWaveDoesNotEndAnOpenHook(t *testing.T) {
	require.Empty(t, claimAfterRestoredAbort(coretest.NewCluster(t, 1, 2, 3), func(uint64) {}))
}
