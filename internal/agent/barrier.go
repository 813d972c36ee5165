package agent

import (
	"math/rand/v2"
	"time"

	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
)

const (
	maxBarrierDelay      = 10 * time.Second
	maxBarrierTransit    = 5 * time.Second
	barrierSkewTolerance = 10 * time.Millisecond
	// The last two rounds start at most this long before a barrier's time.
	earlyRoundLead = 600 * time.Millisecond
	lastRoundLead  = 160 * time.Millisecond
)

func (a *agent) releaseBarrier(command *nodepb.ReleaseBarrier) {
	// The delay is too long by the command's time in transit, and the wall-clock time
	// is off by the skew. Beyond a tolerance, their difference is taken for transit,
	// unless it is implausibly large.
	delay := min(maxBarrierDelay, time.Duration(command.DelayNs))
	if transit := delay - time.Until(time.Unix(0, command.PauseUnixNs)); transit < maxBarrierTransit {
		delay -= max(0, transit-barrierSkewTolerance)
	}
	pauseTime := time.Now().Add(delay)
	for _, v := range a.listVMs() {
		v.update(func(machine *handoff.Machine) {
			for _, attemptID := range command.AttemptIds {
				machine.ReleaseBarrier(attemptID, pauseTime)
			}
		})
	}
}

// waitForBarrier returns when the guest should pause for a barrier at pauseTime.
// Until then it keeps the dirty set small.
func (t *transfer) waitForBarrier(policy *convergence, pauseTime time.Time) error {
	if err := t.converge(policy, true); err != nil {
		return err
	}
	// The first round takes what the wait has accumulated, so that the last is short.
	if err := t.sendRoundAhead(policy, pauseTime, earlyRoundLead, negligibleBytes); err != nil {
		return err
	}
	if err := t.sendRoundAhead(policy, pauseTime, lastRoundLead, 0); err != nil {
		return err
	}
	return t.idleUntil(policy, pauseTime)
}

// sendRoundAhead sends a round, if more than minBytes are dirty, between lead and
// half of lead before pauseTime. The time is random, or all attempts would send at once.
func (t *transfer) sendRoundAhead(policy *convergence, pauseTime time.Time, lead time.Duration, minBytes uint64) error {
	if err := t.idleUntil(policy, pauseTime.Add(rand.N(lead/2)-lead)); err != nil {
		return err
	}
	if time.Until(pauseTime) < lead/8 || t.outgoing.GetRemainingBytes() <= minBytes {
		return nil
	}
	return t.sendRound(policy)
}

// idleUntil waits for endTime, with a round whenever much memory may be dirty.
func (t *transfer) idleUntil(policy *convergence, endTime time.Time) error {
	for time.Until(endTime) > policy.getMaxIdleTime() {
		if err := t.sleep(policy.getMaxIdleTime(), nil); err != nil {
			return err
		}
		if t.outgoing.GetRemainingBytes() <= negligibleBytes {
			continue
		}
		if err := t.sendRound(policy); err != nil {
			return err
		}
	}
	return t.sleep(time.Until(endTime), nil)
}
