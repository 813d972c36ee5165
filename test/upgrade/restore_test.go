//go:build testhooks

package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

// restoreControllers follows "Lost controller state" in docs/operations.md.
func (c *mixedCluster) restoreControllers(backupPath string) {
	controllers := c.GetNodes(pki.RoleController)
	for _, node := range controllers {
		node.Kill()
		etcdDirectory := filepath.Join(node.DataDirectory, "etcd")
		require.NoError(c.T, os.Rename(etcdDirectory, etcdDirectory+".old"))
	}
	program := cluster.Program{Binary: c.current.Binary, Environment: []string{"DRAINLESS_CONTROLLER_RESTORE_FROM=" + backupPath}}
	results := make(chan error)
	for _, node := range controllers {
		go func() { results <- node.Restart(c.T.Context(), program) }()
	}
	for range controllers {
		require.NoError(c.T, <-results)
	}
	require.NoError(c.T, c.WaitUntilReady(c.T.Context()))
}

func (c *mixedCluster) waitForOutput(expected string, arguments ...string) {
	c.T.Helper()
	clustertest.WaitUntil(c.T, strings.Join(arguments, " ")+" prints "+expected, func() bool {
		output, err := c.TryCommand(arguments...)
		return err == nil && strings.Contains(output, expected)
	})
}

func TestBackupOfEachReleaseIsRestored(t *testing.T) {
	buildCurrent := func(t testing.TB) cluster.Program { return cluster.Program{Binary: clustertest.Build(t)} }
	for name, buildRelease := range map[string]func(testing.TB) cluster.Program{
		clustertest.RefusedReleaseCommit: clustertest.BuildRefusedRelease, clustertest.LatestReleaseCommit: clustertest.BuildLatestRelease, "current": buildCurrent,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startMixedCluster(t, buildRelease(t))
			createVM := func(vmName string) {
				c.RunCommand("vm", "create", vmName, "--host=host-0", "--vmm=standin", "--memory=16MiB", "--disk-size=16MiB", "--iops=100")
			}
			imagePath, image := c.CreateImage(4)
			c.useReleaseCLI(func() { c.RunCommand("disk", "import", "detached", imagePath) })
			for _, vmName := range []string{"moved", "deleted"} {
				c.useReleaseCLI(func() { createVM(vmName) })
			}
			backupPath := filepath.Join(t.TempDir(), "controllers.backup")
			c.useReleaseCLI(func() { c.RunCommand("controller", "backup", backupPath) })

			if name == clustertest.RefusedReleaseCommit {
				for _, node := range c.Nodes {
					require.NoError(t, node.Restart(t.Context(), clustertest.BuildLatestRelease(t)))
					c.waitUntilHealthy()
				}
			}
			for _, node := range c.Nodes {
				c.upgradeNode(node.Name)
			}
			c.waitForFeatures()
			c.RunCommand("vm", "migrate", "moved", "--to=host-1", "--max-pause=30s")
			c.RunCommand("vm", "delete", "deleted", "--force", "--delete-disks")
			createVM("created")
			c.waitUntilHealthy()

			c.restoreControllers(backupPath)
			c.waitForOutput("moved", "vm", "list", "--state=running", "--host=host-1")
			c.waitForOutput("created", "vm", "list", "--state=running")
			c.waitForOutput("was deleted", "disk", "list")
			c.RunCommand("vm", "delete", "deleted", "--force", "--delete-disks")
			c.waitUntilHealthy()
			c.waitForFeatures()
			c.RequireContents("detached", image)
			for _, vmName := range []string{"moved", "created"} {
				c.RunCommand("vm", "migrate", vmName, "--max-pause=30s")
				c.WaitForRequests(vmName, 20)
			}
		})
	}
}
