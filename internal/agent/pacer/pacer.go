// Package pacer shares a host's link and CPUs among its pre-copies, and keeps them behind its disk traffic.
//
// All pre-copy connections of a host share one window of bytes in flight: what the link has recently
// delivered for them in a round trip and a few milliseconds. So they use any idle time of the link, and
// never build a queue in which other traffic would wait or be dropped. See journal/decisions/pacer.md.
package pacer

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The kernel signals no acknowledgement, so a full window is read again periodically.
	pollInterval = 500 * time.Microsecond
	// Reading a socket's status waits for the write in progress, so a poll skips the writes younger than minPolledWriteTime.
	minPolledWriteTime = 5 * time.Millisecond
	// A write that lasts longer than maxWriteTime waits for its peer, and needs no CPU.
	maxWriteTime = 20 * time.Millisecond
	// A connection without an acknowledgement for stallTime no longer occupies the window.
	stallTime = 250 * time.Millisecond
	// A flow that has not written for starvationTime goes first.
	starvationTime = 100 * time.Millisecond
)

// Status is the kernel's state of one connection.
type Status struct {
	AcknowledgedBytes uint64
	// OutstandingBytes are in flight, or will be as soon as congestion control allows it.
	OutstandingBytes     int
	MinRoundTrip, Jitter time.Duration
}

// Pacer is safe for concurrent use.
type Pacer struct {
	maxWriterCount     int
	isSaturatedByDisks atomic.Bool

	mutex sync.Mutex
	// activeConnections are being written, or had outstanding bytes when they were last read.
	activeConnections []*Connection
	// waiters are in the order of their arrival.
	waiters   []*Connection
	pollTimer *time.Timer
	isPolling bool
	pollTime  time.Time

	disks diskTraffic
	// admissionTime is that of the last write.
	admissionTime time.Time

	// link is the window of the host's own link, and destinations are by name.
	link         window
	destinations map[string]*destination
}

// New returns a Pacer that keeps at most maxWriterCount CPUs busy.
func New(maxWriterCount int) *Pacer {
	return &Pacer{maxWriterCount: maxWriterCount, link: window{minBytes: minWindowBytes, sizeBytes: minWindowBytes}, destinations: map[string]*destination{}}
}

// Flow is the pre-copy of one VM.
type Flow struct {
	pacer *Pacer
	// firstRoundBytes have yet to be sent. It is zero in the later rounds.
	firstRoundBytes int64
	writeTime       time.Time
	// destination is nil until SetSourceCount.
	destination *destination
}

// NewFlow returns a Flow whose first round has memoryBytes.
func (p *Pacer) NewFlow(memoryBytes uint64) *Flow {
	return &Flow{pacer: p, firstRoundBytes: int64(memoryBytes), writeTime: time.Now()}
}

// GetWindowBytes returns the bytes that the host may now have in flight to the flow's destination.
func (f *Flow) GetWindowBytes() int {
	f.pacer.mutex.Lock()
	defer f.pacer.mutex.Unlock()
	if d := f.destination; d != nil && d.isShared {
		return min(d.sizeBytes, f.pacer.link.sizeBytes)
	}
	return f.pacer.link.sizeBytes
}

// iterateWindows yields the windows that the flow's bytes occupy.
func (f *Flow) iterateWindows(yield func(*window) bool) {
	if yield(&f.pacer.link) && f.destination != nil {
		yield(&f.destination.window)
	}
}

// EndFirstRound puts the flow ahead of all first rounds: a slow later round would throttle its guest.
func (f *Flow) EndFirstRound() {
	f.pacer.mutex.Lock()
	defer f.pacer.mutex.Unlock()
	f.firstRoundBytes = 0
}

// Connection belongs to a Flow, and has one writer at a time. It needs no closing.
type Connection struct {
	flow *Flow
	// readStatus returns the zero Status once the connection is closed.
	readStatus func() Status
	admitted   chan struct{}

	status Status
	// writeBytes is the size of the write that waits, or that began at writeTime.
	writeBytes                        int
	isWriting, isActive, isContinuing bool
	writeTime, progressTime           time.Time
	// The last large write ended at probeTime, and is delivered once probeEndBytes are acknowledged.
	probeTime     time.Time
	probeEndBytes uint64
}

// AddConnection returns a connection whose Status readStatus returns. That may be called concurrently, and waits for nothing but a write.
func (f *Flow) AddConnection(readStatus func() Status) *Connection {
	return &Connection{flow: f, readStatus: readStatus, admitted: make(chan struct{}, 1)}
}

// BeginWrite waits until byteCount may be written, or until ctx ends. EndWrite must follow in both cases.
func (c *Connection) BeginWrite(ctx context.Context, byteCount int) {
	c.flow.pacer.mutex.Lock()
	c.waitForAdmission(ctx, byteCount)
}

// waitForAdmission unlocks Pacer.mutex.
func (c *Connection) waitForAdmission(ctx context.Context, byteCount int) {
	p := c.flow.pacer
	c.writeBytes, p.waiters = byteCount, append(p.waiters, c)
	p.admitWaiters()
	p.mutex.Unlock()
	select {
	case <-c.admitted:
	case <-ctx.Done():
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if index := slices.Index(p.waiters, c); index >= 0 {
			p.admitWaiter(index, time.Now())
		}
		<-c.admitted
	}
}

// EndWrite follows the write.
func (c *Connection) EndWrite() {
	p, status := c.flow.pacer, c.readStatus()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c.finishWrite(status)
	p.admitWaiters()
}

func (c *Connection) finishWrite(status Status) {
	p := c.flow.pacer
	c.isWriting, c.isContinuing = false, false
	// OutstandingBytes omits what exceeds the receiver's window, and the last segment.
	now, minEndBytes := time.Now(), c.status.AcknowledgedBytes+uint64(c.writeBytes)*3/4
	if p.updateStatus(c, status, now); c.writeBytes >= minProbeBytes {
		c.probeTime, c.probeEndBytes = now, max(minEndBytes, c.status.AcknowledgedBytes+uint64(c.status.OutstandingBytes))
		p.checkProbe(c, now)
	}
}

func (p *Pacer) updateStatus(c *Connection, status Status, now time.Time) {
	if status.AcknowledgedBytes < c.status.AcknowledgedBytes && status != (Status{}) {
		return // A poll has overtaken EndWrite.
	}
	if status.AcknowledgedBytes > c.status.AcknowledgedBytes {
		deliveredBytes := status.AcknowledgedBytes - c.status.AcknowledgedBytes
		p.link.recordDelivery(deliveredBytes, c.flow.destination.recordDelivery(deliveredBytes, status, now))
		c.progressTime = now
	}
	c.status = status
	p.checkProbe(c, now)
}

func (p *Pacer) checkProbe(c *Connection, now time.Time) {
	if c.status.AcknowledgedBytes >= c.probeEndBytes && now.Sub(c.probeTime) < freeLinkTime {
		for w := range c.flow.iterateWindows {
			w.freeTime = now
		}
	}
}

// pollConnections reads every active connection, and resizes the window once per interval.
func (p *Pacer) pollConnections(now time.Time) {
	if p.pollTime = now; !p.link.wasFree(now) {
		p.disks.pollBacklog(now)
	}
	p.isSaturatedByDisks.Store(p.disks.backlogTime >= saturationTime && !p.link.wasFree(now))
	p.activeConnections = slices.DeleteFunc(p.activeConnections, func(c *Connection) bool {
		if !c.isWriting || now.Sub(c.writeTime) >= minPolledWriteTime {
			p.updateStatus(c, c.readStatus(), now)
		}
		c.isActive = c.isWriting || c.status.OutstandingBytes > 0
		return !c.isActive
	})
	p.link.updateSize(now)
}

// countUsedBytes sets usedBytes of the waiters' windows, and returns the number of writes that need a CPU.
func (p *Pacer) countUsedBytes(now time.Time) (writerCount int) {
	for _, c := range p.waiters {
		for w := range c.flow.iterateWindows {
			w.usedBytes = 0
		}
	}
	for _, c := range p.activeConnections {
		var usedBytes int
		if c.isWriting && now.Sub(c.writeTime) < maxWriteTime {
			usedBytes, writerCount = c.writeBytes, writerCount+1
		}
		if now.Sub(c.progressTime) < stallTime {
			usedBytes += c.status.OutstandingBytes
		}
		for w := range c.flow.iterateWindows {
			w.usedBytes += usedBytes
		}
	}
	return writerCount
}

// selectWaiter returns the index of the waiter that may write now, or -1.
func (p *Pacer) selectWaiter(now time.Time) int {
	selected := -1
	if len(p.waiters) == 0 || p.countUsedBytes(now) >= p.maxWriterCount {
		return selected
	}
	if p.disks.creditBytes <= 0 && (!p.link.hasRoom() || p.mustYieldToDisks(now)) {
		return selected
	}
	for index, c := range p.waiters {
		if c.flow.destination.admitsWrite(now) && (selected < 0 || c.getRank(now) < p.waiters[selected].getRank(now)) {
			selected = index
		}
	}
	return selected
}

func (p *Pacer) admitWaiters() {
	now := time.Now()
	if len(p.waiters) > 0 && now.Sub(p.pollTime) >= pollInterval {
		p.pollConnections(now)
	}
	for index := p.selectWaiter(now); index >= 0; index = p.selectWaiter(now) {
		p.admitWaiter(index, now)
	}
	if len(p.waiters) == 0 || p.isPolling {
		return
	}
	if p.isPolling = true; p.pollTimer != nil {
		p.pollTimer.Reset(pollInterval)
		return
	}
	p.pollTimer = time.AfterFunc(pollInterval, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.isPolling = false
		p.admitWaiters()
	})
}

// getRank is lowest for the connection that writes next: one inside a chunk, and then that of
// a starved flow, of one in a later round, and of the one that would finish last.
func (c *Connection) getRank(now time.Time) int64 {
	const laterRoundRank = -1 << 61
	f := c.flow
	switch {
	case c.isContinuing:
		return laterRoundRank - 2
	case now.Sub(f.writeTime) >= starvationTime:
		return laterRoundRank - 1
	case f.firstRoundBytes == 0:
		return laterRoundRank
	}
	return -f.firstRoundBytes
}

func (p *Pacer) admitWaiter(index int, now time.Time) {
	c := p.waiters[index]
	p.waiters = slices.Delete(p.waiters, index, index+1)
	if !c.isActive {
		c.isActive, c.progressTime, p.activeConnections = true, now, append(p.activeConnections, c)
	}
	c.isWriting, c.writeTime, c.flow.writeTime, p.admissionTime = true, now, now, now
	p.disks.spendCredit(c.writeBytes, c.flow.firstRoundBytes == 0)
	if c.flow.firstRoundBytes > 0 {
		c.flow.firstRoundBytes = max(1, c.flow.firstRoundBytes-int64(c.writeBytes))
	}
	c.admitted <- struct{}{}
}
