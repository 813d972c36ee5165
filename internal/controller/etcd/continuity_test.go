package etcd

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEtcdIsContinuousOnlyIfNoRestartedMemberCanHaveVoted(t *testing.T) {
	const openTerm, claimedTerm = 10, 20
	sameRaftTerm := []observedCommit{{openTerm, 3, 3}, {claimedTerm, 3, 3}}
	newRaftTerm := []observedCommit{{openTerm, 3, 3}, {claimedTerm, 4, 4}}
	lateEvent := []observedCommit{{openTerm, 3, 4}, {claimedTerm, 4, 4}}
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
		require.Equal(t, expected, findContinuousTerms(streams, claimedTerm), name)
	}
}
