package etcd

import (
	"encoding/json"
	"hash/crc32"
	"net/http"
	"slices"

	"go.etcd.io/etcd/server/v3/storage/datadir"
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
		for _, entry := range entries {
			if entry.GetIndex() == index {
				return newCommittedEntry(entry.GetTerm(), index, entry.GetData())
			}
		}
		break
	}
	return committedEntry{}
}
