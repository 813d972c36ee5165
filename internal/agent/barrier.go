package agent

import (
	"time"

	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
)

const (
	maxBarrierDelay      = 10 * time.Second
	maxBarrierTransit    = 5 * time.Second
	barrierSkewTolerance = 10 * time.Millisecond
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
