//go:build testhooks

package upgrade

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster/clustertest"
)

// Release 58714f6 replaces a voter before its successor has copied. Its controllers are upgraded in that state.
func TestWipeDuringARemovalThatBeganBeforeTheUpgradeLosesNoQuorum(t *testing.T) {
	t.Parallel()
	release := clustertest.BuildRelease(t)
	slowRelease, configPath := release, filepath.Join(t.TempDir(), "drainless.yaml")
	require.NoError(t, os.WriteFile(configPath, []byte("store:\n  repair-rate: 1KiB\n"), 0o600))
	slowRelease.Environment = slices.Concat(release.Environment, []string{"DRAINLESS_CONFIG=" + configPath})
	c := startMixedClusterWithStores(t, release, 4)
	imagePath, image := c.createImage()
	successor, wiped := c.GetNode("store-3"), c.GetNode("store-1")
	c.runCommand(release, "disk", "import", "data", imagePath)
	require.NoError(t, successor.Restart(t.Context(), slowRelease))
	c.waitUntilHealthy()
	c.waitForOutput("store-0,store-1,store-2", "disk", "list")
	c.runCommand(release, "store", "remove", "store-0", "--no-wait")
	c.waitForOutput("store-1,store-2,store-3", "disk", "list")
	successor.Kill()
	for _, node := range c.GetNodes(pki.RoleController) {
		require.NoError(t, node.Restart(t.Context(), c.current))
	}
	require.NoError(t, wiped.WipeData())
	require.NoError(t, wiped.Start(t.Context()))
	require.NoError(t, successor.Restart(t.Context(), release))
	c.waitUntilHealthy()
	c.requireContents(release, "data", image)
}
