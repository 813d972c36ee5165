package history

import (
	"bytes"
	"compress/flate"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseBlock(t *testing.T) {
	block := make([]byte, BlockBytes)
	require.Equal(t, Stamp{Kind: StampZero}, ParseBlock(block, 1, 8192))
	InvalidateBlock(block)
	require.Equal(t, Stamp{Kind: StampCorrupt}, ParseBlock(block, 1, 8192))

	id := NewRequestID(3, 1207)
	require.Equal(t, "3:1207", id.String())
	FillBlock(block, 1, 8192, id)
	require.Equal(t, Stamp{Kind: StampValid, WriteID: id}, ParseBlock(block, 1, 8192))
	misplaced := Stamp{Kind: StampMisplaced, WriteID: id, DiskID: 1, Offset: 8192}
	require.Equal(t, misplaced, ParseBlock(block, 2, 8192))
	require.Equal(t, misplaced, ParseBlock(block, 1, 4096))
	for index := range block {
		block[index] ^= 1
		require.Equal(t, StampCorrupt, ParseBlock(block, 1, 8192).Kind, "byte %d", index)
		block[index] ^= 1
	}
	InvalidateBlock(block)
	require.Equal(t, StampCorrupt, ParseBlock(block, 1, 8192).Kind)
}

func TestFillBlockIsIncompressibleAndDistinct(t *testing.T) {
	var compressed bytes.Buffer
	compressor, err := flate.NewWriter(&compressed, flate.BestCompression)
	require.NoError(t, err)
	const blockCount = 64
	block, checksums := make([]byte, BlockBytes), map[uint32]bool{}
	for index := range uint64(blockCount) {
		FillBlock(block, 1, index%8*BlockBytes, RequestID(index/8+1))
		checksums[crc32.Checksum(block, castagnoliTable)] = true
		_, err = compressor.Write(block)
		require.NoError(t, err)
	}
	require.NoError(t, compressor.Close())
	require.Greater(t, compressed.Len(), blockCount*BlockBytes*99/100)
	require.Len(t, checksums, blockCount)
}

func BenchmarkFillBlock(b *testing.B) {
	block := make([]byte, BlockBytes)
	for b.Loop() {
		FillBlock(block, 1, 4096, 5)
	}
}

func BenchmarkParseBlock(b *testing.B) {
	block := make([]byte, BlockBytes)
	FillBlock(block, 1, 4096, 5)
	for b.Loop() {
		ParseBlock(block, 1, 4096)
	}
}

func FuzzParseBlock(f *testing.F) {
	f.Add(uint16(0), []byte{})
	f.Add(uint16(stampWriteOffset), []byte{1})
	f.Add(uint16(stampChecksumOffset), []byte{0, 0, 0, 0x80})
	f.Fuzz(func(t *testing.T, offset uint16, mask []byte) {
		const diskID, diskOffset, writeID = 7, 3 * BlockBytes, RequestID(9)
		block := make([]byte, BlockBytes)
		FillBlock(block, diskID, diskOffset, writeID)
		// A CRC-32 detects every change within four consecutive bytes.
		expected, changed := Stamp{Kind: StampValid, WriteID: writeID}, block[offset%BlockBytes:]
		for index := range min(len(mask), len(changed), 4) {
			if changed[index] ^= mask[index]; mask[index] != 0 {
				expected = Stamp{Kind: StampCorrupt}
			}
		}
		require.Equal(t, expected, ParseBlock(block, diskID, diskOffset))
	})
}
