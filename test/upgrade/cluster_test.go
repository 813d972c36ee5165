//go:build testhooks

package upgrade

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/history/check"
)

const commandTimeout = 2 * time.Minute

// mixedCluster starts with every node on an earlier release.
type mixedCluster struct {
	*cluster.Cluster
	t                *testing.T
	release, current cluster.Program
	historyDirectory string
	isUpgraded       map[string]bool
}

func startMixedCluster(t *testing.T, release cluster.Program) *mixedCluster {
	return startMixedClusterWithStores(t, release, 3)
}

func startMixedClusterWithStores(t *testing.T, release cluster.Program, storeCount int) *mixedCluster {
	c := &mixedCluster{
		t: t, release: release, current: cluster.Program{Binary: clustertest.Build(t)}, historyDirectory: t.TempDir(), isUpgraded: map[string]bool{},
	}
	c.Cluster = clustertest.Start(t, cluster.Config{
		Size: cluster.Size{HostCount: 2, StoreCount: storeCount, ControllerCount: 3}, InitialProgram: release, HistoryDirectory: c.historyDirectory,
	})
	t.Cleanup(func() {
		for _, subject := range []string{"vm", "store", "disk"} {
			if t.Failed() {
				t.Log(c.tryCommand(c.current, subject, "list", "--timeout=5s"))
			}
		}
	})
	return c
}

func (c *mixedCluster) tryCommand(program cluster.Program, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, program.Binary, arguments...)
	command.Env = clustertest.NewOperatorCommand(ctx, c.t, c.Cluster).Env
	output, err := command.CombinedOutput()
	return string(output), err
}

func (c *mixedCluster) runCommand(program cluster.Program, arguments ...string) {
	c.t.Helper()
	output, err := c.tryCommand(program, arguments...)
	require.NoError(c.t, err, "%s: %s", arguments, output)
}

func (c *mixedCluster) getStatus() *apiv1.ClusterStatus {
	status, err := c.Operator.GetClusterStatus(c.t.Context(), &apiv1.GetClusterStatusRequest{})
	require.NoError(c.t, err)
	return status
}

func (c *mixedCluster) waitUntilHealthy() {
	c.t.Helper()
	clustertest.WaitUntil(c.t, "every node is connected and no segment is degraded", func() bool {
		status := c.getStatus()
		require.Zero(c.t, status.LostVmCount)
		return status.ConnectedHostCount == status.HostCount && status.ConnectedStoreCount == status.StoreCount && status.DegradedSegmentCount == 0 &&
			!slices.ContainsFunc(status.Controllers, func(controller *apiv1.ControllerStatus) bool { return !controller.IsConnected })
	})
}

func (c *mixedCluster) waitForFeatures() {
	c.t.Helper()
	clustertest.WaitUntil(c.t, "every feature is enabled", func() bool {
		return !slices.ContainsFunc(c.getStatus().Features, func(feature *apiv1.FeatureStatus) bool { return !feature.IsEnabled })
	})
}

func (c *mixedCluster) upgradeNode(name string) {
	c.t.Helper()
	require.NoError(c.t, c.GetNode(name).Restart(c.t.Context(), c.current))
	c.isUpgraded[name] = true
	c.waitUntilHealthy()
}

// electLeader restarts each leader until one of the expected release leads.
func (c *mixedCluster) electLeader(isUpgraded bool) {
	c.t.Helper()
	require.True(c.t, slices.ContainsFunc(c.GetNodes(pki.RoleController), func(node *cluster.Node) bool { return c.isUpgraded[node.Name] == isUpgraded }))
	for leader := c.getStatus().Leader; c.isUpgraded[leader] != isUpgraded; leader = c.getStatus().Leader {
		c.GetNode(leader).Kill()
		clustertest.WaitUntil(c.t, "another controller leads", func() bool { return c.getStatus().Leader != leader })
		require.NoError(c.t, c.GetNode(leader).Start(c.t.Context()))
		c.waitUntilHealthy()
	}
}

// wipeStore returns once the node has its replicas again.
func (c *mixedCluster) wipeStore(name string) {
	c.t.Helper()
	getIncarnation := func() uint64 {
		stores, err := c.Operator.ListAllStores(c.t.Context(), &apiv1.ListStoresRequest{NamePrefix: name})
		require.NoError(c.t, err)
		return stores[0].Incarnation
	}
	node, previous := c.GetNode(name), getIncarnation()
	node.Kill()
	require.NoError(c.t, node.WipeData())
	require.NoError(c.t, node.Start(c.t.Context()))
	clustertest.WaitUntil(c.t, name+" has a new incarnation", func() bool { return getIncarnation() != previous })
	c.waitUntilHealthy()
}

func (c *mixedCluster) createImage() (path string, contents []byte) {
	path, contents = filepath.Join(c.t.TempDir(), "image"), make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(contents) // It never fails.
	require.NoError(c.t, os.WriteFile(path, contents, 0o600))
	return path, contents
}

func (c *mixedCluster) requireContents(program cluster.Program, diskName string, expected []byte) {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), "export")
	c.runCommand(program, "disk", "export", diskName, path)
	exported, err := os.ReadFile(path)
	require.NoError(c.t, err)
	require.NoError(c.t, os.Remove(path))
	require.True(c.t, bytes.Equal(expected, exported), "the export of %s differs from its image", diskName)
}

func (c *mixedCluster) controlGuest(name string, action apiv1.GuestAction) *apiv1.GuestStatus {
	c.t.Helper()
	status, err := c.Operator.ControlGuest(c.t.Context(), &apiv1.ControlGuestRequest{Name: name, Action: action})
	require.NoError(c.t, err)
	require.Zero(c.t, status.ErrorCount)
	return status
}

func (c *mixedCluster) waitForProgress(vmName string) {
	c.t.Helper()
	getCompletedCount := func() uint64 {
		return c.controlGuest(vmName, apiv1.GuestAction_GUEST_ACTION_UNSPECIFIED).CompletedCount
	}
	expectedCount := getCompletedCount() + 20
	clustertest.WaitUntil(c.t, vmName+" completes requests", func() bool { return getCompletedCount() >= expectedCount })
}

// finishAndCheck makes each guest read every written block back, and checks the whole history.
func (c *mixedCluster) finishAndCheck(vmNames ...string) {
	c.t.Helper()
	for _, name := range vmNames {
		clustertest.WaitUntil(c.t, name+" has finished", func() bool {
			status := c.controlGuest(name, apiv1.GuestAction_GUEST_ACTION_FINISH_WORKLOAD)
			return status.Phase == apiv1.GuestPhase_GUEST_PHASE_FINISHED && status.CompletedCount == status.SubmittedCount
		})
	}
	for _, node := range c.Nodes {
		require.Zero(c.t, node.GetCrashCount(), node.Name)
	}
	require.NoError(c.t, c.Stop())
	report, err := check.Run(c.historyDirectory)
	require.NoError(c.t, err)
	require.True(c.t, report.IsClean(), "%+v", report)
	require.Zero(c.t, report.UnreadBlockCount)
}
