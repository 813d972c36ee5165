package guest

import (
	"math"
	"math/bits"

	"drainless/internal/virtio/guestmem"
	"drainless/internal/vmm/standin/spec"
)

// bitmap is a bit array in guest memory. It marks the words that it changes dirty.
type bitmap struct {
	words   []uint64
	address uint64
	memory  *guestmem.Memory
}

func newBitmap(bytes []byte, memory *guestmem.Memory, area spec.Area) bitmap {
	return bitmap{words: getArray[uint64](bytes, area), address: area.Address, memory: memory}
}

// assignRange gives value to the bits in [start, end) and returns how many changed.
func (b *bitmap) assignRange(start, end uint64, value bool) (changedCount uint64) {
	for start < end {
		wordIndex := start / 64
		bitCount := min(end-start, 64-start%64)
		mask := uint64(math.MaxUint64) >> (64 - bitCount) << (start % 64)
		changed := b.words[wordIndex] & mask
		if value {
			changed ^= mask
		}
		if changed != 0 {
			b.words[wordIndex] ^= changed
			b.memory.MarkDirty(b.address+8*wordIndex, 8)
			changedCount += uint64(bits.OnesCount64(changed))
		}
		start += bitCount
	}
	return changedCount
}

// findBit returns the first index in [start, end) whose bit has value, or end.
func (b *bitmap) findBit(start, end uint64, value bool) uint64 {
	for start < end {
		word := b.words[start/64]
		if !value {
			word = ^word
		}
		if word >>= start % 64; word != 0 {
			return min(start+uint64(bits.TrailingZeros64(word)), end)
		}
		start += 64 - start%64
	}
	return end
}

// allocateRange sets the lowest run of count clear bits below end. Reusing low
// addresses keeps the set of pages that I/O dirties small.
func (b *bitmap) allocateRange(count, end uint64) (start uint64, isAllocated bool) {
	for {
		if start = b.findBit(start, end, false); start+count > end {
			return 0, false
		}
		runEnd := b.findBit(start, start+count, true)
		if runEnd == start+count {
			b.assignRange(start, runEnd, true)
			return start, true
		}
		start = runEnd
	}
}

func (b *bitmap) countBits() (count uint64) {
	for _, word := range b.words {
		count += uint64(bits.OnesCount64(word))
	}
	return count
}
