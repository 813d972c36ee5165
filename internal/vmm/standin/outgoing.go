package standin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"drainless/internal/platform/clock"
	"drainless/internal/virtio/guestmem"
	"drainless/internal/vmm"
	"drainless/internal/vmm/standin/control"
	"drainless/internal/vmm/standin/spec"
)

// A round collects the dirty log one window at a time, just before it copies
// those pages, so a write that lands earlier in the round is not sent twice.
const (
	windowPages    = 4096
	windowLogBytes = windowPages / 8
)

var errOutgoingEnded = errors.New("the outgoing migration has ended")

// outgoing is the source side of one migration. It implements precopy.Memory.
type outgoing struct {
	instance    *instance
	sink        vmm.ChunkSink
	dirtyLog    *guestmem.DirtyLog
	windows     []*guestmem.DirtyLog
	isClosed    atomic.Bool
	isThrottled atomic.Bool

	// sendMutex guards the fields below.
	sendMutex    sync.Mutex
	nextSequence uint32
	isFinished   bool
	// pages have been cleared in the dirty log and not sent.
	pages  []uint64
	prefix []byte
	parts  [][]byte
}

// newOutgoing marks all memory dirty. The caller has retained the memory.
func newOutgoing(source *instance, sink vmm.ChunkSink) (*outgoing, error) {
	o := &outgoing{instance: source, sink: sink}
	var err error
	if o.dirtyLog, err = guestmem.WrapDirtyLog(source.memory.DirtyLog); err != nil {
		return nil, err
	}
	for bytes := range slices.Chunk(source.memory.DirtyLog, windowLogBytes) {
		window, err := guestmem.WrapDirtyLog(bytes)
		if err != nil {
			return nil, err
		}
		o.windows = append(o.windows, window)
	}
	o.dirtyLog.Mark(0, uint64(len(source.memory.Guest)))
	return o, nil
}

// SendRound may be called again after ctx has ended it; no page is lost.
func (o *outgoing) SendRound(ctx context.Context) error { return o.sendDirtyPages(ctx, false) }

func (o *outgoing) SendFinal(ctx context.Context) error {
	o.instance.mutex.Lock()
	isPaused := o.instance.isPaused
	o.instance.mutex.Unlock()
	if !isPaused {
		return errors.New("the last pages cannot be sent before the guest is paused")
	}
	return o.sendDirtyPages(ctx, true)
}

func (o *outgoing) sendDirtyPages(ctx context.Context, isFinal bool) error {
	o.sendMutex.Lock()
	defer o.sendMutex.Unlock()
	if o.isFinished || o.isClosed.Load() {
		return errOutgoingEnded
	}
	if err := o.instance.memory.retain(); err != nil {
		return err
	}
	defer o.instance.memory.release()
	for windowIndex, window := range o.windows {
		firstIndex := len(o.pages)
		o.pages = window.CollectPages(o.pages)
		for index := firstIndex; index < len(o.pages); index++ {
			o.pages[index] += uint64(windowIndex) * windowPages
		}
		sentCount := 0
		var err error
		for err == nil && len(o.pages)-sentCount > maxChunkPages {
			if err = o.sendChunk(ctx, o.pages[sentCount:][:maxChunkPages], false); err == nil {
				sentCount += maxChunkPages
			}
		}
		o.pages = slices.Delete(o.pages, 0, sentCount)
		if err != nil {
			return o.restorePages(err)
		}
	}
	if len(o.pages) > 0 || isFinal {
		if err := o.sendChunk(ctx, o.pages, isFinal); err != nil {
			return o.restorePages(err)
		}
	}
	o.pages, o.isFinished = o.pages[:0], isFinal
	return nil
}

// restorePages marks the unsent pages dirty again, and returns cause.
func (o *outgoing) restorePages(cause error) error {
	for _, page := range o.pages {
		o.dirtyLog.Mark(page*spec.PageBytes, spec.PageBytes)
	}
	o.pages = o.pages[:0]
	return cause
}

// sendChunk passes the sink views of guest memory, one for each run of pages.
func (o *outgoing) sendChunk(ctx context.Context, pages []uint64, isFinal bool) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if o.isClosed.Load() {
		return errOutgoingEnded
	}
	memory := o.instance.memory.Guest
	header := chunkHeader{isFinal: isFinal, sequence: o.nextSequence, memoryBytes: uint64(len(memory)), sendTime: clock.Now()}
	o.prefix = appendChunkPrefix(o.prefix[:0], header, pages)
	o.parts = append(o.parts[:0], o.prefix)
	for len(pages) > 0 {
		runLength := 1
		for runLength < len(pages) && pages[runLength] == pages[0]+uint64(runLength) {
			runLength++
		}
		o.parts = append(o.parts, memory[pages[0]*spec.PageBytes:][:runLength*spec.PageBytes])
		pages = pages[runLength:]
	}
	if err := o.sink(o.parts...); err != nil {
		return err
	}
	o.nextSequence++
	return nil
}

func (o *outgoing) GetRemainingBytes() uint64 {
	if o.instance.memory.retain() != nil {
		return 0
	}
	defer o.instance.memory.release()
	return o.dirtyLog.CountPages() * spec.PageBytes
}

func (o *outgoing) SetThrottle(ctx context.Context, fraction float64) error {
	if isValid := fraction >= 0 && fraction < 1; !isValid {
		return fmt.Errorf("throttle fraction %v is not at least 0 and below 1", fraction)
	}
	if o.isClosed.Load() {
		return errOutgoingEnded
	}
	o.isThrottled.Store(true)
	_, err := o.instance.connection.call(ctx, control.SetThrottle, uint32(fraction*control.FullThrottle))
	return err
}

// Close does not wait for the guest, which may be frozen.
func (o *outgoing) Close() (err error) {
	if o.isClosed.Swap(true) {
		return nil
	}
	if o.isThrottled.Load() {
		_, err = o.instance.connection.send(control.SetThrottle, 0)
	}
	return err
}

// hasEnded reports whether the migration is closed and has no round in progress,
// which could clear bits that the next migration needs.
func (o *outgoing) hasEnded() bool {
	if !o.isClosed.Load() || !o.sendMutex.TryLock() {
		return false
	}
	o.sendMutex.Unlock()
	return true
}
