package core

import (
	"slices"
	"time"

	"drainless/internal/rpc/nodepb"
)

const (
	// A barrier's pause time leaves this long for its commands to reach the hosts.
	barrierBaseLead       = 50 * time.Millisecond
	barrierLeadPerAttempt = 500 * time.Microsecond
	// barrierTimeout releases the prepared attempts if no other has joined them for this long.
	barrierTimeout = 90 * time.Second
	// maxBarrierRetryCount is how many failures of one VM the barrier waits for.
	maxBarrierRetryCount = 3
)

// isBarrierComplete reports whether no further attempt is about to join the prepared ones.
func (c *Core) isBarrierComplete(w *wave) bool {
	preparedCount := w.slotCounts[slotPrepared]
	if preparedCount == 0 {
		return false
	}
	isWaitingForRetry := (w.retryingCount > 0 || slices.Contains(c.surveyLimitedWaves, w)) && preparedCount < int(w.Concurrency)
	return preparedCount == w.getOpenCount() && !isWaitingForRetry || !w.barrierDeadline.After(c.clock.Now())
}

// releaseBarrier gives all prepared attempts one pause time, in one command per source.
func (c *Core) releaseBarrier(w *wave) {
	pauseUnixNs := c.clock.Now().Add(barrierBaseLead + barrierLeadPerAttempt*time.Duration(w.slotCounts[slotPrepared])).UnixNano()
	var sources []*host
	attemptIDs := map[*host][]uint64{}
	for _, a := range w.attempts.Values() {
		if a.slot != slotPrepared {
			continue
		}
		a.BarrierUnixNs = pauseUnixNs
		c.setSlot(a, slotPastBarrier)
		c.requireBarrierCall(c.vms[a.VmId], a).session = a.source.session
		if attemptIDs[a.source] == nil {
			sources = append(sources, a.source)
		}
		attemptIDs[a.source] = append(attemptIDs[a.source], a.Id)
	}
	for _, source := range sources {
		c.sendToHost(source, c.newBarrierCommand(attemptIDs[source], pauseUnixNs))
	}
}

func (c *Core) requireBarrierCall(v *vm, a *attempt) *call {
	return c.requireCall(v, callKey{host: a.source, kind: callReleaseBarrier, number: a.Id})
}

// newBarrierCommand states the pause time also as a delay, since a host's clock may differ from the leader's.
func (c *Core) newBarrierCommand(attemptIDs []uint64, pauseUnixNs int64) *nodepb.HostCommand {
	return &nodepb.HostCommand{Body: &nodepb.HostCommand_ReleaseBarrier{
		ReleaseBarrier: &nodepb.ReleaseBarrier{AttemptIds: attemptIDs, PauseUnixNs: pauseUnixNs, DelayNs: max(0, pauseUnixNs-c.clock.Now().UnixNano())},
	}}
}
