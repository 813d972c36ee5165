// Package etcd keeps the controller's records in etcd and elects the leader.
//
// There is no lease. Every transaction of the leader compares and rewrites one
// leader key, and an idle leader commits an empty transaction as a renewal. A
// follower watches all keys, and takes over by compare-and-swap on the leader
// key when it has stopped changing. So a deposed leader cannot commit, a delayed
// transaction cannot overtake a later one, and the winner's cache is complete.
package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/tidwall/btree"
	clientv3 "go.etcd.io/etcd/client/v3"

	"drainless/internal/controller/record"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/nodepb"
)

const (
	keyPrefix = "/drainless/"
	leaderKey = keyPrefix + "leader"

	// RenewalInterval is the longest that a leader may go without a transaction.
	RenewalInterval = 300 * time.Millisecond
	// takeoverDelay is how long the leader key may stay unchanged.
	takeoverDelay = 1500 * time.Millisecond
	// requestTimeout ends a request that a change of etcd's own leader has lost.
	requestTimeout = 500 * time.Millisecond
	retryDelay     = 50 * time.Millisecond
	loadPageSize   = 20_000
	loadTimeout    = 30 * time.Second
)

// unreadableError reports state that no retry can read.
type unreadableError struct{ error }

// Election is one controller's part in choosing the leader.
type Election struct {
	client        *clientv3.Client
	name, address string
	originHash    uint32
	logger        *slog.Logger

	mutex       sync.Mutex
	leadership  *record.Leadership
	renewalTime time.Time
	// termChanged is closed and replaced when the term changes.
	termChanged chan struct{}
}

// NewElection returns the election of the controller with name, which others reach at address.
func NewElection(client *clientv3.Client, name, address string, processOrigin *nodepb.Origin, logger *slog.Logger) *Election {
	location := fmt.Appendln(nil, address, processOrigin.GetMachineId(), processOrigin.GetHardwareIds(), processOrigin.GetDirectory())
	return &Election{
		client: client, name: name, address: address, originHash: crc32.ChecksumIEEE(location), logger: logger,
		leadership: &record.Leadership{}, termChanged: make(chan struct{}),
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
	e.leadership, e.renewalTime = leadership, time.Now()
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
	}
}

// cache is a follower's copy of everything under keyPrefix, except the contents of archives.
type cache struct {
	records        btree.Map[string, record.Record]
	leadership     *record.Leadership
	leaderRevision int64
}

// apply stores one key, or deletes it if value is nil.
func (c *cache) apply(key string, value []byte, revision int64) (err error) {
	switch shortKey := strings.TrimPrefix(key, keyPrefix); {
	case key == leaderKey && value == nil:
		c.leadership, c.leaderRevision = &record.Leadership{}, 0
	case key == leaderKey:
		c.leadership, err = record.DecodeLeadership(value)
		c.leaderRevision = revision
	case value == nil:
		c.records.Delete(shortKey)
	default:
		var decoded record.Record
		decoded, err = record.Decode(shortKey, value)
		if _, isArchiveContent := decoded.(*record.ArchiveContent); err == nil && !isArchiveContent {
			c.records.Load(shortKey, decoded)
		}
	}
	if err != nil {
		return unreadableError{err}
	}
	return nil
}

// WaitForTerm follows the leader until this controller becomes it. It returns the new term and
// every record except those of ReadArchive, in key order. It fails only if ctx ends or the state is unreadable.
func (e *Election) WaitForTerm(ctx context.Context) (*Term, []record.Record, error) {
	for warningTime := time.Now(); ; {
		term, records, err := e.loadAndFollow(ctx)
		if _, isUnreadable := errors.AsType[unreadableError](err); err == nil || isUnreadable || ctx.Err() != nil {
			return term, records, err
		}
		if time.Since(warningTime) > commitTimeout {
			e.logger.Warn("reading etcd fails; retrying", "error", err)
			warningTime = time.Now()
		}
		_ = clock.Sleep(ctx, retryDelay)
	}
}

func (e *Election) loadAndFollow(ctx context.Context) (*Term, []record.Record, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	state, revision, err := e.load(ctx)
	if err != nil {
		return nil, nil, err
	}
	events := e.client.Watch(ctx, keyPrefix, clientv3.WithPrefix(), clientv3.WithRev(revision+1))
	takeover := time.NewTimer(e.getTakeoverDelay(state))
	defer takeover.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		case response, ok := <-events:
			if !ok || response.Err() != nil {
				return nil, nil, fmt.Errorf("the watch ended: %w", errors.Join(response.Err(), ctx.Err()))
			}
			for _, event := range response.Events {
				value := event.Kv.Value
				if event.Type == clientv3.EventTypeDelete {
					value = nil
				}
				if err := state.apply(string(event.Kv.Key), value, event.Kv.ModRevision); err != nil {
					return nil, nil, err
				}
			}
			e.followLeader(state)
			takeover.Reset(e.getTakeoverDelay(state))
		case <-takeover.C:
			term, err := e.claimTerm(ctx, state)
			if err != nil {
				return nil, nil, err
			}
			if term != nil {
				return term, state.records.Values(), nil
			}
			takeover.Reset(retryDelay)
		}
	}
}

// getTakeoverDelay is zero if nobody leads, or if an earlier process of this controller did.
func (e *Election) getTakeoverDelay(state *cache) time.Duration {
	if state.leadership.Name == "" || e.isOwn(state.leadership) {
		return 0
	}
	return takeoverDelay
}

func (e *Election) load(ctx context.Context) (*cache, int64, error) {
	// The leader key comes first, because it has the format version.
	state := &cache{leadership: &record.Leadership{}}
	leaderCtx, cancel := context.WithTimeout(ctx, 4*requestTimeout)
	response, err := e.client.Get(leaderCtx, leaderKey)
	cancel()
	if err != nil {
		return nil, 0, err
	}
	revision := response.Header.Revision
	for firstKey, isLastPage := keyPrefix, false; ; isLastPage = !response.More {
		for _, entry := range response.Kvs {
			if err := state.apply(string(entry.Key), entry.Value, entry.ModRevision); err != nil {
				return nil, 0, err
			}
		}
		// The gateway would drop its nodes if it had to wait for the records of a large fleet.
		e.followLeader(state)
		if isLastPage {
			return state, revision, nil
		}
		pageCtx, cancel := context.WithTimeout(ctx, loadTimeout)
		response, err = e.client.Get(pageCtx, firstKey,
			clientv3.WithRange(clientv3.GetPrefixRangeEnd(keyPrefix)), clientv3.WithRev(revision), clientv3.WithLimit(loadPageSize))
		cancel()
		if err != nil {
			return nil, 0, err
		}
		if response.More {
			firstKey = string(response.Kvs[len(response.Kvs)-1].Key) + "\x00"
		}
	}
}

// claimTerm returns nil if the leader key has changed or etcd did not answer.
// If an unanswered claim was applied, the watch shows it and the next one succeeds.
func (e *Election) claimTerm(ctx context.Context, state *cache) (*Term, error) {
	// The clock keeps terms rising even after etcd was restored from a backup.
	number := max(state.leadership.Term+1, uint64(time.Now().UnixMilli()))
	term := &Term{election: e, Number: number, leaderRevision: state.leaderRevision, formatVersion: max(state.leadership.FormatVersion, record.OldestFormatVersion)}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	leadership := term.newLeadership(e.name)
	response, err := term.sendTransaction(ctx, leadership, nil)
	switch {
	case err != nil:
		e.logger.Debug("a claim of the leadership got no answer", "error", err)
	case response.Succeeded:
		term.leaderRevision = response.Header.Revision
		e.setLeader(leadership)
		return term, nil
	case response.Header.Revision < state.leaderRevision:
		return nil, fmt.Errorf("etcd is at revision %d, behind the cached %d", response.Header.Revision, state.leaderRevision)
	}
	return nil, nil
}
