package pacer

import (
	"context"
	"maps"
	"math"
	"time"
)

// The minimum windows of a destination's sources add up in the queue of its link, where its disk traffic would then be dropped.
// So they divide one minimum among them, in a second window that each keeps for that destination. See journal/decisions/fan-in.md.
const (
	// minPieceBytes is one TLS record.
	minPieceBytes = 16 << 10
	// A window is exceeded by up to one piece.
	piecesPerWindow = 4
	// maxSharedJitter is low, because the sources' own pieces cause most of it.
	maxSharedJitter = time.Millisecond
	// A window below minExactWindowBytes, which more than 16 sources have, is kept on average over time.
	minExactWindowBytes = 2 * minPieceBytes
	// maxRepaymentTime bounds the wait that this adds to a piece.
	maxRepaymentTime = 100 * time.Millisecond
	// maxSourceCount sources each keep an eighth of a piece in flight.
	maxSourceCount = 8 * minWindowBytes / minPieceBytes
	// drainTime exceeds the queue that all windows together build.
	drainTime = 15 * time.Millisecond
	// A destination is forgotten after destinationIdleTime.
	destinationIdleTime = 10 * time.Second
)

// destination is the link of another host. Pacer.mutex guards it.
type destination struct {
	// window limits writes only if isShared.
	window
	isShared bool
	// minRoundTrip is the lowest of all connections. One that was opened behind a queue would take that for distance.
	minRoundTrip time.Duration
	drainEndTime time.Time
	// excessByteSeconds is the integral of usedBytes over sizeBytes up to excessTime. It is repaid before the next write.
	excessByteSeconds float64
	excessTime        time.Time
}

func (d *destination) admitsWrite(now time.Time) bool {
	if d == nil || !d.isShared {
		return true
	}
	d.updateExcess(now)
	return d.hasRoom() && d.excessByteSeconds == 0 && !now.Before(d.drainEndTime)
}

func (d *destination) updateExcess(now time.Time) {
	excess := d.excessByteSeconds + float64(d.usedBytes-d.sizeBytes)*now.Sub(d.excessTime).Seconds()
	if d.excessByteSeconds, d.excessTime = 0, now; d.sizeBytes < minExactWindowBytes {
		d.excessByteSeconds = min(max(0, excess), float64(d.sizeBytes)*maxRepaymentTime.Seconds())
	}
}

// recordDelivery returns status with the round trip of the empty link.
func (d *destination) recordDelivery(byteCount uint64, status Status, now time.Time) Status {
	if d != nil {
		d.minRoundTrip = min(d.minRoundTrip, status.MinRoundTrip)
		status.MinRoundTrip = d.minRoundTrip
		d.window.recordDelivery(byteCount, Status{MinRoundTrip: d.minRoundTrip, Jitter: min(status.Jitter, maxSharedJitter)})
		d.updateSize(now)
	}
	return status
}

// SetSourceCount reports that sourceCount hosts, including this one, now send memory to the flow's destination, which has name.
// If another of them has just joined, this host lets the link's queue drain, so that the new one can measure its round trip.
func (f *Flow) SetSourceCount(name string, sourceCount int, hasNewSource bool) {
	p, now := f.pacer, time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if f.destination == nil {
		if p.destinations[name] == nil {
			maps.DeleteFunc(p.destinations, func(_ string, d *destination) bool { return now.Sub(d.rateTime) > destinationIdleTime })
			p.destinations[name] = &destination{window: window{rateTime: now}, minRoundTrip: math.MaxInt64}
		}
		f.destination = p.destinations[name]
	}
	d := f.destination
	d.isShared, d.minBytes = sourceCount > 1, minWindowBytes/min(max(1, sourceCount), maxSourceCount)
	if d.sizeBytes = max(d.sizeBytes, d.minBytes); hasNewSource && !d.wasFree(now) {
		d.drainEndTime = now.Add(drainTime)
	}
}

// GetMaxWriteBytes returns the size of the pieces in which a larger chunk must be written.
func (c *Connection) GetMaxWriteBytes() int {
	c.flow.pacer.mutex.Lock()
	defer c.flow.pacer.mutex.Unlock()
	if d := c.flow.destination; d != nil && d.isShared {
		return max(1, d.sizeBytes/piecesPerWindow/minPieceBytes) * minPieceBytes
	}
	return math.MaxInt
}

// ContinueWrite is EndWrite and BeginWrite between two pieces of a chunk, which precede the chunks that have not begun.
func (c *Connection) ContinueWrite(ctx context.Context, byteCount int) {
	status := c.readStatus()
	c.flow.pacer.mutex.Lock()
	c.finishWrite(status)
	c.isContinuing = true
	c.waitForAdmission(ctx, byteCount)
}
