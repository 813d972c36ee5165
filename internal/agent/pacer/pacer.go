// Package pacer shares a host's link and CPUs among its pre-copies, and keeps them behind its disk traffic.
//
// All pre-copy connections of a host share one window of bytes in flight: what the link has recently
// delivered for them in a round trip and a few milliseconds. So they use any idle time of the link, and
// never build a queue in which other traffic would wait or be dropped. See journal/decisions/pacer.md.
package pacer

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// minWindowBytes per round trip is the rate that pre-copy keeps under any other load.
	minWindowBytes = 512 << 10
	// queueTime is the delay that pre-copy may add to the link, and up to maxJitterTime more where round trips vary.
	queueTime     = 3 * time.Millisecond
	maxJitterTime = 6 * time.Millisecond
	// A write of minProbeBytes that is acknowledged within freeLinkTime proves that the link has no queue. The other
	// writes then wait for a CPU of either host, which a small window cannot help, so it doubles up to maxFreeWindowBytes.
	minProbeBytes      = 240 << 10
	freeLinkTime       = time.Millisecond
	maxFreeWindowBytes = 64 << 20
	// The kernel signals no acknowledgement, so a full window is read again periodically.
	pollInterval    = 500 * time.Microsecond
	minRateInterval = 5 * time.Millisecond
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
	maxWriterCount int

	mutex sync.Mutex
	// activeConnections are being written, or had outstanding bytes when they were last read.
	activeConnections []*Connection
	// waiters are in the order of their arrival.
	waiters   []*Connection
	pollTimer *time.Timer
	isPolling bool
	pollTime  time.Time

	disks diskTraffic
	// freeTime is that of the last proof of a free link, and admissionTime that of the last write.
	freeTime, admissionTime time.Time

	bytesPerSecond float64
	// deliveredBytes and the highest roundTrip and jitter have been seen since rateTime.
	deliveredBytes    uint64
	roundTrip, jitter time.Duration
	rateTime          time.Time
	windowBytes       int
}

// New returns a Pacer that keeps at most maxWriterCount CPUs busy.
func New(maxWriterCount int) *Pacer {
	return &Pacer{maxWriterCount: maxWriterCount, windowBytes: minWindowBytes}
}

// GetWindowBytes returns the bytes that all pre-copies may now have in flight.
func (p *Pacer) GetWindowBytes() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.windowBytes
}

// Flow is the pre-copy of one VM.
type Flow struct {
	pacer *Pacer
	// firstRoundBytes have yet to be sent. It is zero in the later rounds.
	firstRoundBytes int64
	writeTime       time.Time
}

// NewFlow returns a Flow whose first round has memoryBytes.
func (p *Pacer) NewFlow(memoryBytes uint64) *Flow {
	return &Flow{pacer: p, firstRoundBytes: int64(memoryBytes), writeTime: time.Now()}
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
	writeBytes              int
	isWriting, isActive     bool
	writeTime, progressTime time.Time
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
	p := c.flow.pacer
	p.mutex.Lock()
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
	c.isWriting = false
	// OutstandingBytes omits what exceeds the receiver's window, and the last segment.
	now, minEndBytes := time.Now(), c.status.AcknowledgedBytes+uint64(c.writeBytes)*3/4
	if p.updateStatus(c, status, now); c.writeBytes >= minProbeBytes {
		c.probeTime, c.probeEndBytes = now, max(minEndBytes, c.status.AcknowledgedBytes+uint64(c.status.OutstandingBytes))
		p.checkProbe(c, now)
	}
	p.admitWaiters()
}

func (p *Pacer) updateStatus(c *Connection, status Status, now time.Time) {
	if status.AcknowledgedBytes < c.status.AcknowledgedBytes && status != (Status{}) {
		return // A poll has overtaken EndWrite.
	}
	if status.AcknowledgedBytes > c.status.AcknowledgedBytes {
		p.deliveredBytes += status.AcknowledgedBytes - c.status.AcknowledgedBytes
		p.roundTrip, p.jitter, c.progressTime = max(p.roundTrip, status.MinRoundTrip), max(p.jitter, status.Jitter), now
	}
	c.status = status
	p.checkProbe(c, now)
}

func (p *Pacer) checkProbe(c *Connection, now time.Time) {
	if c.status.AcknowledgedBytes >= c.probeEndBytes && now.Sub(c.probeTime) < freeLinkTime {
		p.freeTime = now
	}
}

// pollConnections reads every active connection, and resizes the window once per interval.
func (p *Pacer) pollConnections(now time.Time) {
	if p.pollTime = now; !p.wasLinkFree(now) {
		p.disks.pollBacklog()
	}
	p.activeConnections = slices.DeleteFunc(p.activeConnections, func(c *Connection) bool {
		if !c.isWriting || now.Sub(c.writeTime) >= minPolledWriteTime {
			p.updateStatus(c, c.readStatus(), now)
		}
		c.isActive = c.isWriting || c.status.OutstandingBytes > 0
		return !c.isActive
	})
	if elapsed := now.Sub(p.rateTime); elapsed >= max(minRateInterval, 2*p.roundTrip) && p.deliveredBytes > 0 {
		p.bytesPerSecond = (p.bytesPerSecond + float64(p.deliveredBytes)/elapsed.Seconds()) / 2
		windowTime := 2*p.roundTrip + queueTime + min(2*p.jitter, maxJitterTime)
		leastBytes := max(minWindowBytes, p.windowBytes/2)
		if p.freeTime.After(p.rateTime) {
			leastBytes = min(2*p.windowBytes, maxFreeWindowBytes)
		}
		p.windowBytes = max(leastBytes, int(p.bytesPerSecond*windowTime.Seconds()))
		p.deliveredBytes, p.roundTrip, p.jitter, p.rateTime = 0, 0, 0, now
	}
}

func (p *Pacer) hasRoom(now time.Time) bool {
	var usedBytes, writerCount int
	for _, c := range p.activeConnections {
		if c.isWriting && now.Sub(c.writeTime) < maxWriteTime {
			usedBytes, writerCount = usedBytes+c.writeBytes, writerCount+1
		}
		if now.Sub(c.progressTime) < stallTime {
			usedBytes += c.status.OutstandingBytes
		}
	}
	return usedBytes < p.windowBytes && writerCount < p.maxWriterCount && !p.mustYieldToDisks(now)
}

func (p *Pacer) admitWaiters() {
	now := time.Now()
	if len(p.waiters) > 0 && now.Sub(p.pollTime) >= pollInterval {
		p.pollConnections(now)
	}
	for len(p.waiters) > 0 && p.hasRoom(now) {
		next := slices.MinFunc(p.waiters, func(first, second *Connection) int {
			return cmp.Compare(first.flow.getRank(now), second.flow.getRank(now))
		})
		p.admitWaiter(slices.Index(p.waiters, next), now)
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

// getRank is lowest for the flow that writes next: a starved one, one in a later round, and then the one that would finish last.
func (f *Flow) getRank(now time.Time) int64 {
	const laterRoundRank = -1 << 61
	switch {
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
	if c.flow.firstRoundBytes > 0 {
		c.flow.firstRoundBytes = max(1, c.flow.firstRoundBytes-int64(c.writeBytes))
	}
	c.admitted <- struct{}{}
}
