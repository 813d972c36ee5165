package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

// TestRestoredControllerSignsNoSecondSuccessorAfterARollback lets two voters choose a version that no store
// receives. One of them is then rolled back, the other is down, and the controller is restored.
func TestRestoredControllerSignsNoSecondSuccessorAfterARollback(t *testing.T) {
	for _, isAbandoned := range []bool{false, true} {
		c := newCluster(t, 1, 1, 5)
		c.createDisks(1)
		c.sleep(5 * time.Second)
		backup, image := c.takeMarkedBackup(), c.stores[1].CopyImage()
		c.stores[0].Kill()
		mustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
		for len(c.getDisk("disk-0").Stores) < 4 {
			c.sleep(networkLatency / 2)
		}
		clear(c.term.receivers)
		for c.getSegment("disk-0").Version == 1 {
			c.sleep(networkLatency / 2)
		}
		signed := c.getSegment("disk-0")

		c.stores[1].Restore(image)
		c.stores[2].Kill()
		c.restoreEtcd(backup)
		c.stores[0].Start()
		c.stores[1].Start()
		c.sleep(5 * time.Second)
		mustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-2"})
		c.sleep(time.Minute)
		require.EqualValues(t, 1, c.getSegment("disk-0").Version)
		c.waitUntil("the disk names the command", func() bool { return strings.Contains(c.getDisk("disk-0").Problem, "`store abandon store-2`") })

		if isAbandoned {
			mustCall(c, (*core.Core).AbandonStore, &apiv1.AbandonStoreRequest{Name: "store-2"})
			c.waitForRemoval("store-2")
			continue
		}
		c.stores[2].Start()
		c.waitUntil("the segment has version 2", func() bool { return c.getSegment("disk-0").Version == 2 })
		require.Equal(t, signed.String(), c.getSegment("disk-0").String())
	}
}
