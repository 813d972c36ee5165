package vhostuser

import (
	"errors"
	"fmt"
	"net"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/rawsocket"
)

const (
	readBufferBytes = 1024
	// maxFDsPerRead bounds the descriptors of one recvmsg call.
	maxFDsPerRead = maxRegionCount
)

// receivedFD is a descriptor with the range of stream offsets that the same
// recvmsg call returned. Its message starts inside that range.
type receivedFD struct {
	fd                     int
	startOffset, endOffset uint64
}

// messageReader parses pipelined messages from as few recvmsg calls as possible.
// One call can return several messages, of which any may own the descriptors,
// so each message claims the number that its type requires.
type messageReader struct {
	socket *net.UnixConn
	buffer [readBufferBytes]byte
	// unread is the part of buffer that starts at streamOffset.
	unread       []byte
	streamOffset uint64
	control      []byte
	receivedFDs  []receivedFD
}

func newMessageReader(socket *net.UnixConn) *messageReader {
	return &messageReader{socket: socket, control: make([]byte, unix.CmsgSpace(4*maxFDsPerRead))}
}

// hasMessage reports whether readMessage can return without a system call.
func (r *messageReader) hasMessage() bool {
	return len(r.unread) >= headerBytes && uint64(len(r.unread)-headerBytes) >= uint64(byteOrder.Uint32(r.unread[8:]))
}

// readMessage returns the next message. The caller owns its descriptors. Its
// payload is valid until the next call.
func (r *messageReader) readMessage() (message, error) {
	if err := r.fillBuffer(headerBytes); err != nil {
		return message{}, err
	}
	m := message{code: requestCode(byteOrder.Uint32(r.unread)), flags: byteOrder.Uint32(r.unread[4:])}
	payloadBytes := int(byteOrder.Uint32(r.unread[8:]))
	request, isKnown := requestTypes[m.code]
	switch {
	case m.flags&versionMask != protocolVersion:
		return message{}, fmt.Errorf("%v has protocol version %d, expected %d", m.code, m.flags&versionMask, protocolVersion)
	case !isKnown:
		return message{}, fmt.Errorf("%v is not supported", m.code)
	case payloadBytes > maxPayloadBytes || m.flags&flagReply == 0 && payloadBytes < request.payloadBytes:
		return message{}, fmt.Errorf("%v has a payload of %d bytes, expected %d to %d", m.code, payloadBytes, request.payloadBytes, maxPayloadBytes)
	}
	messageBytes := headerBytes + payloadBytes
	if err := r.fillBuffer(messageBytes); err != nil {
		return message{}, err
	}
	m.payload = r.unread[headerBytes:messageBytes:messageBytes]
	if err := r.claimFDs(&m, r.streamOffset+uint64(messageBytes)); err != nil {
		return message{}, err
	}
	r.unread = r.unread[messageBytes:]
	r.streamOffset += uint64(messageBytes)
	return m, nil
}

// claimFDs gives m, which ends at endOffset, its descriptors.
func (r *messageReader) claimFDs(m *message, endOffset uint64) error {
	fdCount := m.countFDs()
	if fdCount > len(r.receivedFDs) || fdCount > 0 && r.receivedFDs[fdCount-1].startOffset > r.streamOffset {
		return fmt.Errorf("%v arrived with fewer than %d file descriptors", m.code, fdCount)
	}
	if fdCount < len(r.receivedFDs) && r.receivedFDs[fdCount].endOffset <= endOffset {
		return fmt.Errorf("%v arrived with more than %d file descriptors", m.code, fdCount)
	}
	for _, received := range r.receivedFDs[:fdCount] {
		m.fds = append(m.fds, received.fd)
	}
	r.receivedFDs = r.receivedFDs[fdCount:]
	return nil
}

func (r *messageReader) fillBuffer(minBytes int) error {
	for len(r.unread) < minBytes {
		unreadBytes := copy(r.buffer[:], r.unread)
		r.unread = r.buffer[:unreadBytes]
		received, err := rawsocket.Receive(r.socket, r.buffer[unreadBytes:], r.control)
		if err != nil {
			return err
		}
		r.unread = r.buffer[:unreadBytes+received.DataBytes]
		startOffset := r.streamOffset + uint64(unreadBytes)
		if err := r.appendFDs(r.control[:received.AncillaryBytes], startOffset, startOffset+uint64(received.DataBytes)); err != nil {
			return err
		}
		if received.Flags&unix.MSG_CTRUNC != 0 || len(r.receivedFDs) > 2*maxFDsPerRead {
			return fmt.Errorf("a message has more than %d file descriptors, or the process is at its descriptor limit", maxFDsPerRead)
		}
	}
	return nil
}

func (r *messageReader) appendFDs(control []byte, startOffset, endOffset uint64) error {
	controlMessages, err := unix.ParseSocketControlMessage(control)
	for index := range controlMessages {
		fds, parseErr := unix.ParseUnixRights(&controlMessages[index])
		err = errors.Join(err, parseErr)
		for _, fd := range fds {
			r.receivedFDs = append(r.receivedFDs, receivedFD{fd, startOffset, endOffset})
		}
	}
	return err
}

// closeUnclaimedFDs releases the descriptors that no message has claimed.
func (r *messageReader) closeUnclaimedFDs() {
	for _, received := range r.receivedFDs {
		closeFDs(received.fd)
	}
	r.receivedFDs = nil
}

// closeFDs closes the descriptors that are not noFD. Linux releases a
// descriptor even if close fails.
func closeFDs(fds ...int) {
	for _, fd := range fds {
		if fd != noFD {
			_ = unix.Close(fd)
		}
	}
}

const noFD = -1

// messageWriter sends a batch of messages with one sendmsg call, plus one for
// each later message with descriptors, which must arrive with its first byte.
type messageWriter struct {
	socket *net.UnixConn
	buffer []byte
	fds    []int
	// err is the first send error. It ends all further sending.
	err error
}

// addMessage buffers m. Its descriptors must stay open until flush.
func (w *messageWriter) addMessage(m message) {
	if len(m.fds) > 0 {
		_ = w.flush() // The next flush reports w.err.
		w.fds = m.fds
	}
	w.buffer = byteOrder.AppendUint32(w.buffer, uint32(m.code))
	w.buffer = byteOrder.AppendUint32(w.buffer, m.flags|protocolVersion)
	w.buffer = byteOrder.AppendUint32(w.buffer, uint32(len(m.payload)))
	w.buffer = append(w.buffer, m.payload...)
}

func (w *messageWriter) flush() error {
	var control []byte
	if len(w.fds) > 0 {
		control = unix.UnixRights(w.fds...)
	}
	for unsent := w.buffer; len(unsent) > 0 && w.err == nil; control = nil {
		var sentBytes int
		if sentBytes, w.err = rawsocket.Send(w.socket, unsent, control); w.err == nil {
			unsent = unsent[sentBytes:]
		}
	}
	w.buffer, w.fds = w.buffer[:0], nil
	return w.err
}
