//go:build testhooks

package upgrade

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

var (
	nodeMiB      = flag.Uint64("node-mib", 96, "size of each store node's tmpfs in TestNodesThatAre60PercentFull; from 14,000 on the default cache cannot hold the index")
	roundCount   = flag.Int("overwrite-rounds", 1, "how often TestNodesThatAre60PercentFull overwrites the data after the upgrade")
	overwriteKiB = flag.Uint64("overwrite-kib", 16, "size of the overwrites of TestNodesThatAre60PercentFull")
)

func getUsedPercent(t *testing.T, node *cluster.Node) uint64 {
	var status unix.Statfs_t
	require.NoError(t, unix.Statfs(node.DataDirectory, &status))
	return 100 - 100*status.Bavail/status.Blocks
}

// TestNodesThatAre60PercentFullUpgradeInPlaceAndTakeOverwrites lets the release fill the rest of each
// file system with garbage, upgrades every node under uniform random overwrites, and continues those.
func TestNodesThatAre60PercentFullUpgradeInPlaceAndTakeOverwrites(t *testing.T) {
	t.Parallel()
	const vmCount = 4
	release, directory := clustertest.BuildLatestRelease(t), t.TempDir()
	for index := range 3 {
		path := filepath.Join(directory, "data", fmt.Sprint("store-", index))
		require.NoError(t, os.MkdirAll(path, 0o700))
		err := unix.Mount("tmpfs", path, "tmpfs", 0, fmt.Sprintf("size=%dm,mode=700", *nodeMiB))
		if errors.Is(err, unix.EPERM) {
			t.Skip("mounting needs CAP_SYS_ADMIN")
		}
		require.NoError(t, err)
		t.Cleanup(func() { _ = unix.Unmount(path, unix.MNT_DETACH) })
	}
	c := &mixedCluster{release: release, current: cluster.Program{Binary: clustertest.Build(t)}}
	c.Fixture = clustertest.StartFixture(t, cluster.Config{
		Directory: directory, InitialProgram: release, HistoryDirectory: t.TempDir(), OmitReplicaRecords: true,
		Flags: map[pki.Role][]string{pki.RoleStore: {fmt.Sprintf("--log-file-size=%dKiB", min(*nodeMiB*4, 8<<10))}},
	})
	c.Timeout += time.Duration(*nodeMiB) * 20 * time.Millisecond
	diskMiB, stores := *nodeMiB*60/100/vmCount, c.GetNodes(pki.RoleStore)
	// The pending writes stay within about one log file.
	queueDepthFlag := fmt.Sprint("--queue-depth=", min(max(*nodeMiB/64, 1), 32))
	var vmNames []string
	// The commands start together. The daemons have 28 times their CPU weight, so beside a running guest one could not connect in time.
	var creators errgroup.Group
	c.useReleaseCLI(func() {
		for index := range vmCount {
			name := fmt.Sprint("vm-", index)
			vmNames = append(vmNames, name)
			creators.Go(func() error {
				output, err := c.TryCommand("vm", "create", name, "--vmm=standin", "--memory=16MiB", fmt.Sprintf("--disk-size=%dMiB", diskMiB), "--prefill",
					"--access=uniform", "--read-ratio=0", "--flush-ratio=0", fmt.Sprintf("--block-sizes=%dKiB", *overwriteKiB), "--iops=0", "--queues=1", queueDepthFlag)
				if err != nil {
					return fmt.Errorf("create %s: %w: %s", name, err, output)
				}
				return nil
			})
		}
		require.NoError(t, creators.Wait())
	})
	for _, name := range vmNames {
		c.WaitUntil(name+" has filled its disk", func() bool { return c.GetGuestStatus(name).Phase == apiv1.GuestPhase_GUEST_PHASE_RUNNING })
	}
	countRequests := func() (requestCount uint64) {
		for _, name := range vmNames {
			requestCount += c.GetGuestStatus(name).CompletedCount
		}
		return requestCount
	}
	overwriteData := func(stage string) {
		startTime, startCount, requestCount := time.Now(), countRequests(), vmCount*diskMiB<<10 / *overwriteKiB
		c.WaitUntil("the guests have written the size of their disks", func() bool { return countRequests() >= startCount+requestCount })
		t.Logf("%s: %.0f writes a second; files take %d%% of the capacity", stage, float64(requestCount)/time.Since(startTime).Seconds(), getUsedPercent(t, stores[0]))
	}

	overwriteData("release")
	// Without a free file, the release may refuse repair for as long as the load lasts, so the store nodes go first.
	for _, node := range stores {
		before := c.GetStore(node)
		startTime := time.Now()
		require.NoError(t, node.Restart(t.Context(), c.current))
		c.WaitUntil(node.Name+" has removed the files that it does not need", func() bool { return getUsedPercent(t, node) < 90 })
		c.WaitUntil(node.Name+" is connected and reports all of the data", func() bool {
			store := c.GetStore(node)
			return store.State == apiv1.StoreState_STORE_STATE_CONNECTED && store.UsedBytes >= vmCount*diskMiB<<20
		})
		require.Equal(t, before.Incarnation, c.GetStore(node).Incarnation, "%s has not kept its data", node.Name)
		c.WaitForRequests(vmNames[0], 100)
		t.Logf("%s is upgraded after %s", node.Name, time.Since(startTime))
	}
	c.WaitUntil("no segment is degraded", func() bool { return c.GetStatus().DegradedSegmentCount == 0 })
	for _, node := range slices.Concat(c.GetNodes(pki.RoleController), c.GetNodes(pki.RoleHost)) {
		require.NoError(t, node.Restart(t.Context(), c.current))
		require.NoError(t, c.WaitUntilReady(t.Context()))
	}
	c.waitForFeatures()
	for round := range *roundCount {
		overwriteData(fmt.Sprint("round ", round))
	}
	c.waitUntilHealthy()
	c.FinishAndCheck(vmNames...)
}
