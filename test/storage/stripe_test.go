package storage

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
)

func TestStripedDiskSurvivesTheLossOfAStoreNode(t *testing.T) {
	c := startCluster(t, clusterOptions{storeCount: 5})
	const sizeBytes = 259 << 20
	path, contents := c.CreateImage(18)
	require.NoError(t, os.Truncate(path, sizeBytes))
	c.WaitUntil("a new disk is striped", func() bool {
		c.RunCommand("disk", "import", "data", path)
		if c.GetDisk("data").StripeBytes == vdisk.StripeBytes {
			return true
		}
		c.RunCommand("disk", "delete", "data")
		return false
	})
	c.waitForRedundancy()
	c.wipeStore(c.stores[0])
	c.waitForRedundancy()
	c.killStores(c.stores[1])
	c.RequireContents("data", append(contents, make([]byte, sizeBytes-len(contents))...))
}
