package etcd

import (
	"encoding/binary"
	"encoding/json"
	"hash/crc32"
	"net/http"
	"slices"
	"sync"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
)

// After --accept-old-records, an absent member may have committed entries that the cluster has replaced. Raft never
// overwrites those: the member acknowledges them as the leader's, so the leader panics or the two databases diverge.

// committedParameter is the query parameter of statePath with the requester's last committedEntry, as JSON.
const committedParameter = "committed"

type committedEntry struct {
	logEntry
	// Checksum is that of the data, or zero if that is empty or compacted. A rolled-back member can repeat a term.
	Checksum uint32
	// ClusterID is that of the log. Another cluster's log was never given up, and completeJoin advises which one to keep.
	ClusterID uint64
}

func newCommittedEntry(term, index uint64, data []byte) committedEntry {
	return committedEntry{logEntry: logEntry{Term: term, Index: index}, Checksum: crc32.ChecksumIEEE(data)}
}

// lacksCommittedEntry reports whether the cluster's log contradicts the entry in request. It must follow a linearizable read.
func (s *server) lacksCommittedEntry(config MemberConfig, request *http.Request) bool {
	var other committedEntry
	if json.Unmarshal([]byte(request.FormValue(committedParameter)), &other) != nil || other.Term == 0 || other.ClusterID != uint64(s.Server.Cluster().ID()) {
		return false
	}
	if other.Index > s.Server.AppliedIndex() {
		return true
	}
	own := readEntry(config, other.Index)
	return own.Term != 0 && own.Term != other.Term || own.Checksum != 0 && other.Checksum != 0 && own.Checksum != other.Checksum
}

// readEntry returns the zero value if the log no longer has the entry.
func readEntry(config MemberConfig, index uint64) committedEntry {
	directory := datadir.ToWALDir(getEtcdDirectory(config))
	snapshots, _ := wal.ValidSnapshotEntries(zap.NewNop(), directory)
	for _, snapshot := range slices.Backward(snapshots) {
		if snapshot.GetIndex() >= index {
			continue
		}
		log, err := wal.OpenForRead(zap.NewNop(), directory, snapshot)
		if err != nil {
			break
		}
		_, _, entries, _ := log.ReadAll()
		log.Close()
		var found committedEntry
		// A snapshot from the leader replaces the log, and the uncommitted entries before it stay in the file.
		latest := snapshots[len(snapshots)-1]
		isCurrent := index > latest.GetIndex()
		for _, entry := range entries {
			isCurrent = isCurrent || entry.GetIndex() == latest.GetIndex() && entry.GetTerm() == latest.GetTerm()
			if entry.GetIndex() == index {
				found = newCommittedEntry(entry.GetTerm(), index, entry.GetData())
			}
		}
		if isCurrent {
			return found
		}
		break
	}
	return committedEntry{}
}

// readAppliedIndex returns the last entry that the database has, or zero while etcd has that open.
// The log saves its commit index only with the next entry, so after a crash this can be the higher one.
func readAppliedIndex(config MemberConfig) (index uint64) {
	database, err := bbolt.Open(datadir.ToBackendFileName(getEtcdDirectory(config)), 0, &bbolt.Options{ReadOnly: true, Timeout: time.Nanosecond})
	if err != nil {
		return 0
	}
	defer database.Close()
	_ = database.View(func(transaction *bbolt.Tx) error { // etcd reports an unreadable database.
		if bucket := transaction.Bucket(schema.Meta.Name()); bucket != nil {
			if value := bucket.Get(schema.MetaConsistentIndexKeyName); len(value) == binary.Size(index) {
				index = binary.BigEndian.Uint64(value)
			}
		}
		return nil
	})
	return index
}

// maxSampleCount bounds memberState.CommittedEntries.
const maxSampleCount = 96

// sampleCommittedEntries returns, for each of the latest terms, its first and last entry and the first with data.
func sampleCommittedEntries(committed []committedEntry) (samples []committedEntry) {
	for index, entry := range committed {
		if index == 0 || index == len(committed)-1 || committed[index-1].Term != entry.Term || committed[index+1].Term != entry.Term || committed[index-1].Checksum == 0 {
			samples = append(samples, entry)
		}
	}
	return samples[max(0, len(samples)-maxSampleCount):]
}

// contradicts reports whether no log can have both entries. The terms of one never fall.
func (e committedEntry) contradicts(other committedEntry) bool {
	return e.ClusterID == other.ClusterID && (e.Index <= other.Index && e.Term > other.Term || e.Index >= other.Index && e.Term < other.Term ||
		e.Index == other.Index && e.Checksum != 0 && other.Checksum != 0 && e.Checksum != other.Checksum)
}

// listGivenUpMembers returns those whose committed entries contradict those of a quorum. Only an override lets a quorum commit without them.
func listGivenUpMembers(states map[string]memberState, memberCount int) (names []string) {
	for name, state := range states {
		contradictionCount := 0
		for _, other := range states {
			if slices.ContainsFunc(state.CommittedEntries, func(entry committedEntry) bool { return slices.ContainsFunc(other.CommittedEntries, entry.contradicts) }) {
				contradictionCount++
			}
		}
		if contradictionCount > memberCount/2 {
			names = append(names, name)
		}
	}
	return names
}

// sampleCache has the memberState.CommittedEntries of a running member, whose log may take long to read.
type sampleCache struct {
	mutex   sync.Mutex
	entries []committedEntry
	// appliedIndex is the member's at the last reading.
	appliedIndex uint64
}

func (s *server) getCommittedSamples(config MemberConfig) []committedEntry {
	cache := &s.samples
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	hasLaterTerm := len(cache.entries) == 0 || s.Server.Term() > cache.entries[len(cache.entries)-1].Term
	if index := s.Server.AppliedIndex(); index != cache.appliedIndex && hasLaterTerm {
		cache.entries, cache.appliedIndex = readMemberState(config).CommittedEntries, index
	}
	return cache.entries
}
