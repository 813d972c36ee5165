package engine_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"drainless/internal/cli"
	"drainless/internal/cli/daemon/storerole"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/server"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/history/check"
	"drainless/internal/testing/history/metrics"
)

// sizeVariable makes the test program a store node whose log has that many GiB.
const sizeVariable = "LARGE_LOG_GIB"

var loadDuration = flag.Duration("large-node-load", 0, "duration of the random reads and overwrites of TestLargeNodes, and a third of that of its deletion")

func TestMain(m *testing.M) {
	sizeGiB, err := strconv.ParseUint(os.Getenv(sizeVariable), 10, 64)
	if err != nil {
		clustertest.Main(m)
	}
	wrap := func(directory engine.FileSystem) engine.FileSystem { return engine.WrapLargeLog(directory, sizeGiB) }
	os.Exit(cli.Execute(storerole.New(&server.Config{Hooks: server.Hooks{WrapFileSystem: wrap}}).NewCommand()))
}

type largeCluster struct {
	*clustertest.Fixture
	stores []*cluster.Node
}

// startLargeCluster returns three nodes that each have all of the disks, which are full and of diskGiB each.
func startLargeCluster(t *testing.T, diskGiB uint64) *largeCluster {
	c := &largeCluster{Fixture: clustertest.StartFixture(t, cluster.Config{
		HistoryDirectory: t.TempDir(), OmitReplicaRecords: true, Flags: map[pki.Role][]string{pki.RoleStore: {"--log-file-size=256MiB"}},
	})}
	c.stores, c.Timeout = c.GetNodes(pki.RoleStore), 15*time.Minute
	var keys []engine.SegmentKey
	for index := range engine.GetStoredGiB() / diskGiB {
		name := fmt.Sprint("full-", index)
		c.RunCommand("disk", "create", name, fmt.Sprintf("--size=%dGiB", diskGiB))
		disk := c.GetDisk(name)
		for segment := range disk.SegmentCount {
			keys = append(keys, engine.SegmentKey{Disk: vdisk.ID(disk.Id), Index: segment})
		}
	}
	c.waitUntilHealthy()
	for _, node := range c.stores {
		node.Kill()
	}
	t.Run("fill", func(t *testing.T) {
		for _, node := range c.stores {
			t.Run(node.Name, func(t *testing.T) {
				t.Parallel()
				engine.FillLargeLog(t, filepath.Join(node.DataDirectory, "log"), keys)
			})
		}
	})
	executable, err := os.Executable()
	require.NoError(t, err)
	for _, node := range c.stores {
		require.NoError(t, node.Restart(t.Context(), cluster.Program{Binary: executable, Environment: []string{fmt.Sprint(sizeVariable, "=", engine.GetStoredGiB())}}))
	}
	c.WaitUntil("the nodes report their data", func() bool { return c.GetStore(c.stores[0]).UsedBytes >= engine.GetStoredGiB()<<30 })
	c.waitUntilHealthy()
	return c
}

func (c *largeCluster) waitUntilHealthy() {
	c.WaitUntil("every replica votes", func() bool {
		status := c.GetStatus()
		return status.ConnectedStoreCount == status.StoreCount && status.DegradedSegmentCount == 0
	})
}

func (c *largeCluster) logMemory(stage string) {
	for _, node := range c.stores {
		process, err := procfs.NewProc(node.GetPID())
		require.NoError(c.T, err)
		status, err := process.NewStatus()
		require.NoError(c.T, err)
		store := c.GetStore(node)
		c.T.Logf("%s: %s has %d of %d GiB, in %d MiB of memory, at most %d", stage, node.Name, store.UsedBytes>>30, store.CapacityBytes>>30, status.VmRSS>>20, status.VmHWM>>20)
	}
}

// TestLargeNodes runs store daemons that have -stored-gib each, as a largeLog, with a real controller, hosts and guests.
// It measures their memory, a restart, and a neighbor's writes while a disk of up to 4 TiB is deleted.
func TestLargeNodes(t *testing.T) {
	if *loadDuration == 0 {
		t.Skip("it needs -large-node-load")
	}
	diskGiB := min(engine.GetStoredGiB(), 4<<10)
	c := startLargeCluster(t, diskGiB)
	c.logMemory("after the start")
	workloadFlags := []string{"--vmm=standin", "--memory=16MiB", "--access=uniform", "--block-sizes=4KiB", "--flush-ratio=0", "--queues=1"}
	c.RunCommand(append([]string{"vm", "create", "neighbor", "--disk-size=64MiB", "--read-ratio=0", "--iops=0", "--queue-depth=1"}, workloadFlags...)...)
	c.RunCommand(append([]string{"vm", "create", "large", "--attach=full-0", "--read-ratio=0.5", "--iops=5000"}, workloadFlags...)...)
	intervals := map[string]metrics.Options{}
	measureInterval := func(name string, run func()) {
		startTime := time.Now()
		run()
		intervals[name] = metrics.Options{Start: startTime, End: time.Now(), GetGroup: func(vmName string) string { return vmName }}
	}
	measureInterval("load", func() { time.Sleep(*loadDuration) })
	c.logMemory("after the load")

	// With one node down, each request needs both others.
	c.stores[2].Kill()
	c.stores[0].Kill()
	measureInterval("restart of one node", func() {
		require.NoError(t, c.stores[0].Start(t.Context()))
		c.WaitForRequests("neighbor", 10)
	})
	require.NoError(t, c.stores[2].Start(t.Context()))
	c.waitUntilHealthy()
	c.WaitForRequests("large", 1000)
	c.logMemory("after the restart")

	c.RunCommand("vm", "delete", "large", "--force")
	c.requireLastWrites("large", "full-0")
	measureInterval("deletion", func() {
		usedBytes := c.GetStore(c.stores[0]).UsedBytes
		c.RunCommand("disk", "delete", "full-0")
		c.WaitUntil("the deletion has begun", func() bool { return c.GetStore(c.stores[0]).UsedBytes < usedBytes-diskGiB<<30/100 })
		time.Sleep(3 * *loadDuration) // All of 4 TiB takes minutes.
	})
	c.logMemory("during the deletion")
	require.NoError(t, c.Stop())
	report, err := check.Run(c.HistoryDirectory)
	require.NoError(t, err)
	require.True(t, report.IsClean(), "%+v", report)
	for name, options := range intervals {
		result, err := metrics.Compute(c.HistoryDirectory, options)
		require.NoError(t, err)
		t.Logf("%s: %s; latency in ms of the neighbor %+v, and of the large disk %+v", name, options.End.Sub(options.Start), result.Groups["neighbor"].RequestLatency, result.Groups["large"].RequestLatency)
	}
}
