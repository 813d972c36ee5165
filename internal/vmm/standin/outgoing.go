package standin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"drainless/internal/platform/hugepage"
	"drainless/internal/virtio/guestmem"
	"drainless/internal/vmm"
	"drainless/internal/vmm/standin/control"
	"drainless/internal/vmm/standin/spec"
)

// A round collects the dirty log one window at a time, just before it copies
// those pages, so a write that lands earlier in the round is not sent twice.
const (
	windowPages    = hugepage.BatchBytes / spec.PageBytes
	windowLogBytes = windowPages / 8
)

// A round uses one channel for each roundBytesPerChannel, and below that the attempt's stream.
const roundBytesPerChannel = 2 << 20

var errOutgoingEnded = errors.New("the outgoing migration has ended")

// outgoing is the source side of one migration. It implements precopy.Memory.
type outgoing struct {
	instance    *instance
	dirtyLog    *guestmem.DirtyLog
	windows     []*guestmem.DirtyLog
	isClosed    atomic.Bool
	isThrottled atomic.Bool
	// hasLostChunks is set when a channel has failed, which ends the migration.
	hasLostChunks atomic.Bool
	// claimedWindowCount distributes the windows of a round among its senders.
	claimedWindowCount atomic.Uint64

	// sendMutex guards the fields below.
	sendMutex      sync.Mutex
	isFinished     bool
	streamSender   *sender
	channelSenders []*sender
	// waitForStream returns once the destination has loaded the chunks of streamSender. It
	// has last done so for the first loadedChunkCount.
	waitForStream    func() error
	loadedChunkCount uint32
}

// newOutgoing marks all memory dirty. The caller has retained the memory.
func newOutgoing(source *instance, sink vmm.ChunkSink) (*outgoing, error) {
	o := &outgoing{instance: source}
	o.streamSender = &sender{outgoing: o, sink: sink, maxPageCount: maxChunkPages}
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

// addChannels precedes the first round.
func (o *outgoing) addChannels(channels []vmm.Channel, waitForStream func() error) {
	o.waitForStream = waitForStream
	for _, channel := range channels {
		o.channelSenders = append(o.channelSenders, newChannelSender(o, channel))
	}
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
	if o.isFinished || o.isClosed.Load() || o.hasLostChunks.Load() {
		return errOutgoingEnded
	}
	if err := o.instance.memory.retain(); err != nil {
		return err
	}
	defer o.instance.memory.release()
	o.claimedWindowCount.Store(0)
	if isFinal {
		err := o.streamSender.sendWindows(ctx, chunkFinal)
		o.isFinished = err == nil
		return err
	}
	channelCount := min(len(o.channelSenders), int(o.dirtyLog.CountPages()*spec.PageBytes/roundBytesPerChannel))
	if channelCount == 0 {
		return o.streamSender.sendWindows(ctx, chunkPages)
	}
	if o.loadedChunkCount != o.streamSender.nextSequence {
		// A channel must not overtake an older version of a page.
		if err := o.waitForStream(); err != nil {
			return err
		}
		o.loadedChunkCount = o.streamSender.nextSequence
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, s := range o.channelSenders[:channelCount] {
		group.Go(func() error { return s.sendChannelRound(ctx) })
	}
	return group.Wait()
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
