package frame

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"

	"drainless/internal/platform/buffer"
)

// Writer collects frames and writes them in batches. It holds no buffer after
// Flush. The first error is returned by every later call. It is not safe for
// concurrent use.
type Writer struct {
	destination io.Writer
	// pending is nil when nothing is buffered.
	pending *buffer.Buffer
	err     error
}

// NewWriter returns a Writer to destination.
func NewWriter(destination io.Writer) *Writer { return &Writer{destination: destination} }

// Write adds one frame whose payload is the concatenation of parts. It does
// not retain the parts, and writes to the destination only when a batch is full.
func (w *Writer) Write(kind byte, parts ...[]byte) error {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	if length > math.MaxUint32 {
		return fmt.Errorf("frame of kind %d has %d bytes, expected at most %d", kind, length, math.MaxUint32)
	}
	var header [HeaderBytes]byte
	binary.LittleEndian.PutUint32(header[:], uint32(length))
	header[HeaderBytes-1] = kind
	w.appendBytes(header[:])
	for _, part := range parts {
		w.appendBytes(part)
	}
	return w.err
}

// Flush writes the buffered frames.
func (w *Writer) Flush() error {
	if w.pending != nil {
		_, w.err = w.destination.Write(w.pending.Bytes)
		w.pending.Release()
		w.pending = nil
	}
	return w.err
}

// appendBytes always copies. Passing large parts to the destination instead
// would make every caller's parts escape to the heap.
func (w *Writer) appendBytes(data []byte) {
	for len(data) > 0 && w.err == nil {
		if w.pending == nil {
			w.pending = buffer.Get(batchBytes)
			w.pending.Bytes = w.pending.Bytes[:0]
		}
		count := min(len(data), batchBytes-len(w.pending.Bytes))
		w.pending.Bytes, data = append(w.pending.Bytes, data[:count]...), data[count:]
		if len(w.pending.Bytes) == batchBytes {
			_ = w.Flush() // The error stays in w.err.
		}
	}
}
