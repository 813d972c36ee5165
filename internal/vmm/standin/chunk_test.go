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

const dataKind = 1 // Of package pages.

func encodeChunk(header chunkHeader) []byte { return appendChunkHeader(nil, header) }

func encodePage(index byte) []byte {
	return append([]byte{pagesChunkVersion, dataKind, 1, 0, index, 0, 0, 0}, bytes.Repeat([]byte{index + 1}, spec.PageBytes)...)
}

func TestChunkLoaderRequiresEveryPageAndTheLastChunk(t *testing.T) {
	loader := newChunkLoader(make([]byte, chunkTestBytes))
	for _, chunk := range [][]byte{encodePage(2), encodePage(0), encodePage(2), encodeChunk(chunkHeader{memoryBytes: chunkTestBytes, sendTime: time.Hour})} {
		require.NoError(t, loader.load(chunk, 5))
	}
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
	valid := encodeChunk(header)
	for expected, chunk := range map[string][]byte{
		"has 23 bytes":           valid[:chunkHeaderBytes-1],
		"has 25 bytes":           slices.Concat(valid, []byte{0}),
		"has version 9":          slices.Concat([]byte{9}, valid[1:]),
		"unknown flags 0x020000": slices.Concat(valid[:1], []byte{2}, valid[2:]),
		"unknown flags 0x000100": slices.Concat(valid[:2], []byte{1}, valid[3:]),
		"has page 3":             encodePage(3),
		"sequence number 1":      encodeChunk(chunkHeader{memoryBytes: chunkTestBytes, sequence: 1}),
		"guest of 16384":         encodeChunk(chunkHeader{memoryBytes: 4 * spec.PageBytes}),
	} {
		loader := newChunkLoader(make([]byte, chunkTestBytes))
		require.ErrorContains(t, loader.load(chunk, 0), expected)
		require.Equal(t, newChunkLoader(make([]byte, chunkTestBytes)), loader)
	}
}

func FuzzChunkLoader(f *testing.F) {
	f.Add(encodeChunk(chunkHeader{memoryBytes: chunkTestBytes}))
	f.Add(encodeChunk(chunkHeader{memoryBytes: chunkTestBytes, isFinal: true}))
	f.Add(encodePage(2))
	f.Fuzz(func(t *testing.T, chunk []byte) {
		loader := newChunkLoader(make([]byte, chunkTestBytes))
		if loader.load(chunk, 0) != nil {
			require.Equal(t, newChunkLoader(make([]byte, chunkTestBytes)), loader)
		} else if len(chunk) > spec.PageBytes && chunk[1] == dataKind {
			require.True(t, bytes.Contains(loader.memory, chunk[len(chunk)-spec.PageBytes:]))
		}
	})
}
