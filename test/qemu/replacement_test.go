//go:build qemu

package qemu

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster"
	"drainless/internal/testing/fault"
)

var (
	stallGuestCount = flag.Int("stall-guests", 0, "guests in TestMeasureAgentStalls, which is skipped without any")
	stallIOPS       = flag.Int("stall-iops", 500, "requests a second of each of those guests")
	stallActions    = flag.String("stall-actions", "nothing,resize,replacement,SIGKILL", "what happens during the measurements")
	stallDiskSize   = flag.String("stall-disk-size", "64MiB", "size of the data disk of each of those guests, below 5TiB")
)

func TestLinuxNoticesNoReplacement(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		c.skipOlderVersionIfShort()
		v := c.createLinuxVM(2, "")
		v.waitForBootCount(1)
		v.startFio(4)
		v.setStorageLatency(fault.StorageLatency{Latency: 100 * time.Millisecond})
		host := v.GetNode("host-0")
		for range 3 {
			v.waitForPendingRequests(100)
			require.NoError(t, host.Replace(v.getContext()))
			waitUntil(t, "the new agent reaches the guest", func() bool {
				_, err := v.tryCommand("vm", "console", v.name)
				return err == nil
			})
		}
		log, err := os.ReadFile(host.LogPath)
		require.NoError(t, err)
		require.Equal(t, 3, strings.Count(string(log), "disk_count=2 "))
		require.NotContains(t, string(log), "must reconnect")
		v.migrate()
		v.setStorageLatency(fault.StorageLatency{})
		v.stopFio()
		v.requireCleanKernelLog()
	})
}

// TestMeasureAgentStalls prints the longest request that fio sees in any guest of one host.
func TestMeasureAgentStalls(t *testing.T) {
	if *stallGuestCount == 0 {
		t.Skip("a measurement; see -stall-guests")
	}
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		guests := make([]*testVM, *stallGuestCount)
		for index := range guests {
			name := fmt.Sprint("guest-", index)
			c.runCommand("disk", "import", name+"-root", filepath.Join(*guestDirectory, "root.img"))
			guests[index] = c.createVM(name, 1, append(getLinuxFlags("")[1:], "--attach="+name+"-root", "--disk-size="+*stallDiskSize)...)
		}
		for _, v := range guests {
			v.waitForBootCount(1)
		}
		host, restartDelay := c.GetNode("host-0"), readRestartDelay(t)
		for round := range 3 {
			measureStall(t, "nothing", guests, func() {})
			measureStall(t, "resize", guests, func() {
				startTime := time.Now()
				c.runCommand("disk", "resize", guests[round%len(guests)].name+"-1", fmt.Sprintf("--size=%dTiB", 5+round))
				t.Log("disk resize took", time.Since(startTime))
			})
			measureStall(t, "replacement", guests, func() { require.NoError(t, host.Replace(c.getContext())) })
			measureStall(t, "SIGKILL", guests, func() {
				host.Kill()
				time.Sleep(restartDelay)
				require.NoError(t, host.Start(c.getContext()))
			})
		}
		log, err := os.ReadFile(host.LogPath)
		require.NoError(t, err)
		t.Log(regexp.MustCompile(`disk_count=.*`).FindAllString(string(log), -1))
	}, func(config *cluster.Config) { config.EnableFaults = false })
}

func readRestartDelay(t *testing.T) time.Duration {
	unit, err := os.ReadFile("../../packaging/systemd/drainless-host.service")
	require.NoError(t, err)
	delay, err := time.ParseDuration(string(regexp.MustCompile(`(?m)^RestartSec=(.*)$`).FindSubmatch(unit)[1]))
	require.NoError(t, err)
	return delay
}

// measureStall runs action while each guest submits random requests.
func measureStall(t *testing.T, name string, guests []*testVM, action func()) {
	if !strings.Contains(*stallActions, name) {
		return
	}
	const (
		rampTime, runTime = 3 * time.Second, 4 * time.Second
		// These are the indexes of the maximum total latency, in microseconds, in fio's terse output.
		readLatencyIndex, writeLatencyIndex = 38, 79
	)
	runInAll := func(command string) []string {
		outputs := make([]string, len(guests))
		var group sync.WaitGroup
		for index, v := range guests {
			group.Go(func() { outputs[index] = v.run("%s", command) })
		}
		group.Wait()
		return outputs
	}
	runInAll(`before=$(cat /sys/block/vdb/stat); fio --output-format=terse --thread --name=load --size=64m --filename=/dev/vdb --ioengine=libaio --direct=1 ` +
		`--rw=randrw --bs=4k --iodepth=32 --rate_iops=` + strconv.Itoa(*stallIOPS/2) + ` --time_based --runtime=4 --ramp_time=3 --disk_util=0 --clocksource=clock_gettime ` +
		`>/tmp/stall 2>&1 & until [ $(awk '{ print $5 }' /sys/block/vdb/stat) -gt $(echo $before | awk '{ print $5 }') ]; do sleep 0.2; done`)
	// No other command may run in a guest while any fio measures.
	measured := time.After(rampTime + runTime)
	time.Sleep(rampTime)
	action()
	<-measured
	var maxima []time.Duration
	for _, output := range runInAll(`until grep '^3;' /tmp/stall; do sleep 0.2; done`) {
		fields := strings.Split(output, ";")
		readMicroseconds, readErr := strconv.Atoi(fields[readLatencyIndex])
		writeMicroseconds, writeErr := strconv.Atoi(fields[writeLatencyIndex])
		require.True(t, readErr == nil && writeErr == nil && readMicroseconds > 0, output)
		maxima = append(maxima, time.Duration(max(readMicroseconds, writeMicroseconds))*time.Microsecond)
	}
	slices.Sort(maxima)
	t.Logf("%-11s the longest request of a guest: median %s, worst %s", name, maxima[len(maxima)/2], slices.Max(maxima))
}
