package waves

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
)

const hostSafe = apiv1.WaveHostPhase_WAVE_HOST_PHASE_SAFE

func TestPatchThatCrashesHostsReachesOnlyTheFirstStage(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{hookFlags, "--acknowledge", ""} {
		t.Run("mode="+mode, func(t *testing.T) {
			c := startCluster(t, 8)
			c.fillHosts(8, 2)
			wave := c.startCommand("wave start --max-hosts 4 --health-period 3s %s %s %s", c.writeHostList(8), tolerantFlags, mode)
			wave.waitForOutput("stage 1, with 1 host")
			c.serveHooks(wave, c.rebootHost, func() {
				for _, safe := range c.listWaveHosts(hostSafe) {
					if mode != hookFlags && !slices.Contains(c.patchedHosts, safe.Name) {
						c.patchedHosts = append(c.patchedHosts, safe.Name)
						if c.rebootHost(safe.Name); mode != "" {
							c.runCommand(0, "wave acknowledge %s", safe.Name)
						}
					}
				}
				for _, name := range c.patchedHosts {
					if host := c.GetHost(name); host.VmCount > host.IncomingCount {
						c.rebootHost(name)
					}
				}
			})
			output, lost := wave.waitForExit(1), c.listVMs(apiv1.VmState_VM_STATE_LOST)
			require.Equal(t, []string{"host-0"}, c.patchedHosts)
			require.Len(t, lost, 1)
			require.Regexp(t, `(?s)State: +halted.*Suspect hosts: +host-0\n.*VMs lost: +1 \(`+lost[0].Spec.Name+`\)`, output)
			require.Regexp(t, `host-0 +failed .* `+lost[0].Spec.Name+`\n`, c.runCommand(0, "wave report"))
			require.Empty(t, c.listWaveHosts(hostSafe))

			c.runCommand(0, "vm start-lost --wave %016x", c.getWave().Id)
			c.requireRunningCount(16)
			require.Zero(t, c.GetHost("host-0").VmCount)
		})
	}
}

func TestPatchedHostThatStaysDownHaltsTheWave(t *testing.T) {
	c := startCluster(t, 3)
	c.fillHosts(3, 1)
	wave := c.startWave(3, "--health-period 3s --stall-timeout 6s")
	c.serveHooks(wave, c.rebootHost, func() {
		if host := c.GetHost("host-0"); len(c.patchedHosts) > 0 && host.IsConnected && host.VmCount > host.IncomingCount {
			require.NoError(t, c.GetNode("host-0").PowerOff())
		}
	})
	require.Contains(t, wave.waitForExit(1), "host-0 has been disconnected for 6s since its patch, and may have lost VM vm-")
	require.Equal(t, []string{"host-0"}, c.patchedHosts)
}

func TestPowerLossOfEveryMachineHaltsTheWaveAndNamesTheVMs(t *testing.T) {
	c := startCluster(t, 4)
	c.fillHosts(4, 2)
	wave := c.startWave(4, "")
	c.serveHooks(wave, func(host string) {
		if len(c.patchedHosts) != 2 {
			c.rebootHost(host)
			return
		}
		for _, node := range c.Nodes {
			require.NoError(t, node.PowerOff())
		}
		for _, node := range c.Nodes {
			require.NoError(t, node.Start(t.Context()))
		}
		require.NoError(t, c.WaitUntilReady(t.Context()))
	}, nil)
	output := wave.waitForExit(1)
	require.Regexp(t, "State: +halted", output)
	for index := range 8 {
		require.Regexp(t, fmt.Sprintf(`(?i)lost.*\(.*vm-%d`, index), output)
	}
	c.runCommand(0, "vm start-lost --wave %016x", c.getWave().Id)
	c.requireRunningCount(8)

	wave = c.startCommand("wave resume --retry-failed %s", hookFlags)
	c.serveHooks(wave, c.rebootHost, nil)
	require.Contains(t, wave.waitForExit(1), "4 of 4 done", "a wave that has lost a VM is no success")
	c.requireRunningCount(8)
}

func TestPatchThatBreaksTheVMMReachesOnlyTheFirstStage(t *testing.T) {
	t.Parallel()
	// The health check of a host that had no VM starts none.
	for firstHost, expected := range []string{"the health check failed", "attempts to move a VM to the host have failed"} {
		t.Run(expected, func(t *testing.T) {
			c := startCluster(t, 6)
			for index := firstHost; index < 6; index++ {
				c.createVM(fmt.Sprint("vm-", index), fmt.Sprint("host-", index), "")
			}
			wave := c.startWave(6, "--max-hosts 3")
			c.serveHooks(wave, func(host string) {
				c.configureHost(host, "guest-binary=/bin/false")
				c.rebootHost(host)
			}, nil)
			require.Regexp(t, "State: +halted\nReason: .*host-0.*"+expected, wave.waitForExit(1))
			require.Equal(t, []string{"host-0"}, c.patchedHosts)
			require.True(t, c.GetHost("host-0").IsCordoned)
			require.EqualValues(t, 5, c.getWave().QueuedCount)
			require.Empty(t, c.listMigrations(apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK))
			c.requireRunningCount(6 - firstHost)
		})
	}
}

func (c *testCluster) partitionFromStores(host string) {
	require.NoError(c.T, c.GetNode(host).UpdateFaults(c.T.Context(), func(settings *fault.Settings) {
		for index := range 3 {
			settings.Links = append(settings.Links, fault.LinkFault{Peer: fmt.Sprint("store-", index), IsPartitioned: true})
		}
	}))
}

func TestVMAvoidsADestinationWithoutStorageAndAStallHaltsTheWave(t *testing.T) {
	c := startConfiguredCluster(t, cluster.Config{Size: cluster.Size{HostCount: 3, StoreCount: 3, ControllerCount: 1}, EnableFaults: true})
	c.fillHosts(1, 1)
	c.partitionFromStores("host-1")
	wave := c.startWave(1, "--attempts 1")
	started := c.waitForHook()
	require.Equal(t, "host-2", c.GetVM("vm-0").Host)
	require.Equal(t, "host-1", c.listMigrations(apiv1.MigrationState_MIGRATION_STATE_REFUSED)[0].Destination)

	c.partitionFromStores("host-2")
	clustertest.WaitUntil(t, "the wave halts", func() bool { return c.getWave().State == apiv1.WaveState_WAVE_STATE_HALTED })
	started.finish(0)
	require.Regexp(t, "(?s)Reason: +VM vm-0 has stalled on host-2.*Suspect hosts: +host-2", wave.waitForExit(1))
	require.Equal(t, apiv1.VmState_VM_STATE_STALLED, c.GetVM("vm-0").State)
}

func TestFailureOfAnUntouchedHostDoesNotHaltTheWave(t *testing.T) {
	c := startCluster(t, 5)
	c.fillHosts(4, 1)
	wave := c.startWave(3, "")
	c.serveHooks(wave, func(host string) {
		if c.rebootHost(host); host == "host-0" {
			// One is queued, and the other is outside the wave.
			c.rebootHost("host-2")
			c.rebootHost("host-3")
		}
	}, nil)
	require.Regexp(t, `3 of 3 done.*\nVMs lost: +0\nLost on untouched hosts: +1 \(vm-2\)`, wave.waitForExit(1))
	require.Regexp(t, `Hosts proven by a VM: +[12],.*\nHealth check only: +[12] in the final stage`, c.runCommand(0, "wave report"))
}

func TestPauseAcrossAnAgentCrashHaltsTheWave(t *testing.T) {
	c := startConfiguredCluster(t, cluster.Config{EnableFaults: true})
	c.fillHosts(1, 1)
	source, killed := c.GetNode("host-0"), make(chan struct{})
	require.NoError(t, source.SubscribePhases(t.Context(), []fault.Phase{fault.PhasePaused}, func(fault.PhaseEvent) {
		source.Kill()
		close(killed)
	}))
	wave := c.startWave(1, "--pause-budget 0 --pause-limit 500ms")
	<-killed
	time.Sleep(time.Second)
	require.NoError(t, source.Start(t.Context()))
	require.Contains(t, wave.waitForExit(1), "the pause budget of 0 is exceeded")
	require.Regexp(t, `\npause +1 +[\d.]+s `, c.runCommand(0, "wave report"))
}

func TestWaveOfTheReleaseContinuesAfterAnUpgrade(t *testing.T) {
	c := startConfiguredCluster(t, cluster.Config{Size: cluster.Size{HostCount: 4, StoreCount: 3, ControllerCount: 1}, InitialProgram: clustertest.BuildLatestRelease(t)})
	c.fillHosts(4, 1)
	c.OperatorBinary = clustertest.BuildLatestRelease(t).Binary
	wave := c.startCommand("wave start %s --health-period 100ms %s %s", hookFlags, tolerantFlags, c.writeHostList(4))
	c.OperatorBinary = clustertest.Build(t)
	current := cluster.Program{Binary: clustertest.Build(t)}
	c.serveHooks(wave, func(host string) {
		switch host {
		case "host-1":
			require.NoError(t, c.GetNode("controller-0").Restart(t.Context(), current))
			require.Contains(t, c.runCommand(1, "host uncordon host-1"), "may be about to reboot")
		case "host-2":
			require.NoError(t, c.GetNode(host).Restart(t.Context(), current))
		}
		c.rebootHost(host)
	}, nil)
	require.Contains(t, wave.waitForExit(0), "4 of 4 done")
	require.Len(t, c.patchedHosts, 4)
	c.requireRunningCount(4)
}
