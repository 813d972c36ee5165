//go:build testhooks

package upgrade

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster/clustertest"
)

func TestNodesBeforeTheReleaseAreRefused(t *testing.T) {
	t.Parallel()
	refused := clustertest.BuildRefusedRelease(t)
	c := startMixedCluster(t, clustertest.BuildRelease(t))
	// The third controller keeps the records in a format that the refused one can read.
	c.upgradeNode("controller-0")
	c.electLeader(true)
	for _, name := range []string{"controller-1", "host-0", "store-0"} {
		node := c.GetNode(name)
		node.Kill()
		if node.Role == pki.RoleStore {
			require.NoError(t, node.WipeData())
		}
		_ = node.Restart(t.Context(), refused) // A refused controller may exit before it is seen to listen.
		c.WaitUntil(name+" logs the step between", func() bool {
			log, err := os.ReadFile(node.LogPath)
			require.NoError(t, err)
			return strings.Contains(string(log), "upgrade every node to e5a5bb6 first")
		})
		require.True(t, slices.ContainsFunc(c.GetStatus().Refusals, func(cause string) bool { return strings.Contains(cause, name) }))
		c.upgradeNode(name)
		require.Empty(t, c.GetStatus().Refusals)
		c.electLeader(true)
	}
}
