package pacer

import "time"

const (
	// minWindowBytes per round trip is the rate that pre-copy keeps on a link under any other load.
	minWindowBytes = 512 << 10
	// queueTime is the delay that pre-copy may add to the link, and up to maxJitterTime more where round trips vary.
	queueTime     = 3 * time.Millisecond
	maxJitterTime = 6 * time.Millisecond
	// A write of minProbeBytes that is acknowledged within freeLinkTime proves that the link has no queue. The other
	// writes then wait for a CPU of either host, which a small window cannot help, so it doubles up to maxFreeWindowBytes.
	minProbeBytes      = 240 << 10
	freeLinkTime       = time.Millisecond
	maxFreeWindowBytes = 64 << 20
	freeLinkMemoryTime = 50 * time.Millisecond
	minRateInterval    = 5 * time.Millisecond
)

// window bounds the bytes that this host's pre-copies have in flight on one link. Pacer.mutex guards it.
type window struct {
	minBytes, sizeBytes int
	// usedBytes is the result of Pacer.countUsedBytes.
	usedBytes int
	// freeTime is that of the last proof of a free link.
	freeTime time.Time

	bytesPerSecond float64
	// deliveredBytes and the highest roundTrip and jitter have been seen since rateTime.
	deliveredBytes    uint64
	roundTrip, jitter time.Duration
	rateTime          time.Time
}

func (w *window) hasRoom() bool { return w.usedBytes < w.sizeBytes }

func (w *window) wasFree(now time.Time) bool { return now.Sub(w.freeTime) < freeLinkMemoryTime }

func (w *window) recordDelivery(byteCount uint64, status Status) {
	w.deliveredBytes += byteCount
	w.roundTrip, w.jitter = max(w.roundTrip, status.MinRoundTrip), max(w.jitter, status.Jitter)
}

// updateSize has an effect once per interval.
func (w *window) updateSize(now time.Time) {
	elapsed := now.Sub(w.rateTime)
	if elapsed < max(minRateInterval, 2*w.roundTrip) || w.deliveredBytes == 0 {
		return
	}
	w.bytesPerSecond = (w.bytesPerSecond + float64(w.deliveredBytes)/elapsed.Seconds()) / 2
	windowTime := 2*w.roundTrip + queueTime + min(2*w.jitter, maxJitterTime)
	leastBytes := max(w.minBytes, w.sizeBytes/2)
	if w.freeTime.After(w.rateTime) {
		leastBytes = min(2*w.sizeBytes, maxFreeWindowBytes)
	}
	w.sizeBytes = max(leastBytes, int(w.bytesPerSecond*windowTime.Seconds()))
	w.deliveredBytes, w.roundTrip, w.jitter, w.rateTime = 0, 0, 0, now
}
