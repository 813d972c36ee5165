package wire

import (
	"encoding/binary"
	"hash/crc32"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
)

// BlockState tells what one version of a block contains.
type BlockState uint8

const (
	// BlockZero was zeroed or, with the zero Version, never written.
	BlockZero BlockState = iota
	// BlockData has a payload.
	BlockData
	// BlockCorrupt has a known Version and unreadable data.
	BlockCorrupt

	blockStateEnd
)

// Block describes one block of a message. A write uses only Checksum.
type Block struct {
	Version  vdisk.Version
	Checksum uint32
	State    BlockState
}

const blockEntryBytes = 21

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC32C of one block.
func ComputeChecksum(block []byte) uint32 { return crc32.Checksum(block, castagnoliTable) }

// GetBlockBytes returns block index of data.
func GetBlockBytes(data []byte, index int) []byte {
	return data[index*vdisk.BlockBytes : (index+1)*vdisk.BlockBytes]
}

// BlockTable is a list of Blocks that needs no allocation: the first is inline
// and the others are encoded in a pooled buffer. The zero value is empty.
type BlockTable struct {
	first  Block
	length int
	rest   *buffer.Buffer
}

// NewBlockTable returns a table of length entries with arbitrary contents.
func NewBlockTable(length int) BlockTable {
	table := BlockTable{length: length}
	if length > 1 {
		table.rest = buffer.Get((length - 1) * blockEntryBytes)
	}
	return table
}

// Len returns the number of entries.
func (t *BlockTable) Len() int { return t.length }

// Get returns entry index.
func (t *BlockTable) Get(index int) Block {
	if index == 0 {
		return t.first
	}
	return decodeBlock(t.rest.Bytes[(index-1)*blockEntryBytes:])
}

// Set replaces entry index. The table must not be shared yet.
func (t *BlockTable) Set(index int, block Block) {
	if index == 0 {
		t.first = block
		return
	}
	offset := (index - 1) * blockEntryBytes
	appendBlock(t.rest.Bytes[offset:offset], block)
}

// Retain returns a copy of the table that owns its own reference.
func (t *BlockTable) Retain() BlockTable {
	if t.rest != nil {
		t.rest.Retain()
	}
	return *t
}

// Release empties the table.
func (t *BlockTable) Release() {
	t.rest.Release()
	*t = BlockTable{}
}

func appendBlock(output []byte, block Block) []byte {
	output = binary.LittleEndian.AppendUint64(output, uint64(block.Version.Epoch))
	output = binary.LittleEndian.AppendUint64(output, block.Version.Sequence)
	output = binary.LittleEndian.AppendUint32(output, block.Checksum)
	return append(output, byte(block.State))
}

func decodeBlock(entry []byte) Block {
	_ = entry[blockEntryBytes-1]
	return Block{
		Version: vdisk.Version{
			Epoch:    vdisk.Epoch(binary.LittleEndian.Uint64(entry)),
			Sequence: binary.LittleEndian.Uint64(entry[8:]),
		},
		Checksum: binary.LittleEndian.Uint32(entry[16:]),
		State:    BlockState(entry[20]),
	}
}
