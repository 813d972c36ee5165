package vhostuser

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"

	"drainless/internal/virtio/guestmem"
	"drainless/internal/virtio/virtioblk"
	"drainless/internal/virtio/virtqueue"
)

// ErrRefused reports that the back end answered a request with an error. After
// a refused start the connection remains usable and the device is stopped.
var ErrRefused = errors.New("the vhost-user back end refused the request")

// ErrDisconnected reports that the connection has ended.
var ErrDisconnected = errors.New("the vhost-user connection is closed")

// QueueSetup describes one queue. KickFD and CallFD are non-blocking eventfds,
// which queues may share. The back end never reads KickFD.
type QueueSetup struct {
	// Layout has guest addresses.
	Layout virtqueue.Layout
	KickFD int
	CallFD int
}

// SharedFile is a range of a file that the back end maps.
type SharedFile struct {
	File      *os.File
	Offset    uint64
	SizeBytes uint64
}

// Setup is the state of a device that outlives a connection. The caller owns
// all of its descriptors and passes the same Setup to each new connection.
type Setup struct {
	// Features are the virtio features that the driver accepted.
	Features uint64
	// Regions[i] is mapped from RegionFDs[i].
	Regions   []guestmem.Region
	RegionFDs []int
	Queues    []QueueSetup
	// Inflight is set by Configure if it is nil. Asking a back end for a second
	// region is a device reset, which abandons the pending requests.
	Inflight *SharedFile
	// DirtyLog is the bitmap while dirty logging is on. SetDirtyLog maintains it.
	DirtyLog *SharedFile
}

// Frontend is one connection to a vhost-user-blk back end. Close and
// Disconnected are safe for concurrent use; the other methods are not. Every
// error other than ErrRefused closes the connection, a cancelled context too.
type Frontend struct {
	socket       *net.UnixConn
	writer       messageWriter
	replies      chan []message
	received     []message
	closing      context.Context
	cancel       context.CancelFunc
	disconnected chan struct{}
	// readErr is valid once disconnected is closed.
	readErr error
	setup   *Setup
	// hasKickFDs is false after a stop, which ends the use of the kick descriptors.
	hasKickFDs bool
}

// Dial connects to the back end that listens on socketPath.
func Dial(ctx context.Context, socketPath string) (*Frontend, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "unix", socketPath)
	if err != nil {
		return nil, err
	}
	f := &Frontend{socket: socket.(*net.UnixConn), replies: make(chan []message), disconnected: make(chan struct{})}
	f.writer.socket = f.socket
	f.closing, f.cancel = context.WithCancel(context.Background())
	go f.readReplies()
	return f, nil
}

// Disconnected is closed when either side has ended the connection.
func (f *Frontend) Disconnected() <-chan struct{} { return f.disconnected }

// Close ends the connection, which makes the back end suspend the device.
func (f *Frontend) Close() error {
	f.cancel()
	err := f.socket.Close()
	<-f.disconnected
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

// Configure negotiates and sends everything but the ring bases, so that a start
// needs only one short batch. It does not start the device.
func (f *Frontend) Configure(ctx context.Context, setup *Setup) (virtioblk.ConfigSpace, error) {
	if len(setup.Queues) == 0 {
		return virtioblk.ConfigSpace{}, errors.New("the setup has no queue")
	}
	f.setup = setup
	info, err := f.negotiate(ctx)
	if err == nil {
		err = f.sendSetup(ctx)
	}
	if err != nil {
		return virtioblk.ConfigSpace{}, errors.Join(err, f.Close())
	}
	return info, nil
}

func (f *Frontend) negotiate(ctx context.Context) (virtioblk.ConfigSpace, error) {
	features, err := f.callForWord(ctx, message{code: getFeatures})
	if err != nil {
		return virtioblk.ConfigSpace{}, err
	}
	if missing := (f.setup.Features | featureProtocolFeatures | featureLogAll) &^ features; missing != 0 {
		return virtioblk.ConfigSpace{}, fmt.Errorf("the back end lacks the features %#x", missing)
	}
	protocolFeatures, err := f.callForWord(ctx, message{code: getProtocolFeatures})
	if err != nil {
		return virtioblk.ConfigSpace{}, err
	}
	if missing := requiredProtocolFeatures &^ protocolFeatures; missing != 0 {
		return virtioblk.ConfigSpace{}, fmt.Errorf("the back end lacks the protocol features %#x", missing)
	}
	f.addRequest(setProtocolFeatures, encodeWords(requiredProtocolFeatures))
	f.addRequest(setOwner, nil)
	payload := make([]byte, configHeaderBytes+virtioblk.ConfigSpaceBytes)
	byteOrder.PutUint32(payload[4:], virtioblk.ConfigSpaceBytes)
	reply, err := f.call(ctx, message{code: getConfig, payload: payload}, len(payload))
	if err != nil {
		return virtioblk.ConfigSpace{}, err
	}
	config, err := virtioblk.DecodeConfigSpace(reply.payload[configHeaderBytes:])
	if err == nil && len(f.setup.Queues) > int(config.QueueCount) {
		err = fmt.Errorf("the setup has %d queues, but the device has %d", len(f.setup.Queues), config.QueueCount)
	}
	return config, err
}

func (f *Frontend) sendSetup(ctx context.Context) error {
	setup := f.setup
	queueCount, queueSize := uint16(len(setup.Queues)), setup.Queues[0].Layout.Size
	f.addFeatures()
	if setup.Inflight == nil {
		reply, err := f.call(ctx, message{code: getInflightFD, payload: encodeInflight(0, 0, queueCount, queueSize)}, 24)
		if err != nil {
			return err
		}
		setup.Inflight = &SharedFile{File: os.NewFile(uintptr(reply.fds[0]), "inflight"), SizeBytes: reply.getUint64(0), Offset: reply.getUint64(8)}
	}
	f.addRequest(setInflightFD, encodeInflight(setup.Inflight.SizeBytes, setup.Inflight.Offset, queueCount, queueSize), int(setup.Inflight.File.Fd()))
	f.addRequest(setMemoryTable, encodeMemoryTable(setup.Regions), setup.RegionFDs...)
	for index, queue := range setup.Queues {
		f.addRequest(setVringSize, encodeVringState(index, uint32(queue.Layout.Size)))
		f.addRequest(setVringCall, encodeWords(uint64(index)), queue.CallFD)
	}
	f.addKickFDs()
	return f.SetDirtyLog(ctx, setup.DirtyLog)
}

// SetDirtyLog starts dirty logging to dirtyLog, or ends it if dirtyLog is nil.
// Every later write of the back end is logged once it has returned. It updates
// the Setup even if it fails, so that the next connection has the new state.
func (f *Frontend) SetDirtyLog(ctx context.Context, dirtyLog *SharedFile) error {
	f.setup.DirtyLog = dirtyLog
	var vringFlags uint32
	if dirtyLog != nil {
		vringFlags = vringFlagLog
		request := message{code: setLogBase, payload: encodeWords(dirtyLog.SizeBytes, dirtyLog.Offset), fds: []int{int(dirtyLog.File.Fd())}}
		if _, err := f.call(ctx, request, 0); err != nil {
			return err
		}
	}
	f.addFeatures()
	for index, queue := range f.setup.Queues {
		layout := queue.Layout
		f.addRequest(setVringAddress, encodeWords(packUint32s(uint32(index), vringFlags),
			f.getUserAddress(layout.DescriptorAddress), f.getUserAddress(layout.UsedAddress), f.getUserAddress(layout.AvailableAddress), layout.UsedAddress))
	}
	// The back end handles requests in order, so this reply confirms them all.
	_, err := f.callForWord(ctx, message{code: getFeatures})
	return err
}

// SendStart writes the batch that starts all queues, and does not wait. Each
// base is what the last stop returned, or the queue's used.idx if no stop was
// answered since the last start. Call ReceiveStart next.
func (f *Frontend) SendStart(bases []uint16) error {
	if len(bases) != len(f.setup.Queues) {
		return f.abort(fmt.Errorf("%d bases for %d queues", len(bases), len(f.setup.Queues)))
	}
	if !f.hasKickFDs {
		f.addKickFDs()
	}
	for index, base := range bases {
		f.addRequest(setVringBase, encodeVringState(index, uint32(base)))
	}
	for index := range bases {
		request := message{code: setVringEnable, payload: encodeVringState(index, 1)}
		if index == len(bases)-1 {
			request.flags = flagNeedReply
		}
		f.writer.addMessage(request)
	}
	return f.flush()
}

// ReceiveStart waits for the answer to SendStart. The back end answers before
// it replays, and then scans every ring and interrupts every queue.
func (f *Frontend) ReceiveStart(ctx context.Context) error {
	reply, err := f.receiveReply(ctx, setVringEnable, 8)
	if err == nil && reply.getUint64(0) != 0 {
		return fmt.Errorf("start of the queues: %w", ErrRefused)
	}
	return err
}

// Start is SendStart and ReceiveStart.
func (f *Frontend) Start(ctx context.Context, bases []uint16) error {
	if err := f.SendStart(bases); err != nil {
		return err
	}
	return f.ReceiveStart(ctx)
}

// SendStop writes the batch that stops all queues, and does not wait. Call
// ReceiveStop next.
func (f *Frontend) SendStop() error {
	f.hasKickFDs = false
	for index := range f.setup.Queues {
		f.addRequest(getVringBase, encodeVringState(index, 0))
	}
	return f.flush()
}

// ReceiveStop waits for the answer to SendStop and returns the base of each
// queue. Afterwards the back end does not access guest memory.
func (f *Frontend) ReceiveStop(ctx context.Context) ([]uint16, error) {
	bases := make([]uint16, len(f.setup.Queues))
	for index := range bases {
		reply, err := f.receiveReply(ctx, getVringBase, 8)
		if err != nil {
			return nil, err
		}
		bases[index] = uint16(reply.getUint32(4))
	}
	return bases, nil
}

// Stop is SendStop and ReceiveStop.
func (f *Frontend) Stop(ctx context.Context) ([]uint16, error) {
	if err := f.SendStop(); err != nil {
		return nil, err
	}
	return f.ReceiveStop(ctx)
}

func (f *Frontend) addRequest(code requestCode, payload []byte, fds ...int) {
	f.writer.addMessage(message{code: code, payload: payload, fds: fds})
}

func (f *Frontend) addFeatures() {
	features := f.setup.Features | featureProtocolFeatures
	if f.setup.DirtyLog != nil {
		features |= featureLogAll
	}
	f.addRequest(setFeatures, encodeWords(features))
}

func (f *Frontend) addKickFDs() {
	for index, queue := range f.setup.Queues {
		f.addRequest(setVringKick, encodeWords(uint64(index)), queue.KickFD)
	}
	f.hasKickFDs = true
}

// getUserAddress translates guestAddress. An address outside the regions
// becomes one that the back end rejects.
func (f *Frontend) getUserAddress(guestAddress uint64) uint64 {
	for _, region := range f.setup.Regions {
		if offset := guestAddress - region.GuestAddress; offset < region.SizeBytes {
			return region.UserAddress + offset
		}
	}
	return ^uint64(0)
}

func (f *Frontend) flush() error {
	if err := f.writer.flush(); err != nil {
		return f.abort(err)
	}
	return nil
}

// abort closes the connection, whose requests and replies no longer match.
func (f *Frontend) abort(cause error) error {
	return errors.Join(fmt.Errorf("%w: %w", ErrDisconnected, cause), f.Close())
}

func (f *Frontend) call(ctx context.Context, request message, minReplyBytes int) (message, error) {
	f.writer.addMessage(request)
	if err := f.flush(); err != nil {
		return message{}, err
	}
	return f.receiveReply(ctx, request.code, minReplyBytes)
}

func (f *Frontend) callForWord(ctx context.Context, request message) (uint64, error) {
	reply, err := f.call(ctx, request, 8)
	if err != nil {
		return 0, err
	}
	return reply.getUint64(0), nil
}

func (f *Frontend) receiveReply(ctx context.Context, code requestCode, minReplyBytes int) (message, error) {
	if len(f.received) == 0 {
		select {
		case f.received = <-f.replies:
		case <-f.disconnected:
			return message{}, f.abort(fmt.Errorf("no reply to %v: %w", code, f.readErr))
		case <-ctx.Done():
			return message{}, f.abort(fmt.Errorf("no reply to %v: %w", code, ctx.Err()))
		}
	}
	reply := f.received[0]
	f.received = f.received[1:]
	if reply.code != code || reply.flags&flagReply == 0 || len(reply.payload) < minReplyBytes {
		closeFDs(reply.fds...)
		return message{}, f.abort(fmt.Errorf("received %v with %d bytes, expected a reply to %v with %d", reply.code, len(reply.payload), code, minReplyBytes))
	}
	return reply, nil
}

// readReplies passes on each batch of replies, and detects a disconnect while
// no call is in progress.
func (f *Frontend) readReplies() {
	defer close(f.disconnected)
	reader := newMessageReader(f.socket)
	defer reader.closeUnclaimedFDs()
	var batch []message
	defer func() {
		for _, reply := range batch {
			closeFDs(reply.fds...)
		}
	}()
	for {
		var reply message
		if reply, f.readErr = reader.readMessage(); f.readErr != nil {
			return
		}
		reply.payload = slices.Clone(reply.payload)
		if batch = append(batch, reply); reader.hasMessage() {
			continue
		}
		select {
		case f.replies <- batch:
			batch = nil
		case <-f.closing.Done():
			f.readErr = net.ErrClosed
			return
		}
	}
}
