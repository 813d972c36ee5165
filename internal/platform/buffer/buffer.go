// Package buffer provides pooled, reference-counted byte buffers, so that one
// payload can wait in several send queues without a copy or an allocation.
package buffer

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

// Capacities are powers of two from 1<<minSizeClass bytes.
const minSizeClass = 9

var pools [bits.UintSize]sync.Pool

// Buffer is a byte slice with a reference count. A reference that is never
// released is safe: the garbage collector reclaims the buffer.
type Buffer struct {
	Bytes      []byte
	references atomic.Int32
	storage    []byte
}

// Get returns a buffer of length bytes with one reference and arbitrary contents.
func Get(length int) *Buffer {
	sizeClass := getSizeClass(length)
	b, ok := pools[sizeClass].Get().(*Buffer)
	if !ok {
		b = &Buffer{storage: make([]byte, 1<<sizeClass)}
	}
	b.Bytes = b.storage[:length]
	b.references.Store(1)
	return b
}

var borrowedPool = sync.Pool{New: func() any { return &Buffer{} }}

// Borrow returns a buffer with one reference whose Bytes are bytes, not a copy.
// A holder that outlives bytes must call Detach.
func Borrow(bytes []byte) *Buffer {
	b := borrowedPool.Get().(*Buffer)
	b.Bytes = bytes
	b.references.Store(1)
	return b
}

// Detach exchanges a reference to a borrowed buffer for one to a copy. It returns
// any other b, including nil, unchanged.
func (b *Buffer) Detach() *Buffer {
	if b == nil || b.storage != nil {
		return b
	}
	defer b.Release()
	return Copy(b.Bytes)
}

// Copy returns a buffer with one reference and a copy of bytes.
func Copy(bytes []byte) *Buffer {
	b := Get(len(bytes))
	copy(b.Bytes, bytes)
	return b
}

// Retain adds a reference and returns b.
func (b *Buffer) Retain() *Buffer {
	b.references.Add(1)
	return b
}

// Release drops a reference. It does nothing on a nil buffer.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	switch remaining := b.references.Add(-1); {
	case remaining == 0 && b.storage == nil:
		b.Bytes = nil
		borrowedPool.Put(b)
	case remaining == 0:
		pools[getSizeClass(len(b.storage))].Put(b)
	case remaining < 0:
		panic("buffer: Release without a reference")
	}
}

func getSizeClass(length int) int {
	return max(minSizeClass, bits.Len(uint(max(length, 1)-1)))
}
