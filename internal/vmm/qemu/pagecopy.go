package qemu

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/virtio/guestmem"
	"drainless/internal/vmm"
	"drainless/internal/vmm/pages"
	"drainless/internal/vmm/precopy"
	"drainless/internal/vmm/process"
)

// The agents copy a large guest's memory between their own mappings, over all channels of the attempt. The
// source's QEMU only names the dirty pages, through multifd. See journal/decisions/qemu-multifd.md.
const (
	multifdSocketName       = "qemu.multifd"
	maxMultifdChannelCount  = 16
	memoryPerMultifdChannel = 512 << 20
	// thresholdBytesPerMillisecond converts downtime-limit to the dirty bytes at which QEMU stops the guest.
	// QEMU's own estimate would be the rate at which the agent discards.
	thresholdBytesPerMillisecond = streamBufferBytes
	acceptTimeout                = 30 * time.Second
)

// pageCopy is the part of an outgoing migration that uses multifd.
type pageCopy struct {
	stream       vmm.Stream
	reader       *multifdReader
	mapping      *guestMapping
	channelCount int
	// holder is the input of the stream holder, or nil.
	holder atomic.Pointer[os.File]
	// bufferedBytes bounds the pages that QEMU counts as sent while none is permitted.
	bufferedBytes uint64
	// sender, batch and observePage need outgoing.relayMutex.
	sender      *pages.Sender
	batch       *guestmem.DirtyLog
	observePage func(index uint64, sent []byte)
	// ackBytes is Stream.GetSentBytes at the last acknowledgement, and ackTime its time.
	ackBytes uint64
	ackTime  time.Time
}

// getMultifdChannelCount allows many, because a channel names under 1 GiB/s, and its threads mostly wait for each other.
func getMultifdChannelCount(memoryBytes uint64) int {
	return max(1, min(maxMultifdChannelCount, int(memoryBytes/memoryPerMultifdChannel), runtime.NumCPU()/2))
}

// CountMultifdDescriptors returns the most descriptors that multifd adds to the agent's for an outgoing migration of spec.
func CountMultifdDescriptors(spec *apiv1.VmSpec) int {
	// A channel has three descriptors of its socket, two pipes and /dev/null.
	const baseCount, countPerChannel = 6, 8
	if spec.GetQemu() == nil || !usesHugePages(spec.MemoryBytes) {
		return 0
	}
	return baseCount + countPerChannel*getMultifdChannelCount(spec.MemoryBytes)
}

// canCopyPages needs a QEMU whose pre-copy may fail when the agent dies.
func (i *instance) canCopyPages() bool {
	return i.version.isAtLeast(9, 2) && usesHugePages(i.memoryBytes)
}

// preparePageCopy precedes the first round.
func (o *outgoing) preparePageCopy(stream vmm.Stream) error {
	i := o.instance
	mapping, err := mapGuestMemory(i.directory, i.memoryBytes)
	if err != nil {
		return err
	}
	c := &pageCopy{
		stream: precopyStream{stream, o.paused}, reader: newMultifdReader(i.memoryBytes), mapping: mapping,
		channelCount: getMultifdChannelCount(i.memoryBytes), batch: guestmem.NewDirtyLog(i.memoryBytes),
		sender: pages.NewSender(stream, mapping.bytes, pages.SenderConfig{Prefix: []byte{chunkFormatVersion, chunkPages}, AllocatesZeroPages: true}),
	}
	o.relayMutex.Lock()
	defer o.relayMutex.Unlock()
	c.observePage = o.repairer.observeMemory()
	c.sender.SetOnPage(c.observePage)
	o.repairer.setLastPagesHook(o.sendLastPages)
	o.pageCopy.Store(c)
	if o.decided.Err() != nil {
		mapping.unmapAfter(0)
		return errOutgoingEnded
	}
	// The destination then leaves the allocation to the sender.
	return o.sendChunk(chunkPages)
}

// disableMultifd undoes the settings of an earlier attempt.
func (i *instance) disableMultifd(ctx context.Context) error {
	if err := i.setMultifd(ctx, false); err != nil {
		return err
	}
	return i.qmp.execute(ctx, "migrate-set-parameters", object{"zero-page-detection": "multifd", "avail-switchover-bandwidth": 0}, nil)
}

func (i *instance) setMultifd(ctx context.Context, isEnabled bool) error {
	return i.qmp.execute(ctx, "migrate-set-capabilities", object{"capabilities": []object{{"capability": "multifd", "state": isEnabled}}}, nil)
}

// startMultifd starts QEMU's migration, and replaces o.stream with its main connection.
func (o *outgoing) startMultifd(ctx context.Context, c *pageCopy) error {
	i := o.instance
	path := filepath.Join(i.directory, multifdSocketName)
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := process.Listen(i.directory, multifdSocketName, unix.SOCK_STREAM)
	if err != nil {
		return err
	}
	defer file.Close()
	listener, err := net.FileListener(file)
	if err != nil {
		return err
	}
	defer listener.Close()
	acceptCtx, cancel := context.WithTimeout(ctx, acceptTimeout)
	defer cancel()
	defer context.AfterFunc(acceptCtx, func() { _ = listener.Close() })()
	defer context.AfterFunc(o.decided, cancel)()

	// A packet of zero pages is so small that a socket would hold hundreds of megabytes of them.
	parameters := object{"multifd-channels": c.channelCount, "zero-page-detection": "none", "avail-switchover-bandwidth": 1000 * thresholdBytesPerMillisecond}
	if err := i.qmp.execute(ctx, "migrate-set-parameters", parameters, nil); err != nil {
		return err
	}
	if err := i.setMultifd(ctx, true); err != nil {
		return err
	}
	if err := i.startDirtyLog(ctx, func() error {
		return i.qmp.execute(context.WithoutCancel(ctx), "migrate", object{"uri": "unix:" + path}, nil)
	}); err != nil {
		return err
	}
	o.endMutex.Lock()
	defer o.endMutex.Unlock()
	o.relayMutex.Lock()
	defer o.relayMutex.Unlock()
	// QEMU opens the channels once the main connection is established.
	var sockets []syscall.Conn
	for index := range 1 + c.channelCount {
		connection, err := listener.Accept()
		if err != nil {
			return addOutput(fmt.Errorf("accept connection %d of QEMU's migration: %w", index, err), i.output)
		}
		defer connection.Close()
		socket, _ := connection.(*net.UnixConn)
		if sockets = append(sockets, socket); index == 0 {
			err = o.useSocket(c, socket)
		} else {
			err = c.reader.addChannel(socket)
		}
		if err != nil {
			return err
		}
	}
	// The VM must be able to leave a broken host. Without a holder, an agent's death in the pause resumes the only copy.
	holder, _ := startStreamHolder(acceptCtx, sockets)
	if c.holder.Store(holder); o.decided.Err() != nil { // Instance.Close may have missed them.
		c.close(0)
		return errOutgoingEnded
	}
	return nil
}

// useSocket makes a duplicate of socket the stream.
func (o *outgoing) useSocket(c *pageCopy, socket *net.UnixConn) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	// QEMU's sockets have the same default.
	var socketBytes int
	controlErr := raw.Control(func(descriptor uintptr) {
		socketBytes, err = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_SNDBUF)
	})
	if err = cmp.Or(controlErr, err, o.decided.Err()); err != nil {
		return err
	}
	// Each channel's thread holds a packet. QEMU waits with one more, and has begun the next.
	c.bufferedBytes = uint64(c.channelCount*(socketBytes+packetDataBytes) + 2*packetDataBytes)
	stream, err := socket.File()
	if err != nil {
		return err
	}
	return o.stream.Swap(stream).Close()
}

// copyRound sends the pages that QEMU names, until a sync after startPass or the pause. QEMU can stop
// the guest once it has named nearly all, so the last ones are permitted only after they are loaded.
func (o *outgoing) copyRound(ctx context.Context, c *pageCopy, startPass uint64) error {
	for {
		sentCount, err := o.sendAnnouncedPages(ctx, c)
		if err != nil {
			return err
		}
		freeCount, err := o.countFreePages(ctx, c)
		// The reply follows the event of any sync that it includes. A round that went on
		// into the next pass would end with few pages left, and so seem to have converged.
		status, pass, changed := o.instance.migration.getState()
		switch {
		case err != nil, isFinalStatus(status), pass > startPass, o.isPaused():
			return err
		case freeCount > 0:
			err = c.stream.SendBulk(func() error { return o.copyBulk(ctx, c, sentCount, freeCount) })
		default:
			if err = o.permitLastPages(c, sentCount); err == nil {
				err = o.waitForPages(ctx, changed, c, sentCount)
			}
		}
		if err != nil {
			return err
		}
	}
}

// copyBulk copies as many pages as QEMU can name without a sync of its dirty bitmap.
func (o *outgoing) copyBulk(ctx context.Context, c *pageCopy, sentCount, freeCount uint64) (err error) {
	if _, pass, _ := o.instance.migration.getState(); pass <= 1 {
		// TCG misses writes only to pages that QEMU names after its second sync.
		o.setPageObserver(c, nil)
		defer o.setPageObserver(c, c.observePage)
	}
	for freeCount > 0 && err == nil {
		c.reader.permitPages(sentCount + freeCount)
		status, _, changed := o.instance.migration.getState()
		if isFinalStatus(status) || o.isPaused() {
			return nil
		}
		if err = o.waitForPages(ctx, changed, c, sentCount); err == nil {
			sentCount, err = o.sendAnnouncedPages(ctx, c)
		}
		if err == nil && time.Since(c.ackTime) > precopy.KeepaliveInterval {
			err = c.waitForAck()
		}
		if err == nil {
			freeCount, err = o.countFreePages(ctx, c)
		}
	}
	// QEMU can name most of the first round during one slow send. The permit is unchanged, so those pages also precede the sync.
	if _, pass, _ := o.instance.migration.getState(); err == nil && pass <= 1 {
		_, err = o.sendAnnouncedPages(ctx, c)
	}
	return err
}

// GetZeroBytes implements precopy.SelfPause. Without multifd, zero pages count as the few bytes of their records.
func (o *outgoing) GetZeroBytes() uint64 {
	if c := o.pageCopy.Load(); c != nil {
		return c.sender.GetZeroBytes()
	}
	return 0
}

func (o *outgoing) setPageObserver(c *pageCopy, onPage func(index uint64, sent []byte)) {
	o.relayMutex.Lock()
	defer o.relayMutex.Unlock()
	c.sender.SetOnPage(onPage)
}

func (c *pageCopy) waitForAck() error {
	c.ackBytes, c.ackTime = c.stream.GetSentBytes(), time.Now()
	_, err := c.stream.WaitForChunkAck()
	return err
}

// countFreePages returns how many more pages may be permitted without letting QEMU stop the guest.
func (o *outgoing) countFreePages(ctx context.Context, c *pageCopy) (uint64, error) {
	if o.isPaused() {
		return 0, nil
	}
	info, err := o.instance.queryMigration(ctx)
	heldBytes := c.bufferedBytes + uint64(o.downtimeLimit.Milliseconds())*thresholdBytesPerMillisecond
	if err != nil || o.isPaused() || info.RAM.RemainingBytes <= heldBytes {
		return 0, err
	}
	return (info.RAM.RemainingBytes - heldBytes) / pageBytes, nil
}

// permitLastPages lets QEMU continue past the first sentCount pages, once the destination has loaded them.
func (o *outgoing) permitLastPages(c *pageCopy, sentCount uint64) error {
	if o.isPaused() {
		return nil
	}
	if c.stream.GetSentBytes() != c.ackBytes || time.Since(c.ackTime) > precopy.KeepaliveInterval {
		if err := c.waitForAck(); err != nil {
			return err
		}
	}
	if err := o.recordUnblockTime(); err != nil {
		return err
	}
	c.reader.permitPages(sentCount)
	return nil
}

// waitForPages returns once QEMU has named more than count pages, changed has ended, or a keepalive is due.
func (o *outgoing) waitForPages(ctx, changed context.Context, c *pageCopy, count uint64) error {
	if announcedCount, err := c.reader.getAnnouncedCount(); err != nil || announcedCount > count {
		return err
	}
	select {
	case <-c.reader.announced:
	case <-changed.Done():
	case <-time.After(precopy.KeepaliveInterval):
	case <-o.instance.qmp.ended:
		return o.instance.qmp.endErr
	case <-ctx.Done():
	}
	return ctx.Err()
}

// sendAnnouncedPages relays what the main connection has, and sends at least the first sentCount pages.
func (o *outgoing) sendAnnouncedPages(ctx context.Context, c *pageCopy) (sentCount uint64, err error) {
	if o.isPaused() {
		return 0, nil
	}
	o.relayMutex.Lock()
	defer o.relayMutex.Unlock()
	if sentCount, err = c.reader.getAnnouncedCount(); err != nil {
		return 0, err
	}
	if err := o.relayAvailable(ctx); err != nil {
		return 0, err
	}
	if err := c.sendDirtyPages(ctx, c.sender.Send); err != nil || o.repairer.isDone() {
		return sentCount, err
	}
	return sentCount, o.sendDevicePages(c)
}

// sendDirtyPages leaves the pages that QEMU names meanwhile to the next call. The sender fits its channels
// and windows to the pages at its start, and would follow QEMU through a whole round with those of a few MiB.
func (c *pageCopy) sendDirtyPages(ctx context.Context, send func(context.Context, *guestmem.DirtyLog) error) error {
	c.reader.dirtyLog.MoveTo(c.batch)
	return c.mapping.useBytes(func() error { return send(ctx, c.batch) })
}

// sendLastPages precedes the end of QEMU's last RAM section. QEMU has written all its packets by then.
func (o *outgoing) sendLastPages(ctx context.Context) error {
	c := o.pageCopy.Load()
	if err := c.reader.waitUntilDrained(); err != nil {
		return err
	}
	if err := o.sendDevicePages(c); err != nil {
		return err
	}
	return c.sendDirtyPages(ctx, c.sender.SendLast)
}

// sendDevicePages inserts them into the stream, since only QEMU maps those blocks. It needs relayMutex.
func (o *outgoing) sendDevicePages(c *pageCopy) error {
	for batch := range slices.Chunk(c.reader.takeDevicePages(), streamBufferBytes/pageBytes) {
		var records []byte
		for _, page := range batch {
			if err := o.repairer.recordPage(page.blockName, page.offset, page.data); err != nil {
				return err
			}
			if bytes.Equal(page.data, zeroPage[:]) {
				records = appendZeroRecord(records, page.blockName, page.offset)
			} else {
				records = appendPageRecord(records, page.blockName, page.offset, page.data)
			}
		}
		if err := o.sendChunk(chunkStream, records); err != nil {
			return err
		}
	}
	return nil
}

// unblockMultifd lets QEMU finish its writes once they can no longer make it stop the guest.
// Its threads notice a cancellation only after their current write.
func (o *outgoing) unblockMultifd(ctx context.Context, c *pageCopy) {
	defer c.reader.permitAllPages()
	_, _ = o.instance.waitForMigration(ctx, func(status string, _ uint64) bool { return status == statusCancelling || o.isPaused() })
}

// close may be called repeatedly, and on nil.
func (c *pageCopy) close(unmapDelay time.Duration) {
	if c != nil {
		c.reader.closeChannels()
		_ = c.holder.Load().Close() // It may be nil or closed.
		c.mapping.unmapAfter(unmapDelay)
	}
}
