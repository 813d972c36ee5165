package segments

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// newFormerVoter returns the complete replica of store-INDEX, whose last configuration has the stores at voterIndexes.
func newFormerVoter(index int, voterIndexes ...int) surveyedReplica {
	getJoinedVersion := func(index int) uint32 { return uint32(max(1, index-1)) }
	r := surveyedReplica{
		SegmentDescription: &nodepb.SegmentDescription{WasComplete: true, JoinedVersion: getJoinedVersion(index), WatermarkSequence: uint64(index), LastVotingVersion: uint32(2*index + 1)},
		store:              &Store{Store: &record.Store{Name: fmt.Sprint("store-", index), Position: &nodepb.StorePosition{Incarnation: 1}}},
		config:             &vdisk.SegmentConfig{},
	}
	for slot, voter := range voterIndexes {
		r.config.Members[slot] = vdisk.Member{Node: fmt.Sprint("store-", voter), Incarnation: 1, JoinedVersion: getJoinedVersion(voter)}
	}
	return r
}

func listStoreNames(replicas []surveyedReplica) (names []string) {
	for _, r := range replicas {
		names = append(names, r.store.Name)
	}
	return names
}

func TestRecoveryDiscardsOnlyReplicasWhoseWritesOthersHave(t *testing.T) {
	learner := newFormerVoter(5, 3, 4, 2)
	learner.WasComplete, learner.LastVotingVersion = false, 0
	found := []surveyedReplica{newFormerVoter(0, 0, 1, 2), newFormerVoter(1, 3, 1, 2), newFormerVoter(2, 3, 4, 2), learner}
	requireDiscardOfFirst := func() {
		survivors, rivals := selectSurvivors(found, nil)
		require.Empty(t, rivals)
		require.Equal(t, []string{"store-2", "store-1", "store-5"}, listStoreNames(survivors))
	}
	found[0].LastVotingVersion = 0
	requireDiscardOfFirst()
	// The former voters have learned the latest configuration from their peers.
	found[0].config, found[1].config, found[0].LastVotingVersion = learner.config, learner.config, 1
	requireDiscardOfFirst()

	// After a rollback of store-1, store-0 may have the only copy of a write.
	found[1].LastVotingVersion = 0
	survivors, rivals := selectSurvivors(found, nil)
	require.Empty(t, survivors)
	require.Len(t, rivals, 4)
	survivors, rivals = selectSurvivors(found, []string{"store-0", "store-2", "store-5"})
	require.Empty(t, rivals)
	require.Len(t, survivors, 3)
}

func TestRecoveryLeavesALearnerOfALaterGenerationToTheOperator(t *testing.T) {
	later := newFormerVoter(5, 3, 4, 2)
	later.WasComplete, later.JoinedVersion = false, vdisk.GetFirstVersion(1)
	found := []surveyedReplica{newFormerVoter(0, 0, 1, 2), later}
	survivors, _ := selectSurvivors(found, nil)
	require.Equal(t, []string{"store-0"}, listStoreNames(survivors), "a member that is still seeding has taken no write")
	later.JoinedVersion++
	_, rivals := selectSurvivors(found, nil)
	require.Len(t, rivals, 2)
}

func TestPlanNamesTheSurvivorsWithLostCommits(t *testing.T) {
	survivors := []surveyedReplica{newFormerVoter(0, 0, 1, 2)}
	require.NotContains(t, describeLoss(survivors, survivors), "lost commits")
	survivors[0].HasLostCommits = true
	require.Contains(t, describeLoss(survivors, survivors), "any write that was in the lost commits of store-0")
}
