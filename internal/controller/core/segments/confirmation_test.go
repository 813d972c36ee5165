package segments_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
)

func TestRestoredRecordsNameTheUnreportedStoresToARestartedOne(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 4)
	c.CreateDisks(4)
	backup, restarted, steady := c.TakeSnapshot(), c.Stores[2], c.Stores[3]
	c.SwitchStores(c.Stores[:3], c.Stores[2:3])
	c.Sleep(time.Second)
	require.False(t, restarted.AwaitsConfirmation)

	c.RestoreEtcd(backup)
	c.WaitUntil("the restarted node is admitted", func() bool { return restarted.AwaitsConfirmation })
	c.Sleep(15 * time.Second)
	require.False(t, restarted.AwaitsConfirmation || steady.AwaitsConfirmation)
	require.Equal(t, []string{"store-0", "store-1"}, restarted.UnreportedStores)
	require.Empty(t, steady.UnreportedStores)

	c.Stores[0].Start()
	c.RestartController(0)
	c.Sleep(15 * time.Second)
	require.Equal(t, []string{"store-1"}, restarted.UnreportedStores)
	coretest.MustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: "store-1"})
	c.WaitUntil("the node awaits no other", func() bool { return len(restarted.UnreportedStores) == 0 })
}

func TestRestartedStoreAwaitsAVoterThatHasJoinedSinceTheBackup(t *testing.T) {
	for _, isDiskRecorded := range []bool{true, false} {
		c := coretest.NewCluster(t, 1, 1, 3)
		backup := c.TakeSnapshot()
		if c.CreateEmptyDisk("data"); isDiskRecorded {
			backup = c.TakeSnapshot()
		}
		c.AddStores(1)
		coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
		c.WaitUntil("the replica has moved", func() bool { return c.Stores[0].GetReplicaCount() == 0 })
		restarted := c.Stores[2]
		c.SwitchStores(c.Stores[2:], c.Stores[2:3])
		c.RestoreEtcd(backup)
		c.Sleep(15 * time.Second)
		require.Equal(t, []string{"store-3"}, restarted.UnreportedStores)
		coretest.MustCall(c, (*core.Core).ConfirmStoreDown, &apiv1.ConfirmStoreDownRequest{Name: "store-3"})
		c.WaitUntil("the node awaits no other", func() bool { return len(restarted.UnreportedStores) == 0 })
	}
}
