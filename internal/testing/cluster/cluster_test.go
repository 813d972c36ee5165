package cluster_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/cli/localcluster"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
)

const (
	testTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
)

var smallSize = cluster.Size{HostCount: 1, StoreCount: 3, ControllerCount: 1}

func TestMain(m *testing.M) { clustertest.Main(m) }

// isAlive is false for a zombie too: an orphan's reaping is up to the machine's init process.
func isAlive(pid int) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	stat, err := process.Stat()
	return err == nil && stat.State != "Z"
}

func getArguments(t *testing.T, pid int) []string {
	process, err := procfs.NewProc(pid)
	require.NoError(t, err)
	var arguments []string
	// The command line is empty until exec has finished.
	require.Eventually(t, func() bool { arguments, _ = process.CmdLine(); return len(arguments) > 0 }, testTimeout, pollInterval)
	return arguments
}

func createVM(t *testing.T, cluster *cluster.Cluster, name, host string) {
	_, err := cluster.Operator.CreateVm(t.Context(), &apiv1.CreateVmRequest{Host: host, Wait: true, Spec: &apiv1.VmSpec{
		Name: name, MemoryBytes: 16 << 20, Disks: []*apiv1.DiskSpec{{SizeBytes: 1 << 20}},
		Vmm: &apiv1.VmSpec_Standin{Standin: &apiv1.StandinSpec{
			Iops: 10, AccessPattern: apiv1.AccessPattern_ACCESS_PATTERN_UNIFORM, BlockSizes: []*apiv1.BlockSizeWeight{{SizeBytes: 4096, Weight: 1}},
		}},
	}})
	require.NoError(t, err)
}

func listGuestPIDs(t *testing.T, cluster *cluster.Cluster) []int {
	pids, err := cluster.ListGuestPIDs()
	require.NoError(t, err)
	return pids
}

func TestCrashRestartsAndKillDoesNot(t *testing.T) {
	t.Parallel()
	crashes := make(chan error, 8)
	cluster := clustertest.Start(t, cluster.Config{
		Size: smallSize, EnableFaults: true, OnCrash: func(_ *cluster.Node, err error) { crashes <- err },
	})
	node := cluster.GetNode("store-1")
	firstPID := node.GetPID()
	require.NoError(t, node.Signal(syscall.SIGKILL))
	require.ErrorContains(t, <-crashes, "store-1 exited (signal: killed)")
	require.Eventually(t, func() bool { return !slices.Contains([]int{0, firstPID}, node.GetPID()) }, testTimeout, pollInterval)
	require.NoError(t, node.UpdateFaults(t.Context(), func(settings *fault.Settings) { settings.Storage.Latency = time.Millisecond }))

	node.Kill()
	require.NoError(t, node.UpdateFaults(t.Context(), func(settings *fault.Settings) { settings.Seed = 5 }))
	require.Never(t, func() bool { return node.GetPID() != 0 }, 300*time.Millisecond, pollInterval)
	require.NoError(t, node.Start(t.Context()))
	expected := fault.Settings{Seed: 5, Storage: fault.StorageLatency{Latency: time.Millisecond}}
	require.Contains(t, getArguments(t, node.GetPID()), "--fault-settings="+expected.String())
	require.Equal(t, 1, node.GetCrashCount())
}

func TestGuestsSurviveKillButNotPowerOffOrStop(t *testing.T) {
	t.Parallel()
	temporaryDirectory := t.TempDir()
	cluster := clustertest.Start(t, cluster.Config{TemporaryDirectories: []string{temporaryDirectory}})
	createVM(t, cluster, "first", "host-0")
	createVM(t, cluster, "second", "host-1")
	pids := listGuestPIDs(t, cluster)
	require.Len(t, pids, 2)

	host := cluster.GetNode("host-0")
	require.NotContains(t, fmt.Sprint(getArguments(t, host.GetPID())), "--fault-listen")
	before, err := cluster.GetCPUTime()
	require.NoError(t, err)
	require.Positive(t, before.Controllers)
	host.Kill()
	require.Equal(t, pids, listGuestPIDs(t, cluster))
	after, err := cluster.GetCPUTime()
	require.NoError(t, err)
	require.GreaterOrEqual(t, after.Hosts, before.Hosts)

	require.NoError(t, host.PowerOff())
	require.Len(t, listGuestPIDs(t, cluster), 1)
	require.NoDirExists(t, host.RuntimeDirectory)

	require.NoError(t, cluster.GetNode("store-0").Signal(syscall.SIGSTOP))
	for _, node := range cluster.Nodes {
		pids = append(pids, node.GetPID())
	}
	require.NoError(t, cluster.Stop())
	require.False(t, slices.ContainsFunc(pids, isAlive))
	require.NoDirExists(t, cluster.RuntimeDirectory)
	require.NoDirExists(t, temporaryDirectory)
	require.ErrorContains(t, host.Start(t.Context()), "the cluster is stopped")
}

func TestSnapshotRollBackAndWipe(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, cluster.Config{Size: smallSize})
	node := cluster.GetNode("store-0")
	require.ErrorContains(t, node.RollBackData(), "store-0 has no snapshot")
	require.ErrorContains(t, cluster.GetNode("host-0").WipeData(), "host-0 has no data directory")

	earlierPath, laterPath := filepath.Join(node.DataDirectory, "earlier"), filepath.Join(node.DataDirectory, "later")
	require.NoError(t, os.WriteFile(earlierPath, nil, 0o600))
	require.NoError(t, node.SnapshotData())
	createVM(t, cluster, "vm", "")
	require.NoError(t, os.WriteFile(laterPath, nil, 0o600))
	require.NoError(t, node.RollBackData())
	require.Zero(t, node.GetPID())
	require.FileExists(t, earlierPath)
	require.NoFileExists(t, laterPath)

	require.NoError(t, node.WipeData())
	require.NoFileExists(t, earlierPath)
}

func TestSharesFormOneCluster(t *testing.T) {
	t.Parallel()
	binary, directory := clustertest.Build(t), t.TempDir()
	isStore := func(node cluster.NodePlan) bool { return node.Role == pki.RoleStore }
	first, err := cluster.Start(cluster.Config{Size: smallSize, Binary: binary, Directory: directory, IsLocal: isStore})
	require.NoError(t, err)
	defer func() { require.NoError(t, first.Stop()) }()
	second := clustertest.Start(t, cluster.Config{
		Plan: first.Plan, AuthorityDirectory: filepath.Join(directory, "authority"),
		IsLocal: func(node cluster.NodePlan) bool { return !isStore(node) },
	})
	require.Len(t, first.Nodes, 3)
	require.Len(t, second.Nodes, 2)
	createVM(t, second, "vm", "host-0")
}

func TestStoreNodesGetTheirCPUs(t *testing.T) {
	t.Parallel()
	var available unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(os.Getpid(), &available))
	if available.Count() < 2 {
		t.Skip("the test needs two CPUs")
	}
	storeCPU := 0
	for !available.IsSet(storeCPU) {
		storeCPU++
	}
	for _, node := range clustertest.Start(t, cluster.Config{Size: smallSize, StoreCPUs: []int{storeCPU}}).Nodes {
		var actual unix.CPUSet
		require.NoError(t, unix.SchedGetaffinity(node.GetPID(), &actual))
		require.Equal(t, node.Role == pki.RoleStore, actual.IsSet(storeCPU), node.Name)
		require.Equal(t, node.Role == pki.RoleStore || available.Count() == 2, actual.Count() == 1, node.Name)
	}
}

func TestWaitUntilReadyReportsCrashLoop(t *testing.T) {
	t.Parallel()
	cluster, err := cluster.Start(cluster.Config{
		Size: smallSize, Binary: clustertest.Build(t), Directory: t.TempDir(), Flags: map[pki.Role][]string{pki.RoleHost: {"--no-such-flag"}},
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Stop()) }()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.ErrorContains(t, cluster.WaitUntilReady(ctx), "unknown flag: --no-such-flag")
}

func TestNothingRemainsAfterTheSupervisorIsKilled(t *testing.T) {
	t.Parallel()
	binary, directory := clustertest.Build(t), t.TempDir()
	runCommand := func(arguments ...string) {
		output, err := exec.Command(binary, append(arguments, "--cluster-directory", directory)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	runCommand("cluster", "up", "--hosts", "1")
	defer runCommand("cluster", "down")
	runCommand("vm", "create", "vm", "--memory", "16MiB")
	state, err := localcluster.ReadState(directory)
	require.NoError(t, err)

	hostArguments := getArguments(t, state.Nodes[len(state.Nodes)-1].PID)
	var runtimeDirectory string
	for _, argument := range hostArguments {
		if value, isFound := strings.CutPrefix(argument, "--runtime-directory="); isFound {
			runtimeDirectory = filepath.Dir(value)
		}
	}
	pids := listGuestPIDs(t, &cluster.Cluster{RuntimeDirectory: runtimeDirectory})
	require.Len(t, pids, 1)
	for _, node := range state.Nodes {
		pids = append(pids, node.PID)
	}

	require.NoError(t, syscall.Kill(state.SupervisorPID, syscall.SIGKILL))
	require.Eventually(t, func() bool {
		_, err := os.Stat(runtimeDirectory)
		return os.IsNotExist(err) && !slices.ContainsFunc(pids, isAlive)
	}, testTimeout, pollInterval)
}
