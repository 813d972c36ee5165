package pacer

import (
	"context"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// Every probeInterval a flow lets the link drain, and measures the latency without pre-copy.
	// That includes the queue of other traffic, which would otherwise starve it.
	probeInterval    = time.Second
	baseLatencyCount = 3
	// The link counts as having a queue until congestionTimeout after the window has shrunk.
	congestionTimeout = 250 * time.Millisecond
	// minWeight is the least bandwidth of a flow, relative to that of any other.
	minWeight = 1.0 / 8
	// maxCreditBytes is how much of its share a flow keeps while it has no write waiting.
	maxCreditBytes = 1 << 20
	// Shorter writes than minPacedBytes are messages, which must not wait.
	minPacedBytes = 4 << 10
)

// Flow is the pre-copy traffic of one attempt.
type Flow struct {
	pacer *Pacer
	ctx   context.Context
	// remainingBytes is what the first round has not sent yet.
	remainingBytes int64
	// virtualTime is the sent bytes, each divided by the weight at its time.
	virtualTime float64
	// baseLatencies has the least latency since each of the last probes.
	baseLatencies []time.Duration
	probeTime     time.Time
}

// NewFlow returns the Flow of a VM with memoryBytes. Its writes are paced until ctx ends.
func (p *Pacer) NewFlow(ctx context.Context, memoryBytes uint64) *Flow {
	return &Flow{pacer: p, ctx: ctx, remainingBytes: int64(memoryBytes)}
}

// EndFirstRound gives the flow the full weight, since it now has to outrun its guest.
func (f *Flow) EndFirstRound() {
	f.pacer.mutex.Lock()
	defer f.pacer.mutex.Unlock()
	f.remainingBytes = 0
}

// chargeBytes weights first rounds by their remaining bytes, which favors the VM that would finish last.
func (f *Flow) chargeBytes(byteCount int, mostRemainingBytes int64) {
	weight := 1.0
	if f.remainingBytes > 0 {
		weight = max(minWeight, float64(f.remainingBytes)/float64(mostRemainingBytes))
	}
	f.virtualTime += float64(byteCount) / weight
	f.remainingBytes -= int64(byteCount)
}

// isProbeDue is false while the link has no queue.
func (f *Flow) isProbeDue(now time.Time) bool {
	return now.Sub(f.probeTime) >= probeInterval && now.Sub(f.pacer.congestionTime) < congestionTimeout
}

func (f *Flow) getBaseLatency() time.Duration {
	if len(f.baseLatencies) == 0 {
		return 0
	}
	return slices.Min(f.baseLatencies)
}

// addLatency lets only a probe raise the base latency.
func (f *Flow) addLatency(latency time.Duration, isProbe bool) {
	if isProbe || len(f.baseLatencies) == 0 {
		f.baseLatencies = slices.Insert(f.baseLatencies[:min(len(f.baseLatencies), baseLatencyCount-1)], 0, latency)
	}
	f.baseLatencies[0] = min(f.baseLatencies[0], latency)
}

// Socket is the sending side of a TCP connection.
type Socket interface {
	Write(data []byte) (int, error)
	SetWriteDeadline(deadline time.Time) error
	// GetUnacknowledgedBytes returns 0 once the socket is closed.
	GetUnacknowledgedBytes() int
}

// Writer paces the writes to one socket. It is not safe for concurrent use.
type Writer struct {
	flow    *Flow
	socket  Socket
	timeout time.Duration
	offset  atomic.Int64
	// The Pacer's mutex guards the result of the last poll.
	acknowledgedOffset int64
	pollTime           time.Time
}

// NewWriter returns a Writer that sets the write deadline of socket to timeout after each wait.
func (f *Flow) NewWriter(socket Socket, timeout time.Duration) *Writer {
	return &Writer{flow: f, socket: socket, timeout: timeout}
}

func (w *Writer) getAcknowledgedOffset(pollTime time.Time) int64 {
	if !pollTime.Equal(w.pollTime) {
		w.pollTime, w.acknowledgedOffset = pollTime, w.offset.Load()-int64(w.socket.GetUnacknowledgedBytes())
	}
	return w.acknowledgedOffset
}

func (w *Writer) Write(data []byte) (sentBytes int, err error) {
	for sentBytes < len(data) && err == nil {
		part := data[sentBytes:]
		admitted := w.waitForAdmission(len(part))
		if admitted != nil {
			part = part[:admitted.sizeBytes]
		}
		var byteCount int
		byteCount, err = w.socket.Write(part)
		sentBytes += byteCount
		if w.offset.Add(int64(len(part))); admitted != nil {
			w.flow.pacer.finishWrite(admitted)
		}
	}
	return sentBytes, err
}

// waitForAdmission returns nil for a write that is not paced.
func (w *Writer) waitForAdmission(maxBytes int) *write {
	if maxBytes < minPacedBytes || w.flow.ctx.Err() != nil {
		return nil
	}
	requested := w.flow.pacer.requestWrite(w, maxBytes)
	if requested.admitted == nil {
		return requested
	}
	select {
	case <-requested.admitted:
	case <-w.flow.ctx.Done():
		w.flow.pacer.withdrawWrite(requested)
		requested = nil
	}
	_ = w.socket.SetWriteDeadline(time.Now().Add(w.timeout)) // Write reports a closed socket.
	return requested
}
