package engine

import (
	"errors"
	"math"
	"math/bits"
)

// This file reads the records from before firstPagedFormatVersion, whose checkpoints have the whole index.

const leafBlocks = 16

// widenLocation converts a location of 32 bits.
func widenLocation(l location) location {
	if l == math.MaxUint32 {
		return lostLocation
	}
	return l
}

// applyUnpagedChunkImage buffers every entry. Maintain merges them later. The record has the chunk's index
// and base, a mask of leaves, and for each leaf a mask of its blocks and their entries.
func (x *index) applyUnpagedChunkImage(d *decoder, s *segment) error {
	chunkIndex := uint64(d.readUint32())
	if chunkIndex >= maxChunkCount {
		return errors.New("chunk index is out of range")
	}
	x.replayed.recordImage(s, chunkIndex+1)
	c := x.ensureChunk(s, chunkIndex)
	x.beginChange(c)
	var previous []entry
	if c.detail != nil {
		previous = c.detail.entries
	}
	c.base, c.detail = d.readVersion(), nil
	c.digest = totalWeight * hashVersion(c.base)
	leafMask := d.readUint64()
	if leafMask != 0 {
		c.detail = &chunkDetail{entries: resizeCompactly(previous, bits.OnesCount64(leafMask)*leafBlocks)[:0]}
		x.addDetailUsage(c.detail, 1)
	}
	for ; leafMask != 0; leafMask &= leafMask - 1 {
		for entryMask := d.readUint16(); entryMask != 0; entryMask &= entryMask - 1 {
			offset, stored := uint16(bits.TrailingZeros64(leafMask)*leafBlocks+bits.TrailingZeros16(entryMask)), d.readEntry(d.readVersion())
			if stored.location != zeroLocation {
				x.putSettled(s, c.getBlock(offset), stored, true)
			} else { // Only minFormatVersion has entries for zeros.
				x.putZeroRun(s, c, zeroRun{stored.version, offset, offset + 1})
			}
		}
	}
	return nil
}

// skipUnpagedChunkImage reads past the fields of a recordUnpagedChunkImage.
func (d *decoder) skipUnpagedChunkImage() {
	d.readBytes(4 + versionBytes)
	for range bits.OnesCount64(d.readUint64()) {
		d.readBytes(bits.OnesCount16(d.readUint16()) * (versionBytes + 4 + d.getLocationBytes()))
	}
}

func (d *decoder) getLocationBytes() int {
	if d.formatVersion < firstPagedFormatVersion {
		return 4
	}
	return locationBytes
}
