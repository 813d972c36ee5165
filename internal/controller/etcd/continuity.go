package etcd

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"drainless/internal/controller/record"
	"drainless/internal/platform/clock"
)

// An external etcd can be rolled back beneath running controllers, but only by a restart of a member, which ends every
// stream to that member. It has lost no write since a commit if no member has restarted. It also has lost none if a
// majority has neither restarted nor changed its Raft term: a rolled-back member does harm only through an election.
// Even then, it has lost no confirmed write (see confirmation.go) if a majority has neither restarted nor taken a snapshot.

const (
	// maxRaftIndexDistance is below the 5,000 entries that a member must lag by before etcd replaces its state with a snapshot.
	maxRaftIndexDistance = 1000
	// raftIndexInterval is the number of responses of a stream between two reads of its member's Raft index.
	raftIndexInterval = 256
)

// maxObservedTermCount bounds the controllers' terms that a stream remembers. Dropping one never opens the records.
const maxObservedTermCount = 16

// ContinuityMonitor keeps a watch of the leader key on each member of an external etcd. Unlike the client's, it never resumes.
type ContinuityMonitor struct {
	client *clientv3.Client
	mutex  sync.Mutex
	// streams has the unbroken stream of each endpoint that has one.
	streams map[string]*memberStream
}

type memberStream struct {
	memberID uint64
	// voterIDs has each voter that etcd has listed while the stream was open.
	voterIDs map[uint64]bool
	// commits has the latest of each controller's term, in ascending order.
	commits []observedCommit
}

// observedCommit is a transaction of term that etcd applied after the stream had opened.
type observedCommit struct {
	term uint64
	// Raft's term at the commit was between these two.
	minRaftTerm, maxRaftTerm uint64
	// So was Raft's index. maxRaftIndex is zero except in the first commit of a term.
	minRaftIndex, maxRaftIndex uint64
}

// StartContinuityMonitor follows the endpoints of client until ctx ends.
func StartContinuityMonitor(ctx context.Context, client *clientv3.Client) *ContinuityMonitor {
	m := &ContinuityMonitor{client: client, streams: map[string]*memberStream{}}
	for _, endpoint := range client.Endpoints() {
		go func() {
			for ; ctx.Err() == nil; _ = clock.Sleep(ctx, 4*retryDelay) {
				_ = m.followEndpoint(ctx, endpoint) // The election reports an etcd that fails.
			}
		}()
	}
	return m
}

func (m *ContinuityMonitor) followEndpoint(ctx context.Context, endpoint string) error {
	connection, err := m.client.Dial(endpoint)
	if err != nil {
		return err
	}
	defer connection.Close()
	watch, err := etcdserverpb.NewWatchClient(connection).Watch(ctx)
	if err != nil {
		return err
	}
	request := &etcdserverpb.WatchCreateRequest{Key: []byte(leaderKey)}
	if err := watch.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: request}}); err != nil {
		return err
	}
	stream := &memberStream{voterIDs: map[uint64]bool{}}
	defer m.update(func() { delete(m.streams, endpoint) })
	// baseline is from a linearizable read, so a later revision is no replay of the log that the member started with.
	var baseline *etcdserverpb.ResponseHeader
	// status is the last one that was read, and minRaftIndex is from the last one that has preceded an event.
	var status *etcdserverpb.StatusResponse
	var minRaftIndex uint64
	var keyVersion int64
	for responseCount := 0; ; responseCount++ {
		response, err := watch.Recv()
		if err != nil || response.Canceled {
			return err
		}
		previous := baseline
		if baseline.GetRaftTerm() != response.Header.RaftTerm {
			header, voterIDs, err := readBaseline(ctx, connection)
			if err != nil {
				continue // The next event repeats it.
			}
			baseline = header
			m.update(func() {
				maps.Copy(stream.voterIDs, voterIDs)
				stream.memberID, m.streams[endpoint] = response.Header.MemberId, stream
			})
		}
		for _, event := range response.Events {
			// A Raft leader that has restarted sends a snapshot even for a short lag, and that can replace committed entries.
			if event.Kv.Version <= keyVersion {
				return fmt.Errorf("the version of the leader key has gone from %d to %d", keyVersion, event.Kv.Version)
			}
			keyVersion = event.Kv.Version
			leadership, err := record.DecodeLeadership(event.Kv.Value)
			if err != nil || leadership.Term == 0 || previous == nil || event.Kv.ModRevision <= previous.Revision {
				continue
			}
			if status != nil && status.Header.Revision < event.Kv.ModRevision {
				minRaftIndex = status.RaftAppliedIndex
			}
			commit := observedCommit{term: leadership.Term, minRaftTerm: previous.RaftTerm, maxRaftTerm: response.Header.RaftTerm, minRaftIndex: minRaftIndex}
			if _, isKnownTerm := stream.findCommit(commit.term); !isKnownTerm {
				commit.maxRaftIndex = readStatus(ctx, connection).GetRaftIndex()
			}
			m.update(func() { stream.addCommit(commit) })
		}
		if status == nil || responseCount%raftIndexInterval == 0 {
			status = readStatus(ctx, connection)
		}
	}
}

// readStatus returns nil if the member does not answer.
func readStatus(ctx context.Context, connection *grpc.ClientConn) *etcdserverpb.StatusResponse {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	status, _ := etcdserverpb.NewMaintenanceClient(connection).Status(ctx, &etcdserverpb.StatusRequest{})
	return status
}

func (m *ContinuityMonitor) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
}

func readBaseline(ctx context.Context, connection *grpc.ClientConn) (header *etcdserverpb.ResponseHeader, voterIDs map[uint64]bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	read, err := etcdserverpb.NewKVClient(connection).Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(leaderKey), CountOnly: true})
	if err != nil {
		return nil, nil, err
	}
	response, err := etcdserverpb.NewClusterClient(connection).MemberList(ctx, &etcdserverpb.MemberListRequest{Linearizable: true})
	voterIDs = map[uint64]bool{}
	for _, member := range response.GetMembers() {
		if !member.IsLearner {
			voterIDs[member.ID] = true
		}
	}
	return read.Header, voterIDs, err
}

func (s *memberStream) addCommit(commit observedCommit) {
	s.commits = slices.DeleteFunc(s.commits, func(known observedCommit) bool { return known.term >= commit.term })
	s.commits = append(s.commits[max(0, len(s.commits)+1-maxObservedTermCount):], commit)
}

func (s *memberStream) findCommit(term uint64) (observedCommit, bool) {
	if index := slices.IndexFunc(s.commits, func(commit observedCommit) bool { return commit.term == term }); index >= 0 {
		return s.commits[index], true
	}
	return observedCommit{}, false
}

// ListContinuousTerms returns the terms before claimed since one of whose commits etcd has lost no released write. m may be nil.
func (m *ContinuityMonitor) ListContinuousTerms(ctx context.Context, claimed *Term) (terms []uint64) {
	if m == nil {
		return nil
	}
	claimedTerm := claimed.Number
	// The caller renews its term only afterwards, so this must stay below takeoverDelay.
	ctx, cancel := context.WithTimeout(ctx, 2*requestTimeout)
	defer cancel()
	for isComplete := false; !isComplete && ctx.Err() == nil; _ = clock.Sleep(ctx, time.Millisecond) {
		m.update(func() {
			streams := slices.Collect(maps.Values(m.streams))
			terms = findContinuousTerms(streams, claimedTerm, claimed.confirmedPredecessor)
			isComplete = !slices.ContainsFunc(streams, func(s *memberStream) bool {
				if len(s.commits) == 0 {
					return false
				}
				lastTerm := s.commits[len(s.commits)-1].term
				return lastTerm < claimedTerm && !slices.Contains(terms, lastTerm)
			})
		})
	}
	return terms
}

func findContinuousTerms(streams []*memberStream, claimedTerm, confirmedPredecessor uint64) (terms []uint64) {
	voterIDs, observedTerms := map[uint64]bool{}, map[uint64]bool{}
	for _, stream := range streams {
		maps.Copy(voterIDs, stream.voterIDs)
		for _, commit := range stream.commits {
			observedTerms[commit.term] = true
		}
	}
	for term := range observedTerms {
		continuousIDs, intactIDs := map[uint64]bool{}, map[uint64]bool{}
		for _, stream := range streams {
			commit, hasCommit := stream.findCommit(term)
			if claim, hasClaim := stream.findCommit(claimedTerm); hasCommit && hasClaim && voterIDs[stream.memberID] {
				keepsConfirmedWrites := term == confirmedPredecessor && claim.maxRaftIndex != 0 && claim.maxRaftIndex <= commit.minRaftIndex+maxRaftIndexDistance
				if continuousIDs[stream.memberID] = true; commit.minRaftTerm == claim.maxRaftTerm || keepsConfirmedWrites {
					intactIDs[stream.memberID] = true
				}
			}
		}
		if term < claimedTerm && (len(continuousIDs) == len(voterIDs) || len(intactIDs) > len(voterIDs)/2) {
			terms = append(terms, term)
		}
	}
	return terms
}
