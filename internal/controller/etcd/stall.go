package etcd

import (
	"cmp"
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// While etcd itself stalls, as in its own election, no leader can renew. A claim that was waiting
// would then depose a healthy leader, which in a large fleet needs a minute to read the records again.

// maxRenewalDelay is how long a leader that still sends to this controller may go without a renewal.
const maxRenewalDelay = 3 * takeoverDelay

// stallState has revisions of the leader key.
type stallState struct {
	// stalledRevision has been current during a stall, and excusedRevision has had its one delay.
	stalledRevision, excusedRevision int64
}

func (e *Election) hasOtherLeader(state *cache) bool {
	return state.leadership.Name != "" && !e.isOwn(state.leadership)
}

// getContactDelay is positive while the leader is slow rather than dead. A renewal waits for the CPU and
// the disk of several controllers, and a keepalive only for the leader's CPU. The last keepalive of a
// leader that dies follows its last renewal within RenewalInterval, so that failover takes no longer.
func (e *Election) getContactDelay(state *cache) time.Duration {
	if e.GetContactTime == nil || !e.hasOtherLeader(state) {
		return 0
	}
	return min(takeoverDelay-RenewalInterval-time.Since(e.GetContactTime(state.leadership.Term)), maxRenewalDelay-time.Since(state.updateTime))
}

// getStallDelay returns zero if a claim may follow. A silent leader gets another takeoverDelay from the end of a stall.
func (e *Election) getStallDelay(ctx context.Context, state *cache) time.Duration {
	if delay := e.getContactDelay(state); delay > 0 {
		return delay
	}
	if !e.hasOtherLeader(state) || state.excusedRevision == state.leaderRevision {
		return 0
	}
	start := time.Now()
	_, err := repeatRequest(ctx, func(ctx context.Context) (*clientv3.GetResponse, error) { return e.client.Get(ctx, leaderKey) })
	switch {
	case err != nil:
		e.logUnansweredClaim(err)
		state.stalledRevision = state.leaderRevision
		return retryDelay
	case time.Since(start) > RenewalInterval || state.stalledRevision == state.leaderRevision:
		state.excusedRevision = state.leaderRevision
		return takeoverDelay
	}
	return 0
}

func (e *Election) logUnansweredClaim(err error) {
	e.warnings.Do(func() {
		e.logger.Warn(cmp.Or(e.GetProblem(), "no leader is renewing its term, and etcd does not answer a claim"), "error", err)
	})
}
