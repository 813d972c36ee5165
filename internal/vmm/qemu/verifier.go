package qemu

import (
	"hash/maphash"
	"math"
	"runtime"
	"slices"
	"sync"
)

// verifyBatchCount is the least number of pages that is worth a goroutine.
const verifyBatchCount = 512

var zeroPage [pageBytes]byte

// pageVerifier finds the writes that TCG's dirty tracking has missed. A bitmap sync clears a page's
// dirty bit, and can leave a vCPU with a TLB entry that lets it write without setting that bit again.
// Only a page that was dirty at a sync has such an entry, and QEMU sends each of those once more. So
// it is enough to compare them with what was sent. See journal/tcg-stale-pages.md.
type pageVerifier struct {
	memory []byte
	// tailIndex is the first page that the first round may send after the second sync.
	tailIndex uint32
	seed      maphash.Seed

	mutex sync.Mutex
	// sentPages has the pages that may have such an entry.
	sentPages  map[uint32]sentPage
	generation int
}

type sentPage struct {
	index      uint32
	hash       uint64
	generation int
}

func newPageVerifier(memory []byte, tailIndex uint32) *pageVerifier {
	return &pageVerifier{memory: memory, tailIndex: tailIndex, seed: maphash.MakeSeed(), sentPages: map[uint32]sentPage{}}
}

func (v *pageVerifier) getPage(index uint32) []byte {
	return v.memory[int(index)*pageBytes:][:pageBytes]
}

// recordPage takes nil data for a zero page.
func (v *pageVerifier) recordPage(index uint32, data []byte, isRepeated bool) {
	if !isRepeated && index < v.tailIndex {
		return // All TLBs are flushed after the first sync.
	}
	if data == nil {
		data = zeroPage[:]
	}
	hash := maphash.Bytes(v.seed, data)
	runtime.KeepAlive(v.getPage(index)[0]) // The page fault precedes the pause.
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.sentPages[index] = sentPage{index, hash, v.generation}
}

// endGeneration returns a number that covers the pages recorded so far.
func (v *pageVerifier) endGeneration() int {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.generation++
	return v.generation - 1
}

// verifyAllPages is verifyPages for a paused guest.
func (v *pageVerifier) verifyAllPages() (changedIndexes []uint32) { return v.verifyPages(math.MaxInt) }

// verifyPages returns the pages up to generation that differ from what was sent, and forgets the
// others. The guest must be paused, or all its TLB entries have been reset since that generation ended.
func (v *pageVerifier) verifyPages(generation int) (changedIndexes []uint32) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	var pages []sentPage
	remaining := map[uint32]sentPage{}
	for index, page := range v.sentPages {
		if page.generation <= generation {
			pages = append(pages, page)
		} else {
			remaining[index] = page
		}
	}
	batches := slices.Collect(slices.Chunk(pages, max(verifyBatchCount, len(pages)/runtime.GOMAXPROCS(0))))
	var workers sync.WaitGroup
	for batchIndex, batch := range batches {
		workers.Go(func() {
			batches[batchIndex] = slices.DeleteFunc(batch, func(page sentPage) bool { return maphash.Bytes(v.seed, v.getPage(page.index)) == page.hash })
		})
	}
	workers.Wait()
	for _, page := range slices.Concat(batches...) {
		remaining[page.index], changedIndexes = page, append(changedIndexes, page.index)
	}
	v.sentPages = remaining
	return changedIndexes
}
