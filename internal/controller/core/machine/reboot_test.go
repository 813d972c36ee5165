package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"drainless/internal/controller/core/coretest"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

func TestOnlyABootThatBeginsAfterTheHookCounts(t *testing.T) {
	for name, test := range map[string]struct {
		beforeEnd, afterEnd func(c *coretest.Cluster)
		isDone              bool
	}{
		"the reboot follows the hook": {
			func(*coretest.Cluster) {}, func(c *coretest.Cluster) { c.Hosts[0].Reboot(time.Second) }, true},
		"the host is down when the hook ends": {
			func(c *coretest.Cluster) { c.Hosts[0].PowerOff() }, func(c *coretest.Cluster) { c.Hosts[0].Start() }, true},
		"the agent has connected before the hook ends": {
			func(c *coretest.Cluster) { c.Hosts[0].Reboot(0) }, func(*coretest.Cluster) {}, false},
		"only the kernel has started before the hook ends": {
			func(c *coretest.Cluster) { c.Hosts[0].PowerOff(); c.Hosts[0].PowerOn() }, func(c *coretest.Cluster) { c.Hosts[0].Start() }, false},
		"the next leader learns of the boot": {
			func(c *coretest.Cluster) { c.SetReachable(c.Hosts[0], false); c.Hosts[0].Reboot(0) },
			func(c *coretest.Cluster) { c.RestartController(0); c.SetReachable(c.Hosts[0], true) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 2, 3)
			claimID := c.StartHook()
			test.beforeEnd(c)
			c.Sleep(time.Second)
			c.EndHook(claimID, "")
			c.Sleep(time.Second)
			test.afterEnd(c)
			if c.Sleep(10 * time.Second); !test.isDone {
				require.Contains(t, c.ListWaveHosts()[0].Reason, "rebooted before its hook ended")
				c.RestartController(0)
				c.Sleep(10 * time.Second)
				require.True(t, c.GetHost("host-0").IsCordoned)
				c.Hosts[0].Reboot(time.Second)
			}
			require.EqualValues(t, 1, c.WaitForWave(coretest.WaveFinished).DoneCount)
		})
	}
}

func TestAbandonedHookMayHaveOrderedAReboot(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.StartHook()
	c.Hosts[0].Reboot(0)
	c.Sleep(15 * time.Second)
	c.AcknowledgePatch("host-0")
	c.Sleep(10 * time.Second)
	require.Contains(t, c.ListWaveHosts()[0].Reason, "rebooted before its hook ended")
	c.AcknowledgePatch("host-0")
	require.EqualValues(t, 1, c.WaitForWave(coretest.WaveFinished).DoneCount)
}

func TestNoSecondHookStartsWhileARebootMayCome(t *testing.T) {
	restarts := map[string]func(c *coretest.Cluster, claimID uint64){
		"abort": func(c *coretest.Cluster, claimID uint64) {
			c.EndHook(claimID, "")
			c.ControlWave(coretest.WaveAbort)
			c.StartWave(coretest.NewHookPolicy(1), "host-0")
		},
		"timeout": func(c *coretest.Cluster, claimID uint64) {
			c.EndHook(claimID, "")
			c.WaitForPhase(coretest.HostFailed)
			c.ControlWave(coretest.WaveRetry)
		},
		"failure": func(c *coretest.Cluster, claimID uint64) {
			c.EndHook(claimID, "exit status 255")
			c.ControlWave(coretest.WaveRetry)
		},
	}
	releases := map[string]func(*coretest.Cluster){"reboot": func(c *coretest.Cluster) { c.Hosts[0].Reboot(0) }, "statement": (*coretest.Cluster).ReportFailedPatch}
	for restartName, restart := range restarts {
		for releaseName, release := range releases {
			t.Run(restartName+"/"+releaseName, func(t *testing.T) {
				c := coretest.NewCluster(t, 1, 2, 3)
				restart(c, c.StartHook())
				for range 2 {
					c.Sleep(10 * time.Second)
					require.Empty(t, c.ClaimHosts(0))
					require.Contains(t, c.ListWaveHosts()[0].Reason, "`wave acknowledge host-0 --failed")
					c.RestartController(0)
				}
				release(c)
				c.WaitForPhase(coretest.HostSafe)
				require.Equal(t, []string{"host-0"}, c.ClaimHosts(0))
			})
		}
	}
}

func TestOperatorCordonOfAFailedHostOutlastsItsWave(t *testing.T) {
	cordons := map[string]func(*coretest.Cluster){
		"cordon": func(c *coretest.Cluster) { c.CordonHosts("host-0") },
		"drain":  func(c *coretest.Cluster) { c.WaitForDrain(c.DrainHosts(1, "host-0")) },
	}
	recoveries := map[string]func(*coretest.Cluster){
		"retry": func(c *coretest.Cluster) {
			c.ControlWave(coretest.WaveRetry)
			c.RebootClaimedHosts(time.Second, nil)
		},
		"acknowledge": func(c *coretest.Cluster) { c.AcknowledgePatch("host-0") },
	}
	for cordonName, cordon := range cordons {
		for recoveryName, recoverHost := range recoveries {
			t.Run(cordonName+"/"+recoveryName, func(t *testing.T) {
				c := coretest.NewCluster(t, 1, 2, 3)
				c.EndHook(c.StartHook(), "exit status 1")
				cordon(c)
				c.Hosts[0].Reboot(0)
				c.RestartController(0)
				c.Sleep(time.Second)
				recoverHost(c)
				c.WaitForPhase(coretest.HostDone)
				require.True(t, c.GetHost("host-0").IsCordoned)

				c.UncordonHosts("host-0")
				c.StartWave(coretest.NewQuickPolicy(1), "host-0")
				c.WaitForWave(coretest.WaveFinished)
				require.False(t, c.GetHost("host-0").IsCordoned)
			})
		}
	}
}

func TestRemovedHostKeepsItsCordon(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.StartHook()
	c.Hosts[0].PowerOff()
	c.ControlWave(coretest.WaveAbort)
	c.ConfirmDown(c.Hosts[0])
	coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).RemoveHost), &apiv1.RemoveHostRequest{Name: "host-0"}, codes.FailedPrecondition, "its hook is running")
	c.Sleep(15 * time.Second)
	c.AcknowledgePatch("host-0")
	c.RemoveHost("host-0")
	for range 2 {
		require.Zero(t, c.Term.Core.GetClusterStatus().CordonedHostCount)
		c.RestartController(0)
		c.Sleep(time.Second)
	}
	c.Hosts[0].Start()
	c.Sleep(time.Second)
	require.True(t, c.GetHost("host-0").IsCordoned)
	require.EqualValues(t, 1, c.Term.Core.GetClusterStatus().CordonedHostCount)
}

func TestRetryLeavesOutARemovedHost(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.StartHook()
	c.Hosts[0].PowerOff()
	c.Sleep(15 * time.Second)
	c.ReportFailedPatch()
	c.ConfirmDown(c.Hosts[0])
	c.RemoveHost("host-0")
	c.ControlWave(coretest.WaveRetry)
	c.Sleep(time.Second)
	require.Empty(t, c.ClaimHosts(0))
	require.EqualValues(t, 1, c.WaitForWave(coretest.WaveFinished).FailedCount)
}

func TestAcknowledgementReturnsNoSuspectToService(t *testing.T) {
	c := coretest.NewFilledCluster(t, 2)
	c.StartWave(coretest.NewHookPolicy(1), "host-0", "host-1")
	c.WaitForPhase(coretest.HostSafe)
	c.Hosts[0].Reboot(0)
	c.AcknowledgePatch("host-0")
	c.WaitUntil("host-1 is safe", func() bool { return c.GetHost("host-1").IsSafeToReboot })
	c.Hosts[0].Reboot(0)
	c.WaitForWave(coretest.WaveHalted)
	coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).AcknowledgePatch), &apiv1.AcknowledgePatchRequest{Names: []string{"host-0"}}, codes.FailedPrecondition, "is a suspect")
	c.Sleep(10 * time.Second)
	require.True(t, c.GetHost("host-0").IsCordoned)
}

func TestRepeatedClaimTakesNoFurtherHost(t *testing.T) {
	c := coretest.NewCluster(t, 1, 3, 3)
	policy := coretest.NewHookPolicy(2)
	policy.FirstStageHostCount = 2
	c.Hosts[1].Kill()
	c.StartWave(policy, "host-0", "host-1")
	c.WaitForPhase(coretest.HostSafe)
	require.Equal(t, []string{"host-0"}, c.ClaimHosts(7))
	c.Hosts[1].Start()
	c.WaitForPhase(coretest.HostSafe)
	require.Equal(t, []string{"host-0"}, c.ClaimHosts(7))
	require.Equal(t, []string{"host-1"}, c.ClaimHosts(8))
}

func TestMachineThatReturnsUnderANewNameDuringItsHookIsCordoned(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 2, 0)
	c.StartHook()
	c.Hosts[0].PowerOff()
	successor := c.World.AddHost("host-2", 32*coretest.VMMemoryBytes, 8)
	successor.Origin, c.Hosts = c.Hosts[0].Origin, append(c.Hosts, successor)
	c.Sleep(time.Second)
	require.True(t, c.GetHost("host-2").IsCordoned)
}

func TestClaimWhoseReplyIsLostBeforeAnAbortNamesItsRemedy(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	c.WaitForPhase(coretest.HostSafe)
	request := &apiv1.ClaimWaveHostsRequest{MaxCount: 1, Runner: "runner"}
	require.Len(t, coretest.MustCall(c, coretest.AsQuery((*core.Core).ClaimWaveHosts), request).Names, 1)
	c.ControlWave(coretest.WaveAbort)
	require.Empty(t, coretest.MustCall(c, coretest.AsQuery((*core.Core).ClaimWaveHosts), request).Names, "no hook may start after the abort")
	c.Sleep(time.Minute)
	require.Contains(t, c.GetHost("host-0").MaintenanceReason, "`wave acknowledge host-0`, with --failed")
	c.ReportFailedPatch()
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	require.EqualValues(t, 1, c.RebootClaimedHosts(time.Second, nil).DoneCount)
}

func TestHostIsNotDoneWhileItsStoreNodeLacksItsMount(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 4, 3)
	store := c.Stores[0]
	store.MountPoint = "/data"
	c.DisconnectStore(store)
	c.Sleep(time.Second)
	c.CreateVM("vm", "host-3")
	c.EndHook(c.StartHook(), "")
	image := store.CopyImage()
	store.Kill()
	store.Wipe()
	store.MountPoint = "/"
	store.Start()
	c.Hosts[0].Reboot(0)
	c.Sleep(coretest.StoreDeadAfter / 2)
	require.Contains(t, c.ListWaveHosts()[0].Reason, "/data is not mounted")
	store.Kill()
	store.Restore(image)
	store.MountPoint = "/data"
	store.Start()
	c.WaitForPhase(coretest.HostDone)
}

func TestRebootDoesNotReplaceTheAcknowledgementOfAnEndedHost(t *testing.T) {
	abortWave := func(c *coretest.Cluster) { c.ControlWave(coretest.WaveAbort) }
	waitForTimeout := func(c *coretest.Cluster) { c.WaitForPhase(coretest.HostFailed) }
	crashHost := func(c *coretest.Cluster) { c.Hosts[0].Reboot(0) }
	for name, steps := range map[string][]func(*coretest.Cluster){
		"crash, abort": {crashHost, abortWave}, "crash, timeout": {crashHost, waitForTimeout},
		"abort, crash": {abortWave, crashHost}, "timeout, crash": {waitForTimeout, crashHost},
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewSharedCluster(t, 1, 4, 3)
			c.CreateVM("vm", "host-3")
			policy := coretest.NewHookPolicy(1)
			policy.PatchTimeoutNs = int64(time.Minute)
			c.StartWave(policy, "host-0")
			c.WaitForPhase(coretest.HostSafe)
			for _, runStep := range steps {
				runStep(c)
				c.Sleep(2 * time.Second)
			}
			c.RestartController(0)
			coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"host-0"}}, codes.FailedPrecondition, "`wave acknowledge host-0`")
			drainID := c.DrainHosts(1, "host-1")
			c.Sleep(5 * time.Second)
			require.NotContains(t, c.ListSafeHosts(), "host-1")
			c.AcknowledgePatch("host-0")
			c.UncordonHosts("host-0")
			require.EqualValues(t, 1, c.WaitForDrain(drainID).EmptiedHostCount)
		})
	}
}

func TestLaterWaveWaitsForTheAcknowledgementOfAnAbortedOne(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	c.WaitForPhase(coretest.HostSafe)
	c.ControlWave(coretest.WaveAbort)
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	// A reboot during the first patch may be a crash.
	for range 2 {
		c.Sleep(5 * time.Second)
		require.Empty(t, c.ClaimHosts(0))
		require.Contains(t, c.GetHost("host-0").UnsafeReason, "wave acknowledge host-0")
		c.Hosts[0].Reboot(0)
	}
	c.Sleep(time.Second)
	c.AcknowledgePatch("host-0")
	require.EqualValues(t, 1, c.RebootClaimedHosts(time.Second, nil).DoneCount)
}

func TestOnlyAnExplicitAcknowledgementEndsTheWaitForAReboot(t *testing.T) {
	for name, leaveWaiting := range map[string]func(c *coretest.Cluster){
		"after an acknowledgement": func(c *coretest.Cluster) {
			c.StartWave(coretest.NewHookPolicy(1), "host-0")
			c.AcknowledgePatch(c.WaitForPhase(coretest.HostSafe).Name)
		},
		"after an abort": func(c *coretest.Cluster) {
			c.StartWave(coretest.NewHookPolicy(1), "host-0")
			c.WaitForPhase(coretest.HostSafe)
			c.ControlWave(coretest.WaveAbort)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 2, 3)
			leaveWaiting(c)
			acknowledge := coretest.AsQuery((*core.Core).AcknowledgePatch)
			coretest.RequireRefusal(c, acknowledge, &apiv1.AcknowledgePatchRequest{Names: []string{"host-0"}}, codes.FailedPrecondition, "--no-reboot")
			coretest.MustCall(c, acknowledge, &apiv1.AcknowledgePatchRequest{Names: []string{"host-0"}, IsRebootCancelled: true})
			c.WaitUntil("the wave has ended", func() bool { return c.GetWave().Drain.EndUnixNs != 0 })
			c.UncordonHosts("host-0")
			c.CreateVM("vm", "host-0")
		})
	}
}

func TestAcknowledgementAfterAHookEndsTheWaitForAReboot(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.EndHook(c.StartHook(), "")
	c.AcknowledgePatch("host-0")
	require.EqualValues(t, 1, c.WaitForWave(coretest.WaveFinished).DoneCount)
}

func TestAgeOfANodesProcessDatesItsReboot(t *testing.T) {
	for processAge, isReboot := range map[time.Duration]bool{time.Second: true, 5500 * time.Millisecond: false, 0: false} {
		c := coretest.NewSharedCluster(t, 1, 1, 3)
		connect := func(processID uint64, age time.Duration) {
			c.Term.Apply(func(running *core.Core) {
				running.Machines.RecordProcessAge(pki.Identity{Role: pki.RoleController, Name: "patched"}, int64(age))
				for _, name := range []string{"other", "patched"} {
					running.Controllers.Register(name, name+":1", &nodepb.Origin{MachineId: name})
					running.Controllers.Connect(name, processID, feature.ListNames())
					running.Controllers.SetHealth(name, true)
				}
			})
		}
		connect(1, time.Hour)
		c.StartWave(coretest.NewHookPolicy(1), "patched")
		c.WaitForPhase(coretest.HostSafe)
		require.Len(t, c.ClaimHosts(7), 1)
		c.Term.Apply(func(running *core.Core) { running.Controllers.SetHealth("patched", false) })
		c.Sleep(time.Second)
		coretest.MustCall(c, coretest.AsQuery((*core.Core).AcknowledgePatch), &apiv1.AcknowledgePatchRequest{Names: []string{"patched"}, ClaimId: 7, MayHaveOrderedReboot: true})
		c.Sleep(5 * time.Second)
		connect(2, processAge)
		c.Sleep(5 * time.Second)
		require.Equal(t, isReboot, c.GetWave().DoneCount == 1, "age %s: %v", processAge, c.ListWaveHosts())
	}
}

func TestPlainAcknowledgementAfterAnAbandonedHookKeepsTheWaitForAReboot(t *testing.T) {
	for name, endHook := range map[string]func(c *coretest.Cluster, claimID uint64){
		"an operator reports its end": func(c *coretest.Cluster, _ uint64) { c.AcknowledgePatch("host-0") },
		"its runner returns":          func(c *coretest.Cluster, claimID uint64) { c.EndHook(claimID, "") },
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 2, 3)
			claimID := c.StartHook()
			c.Sleep(15 * time.Second)
			endHook(c, claimID)
			for range 2 {
				coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).AcknowledgePatch), &apiv1.AcknowledgePatchRequest{Names: []string{"host-0"}}, codes.FailedPrecondition, "--no-reboot")
				c.RestartController(0)
				c.Sleep(5 * time.Second)
			}
			require.True(t, c.GetHost("host-0").IsCordoned)
			c.Hosts[0].Reboot(0)
			require.EqualValues(t, 1, c.WaitForWave(coretest.WaveFinished).DoneCount)
		})
	}
}
