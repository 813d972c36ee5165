package storage

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

func (c *testCluster) requireRefusal(command, expectedError string) {
	c.T.Helper()
	output, err := c.TryCommand(strings.Fields(command)...)
	require.Error(c.T, err, output)
	require.Contains(c.T, output, expectedError)
}

// The sizes give one segment, two contiguous ones, and stripes.
func TestGrownDiskKeepsItsDataAndTakesMore(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	for _, sizeMiB := range []int{4, 72, 264} {
		name := fmt.Sprint("disk-", sizeMiB)
		contents := c.importDisk(name, 4, fmt.Sprintf("--size=%dMiB", sizeMiB))
		grownMiB := max(sizeMiB+8, 136)
		c.RunCommand("disk", "resize", name, fmt.Sprintf("--size=%dMiB", grownMiB))
		require.True(t, bytes.Equal(slices.Concat(contents, make([]byte, (grownMiB-4)<<20)), c.ExportDisk(name)))
		if sizeMiB == 264 {
			continue
		}
		path, contents := c.CreateImage(grownMiB)
		c.RunCommand("disk", "import", name, path, "--overwrite")
		c.RequireContents(name, contents)
	}
	c.requireRefusal("disk resize disk-4 --size=8MiB", "cannot shrink")
	c.requireRefusal("disk resize disk-4 --size=65TiB", "expected a multiple of 4096 up to")
	c.requireRefusal("disk resize absent --size=8MiB", "absent")
	c.requireRefusal("disk update disk-4 --max-iops=1", "at least 10")
	c.requireRefusal("disk update disk-4", "max-iops")
}

func TestGrowthNeedsOnlyAQuorumAndSurvivesARestore(t *testing.T) {
	c := startCluster(t, clusterOptions{hostCount: 2})
	c.RunCommand("disk", "create", "data", "--size=4MiB")
	c.createVM("db", "--disk-size=1GiB")
	restore := c.backUpController()
	c.killStores(c.stores[0])
	c.RunCommand("disk", "resize", "data", "--size=8MiB")
	c.RunCommand("disk", "resize", "db-0", "--size=4TiB")
	path, contents := c.CreateImage(8)
	c.RunCommand("disk", "import", "data", path, "--overwrite")

	c.killStores(c.stores[1])
	c.WaitUntil("the disk has no quorum", func() bool { return c.GetDisk("data").WaitingSegmentCount > 0 })
	c.requireRefusal("disk resize data --size=16MiB", "has no quorum")
	c.startStores(c.stores[0], c.stores[1])

	restore()
	require.NoError(t, c.WaitUntilReady(t.Context()))
	c.WaitUntil("the records have the sizes", func() bool {
		return c.GetDisk("data").SizeBytes == 8<<20 && c.GetVM("db").Spec.Disks[0].SizeBytes == 4<<40 && c.GetDisk("data").DegradedSegmentCount == 0
	})
	c.RequireContents("data", contents)
	c.RunCommand("vm", "migrate", "db", "--max-pause=1m")
	c.WaitForRequests("db", 100)
}

func TestSettingsRaceWithMigrationsAndCrashes(t *testing.T) {
	const failoverRound = 3
	c := startCluster(t, clusterOptions{hostCount: 2})
	c.createVM("db", "--disk-size=8MiB")
	for round, disturb := range []func(){
		func() { c.RunCommand("vm", "migrate", "db", "--max-pause=1m") },
		func() { _, _ = c.TryCommand("vm", "migrate", "db", "--max-pause=1ns", "--attempts=1") }, // It rolls back.
		func() { c.restartNode(c.GetNode(c.GetVM("db").Host)) },
		func() { c.restartNode(c.GetNode("controller-0")) },
	} {
		request := &apiv1.UpdateDiskRequest{Name: "db-0", SizeBytes: new(uint64(round+1) << 30), MaxIops: new(uint64(5000 + round))}
		result := make(chan error, 1)
		go func() {
			_, err := c.Operator.UpdateDisk(c.Context, request)
			result <- err
		}()
		disturb()
		// A request without settings only waits for the recorded ones. Only a new leader may refuse the original unrecorded.
		repeated := &apiv1.UpdateDiskRequest{Name: "db-0"}
		if err := <-result; err != nil && round == failoverRound && strings.Contains(err.Error(), "has no quorum") {
			repeated = request
		} else if err != nil {
			require.ErrorContains(t, err, "is disconnected")
		}
		c.WaitUntil("the guest has the settings", func() bool {
			_, err := c.Operator.UpdateDisk(c.Context, repeated)
			return err == nil
		})
		spec := c.GetVM("db").Spec.Disks[0]
		require.Equal(t, [2]uint64{*request.SizeBytes, *request.MaxIops}, [2]uint64{spec.SizeBytes, spec.MaxIops})
		c.WaitForRequests("db", 100)
	}
	require.Zero(t, c.GetGuestStatus("db").ErrorCount)
}

// It asserts only the upper bound, which a busy machine cannot break.
func TestLimitHoldsThroughMigrationsAndAnAgentRestart(t *testing.T) {
	const maxIOPS, queueDepth = 1000, 512
	c := startCluster(t, clusterOptions{hostCount: 2})
	c.createVM("db", "--iops=0", fmt.Sprint("--queue-depth=", queueDepth))
	require.Contains(t, c.RunCommand("disk", "update", "db-0", fmt.Sprint("--max-iops=", maxIOPS)), "limited to 1000 IOPS")
	c.WaitForRequests("db", 2*queueDepth)
	startTime, startCount := time.Now(), c.GetGuestStatus("db").CompletedCount
	for range 4 {
		c.RunCommand("vm", "migrate", "db", "--max-pause=1m")
		c.WaitForRequests("db", 3*maxIOPS/2)
	}
	require.NoError(t, c.GetNode(c.GetVM("db").Host).Replace(c.Context))
	c.WaitForRequests("db", maxIOPS)
	completedCount := c.GetGuestStatus("db").CompletedCount - startCount
	seconds := time.Since(startTime).Seconds()
	t.Logf("%.0f IOPS at a limit of %d", float64(completedCount)/seconds, maxIOPS)
	// A slow store can have a whole queue at the start.
	require.Less(t, float64(completedCount-queueDepth)/seconds, 1.05*maxIOPS)
	require.Contains(t, c.RunCommand("disk", "update", "db-0", "--max-iops=0"), "no limit")
	c.WaitForRequests("db", 10*maxIOPS)
}
