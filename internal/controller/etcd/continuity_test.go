package etcd

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestEtcdIsContinuousOnlyIfNoRestartedMemberCanHaveVoted(t *testing.T) {
	const openTerm, claimedTerm = 10, 20
	sameRaftTerm := []observedCommit{{openTerm, 3, 3, 100, 110}, {claimedTerm, 3, 3, 100, 110}}
	newRaftTerm := []observedCommit{{openTerm, 3, 3, 100, 110}, {claimedTerm, 4, 4, 100, 110}}
	lateEvent := []observedCommit{{openTerm, 3, 4, 100, 110}, {claimedTerm, 4, 4, 100, 110}}
	restarted, silent := sameRaftTerm[1:], sameRaftTerm[:1]
	for name, test := range map[string]struct {
		memberIDs    []uint64
		commits      [][]observedCommit
		isContinuous bool
	}{
		"an election without a restart": {[]uint64{1, 2, 3}, [][]observedCommit{newRaftTerm, newRaftTerm, newRaftTerm}, true},
		"a silent follower":             {[]uint64{1, 2, 3}, [][]observedCommit{sameRaftTerm, sameRaftTerm, silent}, true},
		"an election and a restart":     {[]uint64{1, 2, 3}, [][]observedCommit{newRaftTerm, newRaftTerm, restarted}, false},
		"an event after the election":   {[]uint64{1, 2}, [][]observedCommit{lateEvent, lateEvent}, false},
		"a restarted majority":          {[]uint64{1, 2, 3}, [][]observedCommit{sameRaftTerm, restarted, restarted}, false},
		"three endpoints of one member": {[]uint64{1, 1, 1}, [][]observedCommit{sameRaftTerm, sameRaftTerm, sameRaftTerm}, false},
		"a learner":                     {[]uint64{1, 4}, [][]observedCommit{sameRaftTerm, sameRaftTerm}, false},
	} {
		var streams []*memberStream
		for index, id := range test.memberIDs {
			streams = append(streams, &memberStream{memberID: id, voterIDs: map[uint64]bool{1: true, 2: true, 3: true}, commits: test.commits[index]})
		}
		var expected []uint64
		if test.isContinuous {
			expected = []uint64{openTerm}
		}
		require.Equal(t, expected, findContinuousTerms(streams, claimedTerm, 0), name)
	}
}

func TestMajorityKeepsConfirmedWritesAcrossAnElection(t *testing.T) {
	const openTerm, claimedTerm = 10, 20
	for name, test := range map[string]struct {
		memberIDs                            []uint64
		confirmedPredecessor, claimRaftIndex uint64
		isContinuous                         bool
	}{
		"a majority":                    {[]uint64{1, 2}, openTerm, 110, true},
		"a minority":                    {[]uint64{1}, openTerm, 110, false},
		"a term without confirmations":  {[]uint64{1, 2}, 0, 110, false},
		"another term in between":       {[]uint64{1, 2}, openTerm + 1, 110, false},
		"an unknown index":              {[]uint64{1, 2}, openTerm, 0, false},
		"enough entries for a snapshot": {[]uint64{1, 2}, openTerm, 5100, false},
	} {
		var streams []*memberStream
		for _, id := range test.memberIDs {
			commits := []observedCommit{{openTerm, 3, 3, 100, 0}, {claimedTerm, 3, 4, 100, test.claimRaftIndex}}
			streams = append(streams, &memberStream{memberID: id, voterIDs: map[uint64]bool{1: true, 2: true, 3: true}, commits: commits})
		}
		require.Equal(t, test.isContinuous, slices.Contains(findContinuousTerms(streams, claimedTerm, test.confirmedPredecessor), openTerm), name)
	}
}

func TestOnlyALaterCommitOfTheSameRaftLeaderConfirmsAWrite(t *testing.T) {
	var state confirmationState
	for index, answer := range []struct {
		memberID, raftTerm uint64
		isConfirmation     bool
	}{{1, 3, false}, {2, 3, false}, {1, 3, false}, {2, 3, true}, {1, 4, false}, {2, 4, false}, {2, 4, false}, {3, 4, true}, {1, 4, false}} {
		previous := state.lastAnswer
		state.recordAnswer(&etcdserverpb.ResponseHeader{MemberId: answer.memberID, RaftTerm: answer.raftTerm})
		require.Equal(t, answer.isConfirmation, state.lastAnswer.confirms(previous), "answer %d", index)
	}
}
