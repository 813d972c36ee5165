package standin

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"sync"
	"time"

	"drainless/internal/platform/clock"
	"drainless/internal/platform/hugepage"
	"drainless/internal/vmm/standin/spec"
)

const hugePagesPerBatch = hugepage.BatchBytes / hugepage.PageBytes

// chunkLoader is the destination side of one memory transfer. It allocates memory a
// batch at a time, when the first chunk for that batch arrives.
//
// load and any number of loadChannel calls may run at once. The source sends a page once per
// round, and starts a round when the previous one is loaded, so their order does not matter.
type chunkLoader struct {
	memory []byte
	// nextSequence is that of the attempt's stream. Only the caller of load uses it.
	nextSequence uint32

	mutex         sync.Mutex
	hasFinalChunk bool
	// openChunkCount counts the chunks that are in loadedPages and not completely in memory.
	openChunkCount   int
	loadedPages      []uint64
	missingPageCount int
	// isHole is by huge page, and isAllocated by batch.
	isHole, isAllocated []bool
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
		isHole:           make([]bool, (len(memory)+hugepage.PageBytes-1)/hugepage.PageBytes),
		isAllocated:      make([]bool, (len(memory)+hugepage.BatchBytes-1)/hugepage.BatchBytes),
		clockShift:       math.MaxInt64,
	}
}

// mapAllocated maps the first sizeBytes, which the guest has allocated in whole batches.
func (l *chunkLoader) mapAllocated(sizeBytes int) error {
	for offset := 0; offset < sizeBytes; offset += hugepage.BatchBytes {
		l.isAllocated[offset/hugepage.BatchBytes] = true
	}
	return hugepage.Populate(l.memory[:sizeBytes])
}

// load applies a chunk of the attempt's stream. An invalid one modifies nothing.
func (l *chunkLoader) load(chunk []byte, receiveTime time.Duration) error {
	header, pageCount, err := parseChunkHeader(chunk, chunkFinal)
	if err != nil {
		return err
	}
	pagesOffset := chunkHeaderBytes + pageCount*pageIndexBytes
	if pageCount > maxChunkPages || len(chunk) != pagesOffset+pageCount*spec.PageBytes {
		return fmt.Errorf("memory chunk has %d bytes for %d pages", len(chunk), pageCount)
	}
	indexes, err := appendIndexes(make([]uint64, 0, maxChunkPages), header, chunk[chunkHeaderBytes:pagesOffset])
	if err == nil {
		err = l.openChunk(header, l.nextSequence, indexes, receiveTime)
	}
	if err != nil {
		return err
	}
	l.nextSequence++
	for run := range iterateRuns(l.memory, indexes, spec.PageBytes) {
		pagesOffset += copy(run, chunk[pagesOffset:])
	}
	l.closeChunk()
	return nil
}

// loadChannel applies the chunks of channel until it ends. Long runs of pages go
// straight from the channel to guest memory.
func (l *chunkLoader) loadChannel(channel io.ReadWriter) error {
	reader := bufio.NewReaderSize(channel, channelBufferBytes)
	encoded := make([]byte, maxChannelChunkPages*pageIndexBytes)
	var indexes []uint64
	for sequence := uint32(0); ; sequence++ {
		if _, err := io.ReadFull(reader, encoded[:chunkHeaderBytes]); errors.Is(err, io.EOF) {
			return nil // A source that needs the channel fails by itself.
		} else if err != nil {
			return err
		}
		header, indexCount, err := parseChunkHeader(encoded, chunkSync)
		if err != nil {
			return err
		} else if indexCount > maxChannelChunkPages {
			return fmt.Errorf("memory chunk has %d indexes, expected at most %d", indexCount, maxChannelChunkPages)
		}
		if _, err := io.ReadFull(reader, encoded[:indexCount*pageIndexBytes]); err != nil {
			return err
		}
		if indexes, err = appendIndexes(indexes[:0], header, encoded[:indexCount*pageIndexBytes]); err != nil {
			return err
		}
		if err := l.openChunk(header, sequence, indexes, clock.Now()); err != nil {
			return err
		}
		if header.kind.hasPages() {
			for run := range iterateRuns(l.memory, indexes, spec.PageBytes) {
				if _, err := io.ReadFull(reader, run); err != nil {
					return err
				}
			}
		}
		if l.closeChunk(); header.kind == chunkSync {
			if _, err := channel.Write([]byte{byte(chunkSync)}); err != nil {
				return err
			}
		}
	}
}

// openChunk records a chunk and allocates its memory. The caller then copies its pages and calls closeChunk.
func (l *chunkLoader) openChunk(header chunkHeader, expectedSequence uint32, indexes []uint64, receiveTime time.Duration) error {
	unallocated, err := l.recordChunk(header, expectedSequence, indexes, receiveTime)
	for _, memory := range unallocated {
		err = errors.Join(err, hugepage.Allocate(memory))
	}
	return err
}

func (l *chunkLoader) recordChunk(header chunkHeader, expectedSequence uint32, indexes []uint64, receiveTime time.Duration) (unallocated [][]byte, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case header.memoryBytes != uint64(len(l.memory)):
		return nil, fmt.Errorf("memory chunk is for a guest of %d bytes, expected %d", header.memoryBytes, len(l.memory))
	case l.hasFinalChunk:
		return nil, fmt.Errorf("memory chunk %d follows the last chunk", header.sequence)
	case header.sequence != expectedSequence:
		return nil, fmt.Errorf("memory chunk has sequence number %d, expected %d", header.sequence, expectedSequence)
	}
	l.openChunkCount++
	l.hasFinalChunk = header.kind == chunkFinal
	l.clockShift = min(l.clockShift, receiveTime-header.sendTime)
	for _, index := range indexes {
		if header.kind.hasPages() {
			l.markLoaded(index/64, 1<<(index%64))
		} else {
			l.zeroHugePage(index)
		}
		if batchIndex := index * header.kind.getUnitBytes() / hugepage.BatchBytes; header.kind == chunkHoles {
			l.isHole[index] = true
		} else if !l.isAllocated[batchIndex] {
			l.isAllocated[batchIndex] = true
			unallocated = l.appendBatchRanges(unallocated, int(batchIndex))
		}
	}
	return unallocated, nil
}

// markLoaded reports whether any page of mask was loaded before.
func (l *chunkLoader) markLoaded(wordIndex, mask uint64) bool {
	previous := l.loadedPages[wordIndex]
	l.loadedPages[wordIndex] |= mask
	l.missingPageCount -= bits.OnesCount64(mask &^ previous)
	return previous&mask != 0
}

// zeroHugePage touches no memory unless an earlier chunk has named it.
func (l *chunkLoader) zeroHugePage(index uint64) {
	const wordCoveredBytes = 64 * spec.PageBytes
	for offset := index * hugepage.PageBytes; offset < (index+1)*hugepage.PageBytes; offset += wordCoveredBytes {
		if l.markLoaded(offset/wordCoveredBytes, math.MaxUint64) {
			clear(l.memory[offset:][:wordCoveredBytes])
		}
	}
}

// appendBatchRanges appends the memory between the holes of a batch.
func (l *chunkLoader) appendBatchRanges(ranges [][]byte, batchIndex int) [][]byte {
	startIndex := batchIndex * hugePagesPerBatch
	endIndex := min(startIndex+hugePagesPerBatch, len(l.isHole))
	for index := startIndex; index <= endIndex; index++ {
		if index < endIndex && !l.isHole[index] {
			continue
		}
		if index > startIndex {
			ranges = append(ranges, l.memory[startIndex*hugepage.PageBytes:min(index*hugepage.PageBytes, len(l.memory))])
		}
		startIndex = index + 1
	}
	return ranges
}

func (l *chunkLoader) closeChunk() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.openChunkCount--
}

// checkComplete succeeds only once no chunk can modify the loader or the memory.
func (l *chunkLoader) checkComplete() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case !l.hasFinalChunk:
		return errors.New("the last memory chunk has not arrived")
	case l.openChunkCount != 0:
		return fmt.Errorf("%d memory chunks have arrived in part", l.openChunkCount)
	case l.missingPageCount != 0:
		return fmt.Errorf("%d pages of guest memory have not arrived", l.missingPageCount)
	}
	return nil
}
