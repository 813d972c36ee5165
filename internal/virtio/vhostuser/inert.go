package vhostuser

import (
	"fmt"
	"net"

	"drainless/internal/virtio/virtqueue"
)

// Without an in-flight region, a front end that resets the device asks the next back end for one, which thus learns of the reset.
const inertProtocolFeatures = protocolMultiqueue | protocolLogSharedMemory | protocolReplyAck | protocolConfig | protocolMemorySlots

// ServeInert answers a front end that has reconnected to a device, until the first error. It maps no memory
// and starts no device, and the front end notices neither. It refuses the first connection of a device.
func ServeInert(socket *net.UnixConn) error {
	var bases [vringIndexMask + 1]uint32
	return answerWithoutDevice(socket, func(request, reply *message) error {
		switch request.code {
		case getFeatures:
			reply.payload = encodeWords(virtqueue.FeatureVersion1 | backendFeatures)
		case getProtocolFeatures:
			reply.payload = encodeWords(inertProtocolFeatures)
		case getMaxMemorySlots: // QEMU refuses a back end with fewer slots than it uses, or than the previous one had.
			reply.payload = encodeWords(maxDomainSlotCount)
		case getQueueCount:
			reply.payload = encodeWords(uint64(len(bases)))
		case setVringBase:
			bases[uint8(request.getUint32(0))] = request.getUint32(4)
		case getVringBase:
			index := uint8(request.getUint32(0))
			reply.payload = encodeVringState(int(index), bases[index])
		case getConfig, getInflightFD, getVringBaseSkipDrain:
			return fmt.Errorf("%v needs a device", request.code)
		default:
			reply.payload = encodeWords(0)
		}
		return nil
	})
}

// FailStops continues a connection whose back end has ended, until the first error. A stop of the device
// fails as it does after a disconnect, so that the front end takes the bases from the used rings, but
// the connection remains. A start ends it.
func FailStops(socket *net.UnixConn) error {
	return answerWithoutDevice(socket, func(request, reply *message) error {
		switch request.code {
		case getVringBase, getVringBaseSkipDrain: // An empty reply is an error.
		case getFeatures, setVringEnable, setVringCall:
			reply.payload = encodeWords(0)
		default:
			return fmt.Errorf("%v needs a device", request.code)
		}
		return nil
	})
}

func answerWithoutDevice(socket *net.UnixConn, handle func(request, reply *message) error) error {
	reader, writer := newMessageReader(socket), messageWriter{socket: socket}
	defer reader.closeUnclaimedFDs()
	for {
		request, err := reader.readMessage()
		if err != nil {
			return err
		}
		closeFDs(request.fds...)
		reply := message{code: request.code, flags: flagReply}
		if err := handle(&request, &reply); err != nil {
			return err
		}
		if requestTypes[request.code].hasReply || request.flags&flagNeedReply != 0 {
			writer.addMessage(reply)
		}
		if err := writer.flush(); err != nil {
			return err
		}
	}
}
