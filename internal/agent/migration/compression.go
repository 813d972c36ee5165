package migration

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
)

// From the source, a channel carries blocks: a little-endian 32-bit header, which is
// the length of the payload plus compressedFlag for an S2 block, and the payload.
// See journal/memory-compression.md.
const (
	blockHeaderBytes = 4
	compressedFlag   = 1 << 31
	maxRawBlockBytes = 2 << 20
	// A compressed block decodes to at most maxDecodedBytes.
	maxDecodedBytes = 256 << 10
	// The start of a raw block is copied behind its header, so that both take one system call.
	copiedPrefixBytes = 64<<10 - blockHeaderBytes

	// A block that shrinks by less than 1/minSavingDivisor is sent raw. Each such block doubles
	// the bytes that are then sent without a try, up to maxSkippedBytes.
	minSavingDivisor = 8
	maxSkippedBytes  = 8 << 20
	// sendTimePerByte is about the CPU time of TLS and TCP. The rest of a write is a wait.
	sendTimePerByte = 2 * time.Nanosecond
	maxIdleTime     = 20 * time.Millisecond
)

// blockWriter compresses only in the time that it would otherwise wait for the link.
type blockWriter struct {
	beginTurn func(byteCount int) (endTurn func())
	// send returns how long the link has taken.
	send func(data []byte) (time.Duration, error)
	// idleTime is the waiting time that compression has not used yet.
	idleTime time.Duration
	// skipBytes is the length of the last skip, of which remainingSkipBytes are left.
	skipBytes, remainingSkipBytes int
	buffer                        []byte
}

func (w *blockWriter) writeBlocks(data []byte, mayCompress bool) (err error) {
	for len(data) > 0 && err == nil {
		var compressed []byte
		part := data[:min(len(data), maxRawBlockBytes)]
		if mayCompress && w.idleTime > 0 && w.remainingSkipBytes <= 0 && len(data) >= minTurnBytes {
			part = data[:min(len(data), maxDecodedBytes)]
			compressed = w.compressBlock(part)
		}
		if compressed != nil {
			err = w.sendBytes(compressed)
		} else {
			err = w.sendRawBlock(part)
		}
		data = data[len(part):]
	}
	return err
}

// compressBlock returns the header and the payload, or nil for an incompressible part.
func (w *blockWriter) compressBlock(part []byte) []byte {
	defer w.beginTurn(len(part))()
	startTime := time.Now()
	w.buffer = resizeBuffer(w.buffer, blockHeaderBytes+s2.MaxEncodedLen(len(part)))
	payloadBytes := len(s2.Encode(w.buffer[blockHeaderBytes:], part))
	w.idleTime -= time.Since(startTime)
	if payloadBytes > len(part)-len(part)/minSavingDivisor {
		w.skipBytes = min(max(2*w.skipBytes, len(part)), maxSkippedBytes)
		w.remainingSkipBytes = w.skipBytes
		return nil
	}
	w.skipBytes = 0
	binary.LittleEndian.PutUint32(w.buffer, uint32(payloadBytes)|compressedFlag)
	return w.buffer[:blockHeaderBytes+payloadBytes]
}

func (w *blockWriter) sendRawBlock(part []byte) error {
	w.remainingSkipBytes -= len(part)
	prefixBytes := len(part)
	if prefixBytes > copiedPrefixBytes+minTurnBytes {
		prefixBytes = copiedPrefixBytes
	}
	w.buffer = append(binary.LittleEndian.AppendUint32(w.buffer[:0], uint32(len(part))), part[:prefixBytes]...)
	if err := w.sendBytes(w.buffer); err != nil || prefixBytes == len(part) {
		return err
	}
	return w.sendBytes(part[prefixBytes:])
}

func (w *blockWriter) sendBytes(data []byte) error {
	linkTime, err := w.send(data)
	w.idleTime = min(w.idleTime+max(0, linkTime-time.Duration(len(data))*sendTimePerByte), maxIdleTime)
	return err
}

func resizeBuffer(buffer []byte, sizeBytes int) []byte {
	return slices.Grow(buffer[:0], sizeBytes)[:sizeBytes]
}

// blockReader decodes what a blockWriter has sent. It reads a raw payload straight into its caller's buffer.
type blockReader struct {
	source    io.Reader
	beginTurn func(byteCount int) (endTurn func())
	// The current block has rawBytes left in source, or unread left in decoded.
	rawBytes                 int
	encoded, decoded, unread []byte
}

func (r *blockReader) Read(data []byte) (byteCount int, err error) {
	for r.rawBytes == 0 && len(r.unread) == 0 {
		if err := r.readBlock(); err != nil {
			return 0, err
		}
	}
	if r.rawBytes == 0 {
		byteCount = copy(data, r.unread)
		r.unread = r.unread[byteCount:]
		return byteCount, nil
	}
	byteCount, err = r.source.Read(data[:min(len(data), r.rawBytes)])
	r.rawBytes -= byteCount
	return byteCount, rejectEOF(err)
}

func rejectEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (r *blockReader) readBlock() error {
	r.encoded = resizeBuffer(r.encoded, blockHeaderBytes)
	if _, err := io.ReadFull(r.source, r.encoded); err != nil {
		return err
	}
	header := binary.LittleEndian.Uint32(r.encoded)
	payloadBytes := int(header &^ compressedFlag)
	if header&compressedFlag == 0 {
		r.rawBytes = payloadBytes
		return nil
	} else if payloadBytes > maxDecodedBytes {
		return fmt.Errorf("a compressed block has %d bytes, expected at most %d", payloadBytes, maxDecodedBytes)
	}
	r.encoded = resizeBuffer(r.encoded, payloadBytes)
	if _, err := io.ReadFull(r.source, r.encoded); err != nil {
		return rejectEOF(err)
	}
	decodedBytes, _ := s2.DecodedLen(r.encoded) // Decode returns the same error.
	if decodedBytes > maxDecodedBytes {
		return fmt.Errorf("a compressed block decodes to %d bytes, expected at most %d", decodedBytes, maxDecodedBytes)
	}
	defer r.beginTurn(decodedBytes)()
	r.decoded = resizeBuffer(r.decoded, decodedBytes)
	var err error
	r.unread, err = s2.Decode(r.decoded, r.encoded)
	return err
}
