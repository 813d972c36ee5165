package engine

import (
	"iter"
	"math/bits"
)

const (
	maskWordCount = ChunkBlocks / 64
	maskBytes     = ChunkBlocks / 8
)

// blockMask is a set of offsets within a chunk.
type blockMask [maskWordCount]uint64

func (m *blockMask) hasOffset(offset uint16) bool { return m[offset/64]>>(offset%64)&1 != 0 }
func (m *blockMask) addOffset(offset uint16)      { m[offset/64] |= 1 << (offset % 64) }
func (m *blockMask) removeOffset(offset uint16)   { m[offset/64] &^= 1 << (offset % 64) }
func (m *blockMask) isEmpty() bool                { return *m == blockMask{} }

func (m *blockMask) addMask(other *blockMask) {
	for i, word := range other {
		m[i] |= word
	}
}

// countBelow returns the number of lower offsets. offset may be ChunkBlocks.
func (m *blockMask) countBelow(offset uint16) (count int) {
	for _, word := range m[:offset/64] {
		count += bits.OnesCount64(word)
	}
	if offset%64 != 0 {
		count += bits.OnesCount64(m[offset/64] << (64 - offset%64))
	}
	return count
}

// iterateOffsets yields the offsets in ascending order. The caller may remove the one that it got.
func (m *blockMask) iterateOffsets() iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		for wordIndex, word := range m {
			for ; word != 0; word &= word - 1 {
				if !yield(uint16(wordIndex*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// slotSet is a set of file slots, in the form in which a checkpoint stores it.
type slotSet []byte

func (s slotSet) hasSlot(slot uint32) bool { return int(slot/8) < len(s) && s[slot/8]>>(slot%8)&1 != 0 }

func (s *slotSet) setSlot(slot uint32, isMember bool) {
	if missingBytes := int(slot/8) + 1 - len(*s); missingBytes > 0 {
		*s = append(*s, make([]byte, missingBytes)...)
	}
	(*s)[slot/8] = (*s)[slot/8]&^(1<<(slot%8)) | encodeBool(isMember)<<(slot%8)
}
