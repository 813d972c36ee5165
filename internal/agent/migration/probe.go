package migration

import (
	"context"
	"time"
)

const (
	// minProbeInterval is longer than a usual pause, which therefore sends no probe.
	minProbeInterval = 10 * time.Millisecond
	// stormProbeInterval leaves time for a retransmission within the default pause deadline.
	stormProbeInterval = 60 * time.Millisecond
	// stormCheckInterval is the period at which a postponed probe checks whether the other pauses have ended.
	stormCheckInterval = 25 * time.Millisecond
	// probeDuration ends after TCP's minimum retransmission timeout of 200 ms.
	probeDuration = 300 * time.Millisecond
)

// startLossProbes sends frameSync periodically until ctx ends, for at most probeDuration.
//
// The last messages of a pause are one TCP segment each, with nothing behind them, so
// TCP would detect a loss only by its retransmission timeout. A probe and its answer put
// a later segment behind them in both directions, and its selective acknowledgement
// triggers the retransmission. See journal/decisions/network-pauses.md.
// While a host has many pauses open, they are long for lack of CPU time, so it probes less often.
func (s *stream) startLossProbes(ctx context.Context, roundTrip time.Duration) {
	interval, startTime := max(minProbeInterval, 2*roundTrip), time.Now()
	probeTime := startTime
	var sendProbe func()
	sendProbe = func() {
		if ctx.Err() != nil || time.Since(startTime) > probeDuration {
			return
		}
		if s.endpoint.config.Pauses.IsStormOpen() && time.Since(probeTime) < stormProbeInterval {
			time.AfterFunc(max(interval, stormCheckInterval), sendProbe)
		} else if probeTime = time.Now(); s.writeFrame(frameSync, true) == nil {
			time.AfterFunc(interval, sendProbe)
		}
	}
	time.AfterFunc(interval, sendProbe)
}
