package controller_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/etcd/etcdtest"
	"drainless/internal/testing/knownissue"
)

// startClusterWithFullEtcd returns once the controller has found that its external etcd refuses writes.
func startClusterWithFullEtcd(t *testing.T) *cluster {
	c := newCluster(t)
	c.etcd = etcdtest.Start(t, c.authority, "127.0.0.1:0")
	c.startNodes(1, 1)
	c.createDisk("first")
	c.etcd.SetSpaceAlarm(true)
	c.waitForLog(c.controllers[0], "database space exceeded")
	return c
}

func (c *cluster) tryListDisks() error {
	client := c.newClient()
	client.LeaderTimeout = 2 * time.Second
	return getError(client.ListDisks(c.ctx, &apiv1.ListDisksRequest{}))
}

func TestCallNamesTheRemedyForAFullExternalEtcd(t *testing.T) {
	t.Parallel()
	c := startClusterWithFullEtcd(t)
	c.waitUntil("a call names the remedy", func() bool {
		err := c.tryListDisks()
		require.Error(t, err)
		return strings.Contains(err.Error(), "etcdctl alarm disarm")
	})
	c.etcd.SetSpaceAlarm(false)
	c.createDisk("second")
	require.Equal(t, []string{"first", "second"}, c.listDiskNames())
}

func TestDisksAreListedWithAFullExternalEtcd(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "etcd-nospace-leaves-no-leader", startClusterWithFullEtcd(t).tryListDisks())
}
