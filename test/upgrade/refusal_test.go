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

func TestNodesBeforeTheReleaseAreRefused(t *testing.T) {
	t.Parallel()
	c := startMixedCluster(t, clustertest.BuildRefusedRelease(t))
	// The old controller starts last, so it does not lead.
	old := c.GetNode("controller-2")
	old.Kill()
	for _, name := range []string{"controller-0", "controller-1"} {
		require.NoError(t, c.GetNode(name).Restart(t.Context(), cluster.Program{Binary: c.current.Binary, Environment: []string{"DRAINLESS_CONTROLLER_ACCEPT_OLD_RECORDS=true"}}))
	}
	c.GetStatus()
	require.NoError(t, old.Start(t.Context()))
	for _, name := range []string{old.Name, "host-0", "store-0"} {
		c.WaitUntil(name+" logs the release to which it must be upgraded", func() bool {
			log, err := os.ReadFile(c.GetNode(name).LogPath)
			require.NoError(t, err)
			return strings.Contains(string(log), name+" has a release before 0.4.0; upgrade every node to 0.4.0 first")
		})
	}
	old.Kill()
	status := c.GetStatus()
	require.Contains(t, status.Refusals[0], old.Name)
	require.Zero(t, status.ConnectedHostCount+status.ConnectedStoreCount)
}
