package wave_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
)

const waveResume = apiv1.WaveAction_WAVE_ACTION_RESUME

func requireProblem(t *testing.T, problems []string, expected string) {
	t.Helper()
	require.Contains(t, strings.Join(problems, "\n"), expected)
}

func sendHostMessage(c *coretest.Cluster, name string, message *nodepb.HostMessage) {
	c.Term.Apply(func(running *core.Core) { running.HandleHostMessage(name, message) })
}

// reportCondition makes the VM's owner report it as running, with the fields of condition.
func reportCondition(c *coretest.Cluster, name string, condition *nodepb.CopyReport) {
	v := c.GetVM(name)
	report := &nodepb.CopyReport{VmId: v.Spec.Id, State: nodepb.CopyState_COPY_STATE_RUNNING, GrantNumber: v.GrantNumber, IsHeld: true}
	for _, migration := range c.ListMigrations(&apiv1.ListMigrationsRequest{}) {
		if migration.VmName == name && migration.GrantNumber == v.GrantNumber {
			report.AttemptId = migration.Id
		}
	}
	proto.Merge(report, condition)
	sendHostMessage(c, v.Host, &nodepb.HostMessage{Body: &nodepb.HostMessage_Copy{Copy: report}})
}

func TestHaltedWaveWithoutHostsStaysHalted(t *testing.T) {
	c := coretest.NewCluster(t, 1, 4, 3)
	c.CreateVM("vm", "host-0")
	policy := coretest.NewHookPolicy(1)
	policy.Rollout = "kernel"
	c.StartWave(policy, "host-0")
	require.Empty(t, c.RebootClaimedHosts(time.Second, nil).Problems)
	c.StartWave(policy, "host-2")
	c.WaitForPhase(coretest.HostSafe)
	c.AcknowledgePatch("host-2")
	c.Hosts[0].PowerOff()
	c.Hosts[2].Reboot(0)
	c.Sleep(time.Minute)
	require.Equal(t, coretest.WaveHalted, c.GetWave().State)
	require.EqualValues(t, 1, c.GetWave().DoneCount)
	c.ControlWave(waveResume)
	requireProblem(t, c.WaitForWave(coretest.WaveFinished).Problems, "host host-0: suspect")
}

func TestWaveOverOneHostIsProvenOrSaysThatItIsNot(t *testing.T) {
	for _, vmHost := range []string{"host-0", "host-1"} {
		c := coretest.NewCluster(t, 1, 2, 3)
		c.CreateVM("vm", vmHost)
		c.StartWave(coretest.NewHookPolicy(1), "host-0")
		wave := c.RebootClaimedHosts(time.Second, nil)
		require.Empty(t, wave.Problems)
		require.Equal(t, vmHost, c.GetVM("vm").Host)
		require.Equal(t, vmHost != "host-0", wave.IsUnproven)
	}
}

func TestUnresolvableFinalProofHaltsAndFailsItsWave(t *testing.T) {
	c := coretest.NewCluster(t, 1, 3, 3)
	c.CreateVM("vm", "host-0")
	policy := coretest.NewHookPolicy(2)
	policy.FirstStageHostCount, policy.StallTimeoutNs = 2, int64(20*time.Second)
	c.StartWave(policy, "host-0", "host-1")
	c.InjectAt(c.Hosts[2], handoff.Kind_KIND_COMMIT, func() { c.Hosts[0].Reboot(0) })
	wave := c.RebootClaimedHosts(time.Second, nil)
	require.Contains(t, wave.Reason, "unresolvable")
	require.Equal(t, []string{"host-0"}, wave.SuspectHosts)
	c.ControlWave(waveResume)
	requireProblem(t, c.WaitForWave(coretest.WaveFinished).Problems, "VM vm on host-2: the VM is paused")
}

func TestPatchedHostThatCanTakeNoVMIsNotDone(t *testing.T) {
	for expected, applyPatch := range map[string]func(c *coretest.Cluster){
		"host approve host-0":             func(c *coretest.Cluster) { c.Hosts[0].CPUCount *= 2 },
		"less than any of its former VMs": func(c *coretest.Cluster) { c.Hosts[0].MemoryBytes = coretest.VMMemoryBytes / 2 },
		"a disk that has a quorum":        func(c *coretest.Cluster) { c.SwitchStores(c.Stores[:2], nil) },
	} {
		c := coretest.NewFilledCluster(t, 3)
		policy := coretest.NewHookPolicy(1)
		policy.PatchTimeoutNs = int64(20 * time.Second)
		c.StartWave(policy, "host-0", "host-1")
		wave := c.RebootClaimedHosts(time.Second, func(string) { applyPatch(c) })
		require.Equal(t, coretest.WaveHalted, wave.State)
		require.Zero(t, wave.DoneCount)
		require.Contains(t, wave.Reason, expected)
	}
}

func TestHealthCheckOfAnEmptyHostProbesADegradedStore(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-1")
	c.Stores[0].Kill()
	segmentCount, session := 0, c.Term.Sessions["host-0"]
	receive := c.Term.Receivers[session]
	c.Term.Receivers[session] = func(command proto.Message) {
		segmentCount += len(command.(*nodepb.HostCommand).GetCheckHealth().GetSegments())
		receive(command)
	}
	c.StartWave(coretest.NewQuickPolicy(1), "host-0")
	require.Empty(t, c.WaitForWave(coretest.WaveFinished).Problems)
	require.Positive(t, segmentCount)
}

func TestLossOnAQueuedHostFailsItsWaveAndTheDrainThatMovedTheVM(t *testing.T) {
	c := coretest.NewCluster(t, 1, 3, 3)
	c.CreateVMs(2, "host-0")
	c.StartWave(coretest.NewHookPolicy(1), "host-1", "host-2")
	c.WaitForPhase(coretest.HostSafe)
	c.SetTransferTime(5 * time.Second)
	drainID := c.DrainHosts(1, "host-0")
	c.WaitUntil("a VM has moved", func() bool { return c.GetDrain(drainID).CompletedCount == 1 })
	c.Hosts[2].ExitGuest(c.GetVM("vm-0").Spec.Id)
	requireProblem(t, c.WaitForDrain(drainID).Problems, "1 VM was lost during the drain: vm-0 on host-2")
	wave := c.RebootClaimedHosts(time.Second, nil)
	require.EqualValues(t, 2, wave.DoneCount)
	requireProblem(t, wave.Problems, "had not touched: 1 (vm-0)")
}

func TestDrainStopsUsingAHostThatHasDisconnectedAVM(t *testing.T) {
	c := newNetworkCluster(t, &apiv1.NetworkStatus{}, &apiv1.NetworkStatus{})
	spec := proto.CloneOf(c.GetVM("vm").Spec)
	spec.Id, spec.Name, spec.Disks, spec.Nics = 0, "vm-2", coretest.NewSpec("").Disks, []*apiv1.NicSpec{{Network: "public"}}
	coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: "host-0", Wait: true})
	c.SetTransferTime(time.Second)
	drainID := c.DrainHosts(1, "host-0")
	c.WaitUntil("a VM has moved", func() bool { return c.GetDrain(drainID).CompletedCount == 1 })
	reportCondition(c, "vm", &nodepb.CopyReport{NetworkFault: "its check has failed"})
	// The next attempt has begun already, so only its retry can avoid the host.
	coretest.MustCall(c, (*core.Core).CancelMigration, &apiv1.CancelMigrationRequest{Id: c.GetLastMigration().Id})
	c.Sleep(time.Minute)
	require.Equal(t, "host-0", c.GetVM("vm-2").Host)
	require.True(t, c.GetDrain(drainID).NeedsOperator)
	c.StopAndWait("vm-2")
	requireProblem(t, c.WaitForDrain(drainID).Problems, "VM vm on host-1: its check has failed")
}

func TestStallOnADrainingHostHaltsItsWave(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVMs(2, "host-1")
	c.WaitForDrain(c.DrainHosts(2, "host-1"))
	c.UncordonHosts("host-1")
	c.SetTransferTime(time.Minute)
	policy := coretest.NewHookPolicy(1)
	policy.Concurrency = 1
	c.StartWave(policy, "host-0")
	c.Sleep(time.Second)
	reportCondition(c, "vm-1", &nodepb.CopyReport{DiskStallReason: "no quorum"})
	require.Contains(t, c.GetWave().Reason, "VM vm-1 has stalled on host-0")
	require.Empty(t, c.GetWave().SuspectHosts)
}

// newFullCluster has three hosts with room for one VM each, and VMs on the first two.
func newFullCluster(t *testing.T) *coretest.Cluster {
	c := coretest.NewCluster(t, 1, 3, 3)
	for _, h := range c.Hosts {
		h.MemoryBytes, h.ShutdownDelay = coretest.VMMemoryBytes, 2*time.Second
	}
	c.ReconnectHosts()
	c.CreateVM("database", "host-0")
	c.CreateVM("web", "host-1")
	return c
}

func TestRebootingVMKeepsItsReservation(t *testing.T) {
	c := newFullCluster(t)
	c.SetTransferTime(10 * time.Second)
	policy := coretest.NewHookPolicy(2)
	policy.FirstStageHostCount = 2
	c.StartWave(policy, "host-0", "host-1")
	c.Sleep(time.Second)
	coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "database", Restart: true, Wait: true})
	require.Equal(t, "host-2", c.GetVM("database").Host)
	require.Empty(t, c.RebootClaimedHosts(time.Second, nil).Problems)
}

func TestRebootThatEndsWithoutAStartIsALossOfItsWave(t *testing.T) {
	c := newFullCluster(t)
	c.SetTransferTime(10 * time.Second)
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	c.Sleep(time.Second)
	coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "database", Restart: true})
	c.Hosts[2].FailsLaunches = true
	c.Sleep(5 * time.Second)
	c.RestartController(0)
	requireProblem(t, c.WaitForWave(coretest.WaveHalted).Problems, "VMs lost: 1 (database)")
}

func TestPlanNamesADomainWithoutDrainlessDisks(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	sendHostMessage(c, "host-0", &nodepb.HostMessage{Body: &nodepb.HostMessage_Libvirt{Libvirt: &nodepb.LibvirtReport{DomainCount: 1, FirstDomainName: "foreign"}}})
	plan := coretest.Read(c, (*core.Core).PlanWave, &apiv1.PlanWaveRequest{Wave: &apiv1.StartWaveRequest{Names: []string{"host-0"}}})
	require.Len(t, plan.Blockers, 1)
	require.Contains(t, plan.Blockers[0].Reason, "foreign")
}

func TestNoticeOfAFinalProofEndsWithItsWave(t *testing.T) {
	c := coretest.NewCluster(t, 1, 5, 3)
	c.CreateGroupVM("primary", "host-0", "database")
	c.CreateGroupVM("replica", "host-4", "database")
	policy := coretest.NewQuickPolicy(2)
	policy.SendsNotices, policy.NoticeTimeoutNs, policy.FirstStageHostCount, policy.StallTimeoutNs = true, int64(noticeTimeout), 2, int64(3*time.Second)
	c.StartWave(policy, "host-0", "host-1")
	exchangeNotices(c, nil, []uint64{takeNotice(c).Id})
	// No runner serves the notice of the VM's return.
	requireProblem(t, c.WaitForWave(coretest.WaveFinished).Problems, "no VM has proven its patch")
	c.WaitForDrain(c.DrainHosts(1, "host-4"))
	c.StartWave(policy, c.GetVM("primary").Host)
	require.Equal(t, "primary", takeNotice(c).VmName)
}

func TestFailoverDuringAPatchChangesNoRegression(t *testing.T) {
	for _, isRegression := range []bool{false, true} {
		c := newMixedCluster(t, 1, 0, 1)
		if isRegression {
			c.Hosts[1].ReplaceQEMU(newQEMUSupport(1, 0))
		}
		c.Sleep(time.Second)
		c.StartWave(coretest.NewHookPolicy(1), "host-1")
		wave := c.RebootClaimedHosts(time.Second, func(string) {
			c.Hosts[1].QEMU = newQEMUSupport(0, 0)
			c.RestartController(0)
		})
		require.Equal(t, isRegression, len(wave.Problems) > 0, wave)
	}
}

// pauseAfterFirstHost returns a cluster whose paused wave has host-0 done, and 6 VMs on queued hosts.
func pauseAfterFirstHost(t *testing.T) *coretest.Cluster {
	c := coretest.NewCluster(t, 1, 5, 3)
	for _, name := range c.ListHostNames(4)[1:] {
		c.CreateVMs(2, name)
	}
	c.StartWave(coretest.NewHookPolicy(1), c.ListHostNames(4)...)
	c.WaitForPhase(coretest.HostSafe)
	c.ControlWave(apiv1.WaveAction_WAVE_ACTION_PAUSE)
	c.AcknowledgePatch("host-0")
	c.Hosts[0].Reboot(0)
	c.WaitForPhase(coretest.HostDone)
	return c
}

func TestUncordonedPatchedHostGetsOneCanary(t *testing.T) {
	c := pauseAfterFirstHost(t)
	c.CordonHosts("host-0")
	c.UncordonHosts("host-0")
	c.ControlWave(waveResume)
	c.WaitUntil("host-0 is proven", func() bool { return c.GetWave().Stage.ProvenCount == 1 })
	require.Equal(t, apiv1.WaveHostProof_WAVE_HOST_PROOF_PROVEN, c.ListWaveHosts()[0].Proof)
	require.EqualValues(t, 1, c.GetWave().Drain.CompletedCount)
}

func TestRemovedUnprovenHostFails(t *testing.T) {
	c := pauseAfterFirstHost(t)
	c.Hosts[0].PowerOff()
	c.Sleep(time.Second)
	c.ConfirmDown(c.Hosts[0])
	c.RemoveHost("host-0")
	c.ControlWave(waveResume)
	require.Contains(t, c.WaitForWave(coretest.WaveHalted).Reason, "was removed")
}

func TestHostWhoseAgentKeepsRestartingFailsItsProof(t *testing.T) {
	c := pauseAfterFirstHost(t)
	c.ControlWave(waveResume)
	c.WaitUntil("the canary has moved", func() bool { return c.GetWave().Drain.CompletedCount == 1 })
	c.Repeat(900*time.Millisecond, func() {
		c.Hosts[0].Kill()
		c.Hosts[0].Start()
	})
	c.Sleep(5 * time.Minute)
	require.Contains(t, c.WaitForWave(coretest.WaveHalted).Reason, "kept losing its connection")
}

func TestHalfOfTheLastStageHaltsItsWave(t *testing.T) {
	c := coretest.NewCluster(t, 1, 4, 3)
	c.StartWave(&apiv1.WavePolicy{FirstStageHostCount: 4, FailureBudget: new(uint32(10)), PatchTimeoutNs: int64(5 * time.Second)}, c.ListHostNames(4)...)
	require.Contains(t, c.WaitForWave(coretest.WaveHalted).Reason, "2 of the 4 hosts of stage 1")
}

func TestOnlyAPatchEndsTheCordonOfAnEarlierWave(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	require.NotEmpty(t, c.RebootClaimedHosts(time.Second, func(string) { c.Hosts[0].FailsLaunches = true }).SuspectHosts)
	c.Hosts[0].FailsLaunches = false
	c.SetReachable(c.Hosts[0], false)
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	c.WaitForPhase(coretest.HostDraining)
	c.ControlWave(coretest.WaveAbort)
	c.ReconnectHost(c.Hosts[0])
	require.True(t, c.GetHost("host-0").IsCordoned)
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	require.Empty(t, c.RebootClaimedHosts(time.Second, nil).Problems)
	require.False(t, c.GetHost("host-0").IsCordoned)
}

func newSharedCluster(t *testing.T) *coretest.Cluster {
	c := coretest.NewSharedCluster(t, 1, 4, 3)
	c.CreateVM("vm", "host-3")
	return c
}

func TestRetriedHostWithAPermitIsAdmittedBeyondTheLimit(t *testing.T) {
	c := newSharedCluster(t)
	c.StartWave(coretest.NewHookPolicy(1), c.ListHostNames(3)...)
	c.AcknowledgePatch(c.WaitForPhase(coretest.HostSafe).Name)
	c.Hosts[0].Reboot(0)
	c.WaitForPhase(coretest.HostDone)
	failed := c.WaitForPhase(coretest.HostSafe).Name
	coretest.MustCall(c, coretest.AsQuery((*core.Core).AcknowledgePatch), &apiv1.AcknowledgePatchRequest{Names: []string{failed}, Failure: "exit status 1"})
	c.ControlWave(waveResume)
	c.WaitForPhase(coretest.HostDraining)
	c.ControlWave(coretest.WaveRetry)
	require.Empty(t, c.RebootClaimedHosts(time.Second, nil).Problems)
}

func TestSharedMachineWaitsForThePatchOfAnotherWave(t *testing.T) {
	c := newSharedCluster(t)
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	c.WaitForPhase(coretest.HostSafe)
	policy := coretest.NewQuickPolicy(1)
	policy.StallTimeoutNs = int64(5 * time.Second)
	id := c.StartWave(policy, "host-1")
	c.Sleep(20 * time.Second)
	c.AcknowledgePatch("host-0")
	c.Hosts[0].Reboot(0)
	require.Empty(t, coretest.MustCall(c, (*core.Core).GetWave, &apiv1.GetWaveRequest{Id: id, TimeoutNs: 1}).Problems)
}

func TestCordonedMachineKeepsNoPermitAfterItsWave(t *testing.T) {
	c := newSharedCluster(t)
	c.CordonHosts("host-0", "host-1")
	c.StartWave(coretest.NewQuickPolicy(1), "host-0", "host-1")
	c.Sleep(10 * time.Second)
	require.Empty(t, c.GetWave().Problems)
	require.Empty(t, c.ListSafeHosts())
}

func TestDrainThatIsAboutToGetItsPermitNeedsNoOperator(t *testing.T) {
	c := newSharedCluster(t)
	c.Stores[1].Kill()
	c.Sleep(time.Second)
	drainID := c.DrainHosts(1, "host-0")
	c.Stores[1].Start()
	c.WaitUntil("the drain has ended", func() bool {
		require.False(t, c.GetDrain(drainID).NeedsOperator)
		return c.GetDrain(drainID).EndUnixNs != 0
	})
}

func TestMachineThatIsConfirmedDownIsRebuiltDuringItsDrain(t *testing.T) {
	c := newSharedCluster(t)
	c.AddStores(1)
	c.Hosts[0].PowerOff()
	c.Stores[0].Kill()
	c.Sleep(time.Second)
	c.ConfirmDown(c.Hosts[0])
	c.WaitForDrain(c.DrainHosts(1, "host-0"))
	c.Sleep(2 * coretest.StoreDeadAfter)
	require.Equal(t, 1, c.Stores[3].GetReplicaCount())
}

func TestUncordonOfAnUnapprovedHostFails(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.WaitForDrain(c.DrainHosts(1, "host-0"))
	c.Hosts[0].CPUCount++
	c.Hosts[0].Reboot(0)
	c.Sleep(time.Second)
	coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"host-0"}}, codes.FailedPrecondition, "host approve")
	require.Contains(t, c.GetHost("host-0").UnsafeReason, "host approve")
	c.ApproveHosts("host-0")
	c.CreateVM("vm", "host-0")
}

func TestRebootIsRefusedUnlessAHostCouldStartTheVM(t *testing.T) {
	for name, changeHost := range map[string]func(c *coretest.Cluster){
		"unapproved":    func(c *coretest.Cluster) { c.Hosts[0].CPUCount++ },
		"without a VMM": func(c *coretest.Cluster) { c.Hosts[0].LacksStandin = true },
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 1, 3)
			c.Hosts[0].MemoryBytes = coretest.VMMemoryBytes
			c.ReconnectHosts()
			c.CreateVM("vm", "host-0")
			coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Restart: true, Force: true, Wait: true})
			changeHost(c)
			c.Hosts[0].Kill()
			c.Hosts[0].Start()
			c.Sleep(time.Second)
			coretest.RequireRefusal(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Restart: true, Force: true}, codes.ResourceExhausted, "could not start again")
		})
	}
}

func TestRebootOfAVMDoesNotHideTheCrashOfItsHost(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	policy := coretest.NewHookPolicy(1)
	policy.HealthPeriodNs = int64(10 * time.Second)
	c.StartWave(policy, "host-0")
	c.AcknowledgePatch(c.WaitForPhase(coretest.HostSafe).Name)
	c.Hosts[0].Reboot(0)
	c.WaitUntil("the VM has returned", func() bool { return c.GetWave().Drain.CompletedCount == 2 })
	c.Hosts[0].Reboot(5 * time.Second)
	coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Restart: true, Force: true})
	requireProblem(t, c.WaitForWave(coretest.WaveHalted).Problems, "VMs lost: 1 (vm)")
}

func TestWaveThatIsRetriedAfterItsStallTimeoutGetsItsProof(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	policy := coretest.NewHookPolicy(1)
	policy.StallTimeoutNs = int64(10 * time.Second)
	c.StartWave(policy, "host-0")
	c.WaitForPhase(coretest.HostSafe)
	c.ReportFailedPatch()
	c.WaitForWave(coretest.WaveFinished)
	c.Sleep(time.Minute)
	c.ControlWave(apiv1.WaveAction_WAVE_ACTION_RETRY)
	wave := c.RebootClaimedHosts(time.Second, nil)
	require.Empty(t, wave.Problems)
	require.False(t, wave.IsUnproven)
}

func TestFinalProofThatOutlastsTheStallTimeoutCanBeRepeated(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	policy := coretest.NewHookPolicy(1)
	policy.SkipsReboot, policy.StallTimeoutNs, policy.HealthPeriodNs = true, int64(10*time.Second), int64(20*time.Second)
	c.StartWave(policy, "host-0")
	c.AcknowledgePatch(c.WaitForPhase(coretest.HostSafe).Name)
	c.WaitUntil("the VM has returned", func() bool { return c.GetWave().Drain.CompletedCount == 2 })
	c.Sleep(15 * time.Second)
	coretest.MustCall(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", Wait: true})
	wave := c.WaitForWave(coretest.WaveFinished)
	require.Empty(t, wave.Problems)
	require.False(t, wave.IsUnproven)
}

func TestStallFromBeforeAWaveHaltsItOnlyAfterARecovery(t *testing.T) {
	for recoveryDuration, expectedState := range map[time.Duration]apiv1.WaveState{time.Second: apiv1.WaveState_WAVE_STATE_RUNNING, 15 * time.Second: coretest.WaveHalted} {
		c := coretest.NewCluster(t, 1, 2, 3)
		c.CreateVM("vm", "host-0")
		c.SetTransferTime(time.Minute)
		fault := &nodepb.CopyReport{NetworkFault: "no carrier"}
		reportCondition(c, "vm", fault)
		c.StartWave(coretest.NewHookPolicy(1), "host-0")
		c.Sleep(time.Second)
		// A restarted agent reports the VM before it has found the fault again.
		reportCondition(c, "vm", &nodepb.CopyReport{})
		c.Sleep(recoveryDuration)
		reportCondition(c, "vm", fault)
		require.Equal(t, expectedState, c.GetWave().State, "after %s", recoveryDuration)
	}
}
