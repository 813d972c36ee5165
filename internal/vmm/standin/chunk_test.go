package standin

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/vmm/standin/spec"
)

const chunkTestBytes = 3 * spec.PageBytes

func encodeChunk(header chunkHeader, pageIndexes ...uint64) []byte {
	chunk := appendChunkPrefix(nil, header, pageIndexes)
	for _, index := range pageIndexes {
		chunk = append(chunk, bytes.Repeat([]byte{byte(index + 1)}, spec.PageBytes)...)
	}
	return chunk
}

func TestChunkLoaderRequiresEveryPageAndTheLastChunk(t *testing.T) {
	loader := newChunkLoader(make([]byte, chunkTestBytes))
	require.NoError(t, loader.load(encodeChunk(chunkHeader{memoryBytes: chunkTestBytes, sendTime: time.Hour}, 2, 0, 2), 5))
	require.ErrorContains(t, loader.checkComplete(), "last memory chunk")
	last := encodeChunk(chunkHeader{memoryBytes: chunkTestBytes, sequence: 1, isFinal: true, sendTime: time.Hour + 10})
	require.NoError(t, loader.load(last, 30))
	require.ErrorContains(t, loader.checkComplete(), "1 pages")
	require.ErrorContains(t, loader.load(last, 40), "follows the last chunk")
	require.Equal(t, 5-time.Hour, loader.clockShift)
	require.Equal(t, []byte{1, 0, 3}, []byte{loader.memory[0], loader.memory[spec.PageBytes], loader.memory[2*spec.PageBytes]})
}

func TestChunkLoaderRefusesInvalidChunks(t *testing.T) {
	header := chunkHeader{memoryBytes: chunkTestBytes}
	valid := encodeChunk(header, 1)
	for expected, chunk := range map[string][]byte{
		"expected at least":  valid[:chunkHeaderBytes-1],
		"bytes for 1 pages":  valid[:len(valid)-1],
		"bytes for 65 pages": encodeChunk(header, make([]uint64, maxChunkPages+1)...),
		"has version 9":      slices.Concat([]byte{9}, valid[1:]),
		"unknown flags":      slices.Concat(valid[:1], []byte{2}, valid[2:]),
		"has page 3":         encodeChunk(header, 0, 3),
		"sequence number 1":  encodeChunk(chunkHeader{memoryBytes: chunkTestBytes, sequence: 1}, 0),
		"guest of 16384":     encodeChunk(chunkHeader{memoryBytes: 4 * spec.PageBytes}, 3),
	} {
		loader := newChunkLoader(make([]byte, chunkTestBytes))
		require.ErrorContains(t, loader.load(chunk, 0), expected)
		require.Equal(t, newChunkLoader(make([]byte, chunkTestBytes)), loader)
	}
}

func FuzzChunkLoader(f *testing.F) {
	f.Add(encodeChunk(chunkHeader{memoryBytes: chunkTestBytes}, 1))
	f.Add(encodeChunk(chunkHeader{memoryBytes: chunkTestBytes, isFinal: true}))
	const dataKind = 1 // Of package pages.
	f.Add(append([]byte{pagesChunkVersion, dataKind, 1, 0, 2, 0, 0, 0}, bytes.Repeat([]byte{7}, spec.PageBytes)...))
	f.Fuzz(func(t *testing.T, chunk []byte) {
		loader := newChunkLoader(make([]byte, chunkTestBytes))
		if loader.load(chunk, 0) != nil {
			require.Equal(t, newChunkLoader(make([]byte, chunkTestBytes)), loader)
		} else if len(chunk) > spec.PageBytes && (chunk[0] == spec.LayoutVersion || chunk[1] == dataKind) {
			require.True(t, bytes.Contains(loader.memory, chunk[len(chunk)-spec.PageBytes:]))
		}
	})
}
