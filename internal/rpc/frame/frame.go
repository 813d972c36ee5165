// Package frame is the batched binary framing of the I/O and handoff paths.
//
// A frame is a little-endian 32-bit payload length, a kind byte and the
// payload. Each direction of a connection starts with a preamble: a frame of
// kind 0 whose payload is a little-endian 32-bit version and a protocol name.
package frame

import (
	"encoding/binary"
	"fmt"
)

// HeaderBytes is the size of a frame without its payload.
const HeaderBytes = 5

const (
	preambleKind     = 0
	versionBytes     = 4
	maxPreambleBytes = 64
	// batchBytes is the most that one Write of the stream is given. A larger batch
	// leaves the CPU's cache before it is encrypted; see journal/decisions/io-path.md.
	batchBytes = 64 << 10
	// maxReadBytes bounds the buffer of a Reader, unless a single frame is larger.
	maxReadBytes = 256 << 10
)

// WritePreamble buffers the preamble. It must precede every other frame.
func (w *Writer) WritePreamble(protocol string, version uint32) error {
	return w.Write(preambleKind, binary.LittleEndian.AppendUint32(nil, version), []byte(protocol))
}

// ReadPreamble reads the first frame and refuses another protocol or version.
func (r *Reader) ReadPreamble(protocol string, version uint32) error {
	kind, payload, err := r.readFrame(maxPreambleBytes)
	if err != nil {
		return fmt.Errorf("read the preamble of protocol %q: %w", protocol, err)
	}
	if kind != preambleKind || len(payload) < versionBytes {
		return fmt.Errorf("first frame has kind %d and %d bytes, expected the preamble of protocol %q", kind, len(payload), protocol)
	}
	if peerProtocol := string(payload[versionBytes:]); peerProtocol != protocol {
		return fmt.Errorf("peer uses protocol %q, expected %q", peerProtocol, protocol)
	}
	if peerVersion := binary.LittleEndian.Uint32(payload); peerVersion != version {
		return fmt.Errorf("peer uses version %d of protocol %q, expected version %d", peerVersion, protocol, version)
	}
	return nil
}
