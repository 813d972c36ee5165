package migration

import (
	"time"

	apiv1 "drainless/api/v1"
)

const (
	progressInterval = time.Second
	// A guest of up to minReportedMemoryBytes reports only when it is throttled. In a storm, thousands of them mostly wait.
	minReportedMemoryBytes = 16 << 20
)

// round is the current pre-copy round.
type round struct {
	number uint32
	// The round has to send sizeBytes, and began when the attempt had sent startBytes.
	sizeBytes, startBytes uint64
	dirtyBytesPerSecond   uint64
	startTime             time.Time
}

// BeginRound implements vmm.Stream.
func (t *Transfer) BeginRound(remainingBytes, dirtyBytesPerSecond uint64) {
	var current round
	t.useMetrics(func(metrics *apiv1.AttemptMetrics) {
		current = round{
			number: t.round.number + 1, sizeBytes: remainingBytes, startBytes: metrics.SentBytes,
			dirtyBytesPerSecond: dirtyBytesPerSecond, startTime: t.config.Scheduler.Now(),
		}
		if t.round = current; current.number == 2 {
			metrics.DirtyBytesPerSecond = dirtyBytesPerSecond
		}
	})
	if current.number == 1 {
		t.scheduleProgress(current.startBytes)
	}
}

// CountSentBytes implements vmm.Stream.
func (t *Transfer) CountSentBytes(sentBytes uint64) {
	t.useMetrics(func(metrics *apiv1.AttemptMetrics) { metrics.SentBytes += sentBytes })
}

// scheduleProgress reports the progress periodically until the pause. sentBytes is the current total.
func (t *Transfer) scheduleProgress(sentBytes uint64) {
	scheduler := t.config.Scheduler
	startTime := scheduler.Now()
	scheduler.Schedule(progressInterval, func() {
		var isCopying, isReported bool
		t.useMetrics(func(metrics *apiv1.AttemptMetrics) {
			if isCopying = t.ctx.Err() == nil && metrics.PauseStartUnixNs == 0; isCopying {
				bytesPerSecond := float64(metrics.SentBytes-sentBytes) / scheduler.Now().Sub(startTime).Seconds()
				metrics.Progress, sentBytes = t.round.buildProgress(metrics.SentBytes, uint64(bytesPerSecond), t.throttle), metrics.SentBytes
				isReported = t.config.Command.Assignment.Spec.MemoryBytes > minReportedMemoryBytes || t.throttle > 0
			}
		})
		if isReported {
			t.config.Machine.ReportProgress(t.attemptID)
		}
		if isCopying {
			t.scheduleProgress(sentBytes)
		}
	})
}

func (r round) buildProgress(sentBytes, bytesPerSecond uint64, throttle float64) *apiv1.PrecopyProgress {
	progress := &apiv1.PrecopyProgress{
		RoundNumber: r.number, RemainingBytes: r.sizeBytes - min(r.sizeBytes, sentBytes-r.startBytes),
		BytesPerSecond: bytesPerSecond, DirtyBytesPerSecond: r.dirtyBytesPerSecond, Throttle: throttle,
	}
	if bytesPerSecond > r.dirtyBytesPerSecond {
		// The later rounds are a geometric series that starts with what this whole round dirties.
		rate, dirtyRate := float64(bytesPerSecond), float64(r.dirtyBytesPerSecond)
		seconds := (float64(progress.RemainingBytes) + float64(r.sizeBytes)*dirtyRate/(rate-dirtyRate)) / rate
		progress.RemainingNs = max(1, int64(min(seconds, 1e9)*float64(time.Second)))
	}
	return progress
}
