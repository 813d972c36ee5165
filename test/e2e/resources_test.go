package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/fault"
)

// listResources names the guest processes and the agents' TCP sockets.
func (c *testCluster) listResources() (resources []string) {
	guestPIDs, err := c.ListGuestPIDs()
	assert.NoError(c.t, err)
	for _, pid := range guestPIDs {
		resources = append(resources, fmt.Sprint("guest ", pid))
	}
	for _, host := range c.GetNodes(pki.RoleHost) {
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", host.GetPID()))
		assert.NoError(c.t, err)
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

// A host repeats a message on a new connection after 500 ms, which a slow machine
// can cause. A dial or a process start in the normal path shows in every attempt.
func TestPauseOpensNoConnectionAndStartsNoProcess(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	snapshots := make(chan []string, 2)
	for _, host := range c.GetNodes(pki.RoleHost) {
		require.NoError(t, host.SubscribePhases(c.ctx, []fault.Phase{fault.PhasePaused, fault.PhaseReplay},
			func(fault.PhaseEvent) { snapshots <- c.listResources() }))
	}
	var added []string
	for index := range 10 {
		c.migrateAndWait(fmt.Sprintf("host-%d", (index+1)%2))
		before, after := <-snapshots, <-snapshots
		require.Greater(t, len(before), 2*len(storeNames), "the links to the store are missing")
		if added = slices.DeleteFunc(after, func(resource string) bool { return slices.Contains(before, resource) }); len(added) == 0 {
			break
		}
	}
	require.Empty(t, added)
	c.finishAndCheck()
}
