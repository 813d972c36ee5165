package standin

import (
	"encoding/binary"
	"fmt"
	"iter"
	"time"

	"drainless/internal/platform/hugepage"
	"drainless/internal/vmm/standin/spec"
)

// A chunk is a header, indexes as 32-bit integers, and for some kinds one page per
// index. All integers are little-endian.
//
//	offset  bytes  field
//	0       1      spec.LayoutVersion
//	1       1      chunkKind
//	2       2      index count
//	4       4      sequence number, from 0 on each connection
//	8       8      size of guest memory
//	16      8      the source's monotonic time
const (
	chunkHeaderBytes = 24
	pageIndexBytes   = 4
	pagesPerHugePage = hugepage.PageBytes / spec.PageBytes
	// These bound the index count on the attempt's stream, and on a channel.
	maxChunkPages        = 64
	maxChannelChunkPages = pagesPerHugePage
)

var byteOrder = binary.LittleEndian

type chunkKind byte

// Only channels carry the kinds after chunkFinal, which an older destination lacks.
const (
	chunkPages chunkKind = iota
	// chunkFinal is the last chunkPages of a migration.
	chunkFinal
	// chunkHoles lists huge pages that the source has never allocated. It precedes every
	// other chunk about their hugepage.BatchBytes, so the destination allocates none of them.
	chunkHoles
	// chunkZeros lists huge pages that are allocated and contain only zeros.
	chunkZeros
	// chunkSync asks the destination for one byte, once it has loaded the channel's earlier chunks.
	chunkSync
)

type chunkHeader struct {
	kind        chunkKind
	sequence    uint32
	memoryBytes uint64
	sendTime    time.Duration
}

func (k chunkKind) hasPages() bool { return k <= chunkFinal }

// getUnitBytes returns the size of what one index names.
func (k chunkKind) getUnitBytes() uint64 {
	if k.hasPages() {
		return spec.PageBytes
	}
	return hugepage.PageBytes
}

// appendChunkPrefix appends everything of a chunk but the pages.
func appendChunkPrefix(prefix []byte, header chunkHeader, indexes []uint64) []byte {
	prefix = byteOrder.AppendUint16(append(prefix, spec.LayoutVersion, byte(header.kind)), uint16(len(indexes)))
	prefix = byteOrder.AppendUint32(prefix, header.sequence)
	prefix = byteOrder.AppendUint64(prefix, header.memoryBytes)
	prefix = byteOrder.AppendUint64(prefix, uint64(header.sendTime))
	for _, index := range indexes {
		prefix = byteOrder.AppendUint32(prefix, uint32(index))
	}
	return prefix
}

func parseChunkHeader(chunk []byte, maxKind chunkKind) (header chunkHeader, indexCount int, err error) {
	switch {
	case len(chunk) < chunkHeaderBytes:
		return header, 0, fmt.Errorf("memory chunk has %d bytes, expected at least %d", len(chunk), chunkHeaderBytes)
	case chunk[0] != spec.LayoutVersion:
		return header, 0, fmt.Errorf("memory chunk has version %d, expected %d", chunk[0], spec.LayoutVersion)
	case chunkKind(chunk[1]) > maxKind:
		return header, 0, fmt.Errorf("memory chunk has kind %d, expected at most %d", chunk[1], maxKind)
	}
	return chunkHeader{
		kind:        chunkKind(chunk[1]),
		sequence:    byteOrder.Uint32(chunk[4:]),
		memoryBytes: byteOrder.Uint64(chunk[8:]),
		sendTime:    time.Duration(byteOrder.Uint64(chunk[16:])),
	}, int(byteOrder.Uint16(chunk[2:])), nil
}

// appendIndexes decodes the indexes of a chunk, and checks their range.
func appendIndexes(indexes []uint64, header chunkHeader, encoded []byte) ([]uint64, error) {
	for endIndex := header.memoryBytes / header.kind.getUnitBytes(); len(encoded) > 0; encoded = encoded[pageIndexBytes:] {
		index := uint64(byteOrder.Uint32(encoded))
		if index >= endIndex {
			return nil, fmt.Errorf("memory chunk has page %d, outside %d bytes of memory", index, header.memoryBytes)
		}
		indexes = append(indexes, index)
	}
	return indexes, nil
}

// iterateRuns yields one view of memory for each run of consecutive indexes.
func iterateRuns(memory []byte, indexes []uint64, unitBytes uint64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := indexes; len(rest) > 0; {
			runLength := uint64(1)
			for runLength < uint64(len(rest)) && rest[runLength] == rest[0]+runLength {
				runLength++
			}
			if !yield(memory[rest[0]*unitBytes:][:runLength*unitBytes]) {
				return
			}
			rest = rest[runLength:]
		}
	}
}
