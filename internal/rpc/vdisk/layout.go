package vdisk

import (
	"cmp"
	"fmt"
	"iter"
)

// DefaultStripeBytes is the stripe unit of a new disk. A read or write spans at most two.
const DefaultStripeBytes = MaxDataBlocks * BlockBytes

// maxSegmentBytes keeps chunk numbers within 32 bits.
const maxSegmentBytes = 1 << 50

// Layout maps the blocks of a disk to its segments: stripe unit i belongs to segment
// i modulo the segment count. Its methods require that Validate succeeds.
type Layout struct {
	DiskBytes uint64
	// SegmentBytes bounds the size of a segment. The disk has as few segments as that allows.
	SegmentBytes uint64
	// StripeBytes is the size of a stripe unit. Zero means SegmentBytes, so that each
	// segment is one contiguous range of the disk.
	StripeBytes uint64
}

// SegmentRange is a contiguous range of blocks of one segment.
type SegmentRange struct {
	SegmentIndex int
	// FirstBlock counts from the start of the segment.
	FirstBlock, BlockCount uint64
}

// NewStripedLayout stripes diskBytes over segmentCount segments. The result may have
// fewer if the disk has less than segmentCount² stripe units.
func NewStripedLayout(diskBytes, stripeBytes uint64, segmentCount int) Layout {
	return Layout{diskBytes, divideRoundingUp(diskBytes, stripeBytes*uint64(segmentCount)) * stripeBytes, stripeBytes}
}

func divideRoundingUp(dividend, divisor uint64) uint64 { return (dividend + divisor - 1) / divisor }

// Validate checks the sizes and the segment count.
func (l Layout) Validate() error {
	switch {
	case l.SegmentBytes == 0 || l.SegmentBytes%BlockBytes != 0 || l.SegmentBytes > maxSegmentBytes:
		return fmt.Errorf("segment_bytes %d is not a multiple of %d between 1 and %d", l.SegmentBytes, BlockBytes, uint64(maxSegmentBytes))
	case l.DiskBytes == 0 || l.DiskBytes > l.SegmentBytes*MaxSegmentCount:
		return fmt.Errorf("disk_bytes %d does not fill between 1 and %d segments", l.DiskBytes, MaxSegmentCount)
	case l.StripeBytes != 0 && (l.StripeBytes%BlockBytes != 0 || l.SegmentBytes%l.StripeBytes != 0):
		return fmt.Errorf("stripe_bytes %d is not a multiple of %d that divides segment_bytes %d", l.StripeBytes, BlockBytes, l.SegmentBytes)
	}
	return nil
}

// GetSegmentCount returns the number of segments of the disk.
func (l Layout) GetSegmentCount() int { return int(divideRoundingUp(l.DiskBytes, l.SegmentBytes)) }

// GetDiskBlocks returns the number of blocks of the disk, a partial one included.
func (l Layout) GetDiskBlocks() uint64 { return divideRoundingUp(l.DiskBytes, BlockBytes) }

// GetStripeBlocks returns the number of blocks of a stripe unit.
func (l Layout) GetStripeBlocks() uint64 { return cmp.Or(l.StripeBytes, l.SegmentBytes) / BlockBytes }

// GetSegmentBlocks returns the number of blocks of a segment.
func (l Layout) GetSegmentBlocks(segmentIndex int) uint64 {
	return l.CountBlocksBefore(segmentIndex, l.GetDiskBlocks())
}

// CountBlocksBefore returns how many blocks of a segment precede diskBlock on the disk.
func (l Layout) CountBlocksBefore(segmentIndex int, diskBlock uint64) uint64 {
	stripeBlocks := l.GetStripeBlocks()
	rowBlocks, unitStart := stripeBlocks*uint64(l.GetSegmentCount()), stripeBlocks*uint64(segmentIndex)
	return diskBlock/rowBlocks*stripeBlocks + min(max(diskBlock%rowBlocks, unitStart)-unitStart, stripeBlocks)
}

// GetDiskBlock returns the block of the disk that segmentBlock of a segment stores.
func (l Layout) GetDiskBlock(segmentIndex int, segmentBlock uint64) uint64 {
	stripeBlocks := l.GetStripeBlocks()
	return (segmentBlock/stripeBlocks*uint64(l.GetSegmentCount())+uint64(segmentIndex))*stripeBlocks + segmentBlock%stripeBlocks
}

// LocateRange returns the part of a range of the disk that lies in the stripe unit of firstBlock.
func (l Layout) LocateRange(firstBlock, blockCount uint64) SegmentRange {
	stripeBlocks, segmentCount := l.GetStripeBlocks(), uint64(l.GetSegmentCount())
	unit, offset := firstBlock/stripeBlocks, firstBlock%stripeBlocks
	return SegmentRange{int(unit % segmentCount), unit/segmentCount*stripeBlocks + offset, min(blockCount, stripeBlocks-offset)}
}

// SplitByUnit yields a range of the disk in order, as one part per stripe unit.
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
		remainingCount := l.GetSegmentCount()
		for part := range l.SplitByUnit(firstBlock, blockCount) {
			part.BlockCount = l.CountBlocksBefore(part.SegmentIndex, firstBlock+blockCount) - part.FirstBlock
			if remainingCount--; !yield(part) || remainingCount == 0 {
				return
			}
		}
	}
}
