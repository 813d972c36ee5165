package core_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

// startMove returns once store-3 is the learner that replaces store-0 in disk-0.
func (c *cluster) startMove() {
	mustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
	c.waitUntil("the learner has the configuration", func() bool { return c.stores[3].GetReplicaCount() == 1 })
}

func (c *cluster) waitForRemoval(name string) {
	c.t.Helper()
	c.waitUntil(name+" is removed", func() bool { return c.getStore(name).State == apiv1.StoreState_STORE_STATE_REMOVED })
}

func TestSegmentKeepsItsQuorumWhenAPeerIsLostDuringAMove(t *testing.T) {
	c := newCluster(t, 1, 1, 4)
	c.createDisks(1)
	c.startMove()
	require.Equal(t, "store-0", c.getSegment("disk-0").Members[0].Store)
	c.stores[1].Wipe()
	c.stores[1].Start()
	c.waitUntil("the node is empty", func() bool {
		require.Zero(t, c.getDisk("disk-0").WaitingSegmentCount)
		return c.stores[0].GetReplicaCount() == 0
	})
	require.Zero(t, c.getDisk("disk-0").DegradedSegmentCount)
}

func TestMoveIsAbandonedAtOnceWhenRequestsWaitForItsLearner(t *testing.T) {
	c := newCluster(t, 1, 1, 5)
	c.createDisks(1)
	c.startMove()
	c.stores[3].Kill()
	c.sleep(3 * time.Second)
	require.NotNil(t, c.getSegment("disk-0").Learner)
	c.stores[1].Kill()
	c.sleep(1200 * time.Millisecond)
	require.Nil(t, c.getSegment("disk-0").Learner)
	require.Zero(t, c.getDisk("disk-0").WaitingSegmentCount)
	c.stores[1].Start()
	c.waitForRemoval("store-0")
	require.Equal(t, []string{"store-1", "store-2", "store-4"}, c.getDisk("disk-0").Stores)
}

func TestRemovedLearnerIsReplaced(t *testing.T) {
	c := newCluster(t, 1, 1, 5)
	c.createDisks(1)
	c.startMove()
	mustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-3"})
	c.waitUntil("both nodes are empty", func() bool { return c.stores[0].GetReplicaCount()+c.stores[3].GetReplicaCount() == 0 })
	require.Equal(t, []string{"store-1", "store-2", "store-4"}, c.getDisk("disk-0").Stores)
}

func TestRestoredControllerSignsNoSecondSuccessor(t *testing.T) {
	// The restore interrupts each step of the first election. In one, the version is committed and no store has it.
	for delay := time.Duration(0); delay < 40*time.Millisecond; delay += time.Millisecond {
		c := newCluster(t, 1, 1, 5)
		c.createDisks(1)
		backup := maps.Clone(c.etcd)
		mustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
		for range delay / (networkLatency / 2) {
			if c.sleep(networkLatency / 2); len(c.getDisk("disk-0").Stores) == 4 {
				clear(c.term.receivers)
			}
		}
		signed := c.getSegment("disk-0")
		c.restoreEtcd(backup)
		mustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-1"})
		c.waitUntil("the segment has version 2", func() bool { return c.getSegment("disk-0").Version == 2 })
		if signed.Version == 2 {
			require.Equal(t, signed.String(), c.getSegment("disk-0").String(), delay)
		}
		c.waitForRemoval("store-1")
	}
}

func TestRestoredControllerPromotesNoLearnerUnderALostVersion(t *testing.T) {
	c := newCluster(t, 1, 1, 4)
	c.createDisks(1)
	backup := maps.Clone(c.etcd)
	c.startMove()
	c.restoreEtcd(backup)
	c.waitUntil("the segment has version 3", func() bool { return c.getSegment("disk-0").Version == 3 })
	require.Equal(t, "store-3", c.getSegment("disk-0").GetLearner().GetStore())
	c.waitUntil("the learner is promoted", func() bool { return c.getSegment("disk-0").Learner == nil })
	require.Contains(t, c.getDisk("disk-0").Stores, "store-3")
}

func TestRestoredControllerFindsADiskWhoseMembersWereAllReplaced(t *testing.T) {
	c := newCluster(t, 1, 1, 6)
	c.createDisks(1)
	backup := maps.Clone(c.etcd)
	for _, s := range c.stores[:3] {
		mustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: s.Name})
		c.waitForRemoval(s.Name)
		s.Wipe()
	}
	c.restoreEtcd(backup)
	c.waitForRedundancy()
	require.Equal(t, []string{"store-3", "store-4", "store-5"}, c.getDisk("disk-0").Stores)
}

func TestMembershipConvergesAfterRandomFaults(t *testing.T) {
	for seed := range uint64(40) {
		c := newCluster(t, seed, 1, 6)
		c.createDisks(6)
		random, backup := c.world.Random, maps.Clone(c.etcd)
		for range 30 {
			switch s := c.stores[random.IntN(len(c.stores))]; random.IntN(7) {
			case 0:
				s.Kill()
				c.world.Schedule(time.Duration(random.Int64N(int64(2*storeDeadAfter))), s.Start)
			case 1, 2:
				_, _ = call(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: s.Name}) // It is refused if too few nodes remain.
			case 3:
				mustCall(c, (*core.Core).AddStore, &apiv1.AddStoreRequest{Name: s.Name})
			case 4:
				backup = maps.Clone(c.etcd)
			case 5:
				c.restoreEtcd(backup)
			case 6:
				c.restartController(reconnectDelay)
			}
			c.sleep(time.Duration(random.Int64N(int64(time.Second)) >> random.IntN(8)))
		}
		c.sleep(2 * storeDeadAfter)
		c.waitUntil("every segment has exactly three replicas", func() bool {
			replicaCount := 0
			for _, s := range c.stores {
				replicaCount += s.GetReplicaCount()
			}
			return replicaCount == 6*3 && c.term.core.GetClusterStatus().DegradedSegmentCount == 0
		})
	}
}
