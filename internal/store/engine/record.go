package engine

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"drainless/internal/rpc/vdisk"
)

type recordKind uint8

// Every record starts with its kind, and all but recordNode and
// recordCheckpointStart continue with a segment key.
const (
	recordNode            recordKind = iota + 1 // incarnation, boot count, blob
	recordWrite                                 // is settled, version, first block, count, count*(checksum, location)
	recordZero                                  // is settled, version, first block, count
	recordSettle                                // watermark
	recordVoid                                  // low, high
	recordMetadata                              // blob
	recordDelete                                // no fields
	recordMove                                  // block, old location, new location
	recordSegmentImage                          // watermark, blob; empties the unsettled set
	recordChunkImage                            // index, base, leaf mask, per leaf: entry mask, entries
	recordCheckpointStart                       // no fields
	recordScrubCursor                           // block; does not create the segment
)

const (
	versionBytes        = 16
	recordPrefixBytes   = 1 + 12
	nodeRecordBytes     = 1 + 8 + 8 + 4
	writeRecordBytes    = recordPrefixBytes + 1 + versionBytes + 8 + 4
	blockReferenceBytes = 4 + 4
	moveRecordBytes     = recordPrefixBytes + 8 + 4 + 4
	segmentImageBytes   = recordPrefixBytes + versionBytes + 4
	chunkImageBytes     = recordPrefixBytes + 4 + versionBytes + 8
	leafImageBytes      = 2
	entryImageBytes     = versionBytes + blockReferenceBytes
)

func appendPrefix(record []byte, kind recordKind, key SegmentKey) []byte {
	record = littleEndian.AppendUint64(append(record, byte(kind)), uint64(key.Disk))
	return littleEndian.AppendUint32(record, key.Index)
}

func appendVersion(record []byte, version vdisk.Version) []byte {
	return littleEndian.AppendUint64(littleEndian.AppendUint64(record, uint64(version.Epoch)), version.Sequence)
}

func appendBlob(record, blob []byte) []byte {
	return append(littleEndian.AppendUint32(record, uint32(len(blob))), blob...)
}

func appendBlockReference(record []byte, stored entry) []byte {
	return littleEndian.AppendUint32(littleEndian.AppendUint32(record, stored.checksum), uint32(stored.location))
}

func appendNodeRecord(record []byte, incarnation, bootCount uint64, metadata []byte) []byte {
	return appendBlob(appendUint64s(append(record, byte(recordNode)), incarnation, bootCount), metadata)
}

// appendExtentRecord encodes a recordZero, or a recordWrite up to its block references.
func appendExtentRecord(record []byte, key SegmentKey, extent Extent, isSettled bool) []byte {
	kind := recordWrite
	if extent.IsZero {
		kind = recordZero
	}
	record = appendVersion(append(appendPrefix(record, kind, key), encodeBool(isSettled)), extent.Version)
	return littleEndian.AppendUint32(littleEndian.AppendUint64(record, extent.FirstBlock), extent.BlockCount)
}

func appendMoveRecord(record []byte, key SegmentKey, block uint64, from, to location) []byte {
	record = littleEndian.AppendUint64(appendPrefix(record, recordMove, key), block)
	return appendUint32s(record, uint32(from), uint32(to))
}

func appendScrubCursorRecord(record []byte, cursor blockAddress) []byte {
	return littleEndian.AppendUint64(appendPrefix(record, recordScrubCursor, cursor.key), cursor.block)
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

func (x *index) appendChunkImage(record []byte, key SegmentKey, c *chunk) []byte {
	record = appendVersion(littleEndian.AppendUint32(appendPrefix(record, recordChunkImage, key), c.index), c.base)
	leafMaskOffset, entryMaskOffset := len(record), 0
	record = littleEndian.AppendUint64(record, 0)
	var leafMask uint64
	for block, stored := range x.iterateChunk(c) {
		if leafBit := uint64(1) << (block % ChunkBlocks / leafBlocks); leafMask&leafBit == 0 {
			leafMask |= leafBit
			entryMaskOffset, record = len(record), append(record, 0, 0)
		}
		record[entryMaskOffset+int(block%leafBlocks/8)] |= 1 << (block % 8)
		record = appendBlockReference(appendVersion(record, stored.version), *stored)
	}
	littleEndian.PutUint64(record[leafMaskOffset:], leafMask)
	for _, run := range c.listRuns() {
		record = appendExtentRecord(record, key, c.getExtent(run), true)
	}
	return record
}

func (d *decoder) readVersion() vdisk.Version {
	return vdisk.Version{Epoch: vdisk.Epoch(d.readUint64()), Sequence: d.readUint64()}
}

func (d *decoder) readBlob() []byte { return d.readBytes(int(d.readUint32())) }

func (d *decoder) readEntry(version vdisk.Version) entry {
	return entry{version: version, checksum: d.readUint32(), location: location(d.readUint32())}
}

// applyRecords applies the records of one commit. After an error the index is
// unusable.
func (x *index) applyRecords(records []byte) error {
	d := &decoder{remaining: records}
	for len(d.remaining) > 0 {
		if err := x.applyRecord(d); err != nil {
			return err
		}
	}
	if d.isTruncated {
		return errors.New("last record is truncated")
	}
	return nil
}

func (x *index) applyRecord(d *decoder) error {
	kind := recordKind(d.readUint8())
	if kind == recordNode {
		x.incarnation, x.bootCount, x.nodeMetadata = d.readUint64(), d.readUint64(), slices.Clone(d.readBlob())
		return nil
	}
	if kind == recordCheckpointStart {
		x.startReplayedCheckpoint()
		return nil
	}
	key := SegmentKey{Disk: vdisk.ID(d.readUint64()), Index: d.readUint32()}
	if kind == recordScrubCursor {
		x.scrubCursor = blockAddress{key, d.readUint64()}
		return nil
	}
	s := x.ensureSegment(key)
	switch kind {
	case recordWrite, recordZero:
		return x.applyExtentRecord(d, s, kind == recordZero)
	case recordSettle:
		watermark := d.readVersion()
		x.dropPossiblyVoid(s, watermark)
		x.settle(s, watermark)
	case recordVoid:
		x.discardWrites(s, d.readVersion(), d.readVersion())
	case recordMetadata:
		x.setMetadata(s, d.readBlob())
	case recordDelete:
		x.deleteSegment(s)
	case recordMove:
		// The entry is absent if a later image in the same checkpoint supplies it.
		block, from, to := d.readUint64(), location(d.readUint32()), location(d.readUint32())
		if to != zeroLocation {
			x.moveEntries(s, block, from, to)
		}
	case recordSegmentImage:
		x.replayed.recordImage(s, 0)
		delete(x.highestBeforeLoss, s)
		x.dropUnsettled(s, matchEveryVersion)
		s.watermark = d.readVersion()
		x.setMetadata(s, d.readBlob())
	case recordChunkImage:
		return x.applyChunkImage(d, s)
	default:
		return fmt.Errorf("record has unknown kind %d", kind)
	}
	return nil
}

func (x *index) applyExtentRecord(d *decoder, s *segment, isZero bool) error {
	isSettled := d.readUint8() != 0
	extent := Extent{Version: d.readVersion(), FirstBlock: d.readUint64(), BlockCount: d.readUint32(), IsZero: isZero}
	if err := extent.validate(); err != nil {
		return err
	}
	if isZero {
		x.putZero(s, extent, isSettled)
		return nil
	}
	for block := extent.FirstBlock; block < extent.getEnd(); block++ {
		stored := d.readEntry(extent.Version)
		if stored.location == zeroLocation {
			return fmt.Errorf("write of block %d has no location", block)
		}
		x.putBlock(s, block, stored, isSettled)
	}
	return nil
}

func (x *index) applyChunkImage(d *decoder, s *segment) error {
	chunkIndex := uint64(d.readUint32())
	if chunkIndex >= MaxBlockCount/ChunkBlocks {
		return fmt.Errorf("chunk index %d is out of range", chunkIndex)
	}
	x.replayed.recordImage(s, chunkIndex+1)
	c := x.ensureChunk(s, chunkIndex)
	x.resetChunk(c, d.readVersion())
	for leafMask := d.readUint64(); leafMask != 0; leafMask &= leafMask - 1 {
		for entryMask := d.readUint16(); entryMask != 0; entryMask &= entryMask - 1 {
			offset, stored := uint16(bits.TrailingZeros64(leafMask)*leafBlocks+bits.TrailingZeros16(entryMask)), d.readEntry(d.readVersion())
			if stored.location != zeroLocation {
				x.putChunkEntry(c, uint64(offset), stored, true)
			} else { // Only minFormatVersion has entries for zeros.
				x.putZeroRun(c, zeroRun{stored.version, offset, offset + 1})
			}
		}
	}
	return nil
}

func (e Extent) validate() error {
	switch maxCount := getMaxBlockCount(e.IsZero); {
	case isZeroVersion(e.Version):
		return errors.New("write has the zero version")
	case e.BlockCount == 0 || e.BlockCount > maxCount:
		return fmt.Errorf("write has block count %d, expected 1 to %d", e.BlockCount, maxCount)
	case e.FirstBlock > MaxBlockCount-uint64(e.BlockCount):
		return fmt.Errorf("write of %d blocks at block %d ends beyond block %d", e.BlockCount, e.FirstBlock, uint64(MaxBlockCount))
	}
	return nil
}
