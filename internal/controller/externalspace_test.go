package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/etcd/etcdtest"
	"drainless/internal/testing/knownissue"
)

func startClusterWithExternalEtcd(t *testing.T, controllerCount int) *cluster {
	c := newCluster(t)
	c.etcd = etcdtest.Start(t, c.authority, reserveAddress(t))
	c.startNodes(controllerCount, 1)
	c.createDisk("first")
	return c
}

func (c *cluster) tryListDisks() error {
	client := c.newClient()
	client.LeaderTimeout = 2 * time.Second
	return getError(client.ListDisks(c.ctx, &apiv1.ListDisksRequest{}))
}

// fillSharedEtcd exceeds the quota with another program's values of keys, and waits until a controller has noticed.
func (c *cluster) fillSharedEtcd(keys ...string) {
	for _, key := range keys {
		c.etcd.PutKey(key, 1<<20)
	}
	c.etcd.SetQuota(4 << 20)
	c.waitForLog(c.controllers[0], "database space exceeded")
	c.waitForLog(c.controllers[0], "has keys of another program")
}

func TestFullSharedEtcdHasALeaderAfterItsOwnCompaction(t *testing.T) {
	c := startClusterWithExternalEtcd(t, 1)
	c.fillSharedEtcd(slices.Repeat([]string{"/other-program"}, 6)...)
	c.waitUntil("a call names the remedy", func() bool {
		err := c.tryListDisks()
		require.Error(t, err)
		return strings.Contains(err.Error(), "etcdctl alarm disarm")
	})
	require.True(t, c.etcd.HasFullHistory(), "the other program may need its history")
	c.etcd.Compact()
	c.waitUntil("a controller leads", func() bool { return c.tryListDisks() == nil })
	require.Equal(t, []string{"first"}, c.listDiskNames())
}

func TestFullExternalEtcdWithAnotherProgramsKeyHasALeader(t *testing.T) {
	c := startClusterWithExternalEtcd(t, 1)
	c.fillSharedEtcd("/other-1", "/other-2", "/other-3", "/other-4", "/other-5")
	c.etcd.Compact()
	knownissue.ExpectFailure(t, "full-shared-etcd-leaves-no-leader", c.tryListDisks())
	c.etcd.SetQuota(64 << 20)
	c.waitUntil("a controller leads", func() bool { return c.tryListDisks() == nil })
	c.createDisk("second")
	require.Equal(t, []string{"first", "second"}, c.listDiskNames())
}

func TestDisksAreListedWithAFullExternalEtcd(t *testing.T) {
	c := startClusterWithExternalEtcd(t, 3)
	for range 8 {
		c.etcd.PutKey("/history", 1<<20)
	}
	c.etcd.DeleteKey("/history")
	c.etcd.SetQuota(4 << 20)
	require.Equal(t, []string{"first"}, c.listDiskNames())
	c.createDisk("second")
}

func TestFullExternalEtcdKeepsSpaceForADeletion(t *testing.T) {
	c := startClusterWithExternalEtcd(t, 1)
	c.etcd.SetQuota(1 << 20)
	diskCount := 0
	c.waitUntil("a new disk is refused", func() bool {
		_, err := c.client.CreateDisk(c.ctx, &apiv1.CreateDiskRequest{Name: fmt.Sprint("disk-", diskCount), SizeBytes: 256 << 30})
		if err == nil {
			diskCount++
			return false
		}
		// The store nodes may not have reported to a new term yet.
		require.Regexp(t, "etcd uses|a disk needs connected store nodes", err.Error())
		return strings.Contains(err.Error(), "etcd uses")
	})
	require.NoError(t, getError(c.client.DeleteDisk(c.ctx, &apiv1.DeleteDiskRequest{Name: "disk-0"})))
}
