package storage

import (
	"fmt"
	"testing"

	apiv1 "drainless/api/v1"
)

func TestReturnedStoreNodeGetsItsShareOfTheData(t *testing.T) {
	c := startCluster(t, clusterOptions{storeCount: 4, controllerFlags: []string{"--min-rebalance=1MiB"}})
	added := c.stores[3]
	c.RunCommand("store", "remove", added.Name)
	contents := map[string][]byte{}
	for index := range 8 {
		name := fmt.Sprint("disk-", index)
		contents[name] = c.importDisk(name, 1)
	}
	c.RunCommand("store", "add", added.Name)
	c.WaitUntil("the node has five of the 24 replicas", func() bool {
		store := c.GetStore(added)
		return store.State == apiv1.StoreState_STORE_STATE_CONNECTED && store.SegmentCount >= 5 && store.RebalanceRemainingBytes == 0
	})
	c.waitForRedundancy()
	c.killStores(c.stores[0])
	for name, expected := range contents {
		c.RequireContents(name, expected)
	}
}
