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
		c.startHook()
		c.restoreEtcd(backup)
		c.waitForAgreement()
		require.Equal(t, "host-1", c.createVM("new", "").Host)
		c.requireRebootGuard()

		c.startWave(newHookPolicy(1), "host-0")
		c.sleep(5 * time.Second)
		require.Empty(t, c.claimHosts(7), "a second hook must wait for the reboot of the first")
		c.controlWave(waveAbort)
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

func TestRestoreKeepsTheCordonOfAReleaseWithoutAMark(t *testing.T) {
	for name, releaseHost := range map[string]func(c *cluster){
		"drain": func(c *cluster) {
			c.drainHosts(1, "host-0")
			c.waitUntil("host-0 is safe", func() bool { return c.getHost("host-0").IsSafeToReboot })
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
