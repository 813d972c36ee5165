package engine

import (
	"fmt"
	"math/bits"
	"slices"

	"drainless/internal/rpc/vdisk"
)

// This file has the records that replace the whole state of a segment or of a chunk.

const (
	segmentImageBytes = recordPrefixBytes + versionBytes + 4
	chunkImageBytes   = recordPrefixBytes + 4 + 4 + 1 + versionBytes + 1
	detailImageBytes  = 8 + 2 + 2 + 2
	entryImageBytes   = 2 + versionBytes + blockReferenceBytes
	runImageBytes     = versionBytes + 2 + 2
	// maskImageBytes is for a mask without a zero word.
	maskImageBytes = 2 + maskBytes
	setImageBytes  = 8 + 1 + 2*maskImageBytes + 2

	// entryFlagReplacement shares a field with the offset.
	entryFlagReplacement = 1 << 15

	// These share one byte in the image of a pageSet.
	setFlagContested, setFlagDamaged, setFlagZeros = 1, 2, 4
)

// getImageBytes returns the most that the detail adds to the chunk's record.
func (d *chunkDetail) getImageBytes() int {
	sizeBytes := detailImageBytes + len(d.entries)*entryImageBytes + len(d.runs)*runImageBytes
	if set := d.paged; set != nil {
		sizeBytes += setImageBytes + len(set.pages)*entryImageBytes + len(set.moves)*8 + int(encodeBool(set.zeros != nil))*maskImageBytes
	}
	return sizeBytes
}

// appendSegmentImage encodes all of a segment except its settled versions.
func (x *index) appendSegmentImage(record []byte, s *segment) []byte {
	record = appendBlob(appendVersion(appendPrefix(record, recordSegmentImage, s.key), s.watermark), s.metadata)
	for _, reference := range s.unsettled.order {
		node := x.nodes.get(reference)
		record = appendExtentRecord(record, s.key, Extent{Version: node.version, FirstBlock: node.block, BlockCount: 1}, false)
		record = appendBlockReference(record, node.entry)
	}
	for _, extent := range s.unsettled.zeros {
		record = appendExtentRecord(record, s.key, extent, false)
	}
	return record
}

// appendChunkRecord encodes a recordChunkImage or a recordChunkUpdate, whose fields are a blob.
func appendChunkRecord(record []byte, kind recordKind, key SegmentKey, c *chunk) []byte {
	record = littleEndian.AppendUint32(appendPrefix(record, kind, key), 0)
	start := len(record)
	record = appendChunkFields(record, c)
	littleEndian.PutUint32(record[start-4:], uint32(len(record)-start))
	return record
}

func appendChunkFields(record []byte, c *chunk) []byte {
	record = append(littleEndian.AppendUint32(record, c.index), byte(c.count))
	record = append(appendVersion(record, c.base), encodeBool(c.detail != nil))
	d := c.detail
	if d == nil {
		return record
	}
	record = appendEntries(littleEndian.AppendUint64(record, c.digest), d.entries)
	record = littleEndian.AppendUint16(record, uint16(len(d.runs)))
	for _, run := range d.runs {
		record = littleEndian.AppendUint16(littleEndian.AppendUint16(appendVersion(record, run.version), run.start), run.end)
	}
	set := d.paged
	if set == nil {
		return appendEntries(record, nil)
	}
	flags := encodeBool(set.isContested)*setFlagContested | encodeBool(set.isDamaged)*setFlagDamaged | encodeBool(set.zeros != nil)*setFlagZeros
	record = append(littleEndian.AppendUint64(appendEntries(record, set.pages), set.digest), flags)
	record = appendMask(appendMask(record, invertUnbuffered(set.current, &d.mask)), set.stale)
	if set.zeros != nil {
		record = appendMask(record, *set.zeros)
	}
	record = littleEndian.AppendUint16(record, uint16(len(set.moves)))
	for _, move := range set.moves {
		record = littleEndian.AppendUint64(record, uint64(move))
	}
	return record
}

// invertUnbuffered is its own inverse. It empties pageSet.current of a chunk without holes.
func invertUnbuffered(mask blockMask, buffered *blockMask) blockMask {
	for i, word := range buffered {
		mask[i] ^= ^word
	}
	return mask
}

// appendMask leaves out the words that are zero.
func appendMask(record []byte, mask blockMask) []byte {
	start := len(record)
	record = append(record, 0, 0)
	for i, word := range mask {
		if word != 0 {
			record[start+i/8] |= 1 << (i % 8)
			record = littleEndian.AppendUint64(record, word)
		}
	}
	return record
}

func (d *decoder) readMask() (mask blockMask) {
	for words := d.readUint16(); words != 0; words &= words - 1 {
		mask[bits.TrailingZeros16(words)] = d.readUint64()
	}
	return mask
}

func appendEntries(record []byte, entries []entry) []byte {
	record = littleEndian.AppendUint16(record, uint16(len(entries)))
	start := len(record)
	record = slices.Grow(record, len(entries)*entryImageBytes)[:start+len(entries)*entryImageBytes]
	for i := range entries {
		stored, encoded := &entries[i], (*[entryImageBytes]byte)(record[start+i*entryImageBytes:])
		offsetField := stored.offset | uint16(encodeBool(stored.isReplacement))*entryFlagReplacement
		littleEndian.PutUint64(encoded[0:], uint64(stored.version.Epoch))
		littleEndian.PutUint64(encoded[8:], stored.version.Sequence)
		littleEndian.PutUint64(encoded[16:], uint64(offsetField)<<locationBits|uint64(stored.location))
		littleEndian.PutUint32(encoded[24:], stored.checksum)
	}
	return record
}

// readEntries requires ascending offsets up to maxOffset, and a location in each entry.
func (d *decoder) readEntries(previous []entry, maxOffset uint16) (entries []entry, isValid bool) {
	entries = resizeCompactly(previous, int(d.readUint16()))
	all := d.readBytes(len(entries) * entryImageBytes)
	if d.isTruncated {
		return nil, false
	}
	for i := range entries {
		stored, encoded := &entries[i], (*[entryImageBytes]byte)(all[i*entryImageBytes:])
		offsetField := littleEndian.Uint16(encoded[22:])
		stored.version = vdisk.Version{Epoch: vdisk.Epoch(littleEndian.Uint64(encoded[0:])), Sequence: littleEndian.Uint64(encoded[8:])}
		stored.location, stored.checksum = location(littleEndian.Uint64(encoded[16:]))&lostLocation, littleEndian.Uint32(encoded[24:])
		stored.offset, stored.isReplacement = offsetField&^entryFlagReplacement, offsetField&entryFlagReplacement != 0
		if stored.offset > maxOffset || stored.location == zeroLocation || i > 0 && stored.offset <= entries[i-1].offset {
			return nil, false
		}
	}
	return entries, true
}

func (x *index) applyChunkRecord(fields []byte, s *segment, kind recordKind) error {
	d := &decoder{remaining: fields}
	image := chunk{index: d.readUint32(), count: uint32(d.readUint8()), base: d.readVersion()}
	image.digest = totalWeight * hashVersion(image.base)
	if image.count == 0 || image.index > maxChunkCount-image.count {
		return fmt.Errorf("record has %d chunks from index %d", image.count, image.index)
	}
	hasDetail, isValid := d.readUint8() != 0, true
	x.ensureChunks(s, uint64(image.index), image.getEnd(), func(c *chunk) {
		x.beginChange(c)
		if c.base, c.digest = image.base, image.digest; hasDetail {
			isValid = isValid && image.count == 1 && d.readDetail(c)
		} else {
			c.detail = nil
		}
		x.endChange(s, c)
	})
	if !isValid || d.isTruncated {
		return fmt.Errorf("record of chunk %d has invalid offsets", image.index)
	}
	if kind == recordChunkImage {
		x.replayed.recordImage(s, image.getEnd())
	}
	return nil
}

// resizeCompactly returns length undefined values, in the memory of values if that wastes little.
func resizeCompactly[T any](values []T, length int) []T {
	if length <= cap(values) && cap(values) <= length+length/4+2 {
		return values[:length]
	}
	return make([]T, length)
}

// readDetail reuses the chunk's memory. Replay reads most chunks twice, which would otherwise double the heap.
func (d *decoder) readDetail(c *chunk) (isValid bool) {
	previous := *c.ensureDetail(vdisk.Version{})
	c.digest, *c.detail = d.readUint64(), chunkDetail{}
	if c.detail.entries, isValid = d.readEntries(previous.entries, ChunkBlocks-1); !isValid {
		return false
	}
	for _, stored := range c.detail.entries {
		c.ensureDetail(stored.version).mask.addOffset(stored.offset)
	}
	var previousEnd uint16
	for range d.readUint16() {
		run := zeroRun{d.readVersion(), d.readUint16(), d.readUint16()}
		if run.start < previousEnd || run.start >= run.end || run.end > ChunkBlocks {
			return false
		}
		c.ensureDetail(run.version)
		c.detail.runs, previousEnd = append(c.detail.runs, run), run.end
	}
	set := previous.paged
	var previousPages []entry
	if set != nil {
		previousPages = set.pages
	}
	pages, isValid := d.readEntries(previousPages, ChunkBlocks+parityPageCount-1)
	if len(pages) == 0 {
		return isValid
	}
	for _, page := range pages {
		c.ensureDetail(page.version)
	}
	if set == nil {
		set = &pageSet{}
	}
	digest, flags := d.readUint64(), d.readUint8()
	*set = pageSet{pages: pages, moves: set.moves, digest: digest, isContested: flags&setFlagContested != 0, isDamaged: flags&setFlagDamaged != 0}
	set.current, set.stale = invertUnbuffered(d.readMask(), &c.detail.mask), d.readMask()
	if flags&setFlagZeros != 0 {
		set.zeros = new(d.readMask())
	}
	set.moves = resizeCompactly(set.moves, int(d.readUint16()))
	for i := range set.moves {
		set.moves[i] = pageMove(d.readUint64())
	}
	c.detail.paged = set
	return set.isValid()
}

func (p *pageSet) isValid() bool {
	for i, move := range p.moves {
		offset := move.getOffset()
		if offset >= ChunkBlocks || !p.current.hasOffset(offset) || p.isZero(offset) || !move.getLocation().hasPage() || i > 0 && offset <= p.moves[i-1].getOffset() {
			return false
		}
	}
	if p.zeros != nil && p.countDataEntries()+p.zeros.countBelow(ChunkBlocks) != p.current.countBelow(ChunkBlocks) {
		return false
	}
	firstOffset := p.pages[0].offset
	return len(p.pages) > parityPageCount && len(p.pages) <= maxSetPageCount && p.pages[p.countEntryPages()].offset == ChunkBlocks &&
		p.current.countBelow(firstOffset)+p.stale.countBelow(firstOffset) == 0
}
