package wire

import (
	"cmp"
	"slices"
)

// UniteRanges sorts ranges and joins those that touch, in place.
func UniteRanges(ranges []Range) []Range {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.FirstBlock, b.FirstBlock) })
	return joinSortedRanges(ranges, 0)
}

// MergeRanges is UniteRanges for a Body. If more than MaxRangeCount remain, it also joins
// the nearest ones, so the result covers every block of the input and possibly others.
func MergeRanges(ranges []Range) []Range {
	ranges = UniteRanges(ranges)
	for maxGap := uint64(1); len(ranges) > MaxRangeCount; maxGap = 2*maxGap + 1 {
		ranges = joinSortedRanges(ranges, maxGap)
	}
	return ranges
}

func joinSortedRanges(ranges []Range, maxGap uint64) []Range {
	merged := ranges[:0]
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next.FirstBlock <= merged[last].GetEnd()+maxGap {
			merged[last].BlockCount = max(merged[last].GetEnd(), next.GetEnd()) - merged[last].FirstBlock
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// IsWithin reports whether the range is not empty and ends at or before blockCount.
func (r Range) IsWithin(blockCount uint64) bool {
	return r.BlockCount > 0 && r.FirstBlock < blockCount && r.BlockCount <= blockCount-r.FirstBlock
}
