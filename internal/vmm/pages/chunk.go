// Package pages copies guest memory between two agents' mappings, over an attempt's stream and
// its channels. It is a library for VMM drivers. See journal/decisions/memory-transfer.md.
package pages

import (
	"bytes"
	"encoding/binary"

	"drainless/internal/platform/hugepage"
	"drainless/internal/virtio/guestmem"
	"drainless/internal/vmm"
)

// A chunk is a kind, a count of 16 bits, and that many numbers of 32 bits, all little-endian.
const (
	// kindData has page indexes, and then those pages.
	kindData byte = iota + 1
	// kindZero has pairs of a first page and a page count.
	kindZero
	// kindAllocate has such pairs for whole huge pages that are about to get data.
	kindAllocate
	// kindMarker has a chunk count and a timeout in milliseconds. Its connection waits until all connections have loaded that many chunks.
	kindMarker
)

const (
	pageBytes   = guestmem.PageBytes
	headerBytes = 3
	numberBytes = 4
	// smallChunkPages keeps a chunk and its headers within 256 KiB, which a link of 1 Gbit/s sends in 2 ms.
	// A fast channel takes largeChunkPages, and so needs a quarter of the pacer's turns.
	smallChunkPages  = 63
	largeChunkPages  = vmm.MaxChunkBytes/pageBytes - 1
	maxNumberCount   = 16 << 10
	pagesPerHugePage = hugepage.PageBytes / pageBytes
	// A window's dirty bits are collected just before its pages are copied, so a write
	// that lands earlier in the round is not sent twice.
	windowPages = hugepage.BatchBytes / pageBytes
)

var (
	byteOrder = binary.LittleEndian
	zeroPage  [pageBytes]byte
)

func appendHeader(chunk []byte, kind byte, numbers []uint64) []byte {
	chunk = byteOrder.AppendUint16(append(chunk, kind), uint16(len(numbers)))
	for _, number := range numbers {
		chunk = byteOrder.AppendUint32(chunk, uint32(number))
	}
	return chunk
}

// appendRun adds pageCount pages to runs, which has pairs of a first page and a page count.
func appendRun(runs []uint64, firstPage, pageCount uint64) []uint64 {
	if last := len(runs) - 1; last > 0 && runs[last-1]+runs[last] == firstPage && runs[last] < windowPages {
		runs[last] += pageCount
		return runs
	}
	return append(runs, firstPage, pageCount)
}

func getPage(memory []byte, index uint64) []byte { return memory[index*pageBytes:][:pageBytes] }

func isZero(page []byte) bool { return bytes.Equal(page, zeroPage[:]) }
