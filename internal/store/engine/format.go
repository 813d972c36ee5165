package engine

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"drainless/internal/platform/intmath"
	"drainless/internal/rpc/vdisk"
)

// The layout of the files is described in docs/internals/engine.md. All integers are
// little-endian.
const (
	// FormatVersion is the version of the log files.
	FormatVersion = 6
	// uncheckedFormatVersion may lack bits of index.pagedSlots, and has no record of damaged index pages.
	uncheckedFormatVersion = 5
	// firstPagedFormatVersion has index pages, and locations of more than 32 bits.
	firstPagedFormatVersion = 5
	// minFormatVersion is read too. Its batches lack batchFlagFirst and batchFlagMetadataParity.
	minFormatVersion = 2
	pageBytes        = vdisk.BlockBytes

	superblockName      = "superblock"
	superblockMagic     = "drainlog"
	superblockBytes     = 56
	superblockCopyCount = 2
	// superblockFlagLoss shares a field with the number of pages per file.
	superblockFlagLoss = 1 << 31
	logFileSuffix      = ".log"

	batchHeaderBytes = 80
	// inlineRecordBytes is the part of a batch's records that shares a page with
	// the header. The rest follows the data pages.
	inlineRecordBytes = pageBytes - batchHeaderBytes

	// minBatchPageCount is a header page and a parity page.
	minBatchPageCount = 2

	batchFlagLast           = 1
	batchFlagFullParity     = 2
	batchFlagFirst          = 4
	batchFlagMetadataParity = 8
)

// parityKind tells which pages of a batch its last page can restore.
type parityKind uint32

const (
	parityNone parityKind = 0
	// parityFull covers every page of a batch that is a whole commit.
	parityFull parityKind = batchFlagFullParity
	// parityMetadata covers the pages of the header and the records.
	parityMetadata parityKind = batchFlagMetadataParity
)

var littleEndian = binary.LittleEndian

func getPage(data []byte, page int) []byte { return data[page*pageBytes : (page+1)*pageBytes] }

// location is the page of a block's data: slot*pagesPerFile + page.
type location uint64

// locationBits is the size of a stored location.
const locationBits = 48

// zeroLocation marks a block of a zero range. The first page of a file never has data.
const zeroLocation location = 0

// lostLocation marks a version whose data no replica has. No slot is that high.
const lostLocation location = 1<<locationBits - 1

func (l location) hasPage() bool { return l != zeroLocation && l != lostLocation }

// address is the first page of a batch.
type address struct{ slot, page uint32 }

func formatFileName(slot uint32) string { return strconv.FormatUint(uint64(slot), 10) + logFileSuffix }

func parseFileName(name string) (slot uint32, isLogFile bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, logFileSuffix), 10, 32)
	return uint32(number), err == nil && formatFileName(uint32(number)) == name
}

// superblock tells where replay starts and how far it must get.
type superblock struct {
	pagesPerFile uint32
	// logID is in every batch header. No client learns it, so no block of data
	// can pass for a header.
	logID uint64
	// start and startCommit are the first commit of the latest checkpoint.
	start       address
	startCommit uint64
	// confirmedCommit is known to have been durable.
	confirmedCommit uint64
	// hasLostCommits is set from the discovery of a loss until the next checkpoint.
	hasLostCommits bool
}

func (s superblock) encode(page []byte) {
	clear(page)
	encoded := page[:copy(page, superblockMagic)]
	encoded = appendUint32s(encoded, FormatVersion, s.pagesPerFile|uint32(encodeBool(s.hasLostCommits))*superblockFlagLoss, s.start.slot, s.start.page)
	encoded = appendUint64s(encoded, s.logID, s.startCommit, s.confirmedCommit)
	littleEndian.PutUint64(page[len(encoded):], xxhash.Sum64(encoded))
}

// decodeSuperblock returns isValid false for a torn or corrupt copy, and an
// error for an intact one that this build cannot use. It corrects one flipped bit.
func decodeSuperblock(page []byte) (s superblock, isValid bool, err error) {
	if !correctChecksummedBytes(page[:superblockBytes]) || string(page[:len(superblockMagic)]) != superblockMagic {
		return s, false, nil
	}
	d := decoder{remaining: page[len(superblockMagic):]}
	if version := d.readUint32(); !isVersionSupported(version) {
		return s, false, fmt.Errorf("log has format version %d, expected %d to %d", version, minFormatVersion, FormatVersion)
	}
	sizeField := d.readUint32()
	s.pagesPerFile, s.hasLostCommits = sizeField&^superblockFlagLoss, sizeField&superblockFlagLoss != 0
	s.start = address{d.readUint32(), d.readUint32()}
	s.logID, s.startCommit, s.confirmedCommit = d.readUint64(), d.readUint64(), d.readUint64()
	return s, true, ValidateFileBytes(int64(s.pagesPerFile) * pageBytes)
}

func isVersionSupported(version uint32) bool {
	return minFormatVersion <= version && version <= FormatVersion
}

// hasValidChecksum reports whether the last eight bytes are the hash of the rest.
func hasValidChecksum(encoded []byte) bool {
	bodyBytes := len(encoded) - 8
	return littleEndian.Uint64(encoded[bodyBytes:]) == xxhash.Sum64(encoded[:bodyBytes])
}

// batchHeader starts the part of a commit that is in one file.
type batchHeader struct {
	commit uint64
	// position is the log position after the commit.
	position Position
	// previousChecksum is that of the preceding header, so that a batch left over
	// from a torn commit cannot continue a later one.
	previousChecksum uint64
	dataDigest       uint64
	recordsChecksum  uint64
	next             address
	dataPageCount    uint32
	recordBytes      uint32
	// isFirst and isLast refer to the batches of the commit.
	isFirst, isLast bool
	parity          parityKind
	// formatVersion is set by decodeBatchHeader.
	formatVersion uint32
	// checksum is set by encode and by decodeBatchHeader.
	checksum uint64
}

func (h *batchHeader) countPages(recordBytes int) int {
	return int(h.dataPageCount) + intmath.DivideRoundingUp(batchHeaderBytes+recordBytes, pageBytes) + int(encodeBool(h.parity != parityNone))
}

func (h *batchHeader) getPageCount() int {
	return h.countPages(int(h.recordBytes))
}

// extendDataDigest adds the checksum of the next data page to a digest.
func extendDataDigest(digest uint64, checksum uint32) uint64 {
	return mixBits(digest + uint64(checksum) + 1)
}

func (h *batchHeader) encode(page []byte, logID uint64) {
	encoded := appendUint64s(page[:0], logID, h.commit, h.position, h.previousChecksum, h.dataDigest, h.recordsChecksum)
	flags := encodeBool(h.isLast)*batchFlagLast | encodeBool(h.isFirst)*batchFlagFirst
	encoded = appendUint32s(encoded, FormatVersion, h.next.slot, h.next.page, h.dataPageCount, h.recordBytes, uint32(flags)|uint32(h.parity))
	h.checksum = xxhash.Sum64(encoded)
	littleEndian.PutUint64(page[len(encoded):], h.checksum)
}

func decodeBatchHeader(page []byte, logID uint64) (h batchHeader, isValid bool) {
	d := decoder{remaining: page}
	if d.readUint64() != logID || !hasValidChecksum(page[:batchHeaderBytes]) {
		return h, false
	}
	h.commit, h.position, h.previousChecksum = d.readUint64(), d.readUint64(), d.readUint64()
	h.dataDigest, h.recordsChecksum = d.readUint64(), d.readUint64()
	h.formatVersion = d.readUint32()
	h.next = address{d.readUint32(), d.readUint32()}
	h.dataPageCount, h.recordBytes = d.readUint32(), d.readUint32()
	flags := d.readUint32()
	h.isFirst, h.isLast = flags&batchFlagFirst != 0, flags&batchFlagLast != 0
	h.parity = parityKind(flags) & (parityFull | parityMetadata)
	h.checksum = d.readUint64()
	return h, isVersionSupported(h.formatVersion)
}

func appendUint32s(encoded []byte, values ...uint32) []byte {
	for _, value := range values {
		encoded = littleEndian.AppendUint32(encoded, value)
	}
	return encoded
}

func appendUint64s(encoded []byte, values ...uint64) []byte {
	for _, value := range values {
		encoded = littleEndian.AppendUint64(encoded, value)
	}
	return encoded
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}

// decoder reads integers. Past the end it returns zeros and sets isTruncated.
type decoder struct {
	remaining   []byte
	isTruncated bool
	// formatVersion is that of the records.
	formatVersion uint32
}

var zeroInteger [8]byte

func (d *decoder) readBytes(byteCount int) []byte {
	if byteCount > len(d.remaining) {
		d.remaining, d.isTruncated = nil, true
		return zeroInteger[:]
	}
	bytes := d.remaining[:byteCount]
	d.remaining = d.remaining[byteCount:]
	return bytes
}

func (d *decoder) readUint8() uint8   { return d.readBytes(1)[0] }
func (d *decoder) readUint16() uint16 { return littleEndian.Uint16(d.readBytes(2)) }
func (d *decoder) readUint32() uint32 { return littleEndian.Uint32(d.readBytes(4)) }
func (d *decoder) readUint64() uint64 { return littleEndian.Uint64(d.readBytes(8)) }
