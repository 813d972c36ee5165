package migration

import (
	"context"
	"time"
)

const (
	// minProbeInterval is longer than a usual pause, which therefore sends no probe.
	minProbeInterval = 10 * time.Millisecond
	// maxProbeSlowdown leaves time for a retransmission within the default pause deadline.
	maxProbeSlowdown = 4
	// probeDuration ends after TCP's minimum retransmission timeout of 200 ms.
	probeDuration = 300 * time.Millisecond
)

// startLossProbes sends frameSync periodically until ctx ends, for at most probeDuration.
//
// The last messages of a pause are one TCP segment each, with nothing behind them, so
// TCP would detect a loss only by its retransmission timeout. A probe and its answer put
// a later segment behind them in both directions, and its selective acknowledgement
// triggers the retransmission. See journal/decisions/network-pauses.md.
// A host with several pauses probes less often, since those are long for lack of CPU time.
func (s *stream) startLossProbes(ctx context.Context, roundTrip time.Duration, pauseCount int) {
	interval := max(minProbeInterval*time.Duration(min(max(pauseCount, 1), maxProbeSlowdown)), 2*roundTrip)
	remainingCount := probeDuration / interval
	var sendProbe func()
	sendProbe = func() {
		if remainingCount--; remainingCount >= 0 && ctx.Err() == nil && s.writeFrame(frameSync, true) == nil {
			time.AfterFunc(interval, sendProbe)
		}
	}
	time.AfterFunc(interval, sendProbe)
}
