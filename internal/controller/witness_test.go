package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/etcd/etcdtest"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/rpc/nodelink"
	"drainless/internal/testing/simhost"
)

func (c *cluster) updateStores(update func(*simhost.Store), names ...string) {
	c.fleet.Update(func(world *simhost.World) {
		for _, name := range names {
			update(world.GetStore(name))
		}
	})
}

func (c *cluster) waitForCordonError(text string) {
	c.waitForCallError(text, func(client *apiclient.Client) error {
		return getError(client.CordonHosts(c.ctx, &apiv1.CordonHostsRequest{Names: listHostNames(1)}))
	})
}

func TestAnsweredWriteHasAWitness(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	c.waitForWitnesses(storeNames...)
	for _, name := range []string{"first", "second", "third"} {
		previousCount, savedCount := c.getRecords().WriteCount, uint64(0)
		c.createDisk(name)
		for _, store := range storeNames {
			savedCount = max(savedCount, nodelink.ReadPosition(c.getPositionPath(store)).GetWriteCount())
		}
		require.Greater(t, savedCount, previousCount)
	}
}

func TestLeaderWithoutAWitnessAnswersOnlyReads(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	c.waitForWitnesses(storeNames...)
	c.createDisk("first")
	c.updateStores((*simhost.Store).Kill, storeNames...)
	c.waitForCordonError("start one with its data, or run `drainless cluster reconcile`")
	require.Equal(t, []string{"first"}, c.listDiskNames())
	c.updateStores((*simhost.Store).Start, storeNames...)
	c.waitForNodes()
	c.createDisk("second")
}

func TestRestartedControllersWaitForAnAbsentWitnessOrAConfirmation(t *testing.T) {
	for _, name := range []string{"embedded", "external"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			if name == "external" {
				c.etcd = etcdtest.Start(t, c.authority, reserveAddress(t))
			}
			c.startNodes(1, 1)
			c.createDisk("first")
			single, generation := c.controllers[0], c.getRecords().Generation
			restartWithoutWitness := func() {
				c.waitForWitnesses(storeNames...)
				single.kill()
				c.updateStores((*simhost.Store).Kill, "store-1")
				single.start()
				c.waitForCordonError("store node store-1 is absent")
				require.EqualValues(t, 1, c.getStatus().DiskCount)
			}
			restartWithoutWitness()
			c.updateStores((*simhost.Store).Start, "store-1")
			c.waitForNodes()
			require.Equal(t, generation, c.getRecords().Generation)

			restartWithoutWitness()
			require.ErrorContains(t, getError(c.client.ReconcileCluster(c.ctx, &apiv1.ReconcileClusterRequest{ConfirmationCode: "wrong"})), "not the current one")
			c.confirmRecords(apiv1.RecordsState_RECORDS_STATE_AWAITING_WITNESSES)
			require.Equal(t, []string{"first"}, c.listDiskNames())
			c.waitForWitnesses("store-0", "store-2")
		})
	}
}
