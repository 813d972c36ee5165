package waves

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/version"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

// startSharedMachines returns three machines with one node of each role, a fourth with only a host, and one VM.
func startSharedMachines(t *testing.T) *testCluster {
	machineIDs := map[string]string{}
	for index := range 3 {
		for _, role := range []string{"host-", "store-", "controller-"} {
			machineIDs[fmt.Sprint(role, index)] = fmt.Sprint("machine-", index)
		}
	}
	c := startConfiguredCluster(t, cluster.Config{Size: cluster.Size{HostCount: 4, StoreCount: 3, ControllerCount: 3}, MachineIDs: machineIDs})
	c.fillHosts(1, 1)
	return c
}

func TestWaveWaitsForTheOtherNodesOfAMachine(t *testing.T) {
	t.Parallel()
	for absentRole, expected := range map[string]string{"store": "also runs store node", "controller": "also runs controller"} {
		t.Run(absentRole, func(t *testing.T) {
			c := startSharedMachines(t)
			wave := c.startWave(3, "--first-stage 3 --max-hosts 3")
			started := c.waitForHook()
			absentNode := strings.Replace(started.host, "host", absentRole, 1)
			rebootMachine := func(host string) {
				for _, role := range []string{"store", "controller"} {
					node := c.GetNode(strings.Replace(host, "host", role, 1))
					if node.Kill(); node.Name != absentNode {
						require.NoError(t, node.Start(t.Context()))
					}
				}
				c.rebootHost(host)
				require.Nil(t, c.takeHook(), "two machines are being patched at once")
			}
			rebootMachine(started.host)
			started.finish(0)
			wave.waitForOutput(absentNode + " on its machine to reconnect")
			time.Sleep(observationTime)
			require.Nil(t, c.takeHook())

			// The next machine waits even once the first has left the wave.
			c.runCommand(0, "host uncordon %s", started.host)
			wave.waitForOutput(expected)
			time.Sleep(observationTime)
			require.Nil(t, c.takeHook())
			require.NoError(t, c.GetNode(absentNode).Start(t.Context()))
			c.serveHooks(wave, rebootMachine, nil)
			require.Contains(t, wave.waitForExit(1), "2 of 3 done")
			c.requireRunningCount(1)
		})
	}
}

func TestDrainReportsOnlyOneMachineOfAQuorumSafe(t *testing.T) {
	c := startSharedMachines(t)
	require.Contains(t, c.runCommand(1, "wave start %s", c.writeNames("store-0")), "shares its machine with host-0")
	c.runCommand(0, "host drain host-0 --max-pause 30s")
	require.Contains(t, c.runCommand(1, "host drain host-1"), "host-1 is not safe to reboot")
	require.False(t, c.GetHost("host-1").IsSafeToReboot)
	c.runCommand(0, "host uncordon host-0")
	require.Contains(t, c.runCommand(0, "host drain host-1"), "Safe to reboot: host-1")
}

func TestWavePatchesStoreNodesAndControllersOneOfAQuorumAtATime(t *testing.T) {
	c := startConfiguredCluster(t, cluster.Config{Size: cluster.Size{HostCount: 1, StoreCount: 3, ControllerCount: 3}})
	c.fillHosts(1, 1)
	require.Contains(t, c.runCommand(2, "wave start %s", c.writeNames("store-0", "host-0")), "cannot be in one list")
	for _, role := range []string{"store", "controller"} {
		list := c.writeNames(role+"-0", role+"-1", role+"-2")
		// The plan rightly fails while a replica lags behind the guest's writes.
		c.WaitUntil("the plan has no blocker", func() bool {
			plan := c.startCommand("wave plan %s", list)
			c.WaitUntil("the command exits", plan.hasExited)
			if !plan.ProcessState.Success() {
				require.Contains(t, plan.readOutput(), "lacks writes that its peers have")
			}
			return plan.ProcessState.Success()
		})
		wave := c.startCommand("wave start --hook ./hook --health-period 100ms --first-stage 3 --max-hosts 3 %s", list)
		for range 3 {
			started := c.waitForHook()
			started.finish(0)
			c.waitForPhase(apiv1.WaveHostPhase_WAVE_HOST_PHASE_CHECKING)
			require.Contains(t, c.runCommand(1, "host uncordon %s", started.host), "has not rebooted since")
			c.GetNode(started.host).Kill()
			time.Sleep(observationTime)
			require.Nil(t, c.takeHook(), "two nodes are being patched at once")
			require.NoError(t, c.GetNode(started.host).Start(t.Context()))
		}
		require.Contains(t, wave.waitForExit(0), "3 of 3 done")
	}
	require.NotRegexp(t, "store-|cordoned", c.runCommand(0, "host list"))
	c.requireRunningCount(1)
}

func TestCordonedMachinesOfAQuorumAreNotSafeTogether(t *testing.T) {
	c := startSharedMachines(t)
	c.runCommand(0, "host cordon host-1")
	clustertest.WaitUntil(t, "host-1 waits only for a release", func() bool {
		return strings.Contains(c.GetHost("host-1").UnsafeReason, "`host drain host-1` releases it")
	})
	c.runCommand(0, "host cordon host-2")
	for _, name := range []string{"host-1", "host-2"} {
		require.False(t, c.GetHost(name).IsSafeToReboot)
	}
	require.Contains(t, c.runCommand(0, "host drain host-2"), "Safe to reboot: host-2")
	require.False(t, c.GetHost("host-1").IsSafeToReboot)
	require.Contains(t, c.runCommand(0, "host list"), version.GetKernel())
	require.Regexp(t, `Agent: +\S+`, c.runCommand(0, "host show host-1"))
}
