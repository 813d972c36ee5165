package etcd_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/etcd"
	"drainless/internal/controller/record"
)

// hookedIndex takes every record, after a call of onPut.
type hookedIndex struct {
	records map[string]record.Record
	onPut   func(key string)
}

func (x hookedIndex) Put(value record.Record) bool {
	x.onPut(value.GetKey())
	x.records[value.GetKey()] = value
	return true
}

func (x hookedIndex) Delete(key string) { delete(x.records, key) }
func (x hookedIndex) CountRecords() int { return len(x.records) }

func (x hookedIndex) AppendRecords(records []record.Record) []record.Record {
	return slices.AppendSeq(records, maps.Values(x.records))
}

func TestLoadSurvivesTheCompactionOfItsFirstRevision(t *testing.T) {
	client := dialExternalEtcd(t)
	first, _, err := newElection(client, "first").WaitForTerm(t.Context())
	require.NoError(t, err)
	var changes []record.Change
	expectedKeys := []string{"host/-added"}
	for index := range 1000 {
		changes = append(changes, record.Encode(&record.Host{Name: fmt.Sprintf("%03d", index)}))
		expectedKeys = append(expectedKeys, changes[index].Key)
	}
	for batch := range slices.Chunk(changes, 100) { // With the race detector on busy CPUs, one large transaction can exceed commitTimeout.
		require.NoError(t, first.Commit(t.Context(), batch))
	}
	expectedKeys = slices.DeleteFunc(expectedKeys, func(key string) bool { return key == "host/000" || key == "host/999" })

	follower, loadCount, isCompacted, lateCount := newElection(client, "first"), 0, false, 0
	follower.SetPageSize(20)
	follower.NewIndex = func() etcd.Index {
		loadCount++
		return hookedIndex{records: map[string]record.Record{}, onPut: func(key string) {
			switch {
			case isCompacted:
				lateCount++
			case key == "host/001":
				require.NoError(t, first.Commit(t.Context(), []record.Change{{Key: "host/000"}, {Key: "host/999"}, record.Encode(&record.Host{Name: "-added"})}))
			case key == "host/-added" || key == "host/900":
				response, err := client.Get(t.Context(), "absent")
				require.NoError(t, err)
				_, err = client.Compact(t.Context(), response.Header.Revision)
				require.NoError(t, err)
				isCompacted = true
			default:
				time.Sleep(20 * time.Millisecond) // The load is slow until its watch has delivered the commit.
			}
		}}
	}
	second, records, err := follower.WaitForTerm(t.Context())
	require.NoError(t, err)
	require.Empty(t, records)
	require.Equal(t, 1, loadCount)
	require.Greater(t, lateCount, 20, "no page has followed the compaction")
	require.Equal(t, expectedKeys, slices.Sorted(maps.Keys(second.Index.(hookedIndex).records)))
}

// A large fleet has hundreds of revisions per page.
func TestLoadFollowsEveryRevisionBeforeThePreviousPage(t *testing.T) {
	const revisionCount = 300
	client := dialExternalEtcd(t)
	first, _, err := newElection(client, "first").WaitForTerm(t.Context())
	require.NoError(t, err)
	var changes []record.Change
	for index := range 400 {
		changes = append(changes, record.Encode(&record.Host{Name: fmt.Sprintf("%03d", index)}))
	}
	require.NoError(t, first.Commit(t.Context(), changes))

	follower, followedCount, lastFollowedCount := newElection(client, "first"), 0, 0
	follower.SetPageSize(20)
	follower.NewIndex = func() etcd.Index {
		return hookedIndex{records: map[string]record.Record{}, onPut: func(key string) {
			switch key {
			case "host/050":
				for range revisionCount {
					require.NoError(t, first.Commit(t.Context(), []record.Change{record.Encode(&record.Host{Name: "-changed"})}))
				}
			case "host/-changed":
				followedCount++
			case "host/399":
				lastFollowedCount = followedCount
			}
		}}
	}
	_, _, err = follower.WaitForTerm(t.Context())
	require.NoError(t, err)
	require.Equal(t, revisionCount, lastFollowedCount)
}
