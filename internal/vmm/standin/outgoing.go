package standin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"drainless/internal/platform/clock"
	"drainless/internal/virtio/guestmem"
	"drainless/internal/vmm/pages"
	"drainless/internal/vmm/standin/control"
	"drainless/internal/vmm/standin/spec"
)

var errOutgoingEnded = errors.New("the outgoing migration has ended")

// outgoing is the source side of one migration. It implements precopy.Memory.
type outgoing struct {
	instance    *instance
	link        pages.Link
	dirtyLog    *guestmem.DirtyLog
	isClosed    atomic.Bool
	isThrottled atomic.Bool

	// sendMutex guards the fields below.
	sendMutex    sync.Mutex
	sender       *pages.Sender
	nextSequence uint32
	isFinished   bool
	header       []byte
}

// newOutgoing marks all memory dirty. The caller has retained the memory.
func newOutgoing(source *instance, link pages.Link) (*outgoing, error) {
	o := &outgoing{instance: source, link: link}
	var err error
	if o.dirtyLog, err = guestmem.WrapDirtyLog(source.memory.DirtyLog); err != nil {
		return nil, err
	}
	o.sender = pages.NewSender(link, source.memory.Guest, pages.SenderConfig{Prefix: []byte{pagesChunkVersion}})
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
	send := o.sender.Send
	if isFinal {
		send = o.sender.SendLast
	}
	if err := cmp.Or(ctx.Err(), send(ctx, o.dirtyLog)); err != nil {
		return err
	}
	header := chunkHeader{isFinal: isFinal, sequence: o.nextSequence, memoryBytes: uint64(len(o.instance.memory.Guest)), sendTime: clock.Now()}
	o.header, o.isFinished = appendChunkHeader(o.header[:0], header), isFinal
	o.nextSequence++
	return o.link.SendChunk(o.header)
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
