package vhostuser

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"slices"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/testhook"
	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/guestmem"
	"drainless/internal/virtio/virtqueue"
)

const (
	backendFeatures = featureLogAll | featureProtocolFeatures
	// No stop drains. The last two bits say so to a front end that can ask.
	offeredProtocolFeatures = requiredProtocolFeatures | protocolBackendRequests | protocolVringBaseInflight | protocolSkipDrain
	inflightRegionBytes     = guestmem.PageBytes
)

// errStartRefused marks the one error that keeps the connection open. After a
// reconnect QEMU offers used.idx as the base, which would hide a missing log.
var errStartRefused = errors.New("the device did not start")

// connection is the back end's state for one front end. One goroutine uses it.
// Whatever the front end does not repeat belongs in ConnectionState too.
type connection struct {
	*Backend
	reader           *messageReader
	writer           messageWriter
	features         uint64
	protocolFeatures uint64
	memory           *guestmem.Memory
	dirtyLog         *guestmem.DirtyLog
	rings            []ring
	kicks            *kickPoller
	calls            callTable
	isRunning        bool
	// hasNegotiated stays false if the front end has not noticed that it reconnected.
	// QEMU before 9.1 notices no disconnect after one that found the device stopped.
	hasNegotiated bool
	hasOwner      bool
	// hasExactBases is true from the first SET_INFLIGHT_FD on this host until the device starts.
	// That front end has lost no back end, so its bases are those of the source, or 0 after a reset.
	hasExactBases bool
	// inflightRegion is what GET_INFLIGHT_FD returns, or noFD.
	inflightRegion int
	// regionProbe is that of watchRegion, or nil.
	regionProbe *os.File
}

// serveConnection handles requests until the first error, which it returns. It
// answers all requests that arrived together with one write.
func serveConnection(backend *Backend, socket *net.UnixConn) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { err = cmp.Or(guestmem.ConvertFault(recover()), err) }()
	queueCount := backend.device.GetQueueCount()
	kicks, err := newKickPoller(queueCount, backend.device.KickAll)
	if err != nil {
		return err
	}
	c := &connection{Backend: backend, writer: messageWriter{socket: socket}, rings: make([]ring, queueCount), kicks: kicks, inflightRegion: noFD}
	c.calls.fds = slices.Repeat([]int{noFD}, queueCount)
	defer c.releaseResources()
	reader := newMessageReader(socket)
	defer reader.closeUnclaimedFDs()
	if c.reader = reader; c.inherited != nil {
		err := c.restoreState(c.inherited)
		if c.finishInheritance(err); err != nil {
			return err
		}
	}
	for {
		request, err := reader.readMessage()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			if err = errors.Join(c.writer.flush(), c.waitForResume()); err == nil {
				continue
			}
		}
		if err != nil {
			return err
		}
		if err = c.answerRequest(&request); err != nil || !reader.hasMessage() {
			if err = errors.Join(err, c.writer.flush()); err != nil {
				return err
			}
		}
	}
}

func (c *connection) releaseResources() {
	c.device.SetHandshake(false)
	c.suspendDevice()
	c.device.SetRingInROM(false)
	c.kicks.close()
	c.requests.setFD(noFD)
	closeFDs(c.calls.fds...)
	closeFDs(c.inflightRegion)
	c.setRegionProbe(nil)
	c.unmapUnused(c.memory, c.dirtyLog)
}

func (c *connection) unmapUnused(memory *guestmem.Memory, dirtyLog *guestmem.DirtyLog) {
	var err error
	if memory != nil {
		err = memory.Close()
	}
	if dirtyLog != nil {
		err = errors.Join(err, dirtyLog.Close())
	}
	if err != nil {
		c.logger.Error("cannot unmap guest memory", "error", err)
	}
}

func (c *connection) answerRequest(request *message) error {
	if request.flags&flagReply != 0 {
		closeFDs(request.fds...)
		return fmt.Errorf("%v has the reply flag", request.code)
	}
	testhook.ReachCrashPoint("vhostuser." + requestTypes[request.code].name)
	reply := message{code: request.code, flags: flagReply}
	err := c.handleRequest(request, &reply)
	closeFDs(request.fds...)
	if errors.Is(err, errStartRefused) {
		c.logProblem(slog.LevelWarn, "refused to start the disk", err)
	}
	// After an error reply QEMU cannot migrate: it no longer asks for valid bases, and
	// version 11.1 fails the stop. Version 10.0 and later also reconnect and retry, and
	// leak a descriptor each time.
	if errors.Is(err, blk.ErrMalformedRing) || errors.Is(err, blk.ErrStartPostponed) {
		err = nil
	}
	switch hasReply := requestTypes[request.code].hasReply; {
	case hasReply && (err == nil || errors.Is(err, errStartRefused)):
		c.writer.addMessage(reply)
	case !hasReply && request.flags&flagNeedReply != 0 && (c.protocolFeatures&protocolReplyAck != 0 || !c.hasNegotiated):
		if reply.payload = encodeWords(0); err != nil {
			reply.payload = encodeWords(1)
		}
		c.writer.addMessage(reply)
	}
	if err != nil && !errors.Is(err, errStartRefused) {
		return fmt.Errorf("%v: %w", request.code, err)
	}
	return nil
}

// handleRequest fills in reply, if the request has one. A handler that keeps a
// descriptor removes it from request.fds.
func (c *connection) handleRequest(request, reply *message) error {
	switch request.code {
	case getFeatures:
		reply.payload = encodeWords(c.device.GetFeatures() | backendFeatures)
	case getProtocolFeatures:
		reply.payload = encodeWords(c.getProtocolFeatures())
	case getQueueCount:
		reply.payload = encodeWords(uint64(len(c.rings)))
	case setFeatures:
		return c.setFeatures(request.getUint64(0))
	case setProtocolFeatures:
		c.protocolFeatures, c.hasNegotiated = request.getUint64(0)&c.getProtocolFeatures(), true
		c.device.SetHandshake(true)
	case setMemoryTable:
		return c.setMemoryTable(request)
	case getMaxMemorySlots:
		reply.payload = encodeWords(uint64(c.getSlotCount()))
	case addMemoryRegion, removeMemoryRegion:
		return c.changeMemorySlot(request)
	case setLogBase:
		reply.payload = encodeWords(0)
		return c.setLogBase(request)
	case getConfig:
		return c.getConfig(request, reply)
	case getInflightFD:
		return c.getInflightFD(request, reply)
	case setInflightFD:
		if err := c.device.WaitForStart(c.closing); err != nil {
			return err
		}
		// The device always uses its own log. A region that QEMU copied from the
		// source is ignored, because the handoff imports the same requests.
		c.hasExactBases = c.hasExactBases || !c.device.IsLogShared()
		if c.device.SetLogShared(); c.device.HasFrontEndGuard() {
			return c.watchRegion(request.fds[0])
		}
	case setBackendRequestFD:
		c.requests.setFD(takeFD(request))
	case setOwner:
		c.hasOwner = true
	case setLogFD, setConfig:
		// No field of the configuration space is writable.
	default:
		return c.handleRingRequest(request, reply)
	}
	return nil
}

// getProtocolFeatures offers memory slots only after SET_OWNER, which libblkio sends
// first and QEMU's device afterwards, or to a device that needs them. With slots, a QEMU that
// has missed a reconnect, as those before 9.1 can, would never send its memory again.
func (c *connection) getProtocolFeatures() uint64 {
	if c.hasOwner || c.device.NeedsMemorySlots() {
		return offeredProtocolFeatures | protocolMemorySlots
	}
	return offeredProtocolFeatures
}

func (c *connection) getSlotCount() int {
	if c.device.NeedsMemorySlots() {
		return maxDomainSlotCount
	}
	return maxMemorySlotCount
}

// setFeatures ignores unknown bits: QEMU passes on the transport's features too.
func (c *connection) setFeatures(features uint64) error {
	if features&virtqueue.FeaturePackedRing != 0 {
		return fmt.Errorf("features %#x include packed rings, which were not offered", features)
	}
	if c.isRunning && (features^c.features)&virtqueue.FeatureEventIndex != 0 {
		return fmt.Errorf("features %#x change event index on a running device", features)
	}
	c.features = features
	return c.updateDevice()
}

func (c *connection) setMemoryTable(request *message) error {
	regions, err := decodeMemoryTable(request)
	if err != nil {
		return err
	}
	memory, err := cmp.Or(c.memory, &guestmem.Memory{}).Remap(regions, request.fds)
	if err != nil {
		return err
	}
	defer c.unmapUnused(c.memory, nil)
	c.memory = memory
	return c.updateDevice()
}

func (c *connection) changeMemorySlot(request *message) (err error) {
	previous, region := cmp.Or(c.memory, &guestmem.Memory{}), decodeRegion(request, 8)
	var memory *guestmem.Memory
	switch {
	case request.code == removeMemoryRegion:
		memory, err = previous.RemoveRegion(region)
	case previous.CountRegions() >= c.getSlotCount():
		err = fmt.Errorf("all %d memory slots are in use", c.getSlotCount())
	default:
		memory, err = previous.AddRegion(region, request.fds[0])
	}
	if err != nil {
		return err
	}
	defer c.unmapUnused(previous, nil)
	c.memory = memory
	// QEMU splits or merges regions by removing them first, as when the firmware protects its memory.
	if slices.ContainsFunc(c.rings, func(r ring) bool {
		_, err := c.openRing(&r)
		return r.isArmed && err != nil
	}) {
		c.suspendDevice()
		return nil
	}
	return c.updateDevice()
}

func (c *connection) setLogBase(request *message) error {
	dirtyLog, err := guestmem.MapDirtyLog(request.fds[0], request.getUint64(8), request.getUint64(0))
	if err != nil {
		return err
	}
	defer c.unmapUnused(nil, c.dirtyLog)
	c.dirtyLog = dirtyLog
	return c.updateDevice()
}

func (c *connection) getConfig(request, reply *message) error {
	offset, length := uint64(request.getUint32(0)), uint64(request.getUint32(4))
	if offset+length > maxConfigBytes {
		return fmt.Errorf("offset %d and size %d exceed %d bytes", offset, length, maxConfigBytes)
	}
	var configSpace [maxConfigBytes]byte
	copy(configSpace[:], c.device.GetConfigSpace().Encode())
	reply.payload = slices.Concat(request.payload[:configHeaderBytes], configSpace[offset:offset+length])
	return nil
}

// getInflightFD returns a region that the back end never reads, so that a front end
// cannot damage the device's log. A front end discards the region only
// at a device reset, so a request from one that held it means a reset. "Held"
// is recorded at SET_INFLIGHT_FD, not here: if this reply is lost in a crash,
// the repeated request must not erase an imported log.
func (c *connection) getInflightFD(request, reply *message) error {
	geometry := request.getUint32(16)
	queueCount, queueSize := uint16(geometry), uint16(geometry>>16)
	maxQueueCount, maxQueueSize := c.device.GetQueueCount(), c.device.GetMaxRingSize()
	if int(queueCount) > maxQueueCount || int(queueSize) > maxQueueSize {
		return fmt.Errorf("%d queues of size %d exceed the disk's %d of size %d", queueCount, queueSize, maxQueueCount, maxQueueSize)
	}
	if err := c.device.WaitForStart(c.closing); err != nil {
		return err
	}
	if c.device.IsLogShared() {
		c.suspendDevice()
		c.disableRings()
		c.device.Reset()
	}
	if c.inflightRegion == noFD {
		fd, err := unix.MemfdCreate("inflight", unix.MFD_CLOEXEC)
		if err == nil {
			c.inflightRegion, err = fd, unix.Ftruncate(fd, inflightRegionBytes)
		}
		if err != nil {
			return fmt.Errorf("create the in-flight region: %w", err)
		}
	}
	reply.payload, reply.fds = encodeInflight(inflightRegionBytes, 0, queueCount, queueSize), []int{c.inflightRegion}
	return nil
}
