package standin

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"drainless/internal/vmm/pages"
	"drainless/internal/vmm/standin/spec"
)

// A chunk that begins with pagesChunkVersion belongs to package pages. The others
// only carry the time and end the transfer.
const pagesChunkVersion = 2

// Such a chunk is only a header. All integers are little-endian.
//
//	offset  bytes  field
//	0       1      spec.LayoutVersion
//	1       1      1 in the last chunk, else 0
//	2       2      zero
//	4       4      sequence number, from 0
//	8       8      size of guest memory
//	16      8      the source's monotonic time
const chunkHeaderBytes = 24

var byteOrder = binary.LittleEndian

type chunkHeader struct {
	isFinal     bool
	sequence    uint32
	memoryBytes uint64
	sendTime    time.Duration
}

func appendChunkHeader(chunk []byte, header chunkHeader) []byte {
	var finalFlag byte
	if header.isFinal {
		finalFlag = 1
	}
	chunk = byteOrder.AppendUint32(append(chunk, spec.LayoutVersion, finalFlag, 0, 0), header.sequence)
	chunk = byteOrder.AppendUint64(chunk, header.memoryBytes)
	return byteOrder.AppendUint64(chunk, uint64(header.sendTime))
}

func parseChunk(chunk []byte) (chunkHeader, error) {
	switch {
	case len(chunk) != chunkHeaderBytes:
		return chunkHeader{}, fmt.Errorf("memory chunk has %d bytes, expected %d", len(chunk), chunkHeaderBytes)
	case chunk[0] != spec.LayoutVersion:
		return chunkHeader{}, fmt.Errorf("memory chunk has version %d, expected %d", chunk[0], spec.LayoutVersion)
	case chunk[1] > 1 || byteOrder.Uint16(chunk[2:]) != 0:
		return chunkHeader{}, fmt.Errorf("memory chunk has unknown flags %#x", chunk[1:4])
	}
	return chunkHeader{
		isFinal:     chunk[1] == 1,
		sequence:    byteOrder.Uint32(chunk[4:]),
		memoryBytes: byteOrder.Uint64(chunk[8:]),
		sendTime:    time.Duration(byteOrder.Uint64(chunk[16:])),
	}, nil
}

// chunkLoader is the destination side of one memory transfer. It is safe for concurrent use.
type chunkLoader struct {
	memory       []byte
	pages        *pages.Loader
	nextSequence atomic.Uint32

	mutex         sync.Mutex
	hasFinalChunk bool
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
	header, err := parseChunk(chunk)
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

func (l *chunkLoader) checkComplete() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.hasFinalChunk {
		return errors.New("the last memory chunk has not arrived")
	}
	return l.pages.CheckComplete()
}
