//go:build testhooks

package upgrade

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

func (c *mixedCluster) waitForLog(name, expected string) {
	c.T.Helper()
	c.WaitUntil(name+" logs "+expected, func() bool {
		log, err := os.ReadFile(c.GetNode(name).LogPath)
		require.NoError(c.T, err)
		return strings.Contains(string(log), expected)
	})
}

func TestNodesBeforeTheReleaseAreRefused(t *testing.T) {
	const remedy = " has a release before 0.4.0; upgrade every node to 0.4.0 first"
	t.Parallel()
	c := startMixedCluster(t, clustertest.BuildRefusedRelease(t))
	// Unused records have no position, by which a node recognizes the release.
	c.useReleaseCLI(func() { c.RunCommand("disk", "create", "data", "--size=1MiB") })
	require.NoError(t, c.GetNode("host-1").Restart(t.Context(), c.current))
	c.waitForLog("host-1", "a controller"+remedy)

	// The old controller starts last, so it does not lead.
	old := c.GetNode("controller-2")
	old.Kill()
	for _, name := range []string{"controller-0", "controller-1"} {
		require.NoError(t, c.GetNode(name).Restart(t.Context(), cluster.Program{Binary: c.current.Binary, Environment: []string{"DRAINLESS_CONTROLLER_ACCEPT_OLD_RECORDS=true"}}))
	}
	for _, name := range []string{"host-0", "store-0"} {
		c.waitForLog(name, name+remedy)
	}
	require.NoError(t, old.Start(t.Context()))
	c.waitForLog(old.Name, "the controller's records have format version 4")
	old.Kill()
	c.WaitUntil("the upgraded host is connected", func() bool { return c.GetStatus().ConnectedHostCount == 1 })
	status := c.GetStatus()
	require.Contains(t, status.Refusals[0], "host-0"+remedy)
	require.Zero(t, status.ConnectedStoreCount)
}
