package migration

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm"
)

// startPacing precedes the first write to the attempt's stream.
func (l *outgoingLink) startPacing(command *nodepb.StartAttempt) {
	l.flow = l.endpoint.pacer.NewFlow(l.precopyCtx, command.Assignment.Spec.MemoryBytes)
	l.setWriter(l.flow.NewWriter(l.conn, peerTimeout))
	if limit := command.Options.GetBandwidthBytesPerSecond(); limit > 0 {
		l.limiter = rate.NewLimiter(rate.Limit(limit), vmm.MaxChunkBytes)
		l.endpoint.limits.Store(l.key.attemptID, &bandwidthLimit{limiter: l.limiter, ownRate: rate.Limit(limit)})
		context.AfterFunc(l.precopyCtx, func() { l.endpoint.limits.Delete(l.key.attemptID) })
	}
}

// bandwidthLimit is the operator's limit on one attempt.
type bandwidthLimit struct {
	limiter     *rate.Limiter
	ownRate     rate.Limit
	mutex       sync.Mutex
	currentLoan *nodepb.LendBandwidth
}

// LendBandwidth executes the controller's command.
func (e *Endpoint) LendBandwidth(loan *nodepb.LendBandwidth) {
	value, exists := e.limits.Load(loan.AttemptId)
	if !exists {
		return
	}
	limit := value.(*bandwidthLimit)
	limit.mutex.Lock()
	defer limit.mutex.Unlock()
	limit.currentLoan = loan
	limit.limiter.SetLimit(max(limit.ownRate, rate.Limit(loan.BytesPerSecond)))
	time.AfterFunc(time.Duration(loan.DurationNs), func() {
		limit.mutex.Lock()
		defer limit.mutex.Unlock()
		if limit.currentLoan == loan {
			limit.limiter.SetLimit(limit.ownRate)
		}
	})
}

// waitForBandwidth applies the operator's limit to byteCount, which is at most
// vmm.MaxChunkBytes. It is called concurrently, and returns at once in the pause.
func (l *outgoingLink) waitForBandwidth(byteCount int) error {
	if l.limiter != nil {
		if err := l.limiter.WaitN(l.precopyCtx, byteCount); err != nil && l.precopyCtx.Err() == nil {
			return err
		}
	}
	return nil
}

// ReachPhase gets PhasePrecopy at the end of the first round.
func (l *outgoingLink) ReachPhase(phase Phase) {
	if phase == PhasePrecopy {
		l.hasSentFirstRound.Store(true)
		l.flow.EndFirstRound()
	}
	l.stream.ReachPhase(phase)
}
