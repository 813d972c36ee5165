package engine

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"

	"drainless/internal/rpc/vdisk"
)

const (
	// ChunkBlocks is the number of blocks that one digest covers. Chunk i starts
	// at block i*ChunkBlocks.
	ChunkBlocks = 1024
	// MaxBlockCount bounds block numbers. The engine is sparse, so a caller may
	// number blocks from the start of the disk or of the segment.
	MaxBlockCount = 1 << 40
	// MaxMetadataBytes bounds one metadata blob.
	MaxMetadataBytes = 1 << 20
)

var (
	// ErrFull reports that the file system has no space for a mutation, which was
	// not applied. Data writes get it first: metadata, Settle, Void, DeleteSegment
	// and compaction draw on reserved files.
	ErrFull = errors.New("store disk is full")
	// ErrChecksum reports a write whose data does not match its checksums.
	ErrChecksum = errors.New("data does not match its checksum")
	// ErrCorruptLog reports that Open found no commit that it can use, or records
	// that are invalid despite their checksum.
	ErrCorruptLog = errors.New("log is corrupt")
	// ErrIndexUnavailable reports that the index pages of a chunk could not be read or restored.
	ErrIndexUnavailable = errors.New("index pages are corrupt or unreadable")
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC32C of one block.
func ComputeChecksum(block []byte) uint32 { return crc32.Checksum(block, castagnoliTable) }

// SegmentKey identifies a segment. A segment exists from its first mutation
// until DeleteSegment. An absent segment reads as never written.
type SegmentKey struct {
	Disk  vdisk.ID
	Index uint32
}

// Compare orders keys by disk, then by index.
func (k SegmentKey) Compare(other SegmentKey) int {
	return cmp.Or(cmp.Compare(k.Disk, other.Disk), cmp.Compare(k.Index, other.Index))
}

func (k SegmentKey) String() string { return fmt.Sprintf("%s/%d", k.Disk, k.Index) }

// Position counts the mutations of a log. A mutation survives a crash once the
// durable position has reached the position that it returned. A crash keeps a
// prefix of the mutations, each one whole.
type Position = uint64

// NodeState identifies the contents of a node's disk at one instant.
type NodeState struct {
	Incarnation uint64
	// BootCount is the number of successful calls of Open.
	BootCount uint64
	Position  Position
}

// Write is one version of a range of blocks. The engine copies what it keeps.
type Write struct {
	// Version must not be zero.
	Version    vdisk.Version
	FirstBlock uint64
	// BlockCount is at most vdisk.MaxDataBlocks, or vdisk.MaxZeroBlocks for a
	// zero range.
	BlockCount uint32
	// Data is BlockCount blocks, or empty for a zero range.
	Data []byte
	// Checksums has one ComputeChecksum per block of Data. The engine verifies them.
	Checksums []uint32
	Purpose   Purpose
	// IsBulk marks a write of an import or a clone, which leaves space to guests.
	IsBulk bool
	// IsLost, without Data, stores a version that reads as BlockCorrupt. It never
	// replaces data of the same version, and such data replaces it.
	IsLost bool
	// isUnshared gives the version pages of its own.
	isUnshared bool
}

// Extent is a run of consecutive blocks that have one version.
type Extent struct {
	Version    vdisk.Version
	FirstBlock uint64
	BlockCount uint32
	IsZero     bool
}

// BlockState tells what a version of a block contains.
type BlockState uint8

const (
	// BlockZero is a block of a zero range or, with the zero Version, a block
	// that was never written.
	BlockZero BlockState = iota
	// BlockData is a block with data.
	BlockData
	// BlockCorrupt is a block whose data is unreadable or fails its checksum.
	// Its Version and Checksum are still correct.
	BlockCorrupt
	// BlockUnavailable is a block that could not be read for lack of memory, descriptors or its
	// index page. That says nothing about its data, and its Version may be too low.
	BlockUnavailable
)

// Block describes one block of a read.
type Block struct {
	Version vdisk.Version
	// Checksum is zero for BlockZero.
	Checksum uint32
	State    BlockState
	// IsSettled is false for an unsettled version.
	IsSettled bool
	// IsUnreadable marks a BlockCorrupt whose read returned an error. A later read may succeed.
	IsUnreadable bool

	// isLoaded is set in the first block of a run that a ReadQueue has read.
	isLoaded bool
	// file and page locate the data between BeginRead and Finish. Until locatePage, page is a location.
	file *logFile
	page uint64
}

// View selects which version of each block a read returns.
type View struct {
	isSettledOnly bool
	version       vdisk.Version
	// top, unless it is zero, is a version in the highest layer to search. With isOneLayer no lower one is searched.
	top        vdisk.Version
	isOneLayer bool
}

var (
	// ViewHighest selects the highest version, settled or not.
	ViewHighest = View{}
	// ViewSettled selects the settled version.
	ViewSettled = View{isSettledOnly: true}
)

// NewVersionView selects exactly version, settled or not. A block that does not
// have it reads as never written.
func NewVersionView(version vdisk.Version) View {
	return View{version: version, top: version, isOneLayer: true}
}

// ChunkDigest summarizes the settled versions of one chunk. Two replicas have
// equal digests when every block of the chunk has the same settled version. A
// chunk without a settled version has the digest zero and is not listed.
type ChunkDigest struct {
	Chunk  uint32
	Digest uint64
}

// CorruptBlock is a stored version that failed verification.
type CorruptBlock struct {
	Block   uint64
	Version vdisk.Version
}

// ScrubResult is the outcome of one call of Scrub.
type ScrubResult struct {
	Corrupt []CorruptBlock
	// IndexError describes damaged index pages.
	IndexError error
	// VerifiedCount is the number of stored versions that were read.
	VerifiedCount int
	// NextBlock is the firstBlock of the next call, unless IsDone.
	NextBlock uint64
	IsDone    bool
}
