// Package leader runs the core for one term. It serializes the core's inputs,
// commits its writes in batches, and releases each command and each answer only
// after the writes that precede it.
package leader

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/etcd"
	"drainless/internal/controller/record"
	"drainless/internal/controller/relay"
	"drainless/internal/rpc/nodepb"
)

const (
	// tickInterval is the resolution of the core's timers.
	tickInterval = 20 * time.Millisecond
	// A leader gives up its term once it has renewed it for this long while its core was loading, or blocked.
	loadTimeout, blockedTimeout = time.Minute, 15 * time.Second
	// unhealthyDelay is how long the core may be blocked before CheckHealth fails.
	unhealthyDelay = 5 * time.Second
)

var errNotLeader = status.Error(codes.Unavailable, "this controller is not the leader")

// Leader is one term.
type Leader struct {
	// ListEtcdMembers, unless nil, returns the current core.Config.EtcdMembers. Set it before Run.
	ListEtcdMembers func() []string
	// StoreReportDeadline is until when API calls wait for areRecordsConfirmed. Set it before Run.
	StoreReportDeadline time.Time
	// MayResign allows ErrIsolated even if no other controller has reached this term. Set it before Run.
	MayResign bool
	// AcceptsOldRecords allows ErrOldRecords. Set it before Run and ServeGateway.
	AcceptsOldRecords bool

	name string
	term *etcd.Term
	// loaded is closed when core exists, and ended when the term is over.
	loaded, ended chan struct{}
	// writeQueued wakes the committer.
	writeQueued  chan struct{}
	apiCallCount atomic.Uint64
	// publishEvidence sets these two.
	recordsRefusal      atomic.Pointer[relay.PositionRefusal]
	areRecordsConfirmed atomic.Bool
	// tickTime is when the core last ran its timers. It is nil until then.
	tickTime atomic.Pointer[time.Time]

	mutex sync.Mutex
	core  *core.Core
	// pendingGroups are the writes that no transaction has taken yet.
	pendingGroups [][]record.Change
	// These count groups.
	queuedCount, committedCount uint64
	deferredActions             []deferredAction
	watchers                    map[core.Topic]map[chan struct{}]struct{}
	sessionTable
	evidence recordsEvidence
	// isolationTime is since when ErrIsolated has applied, or zero.
	isolationTime time.Time

	etcdCallCount, etcdWriteCount, hostMessageCount uint64
}

// deferredAction runs, with the mutex, once groupCount groups are committed.
type deferredAction struct {
	groupCount uint64
	run        func()
}

// New returns the leader of term. Only ServeGateway may be called before Run has loaded the core.
func New(name string, term *etcd.Term) *Leader {
	return &Leader{
		name: name, term: term, loaded: make(chan struct{}), ended: make(chan struct{}), writeQueued: make(chan struct{}, 1),
		watchers: map[core.Topic]map[chan struct{}]struct{}{}, sessionTable: newSessionTable(),
	}
}

func (l *Leader) loadCore(ctx context.Context, config core.Config, records []record.Record) error {
	config.Sink, config.Term = sink{l}, l.term.Number
	if onAttemptEnded := config.OnAttemptEnded; onAttemptEnded != nil {
		// If the write is lost, the next leader ends the attempt again.
		config.OnAttemptEnded = func(migration *apiv1.Migration) { l.runWhenCommitted(func() { onAttemptEnded(migration) }) }
	}
	l.evidence = newRecordsEvidence(records, time.Now())
	var loadErr error
	err := l.runWhileRenewing(ctx, loadTimeout, func() {
		if l.core, loadErr = core.New(config, records, time.Now()); loadErr == nil {
			l.core.Start(time.Now())
		}
	})
	if err != nil {
		return err
	}
	return loadErr
}

// updateOnceLoaded waits for the core, and does nothing if the term ends without one.
func (l *Leader) updateOnceLoaded(change func()) {
	select {
	case <-l.loaded:
		l.update(change)
	case <-l.ended:
	}
}

// runWhileRenewing keeps the term alive during work, which in a large fleet
// can take longer than the followers wait. After an error, work may still run.
func (l *Leader) runWhileRenewing(ctx context.Context, timeout time.Duration, work func()) error {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for range timeout / etcd.RenewalInterval {
		select {
		case <-done:
			return nil
		case <-time.After(etcd.RenewalInterval):
			if err := l.term.Commit(ctx, nil); err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("the core has been busy for %s", timeout)
}

// Run builds the core from records, calls onLoaded, and serves the term until ctx ends or a
// commit fails. It returns the cause. It sets config.Sink and config.Term, and takes ownership of records.
func (l *Leader) Run(ctx context.Context, config core.Config, records []record.Record, onLoaded func()) error {
	defer close(l.ended)
	if err := l.loadCore(ctx, config, records); err != nil {
		return err
	}
	close(l.loaded)
	onLoaded()
	go func() {
		ticker, balanceTicker := time.NewTicker(tickInterval), time.NewTicker(balanceInterval)
		defer ticker.Stop()
		defer balanceTicker.Stop()
		for {
			l.tickTime.Store(new(time.Now()))
			l.update(func() {
				l.publishEvidence()
				if l.ListEtcdMembers != nil {
					l.core.SetEtcdMembers(l.ListEtcdMembers())
				}
			})
			select {
			case <-ticker.C:
			case <-balanceTicker.C:
				l.update(l.balanceGateways)
			case <-l.ended:
				return
			}
		}
	}()
	return l.commitWrites(ctx)
}

// CheckHealth fails while the core is blocked. It does not wait for the core.
func (l *Leader) CheckHealth() error {
	if tickTime := l.tickTime.Load(); tickTime != nil && time.Since(*tickTime) > unhealthyDelay {
		return fmt.Errorf("the leader's core has been blocked for %s", time.Since(*tickTime).Round(time.Second))
	}
	return nil
}

// update runs change on a settled core with the current time, and settles it again.
func (l *Leader) update(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.core.SetTime(time.Now())
	l.core.Settle()
	change()
	l.core.Settle()
}

// commitWrites keeps one transaction in flight, so a batch is whatever
// accumulated during the previous one.
func (l *Leader) commitWrites(ctx context.Context) error {
	var changes []record.Change
	var groupCount int
	var termErr error
	for {
		err := l.runWhileRenewing(ctx, blockedTimeout, func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.finishBatch(len(changes), groupCount)
			changes, groupCount = l.takeBatch()
			termErr = cmp.Or(l.core.CheckTerm(), l.checkIsolation(), l.checkAcceptance())
		})
		if err != nil {
			return err
		} else if termErr != nil {
			return termErr
		}
		if groupCount == 0 {
			select {
			case <-l.writeQueued:
				continue
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(etcd.RenewalInterval):
			}
		}
		if err := l.term.Commit(ctx, changes); err != nil {
			return err
		}
	}
}

func (l *Leader) takeBatch() (changes []record.Change, groupCount int) {
	select {
	case <-l.writeQueued:
	default:
	}
	batchBytes := 0
	for _, group := range l.pendingGroups {
		for _, change := range group {
			batchBytes += len(change.Key) + len(change.Value)
		}
		if groupCount > 0 && (batchBytes > etcd.MaxBatchBytes || len(changes)+len(group) > etcd.MaxBatchChanges) {
			break
		}
		changes = append(changes, group...)
		groupCount++
	}
	clear(l.pendingGroups[:groupCount])
	l.pendingGroups = l.pendingGroups[groupCount:]
	return changes, groupCount
}

func (l *Leader) finishBatch(changeCount, groupCount int) {
	if changeCount > 0 {
		l.etcdCallCount++
		l.etcdWriteCount += uint64(changeCount)
	}
	l.committedCount += uint64(groupCount)
	for len(l.deferredActions) > 0 && l.deferredActions[0].groupCount <= l.committedCount {
		l.deferredActions[0].run()
		l.deferredActions[0].run = nil
		l.deferredActions = l.deferredActions[1:]
	}
}

// runWhenCommitted runs action after every write so far. It needs the mutex.
func (l *Leader) runWhenCommitted(action func()) {
	if l.committedCount == l.queuedCount {
		action()
		return
	}
	l.deferredActions = append(l.deferredActions, deferredAction{groupCount: l.queuedCount, run: action})
}

// sink is the core.Sink of a Leader. The core calls it with the mutex held.
type sink struct{ *Leader }

func (s sink) Write(changes []record.Change) {
	s.pendingGroups = append(s.pendingGroups, changes)
	s.queuedCount++
	signal(s.writeQueued)
}

func (s sink) SendToHost(session core.Session, command *nodepb.HostCommand) {
	s.runWhenCommitted(func() {
		s.sendToNode(session, &relay.Envelope{Body: &relay.Envelope_HostCommand{HostCommand: command}})
	})
}

func (s sink) SendToStore(session core.Session, command *nodepb.StoreCommand) {
	s.runWhenCommitted(func() {
		s.sendToNode(session, &relay.Envelope{Body: &relay.Envelope_StoreCommand{StoreCommand: command}})
	})
}

func (s sink) Notify(topic core.Topic) {
	for watcher := range s.watchers[topic] {
		signal(watcher)
	}
}

func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
