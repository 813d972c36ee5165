package etcd

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

func TestOnlyAnEntryOfTheSameClusterCanBeGivenUp(t *testing.T) {
	member := startSingleMember(t)
	log, err := readStoredLog(member.config)
	require.NoError(t, err)
	isGivenUp := func(entry committedEntry) bool {
		encoded, err := json.Marshal(entry)
		require.NoError(t, err)
		query := url.Values{committedParameter: {string(encoded)}}
		return member.etcd.lacksCommittedEntry(member.config, httptest.NewRequestWithContext(t.Context(), http.MethodGet, statePath+"?"+query.Encode(), nil))
	}
	later := log.Committed
	later.Term, later.Index = later.Term+1, later.Index+1000
	require.True(t, isGivenUp(later))
	later.ClusterID++
	require.False(t, isGivenUp(later))
}

func TestEntryThatASnapshotOfTheLeaderHasReplacedIsNotRead(t *testing.T) {
	for snapshotTerm, expectedTerm := range map[uint64]uint64{2: 2, 3: 0} {
		config := MemberConfig{DataDirectory: t.TempDir()}
		log, err := wal.Create(zap.NewNop(), datadir.ToWALDir(getEtcdDirectory(config)), nil)
		require.NoError(t, err)
		var entries []*raftpb.Entry
		for index := range uint64(3) {
			entries = append(entries, &raftpb.Entry{Term: new(uint64(2)), Index: new(index + 1)})
		}
		require.NoError(t, log.Save(&raftpb.HardState{Term: new(snapshotTerm), Commit: new(uint64(3))}, entries))
		require.NoError(t, log.SaveSnapshot(&walpb.Snapshot{Term: new(snapshotTerm), Index: new(uint64(3)), ConfState: &raftpb.ConfState{}}))
		require.NoError(t, log.Close())
		require.Equal(t, expectedTerm, readEntry(config, 2).Term)
	}
}

func TestOnlyAMemberThatContradictsAQuorumIsGivenUp(t *testing.T) {
	// A log has the term of each entry, and the data of all but the first of each term.
	newState := func(checksum uint32, terms ...uint64) memberState {
		var committed []committedEntry
		for index, term := range terms {
			committed = append(committed, committedEntry{logEntry: logEntry{Term: term, Index: uint64(index + 1)}})
			if index > 0 && terms[index-1] == term {
				committed[index].Checksum = 1 + checksum*uint32(term-1)
			}
		}
		return memberState{CommittedEntries: sampleCommittedEntries(committed)}
	}
	current := newState(0, 1, 1, 1, 2, 2, 2, 2)
	for name, test := range map[string]struct {
		third     memberState
		isGivenUp bool
	}{
		"it lags":                          {newState(0, 1, 1), false},
		"it lags in the last term":         {newState(0, 1, 1, 1, 2, 2), false},
		"it is ahead":                      {newState(0, 1, 1, 1, 2, 2, 2, 2, 2, 3, 3), false},
		"it is empty":                      {memberState{}, false},
		"it has more of an earlier term":   {newState(0, 1, 1, 1, 1), true},
		"it has a later term in its place": {newState(0, 1, 1, 1, 3, 3, 3, 3, 3, 3), true},
		"it has begun the term earlier":    {newState(0, 1, 1, 2, 2, 2, 2), true},
		"it has other data in the term":    {newState(1, 1, 1, 1, 2, 2, 2), true},
	} {
		var expected []string
		if test.isGivenUp {
			expected = []string{"c"}
		}
		require.Equal(t, expected, listGivenUpMembers(map[string]memberState{"a": current, "b": current, "c": test.third}, 3), name)
		require.Empty(t, listGivenUpMembers(map[string]memberState{"a": current, "b": newState(0, 1), "c": test.third}, 3), name)
	}
}

func TestEntryThatOnlyTheDatabaseShowsAsAppliedIsCommitted(t *testing.T) {
	config := MemberConfig{DataDirectory: t.TempDir()}
	directory := getEtcdDirectory(config)
	log, err := wal.Create(zap.NewNop(), datadir.ToWALDir(directory), nil)
	require.NoError(t, err)
	var entries []*raftpb.Entry
	for index := range uint64(3) {
		entries = append(entries, &raftpb.Entry{Term: new(uint64(2)), Index: new(index + 1)})
	}
	require.NoError(t, errors.Join(log.Save(&raftpb.HardState{Term: new(uint64(2)), Commit: new(uint64(1))}, entries), log.Close()))
	require.NoError(t, os.MkdirAll(datadir.ToSnapDir(directory), 0o700))
	database := backend.NewDefaultBackend(zap.NewNop(), datadir.ToBackendFileName(directory))
	schema.CreateMetaBucket(database.BatchTx())
	database.BatchTx().LockOutsideApply()
	schema.UnsafeUpdateConsistentIndex(database.BatchTx(), 2, 2)
	database.BatchTx().Unlock()
	require.NoError(t, database.Close())
	stored, err := readStoredLog(config)
	require.NoError(t, err)
	require.EqualValues(t, 2, stored.Committed.Index)
}
