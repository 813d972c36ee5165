package pages

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"drainless/internal/platform/buffer"
	"drainless/internal/platform/hugepage"
	"drainless/internal/virtio/guestmem"
)

// Loader applies the chunks of a Sender to memory that is initially zero. It is safe for
// concurrent use: a Sender has each page in flight on at most one connection, or orders them with a marker.
type Loader struct {
	memory []byte
	loaded *guestmem.DirtyLog
	// hasData is by huge page. The others are zero, and possibly not allocated.
	hasData []atomic.Bool
	order   loadOrder
}

// NewLoader returns a Loader for the result of hugepage.Map, which must stay mapped during each call.
func NewLoader(memory []byte) *Loader {
	return &Loader{memory: memory, loaded: guestmem.NewDirtyLog(uint64(len(memory))), hasData: make([]atomic.Bool, (len(memory)+hugepage.PageBytes-1)/hugepage.PageBytes)}
}

// Load applies a chunk without its SenderConfig.Prefix. An invalid one modifies nothing.
func (l *Loader) Load(chunk []byte) error { return l.ReadChunk(bytes.NewReader(chunk), len(chunk)) }

// ReadChunk is Load for a chunk of sizeBytes in source, and reads its pages straight into memory.
// After an error of source, some of them have changed.
func (l *Loader) ReadChunk(source io.Reader, sizeBytes int) (err error) {
	if err := l.order.beginChunk(); err != nil {
		return err
	}
	defer func() { l.order.endChunk(err == nil) }()
	if sizeBytes < headerBytes {
		return fmt.Errorf("page chunk has %d bytes, expected at least %d", sizeBytes, headerBytes)
	}
	var header [headerBytes]byte
	if _, err := io.ReadFull(source, header[:]); err != nil {
		return err
	}
	kind, numberCount := header[0], int(byteOrder.Uint16(header[1:]))
	dataBytes := sizeBytes - headerBytes - numberCount*numberBytes
	hasRuns := (kind == kindZero || kind == kindAllocate) && dataBytes == 0 && numberCount%2 == 0
	isMarker := kind == kindMarker && dataBytes == 0 && numberCount == 2
	if !hasRuns && !isMarker && (kind != kindData || dataBytes != numberCount*pageBytes) {
		return fmt.Errorf("page chunk of kind %d has %d bytes for %d numbers", kind, sizeBytes, numberCount)
	}
	numbers := buffer.Get(numberCount * numberBytes)
	defer numbers.Release()
	if _, err := io.ReadFull(source, numbers.Bytes); err != nil {
		return err
	}
	if isMarker {
		return l.order.waitForChunks(byteOrder.Uint32(numbers.Bytes), time.Duration(byteOrder.Uint32(numbers.Bytes[numberBytes:]))*time.Millisecond)
	}
	if hasRuns {
		return l.loadRuns(kind, numbers.Bytes)
	}
	return l.readPages(numbers.Bytes, source)
}

func (l *Loader) checkRun(firstPage, pageCount uint64) error {
	if firstPage+pageCount > uint64(len(l.memory))/pageBytes {
		return fmt.Errorf("page chunk has page %d, outside %d bytes of memory", firstPage+pageCount-1, len(l.memory))
	}
	return nil
}

func (l *Loader) readPages(indexes []byte, source io.Reader) error {
	for offset := 0; offset < len(indexes); offset += numberBytes {
		if err := l.checkRun(uint64(byteOrder.Uint32(indexes[offset:])), 1); err != nil {
			return err
		}
	}
	for len(indexes) > 0 {
		firstPage, pageCount := uint64(byteOrder.Uint32(indexes)), uint64(1)
		for indexes = indexes[numberBytes:]; len(indexes) > 0 && uint64(byteOrder.Uint32(indexes)) == firstPage+pageCount; pageCount++ {
			indexes = indexes[numberBytes:]
		}
		if _, err := io.ReadFull(source, l.memory[firstPage*pageBytes:][:pageCount*pageBytes]); err != nil {
			return err
		}
		l.loaded.Mark(firstPage*pageBytes, pageCount*pageBytes)
		for index := firstPage / pagesPerHugePage; index <= (firstPage+pageCount-1)/pagesPerHugePage; index++ {
			if !l.hasData[index].Load() { // A store would move the cache line between the channels.
				l.hasData[index].Store(true)
			}
		}
	}
	return nil
}

func (l *Loader) loadRuns(kind byte, runs []byte) error {
	getRun := func(offset int) (firstPage, pageCount uint64) {
		return uint64(byteOrder.Uint32(runs[offset:])), uint64(byteOrder.Uint32(runs[offset+numberBytes:]))
	}
	for offset := 0; offset < len(runs); offset += 2 * numberBytes {
		firstPage, pageCount := getRun(offset)
		if err := l.checkRun(firstPage, pageCount); err != nil {
			return err
		}
		if kind == kindAllocate && (firstPage%pagesPerHugePage != 0 || pageCount > windowPages) {
			return fmt.Errorf("page chunk allocates %d pages from page %d, expected at most %d from a multiple of %d", pageCount, firstPage, windowPages, pagesPerHugePage)
		}
	}
	for offset := 0; offset < len(runs); offset += 2 * numberBytes {
		if firstPage, pageCount := getRun(offset); kind == kindZero {
			l.clearRun(firstPage, firstPage+pageCount)
		} else if err := hugepage.AllocateBatch(l.memory[firstPage*pageBytes:][:pageCount*pageBytes]); err != nil {
			return err
		}
	}
	return nil
}

// clearRun touches no huge page that never had data, which would allocate it.
func (l *Loader) clearRun(firstPage, endPage uint64) {
	for index := firstPage; index < endPage; index++ {
		if !l.hasData[index/pagesPerHugePage].Load() {
			index |= pagesPerHugePage - 1
		} else if page := getPage(l.memory, index); !isZero(page) {
			clear(page)
		}
	}
	l.loaded.Mark(firstPage*pageBytes, (endPage-firstPage)*pageBytes)
}

// CheckComplete returns an error unless every page has been loaded at least once.
func (l *Loader) CheckComplete() error {
	if missingCount := uint64(len(l.memory))/pageBytes - l.loaded.CountPages(); missingCount > 0 {
		return fmt.Errorf("%d pages of guest memory have not arrived", missingCount)
	}
	return nil
}
