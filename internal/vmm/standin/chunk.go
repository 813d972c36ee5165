package standin

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"drainless/internal/vmm/standin/spec"
)

// A chunk is a header, the indexes of its pages as 32-bit integers, and the
// pages. All integers are little-endian.
//
//	offset  bytes  field
//	0       1      spec.LayoutVersion
//	1       1      1 in the last chunk, else 0
//	2       2      page count
//	4       4      sequence number, from 0
//	8       8      size of guest memory
//	16      8      the source's monotonic time
const (
	chunkHeaderBytes = 24
	pageIndexBytes   = 4
	maxChunkPages    = 64
)

var byteOrder = binary.LittleEndian

type chunkHeader struct {
	isFinal     bool
	sequence    uint32
	memoryBytes uint64
	sendTime    time.Duration
}

// appendChunkPrefix appends everything of a chunk but the pages.
func appendChunkPrefix(prefix []byte, header chunkHeader, pageIndexes []uint64) []byte {
	var finalFlag byte
	if header.isFinal {
		finalFlag = 1
	}
	prefix = byteOrder.AppendUint16(append(prefix, spec.LayoutVersion, finalFlag), uint16(len(pageIndexes)))
	prefix = byteOrder.AppendUint32(prefix, header.sequence)
	prefix = byteOrder.AppendUint64(prefix, header.memoryBytes)
	prefix = byteOrder.AppendUint64(prefix, uint64(header.sendTime))
	for _, index := range pageIndexes {
		prefix = byteOrder.AppendUint32(prefix, uint32(index))
	}
	return prefix
}

// parseChunk checks the sizes and page indexes of chunk.
func parseChunk(chunk []byte) (header chunkHeader, indexes, pages []byte, err error) {
	if len(chunk) < chunkHeaderBytes {
		return header, nil, nil, fmt.Errorf("memory chunk has %d bytes, expected at least %d", len(chunk), chunkHeaderBytes)
	}
	pageCount := int(byteOrder.Uint16(chunk[2:]))
	pagesOffset := chunkHeaderBytes + pageCount*pageIndexBytes
	switch {
	case chunk[0] != spec.LayoutVersion:
		return header, nil, nil, fmt.Errorf("memory chunk has version %d, expected %d", chunk[0], spec.LayoutVersion)
	case chunk[1] > 1:
		return header, nil, nil, fmt.Errorf("memory chunk has unknown flags %#x", chunk[1])
	case pageCount > maxChunkPages || len(chunk) != pagesOffset+pageCount*spec.PageBytes:
		return header, nil, nil, fmt.Errorf("memory chunk has %d bytes for %d pages", len(chunk), pageCount)
	}
	header = chunkHeader{
		isFinal:     chunk[1] == 1,
		sequence:    byteOrder.Uint32(chunk[4:]),
		memoryBytes: byteOrder.Uint64(chunk[8:]),
		sendTime:    time.Duration(byteOrder.Uint64(chunk[16:])),
	}
	for offset := chunkHeaderBytes; offset < pagesOffset; offset += pageIndexBytes {
		if index := byteOrder.Uint32(chunk[offset:]); uint64(index) >= header.memoryBytes/spec.PageBytes {
			return header, nil, nil, fmt.Errorf("memory chunk has page %d, outside %d bytes of memory", index, header.memoryBytes)
		}
	}
	return header, chunk[chunkHeaderBytes:pagesOffset], chunk[pagesOffset:], nil
}

// chunkLoader is the destination side of one memory transfer.
type chunkLoader struct {
	memory           []byte
	nextSequence     uint32
	hasFinalChunk    bool
	loadedPages      []uint64
	missingPageCount int
	// clockShift converts the source's monotonic times to this machine's. It is
	// too high by the shortest transit time of any chunk, and needs no agreement
	// between wall clocks.
	clockShift time.Duration
}

func newChunkLoader(memory []byte) *chunkLoader {
	pageCount := len(memory) / spec.PageBytes
	return &chunkLoader{
		memory:           memory,
		loadedPages:      make([]uint64, (pageCount+63)/64),
		missingPageCount: pageCount,
		clockShift:       math.MaxInt64,
	}
}

// load applies chunk. It modifies nothing if it returns an error.
func (l *chunkLoader) load(chunk []byte, receiveTime time.Duration) error {
	header, indexes, pages, err := parseChunk(chunk)
	switch {
	case err != nil:
		return err
	case header.memoryBytes != uint64(len(l.memory)):
		return fmt.Errorf("memory chunk is for a guest of %d bytes, expected %d", header.memoryBytes, len(l.memory))
	case l.hasFinalChunk:
		return fmt.Errorf("memory chunk %d follows the last chunk", header.sequence)
	case header.sequence != l.nextSequence:
		return fmt.Errorf("memory chunk has sequence number %d, expected %d", header.sequence, l.nextSequence)
	}
	l.nextSequence++
	l.hasFinalChunk = header.isFinal
	l.clockShift = min(l.clockShift, receiveTime-header.sendTime)
	for ; len(indexes) > 0; indexes, pages = indexes[pageIndexBytes:], pages[spec.PageBytes:] {
		index := int(byteOrder.Uint32(indexes))
		copy(l.memory[index*spec.PageBytes:], pages[:spec.PageBytes])
		if word, bit := &l.loadedPages[index/64], uint64(1)<<(index%64); *word&bit == 0 {
			*word |= bit
			l.missingPageCount--
		}
	}
	return nil
}

func (l *chunkLoader) checkComplete() error {
	if !l.hasFinalChunk {
		return errors.New("the last memory chunk has not arrived")
	}
	if l.missingPageCount != 0 {
		return fmt.Errorf("%d pages of guest memory have not arrived", l.missingPageCount)
	}
	return nil
}
