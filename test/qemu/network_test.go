//go:build qemu

package qemu

import (
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/testnetwork"
)

const (
	guestMACAddress = "02:00:5e:10:00:01"
	sourceQEMU      = "source QEMU"
	// maxRepeatedFrameCount is the number of frames that one pause may deliver twice.
	maxRepeatedFrameCount = 2
)

var networkRoundCount = flag.Int("network-rounds", 0, "rounds of two migrations and two rollbacks under network traffic (default: 2 with -short, else 25)")

// createIsolatedNetwork returns nil after it has run the whole test in a new process
// with a network namespace of its own. In that process it returns the network.
func createIsolatedNetwork(t *testing.T) *testnetwork.Network {
	if testnetwork.IsIsolated() {
		network, err := testnetwork.Create("host-0", "host-1")
		require.NoError(t, err)
		return network
	}
	if os.Geteuid() != 0 {
		t.Skip("the test needs root")
	}
	t.Parallel()
	clustertest.Build(t) // It downloads the modules that the new process, without a network, needs for its own build.
	arguments := []string{"-test.v", "-test.run=^" + strings.ReplaceAll(t.Name(), "/", "$/^") + "$", fmt.Sprint("-test.short=", testing.Short())}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			arguments = append(arguments, "-"+f.Name+"="+f.Value.String())
		}
	})
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	testnetwork.Isolate(command)
	output, err := command.CombinedOutput()
	t.Logf("%s", output)
	require.NoError(t, err)
	return nil
}

// runWithNetworkedVM runs test on a booted guest of each of versions that -qemu-versions has.
func runWithNetworkedVM(t *testing.T, versions []string, test func(*testVM, *testnetwork.Network, func() []int)) {
	t.Parallel()
	for version := range strings.SplitSeq(*qemuVersions, ",") {
		if !slices.Contains(versions, version) {
			continue
		}
		t.Run(version, func(t *testing.T) {
			network := createIsolatedNetwork(t)
			if network == nil {
				return
			}
			listSenders := watchSenders(t, guestMACAddress)
			c := startCluster(t, func(config *cluster.Config) { config.NodeFlags = network.GetNodeFlags() })
			c.setQEMU("default", version, "")
			test(c.createNetworkedVM("--nic="+testnetwork.Name+",mac="+guestMACAddress), network, listSenders)
		})
	}
}

func (c *testCluster) createNetworkedVM(nicFlags ...string) *testVM {
	c.runCommand("disk", "import", "root", filepath.Join(*guestDirectory, "root.img"))
	v := c.createVM("linux", 2, append(getLinuxFlags("address="+echoAddress.Addr().String()), nicFlags...)...)
	v.waitForBootCount(1)
	return v
}

func (c *testCluster) waitForTapCount(expectedCount int) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("%d taps remain", expectedCount), func() bool {
		interfaces, err := net.Interfaces()
		require.NoError(c.t, err)
		return len(slices.DeleteFunc(interfaces, func(link net.Interface) bool { return !strings.HasPrefix(link.Name, "dl") })) == expectedCount
	})
}

func (v *testVM) requireRolledBack(id uint64) *apiv1.AttemptMetrics {
	v.t.Helper()
	migration := v.waitForMigration(id)
	require.Equal(v.t, apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK, migration.State, migration.Reason)
	v.waitForProcessCount(1)
	return migration.Result.Metrics
}

func requireSenderCount(t *testing.T, listSenders func() []int, expectedCount int) {
	t.Helper()
	waitUntil(t, "the last sender is recorded", func() bool { return len(listSenders()) >= expectedCount })
	require.Len(t, listSenders(), expectedCount, "a copy that may not run has sent a frame")
}

func TestNetworkLosesNoFrameInMigrationsAndRollbacks(t *testing.T) {
	runWithNetworkedVM(t, selectSize([]string{"7.2", "11.1"}, []string{"7.2", "10.0", "11.1"}), testFrameForwarding)
}

func testFrameForwarding(v *testVM, network *testnetwork.Network, listSenders func() []int) {
	t := v.t
	v.startFio(4)
	v.setStorageLatency(busyStorage)
	client := startTraffic(t, network)
	client.waitForReply()

	t.Log("traffic goes on without an agent, and the next agent forwards frames")
	agent := v.GetNode("host-0")
	agent.Kill()
	client.waitForReply()
	v.restartOwnAgent()

	// This keeps the guest stopped until datagrams are waiting for it.
	const heldCount = 50
	holdPause := func() {
		startCount, _ := client.unicast.getProgress()
		for sentCount := startCount; sentCount <= startCount+heldCount; sentCount, _ = client.unicast.getProgress() {
			time.Sleep(pollInterval)
		}
	}
	roundCount := *networkRoundCount
	if roundCount == 0 {
		roundCount = selectSize(2, 25)
	}
	var forwardedCounts []uint32
	for range roundCount {
		metrics := v.migrate()
		require.Zero(t, metrics.DroppedFrameCount)
		forwardedCounts = append(forwardedCounts, uint32(metrics.ForwardedFrameCount))
		v.waitForProcessCount(1)

		require.Zero(t, v.requireRolledBack(v.startMigration(&apiv1.HandoffOptions{MaxPauseNs: 1})).DroppedFrameCount)
		destination := getOtherHost(v.getVM().Host)
		require.Zero(t, v.requireRolledBack(v.runAtPhase(fault.PhasePaused, heldPauseOptions, func() {
			holdPause()
			assert.True(t, v.signalQEMU(destination, syscall.SIGKILL))
		})).DroppedFrameCount)

		metrics = v.requireCompleted(v.runAtPhase(fault.PhasePaused, heldPauseOptions, holdPause))
		require.GreaterOrEqual(t, metrics.ForwardedFrameCount, uint64(heldCount))
		require.Zero(t, metrics.DroppedFrameCount)
	}
	client.stop()
	lostSequences, duplicateCount := client.unicast.checkReplies()
	lostBroadcasts, duplicateBroadcastCount := client.broadcast.checkReplies()
	sentCount, _ := client.unicast.getProgress()
	t.Logf("%d pauses, %d datagrams: %d lost, %d repeated; broadcasts: %d lost, %d repeated; forwarded frames: %s",
		4*roundCount, sentCount, len(lostSequences), duplicateCount, len(lostBroadcasts), duplicateBroadcastCount, formatSpread(forwardedCounts))
	require.Empty(t, lostSequences)
	require.Empty(t, lostBroadcasts)
	require.LessOrEqual(t, duplicateCount, 4*roundCount*maxRepeatedFrameCount)
	require.LessOrEqual(t, duplicateBroadcastCount, 4*roundCount*maxRepeatedFrameCount)
	requireSenderCount(t, listSenders, 1+2*roundCount)
	v.setStorageLatency(fault.StorageLatency{})
	v.stopFio()
	v.waitForTapCount(1)
}

func listNetworkCrashes() (crashes []crash) {
	if testing.Short() {
		return append(listCrashes(), crash{fault.PhaseReplay, sourceAgent})
	}
	for _, phase := range fault.Phases {
		crashes = append(crashes, crash{phase, sourceQEMU})
	}
	return append(listCrashes(), crashes...)
}

func TestNetworkHasOneSenderAndNoLeakedTapAfterCrashes(t *testing.T) {
	runWithNetworkedVM(t, selectSize([]string{"11.1"}, []string{"7.2", "11.1"}), testNetworkCrashes)
}

func testNetworkCrashes(v *testVM, network *testnetwork.Network, listSenders func() []int) {
	t := v.t
	client, senderCount := startTraffic(t, network), 1
	for _, c := range listNetworkCrashes() {
		var migration *apiv1.Migration
		if source := v.getVM().Host; c.target == sourceQEMU {
			migration = v.waitForMigration(v.runAtPhase(c.phase, heldPauseOptions, func() { v.signalQEMU(source, syscall.SIGKILL) }))
		} else {
			migration = v.migrateWithCrash(c)
		}
		t.Logf("%s killed at %s: %s", c.target, c.phase, migration.State)
		hasMoved := migration.Result.GetOutcome() == apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED
		if isLost := c.target == destinationQEMU && hasMoved || c.target == sourceQEMU && !hasMoved; isLost {
			waitUntil(t, "the VM is lost", func() bool { return v.getVM().State == apiv1.VmState_VM_STATE_LOST })
			v.waitForTapCount(0)
			client.cancel()
			if hasMoved && len(listSenders()) > senderCount {
				senderCount++ // The destination had the time to send.
			}
			v.startCold(migration.Source)
			client = startTraffic(t, network)
			senderCount++
		} else if hasMoved {
			senderCount++
		}
		client.waitForReply()
		v.waitForProcessCount(1)
		v.waitForTapCount(1)
		requireSenderCount(t, listSenders, senderCount)
	}
	client.stop()
	v.runCommand("vm", "stop", v.name, "--force")
	v.waitForTapCount(0)
}

const networkProgram = `#!/bin/sh
echo "$1 $VM_NAME $NIC_INDEX $NETWORK $MAC" >>"$0.log"
if [ -e "$0.broken" ]; then echo "the switch is down"; exit 3; fi
[ "$1" != attach ] || '%s' ip link set "$TAP" master %s
`

func TestNetworkProgramPlacementAndVersionChange(t *testing.T) {
	network := createIsolatedNetwork(t)
	if network == nil {
		return
	}
	busybox, err := filepath.Abs(filepath.Join(*guestDirectory, "packages/bin/busybox"))
	require.NoError(t, err)
	programDirectory := t.TempDir()
	c := startCluster(t, func(config *cluster.Config) {
		config.Size = cluster.Size{HostCount: 3, StoreCount: 3, ControllerCount: 1}
		config.NodeFlags = network.GetNodeFlags()
		for host := range config.NodeFlags {
			path := filepath.Join(programDirectory, host)
			require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, networkProgram, busybox, network.GetBridgeName(host)), 0o700))
			config.NodeFlags[host] = append(config.NodeFlags[host], "--network=switched=program:"+path)
		}
	})
	c.setQEMU("default", "7.2", "")
	c.setQEMU("host-1", "11.1", "")
	v := c.createNetworkedVM("--nic=switched,MAC=02-00-5E-10-00-01", "--nic="+testnetwork.Name)
	secondAddress := v.getVM().Spec.Nics[1].MacAddress
	require.Contains(t, c.runCommand("vm", "show", v.name), secondAddress+" on "+testnetwork.Name)
	require.Contains(t, c.runCommand("host", "show", "host-1"), "switched,test")

	for expected, command := range map[string]string{
		"only a QEMU VM can have a NIC":                                     "create other --nic=test",
		"expected a unicast one":                                            "create other --vmm=qemu --nic=test,mac=01:00:5e:10:00:01",
		"expected NETWORK[,mac=MAC]":                                        "create other --vmm=qemu --nic=test,mtu=9000",
		"has no working network absent":                                     "create other --vmm=qemu --nic=absent",
		`VM "linux" already has the MAC address`:                            "create other --vmm=qemu --nic=switched,mac=" + guestMACAddress,
		"host host-2 cannot run the VM: it has no working network switched": "migrate linux --to=host-2",
	} {
		output, err := c.tryCommand(strings.Fields("vm " + command)...)
		require.Error(t, err, output)
		require.Contains(t, output, expected)
	}

	client := startTraffic(t, network)
	brokenPath := filepath.Join(programDirectory, "host-1.broken")
	require.NoError(t, os.WriteFile(brokenPath, nil, 0o600))
	migration := v.waitForMigration(v.startMigration(heldPauseOptions))
	require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_REFUSED, migration.State)
	require.Contains(t, migration.Reason, `status 3 and the output "the switch is down"`)
	waitUntil(t, "the refused copy is gone", func() bool { return len(c.listCopyDirectories("host-1")) == 0 })
	c.waitForTapCount(2)
	require.NoError(t, os.Remove(brokenPath))

	t.Log("the source is powered off as soon as it is safe")
	c.runCommand("host", "drain", "host-0", "--max-pause=1m")
	require.NoError(t, c.GetNode("host-0").PowerOff())
	require.Equal(t, "host-1", v.getVM().Host)
	client.stop()
	lostSequences, _ := client.unicast.checkReplies()
	require.Empty(t, lostSequences)
	require.Equal(t, guestMACAddress+"\n"+secondAddress, v.run("cat /sys/bus/pci/devices/0000:00:1[78].0/virtio*/net/*/address"))

	c.runCommand("vm", "stop", v.name, "--force")
	c.waitForTapCount(0)
	log, err := os.ReadFile(filepath.Join(programDirectory, "host-1.log"))
	require.NoError(t, err)
	actions := strings.Fields(strings.ReplaceAll(string(log), "linux 0 switched "+guestMACAddress, ""))
	require.Equal(t, []string{"attach", "detach", "attach", "activate", "detach"}, slices.Compact(actions))
}
