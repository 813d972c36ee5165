package storage

import (
	"fmt"
	"os"
	"path/filepath"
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
func startSpeedCluster(t *testing.T, historyDirectory string) *testCluster {
	if os.Getenv("DRAINLESS_SPEED_DIRECTORY") == "" {
		t.Skip("it only prints figures; set DRAINLESS_SPEED_DIRECTORY")
	}
	t.Setenv("TMPDIR", os.Getenv("DRAINLESS_SPEED_DIRECTORY"))
	directory, err := os.MkdirTemp("", "drainless-speed-") //nolint:usetesting // t.TempDir may already be in another TMPDIR.
	require.NoError(t, err)
	return &testCluster{Fixture: clustertest.StartFixture(t, cluster.Config{
		Size: cluster.Size{StoreCount: 3, ControllerCount: 1, HostCount: 1}, StoreDirectory: directory, TemporaryDirectories: []string{directory},
		HistoryDirectory: historyDirectory, OmitReplicaRecords: true,
	})}
}

func (c *testCluster) timeCommand(arguments ...string) {
	start := time.Now()
	output := c.RunCommand(arguments...)
	c.T.Logf("%s: %s", time.Since(start).Round(time.Millisecond), output)
}

func TestSpeedOfSnapshotOfLargeDisk(t *testing.T) {
	directory := t.TempDir()
	c := startSpeedCluster(t, directory)
	c.createVM("vm", "--disk-size=4TiB", "--iops=5000", "--block-sizes=4KiB")
	time.Sleep(10 * time.Second)
	const window = 300 * time.Millisecond
	var startTimes []time.Duration
	for index := range 40 {
		startTimes = append(startTimes, clock.Now())
		if index%2 == 0 {
			c.timeCommand("snapshot", "create", fmt.Sprint("s", index), "--vm=vm")
		} else {
			c.RunCommand("snapshot", "list")
		}
		time.Sleep(2 * window)
	}
	c.RunCommand("vm", "stop", "vm")
	c.timeCommand("snapshot", "create", "stopped", "--vm=vm")
	paths, _, err := catalog.ListFiles(directory)
	require.NoError(t, err)
	submissionTimes, maxLatencies := map[history.RequestID]time.Duration{}, make([]time.Duration, len(startTimes))
	require.NoError(t, catalog.ReadGuestFile(paths[0], func(_ *history.GuestHeader, record *history.GuestRecord) error {
		if record.Kind == history.KindSubmission {
			submissionTimes[record.Submission.ID] = record.Time
		}
		for index, start := range startTimes {
			if submitted := submissionTimes[record.Completion.ID]; record.Kind == history.KindCompletion && record.Time > start && submitted < start+window {
				maxLatencies[index] = max(maxLatencies[index], record.Time-submitted)
			}
		}
		return nil
	}))
	t.Logf("slowest request, alternately with a snapshot and without: %v", maxLatencies)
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
	c := startSpeedCluster(t, "")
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
	for index := 29; index < 32; index++ {
		c.RunCommand("snapshot", "create", fmt.Sprint("s", index), "--disk=layered")
		t.Logf("overwrites: %.0f IOPS without snapshots, %.0f with", c.measureIOPS("plain", 0, 1500*time.Millisecond), c.measureIOPS("layered", 0, 1500*time.Millisecond))
	}
	for range 3 {
		t.Logf("reads: %.0f IOPS without snapshots, %.0f with", c.measureIOPS("plain", 1, 3*time.Second), c.measureIOPS("layered", 1, 3*time.Second))
	}
	c.RunCommand("disk", "delete", "plain")
	c.timeCommand("disk", "export", "layered", filepath.Join(directory, "s0"), "--snapshot=s0")
	for _, name := range []string{"s1", "s4", "s16", "s28"} {
		c.timeCommand("disk", "export", "layered", filepath.Join(directory, name), "--snapshot", name, "--since", filepath.Join(directory, "s0"))
	}
	for _, name := range []string{"s0", "s16", "s31"} {
		c.timeCommand("disk", "clone", "layered", "copy", "--snapshot", name)
		c.RunCommand("disk", "delete", "copy")
	}
}
