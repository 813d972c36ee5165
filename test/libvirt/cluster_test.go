//go:build libvirt

package libvirt

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
)

var clusterCount atomic.Int32

type testCluster struct {
	*clustertest.Fixture
	hosts    []*host
	observer *observer
}

func startCluster(t *testing.T, hostCount int, buildTags ...string) *testCluster {
	index := int(clusterCount.Add(1))
	directory, err := os.MkdirTemp("", "libvirt-") //nolint:usetesting // The paths of sockets must be short.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	c := &testCluster{observer: newObserver(t)}
	config := cluster.Config{EnableFaults: true, NodeFlags: map[string][]string{}}
	script := "#!/bin/sh\ncase \"$*\" in\n"
	for hostIndex := range hostCount {
		h := startHost(t, directory, index, hostIndex, filepath.Dir(clustertest.Build(t, buildTags...)))
		c.hosts, config.NodeFlags[h.name] = append(c.hosts, h), []string{"--libvirt-uri=qemu+tls://" + h.name + "/system", "--memory=64GiB"}
		c.observer.listen(h)
		script += fmt.Sprintf("*--machine-id=%s*) exec %s sh /etc/agent.sh \"$@\" ;;\n", h.name, strings.Join(h.listEntryArguments(), " "))
	}
	config.InitialProgram.Binary = filepath.Join(directory, "start-node")
	writeFile(t, config.InitialProgram.Binary, fmt.Sprintf("%sesac\nexec %s \"$@\"\n", script, clustertest.Build(t, buildTags...)))
	config.Plan, err = cluster.NewPlan(cluster.Size{HostCount: hostCount, StoreCount: 3, ControllerCount: 1}, 10000+100*index, func(role pki.Role, nodeIndex int) string {
		if role == pki.RoleHost {
			return getHostAddress(index, nodeIndex)
		}
		return managementAddress
	})
	require.NoError(t, err)
	c.Fixture = clustertest.StartFixture(t, config)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(c.TryCommand("migration", "list", "--timeout=5s"))
		}
	})
	for _, h := range c.hosts {
		h.agent = c.GetNode(h.name)
		h.waitUntilReady()
	}
	return c
}

func (c *testCluster) setStorageLatency(latency time.Duration) {
	for _, store := range c.GetNodes(pki.RoleStore) {
		require.NoError(c.T, store.UpdateFaults(c.Context, func(settings *fault.Settings) { settings.Storage = fault.StorageLatency{Latency: latency} }))
	}
}

func (c *testCluster) listMigrations(vmName string) []*apiv1.Migration {
	migrations, err := c.Operator.ListAllMigrations(c.Context, &apiv1.ListMigrationsRequest{VmName: vmName})
	require.NoError(c.T, err)
	return migrations
}
