package history

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
)

// BlockBytes is the size of a stamped block.
const BlockBytes = 4096

// Byte offsets of the little-endian fields of a stamped block. The checksum
// covers everything before it.
const (
	stampDiskOffset     = 0
	stampOffsetOffset   = 8
	stampWriteOffset    = 16
	stampContentOffset  = 24
	stampChecksumOffset = BlockBytes - 4
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	zeroBlock       [BlockBytes]byte
)

// RequestID names a request, and for a write also its data. It increases with
// every submission of a VM, across disks and boots. Zero is no request.
type RequestID uint64

const requestCounterBits = 40

// NewRequestID returns the id of a boot's request number counter, counted from
// 1. bootGrantNumber is the grant number of the incarnation that booted, and
// must be below 1<<24.
func NewRequestID(bootGrantNumber uint32, counter uint64) RequestID {
	return RequestID(bootGrantNumber)<<requestCounterBits | RequestID(counter)
}

// String returns the boot's grant number and the counter, as in "3:1207".
func (id RequestID) String() string {
	return fmt.Sprintf("%d:%d", uint64(id)>>requestCounterBits, uint64(id)&(1<<requestCounterBits-1))
}

// StampKind classifies the contents of a block that was read.
type StampKind uint8

// The kinds of stamp.
const (
	// StampValid is the intact data of a write to this block.
	StampValid StampKind = iota
	// StampZero is a block of zeros: the contents of a new disk.
	StampZero
	// StampMisplaced is the intact data of a write to another disk or offset.
	StampMisplaced
	// StampCorrupt is anything else.
	StampCorrupt
)

// Stamp is what a guest found in one block.
type Stamp struct {
	Kind StampKind
	// WriteID is set for StampValid and StampMisplaced.
	WriteID RequestID
	// DiskID and Offset are set for StampMisplaced: where the data belongs.
	DiskID uint64
	Offset uint64
}

// FillBlock writes the stamp and incompressible content into the first
// BlockBytes of block. offset is the block's byte offset on the disk.
func FillBlock(block []byte, diskID, offset uint64, writeID RequestID) {
	data := (*[BlockBytes]byte)(block)
	binary.LittleEndian.PutUint64(data[stampDiskOffset:], diskID)
	binary.LittleEndian.PutUint64(data[stampOffsetOffset:], offset)
	binary.LittleEndian.PutUint64(data[stampWriteOffset:], uint64(writeID))
	state := mixBits(mixBits(mixBits(diskID)+offset) + uint64(writeID))
	for index := stampContentOffset; index <= BlockBytes-8; index += 8 {
		state += 0xa0761d6478bd642f
		binary.LittleEndian.PutUint64(data[index:index+8], mixBits(state))
	}
	binary.LittleEndian.PutUint32(data[stampChecksumOffset:], computeBlockChecksum(data))
}

// InvalidateBlock makes the first BlockBytes of block parse as StampCorrupt,
// so that a read that transfers nothing cannot pass with a buffer's old data.
func InvalidateBlock(block []byte) {
	binary.LittleEndian.PutUint64(block[stampOffsetOffset:], ^uint64(0))
}

// ParseBlock classifies the first BlockBytes of block, which were read from
// byte offset offset of disk diskID.
func ParseBlock(block []byte, diskID, offset uint64) Stamp {
	data := (*[BlockBytes]byte)(block)
	if bytes.Equal(data[:], zeroBlock[:]) {
		return Stamp{Kind: StampZero}
	}
	if binary.LittleEndian.Uint32(data[stampChecksumOffset:]) != computeBlockChecksum(data) {
		return Stamp{Kind: StampCorrupt}
	}
	writeID := RequestID(binary.LittleEndian.Uint64(data[stampWriteOffset:]))
	foundDiskID := binary.LittleEndian.Uint64(data[stampDiskOffset:])
	foundOffset := binary.LittleEndian.Uint64(data[stampOffsetOffset:])
	if foundDiskID != diskID || foundOffset != offset {
		return Stamp{Kind: StampMisplaced, WriteID: writeID, DiskID: foundDiskID, Offset: foundOffset}
	}
	return Stamp{Kind: StampValid, WriteID: writeID}
}

// computeBlockChecksum scrambles the CRC. With a plain one every block would
// have the same CRC-32C as a whole, which would blind a store that uses the
// same polynomial to one block returned for another.
func computeBlockChecksum(data *[BlockBytes]byte) uint32 {
	return crc32.Checksum(data[:stampChecksumOffset], castagnoliTable)*0x9e3779b1 + 0x7f4a7c15
}

// mixBits is the output function of the wyrand generator.
func mixBits(value uint64) uint64 {
	high, low := bits.Mul64(value, value^0xe7037ed1a0b428db)
	return high ^ low
}
