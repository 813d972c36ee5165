package qemu

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"drainless/internal/vmm/pages"
)

// pageLoad allocates and fills the memory of a large incoming guest, which QEMU has not allocated.
type pageLoad struct {
	mapping *guestMapping
	// start runs for the first chunk with memory or with QEMU's stream. loader is then constant, and nil if QEMU loads the memory.
	start  sync.Once
	loader *pages.Loader
	// cancelAllocation ends allocationCtx.
	allocationCtx    context.Context
	cancelAllocation context.CancelFunc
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
	l := &pageLoad{mapping: mapping}
	l.allocationCtx, l.cancelAllocation = context.WithCancel(context.Background())
	return l, nil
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

// recordStream precedes each part of QEMU's stream. If that has the memory too, huge pages are allocated ahead of it.
func (l *pageLoad) recordStream() {
	if l != nil {
		// QEMU touches every page, and so allocates what this has not.
		l.start.Do(func() { go func() { _ = l.mapping.allocatePages(l.allocationCtx) }() })
	}
}

// finishLoad follows the last chunk.
func (l *pageLoad) finishLoad() error {
	if l == nil {
		return nil
	}
	l.start.Do(func() {})
	l.cancelAllocation()
	if l.mapping.unmapAfter(unmapDelay); l.loader == nil {
		return nil
	}
	return l.loader.CheckComplete()
}

func (l *pageLoad) close() {
	if l != nil {
		l.cancelAllocation()
		l.mapping.unmapAfter(0)
	}
}
