package etcd_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"drainless/internal/controller/etcd"
	"drainless/internal/controller/record"
)

func TestWriteToSeveralEndpointsIsFollowedByAnotherCommit(t *testing.T) {
	for endpointCount, expectedCommitCount := range map[int]uint64{1: 1, 2: 2} {
		client := dialExternalEtcd(t)
		client.SetEndpoints(slices.Repeat(client.Endpoints(), endpointCount)...)
		election := newElection(client, "first")
		election.IsEtcdExternal = true
		term, _, err := election.WaitForTerm(t.Context())
		require.NoError(t, err)
		countCommits := func(changes ...record.Change) uint64 {
			before, _, _ := election.GetLeader()
			require.NoError(t, term.Commit(t.Context(), changes))
			after, _, _ := election.GetLeader()
			require.Equal(t, endpointCount > 1, after.ConfirmsCommits)
			return after.Sequence - before.Sequence
		}
		change := record.Encode(&record.Host{Name: "host"})
		require.GreaterOrEqual(t, countCommits(change), uint64(2), "every term confirms its first write")
		require.Equal(t, expectedCommitCount, countCommits(change))
		require.EqualValues(t, 1, countCommits(), "a renewal needs no confirmation")
	}
}

// A rolled-back Raft leader that restarts again can send a snapshot to a member that lags by only a few entries.
func TestMemberWhoseHistoryWasReplacedIsNotContinuous(t *testing.T) {
	client := dialExternalEtcd(t)
	monitor := etcd.StartContinuityMonitor(t.Context(), client)
	// claimSuccessor resigns previous, unless it is nil, and returns the next term after several commits.
	claimSuccessor := func(previous *etcd.Term) *etcd.Term {
		if previous != nil {
			previous.End(true)
		}
		term, _, err := newElection(client, "controller").WaitForTerm(t.Context())
		require.NoError(t, err)
		for range 3 {
			require.NoError(t, term.Commit(t.Context(), nil))
		}
		return term
	}
	var observed *etcd.Term
	current := claimSuccessor(nil)
	for deadline := time.Now().Add(time.Minute); observed == nil || !slices.Contains(monitor.ListContinuousTerms(t.Context(), current), observed.Number); {
		require.True(t, time.Now().Before(deadline), "the monitor has observed no two consecutive terms")
		observed, current = current, claimSuccessor(current)
	}

	// Like a snapshot, this lowers the leader key's version beneath an unbroken stream.
	current.End(true)
	deleted, err := client.Delete(t.Context(), "/drainless/leader", clientv3.WithPrevKV())
	require.NoError(t, err)
	_, err = client.Put(t.Context(), "/drainless/leader", string(deleted.PrevKvs[0].Value))
	require.NoError(t, err)
	require.NotContains(t, monitor.ListContinuousTerms(t.Context(), claimSuccessor(nil)), observed.Number)
}
