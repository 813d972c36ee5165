package client

import (
	"time"

	"drainless/internal/store/wire"
)

// latencyEstimate follows the time that a session's operations take.
type latencyEstimate struct {
	// floor drops to each lower sample at once, and rises gradually.
	floor time.Duration
	// readMean is a moving average. It is zero until a read has finished.
	readMean time.Duration
}

func moveToward(estimate, sample time.Duration) time.Duration {
	const weightDivisor = 8
	return estimate + (sample-estimate)/weightDivisor
}

func (e *latencyEstimate) recordSample(kind wire.Kind, latency time.Duration) {
	e.floor = min(latency, moveToward(e.floor, latency))
	switch {
	case kind != wire.KindRead:
	case e.readMean == 0:
		e.readMean = latency
	default:
		e.readMean = moveToward(e.readMean, latency)
	}
}

// getSlack is zero for a new session, so a replay is never held.
func (e *latencyEstimate) getSlack() wire.Slack { return wire.NewSlack(e.floor) }
