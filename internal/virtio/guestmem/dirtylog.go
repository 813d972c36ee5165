package guestmem

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"sync/atomic"
	"unsafe"
)

const (
	wordBytes    = 8
	pagesPerWord = 64
)

// DirtyLog is the vhost-user dirty bitmap: page p is bit p%8 of byte p/8. All
// access is atomic, so processes can share it.
type DirtyLog struct {
	words   []atomic.Uint64
	mapping *mapping
	// fileOffset is that of words in mapping.
	fileOffset uint64
}

// GetDirtyLogBytes returns the size of a log for guest addresses below memoryBytes.
func GetDirtyLogBytes(memoryBytes uint64) uint64 {
	const coveredBytesPerWord = pagesPerWord * PageBytes
	return (memoryBytes + coveredBytesPerWord - 1) / coveredBytesPerWord * wordBytes
}

// NewDirtyLog returns a private, clear log for guest addresses below memoryBytes.
func NewDirtyLog(memoryBytes uint64) *DirtyLog {
	return &DirtyLog{words: make([]atomic.Uint64, GetDirtyLogBytes(memoryBytes)/wordBytes)}
}

// WrapDirtyLog uses bytes as the bitmap. Its address and length must be multiples of 8.
func WrapDirtyLog(bytes []byte) (*DirtyLog, error) {
	pointer := unsafe.Pointer(unsafe.SliceData(bytes))
	if len(bytes) == 0 || len(bytes)%wordBytes != 0 || uintptr(pointer)%wordBytes != 0 {
		return nil, fmt.Errorf("a dirty log of %d bytes is not a sequence of aligned 64-bit words", len(bytes))
	}
	return &DirtyLog{words: unsafe.Slice((*atomic.Uint64)(pointer), len(bytes)/wordBytes)}, nil
}

// MapDirtyLog maps a bitmap from fd. The caller keeps ownership of the descriptor.
func MapDirtyLog(fd int, offset, sizeBytes uint64) (*DirtyLog, error) {
	mapping, err := mapFile(fd, offset, sizeBytes, nil)
	if err != nil {
		return nil, fmt.Errorf("dirty log: %w", err)
	}
	dirtyLog, err := WrapDirtyLog(mapping.bytes[offset:][:sizeBytes])
	if err != nil {
		return nil, errors.Join(err, mapping.release())
	}
	dirtyLog.mapping, dirtyLog.fileOffset = mapping, offset
	return dirtyLog, nil
}

// Close unmaps a log that MapDirtyLog returned.
func (l *DirtyLog) Close() error {
	mapping := l.mapping
	if mapping == nil {
		return nil
	}
	l.words, l.mapping = nil, nil
	return mapping.release()
}

func (l *DirtyLog) getCoveredBytes() uint64 {
	return uint64(len(l.words)) * pagesPerWord * PageBytes
}

// Mark sets the bit of every page in a range that the log covers. Call it after
// the write: the reader clears a bit before it copies the page.
func (l *DirtyLog) Mark(address, length uint64) {
	if length == 0 {
		return
	}
	firstPage, lastPage := address/PageBytes, (address+length-1)/PageBytes
	for wordIndex := firstPage / pagesPerWord; wordIndex <= lastPage/pagesPerWord; wordIndex++ {
		mask := uint64(math.MaxUint64)
		if wordIndex == firstPage/pagesPerWord {
			mask <<= firstPage % pagesPerWord
		}
		if wordIndex == lastPage/pagesPerWord {
			mask &= math.MaxUint64 >> (pagesPerWord - 1 - lastPage%pagesPerWord)
		}
		l.words[wordIndex].Or(mask)
	}
}

// CountPages returns the number of dirty pages.
func (l *DirtyLog) CountPages() uint64 {
	pageCount := 0
	for index := range l.words {
		pageCount += bits.OnesCount64(l.words[index].Load())
	}
	return uint64(pageCount)
}

// MoveTo clears the log and marks its dirty pages in target, which has the same size.
func (l *DirtyLog) MoveTo(target *DirtyLog) {
	for index := range l.words {
		if l.words[index].Load() != 0 {
			target.words[index].Or(l.words[index].Swap(0))
		}
	}
}

// CollectPages clears the log and appends the numbers of the dirty pages to
// pages, in ascending order.
func (l *DirtyLog) CollectPages(pages []uint64) []uint64 {
	return l.CollectRange(pages, 0, uint64(len(l.words))*pagesPerWord)
}

// CollectRange is CollectPages for the covered part of a range. Both numbers are multiples of 64.
func (l *DirtyLog) CollectRange(pages []uint64, firstPage, pageCount uint64) []uint64 {
	for index := int(firstPage / pagesPerWord); index < min(int((firstPage+pageCount)/pagesPerWord), len(l.words)); index++ {
		if l.words[index].Load() == 0 {
			continue
		}
		for word := l.words[index].Swap(0); word != 0; word &= word - 1 {
			pages = append(pages, uint64(index*pagesPerWord+bits.TrailingZeros64(word)))
		}
	}
	return pages
}
