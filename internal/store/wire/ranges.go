package wire

import (
	"cmp"
	"slices"
)

// MergeRanges sorts ranges and joins those that touch, in place. If more than
// MaxRangeCount remain, it also joins the nearest ones, so the result covers
// every block of the input and possibly others.
func MergeRanges(ranges []Range) []Range {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.FirstBlock, b.FirstBlock) })
	for maxGap := uint64(0); ; maxGap = 2*maxGap + 1 {
		merged := ranges[:0]
		for _, next := range ranges {
			if last := len(merged) - 1; last >= 0 && next.FirstBlock <= merged[last].GetEnd()+maxGap {
				merged[last].BlockCount = max(merged[last].GetEnd(), next.GetEnd()) - merged[last].FirstBlock
			} else {
				merged = append(merged, next)
			}
		}
		if ranges = merged; len(ranges) <= MaxRangeCount {
			return ranges
		}
	}
}

// IsWithin reports whether the range is not empty and ends at or before blockCount.
func (r Range) IsWithin(blockCount uint64) bool {
	return r.BlockCount > 0 && r.FirstBlock < blockCount && r.BlockCount <= blockCount-r.FirstBlock
}
