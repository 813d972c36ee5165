package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
)

const (
	waveAbort = apiv1.WaveAction_WAVE_ACTION_ABORT
	waveRetry = apiv1.WaveAction_WAVE_ACTION_RETRY
)

// replaceRecords restarts the controller on the records of a backup.
func (c *cluster) replaceRecords(backup []record.Record) {
	clear(c.etcd)
	for _, value := range backup {
		record.MarkRestored(value)
		change := record.Encode(value)
		c.etcd[change.Key] = change.Value
	}
	c.restartController(0)
}

// startHook starts a wave over host-0 and claims that host, as a hook runner does.
func (c *cluster) startHook() (claimID uint64) {
	c.t.Helper()
	policy := newHookPolicy(1)
	policy.PatchTimeoutNs = int64(time.Minute)
	c.startWave(policy, "host-0")
	c.waitForPhase(hostSafe)
	request := &apiv1.ClaimWaveHostsRequest{MaxCount: 1, Runner: "runner"}
	require.Equal(c.t, []string{"host-0"}, mustCall(c, asQuery((*core.Core).ClaimWaveHosts), request).Names)
	return request.RequestId
}

// endHook reports the end of the hook of host-0 as a runner with the default flags does.
func (c *cluster) endHook(claimID uint64, failure string) {
	c.t.Helper()
	mustCall(c, asQuery((*core.Core).AcknowledgePatch),
		&apiv1.AcknowledgePatchRequest{Names: []string{"host-0"}, ClaimId: claimID, Failure: failure, MayHaveOrderedReboot: true})
}

func (c *cluster) reportFailedPatch() {
	c.t.Helper()
	mustCall(c, asQuery((*core.Core).AcknowledgePatch), &apiv1.AcknowledgePatchRequest{Names: []string{"host-0"}, Failure: "no reboot is ordered"})
}

func (c *cluster) removeHost(name string) {
	c.t.Helper()
	mustCall(c, asQuery((*core.Core).RemoveHost), &apiv1.RemoveHostRequest{Name: name})
}

func TestOnlyABootThatBeginsAfterTheHookCounts(t *testing.T) {
	for name, test := range map[string]struct {
		beforeEnd, afterEnd func(c *cluster)
		isDone              bool
	}{
		"the reboot follows the hook": {
			func(*cluster) {}, func(c *cluster) { c.hosts[0].Reboot(time.Second) }, true},
		"the host is down when the hook ends": {
			func(c *cluster) { c.hosts[0].PowerOff() }, func(c *cluster) { c.hosts[0].Start() }, true},
		"the agent has connected before the hook ends": {
			func(c *cluster) { c.hosts[0].Reboot(0) }, func(*cluster) {}, false},
		"only the kernel has started before the hook ends": {
			func(c *cluster) { c.hosts[0].PowerOff(); c.hosts[0].PowerOn() }, func(c *cluster) { c.hosts[0].Start() }, false},
		"the next leader learns of the boot": {
			func(c *cluster) { c.setReachable(c.hosts[0], false); c.hosts[0].Reboot(0) },
			func(c *cluster) { c.restartController(0); c.setReachable(c.hosts[0], true) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 2, 3)
			claimID := c.startHook()
			test.beforeEnd(c)
			c.sleep(time.Second)
			c.endHook(claimID, "")
			c.sleep(time.Second)
			test.afterEnd(c)
			if c.sleep(10 * time.Second); !test.isDone {
				require.Contains(t, c.listWaveHosts()[0].Reason, "rebooted before its hook ended")
				c.restartController(0)
				c.sleep(10 * time.Second)
				require.True(t, c.getHost("host-0").IsCordoned)
				c.hosts[0].Reboot(time.Second)
			}
			require.EqualValues(t, 1, c.waitForWave(waveFinished).DoneCount)
		})
	}
}

func TestAbandonedHookMayHaveOrderedAReboot(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.startHook()
	c.hosts[0].Reboot(0)
	c.sleep(15 * time.Second)
	c.acknowledgePatch("host-0")
	c.sleep(10 * time.Second)
	require.Contains(t, c.listWaveHosts()[0].Reason, "rebooted before its hook ended")
	c.acknowledgePatch("host-0")
	require.EqualValues(t, 1, c.waitForWave(waveFinished).DoneCount)
}

func TestNoSecondHookStartsWhileARebootMayCome(t *testing.T) {
	restarts := map[string]func(c *cluster, claimID uint64){
		"abort": func(c *cluster, claimID uint64) {
			c.endHook(claimID, "")
			c.controlWave(waveAbort)
			c.startWave(newHookPolicy(1), "host-0")
		},
		"timeout": func(c *cluster, claimID uint64) {
			c.endHook(claimID, "")
			c.waitForPhase(hostFailed)
			c.controlWave(waveRetry)
		},
		"failure": func(c *cluster, claimID uint64) {
			c.endHook(claimID, "exit status 255")
			c.controlWave(waveRetry)
		},
	}
	releases := map[string]func(*cluster){"reboot": func(c *cluster) { c.hosts[0].Reboot(0) }, "statement": (*cluster).reportFailedPatch}
	for restartName, restart := range restarts {
		for releaseName, release := range releases {
			t.Run(restartName+"/"+releaseName, func(t *testing.T) {
				c := newCluster(t, 1, 2, 3)
				restart(c, c.startHook())
				for range 2 {
					c.sleep(10 * time.Second)
					require.Empty(t, c.claimHosts(0))
					require.Contains(t, c.listWaveHosts()[0].Reason, "`wave acknowledge host-0 --failed")
					c.restartController(0)
				}
				release(c)
				c.waitForPhase(hostSafe)
				require.Equal(t, []string{"host-0"}, c.claimHosts(0))
			})
		}
	}
}

func TestOperatorCordonOfAFailedHostOutlastsItsWave(t *testing.T) {
	cordons := map[string]func(*cluster){
		"cordon": func(c *cluster) { c.cordonHosts("host-0") },
		"drain":  func(c *cluster) { c.waitForDrain(c.drainHosts(1, "host-0")) },
	}
	recoveries := map[string]func(*cluster){
		"retry": func(c *cluster) {
			c.controlWave(waveRetry)
			c.rebootClaimedHosts(time.Second, nil)
		},
		"acknowledge": func(c *cluster) { c.acknowledgePatch("host-0") },
	}
	for cordonName, cordon := range cordons {
		for recoveryName, recoverHost := range recoveries {
			t.Run(cordonName+"/"+recoveryName, func(t *testing.T) {
				c := newCluster(t, 1, 2, 3)
				c.endHook(c.startHook(), "exit status 1")
				cordon(c)
				c.hosts[0].Reboot(0)
				c.restartController(0)
				c.sleep(time.Second)
				recoverHost(c)
				c.waitForPhase(hostDone)
				require.True(t, c.getHost("host-0").IsCordoned)

				c.uncordonHosts("host-0")
				c.startWave(newQuickPolicy(1), "host-0")
				c.waitForWave(waveFinished)
				require.False(t, c.getHost("host-0").IsCordoned)
			})
		}
	}
}

func TestRemovedHostKeepsItsCordon(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.startHook()
	c.hosts[0].PowerOff()
	c.controlWave(waveAbort)
	c.confirmDown(c.hosts[0])
	requireRefusal(c, asQuery((*core.Core).RemoveHost), &apiv1.RemoveHostRequest{Name: "host-0"}, codes.FailedPrecondition, "its hook is running")
	c.sleep(15 * time.Second)
	c.acknowledgePatch("host-0")
	c.removeHost("host-0")
	for range 2 {
		require.Zero(t, c.term.core.GetClusterStatus().CordonedHostCount)
		c.restartController(0)
		c.sleep(time.Second)
	}
	c.hosts[0].Start()
	c.sleep(time.Second)
	require.True(t, c.getHost("host-0").IsCordoned)
	require.EqualValues(t, 1, c.term.core.GetClusterStatus().CordonedHostCount)
}

func TestRetryLeavesOutARemovedHost(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.startHook()
	c.hosts[0].PowerOff()
	c.sleep(15 * time.Second)
	c.reportFailedPatch()
	c.confirmDown(c.hosts[0])
	c.removeHost("host-0")
	c.controlWave(waveRetry)
	c.sleep(time.Second)
	require.Empty(t, c.claimHosts(0))
	require.EqualValues(t, 1, c.waitForWave(waveFinished).FailedCount)
}

func TestAcknowledgementReturnsNoSuspectToService(t *testing.T) {
	c := newFilledCluster(t, 2)
	c.startWave(newHookPolicy(1), "host-0", "host-1")
	c.waitForPhase(hostSafe)
	c.hosts[0].Reboot(0)
	c.acknowledgePatch("host-0")
	c.waitUntil("host-1 is safe", func() bool { return c.getHost("host-1").IsSafeToReboot })
	c.hosts[0].Reboot(0)
	c.waitForWave(waveHalted)
	requireRefusal(c, asQuery((*core.Core).AcknowledgePatch), &apiv1.AcknowledgePatchRequest{Names: []string{"host-0"}}, codes.FailedPrecondition, "is a suspect")
	c.sleep(10 * time.Second)
	require.True(t, c.getHost("host-0").IsCordoned)
}

func TestRepeatedClaimTakesNoFurtherHost(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	policy := newHookPolicy(2)
	policy.FirstStageHostCount = 2
	c.hosts[1].Kill()
	c.startWave(policy, "host-0", "host-1")
	c.waitForPhase(hostSafe)
	require.Equal(t, []string{"host-0"}, c.claimHosts(7))
	c.hosts[1].Start()
	c.waitForPhase(hostSafe)
	require.Equal(t, []string{"host-0"}, c.claimHosts(7))
	require.Equal(t, []string{"host-1"}, c.claimHosts(8))
}

func TestMachineThatReturnsUnderANewNameDuringItsHookIsCordoned(t *testing.T) {
	c := newSharedCluster(t, 1, 2, 0)
	c.startHook()
	c.hosts[0].PowerOff()
	successor := c.world.AddHost("host-2", 32*vmMemoryBytes, 8)
	successor.Origin, c.hosts = c.hosts[0].Origin, append(c.hosts, successor)
	c.sleep(time.Second)
	require.True(t, c.getHost("host-2").IsCordoned)
}

func TestClaimWhoseReplyIsLostBeforeAnAbortNamesItsRemedy(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.startWave(newHookPolicy(1), "host-0")
	c.waitForPhase(hostSafe)
	request := &apiv1.ClaimWaveHostsRequest{MaxCount: 1, Runner: "runner"}
	require.Len(t, mustCall(c, asQuery((*core.Core).ClaimWaveHosts), request).Names, 1)
	c.controlWave(waveAbort)
	require.Empty(t, mustCall(c, asQuery((*core.Core).ClaimWaveHosts), request).Names, "no hook may start after the abort")
	c.sleep(time.Minute)
	require.Contains(t, c.getHost("host-0").MaintenanceReason, "`wave acknowledge host-0`, with --failed")
	c.reportFailedPatch()
	c.startWave(newHookPolicy(1), "host-0")
	require.EqualValues(t, 1, c.rebootClaimedHosts(time.Second, nil).DoneCount)
}

func TestHostIsNotDoneWhileItsStoreNodeLacksItsMount(t *testing.T) {
	c := newSharedCluster(t, 1, 4, 3)
	store := c.stores[0]
	store.MountPoint = "/data"
	c.disconnectStore(store)
	c.sleep(time.Second)
	c.createVM("vm", "host-3")
	c.endHook(c.startHook(), "")
	image := store.CopyImage()
	store.Kill()
	store.Wipe()
	store.MountPoint = "/"
	store.Start()
	c.hosts[0].Reboot(0)
	c.sleep(storeDeadAfter / 2)
	require.Contains(t, c.listWaveHosts()[0].Reason, "/data is not mounted")
	store.Kill()
	store.Restore(image)
	store.MountPoint = "/data"
	store.Start()
	c.waitForPhase(hostDone)
}

func TestRebootDoesNotReplaceTheAcknowledgementOfAnEndedHost(t *testing.T) {
	abortWave := func(c *cluster) { c.controlWave(waveAbort) }
	waitForTimeout := func(c *cluster) { c.waitForPhase(hostFailed) }
	crashHost := func(c *cluster) { c.hosts[0].Reboot(0) }
	for name, steps := range map[string][]func(*cluster){
		"crash, abort": {crashHost, abortWave}, "crash, timeout": {crashHost, waitForTimeout},
		"abort, crash": {abortWave, crashHost}, "timeout, crash": {waitForTimeout, crashHost},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSharedCluster(t, 1, 4, 3)
			c.createVM("vm", "host-3")
			policy := newHookPolicy(1)
			policy.PatchTimeoutNs = int64(time.Minute)
			c.startWave(policy, "host-0")
			c.waitForPhase(hostSafe)
			for _, runStep := range steps {
				runStep(c)
				c.sleep(2 * time.Second)
			}
			c.restartController(0)
			requireRefusal(c, asQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"host-0"}}, codes.FailedPrecondition, "`wave acknowledge host-0`")
			drainID := c.drainHosts(1, "host-1")
			c.sleep(5 * time.Second)
			require.NotContains(t, c.listSafeHosts(), "host-1")
			c.acknowledgePatch("host-0")
			c.uncordonHosts("host-0")
			require.EqualValues(t, 1, c.waitForDrain(drainID).EmptiedHostCount)
		})
	}
}
