package qemu

import (
	"fmt"
	"sync/atomic"
)

const pageBytes = 4096

// pageSet is a bitmap of page indexes that is safe for concurrent use.
type pageSet []atomic.Uint64

func newPageSet(pageCount uint32) pageSet { return make(pageSet, pageCount/64+1) }

func (s pageSet) contains(index uint32) bool { return s[index/64].Load()&(1<<(index%64)) != 0 }

func (s pageSet) add(index uint32) { s[index/64].Or(1 << (index % 64)) }

// pageTracker follows the pages of guest memory through one outgoing migration. Its methods may
// run concurrently for different pages.
type pageTracker struct {
	pageCount uint32
	// seen has the pages that QEMU has sent, and written those that it has sent with data.
	seen, written pageSet
	// verifier is nil unless QEMU's dirty tracking can miss writes.
	verifier *pageVerifier
	// waitForDestination precedes each page from gateIndex on.
	gateIndex          uint32
	waitForDestination func() error
}

func newPageTracker(memoryBytes uint64) *pageTracker {
	pageCount := uint32(memoryBytes / pageBytes)
	return &pageTracker{pageCount: pageCount, seen: newPageSet(pageCount), written: newPageSet(pageCount), gateIndex: pageCount}
}

// getTailIndex returns the first page of the last tailBytes of memory.
func (t *pageTracker) getTailIndex(tailBytes int) uint32 {
	return t.pageCount - min(t.pageCount, uint32(tailBytes/pageBytes))
}

// recordPage takes a page as QEMU has sent it, with nil data for a zero page. isNeeded is
// false if the destination's page is still zero from its allocation.
func (t *pageTracker) recordPage(offset uint64, data []byte) (isNeeded bool, err error) {
	if offset%pageBytes != 0 || offset/pageBytes >= uint64(t.pageCount) {
		return false, fmt.Errorf("QEMU has sent a page at offset %#x, expected one of %d pages", offset, t.pageCount)
	}
	index := uint32(offset / pageBytes)
	if index >= t.gateIndex {
		if err := t.waitForDestination(); err != nil {
			return false, err
		}
	}
	if t.verifier != nil {
		t.verifier.recordPage(index, data, t.seen.contains(index))
		t.seen.add(index)
	}
	if data != nil {
		t.written.add(index)
	}
	return t.written.contains(index), nil
}
