//go:build qemu

package qemu

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/testnetwork"
)

// runWithSilentVM runs test on a guest on host-0 that has a NIC and sends no frame.
func runWithSilentVM(t *testing.T, test func(*testVM)) {
	if network := createIsolatedNetwork(t); network != nil {
		c := startCluster(t, func(config *cluster.Config) { config.NodeFlags = network.GetNodeFlags() })
		test(c.createVM("silent", 1, "--memory=16MiB", "--disk-size=4MiB", "--nic="+testnetwork.Name))
	}
}

func (c *testCluster) changeLinks(commands ...string) {
	for _, command := range commands {
		output, err := exec.Command("ip", strings.Fields("link "+command)...).CombinedOutput()
		require.NoError(c.t, err, "%s", output)
	}
}

// waitForOutput returns the first output of command that matches pattern.
func (c *testCluster) waitForOutput(command, pattern string) (output string) {
	waitUntil(c.t, command+" prints "+pattern, func() bool {
		output, _ = c.tryCommand(strings.Fields(command)...)
		return regexp.MustCompile(pattern).MatchString(output)
	})
	return output
}

func (c *testCluster) startWave() {
	hostsPath := filepath.Join(c.t.TempDir(), "hosts")
	require.NoError(c.t, os.WriteFile(hostsPath, []byte("host-0\nhost-1\n"), 0o600))
	c.runCommand("wave", "start", "--hosts="+hostsPath, "--health-period=1s", "--max-pause=1m", "--no-wait")
}

// rebootSafeHost calls patch with the index of the wave's next safe host while that is powered off.
func (c *testCluster) rebootSafeHost(patch func(hostIndex string)) {
	name := regexp.MustCompile(`host-\d`).FindString(c.waitForOutput("wave hosts --phase=safe", `host-\d`))
	require.NoError(c.t, c.GetNode(name).PowerOff())
	patch(strings.TrimPrefix(name, "host-"))
	require.NoError(c.t, c.GetNode(name).Start(c.getContext()))
	c.waitForOutput("wave hosts", name+` +(checking|done|failed)`)
}

func TestNetworkWithASmallerMTUGetsNoGuestOfADrain(t *testing.T) {
	runWithSilentVM(t, func(v *testVM) {
		v.changeLinks("set uplink1 mtu 1400")
		v.runCommand("host", "drain", "host-0", "--max-pause=1m", "--no-wait")
		v.waitForOutput("vm show silent", `MTU|Host: +host-1`)
		require.Equal(t, "host-0", v.getVM().Host)

		v.changeLinks("set uplink1 mtu 1500")
		v.runCommand("host", "drain", "host-0", "--max-pause=1m")
		require.Regexp(t, `"network_state": +"verified"`, v.runCommand("migration", "list", "--output=json"))
	})
}

func TestNetworkWhoseBridgeIsDeletedDisconnectsItsVMUntilItReturns(t *testing.T) {
	runWithNetworkedVM(t, []string{"11.1"}, func(v *testVM, network *testnetwork.Network, _ func() []int) {
		client := startTraffic(v.t, network)
		client.waitForReply()
		v.changeLinks("delete bridge0")
		v.waitForOutput("vm list --state=disconnected", v.name)
		v.waitForOutput("vm show "+v.name, `(?s)State: +disconnected.*is detached`)

		v.GetNode("host-0").Kill()
		v.changeLinks("add name bridge0 up type bridge", "set uplink0 master bridge0")
		v.restartOwnAgent()
		client.waitForReply()
		v.waitForOutput("vm list --state=running", v.name)
		client.stop()
	})
}

func TestNetworkThatAPatchBreaksHaltsTheWave(t *testing.T) {
	t.Parallel()
	// Without its port, the switch is unreachable although the uplink has a carrier.
	for _, linkPrefix := range []string{"uplink", "port"} {
		t.Run(linkPrefix, func(t *testing.T) {
			runWithSilentVM(t, func(v *testVM) {
				v.waitForOutput("host show host-0", `Network test: +verified, MTU 1500`)
				v.startWave()
				var patchedHost string
				v.rebootSafeHost(func(hostIndex string) {
					patchedHost = "host-" + hostIndex
					v.changeLinks("set " + linkPrefix + hostIndex + " nomaster")
				})
				require.Contains(t, v.waitForOutput("wave report", `State: +halted`), "network test on "+patchedHost)
				require.NotEqual(t, patchedHost, v.getVM().Host)
				require.Equal(t, apiv1.VmState_VM_STATE_RUNNING, v.getVM().State)
			})
		})
	}
}

func TestNetworkThatIsIsolatedHaltsNoWave(t *testing.T) {
	runWithSilentVM(t, func(v *testVM) {
		v.changeLinks("delete uplink0", "delete uplink1")
		for _, name := range []string{"host-0", "host-1"} {
			v.waitForOutput("host show "+name, `Network test: +unverified.*no probe crosses`)
		}
		v.startWave()
		v.rebootSafeHost(func(string) {})
		v.rebootSafeHost(func(string) {})
		require.Regexp(t, `(?s)2 of 2 done.*[1-9] migrations? unverified, 0 broken`, v.waitForOutput("wave report", `State: +(finished|halted)`))
	})
}
