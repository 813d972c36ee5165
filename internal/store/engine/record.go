package engine

import (
	"errors"
	"fmt"
	"slices"

	"drainless/internal/rpc/vdisk"
)

var errTruncatedRecord = errors.New("last record is truncated")

type recordKind uint8

// Every record starts with its kind, and all but recordNode, recordCheckpointStart
// and recordPagedSlot continue with a segment key.
const (
	recordNode              recordKind = iota + 1 // incarnation, boot count, blob
	recordWrite                                   // is settled, version, first block, count, count*(checksum, location)
	recordZero                                    // is settled, version, first block, count
	recordSettle                                  // watermark
	recordVoid                                    // low, high
	recordMetadata                                // blob
	recordDelete                                  // no fields
	recordMove                                    // block, old location, new location
	recordSegmentImage                            // watermark, blob; empties the unsettled set
	recordUnpagedChunkImage                       // see applyUnpagedChunkImage
	recordCheckpointStart                         // blob of index.pagedSlots
	recordScrubCursor                             // block; does not create the segment
	recordChunkImage                              // see appendChunkRecord
	recordChunkUpdate                             // a recordChunkImage that is no part of a checkpoint
	recordPagedMove                               // block, new location
	recordPagedSlot                               // slot, is in index.pagedSlots
	recordPagedLoss                               // block, version, checksum
	recordLayerTable                              // see appendLayerTable
	recordRetire                                  // no fields
)

const (
	versionBytes         = 16
	recordPrefixBytes    = 1 + 12
	nodeRecordBytes      = 1 + 8 + 8 + 4
	writeRecordBytes     = recordPrefixBytes + 1 + versionBytes + 8 + 4
	locationBytes        = locationBits / 8
	blockReferenceBytes  = 4 + locationBytes
	moveRecordBytes      = recordPrefixBytes + 8 + 2*locationBytes
	pagedLossRecordBytes = recordPrefixBytes + 8 + versionBytes + 4
	pagedSlotRecordBytes = 1 + 4 + 1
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

func appendLocation(record []byte, l location) []byte {
	return littleEndian.AppendUint16(littleEndian.AppendUint32(record, uint32(l)), uint16(l>>32))
}

func appendBlockReference(record []byte, stored entry) []byte {
	return appendLocation(littleEndian.AppendUint32(record, stored.checksum), stored.location)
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
	return appendLocation(appendLocation(record, from), to)
}

func appendPagedMoveRecord(record []byte, key SegmentKey, block uint64, to location) []byte {
	return appendLocation(littleEndian.AppendUint64(appendPrefix(record, recordPagedMove, key), block), to)
}

func appendPagedSlotRecord(record []byte, slot uint32, isPaged bool) []byte {
	return append(littleEndian.AppendUint32(append(record, byte(recordPagedSlot)), slot), encodeBool(isPaged))
}

func appendScrubCursorRecord(record []byte, cursor blockAddress) []byte {
	return littleEndian.AppendUint64(appendPrefix(record, recordScrubCursor, cursor.key), cursor.block)
}

func (d *decoder) readVersion() vdisk.Version {
	return vdisk.Version{Epoch: vdisk.Epoch(d.readUint64()), Sequence: d.readUint64()}
}

func (d *decoder) readBlob() []byte { return d.readBytes(int(d.readUint32())) }

func (d *decoder) readLocation() location {
	l := location(d.readUint32())
	if d.formatVersion < firstPagedFormatVersion {
		return widenLocation(l)
	}
	return l | location(d.readUint16())<<32
}

func (d *decoder) readEntry(version vdisk.Version) entry {
	return entry{version: version, checksum: d.readUint32(), location: d.readLocation()}
}

// applyRecords applies the records of one commit. After an error the index is
// unusable.
func (x *index) applyRecords(records []byte, formatVersion uint32) error {
	d := &decoder{remaining: records, formatVersion: formatVersion}
	for len(d.remaining) > 0 {
		if err := x.applyRecord(d); err != nil {
			return err
		}
	}
	if d.isTruncated {
		return errTruncatedRecord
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
		if d.formatVersion >= firstPagedFormatVersion {
			x.pagedSlots = slices.Clone(d.readBlob())
		}
		return nil
	}
	if kind == recordPagedSlot {
		x.pagedSlots.setSlot(d.readUint32()%maxSlotCount, d.readUint8() != 0)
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
	case recordRetire:
		x.retireSegment(s)
	case recordMove:
		// The entry is absent if a later image in the same checkpoint supplies it.
		if block, from, to := d.readUint64(), d.readLocation(), d.readLocation(); to != zeroLocation {
			x.moveEntries(s, block, from, to)
		}
	case recordSegmentImage:
		x.replayed.recordImage(s, 0)
		delete(x.highestBeforeLoss, s)
		x.dropUnsettled(s, matchEveryVersion)
		s.watermark = d.readVersion()
		x.setMetadata(s, d.readBlob())
	case recordPagedMove:
		if block, to := d.readUint64(), d.readLocation(); to.hasPage() {
			x.movePaged(s, block, to)
		}
	case recordChunkImage, recordChunkUpdate:
		return x.applyChunkRecord(d.readBlob(), s, kind)
	case recordLayerTable:
		return x.applyLayerTable(d, s)
	case recordPagedLoss:
		return x.applyPagedLoss(d, s)
	case recordUnpagedChunkImage:
		return x.applyUnpagedChunkImage(d, s)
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
