package wave_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"
)

func getFirstMemberRecord(c *coretest.Cluster) *record.WaveHost {
	c.Sleep(coretest.ReconnectDelay)
	return coretest.ListRecords[*record.WaveHost](c)[0]
}

// A controller of release e5a5bb6 decides by these two fields.
func TestMemberRecordHasTheOperatorsCordonAndTheClaimedBoot(t *testing.T) {
	c := coretest.NewFilledCluster(t, 2)
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	c.WaitForPhase(coretest.HostSafe)
	c.CordonHosts("host-0")
	c.Hosts[0].Reboot(0)
	c.Sleep(time.Second)
	require.Equal(t, []string{"host-0"}, c.ClaimHosts(0))
	member := getFirstMemberRecord(c)
	require.True(t, member.StaysCordoned)
	require.Equal(t, c.Hosts[0].GetBootID(), member.SafeBootId)
}

func TestMemberRecordHasTheNetworksFromBeforeThePatch(t *testing.T) {
	c := newNetworkCluster(t, &apiv1.NetworkStatus{Mtu: 9000}, &apiv1.NetworkStatus{Mtu: 9000})
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	c.WaitForPhase(coretest.HostSafe)
	networks := getFirstMemberRecord(c).PreviousNetworks
	require.Len(t, networks, 1)
	require.EqualValues(t, 9000, networks[0].Mtu)
}

func TestArrivalsAndSuspicionsFromBeforeAPatchDoNotCountAfterIt(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	c.WaitForPhase(coretest.HostSafe)
	c.Sleep(time.Second)
	coretest.RestartWithEditedRecords(c, func(member *record.WaveHost) { member.HasReceivedVm, member.FailedArrivalCount = true, 2 })
	coretest.RestartWithEditedRecords(c, func(host *record.Host) {
		if host.Maintenance != nil {
			host.Maintenance.SuspectReason = "an earlier patch has lost a VM"
		}
	})
	c.RebootClaimedHosts(time.Second, nil)
	member := getFirstMemberRecord(c)
	require.Empty(t, coretest.ListRecords[*record.Host](c)[0].Maintenance.SuspectReason)
	require.Equal(t, coretest.HostDone, member.Host.Phase)
	require.False(t, member.HasReceivedVm)
	require.Zero(t, member.FailedArrivalCount)
}

func TestWaveOverAStoreNodeKeepsItsCordonAcrossAFailover(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 3, 3)
	c.Hosts[2].PowerOff()
	c.Sleep(time.Second)
	c.ConfirmDown(c.Hosts[2])
	c.RemoveHost("host-2")
	c.StartWave(coretest.NewHookPolicy(1), "store-2")
	c.WaitForPhase(coretest.HostSafe)
	require.True(t, getFirstMemberRecord(c).Machine.GetIsCordoned())
	c.RestartController(0)
	c.Sleep(10 * time.Second)
	require.Equal(t, []string{"store-2"}, c.ClaimHosts(0))
}

func TestWaveRecordsWhereItsVMsWereLost(t *testing.T) {
	c := coretest.NewCluster(t, 1, 3, 3)
	c.CreateVM("moved", "host-0")
	c.CreateVM("resident", "host-2")
	c.CordonHosts("host-2")
	c.SetTransferTime(time.Second)
	c.StartWave(coretest.NewHookPolicy(1), "host-0", "host-2")
	c.WaitUntil("a VM has moved", func() bool { return c.GetLastMigration().GetState() == coretest.MigrationCompleted })
	for _, h := range c.Hosts {
		h.Reboot(0)
	}
	c.Sleep(5 * time.Second)
	require.Equal(t, []string{"host-1"}, coretest.ListRecords[*record.Wave](c)[0].OutsideLossHosts)
	hosts := c.ListWaveHosts()
	require.Len(t, append(hosts[0].LostVmNames, hosts[1].LostVmNames...), 1)
}

func TestRolloutPassesOnItsProofsUntilItHarmsAVM(t *testing.T) {
	c := coretest.NewFilledCluster(t, 5)
	policy := coretest.NewHookPolicy(1)
	policy.Rollout = "january"
	startWave := func(names ...string) (inheritedCount uint32) {
		id := c.StartWave(policy, names...)
		for _, stored := range coretest.ListRecords[*record.Wave](c) {
			if stored.Drain.Id == id {
				inheritedCount = stored.InheritedProvenCount
			}
		}
		return inheritedCount
	}
	require.Zero(t, startWave("host-0", "host-1", "host-2"))
	c.RebootClaimedHosts(time.Second, nil)
	require.Positive(t, startWave("host-3"))
	c.WaitForPhase(coretest.HostSafe)
	getMaintenance := func() *record.HostMaintenance { return coretest.ListRecords[*record.Host](c)[0].Maintenance }
	require.True(t, getMaintenance().IsProven)
	c.Hosts[0].Reboot(0)
	c.Sleep(time.Second)
	c.WaitForWave(coretest.WaveHalted)
	require.False(t, getMaintenance().IsProven)
	require.NotEmpty(t, getMaintenance().SuspectReason)
	c.UncordonHosts("host-0")
	require.Empty(t, getMaintenance().SuspectReason)
	c.ControlWave(coretest.WaveAbort)
	require.Zero(t, startWave("host-4"))
}

func TestLateProofWidensTheCurrentStage(t *testing.T) {
	c := coretest.NewFilledCluster(t, 16)
	policy := coretest.NewHookPolicy(16)
	policy.FirstStageHostCount = 3
	key := (&record.Wave{Drain: &apiv1.Drain{Id: c.StartWave(policy, c.ListHostNames(16)...)}}).GetKey()
	secondStageSizes := map[uint32]bool{}
	c.Repeat(coretest.TickInterval, func() {
		value, err := record.Decode(key, c.Etcd[key])
		require.NoError(t, err)
		if stored := value.(*record.Wave); stored.StageNumber == 2 {
			secondStageSizes[stored.StageHostCount] = true
		}
	})
	require.Equal(t, coretest.WaveFinished, c.RebootClaimedHosts(3*time.Second, nil).State)
	require.Len(t, secondStageSizes, 2)
}

func TestWaveListsABoundedNumberOfLossesWithItsOwnFirst(t *testing.T) {
	const untouchedCount, listedCount = 101, 100
	c := coretest.NewCluster(t, 1, 3, 3)
	for _, h := range c.Hosts {
		h.MemoryBytes = 2 * untouchedCount * coretest.VMMemoryBytes
	}
	c.ReconnectHosts()
	c.CreateVM("moved", "host-0")
	c.CreateVMs(untouchedCount, "host-1")
	c.StartWave(coretest.NewHookPolicy(1), "host-0", "host-1")
	require.Equal(t, "host-0", c.WaitForPhase(coretest.HostSafe).Name)
	for _, h := range c.Hosts[1:] {
		h.Reboot(0)
		c.Sleep(time.Second)
	}
	wave := c.GetWave()
	require.EqualValues(t, untouchedCount, wave.UntouchedLostVmCount)
	require.Len(t, wave.LostVms, listedCount)
	require.Equal(t, "moved", wave.LostVms[0].Name)
}

// startFailingWave drains host-0, whose attempts all fail with a result that editResult has changed.
func startFailingWave(t *testing.T, editResult func(*apiv1.AttemptResult)) (c *coretest.Cluster, getFailures func() *record.MoveFailures) {
	c = coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.Hosts[0].EditResult, c.Hosts[1].FailsLaunches = editResult, true
	policy := coretest.NewHookPolicy(1)
	policy.MaxAttemptCount, policy.StallTimeoutNs = 100, int64(20*time.Second)
	c.StartWave(policy, "host-0")
	listFailures := func() []*record.MoveFailures {
		return coretest.ListRecords[*record.Host](c)[0].Maintenance.GetMoveFailures()
	}
	c.WaitUntil("an attempt has failed", func() bool { return len(listFailures()) > 0 })
	return c, func() *record.MoveFailures { return listFailures()[0] }
}

func sendNoMemory(result *apiv1.AttemptResult) {
	result.FailureSide, result.Metrics.SentBytes = apiv1.FailureSide_FAILURE_SIDE_SOURCE, 0
}

func TestWaveGivesUpOnASourceThatSendsNoMemoryForTheStallTimeout(t *testing.T) {
	c, _ := startFailingWave(t, sendNoMemory)
	require.Contains(t, c.WaitForPhase(coretest.HostFailed).Reason, "VM vm has failed")
	require.Less(t, c.GetLastMigration().AttemptNumber, uint32(20))
}

func TestSentMemoryEndsTheStallOfASource(t *testing.T) {
	c, getFailures := startFailingWave(t, sendNoMemory)
	require.NotZero(t, getFailures().StallStartUnixNs)
	c.Hosts[0].EditResult = nil
	c.Sleep(5 * time.Second)
	require.Zero(t, getFailures().StallStartUnixNs)
}

func TestDestinationThatRefusesAPausedGuestForGoodIsExcluded(t *testing.T) {
	_, getFailures := startFailingWave(t, func(result *apiv1.AttemptResult) {
		result.Outcome, result.IsFailurePermanent = apiv1.AttemptOutcome_ATTEMPT_OUTCOME_ROLLED_BACK, true
	})
	require.Equal(t, []string{"host-1"}, getFailures().ExcludedDestinations)
}

func TestPlanNamesAVMThatItsLastMigrationHasThrottled(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.Hosts[0].AddedMetrics = &apiv1.AttemptMetrics{PrecopyRoundCount: 2, MaxThrottle: 0.5}
	c.MigrateVM("vm", "host-1")
	plan := coretest.Read(c, (*core.Core).PlanWave, &apiv1.PlanWaveRequest{Wave: &apiv1.StartWaveRequest{Names: []string{"host-1"}}})
	require.Equal(t, []string{"vm"}, plan.ThrottledVmNames)
}

func TestPermitListsTheStoreNodeOfItsMachine(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 3, 3)
	c.StartHook()
	require.Equal(t, []string{"store-0"}, coretest.ListRecords[*record.Permit](c)[0].Stores)
}

func TestMoveFailuresEndWithTheirWave(t *testing.T) {
	c, _ := startFailingWave(t, nil)
	c.ControlWave(coretest.WaveAbort)
	c.Sleep(5 * time.Second)
	require.Empty(t, coretest.ListRecords[*record.Host](c)[0].Maintenance.GetMoveFailures())
}
