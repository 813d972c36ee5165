//go:build testhooks

// Package upgrade tests clusters whose nodes have different features or releases. test/qemu upgrades Linux guests from clustertest.LatestReleaseCommit.
package upgrade

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/feature"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

const featureName = "next-release"

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestFeatureWaitsForEveryNodeAndThenRefusesOldOnes(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	older := cluster.Program{Binary: clustertest.Build(t, "testhooks")}
	newer := cluster.Program{Binary: older.Binary, Environment: []string{feature.TestVariable + "=" + featureName}}
	c := clustertest.Start(t, cluster.Config{Binary: older.Binary, Size: cluster.Size{HostCount: 2, StoreCount: 3, ControllerCount: 3}})

	var status *apiv1.ClusterStatus
	var state *apiv1.FeatureStatus
	waitUntil := func(description string, condition func() bool) {
		t.Helper()
		clustertest.WaitUntil(t, description, func() bool {
			var err error
			status, err = c.Operator.GetClusterStatus(ctx, &apiv1.GetClusterStatusRequest{})
			require.NoError(t, err)
			index := slices.IndexFunc(status.Features, func(state *apiv1.FeatureStatus) bool { return state.Name == featureName })
			state = status.Features[index]
			return condition()
		})
	}
	restartNodes := func(program cluster.Program, names ...string) {
		for _, name := range names {
			require.NoError(t, c.GetNode(name).Restart(ctx, program))
		}
	}
	requireBlockedByLastHost := func(connectedHostCount uint32) {
		t.Helper()
		waitUntil("only host-1 lacks the feature", func() bool {
			require.False(t, state.IsEnabled)
			return status.ConnectedHostCount == connectedHostCount && status.ConnectedStoreCount == 3 && slices.Equal(state.BlockingNodes, []string{"host-1"})
		})
	}
	controllers := []string{"controller-0", "controller-1", "controller-2"}
	restartNodes(newer, append(controllers, "store-0", "store-1", "store-2", "host-0")...)
	requireBlockedByLastHost(2)
	c.GetNode("host-1").Kill()
	requireBlockedByLastHost(1)
	// A new leader has only the records to tell it about the disconnected host.
	restartNodes(newer, controllers...)
	requireBlockedByLastHost(1)
	restartNodes(older, "host-1")
	requireBlockedByLastHost(2)

	restartNodes(newer, "host-1")
	waitUntil("the feature is enabled", func() bool { return state.IsEnabled })
	restartNodes(newer, controllers...)

	restartNodes(older, "host-1", "store-0", "controller-0")
	waitUntil("two nodes are refused", func() bool { return len(status.Refusals) == 2 })
	require.True(t, state.IsEnabled)
	require.Contains(t, status.Refusals[0], `host host-1 lacks the feature "next-release"`)
	require.Contains(t, status.Refusals[1], `store store-0 lacks the feature "next-release"`)
	for _, name := range []string{"host-1", "store-0", "controller-0"} {
		waitUntil(name+" logs the cause", func() bool {
			log, err := os.ReadFile(c.GetNode(name).LogPath)
			require.NoError(t, err)
			return strings.Contains(string(log), "lacks the feature") && status.ConnectedHostCount == 1 && status.ConnectedStoreCount == 2
		})
	}

	restartNodes(newer, "host-1", "store-0", "controller-0")
	waitUntil("the upgraded nodes are admitted", func() bool { return status.ConnectedHostCount == 2 && status.ConnectedStoreCount == 3 })
	require.Empty(t, status.Refusals)
}
