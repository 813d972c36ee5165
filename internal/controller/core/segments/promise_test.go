package segments_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

// TestRestoredControllerSignsNoSecondSuccessorAfterARollback lets two voters choose a version that no store
// receives. One of them is then rolled back, the other is down, and the controller is restored.
func TestRestoredControllerSignsNoSecondSuccessorAfterARollback(t *testing.T) {
	for _, isAbandoned := range []bool{false, true} {
		c := coretest.NewCluster(t, 1, 1, 5)
		c.CreateDisks(1)
		c.Sleep(5 * time.Second)
		backup, image := c.TakeMarkedBackup(), c.Stores[1].CopyImage()
		c.Stores[0].Kill()
		coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
		for len(c.GetDisk("disk-0").Stores) < 4 {
			c.Sleep(coretest.NetworkLatency / 2)
		}
		clear(c.Term.Receivers)
		for c.GetSegment("disk-0").Version == 1 {
			c.Sleep(coretest.NetworkLatency / 2)
		}
		signed := c.GetSegment("disk-0")

		c.Stores[1].Restore(image)
		c.Stores[2].Kill()
		c.RestoreEtcd(backup)
		c.Stores[0].Start()
		c.Stores[1].Start()
		c.Sleep(5 * time.Second)
		coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-2"})
		c.Sleep(time.Minute)
		require.EqualValues(t, 1, c.GetSegment("disk-0").Version)
		c.WaitUntil("the disk names the command", func() bool { return strings.Contains(c.GetDisk("disk-0").Problem, "`store abandon store-2`") })

		if isAbandoned {
			coretest.MustCall(c, (*core.Core).AbandonStore, &apiv1.AbandonStoreRequest{Name: "store-2"})
			c.WaitForRemoval("store-2")
			continue
		}
		c.Stores[2].Start()
		c.WaitUntil("the segment has version 2", func() bool { return c.GetSegment("disk-0").Version == 2 })
		require.Equal(t, signed.String(), c.GetSegment("disk-0").String())
	}
}
