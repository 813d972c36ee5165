package migration

import (
	"slices"
	"sync"
	"time"

	"drainless/internal/rpc/transport"
)

// See journal/decisions/load-slots.md for the measurements behind these values.
const (
	// A load that lasts longer than loadSlotTimeout waits for a frozen VMM, and loses its slot.
	loadSlotTimeout = 100 * time.Millisecond
	// A chunk that is not loaded after loadStarvationTime goes first.
	loadStarvationTime = 250 * time.Millisecond
	// A stream loads maxUnslottedStreamBytes after each frameSync without a slot. That covers a last round,
	// and what a VMM that stops by itself sends ahead of the pause notice.
	maxUnslottedStreamBytes = 1 << 20
	// A channel ranks as a stream for urgentChannelBytes after each frameSync, since QEMU may be stopping behind a short batch.
	urgentChannelBytes = 4 << 20
	// maxUnslottedReadBytes is one TLS record, which a pre-copy may decrypt without a slot.
	maxUnslottedReadBytes = 16 << 10
)

// loadSlots bounds the chunks of pre-copies that a host decrypts and loads at once, whatever the number of sources.
// Go has no priorities, so each further runnable load would delay every step of the host's disk requests.
// Streams go first, in turn, because a pause notice may be behind their chunks. The channels of the oldest
// attempt follow, so that it converges at full speed and frees its source.
type loadSlots struct {
	slotCount int

	mutex sync.Mutex
	// holders are in the order of their admission, and waiters in that of their arrival.
	holders, waiters []*slotReader
	// expiryTimer runs while there are waiters.
	expiryTimer *time.Timer
}

// slotReader reads one connection. Between beginLoad and endLoad it has a slot, except while it waits for the network.
type slotReader struct {
	conn  transport.Conn
	slots *loadSlots
	// precopyDone is nil unless the connection receives memory. Once it is closed, the attempt is pausing or has ended, and needs no slot.
	precopyDone <-chan struct{}
	// attemptTime is the start of a channel's attempt, and zero for a stream.
	attemptTime time.Time
	// urgentBytes is what is left of urgentChannelBytes.
	urgentBytes int
	isLoading   bool
	admitted    chan struct{}
	// loadTime is that of beginLoad, and slotTime that of the last admission. They are constant while r is in loadSlots.
	loadTime, slotTime time.Time
}

// joinPrecopy makes r subject to slots, as a connection of the attempt that owner has prepared.
func (r *slotReader) joinPrecopy(owner *stream) {
	r.slots, r.precopyDone, r.admitted = owner.endpoint.budget.loadSlots, owner.yieldCtx.Done(), make(chan struct{}, 1)
	if r != &owner.input {
		r.attemptTime = owner.openTime
	}
}

func (r *slotReader) isInPrecopy() bool {
	select {
	case <-r.precopyDone:
		return false
	default:
		return r.precopyDone != nil
	}
}

// getRankTime is earliest for the connection that loads next.
func (r *slotReader) getRankTime() time.Time {
	if r.urgentBytes > 0 {
		return time.Time{}
	}
	return r.attemptTime
}

func (r *slotReader) beginLoad() {
	r.loadTime = time.Now()
	r.resumeLoad()
}

func (r *slotReader) resumeLoad() {
	if r.isLoading = r.isInPrecopy(); r.isLoading {
		r.slots.acquireSlot(r)
	}
}

func (r *slotReader) endLoad() {
	if r.isLoading {
		r.isLoading = false
		r.slots.releaseSlot(r)
	}
}

func (r *slotReader) Read(destination []byte) (int, error) {
	if r.isLoading {
		if count, err := r.conn.TryRead(destination); count > 0 || err != nil {
			return count, err
		}
		r.endLoad()
		defer r.resumeLoad()
	}
	if r.isInPrecopy() {
		destination = destination[:min(len(destination), maxUnslottedReadBytes)]
	}
	return r.conn.Read(destination)
}

// acquireSlot also returns, without a slot, when r.precopyDone is closed.
func (l *loadSlots) acquireSlot(r *slotReader) {
	l.mutex.Lock()
	l.waiters = append(l.waiters, r)
	l.admitWaiters()
	l.mutex.Unlock()
	select {
	case <-r.admitted:
	case <-r.precopyDone:
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if index := slices.Index(l.waiters, r); index >= 0 {
			l.waiters = slices.Delete(l.waiters, index, index+1)
		} else {
			<-r.admitted
		}
	}
}

func (l *loadSlots) releaseSlot(r *slotReader) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.holders = slices.DeleteFunc(l.holders, func(holder *slotReader) bool { return holder == r })
	l.admitWaiters()
}

func (l *loadSlots) admitWaiters() {
	now := time.Now()
	l.holders = slices.DeleteFunc(l.holders, func(holder *slotReader) bool { return now.Sub(holder.slotTime) >= loadSlotTimeout })
	for len(l.waiters) > 0 && len(l.holders) < l.slotCount {
		next := slices.MinFunc(l.waiters, func(first, second *slotReader) int { return first.loadTime.Compare(second.loadTime) })
		if now.Sub(next.loadTime) < loadStarvationTime {
			next = slices.MinFunc(l.waiters, func(first, second *slotReader) int { return first.getRankTime().Compare(second.getRankTime()) })
		}
		index := slices.Index(l.waiters, next)
		next.slotTime, l.waiters, l.holders = now, slices.Delete(l.waiters, index, index+1), append(l.holders, next)
		next.admitted <- struct{}{}
	}
	if len(l.waiters) > 0 && l.expiryTimer == nil {
		l.expiryTimer = time.AfterFunc(loadSlotTimeout-now.Sub(l.holders[0].slotTime), func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.expiryTimer = nil
			l.admitWaiters()
		})
	}
}
