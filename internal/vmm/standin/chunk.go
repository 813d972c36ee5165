package standin

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"drainless/internal/platform/hugepage"
	"drainless/internal/vmm/pages"
	"drainless/internal/vmm/standin/spec"
)

// A chunk that begins with pagesChunkVersion belongs to package pages. Release e5a5bb6 sends
// its pages in the other chunks, which otherwise only carry the time and end the transfer.
const pagesChunkVersion = 2

// Such a chunk is a header, the indexes of its pages as 32-bit integers, and the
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

// parseChunk checks the sizes of chunk.
func parseChunk(chunk []byte) (header chunkHeader, indexes, data []byte, err error) {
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
	return header, chunk[chunkHeaderBytes:pagesOffset], chunk[pagesOffset:], nil
}

// chunkLoader is the destination side of one memory transfer. It is safe for concurrent use.
type chunkLoader struct {
	memory       []byte
	pages        *pages.Loader
	nextSequence atomic.Uint32

	mutex         sync.Mutex
	hasFinalChunk bool
	// allocatedBytes have huge pages for a source of release e5a5bb6, which sends its first round in order.
	allocatedBytes int
	// clockShift converts the source's monotonic times to this machine's. It is
	// too high by the shortest transit time of any chunk, and needs no agreement
	// between wall clocks.
	clockShift time.Duration
}

func newChunkLoader(memory []byte) *chunkLoader {
	return &chunkLoader{memory: memory, pages: pages.NewLoader(memory), clockShift: math.MaxInt64}
}

// load applies chunk. An invalid one modifies nothing.
func (l *chunkLoader) load(chunk []byte, receiveTime time.Duration) error {
	if len(chunk) > 0 && chunk[0] == pagesChunkVersion {
		return l.readPages(bytes.NewReader(chunk[1:]), len(chunk)-1)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	header, indexes, data, err := parseChunk(chunk)
	switch {
	case err != nil:
		return err
	case header.memoryBytes != uint64(len(l.memory)):
		return fmt.Errorf("memory chunk is for a guest of %d bytes, expected %d", header.memoryBytes, len(l.memory))
	case l.hasFinalChunk:
		return fmt.Errorf("memory chunk %d follows the last chunk", header.sequence)
	case header.sequence != l.nextSequence.Load():
		return fmt.Errorf("memory chunk has sequence number %d, expected %d", header.sequence, l.nextSequence.Load())
	}
	if err := cmp.Or(l.allocateAhead(indexes), l.pages.LoadPages(indexes, data)); err != nil {
		return err
	}
	if header.isFinal {
		if err := l.pages.Seal(); err != nil {
			return err
		}
	}
	l.nextSequence.Add(1)
	l.hasFinalChunk = header.isFinal
	l.clockShift = min(l.clockShift, receiveTime-header.sendTime)
	return nil
}

// readPages loads a chunk of package pages. It does not hold the mutex while source blocks.
func (l *chunkLoader) readPages(source io.Reader, sizeBytes int) error {
	return l.pages.ReadChunk(source, sizeBytes)
}

func (l *chunkLoader) allocateAhead(indexes []byte) error {
	if len(indexes) == 0 || len(l.memory) < hugepage.MinMemoryBytes || int(byteOrder.Uint32(indexes))*spec.PageBytes < l.allocatedBytes {
		return nil
	}
	batch := l.memory[l.allocatedBytes:min(l.allocatedBytes+hugepage.BatchBytes, len(l.memory))]
	l.allocatedBytes += len(batch)
	return hugepage.AllocateBatch(batch)
}

func (l *chunkLoader) checkComplete() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.hasFinalChunk {
		return errors.New("the last memory chunk has not arrived")
	}
	return l.pages.CheckComplete()
}
