package etcd

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"drainless/internal/platform/clock"
	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/nodepb"
)

// A rolled-back member and one that lags are a quorum without the confirmed records, and
// Raft would then overwrite the member that has them. The hosts and store nodes remember
// how far the log has been committed. While etcd has no leader, a member whose log ends
// before that starts only if it cannot be part of a quorum of such members.

const (
	// statePath is where a peer port serves its memberState.
	statePath = "/drainless-state"
	// NodeReportDelay is longer than a node's wait between two connection attempts.
	NodeReportDelay = 2500 * time.Millisecond
	// electionDelay covers two such waits, so that one attempt of a node may fail.
	electionDelay = 2 * NodeReportDelay
	// silentPeerDelay is how much longer nodes can take if a controller is silent, which they may try twice in a row.
	silentPeerDelay = 2 * nodelink.MaxConnectTimeout
	// silenceLifetime is how long after a controller's silence a node can take to leave the attempt that began during it, and report.
	silenceLifetime = nodelink.MaxConnectTimeout + electionDelay
	// stateLifetime covers the time for which a peer is silent while its etcd starts.
	stateLifetime = 20 * time.Second
)

// memberState is what a member tells the others about its log.
type memberState struct {
	// LogEnd is its last entry, and Committed the highest that it knows of any node.
	LogEnd, Committed *nodepb.LogPosition
	IsRunning         bool
	// HasLeader is set only if a quorum has just confirmed that leader.
	HasLeader bool
}

func serveState(writer http.ResponseWriter, state memberState) {
	_ = json.NewEncoder(writer).Encode(state) // The peer asks again.
}

// readLogEnd returns the last entry of a stopped member, or nil if it has no readable log.
func readLogEnd(config MemberConfig) *nodepb.LogPosition {
	directory := datadir.ToWALDir(getEtcdDirectory(config))
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), directory)
	if err != nil || len(snapshots) == 0 {
		return nil
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), directory, snapshot)
	if err != nil {
		return nil
	}
	defer log.Close()
	if _, _, entries, err := log.ReadAll(); err == nil && len(entries) > 0 {
		last := entries[len(entries)-1]
		return &nodepb.LogPosition{EntryTerm: last.GetTerm(), EntryIndex: last.GetIndex()}
	}
	return &nodepb.LogPosition{EntryTerm: snapshot.GetTerm(), EntryIndex: snapshot.GetIndex()}
}

// fetchState returns a state without LogEnd for a running member of a release that serves none.
func fetchState(ctx context.Context, config MemberConfig, name, address string) (state memberState, err error) {
	body, err := fetchPeerPath(ctx, config.Credentials, name, address, statePath)
	if err != nil || json.Unmarshal(body, &state) == nil {
		return state, err
	}
	members, err := fetchMembers(ctx, config.Credentials, name, address)
	return memberState{IsRunning: len(members) > 0, HasLeader: len(members) > 0}, err
}

// fetchStates returns the states of the peers that answer, or only that of one with a leader.
// silentCount is the number of those that neither answer nor refuse the connection, or that refuse it
// within silenceLifetime of a timeout. It keeps each peer's last timeout since its last answer in timeoutTimes.
func fetchStates(ctx context.Context, config MemberConfig, peerAddresses map[string]string, timeoutTimes map[string]time.Time) (states map[string]memberState, silentCount int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	states = map[string]memberState{}
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for name, address := range listPeers(config, peerAddresses) {
		requests.Go(func() {
			state, err := fetchState(ctx, config, name, address)
			mutex.Lock()
			defer mutex.Unlock()
			if os.IsTimeout(err) {
				timeoutTimes[name] = time.Now()
			}
			if err == nil {
				delete(timeoutTimes, name)
				config.NodePositions.NotePosition(state.Committed)
				if states[name] = state; state.HasLeader {
					cancel()
				}
			} else if !errors.Is(err, syscall.ECONNREFUSED) || time.Since(timeoutTimes[name]) < silenceLifetime {
				silentCount++
			}
		})
	}
	requests.Wait()
	return states, silentCount
}

// waitUntilVoteIsSafe returns once the member whose log ends at logEnd may start.
func waitUntilVoteIsSafe(ctx context.Context, config MemberConfig, peerAddresses map[string]string, logEnd *nodepb.LogPosition, wait *startWait) error {
	var listenTime time.Time
	ownName, names := config.Credentials.Identity().Name, slices.Sorted(maps.Keys(peerAddresses))
	states, answerTimes, timeoutTimes := map[string]memberState{}, map[string]time.Time{}, map[string]time.Time{}
	for ; ctx.Err() == nil; _ = clock.Sleep(ctx, 4*retryDelay) {
		maps.DeleteFunc(states, func(name string, _ memberState) bool { return time.Since(answerTimes[name]) > stateLifetime })
		answers, silentCount := fetchStates(ctx, config, peerAddresses, timeoutTimes)
		for name, state := range answers {
			if states[name], answerTimes[name] = state, time.Now(); state.HasLeader {
				return nil
			}
		}
		if listenTime.IsZero() {
			if err := wait.listenToNodes(); err != nil {
				return err
			}
			listenTime = time.Now()
		}
		states[ownName] = memberState{LogEnd: logEnd}
		err := checkVote(ownName, names, states, config.NodePositions.GetPosition())
		if delay := electionDelay + time.Duration(silentCount)*silentPeerDelay; len(states) < len(names) && time.Since(listenTime) < delay {
			if silentCount == 0 {
				continue
			}
			err = cmp.Or(err, fmt.Errorf("a controller does not answer, so the nodes have %s to say whether it has later records; start it, or skip that with --accept-old-records", delay))
		}
		if err == nil {
			return nil
		}
		if err := wait.reportCause(err); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// checkVote returns why the member ownName may not start. names is sorted, and states has those that answer.
func checkVote(ownName string, names []string, states map[string]memberState, committed *nodepb.LogPosition) error {
	longest := slices.MaxFunc(slices.Collect(maps.Values(states)), func(a, b memberState) int { return nodelink.CompareLogs(a.LogEnd, b.LogEnd) }).LogEnd
	if len(states) == len(names) {
		committed = longest // It has whatever any member has of the committed entries.
	}
	isBehind := func(position *nodepb.LogPosition) bool { return nodelink.CompareLogs(position, committed) < 0 }
	if !isBehind(states[ownName].LogEnd) {
		return nil
	}
	if isBehind(longest) {
		absentNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { _, hasAnswered := states[name]; return hasAnswered })
		return fmt.Errorf("the nodes have seen etcd's entry %d of term %d, which no running controller has; start %s, or give up the later records with --accept-old-records",
			committed.EntryIndex, committed.EntryTerm, strings.Join(absentNames, " or "))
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
		return fmt.Errorf("this controller lacks etcd's entry %d, and waits for a member that has it to start", committed.EntryIndex)
	}
	return nil
}
