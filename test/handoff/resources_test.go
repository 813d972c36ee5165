package handoff

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
)

// listResources names the guest processes and the agents' TCP sockets.
func listResources(c *clustertest.LoadedFixture) (resources []string) {
	guestPIDs, err := c.ListGuestPIDs()
	assert.NoError(c.T, err)
	for _, pid := range guestPIDs {
		resources = append(resources, fmt.Sprint("guest ", pid))
	}
	for _, host := range c.GetNodes(pki.RoleHost) {
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", host.GetPID()))
		assert.NoError(c.T, err)
		for _, path := range paths {
			protocol := make([]byte, 32)
			length, err := unix.Getxattr(path, "system.sockprotoname", protocol)
			if err != nil || !strings.HasPrefix(string(protocol[:length]), "TCP") {
				continue
			}
			if socket, err := os.Readlink(path); err == nil {
				resources = append(resources, host.Name+" "+socket)
			}
		}
	}
	return resources
}

func TestPauseOpensNoConnectionAndStartsNoProcess(t *testing.T) {
	c := clustertest.StartLoaded(t, cluster.Config{})
	snapshots := make(chan []string, 2)
	for _, host := range c.GetNodes(pki.RoleHost) {
		require.NoError(t, host.SubscribePhases(c.Context, []fault.Phase{fault.PhasePaused, fault.PhaseReplay},
			func(fault.PhaseEvent) { snapshots <- listResources(c) }))
	}
	// After this long a host repeats a message on a new connection, as it should.
	const retryInterval = 500 * time.Millisecond
	for index, checkedCount := 0, 0; checkedCount < 10; index++ {
		migration := c.MigrateAndWait(fmt.Sprintf("host-%d", (index+1)%2))
		before, after := <-snapshots, <-snapshots
		require.Greater(t, len(before), 2*len(storeNames), "the links to the store are missing")
		if time.Duration(migration.Result.Metrics.PauseNs) < retryInterval {
			require.Subset(t, before, after)
			checkedCount++
		}
	}
	c.FinishAndCheck()
}

// readAgentCPUTime returns the sum of the agents' CPU clocks, which are exact unlike the ticks in /proc.
func readAgentCPUTime(c *clustertest.LoadedFixture) (total time.Duration) {
	const schedulerClock = 2 // The encoding is that of clock_getcpuclockid(3).
	for _, host := range c.GetNodes(pki.RoleHost) {
		var used unix.Timespec
		assert.NoError(c.T, unix.ClockGettime(int32(^host.GetPID()<<3|schedulerClock), &used))
		total += time.Duration(used.Nano())
	}
	return total
}

// A busy machine makes a pause longer, and adds the CPU time of the guest's requests meanwhile, so the cheapest one counts.
// The measurement begins once the guest has stopped, and ends once it runs on the destination. That takes about 2 ms.
func TestPauseTakesLittleCPUTime(t *testing.T) {
	const maxMigrationCount, maxCPUTime = 20, 10 * time.Millisecond
	c := clustertest.StartLoaded(t, cluster.Config{})
	samples := make(chan time.Duration, 2)
	for _, host := range c.GetNodes(pki.RoleHost) {
		require.NoError(t, host.SubscribePhases(c.Context, []fault.Phase{fault.PhasePaused, fault.PhaseReplay},
			func(fault.PhaseEvent) { samples <- readAgentCPUTime(c) }))
	}
	var cpuTimes []time.Duration
	for len(cpuTimes) == 0 || slices.Min(cpuTimes) >= maxCPUTime {
		require.Less(t, len(cpuTimes), maxMigrationCount, "the CPU times are %v, expected one below %s", cpuTimes, maxCPUTime)
		c.MigrateAndWait(fmt.Sprintf("host-%d", (len(cpuTimes)+1)%2))
		before, after := <-samples, <-samples
		require.Greater(t, after, before)
		cpuTimes = append(cpuTimes, after-before)
	}
	t.Logf("the CPU times are %v", cpuTimes)
}
