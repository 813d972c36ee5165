package handoff

import (
	"fmt"
	"os"
	"path/filepath"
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
