package standin

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/vmm/standin/spec"
)

func TestLastChunkIsRefusedWhileAChannelIsInsideAChunk(t *testing.T) {
	loader := newChunkLoader(make([]byte, chunkTestBytes))
	source, channel := io.Pipe()
	header, ended := []byte{1, 1, 0, 2, 0, 0, 0}, make(chan error) // Data for page 2.
	go func() { ended <- loader.readPages(source, len(header)+spec.PageBytes) }()
	_, err := channel.Write(append(header, 7))
	require.NoError(t, err)

	require.NoError(t, loader.load(encodePage(0), 0))
	require.NoError(t, loader.load(encodePage(1), 0))
	last := encodeChunk(chunkHeader{memoryBytes: chunkTestBytes, isFinal: true})
	require.ErrorContains(t, loader.load(last, 0), "has overtaken 1 chunks")
	require.NoError(t, channel.Close())
	require.ErrorIs(t, <-ended, io.ErrUnexpectedEOF)

	require.NoError(t, loader.load(last, 0))
	require.ErrorContains(t, loader.checkComplete(), "1 pages", "the truncated page counts as loaded")
	require.ErrorContains(t, loader.readPages(source, len(header)), "follows the last chunk")
}
