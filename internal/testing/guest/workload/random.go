// Package workload generates the requests and the memory contents of a
// stand-in guest. Every mutable type is free of pointers, so that it can be
// stored in guest memory and migrate with it.
package workload

import "math/bits"

// increment is odd and close to 2^64 divided by the golden ratio.
const increment = 0x9e3779b97f4a7c15

// Random is a counter-based pseudorandom generator.
type Random uint64

// NewRandom returns the generator of one stream under seed.
func NewRandom(seed, stream uint64) Random {
	return Random(hashWord(hashWord(seed+increment) + (stream+1)*increment))
}

// DrawWord returns 64 random bits.
func (r *Random) DrawWord() uint64 {
	*r += increment
	return hashWord(uint64(*r))
}

// DrawIndex returns a uniform value in [0, count).
func (r *Random) DrawIndex(count uint64) uint64 {
	index, _ := bits.Mul64(r.DrawWord(), count)
	return index
}

// DrawFraction returns a uniform value in [0, 1).
func (r *Random) DrawFraction() float64 {
	return float64(r.DrawWord()>>11) / (1 << 53)
}

// hashWord folds a 128-bit product, as wyrand does. It is one multiplication,
// so filling a page runs at memory speed.
func hashWord(word uint64) uint64 {
	high, low := bits.Mul64(word, word^0xe7037ed1a0b428db)
	return high ^ low
}

// PermuteIndex maps [0, count) onto itself, one to one, in an order that key
// selects. It needs no table.
func PermuteIndex(index, count, key uint64) uint64 {
	width := bits.Len64(count - 1)
	mask := uint64(1)<<width - 1
	shift := width/2 + 1
	// Each operation is a bijection on width bits. A result outside the range is
	// permuted again, which ends because the cycle returns to index.
	for {
		for round := range 3 {
			index = (index + bits.RotateLeft64(key, 21*round)) * increment & mask
			index ^= index >> shift
		}
		if index < count {
			return index
		}
	}
}
