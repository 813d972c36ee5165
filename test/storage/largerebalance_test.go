package storage

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/history/metrics"
)

var (
	rebalancedGiB = flag.Uint64("rebalanced-gib", 0, "least data that TestWavesDuringPowerLossAndRebalance moves; it stores twice that under $TMPDIR")
	filledGiB     = flag.Uint64("filled-gib", 0, "data of TestNewNodeFillsAndDeadNodeIsRebuilt; it stores four times that under $TMPDIR")
)

// sumUsedBytes returns the data on nodes, and what they lack of their shares.
func (c *testCluster) sumUsedBytes(nodes []*cluster.Node) (usedBytes, remainingBytes uint64) {
	stores, err := c.Operator.ListAllStores(c.Context, &apiv1.ListStoresRequest{})
	require.NoError(c.T, err)
	for _, node := range nodes {
		for _, store := range stores {
			if store.Name == node.Name {
				usedBytes, remainingBytes = usedBytes+store.UsedBytes, remainingBytes+store.RebalanceRemainingBytes
			}
		}
	}
	return usedBytes, remainingBytes
}

// TestWavesDuringPowerLossAndRebalance grows a store from 6 to 24 nodes. Waves over all hosts run until the
// rebalance has ended. Meanwhile a source and a target of the moves lose power, one after the other.
func TestWavesDuringPowerLossAndRebalance(t *testing.T) {
	if *rebalancedGiB == 0 {
		t.Skip("it needs -rebalanced-gib")
	}
	const storeCount, initialStoreCount, hostCount, vmCount, disksPerVM = 24, 6, 4, 12, 8
	expectedBytes := *rebalancedGiB << 30
	c := &testCluster{Fixture: clustertest.StartFixture(t, cluster.Config{
		Size: cluster.Size{StoreCount: storeCount, HostCount: hostCount, ControllerCount: 3}, HistoryDirectory: t.TempDir(), EnableFaults: true,
		Flags: map[pki.Role][]string{
			pki.RoleStore:      {"--volatile-writes", "--log-file-size=8MiB"},
			pki.RoleController: {fmt.Sprintf("--min-rebalance=%dB", expectedBytes/256)},
		},
	})}
	c.stores, c.Timeout = c.GetNodes(pki.RoleStore), 10*time.Minute
	initial, added := c.stores[:initialStoreCount], c.stores[initialStoreCount:]
	for _, node := range added {
		c.RunCommand("store", "remove", node.Name)
	}
	// The added nodes take at least 90% of three quarters of the three copies.
	diskMiB := expectedBytes * 16 / 10 / 3 / (vmCount * disksPerVM) >> 20
	var vmNames, hostNames []string
	for index := range vmCount {
		vmNames = append(vmNames, fmt.Sprint("vm-", index))
		c.createVM(vmNames[index], fmt.Sprint("--disks=", disksPerVM), fmt.Sprintf("--disk-size=%dMiB", diskMiB), "--prefill", "--iops=200", "--access=zipf")
	}
	for _, name := range vmNames {
		c.WaitUntil(name+" has filled its disks", func() bool { return c.GetGuestStatus(name).Phase == apiv1.GuestPhase_GUEST_PHASE_RUNNING })
	}
	for _, node := range c.GetNodes(pki.RoleHost) {
		hostNames = append(hostNames, node.Name)
	}
	hostsPath := filepath.Join(t.TempDir(), "hosts")
	require.NoError(t, os.WriteFile(hostsPath, []byte(strings.Join(hostNames, "\n")), 0o600))
	waveCount := 0
	runWavesUntil := func(description string, condition func(movedBytes, remainingBytes uint64) bool) {
		c.WaitUntil(description, func() bool {
			c.RunCommand("wave", "start", "--hosts="+hostsPath, "--no-reboot", "--health-period=100ms", "--max-pause=30s", "--pause-limit=30s")
			waveCount++
			return condition(c.sumUsedBytes(added))
		})
	}

	for _, node := range added {
		c.RunCommand("store", "add", node.Name)
	}
	startTime := time.Now()
	c.WaitUntil("the rebalance has begun", func() bool { movedBytes, _ := c.sumUsedBytes(added); return movedBytes > expectedBytes/100 })
	for index, node := range []*cluster.Node{initial[0], added[0]} {
		movedBytes, remainingBytes := c.sumUsedBytes(added)
		require.True(t, index > 0 || remainingBytes > 0, "the rebalance has ended before the first power loss")
		t.Logf("%s loses power after %s, with %d MiB moved and %d MiB to move", node.Name, time.Since(startTime), movedBytes>>20, remainingBytes>>20)
		require.NoError(t, node.PowerOff())
		runWavesUntil("a wave has ended without "+node.Name, func(_, _ uint64) bool { return true })
		c.startStores(node)
	}
	runWavesUntil("the rebalance has ended", func(movedBytes, remainingBytes uint64) bool {
		return movedBytes >= expectedBytes && remainingBytes == 0
	})
	c.waitForRedundancy()
	c.WaitUntil("every segment has exactly three replicas, which all vote", func() bool {
		stores, err := c.Operator.ListAllStores(c.Context, &apiv1.ListStoresRequest{})
		require.NoError(t, err)
		var replicaCount, unfinishedCount uint32
		for _, store := range stores {
			replicaCount += store.SegmentCount
			unfinishedCount += store.RebuildingSegmentCount + store.DegradedSegmentCount + store.OrphanSegmentCount
		}
		return unfinishedCount == 0 && replicaCount == 3*c.GetStatus().SegmentCount
	})
	movedBytes, _ := c.sumUsedBytes(added)
	t.Logf("%d MiB moved in %s, during %d waves\n%s", movedBytes>>20, time.Since(startTime), waveCount, c.RunCommand("store", "list"))
	t.Logf("%+v", c.FinishAndCheck(vmNames...))
}

// TestNewNodeFillsAndDeadNodeIsRebuilt logs the rate at which a fourth node takes its share, that at
// which it is rebuilt after a wipe, and the latency of a neighbor's writes at depth 1 meanwhile.
func TestNewNodeFillsAndDeadNodeIsRebuilt(t *testing.T) {
	if *filledGiB == 0 {
		t.Skip("it needs -filled-gib")
	}
	const vmCount, disksPerVM = 4, 8
	c := &testCluster{Fixture: clustertest.StartFixture(t, cluster.Config{
		Size: cluster.Size{StoreCount: 4, HostCount: 2, ControllerCount: 1}, HistoryDirectory: t.TempDir(), OmitReplicaRecords: true,
		Flags: map[pki.Role][]string{pki.RoleController: {"--min-rebalance=64MiB"}},
	})}
	added := c.GetNodes(pki.RoleStore)[3:]
	c.RunCommand("store", "remove", added[0].Name)
	vmNames := []string{"neighbor"}
	c.createVM("neighbor", "--disks=1", "--disk-size=16MiB", "--queue-depth=1", "--iops=0", "--read-ratio=0", "--flush-ratio=0", "--block-sizes=4KiB")
	for index := range vmCount {
		name := fmt.Sprint("vm-", index)
		c.createVM(name, fmt.Sprint("--disks=", disksPerVM), fmt.Sprintf("--disk-size=%dMiB", *filledGiB<<10/(vmCount*disksPerVM)), "--prefill", "--iops=200")
		c.WaitUntil(name+" has filled its disks", func() bool { return c.GetGuestStatus(name).Phase == apiv1.GuestPhase_GUEST_PHASE_RUNNING })
		vmNames = append(vmNames, name)
	}
	intervals := map[string]metrics.Options{}
	measureCopy := func(stage string) {
		waitForBytes := func(minBytes uint64) (usedBytes uint64) {
			c.WaitUntil(stage, func() bool { usedBytes, _ = c.sumUsedBytes(added); return usedBytes >= minBytes })
			return usedBytes
		}
		// The node takes at least 90% of three quarters of the data.
		startBytes, startTime := waitForBytes(*filledGiB<<30/50), time.Now()
		endBytes, endTime := waitForBytes(*filledGiB<<30*6/10), time.Now()
		t.Logf("%s: %.0f MiB/s", stage, float64(endBytes-startBytes)/(1<<20)/endTime.Sub(startTime).Seconds())
		intervals[stage] = metrics.Options{Start: startTime, End: endTime, GetGroup: func(vmName string) string { return vmName }}
		c.WaitUntil("the moves have ended", func() bool { _, remainingBytes := c.sumUsedBytes(added); return remainingBytes == 0 })
		c.waitForRedundancy()
	}
	c.RunCommand("store", "add", added[0].Name)
	measureCopy("fill")
	c.wipeStore(added[0])
	measureCopy("rebuild")
	c.FinishAndCheck(vmNames...)
	for stage, options := range intervals {
		result, err := metrics.Compute(c.HistoryDirectory, options)
		require.NoError(t, err)
		t.Logf("%s: the neighbor's latency in ms is %+v", stage, result.Groups["neighbor"].RequestLatency)
	}
}
