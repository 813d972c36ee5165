//go:build qemu

package qemu

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/history/check"
)

var standinNames = []string{"standin-0", "standin-1"}

// TestRollingUpgradeFromTheRelease replaces one daemon at a time under load, and migrates
// every VM after each. The operator's command is the release's until the last daemon is new.
func TestRollingUpgradeFromTheRelease(t *testing.T) {
	// "wipe:" empties a store node and waits for its rebuild, in whichever release it runs.
	for name, steps := range map[string]string{
		"controllers first": "controller-0 controller-1 controller-2 store-0 wipe:store-0 wipe:store-1 store-1 store-2 wipe:store-2 host-0 host-1",
		"interleaved":       "host-0 store-0 wipe:store-0 controller-0 store-1 wipe:store-2 host-1 controller-1 store-2 controller-2",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runRollingUpgrade(t, strings.Fields(steps))
		})
	}
}

func runRollingUpgrade(t *testing.T, steps []string) {
	release, current := clustertest.BuildLatestRelease(t), cluster.Program{Binary: clustertest.Build(t)}
	historyDirectory, imagePath := t.TempDir(), filepath.Join(t.TempDir(), "image")
	c := startCluster(t, func(config *cluster.Config) {
		config.Size = cluster.Size{HostCount: 2, StoreCount: 3, ControllerCount: 3}
		config.InitialProgram, config.HistoryDirectory = release, historyDirectory
	})
	c.binary = release.Binary
	image := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(image) // It never fails.
	require.NoError(t, os.WriteFile(imagePath, image, 0o600))
	c.runCommand("disk", "import", "detached", imagePath)
	linux := c.createLinuxVM(2, "")
	for index, name := range standinNames {
		c.runCommand("vm", "create", name, fmt.Sprint("--host=host-", index), "--memory=16MiB", "--disk-size=32MiB", "--iops=500")
	}
	linux.waitForBootCount(1)
	linux.startFio(4)
	applyStep := func(step string) {
		t.Log(step)
		name, isWipe := strings.CutPrefix(step, "wipe:")
		if node := c.GetNode(name); isWipe {
			c.wipeStore(node)
		} else {
			require.NoError(t, node.Restart(c.getContext(), current))
		}
		c.waitUntilHealthy()
		c.migrateBothWays(linux)
	}
	for _, step := range steps {
		applyStep(step)
	}
	waitUntil(t, "every feature is enabled", func() bool {
		features := c.getStatus().Features
		return len(features) > 0 && !slices.ContainsFunc(features, func(feature *apiv1.FeatureStatus) bool { return !feature.IsEnabled })
	})
	c.binary = current.Binary
	applyStep("wipe:store-1")

	require.Positive(t, linux.stopFio())
	require.Equal(t, 1, strings.Count(linux.readConsole(), readyLine))
	c.runCommand("disk", "export", "detached", imagePath, "--overwrite")
	exported, err := os.ReadFile(imagePath)
	require.NoError(t, err)
	require.True(t, bytes.Equal(image, exported), "the exported disk differs from the imported one")
	c.finishStandins()
	for _, node := range c.Nodes {
		require.Zero(t, node.GetCrashCount(), node.Name)
	}
	require.NoError(t, c.Stop())
	report, err := check.Run(historyDirectory)
	require.NoError(t, err)
	require.True(t, report.IsClean(), "%+v", report)
	require.Zero(t, report.UnreadBlockCount)
}

func (c *testCluster) getStatus() *apiv1.ClusterStatus {
	status, err := c.Operator.GetClusterStatus(c.getContext(), &apiv1.GetClusterStatusRequest{})
	require.NoError(c.t, err)
	return status
}

// wipeStore returns once the controller has seen the node's new incarnation.
func (c *testCluster) wipeStore(node *cluster.Node) {
	getIncarnation := func() uint64 {
		stores, err := c.Operator.ListAllStores(c.getContext(), &apiv1.ListStoresRequest{NamePrefix: node.Name})
		require.NoError(c.t, err)
		return stores[0].Incarnation
	}
	previous := getIncarnation()
	node.Kill()
	require.NoError(c.t, node.WipeData())
	require.NoError(c.t, node.Start(c.getContext()))
	waitUntil(c.t, node.Name+" has a new incarnation", func() bool { return getIncarnation() != previous })
}

func (c *testCluster) waitUntilHealthy() {
	c.t.Helper()
	waitUntil(c.t, "every node is connected and no segment is degraded", func() bool {
		status := c.getStatus()
		require.Zero(c.t, status.LostVmCount)
		return status.ConnectedHostCount == status.HostCount && status.ConnectedStoreCount == status.StoreCount && status.DegradedSegmentCount == 0 &&
			!slices.ContainsFunc(status.Controllers, func(controller *apiv1.ControllerStatus) bool { return !controller.IsConnected })
	})
}

// migrateBothWays moves every VM to the other host and back.
func (c *testCluster) migrateBothWays(linux *testVM) {
	c.t.Helper()
	for _, name := range append([]string{linux.name}, standinNames...) {
		for range 2 {
			c.runCommand("vm", "migrate", name, "--max-pause=30s")
		}
	}
	linux.waitForPendingRequests(1)
}

// finishStandins makes each stand-in guest read every written block back.
func (c *testCluster) finishStandins() {
	for _, name := range standinNames {
		waitUntil(c.t, name+" has finished", func() bool {
			status, err := c.Operator.ControlGuest(c.getContext(), &apiv1.ControlGuestRequest{Name: name, Action: apiv1.GuestAction_GUEST_ACTION_FINISH_WORKLOAD})
			require.NoError(c.t, err)
			require.Zero(c.t, status.ErrorCount)
			require.Positive(c.t, status.CompletedCount)
			return status.Phase == apiv1.GuestPhase_GUEST_PHASE_FINISHED && status.CompletedCount == status.SubmittedCount
		})
	}
}

// checkUntrackedWriteMoves migrates the running guest of createMemoryVMOfSize. After the first round it changes
// an unused page without QEMU's knowledge, as a vCPU does that has raced with a sync of the dirty bitmap.
func (v *testVM) checkUntrackedWriteMoves(value byte) error {
	const offset = 40 << 20
	source := v.getVM().Host
	m, err := dialMonitor(v.getDirectory())
	require.NoError(v.t, err)
	defer m.socket.Close()
	sourceMemory := v.openGuestMemory(source)
	v.requireCompleted(v.runAfterFirstRound(func() {
		_, err := sourceMemory.WriteAt([]byte{value}, offset)
		assert.NoError(v.t, errors.Join(err, sourceMemory.Close(), m.execute("migrate-set-parameters", `{"downtime-limit":60000}`, nil)))
	}))
	v.waitForProcessCount(1)
	destinationMemory := v.openGuestMemory(getOtherHost(source))
	defer destinationMemory.Close()
	var actual [1]byte
	_, err = destinationMemory.ReadAt(actual[:], offset)
	require.NoError(v.t, err)
	if actual[0] != value {
		return fmt.Errorf("the destination has %d at offset %#x, expected %d", actual[0], offset, value)
	}
	return nil
}

func TestUntrackedWriteOfATCGGuestMovesDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(config *cluster.Config) { config.InitialProgram = clustertest.BuildLatestRelease(t) })
	v := c.createMemoryVMOfSize(smallMemoryMiB)
	for _, node := range c.Nodes {
		if node.Name != "host-1" {
			require.NoError(t, node.Restart(c.getContext(), cluster.Program{Binary: c.binary}))
			c.waitUntilHealthy()
		}
	}
	require.NoError(t, v.checkUntrackedWriteMoves(1))
	require.NoError(t, v.checkUntrackedWriteMoves(2))
}
