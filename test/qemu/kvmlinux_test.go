//go:build qemu

package qemu

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/poll"
	"drainless/internal/testing/testnetwork"
)

const (
	testHostSubnet = "192.0.2"
	// kvmBootTimeout is many times what a kernel without a root file system needs under a working KVM.
	kvmBootTimeout = 10 * time.Second
	// emulatedMaxPause lets pre-copy end without throttling, which would starve the vCPUs of an emulated host.
	emulatedMaxPause = 15 * time.Second
)

var testHostDirectory = flag.String("kvm-host-directory", "", "output of testhost/build.sh; enables the test of Linux under KVM")

func getAbsolutePath(t *testing.T, elements ...string) string {
	path, err := filepath.Abs(filepath.Join(elements...))
	require.NoError(t, err)
	return path
}

// canBootLinuxUnderKVM is false without /dev/kvm, and with one that runs only firmware.
func canBootLinuxUnderKVM(t *testing.T) bool {
	ctx, cancel := context.WithTimeout(t.Context(), kvmBootTimeout)
	defer cancel()
	output, _ := exec.CommandContext(ctx, filepath.Join(*qemuDirectory, "11.1/qemu-system-x86_64"), "-nodefaults", "-display", "none", "-no-reboot",
		"-accel", "kvm", "-cpu", "host", "-serial", "stdio", "-kernel", filepath.Join(*guestDirectory, "vmlinuz"), "-append", "console=ttyS0 quiet panic=-1").CombinedOutput()
	return strings.Contains(string(output), "Unable to mount root")
}

// useTestHosts makes each agent of config run in an emulated host, with one NIC for the cluster and one on network.
func useTestHosts(t *testing.T, config *cluster.Config, network *testnetwork.Network) {
	commands := "link add cluster address 02:00:00:00:00:01 up type bridge\naddress add " + testHostSubnet + ".1/24 dev cluster\n"
	for index := range 2 {
		for tap, bridge := range map[string]string{"cluster": "cluster", "guests": network.GetBridgeName(fmt.Sprint("host-", index))} {
			commands += fmt.Sprintf("tuntap add %s%d mode tap\nlink set %[1]s%[2]d master %s up\n", tap, index, bridge)
		}
	}
	command := exec.CommandContext(t.Context(), "sh", "-ec", "ip -batch -; echo 1 >/proc/sys/net/ipv4/conf/cluster/route_localnet")
	command.Stdin = strings.NewReader(commands)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)

	binary, qemuPath := clustertest.Build(t), getAbsolutePath(t, *qemuDirectory)
	system, err := procfs.NewDefaultFS()
	require.NoError(t, err)
	cpus, err := system.CPUInfo()
	require.NoError(t, err)
	config.Flags[pki.RoleHost] = append(config.Flags[pki.RoleHost], "--memory=640MiB", "--network="+testnetwork.Name+"=bridge:guests")
	config.InitialProgram = cluster.Program{Binary: getAbsolutePath(t, "testhost/run.sh"), Environment: []string{
		"TEST_BINARY=" + binary, "TEST_DIRECTORY=" + config.Directory, "TEST_SUBNET=" + testHostSubnet, fmt.Sprintf("TEST_TSC_KHZ=%.0f", 1000*cpus[0].CPUMHz),
		"TEST_EMULATOR=" + filepath.Join(qemuPath, "11.1/qemu-system-x86_64"), "TEST_HOST_IMAGES=" + getAbsolutePath(t, *testHostDirectory),
		"TEST_SHARES=" + strings.Join([]string{"/usr", filepath.Dir(binary), config.Directory, qemuPath, getAbsolutePath(t, *guestDirectory)}, ":"),
	}}
}

// restartTestHostAgent makes the init process of the VM's emulated host kill and restart its agent.
func (v *testVM) restartTestHostAgent() {
	port, err := net.Dial("unix", filepath.Join(v.directory, v.getVM().Host+".sock"))
	require.NoError(v.t, err)
	defer port.Close()
	_, err = fmt.Fprintln(port)
	require.NoError(v.t, err)
	waitUntil(v.t, "the host is disconnected", func() bool { return !v.getVM().IsHostConnected })
	require.NoError(v.t, v.WaitUntilReady(v.getContext()))
}

// rollBackInTestHost holds the agent of host-0 in a pause until its deadline has passed.
func (v *testVM) rollBackInTestHost() {
	faults, err := fault.NewClient(v.Transport, testHostSubnet+".10:7421", pki.RoleHost)
	require.NoError(v.t, err)
	defer faults.Close()
	require.NoError(v.t, faults.SubscribePhases(v.t.Context(), []fault.Phase{fault.PhasePaused}, func(fault.PhaseEvent) { time.Sleep(emulatedMaxPause) }))
	v.attemptUntilPaused(emulatedMaxPause, apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK)
}

func TestLinuxUnderKVM(t *testing.T) {
	if *testHostDirectory == "" {
		t.Skip("make test-kvm runs this test")
	}
	for version := range strings.SplitSeq(*qemuVersions, ",") {
		t.Run(version, func(t *testing.T) {
			if network := createIsolatedNetwork(t); network != nil {
				testLinuxUnderKVM(t, version, network)
			}
		})
	}
}

// startLinuxUnderKVM boots a guest with the kernel parameter workload, on store nodes with storageLatency.
func startLinuxUnderKVM(t *testing.T, version string, network *testnetwork.Network, vcpuCount int, workload string, storageLatency time.Duration) (v *testVM, isEmulated bool) {
	isEmulated, startTime := !canBootLinuxUnderKVM(t), time.Now()
	c := startCluster(t, func(config *cluster.Config) {
		config.EnableFaults = false
		config.Flags[pki.RoleStore] = []string{"--fault-listen=127.0.0.1:0", fmt.Sprintf(`--fault-settings={"storage_latency_ns": %d}`, storageLatency)}
		if isEmulated {
			useTestHosts(t, config, network)
		} else {
			config.NodeFlags = network.GetNodeFlags()
		}
	})
	c.setQEMU("default", version, "")
	t.Logf("%s: the cluster is ready; emulated hosts: %t", time.Since(startTime), isEmulated)
	v = c.createVM("linux", vcpuCount, "--accelerator=kvm", "--cpu-model=host", fmt.Sprintf("--memory=%dMiB", multifdMemoryMiB), "--disk-size=16MiB", "--nic="+testnetwork.Name, "--timeout="+waitTimeout.String(),
		"--kernel=vmlinuz", "--initrd=initrd", "--kernel-command-line=console=ttyS0 quiet init_on_alloc=0 nohpet no_timer_check mitigations=off cryptomgr.notests workload="+workload+" address="+echoAddress.Addr().String())
	t.Logf("%s: QEMU runs", time.Since(startTime))
	return v, isEmulated
}

func testLinuxUnderKVM(t *testing.T, version string, network *testnetwork.Network) {
	startTime := time.Now()
	v, isEmulated := startLinuxUnderKVM(t, version, network, selectSize(1, 2), "verifier", time.Second)
	v.waitForVerifiedPasses(1)
	require.Contains(t, v.readConsole(), "clock source: kvm-clock")
	var connection net.Conn
	require.NoError(t, network.RunInClient(func() (err error) {
		connection, err = net.DialTimeout("tcp", echoAddress.String(), *waitTimeout)
		return err
	}))
	defer connection.Close()
	verifyGuest := func(step string, passCount int) {
		v.waitForVerifiedPasses(passCount)
		requireEcho(t, connection, step)
		t.Logf("%s: verified after %s", time.Since(startTime), step)
	}
	verifyGuest("the boot", 0)
	if isEmulated {
		v.rollBackInTestHost()
	} else {
		v.attemptUntilPaused(100*time.Microsecond, apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK)
	}
	verifyGuest("a rollback", 1)
	if isEmulated {
		v.restartTestHostAgent()
	} else {
		v.restartAgent(func() {})
	}
	verifyGuest("an agent restart", 1)
	var carriedCount uint32
	// A pause can find every thread between two requests.
	for index := 0; index < selectSize(1, 10) || carriedCount == 0 && index < maxAttemptCount; index++ {
		metrics := v.attemptUntilPaused(time.Duration(heldPauseOptions.MaxPauseNs), apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
		carriedCount += metrics.CarriedRequestCount
		verifyGuest(fmt.Sprintf("migration %d, with a pause of %s and %d carried requests", index+1, roundDuration(time.Duration(metrics.PauseNs)), metrics.CarriedRequestCount), 1)
	}
	require.Positive(t, carriedCount)
	verifyGuest("a read of every block", 4)
}

// attemptUntilPaused requires that the first attempt that pauses the guest ends in expectedState. An emulated
// host on a busy machine can be too slow to launch QEMU in time.
func (v *testVM) attemptUntilPaused(maxPause time.Duration, expectedState apiv1.MigrationState) *apiv1.AttemptMetrics {
	v.t.Helper()
	for attemptCount := 1; ; attemptCount++ {
		migration := v.waitForMigration(v.startMigration(&apiv1.HandoffOptions{MaxPauseNs: int64(maxPause)}))
		if migration.State != apiv1.MigrationState_MIGRATION_STATE_REFUSED || attemptCount == maxAttemptCount ||
			!strings.Contains(migration.Reason, "has not started in time") {
			require.Equal(v.t, expectedState, migration.State, migration.Reason)
			return migration.Result.Metrics
		}
		v.t.Log("repeating a refused attempt: ", migration.Reason)
	}
}

// waitForVerifiedPasses waits for count more passes of guest/verifier.c, in the guest's first boot.
func (v *testVM) waitForVerifiedPasses(count int) {
	v.t.Helper()
	countPasses := func() int { return strings.Count(v.readConsole(), "pass verified") }
	expectedCount := countPasses() + count
	poll.UntilTimeout(v.t, *waitTimeout, time.Second, "the guest has verified its disk", func() bool { return countPasses() >= expectedCount })
	require.Empty(v.t, kernelProblemPattern.FindAllString(string(v.console), 5))
	require.Equal(v.t, 1, strings.Count(string(v.console), readyLine))
}

func requireEcho(t *testing.T, connection net.Conn, text string) {
	t.Helper()
	require.NoError(t, connection.SetDeadline(time.Now().Add(*waitTimeout)))
	_, err := io.WriteString(connection, text)
	require.NoError(t, err)
	reply, err := io.ReadAll(io.LimitReader(connection, int64(len(text))))
	require.NoError(t, err)
	require.Equal(t, text, string(reply))
}
