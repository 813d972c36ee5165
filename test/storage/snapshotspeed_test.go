package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/history"
	"drainless/internal/testing/history/catalog"
)

// startSpeedCluster skips the test unless DRAINLESS_SPEED_DIRECTORY names a tmpfs with 40 GiB.
func startSpeedCluster(t *testing.T, storeCount int, historyDirectory string) *testCluster {
	if os.Getenv("DRAINLESS_SPEED_DIRECTORY") == "" {
		t.Skip("it only prints figures; set DRAINLESS_SPEED_DIRECTORY")
	}
	t.Setenv("TMPDIR", os.Getenv("DRAINLESS_SPEED_DIRECTORY"))
	directory, err := os.MkdirTemp("", "drainless-speed-") //nolint:usetesting // t.TempDir may already be in another TMPDIR.
	require.NoError(t, err)
	return &testCluster{Fixture: clustertest.StartFixture(t, cluster.Config{
		Size: cluster.Size{StoreCount: storeCount, ControllerCount: 1, HostCount: 1}, StoreDirectory: directory, TemporaryDirectories: []string{directory},
		HistoryDirectory: historyDirectory, OmitReplicaRecords: true,
	})}
}

func (c *testCluster) timeCommand(arguments ...string) {
	start := time.Now()
	lines := strings.Split(strings.TrimSpace(c.RunCommand(arguments...)), "\n")
	c.T.Logf("%s: %s", time.Since(start).Round(time.Millisecond), lines[len(lines)-1])
}

func TestSpeedOfSnapshotOfLargeDisk(t *testing.T) {
	directory := t.TempDir()
	c := startSpeedCluster(t, 3, directory)
	c.createVM("vm", "--disk-size=4TiB", "--iops=5000", "--block-sizes=4KiB")
	time.Sleep(2 * time.Second)
	baselineTime := clock.Now()
	time.Sleep(6 * time.Second)
	const roundCount, window = 20, 250 * time.Millisecond
	commands := []string{"snapshot create s%d --vm=vm", "disk resize vm-0 --size=42%02dGiB", "snapshot list --vm=none-%d"}
	var startTimes []time.Duration
	maxDurations := make([]time.Duration, len(commands))
	for index := range roundCount * len(commands) {
		kind := index % len(commands)
		startTimes = append(startTimes, clock.Now())
		c.RunCommand(strings.Fields(fmt.Sprintf(commands[kind], index))...)
		maxDurations[kind] = max(maxDurations[kind], clock.Now()-startTimes[index])
		time.Sleep(window)
	}
	endTime := clock.Now()
	c.RunCommand("vm", "stop", "vm")
	c.timeCommand("snapshot", "create", "stopped", "--vm=vm")
	paths, _, err := catalog.ListFiles(directory)
	require.NoError(t, err)
	submissionTimes, maxLatencies := map[history.RequestID]time.Duration{}, make([]time.Duration, len(commands))
	var maxBaselineLatency time.Duration
	require.NoError(t, catalog.ReadGuestFile(paths[0], func(_ *history.GuestHeader, record *history.GuestRecord) error {
		if record.Kind == history.KindSubmission {
			submissionTimes[record.Submission.ID] = record.Time
		}
		if record.Kind != history.KindCompletion || record.Time < baselineTime || record.Time > endTime {
			return nil
		}
		maxLatency := &maxBaselineLatency
		if count, _ := slices.BinarySearch(startTimes, record.Time); count > 0 {
			maxLatency = &maxLatencies[(count-1)%len(commands)]
		}
		*maxLatency = max(*maxLatency, record.Time-submissionTimes[record.Completion.ID])
		return nil
	}))
	t.Logf("snapshot, resize, neither: slowest command %v, slowest request %v; before any snapshot %v", maxDurations, maxLatencies, maxBaselineLatency)
}

// measureIOPS runs a closed loop of 4 KiB requests on a disk.
func (c *testCluster) measureIOPS(diskName string, readRatio int, duration time.Duration) float64 {
	c.createVM("vm", "--attach="+diskName, fmt.Sprint("--read-ratio=", readRatio), "--iops=0", "--block-sizes=4KiB", "--queues=2", "--queue-depth=64")
	c.WaitForRequests("vm", 1000)
	firstCount, start := c.GetGuestStatus("vm").CompletedCount, time.Now()
	time.Sleep(duration)
	iops := float64(c.GetGuestStatus("vm").CompletedCount-firstCount) / time.Since(start).Seconds()
	c.RunCommand("vm", "stop", "vm")
	c.RunCommand("vm", "delete", "vm")
	return iops
}

func TestSpeedWith32Snapshots(t *testing.T) {
	c := startSpeedCluster(t, 3, "")
	diskNames, directory := []string{"plain", "layered"}, t.TempDir()
	for _, name := range diskNames {
		c.RunCommand("disk", "create", name, "--size=2GiB")
		c.createVM(name, "--attach="+name, "--prefill", "--read-ratio=0", "--iops=20000", "--block-sizes=4KiB")
		c.WaitUntil("the disk is filled", func() bool { return c.GetGuestStatus(name).Phase == apiv1.GuestPhase_GUEST_PHASE_RUNNING })
	}
	for index := range 29 {
		c.RunCommand("snapshot", "create", fmt.Sprint("s", index), "--disk=layered")
		c.WaitForRequests("layered", 3000)
	}
	for _, name := range diskNames {
		c.RunCommand("vm", "stop", name)
		c.RunCommand("vm", "delete", name)
	}
	var writeIOPS, readIOPS [2]float64
	for round := range 3 {
		c.RunCommand("snapshot", "create", fmt.Sprint("s", 29+round), "--disk=layered")
		for index, name := range diskNames {
			writeIOPS[index] += c.measureIOPS(name, 0, time.Second) / 3
		}
	}
	for _, index := range []int{0, 1, 1, 0, 0, 1, 1, 0} {
		readIOPS[index] += c.measureIOPS(diskNames[index], 1, 2*time.Second) / 4
	}
	t.Logf("IOPS without and with snapshots: overwrites %.0f, reads %.0f", writeIOPS, readIOPS)
	c.RunCommand("disk", "delete", "plain")
	c.timeCommand("disk", "export", "layered", filepath.Join(directory, "s0"), "--snapshot=s0")
	for _, name := range []string{"s1", "s4", "s16", "s28"} {
		c.timeCommand("disk", "export", "layered", filepath.Join(directory, name), "--snapshot", name, "--since", filepath.Join(directory, "s0"))
	}
	c.timeCommand("disk", "clone", "layered", "copy", "--snapshot=s28")
}

func TestSpeedOfClone(t *testing.T) {
	for _, storeCount := range []int{3, 8} {
		t.Run(fmt.Sprint(storeCount, "-store-nodes"), func(t *testing.T) {
			c := startSpeedCluster(t, storeCount, "")
			c.importDisk("data", 2048)
			c.RunCommand("snapshot", "create", "base", "--disk=data")
			c.timeCommand("disk", "clone", "data", "copy", "--snapshot=base")
			t.Log("the clone is on", c.GetDisk("copy").Stores)
		})
	}
}
