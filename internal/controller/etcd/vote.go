package etcd

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"drainless/internal/platform/clock"
)

// A rolled-back member and one that lags are a quorum without the confirmed records, and Raft
// would then overwrite the member that has them. So while etcd has no leader, a member starts only
// if every other one answers, and only if it cannot be part of a quorum that lacks the longest log.
// A current stopRecord replaces both conditions.

// statePath is where a peer port serves its memberState.
const statePath = "/drainless-state"

// logEntry names an entry of etcd's log.
type logEntry struct {
	Term  uint64 `json:"entry_term,omitempty"`
	Index uint64 `json:"entry_index,omitempty"`
}

// compareEntries orders nil first.
func compareEntries(a, b *logEntry) int {
	a, b = cmp.Or(a, &logEntry{}), cmp.Or(b, &logEntry{})
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// memberState is what a member tells the others about its log.
type memberState struct {
	// LogEnd is nil for an empty member.
	LogEnd    *logEntry
	IsRunning bool
	// HasLeader is set only if a quorum has just confirmed that leader.
	HasLeader bool
	// LacksCommittedEntry is set with HasLeader, if the cluster's log contradicts the entry that the request names.
	LacksCommittedEntry bool `json:",omitempty"`
	// CommittedEntries is the result of sampleCommittedEntries. A member with a leader omits it.
	CommittedEntries []committedEntry `json:",omitempty"`
	// HasStopToken answers a request that presents the token of a stopRecord.
	HasStopToken bool `json:",omitempty"`
}

func serveState(writer http.ResponseWriter, state memberState) {
	_ = json.NewEncoder(writer).Encode(state) // The peer asks again.
}

// storedLog is what a stopped member has promised to its peers.
type storedLog struct {
	End        logEntry
	Committed  committedEntry
	Term, Vote uint64
}

func readStoredLog(config MemberConfig) (storedLog, error) {
	stored, _, err := readStoredEntries(config)
	return stored, err
}

// readStoredEntries also returns the committed entries from the last snapshot on.
func readStoredEntries(config MemberConfig) (stored storedLog, committed []committedEntry, err error) {
	directory := datadir.ToWALDir(getEtcdDirectory(config))
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), directory)
	if err != nil || len(snapshots) == 0 {
		return storedLog{}, nil, cmp.Or(err, wal.ErrSnapshotNotFound)
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), directory, snapshot)
	if err != nil {
		return storedLog{}, nil, err
	}
	defer log.Close()
	stored.End = logEntry{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}
	committed = []committedEntry{{logEntry: stored.End}}
	if encodedMetadata, state, entries, err := log.ReadAll(); err == nil {
		metadata := &etcdserverpb.Metadata{}
		if err := proto.Unmarshal(encodedMetadata, metadata); err != nil {
			return storedLog{}, nil, err
		}
		stored.Term, stored.Vote = state.GetTerm(), state.GetVote()
		commitIndex := max(state.GetCommit(), readAppliedIndex(config))
		for _, entry := range entries {
			if stored.End = (logEntry{Term: entry.GetTerm(), Index: entry.GetIndex()}); entry.GetIndex() <= commitIndex {
				committed = append(committed, newCommittedEntry(entry.GetTerm(), entry.GetIndex(), entry.GetData()))
			}
		}
		for index := range committed {
			committed[index].ClusterID = metadata.GetClusterID()
		}
	}
	stored.Committed = committed[len(committed)-1]
	return stored, committed, nil
}

// readMemberState returns the state of a stopped member. Without a readable log it is that of an empty one.
func readMemberState(config MemberConfig) memberState {
	log, committed, err := readStoredEntries(config)
	if err != nil {
		return memberState{}
	}
	return memberState{LogEnd: &log.End, CommittedEntries: sampleCommittedEntries(committed)}
}

func fetchState(ctx context.Context, config MemberConfig, name, address, query string) (state memberState, err error) {
	body, err := fetchPeerPath(ctx, config.Credentials, name, address, statePath+query)
	if err == nil {
		err = json.Unmarshal(body, &state)
	}
	return state, err
}

// fetchStates returns the states of the peers that answer. It stops at the first that has a leader.
func fetchStates(ctx context.Context, config MemberConfig, peerAddresses map[string]string, query string) (states map[string]memberState, hasLeader bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	states = map[string]memberState{}
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for name, address := range listPeers(config, peerAddresses) {
		requests.Go(func() {
			if state, err := fetchState(ctx, config, name, address, query); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				if states[name] = state; state.HasLeader {
					hasLeader = true
					cancel()
				}
			}
		})
	}
	requests.Wait()
	return states, hasLeader
}

// waitUntilVoteIsSafe returns once the member with ownState may start.
// resumed is the stop record that has permitted it, if one has.
func waitUntilVoteIsSafe(ctx context.Context, config MemberConfig, peerAddresses map[string]string, ownState memberState, wait *startWait) (resumed *stopRecord, err error) {
	record := readStopRecord(config)
	query := record.buildQuery()
	log, _ := readStoredLog(config)             // etcd reports an unreadable log.
	committed, _ := json.Marshal(log.Committed) // It has only numbers.
	query.Set(committedParameter, string(committed))
	ownName, names := config.Credentials.Identity().Name, slices.Sorted(maps.Keys(peerAddresses))
	for ; ctx.Err() == nil; _ = clock.Sleep(ctx, 4*retryDelay) {
		states, hasLeader := fetchStates(ctx, config, peerAddresses, "?"+query.Encode())
		if record.isCurrent(states, len(names)) {
			config.Logger.Info("this controller has not run since its orderly stop, so it votes without the absent ones", "confirmed_by", record.PeerNames)
			return record, nil
		}
		states[ownName] = ownState
		givenUpNames := listGivenUpMembers(states, len(names))
		for _, name := range givenUpNames {
			states[name] = memberState{} // It does not start, so nobody waits for its log.
		}
		cause := checkVote(ownName, names, states)
		if slices.Contains(givenUpNames, ownName) || slices.ContainsFunc(slices.Collect(maps.Values(states)), func(state memberState) bool { return state.LacksCommittedEntry }) {
			cause = fmt.Errorf("this controller has committed records that the others have given up, as --accept-old-records does; "+
				"stop it and move %s away, so that it joins them as a new member", getEtcdDirectory(config))
		} else if hasLeader || cause == nil || config.AcceptsOldRecords { // The last has asked once, so the peers have discarded any token.
			return nil, nil
		}
		if err := wait.reportCause(cause); err != nil {
			return nil, err
		}
	}
	return nil, ctx.Err()
}

// checkVote returns why the member ownName may not start while etcd has no leader. names is sorted, and states has those that answer.
func checkVote(ownName string, names []string, states map[string]memberState) error {
	if absentNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { _, hasAnswered := states[name]; return hasAnswered }); len(absentNames) > 0 {
		return fmt.Errorf("etcd has no leader, and a controller that does not answer may have later records; start %s, or restart this controller once with --accept-old-records",
			strings.Join(absentNames, " and "))
	}
	longest := slices.MaxFunc(slices.Collect(maps.Values(states)), func(a, b memberState) int { return compareEntries(a.LogEnd, b.LogEnd) }).LogEnd
	isBehind := func(entry *logEntry) bool { return compareEntries(entry, longest) < 0 }
	if !isBehind(states[ownName].LogEnd) {
		return nil
	}
	behindCount, hasRunningCandidate := 0, false
	for name, state := range states {
		hasRunningCandidate = hasRunningCandidate || state.IsRunning && !isBehind(state.LogEnd)
		// An empty member does not vote until it has been replaced.
		if state.LogEnd != nil && isBehind(state.LogEnd) && (state.IsRunning || name <= ownName) {
			behindCount++
		}
	}
	if behindCount > len(names)/2 || !hasRunningCandidate {
		return fmt.Errorf("this controller lacks etcd's entry %d, and waits for a member that has it to start", longest.Index)
	}
	return nil
}
