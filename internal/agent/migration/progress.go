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
		t.scheduleProgress(&rateMeter{sentBytes: current.startBytes, endTime: current.startTime})
	}
}

// CountSentBytes implements vmm.Stream.
func (t *Transfer) CountSentBytes(sentBytes uint64) {
	t.useMetrics(func(metrics *apiv1.AttemptMetrics) { metrics.SentBytes += sentBytes })
}

// rateMeter measures from the latest sample at which the total has grown. A slow pre-copy completes no
// chunk in some intervals, and a rate of zero lets the controller cancel an attempt that is overdue.
type rateMeter struct {
	// The total has grown by addedBytes to sentBytes between startTime and endTime.
	sentBytes, addedBytes uint64
	startTime, endTime    time.Time
}

// measureRate returns zero only before the first byte, and once sentBytes has been constant for idleTimeout.
func (m *rateMeter) measureRate(sentBytes uint64, now time.Time) (bytesPerSecond uint64) {
	if sentBytes > m.sentBytes {
		*m = rateMeter{sentBytes: sentBytes, addedBytes: sentBytes - m.sentBytes, startTime: m.endTime, endTime: now}
	}
	if m.addedBytes == 0 || now.Sub(m.endTime) >= idleTimeout {
		return 0
	}
	return max(1, uint64(float64(m.addedBytes)/now.Sub(m.startTime).Seconds()))
}

// scheduleProgress reports the progress periodically until the pause.
func (t *Transfer) scheduleProgress(meter *rateMeter) {
	scheduler := t.config.Scheduler
	scheduler.Schedule(progressInterval, func() {
		var isCopying, isReported bool
		t.useMetrics(func(metrics *apiv1.AttemptMetrics) {
			if isCopying = t.ctx.Err() == nil && metrics.PauseStartUnixNs == 0; isCopying {
				metrics.Progress = t.round.buildProgress(metrics.SentBytes, meter.measureRate(metrics.SentBytes, scheduler.Now()), t.throttle)
				isReported = t.config.Command.Assignment.Spec.MemoryBytes > minReportedMemoryBytes || t.throttle > 0
			}
		})
		if isReported {
			t.config.Machine.ReportProgress(t.attemptID)
		}
		if isCopying {
			t.scheduleProgress(meter)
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
