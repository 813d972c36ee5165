// Package pacer keeps a host's pre-copy traffic from building a queue on its link.
//
// All attempts share one window of unacknowledged bytes, which follows the time that TCP
// takes to acknowledge a write. See journal/precopy-pacing.md.
package pacer

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// targetDelay is the queueing delay that pre-copy may add to the link, or the base latency
	// over baseLatencyDivisor if that is more.
	targetDelay        = 3 * time.Millisecond
	baseLatencyDivisor = 4
	// quantumBytes is the unit into which writes are split. It exceeds the largest TCP
	// segment, so the receiver does not delay its acknowledgement.
	quantumBytes       = 64 << 10
	minWindowBytes     = 2 * quantumBytes
	maxWindowBytes     = 1 << 30
	minWritesPerWindow = 8
	// pollInterval is the resolution of the latencies: a socket signals no acknowledgement.
	pollInterval = 250 * time.Microsecond
	// Concurrent writes reach the link in any order within reorderingTime.
	reorderingTime = time.Millisecond
	// After stallTimeout one write may exceed the window, which a dead destination may have filled.
	stallTimeout = 100 * time.Millisecond
	// What is still unacknowledged after drainTimeoutFactor target latencies does not delay a probe.
	drainTimeoutFactor = 3
	// After idleTimeout the window no longer describes the link.
	idleTimeout = time.Second
)

// Pacer is safe for concurrent use. Its zero value is ready.
type Pacer struct {
	// mutex also guards the mutable fields of each Flow and write.
	mutex sync.Mutex
	// waiting has the writes that are not admitted yet, and inFlight those that may be in the
	// link's queue. The sent ones are in the order of their sendTime.
	waiting, inFlight          []*write
	inFlightBytes, windowBytes int
	// virtualTime is that of the flow that was served last.
	virtualTime                             float64
	admissionTime, pollTime, congestionTime time.Time
	// excessTime is when the latency passed its target, or zero. Only a later write shrinks the
	// window, since a stall of the network delays the earlier ones whatever their number.
	excessTime time.Time
	timer      *time.Timer
	isTimerSet bool
}

// write is one call of a socket's Write.
type write struct {
	writer    *Writer
	sizeBytes int
	// admitted is closed at the admission, unless it is nil.
	admitted            chan struct{}
	isAdmitted, isProbe bool
	// queuedBytes counts this write, and those in flight ahead of it when it was sent.
	queuedBytes int
	// Until the call has returned, endOffset is zero and sendTime is that of the admission.
	endOffset int64
	sendTime  time.Time
}

func (w *write) isSent() bool { return w.endOffset != 0 }

// requestWrite sets admitted in its result if the write has to wait.
func (p *Pacer) requestWrite(writer *Writer, maxBytes int) *write {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	requested := &write{writer: writer, sizeBytes: maxBytes}
	writer.flow.virtualTime = max(writer.flow.virtualTime, p.virtualTime-maxCreditBytes)
	p.waiting = append(p.waiting, requested)
	if p.admitWrites(time.Now()); !requested.isAdmitted {
		requested.admitted = make(chan struct{})
	}
	return requested
}

// withdrawWrite removes a write that will not be finished.
func (p *Pacer) withdrawWrite(withdrawn *write) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isWithdrawn := func(w *write) bool { return w == withdrawn }
	p.waiting = slices.DeleteFunc(p.waiting, isWithdrawn)
	p.removeWrites(isWithdrawn)
}

func (p *Pacer) finishWrite(sent *write) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	isAlone := !p.hasSentWrite()
	sent.endOffset, sent.sendTime = sent.writer.offset.Load(), now
	p.removeWrites(func(w *write) bool { return w == sent })
	p.inFlight, p.inFlightBytes = append(p.inFlight, sent), p.inFlightBytes+sent.sizeBytes
	for _, w := range p.inFlight {
		if w.isSent() {
			sent.queuedBytes += w.sizeBytes
		}
	}
	if isAlone || now.Sub(p.pollTime) >= pollInterval {
		p.pollSockets(now)
	}
	p.admitWrites(now)
}

func (p *Pacer) hasSentWrite() bool { return slices.ContainsFunc(p.inFlight, (*write).isSent) }

// isProbeStarting reports whether another write could overtake a probe.
func (p *Pacer) isProbeStarting(now time.Time) bool {
	return len(p.inFlight) == 1 && p.inFlight[0].isProbe && !p.inFlight[0].isSent() && now.Sub(p.admissionTime) < pollInterval
}

func (p *Pacer) handleTimer() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isTimerSet = false
	now := time.Now()
	p.pollSockets(now)
	p.admitWrites(now)
}

// admitWrites fills the window in weighted fair order, and keeps the timer set while any write is open.
func (p *Pacer) admitWrites(now time.Time) {
	for len(p.waiting) > 0 {
		next := slices.MinFunc(p.waiting, func(left, right *write) int {
			return cmp.Compare(left.writer.flow.virtualTime, right.writer.flow.virtualTime)
		})
		flow, idleTime := next.writer.flow, now.Sub(p.admissionTime)
		if idleTime > idleTimeout {
			p.windowBytes = minWindowBytes
		}
		next.isProbe = flow.isProbeDue(now)
		isDraining := next.isProbe && p.hasSentWrite() && idleTime < drainTimeoutFactor*(flow.getBaseLatency()+targetDelay)
		mustWait := p.inFlightBytes >= p.windowBytes || isDraining || p.isProbeStarting(now)
		if mustWait && idleTime < stallTimeout+2*flow.getBaseLatency() {
			break
		}
		p.admitWrite(next, now)
	}
	if p.isTimerSet || len(p.waiting) == 0 && !p.hasSentWrite() {
		return
	}
	if p.isTimerSet = true; p.timer == nil {
		p.timer = time.AfterFunc(pollInterval, p.handleTimer)
	} else {
		p.timer.Reset(pollInterval)
	}
}

// listActiveFlows yields the flow of each open write.
func (p *Pacer) listActiveFlows(yield func(*Flow) bool) {
	for _, writes := range [][]*write{p.waiting, p.inFlight} {
		for _, w := range writes {
			if !yield(w.writer.flow) {
				return
			}
		}
	}
}

func (p *Pacer) admitWrite(next *write, now time.Time) {
	limitBytes := max(1, p.windowBytes/minWritesPerWindow/quantumBytes) * quantumBytes
	if next.sizeBytes >= limitBytes+quantumBytes {
		next.sizeBytes = limitBytes
	}
	flow := next.writer.flow
	var mostRemainingBytes int64
	for other := range p.listActiveFlows {
		mostRemainingBytes = max(mostRemainingBytes, other.remainingBytes)
	}
	p.virtualTime = max(p.virtualTime, flow.virtualTime)
	flow.chargeBytes(next.sizeBytes, mostRemainingBytes)
	if next.isProbe {
		flow.probeTime = now
	}
	index := slices.Index(p.waiting, next)
	p.waiting, p.inFlight = slices.Delete(p.waiting, index, index+1), append(p.inFlight, next)
	p.inFlightBytes += next.sizeBytes
	next.isAdmitted, next.sendTime, p.admissionTime = true, now, now
	if next.admitted != nil {
		close(next.admitted)
	}
}

// pollSockets removes the acknowledged writes. Those that were sent before them have left the
// link's queue too, whether or not their own destination answers.
func (p *Pacer) pollSockets(now time.Time) {
	previousTime, previousBytes := p.pollTime, p.inFlightBytes
	p.pollTime = now
	var last *write
	p.removeWrites(func(w *write) bool {
		// TLS adds bytes, and a write's last segment may be acknowledged late.
		if !w.isSent() || w.writer.getAcknowledgedOffset(now) < w.endOffset-int64(w.sizeBytes/2) {
			return false
		}
		if last == nil || !w.sendTime.Before(last.sendTime) {
			last = w
		}
		w.writer.flow.addLatency(now.Sub(w.sendTime), w.isProbe)
		return true
	})
	if last != nil {
		p.removeWrites(func(w *write) bool { return last.sendTime.Sub(w.sendTime) > reorderingTime })
		p.adjustWindow(last, previousBytes-p.inFlightBytes, previousTime.Sub(last.sendTime), now.Sub(last.sendTime))
	}
}

func (p *Pacer) removeWrites(isRemoved func(*write) bool) {
	p.inFlight = slices.DeleteFunc(p.inFlight, func(w *write) bool {
		if !isRemoved(w) {
			return false
		}
		p.inFlightBytes -= w.sizeBytes
		return true
	})
}

// adjustWindow takes both bounds of the latency of last, so that a late poll on a busy host changes nothing.
func (p *Pacer) adjustWindow(last *write, deliveredBytes int, minLatency, maxLatency time.Duration) {
	// A destination that acknowledges late must not lengthen the queue of the others.
	base := last.writer.flow.getBaseLatency()
	for flow := range p.listActiveFlows {
		base = min(base, cmp.Or(flow.getBaseLatency(), base))
	}
	switch target := base + max(targetDelay, base/baseLatencyDivisor); {
	case maxLatency < target:
		p.excessTime = time.Time{}
		provenBytes := float64(last.queuedBytes) * float64(target) / float64(max(1, maxLatency))
		p.windowBytes = max(p.windowBytes, int(min(provenBytes, float64(p.windowBytes+deliveredBytes), maxWindowBytes)))
	case minLatency <= target:
	case p.excessTime.IsZero():
		p.excessTime = p.pollTime
	case !last.sendTime.Before(p.excessTime):
		p.congestionTime = p.pollTime
		excessFraction := min(0.5, 1-float64(target)/float64(minLatency))
		p.windowBytes = max(minWindowBytes, min(p.windowBytes, last.queuedBytes)-int(excessFraction*float64(deliveredBytes)))
	}
}
