package vdisk

import (
	"fmt"
	"iter"

	"drainless/internal/platform/intmath"
)

// StripeBytes is the stripe unit of a new disk. A read or write spans at most two.
const StripeBytes = MaxDataBlocks * BlockBytes

// maxSegmentBytes keeps chunk numbers within 32 bits.
const maxSegmentBytes = 1 << 50

// Layout maps the blocks of a disk to its segments: unit i belongs to segment i modulo SegmentCount.
// A contiguous disk has one unit per segment until it grows. The mapping does not depend on DiskBytes.
type Layout struct {
	DiskBytes, UnitBytes uint64
	SegmentCount         int
}

// SegmentRange is a contiguous range of the blocks of one segment.
type SegmentRange struct {
	SegmentIndex int
	// FirstBlock counts from the start of the segment.
	FirstBlock, BlockCount uint64
}

// GetGrownLayout is GetLayout with the current size of the disk.
func (c *SegmentConfig) GetGrownLayout() Layout {
	layout := c.GetLayout()
	layout.DiskBytes = max(c.DiskBytes, c.GrownBytes)
	return layout
}

// GetLayout returns the layout at the disk's creation, which is the same in all of its configurations. It requires that ValidateLayout succeeds.
func (c *SegmentConfig) GetLayout() Layout {
	if c.StripeBytes != 0 {
		return Layout{c.DiskBytes, c.StripeBytes, int(c.SegmentCount)}
	}
	if c.DiskBytes <= c.SegmentBytes {
		return Layout{c.DiskBytes, maxSegmentBytes, 1}
	}
	return Layout{c.DiskBytes, c.SegmentBytes, int(intmath.DivideRoundingUp(c.DiskBytes, c.SegmentBytes))}
}

// ValidateLayout checks that the sizes give each of at most MaxSegmentCount segments a block, and that Index names one.
func (c *SegmentConfig) ValidateLayout() error {
	unitName, unitBytes := "segment_bytes", c.SegmentBytes
	if c.StripeBytes != 0 {
		unitName, unitBytes = "stripe_bytes", c.StripeBytes
	}
	switch segmentCount := uint64(c.SegmentCount); {
	case unitBytes == 0 || unitBytes%BlockBytes != 0 || unitBytes > maxSegmentBytes:
		return fmt.Errorf("%s %d is not a multiple of %d between 1 and %d", unitName, unitBytes, BlockBytes, uint64(maxSegmentBytes))
	case c.StripeBytes == 0 && segmentCount != 0, c.StripeBytes != 0 && (c.SegmentBytes != 0 || segmentCount < 2 || segmentCount > MaxSegmentCount):
		return fmt.Errorf("stripe_bytes is %d and segment_count %d, expected either 2 to %d striped segments or segment_bytes", c.StripeBytes, segmentCount, MaxSegmentCount)
	case c.StripeBytes == 0 && (c.DiskBytes == 0 || c.DiskBytes > c.SegmentBytes*MaxSegmentCount):
		return fmt.Errorf("disk_bytes %d does not fill between 1 and %d segments", c.DiskBytes, MaxSegmentCount)
	case c.StripeBytes != 0 && (c.DiskBytes <= (segmentCount-1)*c.StripeBytes || c.DiskBytes > maxSegmentBytes):
		return fmt.Errorf("disk_bytes %d does not reach each of %d segments, or exceeds %d", c.DiskBytes, segmentCount, uint64(maxSegmentBytes))
	case c.GrownBytes != 0 && (c.GrownBytes <= c.DiskBytes || c.GrownBytes > maxSegmentBytes):
		return fmt.Errorf("grown_bytes %d is not between disk_bytes %d and %d", c.GrownBytes, c.DiskBytes, uint64(maxSegmentBytes))
	case int64(c.Index) >= int64(c.GetLayout().SegmentCount):
		return fmt.Errorf("index %d is beyond disk_bytes %d", c.Index, c.DiskBytes)
	}
	return nil
}

// GetDiskBlocks returns the number of blocks of the disk, a partial one included.
func (l Layout) GetDiskBlocks() uint64 { return intmath.DivideRoundingUp(l.DiskBytes, BlockBytes) }

// GetSegmentBlocks returns the number of blocks of a segment. No segment has more than the first.
func (l Layout) GetSegmentBlocks(segmentIndex int) uint64 {
	return l.countBlocksBefore(segmentIndex, l.GetDiskBlocks())
}

// countBlocksBefore returns how many blocks of a segment precede diskBlock on the disk.
func (l Layout) countBlocksBefore(segmentIndex int, diskBlock uint64) uint64 {
	unitBlocks := l.UnitBytes / BlockBytes
	rowBlocks, unitStart := unitBlocks*uint64(l.SegmentCount), unitBlocks*uint64(segmentIndex)
	return diskBlock/rowBlocks*unitBlocks + min(max(diskBlock%rowBlocks, unitStart)-unitStart, unitBlocks)
}

// GetDiskBlock returns the block of the disk that segmentBlock of a segment stores.
func (l Layout) GetDiskBlock(segmentIndex int, segmentBlock uint64) uint64 {
	unitBlocks := l.UnitBytes / BlockBytes
	return (segmentBlock/unitBlocks*uint64(l.SegmentCount)+uint64(segmentIndex))*unitBlocks + segmentBlock%unitBlocks
}

// LocateRange returns the part of a range of the disk that lies in the unit of firstBlock.
func (l Layout) LocateRange(firstBlock, blockCount uint64) SegmentRange {
	unitBlocks, segmentCount := l.UnitBytes/BlockBytes, uint64(l.SegmentCount)
	unit, offset := firstBlock/unitBlocks, firstBlock%unitBlocks
	return SegmentRange{int(unit % segmentCount), unit/segmentCount*unitBlocks + offset, min(blockCount, unitBlocks-offset)}
}

// SplitByUnit yields a range of the disk in order, as one part per unit.
func (l Layout) SplitByUnit(firstBlock, blockCount uint64) iter.Seq[SegmentRange] {
	return func(yield func(SegmentRange) bool) {
		for offset := uint64(0); offset < blockCount; {
			part := l.LocateRange(firstBlock+offset, blockCount-offset)
			if offset += part.BlockCount; !yield(part) {
				return
			}
		}
	}
}

// SplitBySegment yields a range of the disk as one part per segment that it touches.
func (l Layout) SplitBySegment(firstBlock, blockCount uint64) iter.Seq[SegmentRange] {
	return func(yield func(SegmentRange) bool) {
		remainingCount := l.SegmentCount
		for part := range l.SplitByUnit(firstBlock, blockCount) {
			part.BlockCount = l.countBlocksBefore(part.SegmentIndex, firstBlock+blockCount) - part.FirstBlock
			if remainingCount--; !yield(part) || remainingCount == 0 {
				return
			}
		}
	}
}
