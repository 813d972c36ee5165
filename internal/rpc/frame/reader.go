package frame

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"drainless/internal/platform/buffer"
)

// minReadBytes is the buffer of an idle Reader. It holds a frame with one block.
const minReadBytes = 8 << 10

// Reader reads frames. Its buffer follows the size of the recent reads, so a
// busy stream needs few reads and an idle one little memory. It is not safe
// for concurrent use.
type Reader struct {
	source   io.Reader
	maxBytes int
	storage  *buffer.Buffer
	// unread is the part of storage that was received and not yet returned.
	unread        []byte
	lastReadBytes int
}

// NewReader returns a Reader that refuses payloads of more than maxBytes.
func NewReader(source io.Reader, maxBytes int) *Reader {
	return &Reader{source: source, maxBytes: maxBytes}
}

// Next returns the next frame, or io.EOF if the stream ends between frames.
// The payload is valid until a call of Next for which HasBuffered is false, so
// buffered frames can be collected into a batch. After a timeout of the
// source, Next can be called again.
func (r *Reader) Next() (kind byte, payload []byte, err error) { return r.readFrame(r.maxBytes) }

// PeekLength waits for the header of the next frame, and returns the length of its payload.
// Like Next, it can invalidate earlier payloads.
func (r *Reader) PeekLength() (int, error) {
	if err := r.fill(HeaderBytes); err != nil {
		return 0, err
	}
	return int(binary.LittleEndian.Uint32(r.unread)), nil
}

// HasBuffered reports whether Next will return without reading from the source.
func (r *Reader) HasBuffered() bool {
	return len(r.unread) >= HeaderBytes && int64(len(r.unread)-HeaderBytes) >= int64(binary.LittleEndian.Uint32(r.unread))
}

func (r *Reader) readFrame(maxBytes int) (kind byte, payload []byte, err error) {
	if err := r.fill(HeaderBytes); err != nil {
		return 0, nil, err
	}
	length, kind := binary.LittleEndian.Uint32(r.unread), r.unread[HeaderBytes-1]
	if int64(length) > int64(maxBytes) {
		return 0, nil, fmt.Errorf("frame of kind %d has %d bytes, expected at most %d", kind, length, maxBytes)
	}
	end := HeaderBytes + int(length)
	if err := r.fill(end); err != nil {
		return 0, nil, err
	}
	payload, r.unread = r.unread[HeaderBytes:end:end], r.unread[end:]
	return kind, payload, nil
}

// fill reads until requiredBytes are unread.
func (r *Reader) fill(requiredBytes int) error {
	if len(r.unread) >= requiredBytes {
		return nil
	}
	r.compact(max(requiredBytes, min(4*r.lastReadBytes, maxReadBytes), minReadBytes))
	length := len(r.unread)
	readBytes, err := io.ReadAtLeast(r.source, r.unread[length:cap(r.unread)], requiredBytes-length)
	r.unread, r.lastReadBytes = r.unread[:length+readBytes], readBytes
	if errors.Is(err, io.EOF) && length > 0 {
		return io.ErrUnexpectedEOF
	}
	return err
}

// compact moves the unread bytes to the start of a buffer of at least capacity bytes.
func (r *Reader) compact(capacity int) {
	previous := r.storage
	if previous == nil || cap(previous.Bytes) < capacity || cap(previous.Bytes) >= 4*capacity {
		r.storage = buffer.Get(capacity)
		defer previous.Release()
	}
	r.unread = append(r.storage.Bytes[:0], r.unread...)
}
