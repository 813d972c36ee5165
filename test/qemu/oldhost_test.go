//go:build qemu

package qemu

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/knownissue"
)

// startClusterOfTheRelease runs every node with release 58714f6.
func startClusterOfTheRelease(t *testing.T) *testCluster {
	return startCluster(t, func(config *cluster.Config) { config.InitialProgram = clustertest.BuildRelease(t) })
}

func (c *testCluster) upgradeNodesExcept(name string) {
	for _, node := range c.Nodes {
		if node.Name != name {
			c.upgradeNode(node)
		}
	}
}

func (c *testCluster) upgradeNode(node *cluster.Node) {
	require.NoError(c.t, node.Restart(c.getContext(), cluster.Program{Binary: clustertest.Build(c.t)}))
	require.NoError(c.t, c.WaitUntilReady(c.getContext()))
}

func (c *testCluster) getDiskByPrefix(prefix string) *apiv1.Disk {
	disks, err := c.Operator.ListAllDisks(c.getContext(), &apiv1.ListDisksRequest{NamePrefix: prefix})
	require.NoError(c.t, err)
	require.Len(c.t, disks, 1)
	return disks[0]
}

func TestReplicaOfAStoppedDiskOnAHostOfTheReleaseIsRebuilt(t *testing.T) {
	t.Parallel()
	c := startClusterOfTheRelease(t)
	c.binary = clustertest.BuildRelease(t).Binary
	v := c.createLinuxVM(1, "")
	v.waitForBootCount(1)
	v.writeMarker("before-the-upgrade")
	device := v.run("basename $(readlink /sys/block/vdb/device)")
	v.run("echo %s >/sys/bus/virtio/drivers/virtio_blk/unbind", device)
	owner := c.GetNode(v.getVM().Host)
	c.upgradeNodesExcept(owner.Name)
	c.waitUntilHealthy()

	c.wipeStore(c.GetNode("store-0"))
	var violation error
	waitUntil(t, "the rebuild has ended or waits for the agent", func() bool {
		root, stopped := c.getDiskByPrefix("root"), c.getDiskByPrefix(v.name)
		// The root disk is the control: its device is started, and it is rebuilt.
		if root.DegradedSegmentCount == 0 && strings.Contains(stopped.Problem, "upgrade it if it has release 58714f6") {
			violation = errors.New(stopped.Problem)
		}
		return violation != nil || root.DegradedSegmentCount+stopped.DegradedSegmentCount == 0
	})

	c.upgradeNode(owner)
	c.waitUntilHealthy()
	v.run("echo %s >/sys/bus/virtio/drivers/virtio_blk/bind", device)
	v.requireMarker("before-the-upgrade")
	knownissue.ExpectFailure(t, "old-agent-with-stopped-disk-blocks-rebuild", violation)
}

func TestUpgradedHostIsDrainedToAHostOfTheRelease(t *testing.T) {
	t.Parallel()
	c := startClusterOfTheRelease(t)
	c.upgradeNodesExcept("host-1")
	v := c.createLinuxVM(1, "")
	v.waitForBootCount(1)
	require.Equal(t, "host-0", v.getVM().Host)

	_, err := c.Operator.DrainHosts(c.getContext(), &apiv1.DrainHostsRequest{Names: []string{"host-0"}, Options: heldPauseOptions})
	require.NoError(t, err)
	var violation error
	waitUntil(t, "the VM has moved or is refused", func() bool {
		vm := v.getVM()
		if strings.Contains(vm.Reason, "has release 58714f6") {
			violation = errors.New(vm.Reason)
		}
		return violation != nil || vm.Host == "host-1"
	})

	c.upgradeNode(c.GetNode("host-1"))
	waitUntil(t, "the drain has moved the VM", func() bool { return v.getVM().Host == "host-1" })
	knownissue.ExpectFailure(t, "crashed-guest-cannot-move-to-old-host", violation)
}
