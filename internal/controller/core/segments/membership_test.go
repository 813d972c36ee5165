package segments_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

func TestSegmentKeepsItsQuorumWhenAPeerIsLostDuringAMove(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 4)
	c.CreateDisks(1)
	c.StartMove()
	require.Equal(t, "store-0", c.GetSegment("disk-0").Members[0].Store)
	c.Stores[1].Wipe()
	c.Stores[1].Start()
	c.WaitUntil("the node is empty", func() bool {
		require.Zero(t, c.GetDisk("disk-0").WaitingSegmentCount)
		return c.Stores[0].GetReplicaCount() == 0
	})
	require.Zero(t, c.GetDisk("disk-0").DegradedSegmentCount)
}

func TestMoveIsAbandonedAtOnceWhenRequestsWaitForItsLearner(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 5)
	c.CreateDisks(1)
	c.StartMove()
	c.Stores[3].Kill()
	c.Sleep(3 * time.Second)
	require.NotNil(t, c.GetSegment("disk-0").Learner)
	c.Stores[1].Kill()
	c.Sleep(1200 * time.Millisecond)
	require.Nil(t, c.GetSegment("disk-0").Learner)
	require.Zero(t, c.GetDisk("disk-0").WaitingSegmentCount)
	c.Stores[1].Start()
	c.WaitForRemoval("store-0")
	require.Equal(t, []string{"store-1", "store-2", "store-4"}, c.GetDisk("disk-0").Stores)
}

func TestRemovedLearnerIsReplaced(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 5)
	c.CreateDisks(1)
	c.StartMove()
	coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-3"})
	c.WaitUntil("both nodes are empty", func() bool { return c.Stores[0].GetReplicaCount()+c.Stores[3].GetReplicaCount() == 0 })
	require.Equal(t, []string{"store-1", "store-2", "store-4"}, c.GetDisk("disk-0").Stores)
}

func TestRestoredControllerSignsNoSecondSuccessor(t *testing.T) {
	// The restore interrupts each step of the first election. In one, the version is committed and no store has it.
	for delay := time.Duration(0); delay < 40*time.Millisecond; delay += time.Millisecond {
		c := coretest.NewCluster(t, 1, 1, 5)
		c.CreateDisks(1)
		backup := maps.Clone(c.Etcd)
		coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
		for range delay / (coretest.NetworkLatency / 2) {
			if c.Sleep(coretest.NetworkLatency / 2); len(c.GetDisk("disk-0").Stores) == 4 {
				clear(c.Term.Receivers)
			}
		}
		signed := c.GetSegment("disk-0")
		c.RestoreEtcd(backup)
		coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-1"})
		c.WaitUntil("the segment has version 2", func() bool { return c.GetSegment("disk-0").Version == 2 })
		if signed.Version == 2 {
			require.Equal(t, signed.String(), c.GetSegment("disk-0").String(), delay)
		}
		c.WaitForRemoval("store-1")
	}
}

func TestRestoredControllerPromotesNoLearnerUnderALostVersion(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 4)
	c.CreateDisks(1)
	backup := maps.Clone(c.Etcd)
	c.StartMove()
	c.RestoreEtcd(backup)
	c.WaitUntil("the segment has version 3", func() bool { return c.GetSegment("disk-0").Version == 3 })
	require.Equal(t, "store-3", c.GetSegment("disk-0").GetLearner().GetStore())
	c.WaitUntil("the learner is promoted", func() bool { return c.GetSegment("disk-0").Learner == nil })
	require.Contains(t, c.GetDisk("disk-0").Stores, "store-3")
}

func TestRestoredControllerFindsADiskWhoseMembersWereAllReplaced(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 6)
	c.CreateDisks(1)
	backup := maps.Clone(c.Etcd)
	for _, s := range c.Stores[:3] {
		coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: s.Name})
		c.WaitForRemoval(s.Name)
		s.Wipe()
	}
	c.RestoreEtcd(backup)
	c.WaitForRedundancy()
	require.Equal(t, []string{"store-3", "store-4", "store-5"}, c.GetDisk("disk-0").Stores)
}

func TestMembershipConvergesAfterRandomFaults(t *testing.T) {
	for seed := range uint64(40) {
		c := coretest.NewCluster(t, seed, 1, 6)
		c.CreateDisks(6)
		random, backup := c.World.Random, maps.Clone(c.Etcd)
		for range 30 {
			switch s := c.Stores[random.IntN(len(c.Stores))]; random.IntN(7) {
			case 0:
				s.Kill()
				c.World.Schedule(time.Duration(random.Int64N(int64(2*coretest.StoreDeadAfter))), s.Start)
			case 1, 2:
				_, _ = coretest.Call(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: s.Name}) // It is refused if too few nodes remain.
			case 3:
				coretest.MustCall(c, (*core.Core).AddStore, &apiv1.AddStoreRequest{Name: s.Name})
			case 4:
				backup = maps.Clone(c.Etcd)
			case 5:
				c.RestoreEtcd(backup)
			case 6:
				c.RestartController(coretest.ReconnectDelay)
			}
			c.Sleep(time.Duration(random.Int64N(int64(time.Second)) >> random.IntN(8)))
		}
		c.Sleep(2 * coretest.StoreDeadAfter)
		c.WaitUntil("every segment has exactly three replicas", func() bool {
			replicaCount := 0
			for _, s := range c.Stores {
				replicaCount += s.GetReplicaCount()
			}
			return replicaCount == 6*3 && c.Term.Core.GetClusterStatus().DegradedSegmentCount == 0
		})
	}
}
