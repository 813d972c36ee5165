package wave_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/rpc/nodepb"
)

func TestDrainEndsOnlyWithTheFirstCheckOfAMovedVMsNetwork(t *testing.T) {
	for name, testCase := range map[string]struct {
		verdict         *nodepb.CopyReport
		expectedProblem string
	}{
		"connected":    {verdict: &nodepb.CopyReport{}},
		"disconnected": {&nodepb.CopyReport{NetworkFault: "its check has failed"}, "VM vm on host-1: its check has failed"},
		"no verdict":   {nil, "VM vm on host-1: its host has not checked its network"},
	} {
		for _, hasFailover := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				c := newNetworkCluster(t, &apiv1.NetworkStatus{}, &apiv1.NetworkStatus{})
				c.Hosts[1].NeverChecksNetworks = true
				drainID := c.DrainHosts(1, "host-0")
				c.WaitUntil("the host is safe", func() bool { return c.GetHost("host-0").IsSafeToReboot })
				if hasFailover {
					c.RestartController(0)
				}
				c.Sleep(5 * time.Second)
				require.Zero(t, c.GetDrain(drainID).EndUnixNs)
				if testCase.verdict != nil {
					reportCondition(c, "vm", testCase.verdict)
					c.Sleep(time.Second)
					require.NotZero(t, c.GetDrain(drainID).EndUnixNs)
				}
				if problems := c.WaitForDrain(drainID).Problems; testCase.expectedProblem == "" {
					require.Empty(t, problems)
				} else {
					requireProblem(t, problems, testCase.expectedProblem)
				}
			})
		}
	}
}

func TestDrainEndsOnceItsUncheckedVMHasMovedAgain(t *testing.T) {
	c := newNetworkCluster(t, &apiv1.NetworkStatus{}, &apiv1.NetworkStatus{}, &apiv1.NetworkStatus{})
	c.Hosts[1].NeverChecksNetworks, c.Hosts[2].NeverChecksNetworks = true, true
	drainID := c.DrainHosts(1, "host-0")
	c.WaitUntil("the host is safe", func() bool { return c.GetHost("host-0").IsSafeToReboot })
	c.Sleep(time.Second)
	require.Zero(t, c.GetDrain(drainID).EndUnixNs)
	coretest.MustCall(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", Wait: true})
	c.Sleep(time.Second)
	require.Empty(t, c.GetDrain(drainID).Problems)
}

func TestDrainWaitsForTheCheckOfAHostThatHasNotReportedToANewLeader(t *testing.T) {
	for _, doesHostReturn := range []bool{true, false} {
		c := newNetworkCluster(t, &apiv1.NetworkStatus{}, &apiv1.NetworkStatus{})
		destination := c.Hosts[1]
		destination.NeverChecksNetworks = true
		drainID := c.DrainHosts(1, "host-0")
		c.WaitUntil("the host is safe", func() bool { return c.GetHost("host-0").IsSafeToReboot })
		destination.Kill()
		c.RestartController(0)
		c.Sleep(20 * time.Second)
		require.Zero(t, c.GetDrain(drainID).EndUnixNs)
		if doesHostReturn {
			destination.NeverChecksNetworks = false
			destination.Start()
			require.Empty(t, c.WaitForDrain(drainID).Problems)
		} else {
			requireProblem(t, c.WaitForDrain(drainID).Problems, "its host has not checked its network")
		}
	}
}

// The destination is outside the wave for the host's drain, and the patched host for the final proof.
func TestResumedWaveEndsAlthoughADestinationNeverReachesItsDisks(t *testing.T) {
	for _, destinationIndex := range []int{1, 0} {
		c := coretest.NewCluster(t, 1, 2, 3)
		c.Config.AttemptTimeout = time.Hour
		c.RestartController(0)
		c.CreateVM("vm", "host-0")
		c.Hosts[destinationIndex].LosesStoreAtResume = true
		policy := coretest.NewQuickPolicy(1)
		policy.StallTimeoutNs = int64(10 * time.Second)
		c.StartWave(policy, "host-0")
		require.Contains(t, c.WaitForWave(coretest.WaveHalted).Reason, "has stalled")
		c.Hosts[1-destinationIndex].FailsLaunches = true
		c.ControlWave(waveResume)
		c.Sleep(time.Minute)
		require.NotEqual(t, apiv1.WaveState_WAVE_STATE_RUNNING, c.GetWave().State, "destination %d", destinationIndex)
		require.NotEmpty(t, c.GetWave().Problems)
	}
}

func TestVMThatGrowsDuringAPatchDoesNotFailItsFormerHost(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.Hosts[0].MemoryBytes = coretest.VMMemoryBytes
	c.ReconnectHosts()
	c.CreateVM("vm", "host-0")
	c.StartWave(coretest.NewHookPolicy(1), "host-0")
	c.WaitForPhase(coretest.HostSafe)
	c.StopAndWait("vm")
	coretest.MustCall(c, (*core.Core).UpdateVM, &apiv1.UpdateVmRequest{Name: "vm", MemoryBytes: new(uint64(2 * coretest.VMMemoryBytes))})
	require.Empty(t, c.RebootClaimedHosts(time.Second, nil).Problems)
}

func TestStageThatHasShrunkStillHaltsItsWave(t *testing.T) {
	c := coretest.NewCluster(t, 1, 8, 3)
	policy := coretest.NewHookPolicy(1)
	policy.FirstStageHostCount, policy.FailureBudget = 7, new(uint32(10))
	names := c.ListHostNames(7)
	c.StartWave(policy, names...)
	failNextHost := func() {
		request := &apiv1.AcknowledgePatchRequest{Names: []string{c.WaitForPhase(coretest.HostSafe).Name}, Failure: "exit status 1"}
		coretest.MustCall(c, coretest.AsQuery((*core.Core).AcknowledgePatch), request)
	}
	failNextHost()
	failNextHost()
	c.DrainHosts(1, names[4:]...)
	failNextHost()
	require.Contains(t, c.GetWave().Reason, "3 of the 4 hosts of stage 1")
}

func TestLateAcknowledgementAfterASilentRunnerHasReturnedKeepsTheWaitForAReboot(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	claimID := c.StartHook()
	c.Sleep(15 * time.Second)
	coretest.MustCall(c, coretest.AsQuery((*core.Core).ClaimWaveHosts), &apiv1.ClaimWaveHostsRequest{RunningNames: []string{"host-0"}})
	c.EndHook(claimID, "")
	coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).AcknowledgePatch), &apiv1.AcknowledgePatchRequest{Names: []string{"host-0"}}, codes.FailedPrecondition, "--no-reboot")
	c.Hosts[0].Reboot(0)
	require.EqualValues(t, 1, c.WaitForWave(coretest.WaveFinished).DoneCount)
}

func TestStoreNodeWithTheNameOfARemovedHostCanBeInAWave(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.Hosts[1].PowerOff()
	c.Sleep(time.Second)
	c.ConfirmDown(c.Hosts[1])
	c.RemoveHost("host-1")
	c.Hosts, c.Stores = c.Hosts[:1], append(c.Stores, c.World.AddStore("host-1", ""))
	c.Stores[3].Origin = &nodepb.Origin{MachineId: "storage"}
	c.Sleep(time.Second)
	c.StartWave(coretest.NewHookPolicy(1), "host-1")
	c.WaitForPhase(coretest.HostSafe)
	c.RestartController(0)
	c.Sleep(5 * time.Second)
	c.AcknowledgePatch("host-1")
	require.Equal(t, coretest.HostChecking, c.ListWaveHosts()[0].Phase)
}

func TestEmptyPatchedHostThatCrashesIsASuspectUnlessItWasCordoned(t *testing.T) {
	for _, isCordoned := range []bool{false, true} {
		c := pauseAfterFirstHost(t)
		if isCordoned {
			c.CordonHosts("host-0")
		}
		c.Hosts[0].Reboot(time.Second)
		c.Sleep(5 * time.Second)
		require.Equal(t, !isCordoned, len(c.GetWave().SuspectHosts) == 1)
	}
}

func TestPatchedHostThatIsUncordonedDuringItsPlannedRebootIsNoSuspect(t *testing.T) {
	c := pauseAfterFirstHost(t)
	c.CordonHosts("host-0")
	c.Hosts[0].Reboot(2 * time.Second)
	c.Sleep(time.Second)
	c.UncordonHosts("host-0")
	c.Sleep(5 * time.Second)
	require.Empty(t, c.GetWave().SuspectHosts)
	c.Hosts[0].Reboot(time.Second)
	c.Sleep(5 * time.Second)
	require.Equal(t, []string{"host-0"}, c.GetWave().SuspectHosts)
}
