// Package leader runs the core for one term. It serializes the core's inputs,
// commits its writes in batches, and releases each command and each answer only
// after a witness has saved the position of the writes that precede it.
package leader

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/etcd"
	"drainless/internal/controller/record"
	"drainless/internal/controller/relay"
	"drainless/internal/controller/witness"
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
	// MayResign allows ErrIsolated even if no other controller has reached this term. Set it before Run.
	MayResign bool
	// PauseCollector, unless nil, is called before the core is built. Set it before Run.
	PauseCollector func() (resume func())

	name      string
	term      *etcd.Term
	startTime time.Time
	// closedStatus counts the records with which the term began.
	closedStatus   *apiv1.ClusterStatus
	lacksWitnesses bool
	// loaded is closed when core exists, and ended when the term is over.
	loaded, ended chan struct{}
	// writeQueued wakes the committer.
	writeQueued  chan struct{}
	apiCallCount atomic.Uint64
	// recordsState is the tracker's apiv1.RecordsState.
	recordsState atomic.Int32
	// tickTime is when the core last ran its timers. It is nil until then.
	tickTime atomic.Pointer[time.Time]
	// firstStoreReportTime is nil until a store node has reached this term.
	firstStoreReportTime atomic.Pointer[time.Time]

	mutex sync.Mutex
	core  *core.Core
	// failure is the first ErrPanic. Nothing uses core after it.
	failure error
	// revocations are those of the core once it is loaded.
	revocations *machine.Revocations
	// sharing is nil without ShareRevocations.
	sharing *revocationSharing
	queue   witness.Queue
	// permitCount is the number of groups up to the last one that changed a permit to reboot.
	permitCount    uint64
	pendingAnswers []pendingAnswer
	watchers       map[core.Topic]map[chan struct{}]struct{}
	sessionTable
	tracker *witness.Tracker
	// trackedLinks also has the links that wait for the core.
	trackedLinks       map[*gatewayLink]struct{}
	reportedStreams    map[witness.Session]reportedStream
	lastReportedStream witness.Session
	// isolationTime is since when ErrIsolated has applied, or zero.
	isolationTime time.Time

	etcdCallCount, etcdWriteCount, hostMessageCount uint64
}

// New returns the leader of term, which begins with records. voters is witness.Config.Voters.
func New(name string, term *etcd.Term, records []record.Record, voters []string) *Leader {
	l := &Leader{
		name: name, term: term, startTime: time.Now(), closedStatus: newClosedStatus(getIndex(term), records), lacksWitnesses: len(term.GetLineage().Witnesses) == 0,
		loaded: make(chan struct{}), ended: make(chan struct{}), writeQueued: make(chan struct{}, 1),
		watchers: map[core.Topic]map[chan struct{}]struct{}{}, sessionTable: newSessionTable(),
		trackedLinks: map[*gatewayLink]struct{}{}, reportedStreams: map[witness.Session]reportedStream{}, revocations: loadRevocations(records),
	}
	l.tracker = witness.New(witness.Config{
		Lineage: term.GetLineage(), Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Voters: voters, ContinuousTerms: term.ContinuousTerms,
	}, l.startTime)
	l.publishTracker()
	sink{l}.Write(nil) // The last writes of the previous term may lack a witness.
	return l
}

// getIndex returns an empty one if the election has kept none.
func getIndex(term *etcd.Term) *core.Index {
	if index, isKept := term.Index.(*core.Index); isKept {
		return index
	}
	return core.NewIndex()
}

func (l *Leader) isLoaded() bool {
	select {
	case <-l.loaded:
		return true
	default:
		return false
	}
}

func (l *Leader) loadCore(ctx context.Context, config core.Config, records []record.Record) error {
	config.Sink, config.Term = sink{l}, l.term.Number
	if onAttemptEnded := config.OnAttemptEnded; onAttemptEnded != nil {
		// If the write is lost, the next leader ends the attempt again.
		config.OnAttemptEnded = func(migration *apiv1.Migration) { l.queue.RunWhenWitnessed(func() { onAttemptEnded(migration) }) }
	}
	if l.PauseCollector != nil {
		defer l.PauseCollector()()
	}
	var loadErr error
	err := l.runWhileRenewing(ctx, loadTimeout, func() {
		if l.core, loadErr = getIndex(l.term).NewCore(config, records, time.Now()); loadErr == nil {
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
	done := make(chan error, 1)
	go func() { done <- catchPanic(work) }()
	for range timeout / etcd.RenewalInterval {
		select {
		case err := <-done:
			return err
		case <-time.After(etcd.RenewalInterval):
			if err := l.term.Commit(ctx, nil); err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("the core has been busy for %s", timeout)
}

// Run waits until records are open, builds the core from them, calls onLoaded, and serves the term until ctx ends or a
// commit fails. It returns the cause. It sets config.Sink and config.Term, and takes ownership of records.
func (l *Leader) Run(ctx context.Context, config core.Config, records []record.Record, onLoaded func()) error {
	defer close(l.ended)
	if err := l.waitUntilOpen(ctx, config.Logger); err != nil {
		return err
	}
	l.updateTracker(l.sendWitnessedPositions)
	if err := l.loadCore(ctx, config, records); err != nil {
		return err
	}
	err := l.tryUpdate(func() {
		close(l.loaded)
		l.revocations = l.core.Machines.GetRevocations()
		for link := range l.trackedLinks {
			l.applyBatch(link, &relay.Batch{})
		}
	})
	if err != nil {
		return err
	}
	onLoaded()
	go func() {
		ticker, balanceTicker := time.NewTicker(tickInterval), time.NewTicker(balanceInterval)
		defer ticker.Stop()
		defer balanceTicker.Stop()
		for {
			l.tickTime.Store(new(time.Now()))
			l.update(func() {
				l.syncRevocations()
				l.tracker.SetTime(time.Now())
				l.tracker.UpdateWitnesses(l.core.CanStoreWitness)
				l.publishTracker()
				l.sendWitnessedPositions()
				if l.ListEtcdMembers != nil {
					l.core.Controllers.SetEtcdMembers(l.ListEtcdMembers())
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

// update is tryUpdate for a caller that needs no result. Run reports a panic.
func (l *Leader) update(change func()) { _ = l.tryUpdate(change) }

// tryUpdate runs change on a settled core with the current time, and settles it again.
// It returns an ErrPanic if that panics, and errNotLeader after an earlier panic.
func (l *Leader) tryUpdate(change func()) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure != nil {
		return errNotLeader
	}
	return l.runOrFailTerm(func() {
		l.core.SetTime(time.Now())
		l.core.Settle()
		change()
		l.core.Settle()
	})
}

// commitWrites keeps one transaction in flight, so a batch is whatever
// accumulated during the previous one.
func (l *Leader) commitWrites(ctx context.Context) error {
	var changes []record.Change
	var groupCount int
	var termErr error
	lineage, needsWrite := l.term.GetLineage(), false
	for {
		err := l.runWhileRenewing(ctx, blockedTimeout, func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			if termErr = l.failure; termErr != nil {
				return
			}
			l.finishBatch(len(changes), groupCount, lineage.WriteCount)
			changes, groupCount = l.takeBatch()
			needsWrite = groupCount > 0 || l.tracker.NeedsWrite()
			lineage = l.tracker.PrepareWrite(changes)
			termErr = cmp.Or(l.core.CheckTerm(), l.checkIsolation(l.core.IsIsolated), l.tracker.CheckTerm())
		})
		if err != nil {
			return err
		} else if termErr != nil {
			return termErr
		}
		if !needsWrite {
			select {
			case <-l.writeQueued:
				continue
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(etcd.RenewalInterval):
			}
		}
		if err := l.term.CommitLineage(ctx, lineage, changes); err != nil {
			return err
		}
	}
}

func (l *Leader) takeBatch() (changes []record.Change, groupCount int) {
	select {
	case <-l.writeQueued:
	default:
	}
	return l.queue.TakeBatch(etcd.MaxBatchBytes, etcd.MaxBatchChanges)
}

func (l *Leader) finishBatch(changeCount, groupCount int, writeCount uint64) {
	if changeCount > 0 {
		l.etcdCallCount++
		l.etcdWriteCount += uint64(changeCount)
	}
	l.tracker.SetTime(time.Now())
	l.tracker.RecordCommit()
	if l.tracker.CheckTerm() == nil { // A new generation counts its writes from zero.
		l.queue.RecordCommit(groupCount, writeCount)
	}
	l.publishTracker()
}

// sink is the core.Sink of a Leader. The core calls it with the mutex held.
type sink struct{ *Leader }

func (s sink) Write(changes []record.Change) {
	if s.queue.Write(changes); slices.ContainsFunc(changes, changesPermit) {
		s.permitCount = s.queue.QueuedCount
	}
	signal(s.writeQueued)
}

func (s sink) SendToHost(session core.Session, command *nodepb.HostCommand) {
	s.queue.RunWhenWitnessed(func() {
		s.sendToNode(session, &relay.Envelope{Body: &relay.Envelope_HostCommand{HostCommand: command}})
	})
}

func (s sink) SendToStore(session core.Session, command *nodepb.StoreCommand) {
	s.queue.RunWhenWitnessed(func() {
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
