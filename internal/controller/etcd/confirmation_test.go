package etcd_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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
