package qemu

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"drainless/internal/platform/hugepage"
	"drainless/internal/vmm/pages"
)

// pageLoad allocates and fills the memory of a large incoming guest, which QEMU has not allocated.
type pageLoad struct {
	mapping *guestMapping
	// start runs for the first chunk with memory or with QEMU's stream. loader is then constant, and nil if QEMU loads the memory.
	start  sync.Once
	loader *pages.Loader
	// Without loader, QEMU's stream has covered at most streamedBytes of memory, and the first allocatedBytes are allocated.
	streamedBytes, allocatedBytes int
}

// newPageLoad returns nil for a small guest. The other methods accept that.
func newPageLoad(directory string, memoryBytes uint64) (*pageLoad, error) {
	if !usesHugePages(memoryBytes) {
		return nil, nil
	}
	mapping, err := mapGuestMemory(directory, memoryBytes)
	if err != nil {
		return nil, err
	}
	return &pageLoad{mapping: mapping}, nil
}

// ReadChunk implements vmm.ChunkReader.
func (i *instance) ReadChunk(source io.Reader, sizeBytes int) error {
	var header [chunkHeaderBytes]byte
	if _, err := io.ReadFull(io.LimitReader(source, int64(sizeBytes)), header[:]); err != nil {
		return err
	}
	if expected := [...]byte{chunkFormatVersion, chunkPages}; header != expected {
		return fmt.Errorf("a channel's chunk starts with %v, expected %v", header, expected)
	}
	current, _ := i.getIncoming()
	if current == nil || current.hasEnded.Load() {
		return errors.New("the guest has no open incoming migration")
	}
	return current.pageLoad.readPages(source, sizeBytes-chunkHeaderBytes)
}

// readPages takes the payload of chunkPages. It is safe for concurrent use.
func (l *pageLoad) readPages(source io.Reader, sizeBytes int) error {
	if l != nil {
		l.start.Do(func() { l.loader = pages.NewLoader(l.mapping.bytes) })
	}
	if l == nil || l.loader == nil {
		return errors.New("a chunk has pages of a guest whose memory is in QEMU's stream")
	}
	if sizeBytes == 0 {
		return nil
	}
	return l.mapping.useBytes(func() error { return l.loader.ReadChunk(source, sizeBytes) })
}

// allocateAhead precedes each part of QEMU's stream. If that has the memory too, which ascends, it allocates twice as much as the stream
// has covered. The source can stop the guest with about 140 MiB of zero pages unsent, and the pause must not wait for their allocation.
func (l *pageLoad) allocateAhead(stream []byte) error {
	if l == nil {
		return nil
	}
	if l.start.Do(func() {}); l.loader != nil || l.allocatedBytes == len(l.mapping.bytes) {
		return nil
	}
	l.streamedBytes += len(stream) + countMaxZeroPages(stream)*pageBytes
	startOffset := l.allocatedBytes
	l.allocatedBytes = min((2*l.streamedBytes/hugepage.BatchBytes+1)*hugepage.BatchBytes, len(l.mapping.bytes))
	return l.mapping.allocatePages(context.Background(), startOffset, l.allocatedBytes)
}

// finishLoad follows the last chunk.
func (l *pageLoad) finishLoad() error {
	if l == nil {
		return nil
	}
	l.start.Do(func() {})
	if l.mapping.unmapAfter(unmapDelay); l.loader == nil {
		return nil
	}
	return l.loader.CheckComplete()
}

func (l *pageLoad) close() {
	if l != nil {
		l.mapping.unmapAfter(0)
	}
}
