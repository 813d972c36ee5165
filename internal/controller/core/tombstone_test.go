package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/vdisk"
)

func TestTombstoneOfADiskWaitsForItsAbsentStore(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.Config.TombstoneCount = 2
	c.RestartController(0)
	diskID, absent := vdisk.ID(c.CreateEmptyDisk("data").Id), c.Stores[2]
	rotate := func() {
		for range 5 {
			c.CreateDisk("other", coretest.Mebibyte)
			coretest.MustCall(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "other"})
		}
	}
	absent.Kill()
	c.Sleep(time.Second)
	coretest.MustCall(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "data"})
	c.AddStores(1)
	rotate()
	require.True(t, absent.HasReplica(diskID, 0))
	absent.Start()
	c.WaitUntil("the node has deleted its replica", func() bool { return !absent.HasReplica(diskID, 0) })
	rotate()
	require.Len(t, coretest.ListRecords[*record.Tombstone](c), 2)
}
