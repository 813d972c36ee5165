package storage

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/fault"
)

func TestSegmentIsDegradedWhileFullNodeLacksItsData(t *testing.T) {
	c := startCluster(t, clusterOptions{capacitiesMiB: []int{64, 64, 8}})
	c.createVM("vm", "--disk-size=12MiB", "--prefill", "--read-ratio=1")
	c.WaitUntil("the disk is written", func() bool { return c.GetStore(c.stores[0]).UsedBytes >= 12<<20 })
	c.RunCommand("vm", "stop", "vm")
	c.waitUntilDegraded("vm-0")
	// The new process has refused no write of the guest.
	c.killStores(c.stores[2])
	c.startStores(c.stores[2])
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		require.Positive(t, c.GetDisk("vm-0").DegradedSegmentCount)
	}
}

func TestReplicasLeaveSharedFailureDomain(t *testing.T) {
	c := startCluster(t, clusterOptions{storeCount: 4})
	expected := c.importDisk("data", 2)
	members, others := c.splitStores("data")
	c.killStores(others[0], members[0])
	c.restartNode(members[0], "--failure-domain="+members[1].Name)
	c.startStores(members[0])
	time.Sleep(2 * time.Second)
	require.Positive(t, c.GetDisk("data").DegradedSegmentCount)
	c.startStores(others[0])
	c.waitForRedundancy()
	require.Contains(t, c.GetDisk("data").Stores, others[0].Name)
	c.killStores(members[:2]...)
	c.RequireContents("data", expected)
}

func TestSegmentIsDegradedUntilReturnedNodeHasCaughtUp(t *testing.T) {
	const sizeMiB = 12
	c := startCluster(t, clusterOptions{storeFlags: []string{"--repair-rate=4MiB"}})
	c.RunCommand("disk", "create", "data", fmt.Sprint("--size=", sizeMiB, "MiB"))
	c.waitForRedundancy()
	c.killStores(c.stores[2])
	expected := c.importDisk("data", sizeMiB, "--overwrite")
	c.startStores(c.stores[2])
	c.waitForRedundancy()
	c.stores[2].Kill()
	for offset := 1<<20 - pageBytes; offset < len(expected); offset += 1 << 20 {
		c.corruptBlock(c.stores[2], expected[offset:][:pageBytes]) // It requires a copy of the block.
	}
}

// The node is replaced only by the second leader, so no delay of a sample can miss the degraded state.
func TestMostlyStoppedNodeIsReportedAndReplaced(t *testing.T) {
	c := startCluster(t, clusterOptions{storeCount: 4})
	expected := c.importDisk("data", 2)
	c.waitForRedundancy()
	members, _ := c.splitStores("data")
	stopBrieflyUntil := func(condition string, check func() bool) {
		c.WaitUntil(condition, func() bool {
			require.NoError(t, members[0].Signal(syscall.SIGSTOP))
			time.Sleep(900 * time.Millisecond)
			require.NoError(t, members[0].Signal(syscall.SIGCONT))
			time.Sleep(90 * time.Millisecond)
			return check()
		})
	}
	stopBrieflyUntil("the disk is degraded", func() bool { return c.GetDisk("data").DegradedSegmentCount > 0 })
	program := c.program
	program.Environment = []string{"DRAINLESS_CONTROLLER_STORE_DEAD_AFTER=3s"}
	require.NoError(t, c.GetNode("controller-0").Restart(t.Context(), program))
	require.NoError(t, c.WaitUntilReady(t.Context()))
	stopBrieflyUntil("the node has no replica", func() bool { return c.GetStore(members[0]).SegmentCount == 0 })
	c.RequireContents("data", expected)
}

func requireExitCodeOne(t *testing.T, err error) {
	t.Helper()
	var exitError *exec.ExitError
	require.ErrorAs(t, err, &exitError)
	require.Equal(t, 1, exitError.ExitCode())
}

func TestExportWithoutQuorumFails(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.importDisk("data", 1)
	c.killStores(c.stores[:2]...)
	c.wipeStore(c.stores[0])
	c.wipeStore(c.stores[1])
	output, err := c.TryCommand("disk", "export", "data", c.directory+"/export")
	requireExitCodeOne(t, err)
	require.Contains(t, output, "quorum")
}

func TestDeletingDiskEndsItsImport(t *testing.T) {
	c := startCluster(t, clusterOptions{storageLatency: 2 * time.Second})
	path, _ := c.CreateImage(64)
	var output string
	result := make(chan error, 1)
	go func() {
		var err error
		output, err = c.TryCommand("disk", "import", "data", path)
		result <- err
	}()
	c.WaitUntil("the import writes", func() bool { return c.GetStore(c.stores[0]).UsedBytes >= 1<<20 })
	c.RunCommand("disk", "delete", "data")
	requireExitCodeOne(t, <-result)
	require.Regexp(t, "deleted|does not exist|not found", output)
}

func TestNodeWithASlowNetworkPathIsReportedUntilItRecovers(t *testing.T) {
	c := startCluster(t, clusterOptions{storageLatency: time.Microsecond})
	c.createVM("vm", "--disk-size=4MiB", "--read-ratio=0", "--iops=20")
	setDelay := func(delay time.Duration) {
		require.NoError(t, c.stores[0].UpdateFaults(t.Context(), func(settings *fault.Settings) {
			settings.Links = []fault.LinkFault{{Peer: "host-0", Delay: delay}, {Peer: "store-1", Delay: delay}, {Peer: "store-2", Delay: delay}}
		}))
	}
	setDelay(150 * time.Millisecond)
	c.WaitUntil("the node is reported", func() bool { return c.GetStore(c.stores[0]).Problem == "is slower than its peers" })
	c.waitUntilDegraded("vm-0")
	c.RunCommand("vm", "stop", "vm")
	setDelay(0)
	c.waitForRedundancy()
}
