// Package etcd keeps the controller's records in etcd and elects the leader.
//
// There is no lease. Every transaction of the leader compares and rewrites one
// leader key, and an idle leader commits an empty transaction as a renewal. A
// follower watches all keys, and takes over by compare-and-swap on the leader
// key when it has stopped changing. So a deposed leader cannot commit, a delayed
// transaction cannot overtake a later one, and the winner's cache is complete.
package etcd

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/metadata"

	"drainless/internal/controller/record"
	"drainless/internal/controller/witness"
	"drainless/internal/platform/clock"
	"drainless/internal/platform/parallel"
	"drainless/internal/rpc/nodepb"
)

const (
	keyPrefix = "/drainless/"
	leaderKey = keyPrefix + "leader"

	// RenewalInterval is the longest that a leader may go without a transaction.
	RenewalInterval = 300 * time.Millisecond
	// takeoverDelay is how long the leader key may stay unchanged.
	takeoverDelay = 1500 * time.Millisecond
	// minWatchSilence is how long a watch may show no renewal before it moves to another member of etcd.
	minWatchSilence = 700 * time.Millisecond
	// requestTimeout ends a request that a change of etcd's own leader has lost.
	requestTimeout = 500 * time.Millisecond
	retryDelay     = 50 * time.Millisecond
	loadPageSize   = 20_000
	loadTimeout    = 30 * time.Second
)

// unreadableError reports state that no retry can read.
type unreadableError struct{ error }

// Index keeps some kinds of records in the form that a leader needs. It is core.Index.
type Index interface {
	// Put reports whether the index has taken value.
	Put(value record.Record) bool
	Delete(key string)
	AppendRecords(records []record.Record) []record.Record
	CountRecords() int
}

// Election is one controller's part in choosing the leader.
type Election struct {
	// NewIndex, unless nil, returns an empty Index. Set it before WaitForTerm.
	NewIndex func() Index
	// GetContactTime, unless nil, returns when the leader of a term last sent this controller anything
	// outside etcd, or the zero time. Set it before WaitForTerm.
	GetContactTime func(termNumber uint64) time.Time
	// IsEtcdExternal makes the terms confirm their writes. Set it before WaitForTerm.
	IsEtcdExternal bool
	// Samples covers the keys that this controller has loaded, followed or written.
	Samples KeySamples

	client        *clientv3.Client
	name, address string
	originHash    uint32
	pageSize      int64
	logger        *slog.Logger
	warnings      rate.Sometimes
	// followedTerm is the latest term of another controller.
	followedTerm atomic.Uint64

	mutex       sync.Mutex
	leadership  *record.Leadership
	renewalTime time.Time
	// isEtcdFull is set from a claim that etcd refused for its quota until the next claim or renewal.
	isEtcdFull bool
	// quotaBytes is zero until an external etcd has reached it.
	usedBytes, quotaBytes int64
	// termChanged is closed and replaced when the term changes.
	termChanged chan struct{}
}

// NewElection returns the election of the controller with name, which others reach at address.
func NewElection(client *clientv3.Client, name, address string, processOrigin *nodepb.Origin, logger *slog.Logger) *Election {
	location := fmt.Appendln(nil, address, processOrigin.GetMachineId(), processOrigin.GetHardwareIds(), processOrigin.GetDirectory())
	return &Election{
		client: client, name: name, address: address, originHash: crc32.ChecksumIEEE(location), logger: logger, pageSize: loadPageSize,
		leadership: &record.Leadership{}, termChanged: make(chan struct{}), warnings: rate.Sometimes{Interval: commitTimeout},
	}
}

// GetLeader returns the last leader that this controller saw, whether it has
// renewed recently, and a channel that is closed when the term changes.
func (e *Election) GetLeader() (leadership *record.Leadership, isLive bool, termChanged <-chan struct{}) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.leadership, e.leadership.Name != "" && time.Since(e.renewalTime) < commitTimeout, e.termChanged
}

func (e *Election) setLeader(leadership *record.Leadership) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if leadership.Term != e.leadership.Term {
		close(e.termChanged)
		e.termChanged = make(chan struct{})
	}
	e.leadership, e.renewalTime, e.isEtcdFull = leadership, time.Now(), false
}

// isOwn reports whether this process, or one that it has replaced, wrote leadership.
// A second process with the same name must not depose the first.
func (e *Election) isOwn(leadership *record.Leadership) bool {
	return leadership.Name == e.name && leadership.Address == e.address && cmp.Or(leadership.OriginHash, e.originHash) == e.originHash
}

// followLeader ignores a leader key that an earlier term of this controller wrote.
func (e *Election) followLeader(state *cache) {
	if !e.isOwn(state.leadership) {
		e.setLeader(state.leadership)
		e.followedTerm.Store(max(e.followedTerm.Load(), state.leadership.Term))
	}
}

// HasFollowedSince reports whether another controller has had a term after termNumber.
func (e *Election) HasFollowedSince(termNumber uint64) bool {
	return e.followedTerm.Load() > termNumber
}

// cache is a follower's copy of everything under keyPrefix, except the contents of archives.
type cache struct {
	// records has those that index, which may be nil, has not taken.
	records        btree.Map[string, record.Record]
	index          Index
	leadership     *record.Leadership
	leaderRevision int64
	leaderValue    []byte
	// revision is that of the last change that was applied.
	revision   int64
	updateTime time.Time
	// nextClaimTime follows a claim that etcd did not answer.
	nextClaimTime time.Time
	stallState
}

func (c *cache) applyEvents(events []*clientv3.Event) error {
	for _, event := range events {
		value := event.Kv.Value
		if event.Type == clientv3.EventTypeDelete {
			value = nil
		}
		if err := c.apply(string(event.Kv.Key), value, event.Kv.ModRevision); err != nil {
			return err
		}
		c.revision, c.updateTime = event.Kv.ModRevision, time.Now()
	}
	return nil
}

// apply stores one key, or deletes it if value is nil.
func (c *cache) apply(key string, value []byte, revision int64) (err error) {
	switch shortKey := strings.TrimPrefix(key, keyPrefix); {
	case key == leaderKey && value == nil:
		c.leadership, c.leaderRevision, c.leaderValue = &record.Leadership{}, 0, nil
	case key == leaderKey:
		c.leadership, err = record.DecodeLeadership(value)
		c.leaderRevision, c.leaderValue = revision, value
	case value == nil:
		if c.records.Delete(shortKey); c.index != nil {
			c.index.Delete(shortKey)
		}
	default:
		var decoded record.Record
		if decoded, err = record.Decode(shortKey, value); err == nil {
			c.putRecord(decoded)
		}
	}
	if err != nil {
		return unreadableError{err}
	}
	return nil
}

func (c *cache) putRecord(value record.Record) {
	if _, isArchiveContent := value.(*record.ArchiveContent); !isArchiveContent && (c.index == nil || !c.index.Put(value)) {
		c.records.Load(value.GetKey(), value)
	}
}

// applyPage is apply for each of entries. It decodes them in parallel.
func (c *cache) applyPage(entries []*mvccpb.KeyValue) error {
	for index, decoded := range parallel.Map(entries, func(entry *mvccpb.KeyValue) record.Record {
		decoded, _ := record.Decode(strings.TrimPrefix(string(entry.Key), keyPrefix), entry.Value) // apply takes the leader key, and reports any error.
		return decoded
	}) {
		if entry := entries[index]; decoded != nil && entry.Value != nil {
			c.putRecord(decoded)
		} else if err := c.apply(string(entry.Key), entry.Value, entry.ModRevision); err != nil {
			return err
		}
	}
	return nil
}

// WaitForTerm follows the leader until this controller becomes it. It returns the new term and
// every record except those of ReadArchive and of Term.Index, in key order. It fails only if ctx ends or the state is unreadable.
func (e *Election) WaitForTerm(ctx context.Context) (*Term, []record.Record, error) {
	ctx = clientv3.WithRequireLeader(ctx)
	for {
		term, records, err := e.loadAndFollow(ctx)
		if _, isUnreadable := errors.AsType[unreadableError](err); err == nil || isUnreadable || ctx.Err() != nil {
			return term, records, err
		}
		e.warnings.Do(func() { e.logger.Warn("reading etcd fails; retrying", "error", err) })
		_ = clock.Sleep(ctx, retryDelay)
	}
}

// YieldTerm waits until another controller has had the time to take over from this one, or ctx ends.
func (e *Election) YieldTerm(ctx context.Context) { _ = clock.Sleep(ctx, takeoverDelay+commitTimeout) }

func (e *Election) loadAndFollow(ctx context.Context) (*Term, []record.Record, error) {
	state, err := e.load(ctx)
	if err != nil {
		return nil, nil, err
	}
	takeover := time.NewTimer(e.getTakeoverDelay(state))
	defer takeover.Stop()
	for silenceTimeout := minWatchSilence; ; {
		previousRevision := state.revision
		term, err := e.followWatch(ctx, state, takeover, silenceTimeout)
		if err != nil {
			return nil, nil, err
		}
		if term != nil {
			records := state.records.Values()
			if err := term.markAcceptedRecords(ctx, records); err != nil {
				term.End(false)
				return nil, nil, err
			}
			return term, records, nil
		}
		// A member may need longer to find the events of a watch that is far behind.
		if silenceTimeout = min(silenceTimeout*5/4, commitTimeout); state.revision != previousRevision {
			silenceTimeout = minWatchSilence
		}
	}
}

// followWatch applies the events of one watch, and claims a term whenever takeover expires. It returns
// neither a term nor an error if the watch has ended or is silent: its member may be cut off from the rest.
func (e *Election) followWatch(ctx context.Context, state *cache, takeover *time.Timer, silenceTimeout time.Duration) (*Term, error) {
	// Watches with equal metadata share a stream, and so a member.
	watchCtx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, "drainless-watch", rand.Text()))
	defer cancel()
	silence := time.AfterFunc(silenceTimeout, cancel)
	defer silence.Stop()
	events := e.client.Watch(watchCtx, keyPrefix, clientv3.WithPrefix(), clientv3.WithRev(state.revision+1))
	for {
		select {
		case response, isOpen := <-events:
			if response.CompactRevision != 0 {
				return nil, fmt.Errorf("the watch ended: %w", response.Err())
			}
			if !isOpen || response.Err() != nil {
				return nil, clock.Sleep(ctx, retryDelay)
			}
			silence.Stop()
			if err := e.followEvents(ctx, state, response.Events); err != nil {
				return nil, err
			}
			takeover.Reset(e.getTakeoverDelay(state))
			silence.Reset(minWatchSilence)
		case <-takeover.C:
			if delay := e.getStallDelay(ctx, state); delay > 0 {
				takeover.Reset(delay)
				continue
			}
			if term, err := e.claimTerm(ctx, state); term != nil || err != nil {
				return term, err
			}
			takeover.Reset(retryDelay)
		}
	}
}

func (e *Election) followEvents(ctx context.Context, state *cache, events []*clientv3.Event) error {
	if err := e.checkContinuity(ctx, state, events); err != nil {
		return err
	}
	if err := state.applyEvents(events); err != nil {
		return err
	}
	for _, event := range events {
		e.Samples.recordKey(strings.TrimPrefix(string(event.Kv.Key), keyPrefix), event.Type == clientv3.EventTypePut)
	}
	e.followLeader(state)
	return nil
}

// checkContinuity fails unless events continue the history that state has. A watch resumes at a
// revision, which after a restore of etcd belongs to another history, in which a new term has begun.
func (e *Election) checkContinuity(ctx context.Context, state *cache, events []*clientv3.Event) error {
	index := slices.IndexFunc(events, func(event *clientv3.Event) bool { return string(event.Kv.Key) == leaderKey })
	if index < 0 {
		return nil
	}
	next, err := record.DecodeLeadership(events[index].Kv.Value)
	if err == nil && next.Term == state.leadership.Term && next.Sequence == state.leadership.Sequence+1 {
		return nil
	} else if err == nil && !e.isOwn(next) {
		e.setLeader(next) // The gateway need not wait for the check.
	}
	response, err := repeatRequest(ctx, func(ctx context.Context) (*clientv3.GetResponse, error) {
		return e.client.Get(ctx, leaderKey, clientv3.WithRev(events[index].Kv.ModRevision-1))
	})
	if err != nil {
		return err
	}
	if _, previousValue := getFirstEntry(response.Kvs); !bytes.Equal(previousValue, state.leaderValue) {
		return fmt.Errorf("etcd has another history before revision %d than this controller has seen", events[index].Kv.ModRevision)
	}
	return nil
}

// getTakeoverDelay is zero if nobody leads, or if an earlier process of this controller did.
func (e *Election) getTakeoverDelay(state *cache) time.Duration {
	if !e.hasOtherLeader(state) {
		return max(0, time.Until(state.nextClaimTime))
	}
	return takeoverDelay
}

func (e *Election) load(ctx context.Context) (*cache, error) {
	// The leader key comes first, because it has the format version.
	state := &cache{leadership: &record.Leadership{}}
	if e.NewIndex != nil {
		state.index = e.NewIndex()
	}
	leaderCtx, cancel := context.WithTimeout(ctx, 4*requestTimeout)
	response, err := e.client.Get(leaderCtx, leaderKey)
	cancel()
	if err != nil {
		return nil, err
	}
	if state.revision = response.Header.Revision; len(response.Kvs) == 0 {
		if err := refuseSharedEtcd(ctx, e.client); err != nil {
			return nil, err
		}
	}
	watchCtx, cancelWatch := context.WithCancel(metadata.AppendToOutgoingContext(ctx, "drainless-watch", rand.Text()))
	defer cancelWatch()
	var events clientv3.WatchChan
	for page, isLastPage := (keyPage{entries: response.Kvs}), false; ; isLastPage = page.nextCursor == "" {
		if err := state.applyPage(page.entries); err != nil {
			return nil, err
		}
		for _, entry := range page.entries {
			e.Samples.recordKey(strings.TrimPrefix(string(entry.Key), keyPrefix), true)
		}
		// The gateway would drop its nodes if it had to wait for the records of a large fleet.
		e.followLeader(state)
		if isLastPage {
			state.updateTime = time.Now()
			return state, nil
		}
		// Each page is of the revision that the earlier ones have reached, so a slow load does not outlast its revision.
		if events == nil && page.nextCursor != "" {
			timeout := time.AfterFunc(commitTimeout, cancelWatch)
			events = e.client.Watch(watchCtx, keyPrefix, clientv3.WithPrefix(), clientv3.WithRev(state.revision+1))
			timeout.Stop()
		}
		if page, err = e.loadPage(ctx, state, events, page); err != nil {
			return nil, err
		}
	}
}

// loadPage tries for loadTimeout. Each election in etcd fails a read, and a large fleet's load may never fit between two.
func (e *Election) loadPage(ctx context.Context, state *cache, events clientv3.WatchChan, previous keyPage) (keyPage, error) {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	for {
		if err := e.followEventsUpTo(ctx, state, events, previous.latestRevision); err != nil {
			return keyPage{}, err
		}
		page, err := readPage(ctx, e.client, &e.Samples, previous.nextCursor, state.revision, e.pageSize)
		if err == nil || errors.Is(err, rpctypes.ErrCompacted) || errors.Is(err, rpctypes.ErrFutureRev) || clock.Sleep(ctx, retryDelay) != nil {
			return page, err
		}
	}
}

// followEventsUpTo must wait, since the client offers its buffered events one revision at a time.
// A watch that has ended, or is silent for retryDelay, only leaves state at an earlier revision.
func (e *Election) followEventsUpTo(ctx context.Context, state *cache, events clientv3.WatchChan, revision int64) error {
	for state.revision < revision {
		select {
		case response, isOpen := <-events:
			if !isOpen || response.Err() != nil {
				return nil
			}
			if err := e.followEvents(ctx, state, response.Events); err != nil {
				return err
			}
		case <-time.After(retryDelay):
			return nil
		}
	}
	return nil
}

// claimTerm returns nil if the leader key has changed or etcd did not answer.
func (e *Election) claimTerm(ctx context.Context, state *cache) (*Term, error) {
	// The clock keeps terms rising even after etcd was restored from a backup.
	number := max(state.leadership.Term+1, uint64(time.Now().UnixMilli()))
	previous := state.leadership
	if state.leaderValue == nil {
		previous = nil
	}
	term := &Term{
		lineage:  witness.StartLineage(previous, number, mathrand.New(mathrand.NewPCG(mathrand.Uint64(), mathrand.Uint64()))),
		election: e, Number: number, Index: state.index, leaderRevision: state.leaderRevision, leaderValue: state.leaderValue,
		formatVersion: max(state.leadership.FormatVersion, record.OldestFormatVersion),
	}
	if previous.GetConfirmsCommits() {
		term.confirmedPredecessor = previous.Term
	}
	// A claim that has timed out may still be applied, so it is repeated like any other write.
	err := term.Commit(ctx, nil)
	e.recordClaimResult(err)
	switch {
	case err == nil:
		return term, nil
	case !errors.Is(err, ErrDeposed):
		e.logUnansweredClaim(err)
		// If this controller's member is too slow to lead, another one gets its turn.
		state.nextClaimTime = time.Now().Add(2 * takeoverDelay)
	case term.seenRevision <= state.revision:
		return nil, fmt.Errorf("etcd has a leader key of revision %d, which the cache of revision %d lacks", term.seenRevision, state.revision)
	case time.Since(state.updateTime) > 2*takeoverDelay:
		e.warnings.Do(func() {
			e.logger.Warn("this controller's watch is behind etcd", "revision", state.revision, "etcd_revision", term.seenRevision)
		})
	}
	return nil, nil
}
