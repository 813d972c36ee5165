package core_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/testing/knownissue"
)

// requireRebootGuard requires that host-0 is out of service for its reboot, also under the next leader.
func (c *cluster) requireRebootGuard() {
	c.t.Helper()
	for range 2 {
		c.sleep(time.Second)
		require.True(c.t, c.getHost("host-0").IsCordoned)
		requireRefusal(c, asQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"host-0"}}, codes.FailedPrecondition, "may be about to reboot")
		c.restartController(0)
	}
	c.sleep(time.Second)
}

func TestHostWithAnOpenHookGetsNoVMAfterARestore(t *testing.T) {
	runWithBothRestores(t, 2, 3, func(t *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		c.createVM("vm", "host-0")
		backup := takeBackup()
		claimID := c.startHook()
		c.restoreEtcd(backup)
		c.waitForAgreement()
		require.Equal(t, "host-1", c.createVM("new", "").Host)
		c.requireRebootGuard()

		c.startWave(newHookPolicy(1), "host-0")
		c.sleep(5 * time.Second)
		require.Empty(t, c.claimHosts(7), "a second hook must wait for the reboot of the first")
		c.controlWave(waveAbort)
		c.endHook(claimID, "")
		c.hosts[0].Reboot(0)
		c.sleep(time.Second)
		c.uncordonHosts("host-0")
		c.migrateVM("vm", "host-0")
	})
}

func TestHostThatCrashedDuringItsHookIsCordonedAfterARestore(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	backup := c.takeMarkedBackup()
	c.startHook()
	c.hosts[0].Reboot(0)
	c.sleep(time.Second)
	c.restoreEtcd(backup)
	c.requireRebootGuard()
}

func TestQueuedHostOfARestoredWaveIsCordonedIfItWasReleasedSince(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.hosts[0].Kill()
	c.sleep(time.Second)
	c.startWave(newHookPolicy(1), "host-0", "host-1")
	backup := c.takeMarkedBackup()
	require.Equal(t, apiv1.WaveHostPhase_WAVE_HOST_PHASE_QUEUED, c.listWaveHosts()[0].Phase)
	c.hosts[0].Start()
	mustCall(c, asQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"host-1"}, Force: true})
	c.waitUntil("host-0 is safe", func() bool { return c.getHost("host-0").IsSafeToReboot })
	c.restoreEtcd(backup)
	c.requireRebootGuard()
	c.controlWave(apiv1.WaveAction_WAVE_ACTION_RESUME)
	require.EqualValues(t, 2, c.rebootClaimedHosts(time.Second, nil).DoneCount)
	require.False(t, c.getHost("host-0").IsCordoned)
}

func TestEndedReleaseCordonsNoHostAfterARestore(t *testing.T) {
	forceUncordon := func(c *cluster) {
		mustCall(c, asQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"host-0"}, Force: true})
	}
	for name, endRelease := range map[string]func(c *cluster, claimID uint64){
		"reboot":   func(c *cluster, claimID uint64) { c.endHook(claimID, ""); c.hosts[0].Reboot(time.Second) },
		"uncordon": func(c *cluster, _ uint64) { forceUncordon(c) },
		"uncordon while disconnected": func(c *cluster, _ uint64) {
			c.hosts[0].Kill()
			forceUncordon(c)
			c.restartController(0)
			c.hosts[0].Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 2, 3)
			backup := c.takeMarkedBackup()
			endRelease(c, c.startHook())
			c.sleep(5 * time.Second)
			c.restoreEtcd(backup)
			c.sleep(time.Second)
			c.createVM("vm", "host-0")
		})
	}
}

func TestWaveReleasesAHostOnlyAfterItHasStoredTheMark(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.sleep(time.Second)
	c.term.receivers[c.term.sessions["host-0"]] = func(proto.Message) {}
	c.startWave(newHookPolicy(1), "host-0")
	c.sleep(2 * time.Second)
	require.Empty(t, c.claimHosts(7))
	c.restartController(0)
	c.waitForPhase(hostSafe)
}

func TestRestoreCordonsOnlyTheReleasedMachineOfAQuorum(t *testing.T) {
	c := newSharedCluster(t, 1, 4, 3)
	c.createVM("vm", "host-3")
	backup := c.takeMarkedBackup()
	names := []string{"host-0", "host-1", "host-2"}
	policy := newHookPolicy(3)
	policy.FirstStageHostCount = 3
	c.startWave(policy, names...)
	c.sleep(2 * time.Second)
	require.Len(t, c.listWaveHosts(hostDraining), 2)
	safeNames := c.listSafeHosts()
	require.Len(t, safeNames, 1)
	c.restoreEtcd(backup)
	c.sleep(5 * time.Second)
	for _, name := range names {
		require.Equal(t, name == safeNames[0], c.getHost(name).IsCordoned, name)
	}
}

func TestRebootAfterARestoreDoesNotEndAnOpenHook(t *testing.T) {
	runWithBothRestores(t, 2, 3, func(t *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		backup := takeBackup()
		claimID := c.startHook()
		c.sleep(time.Second)
		c.restoreEtcd(backup)
		c.sleep(time.Second)
		c.hosts[0].Reboot(0)
		c.requireRebootGuard()
		c.startWave(newHookPolicy(1), "host-0")
		c.sleep(5 * time.Second)
		require.Empty(t, c.claimHosts(7), "the first hook is open")
		c.endHook(claimID, "")
		c.sleep(time.Second)
		require.Empty(t, c.claimHosts(8), "the first hook may have ordered a reboot")
		c.hosts[0].Reboot(time.Second)
		c.waitForPhase(hostSafe)
	})
}

func TestRestoreDoesNotReopenAnEndedHook(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	backup := c.takeMarkedBackup()
	c.endHook(c.startHook(), "")
	c.sleep(time.Second)
	c.restoreEtcd(backup)
	c.requireRebootGuard()
	c.hosts[0].Reboot(0)
	c.sleep(time.Second)
	c.uncordonHosts("host-0")
}

// claimAfterRestoredAbort restores a backup in which host-0 is not yet safe, aborts that wave,
// and returns the claims of a new one. beforeRestore runs after the first claim of host-0.
func (c *cluster) claimAfterRestoredAbort(beforeRestore func(claimID uint64)) []string {
	c.hosts[0].Kill()
	c.sleep(time.Second)
	c.startWave(newHookPolicy(1), "host-0")
	backup := c.takeMarkedBackup()
	c.hosts[0].Start()
	c.waitForPhase(hostSafe)
	request := &apiv1.ClaimWaveHostsRequest{MaxCount: 1, Runner: "runner"}
	require.Len(c.t, mustCall(c, asQuery((*core.Core).ClaimWaveHosts), request).Names, 1)
	beforeRestore(request.RequestId)
	c.sleep(time.Second)
	c.restoreEtcd(backup)
	c.sleep(time.Second)
	c.controlWave(waveAbort)
	c.sleep(time.Second)
	c.startWave(newHookPolicy(1), "host-0")
	c.sleep(5 * time.Second)
	return c.claimHosts(7)
}

func TestAbortOfARestoredWaveDoesNotEndAnOpenHook(t *testing.T) {
	require.Empty(t, newCluster(t, 1, 2, 3).claimAfterRestoredAbort(func(uint64) {}))
}

func TestRestoreKeepsTheGuardsThatNoMarkReports(t *testing.T) {
	for name, isGuardLost := range map[string]func(c *cluster) bool{
		"second machine of a quorum while an agent is down": func(c *cluster) bool {
			backup := c.takeMarkedBackup()
			c.startHook()
			c.hosts[0].Kill()
			c.restoreEtcd(backup)
			c.sleep(5 * time.Second)
			c.drainHosts(1, "host-1")
			c.sleep(time.Minute)
			return c.getHost("host-1").IsSafeToReboot
		},
		"second hook before the reboot of an ended one": func(c *cluster) bool {
			return len(c.claimAfterRestoredAbort(func(claimID uint64) { c.endHook(claimID, "") })) > 0
		},
		"reboot before the acknowledgement of an unclaimed host": func(c *cluster) bool {
			backup := c.takeMarkedBackup()
			c.startWave(newHookPolicy(1), "host-0")
			c.waitForPhase(hostSafe)
			c.restoreEtcd(backup)
			c.sleep(5 * time.Second)
			c.hosts[0].Reboot(0)
			c.sleep(time.Second)
			c.startWave(newHookPolicy(1), "host-1")
			c.sleep(5 * time.Second)
			return c.getHost("host-1").IsSafeToReboot
		},
		"second leader after a backup between release and claim": func(c *cluster) bool {
			c.startWave(newHookPolicy(1), "host-0")
			c.waitForPhase(hostSafe)
			backup := c.takeMarkedBackup()
			require.Len(c.t, c.claimHosts(7), 1)
			c.sleep(time.Second)
			c.restoreEtcd(backup)
			c.requireRebootGuard()
			c.controlWave(waveAbort)
			c.sleep(time.Second)
			c.startWave(newHookPolicy(1), "host-0")
			c.sleep(5 * time.Second)
			return len(c.claimHosts(8)) > 0
		},
		"new host name during the hook": func(c *cluster) bool {
			backup := c.takeMarkedBackup()
			c.startHook()
			c.hosts[0].PowerOff()
			c.sleep(time.Second)
			c.addHostOnMachine(c.world.AddHost("renamed", 32*vmMemoryBytes, 8), c.hosts[0].Origin)
			c.restoreEtcd(backup)
			c.sleep(5 * time.Second)
			return !c.getHost("renamed").IsCordoned
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSharedCluster(t, 1, 4, 3)
			c.createVM("vm", "host-3")
			var violation error
			if isGuardLost(c) {
				violation = errors.New("the machine of host-0 counts as unreleased while its reboot may still come")
			}
			knownissue.ExpectFailure(t, "restore-forgets-unmarked-release", violation)
		})
	}
}

func TestRestoreKeepsTheCordonOfAReleaseWithoutAMark(t *testing.T) {
	for name, releaseHost := range map[string]func(c *cluster){
		"drain": func(c *cluster) {
			c.drainHosts(1, "host-0")
			c.waitUntil("host-0 is safe", func() bool { return c.getHost("host-0").IsSafeToReboot })
		},
		"hook of a wave without reboots": func(c *cluster) {
			policy := newHookPolicy(1)
			policy.SkipsReboot = true
			c.startWave(policy, "host-0")
			c.waitForPhase(hostSafe)
			require.Len(c.t, c.claimHosts(7), 1)
			c.sleep(time.Second)
		},
		"crash during the hook": func(c *cluster) {
			c.startHook()
			c.hosts[0].Reboot(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 2, 3)
			backup := c.takeMarkedBackup()
			releaseHost(c)
			c.restoreEtcd(backup)
			c.sleep(5 * time.Second)
			var violation error
			if !c.getHost("host-0").IsCordoned {
				violation = errors.New("host-0 is in service while its reboot may still come")
			}
			knownissue.ExpectFailure(t, "restore-forgets-unmarked-release", violation)
		})
	}
}
