package leader

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
)

// callOptions modify how one call is answered.
type callOptions struct {
	// needsWarmup delays a call whose refusal would be wrong while nodes are still reporting to a new leader.
	needsWarmup bool
	// skipsCommit is for a result that does not leave the process.
	skipsCommit bool
	// timeout, if positive, ends the wait with the result so far.
	timeout time.Duration
}

var errWarmupRestarted = errors.New("a gateway has failed since the warmup ended")

// runQueryAfterWarmup is runQuery. With options.needsWarmup, start only ever sees a warm core.
func runQueryAfterWarmup[T any](ctx context.Context, l *Leader, options callOptions, start func(*core.Core) (core.Query[T], error)) (result T, err error) {
	if !options.needsWarmup {
		return runQuery(ctx, l, options, start)
	}
	for {
		if _, err := runQuery(ctx, l, callOptions{skipsCommit: true}, (*core.Core).WaitForWarmup); err != nil {
			return result, err
		}
		result, err = runQuery(ctx, l, options, func(c *core.Core) (core.Query[T], error) {
			if !c.IsWarm() {
				return core.Query[T]{}, errWarmupRestarted
			}
			return start(c)
		})
		if !errors.Is(err, errWarmupRestarted) {
			return result, err
		}
	}
}

// runQuery starts a query and answers once it is ready and everything that it saw is committed and witnessed.
func runQuery[T any](ctx context.Context, l *Leader, options callOptions, start func(*core.Core) (core.Query[T], error)) (result T, err error) {
	var none T
	var timedOut <-chan time.Time
	if options.timeout > 0 {
		timedOut = time.After(options.timeout)
	}
	var query core.Query[T]
	var hasTimedOut, isWatching bool
	changed, committed := make(chan struct{}, 1), make(chan error, 1)
	poll := func() {
		isReady := err != nil
		if !isReady {
			result, isReady, err = query.Poll()
		}
		if !isReady && err == nil && !hasTimedOut {
			if !isWatching {
				isWatching = true
				l.addWatcher(query.Topics, changed)
			}
			return
		}
		if options.skipsCommit {
			close(committed)
		} else {
			l.queueAnswer(isReadCall(ctx), committed)
		}
		changed, timedOut = nil, nil
	}
	defer func(watcher chan struct{}) {
		if isWatching {
			l.update(func() { l.removeWatcher(query.Topics, watcher) })
		}
	}(changed)

	updateErr := l.tryUpdate(func() {
		query, err = start(l.core)
		l.core.Settle()
		poll()
	})
	for updateErr == nil {
		select {
		case releaseErr := <-committed:
			if err = cmp.Or(releaseErr, err); err != nil {
				return none, err
			}
			if query.AddArchived != nil {
				return query.AddArchived(result, func(archive *record.Archive) ([]*apiv1.Migration, error) { return l.term.ReadArchive(ctx, archive) })
			}
			return result, nil
		case <-changed:
			updateErr = l.tryUpdate(poll)
		case <-timedOut:
			hasTimedOut = true
			updateErr = l.tryUpdate(poll)
		case <-l.ended:
			return none, errNotLeader
		case <-ctx.Done():
			return none, status.FromContextError(ctx.Err()).Err()
		}
	}
	if errors.Is(updateErr, ErrPanic) {
		return none, newPanicStatus(updateErr)
	}
	return none, updateErr
}

func (l *Leader) addWatcher(topics []core.Topic, watcher chan struct{}) {
	for _, topic := range topics {
		if l.watchers[topic] == nil {
			l.watchers[topic] = map[chan struct{}]struct{}{}
		}
		l.watchers[topic][watcher] = struct{}{}
	}
}

func (l *Leader) removeWatcher(topics []core.Topic, watcher chan struct{}) {
	for _, topic := range topics {
		if delete(l.watchers[topic], watcher); len(l.watchers[topic]) == 0 {
			delete(l.watchers, topic)
		}
	}
}

// getClusterStatus needs the mutex.
func (l *Leader) getClusterStatus() *apiv1.ClusterStatus {
	result := l.core.GetClusterStatus()
	l.addLeaderStatus(result)
	return result
}

func (l *Leader) addLeaderStatus(result *apiv1.ClusterStatus) {
	result.Reconciliation = l.tracker.Describe()
	result.Leader, result.Term, result.RefusesUnknownFields = l.name, l.term.Number, true
	result.ApiCallCount, result.HostMessageCount = l.apiCallCount.Load(), l.hostMessageCount
	result.EtcdCallCount, result.EtcdWriteCount = l.etcdCallCount, l.etcdWriteCount
	for _, controller := range result.Controllers {
		controller.IsLeader = controller.Name == l.name
		for link := range l.trackedLinks {
			if link.controller == controller.Name {
				controller.IsConnected = true
				controller.NodeCount += uint32(len(link.nodes))
			}
		}
	}
}

// Inspect runs read with exclusive access to the core, whose latest writes may be uncommitted.
// It does nothing until the core is loaded.
func (l *Leader) Inspect(read func(*core.Core, *apiv1.ClusterStatus)) {
	if l.isLoaded() {
		l.update(func() { read(l.core, l.getClusterStatus()) })
	}
}
