package image

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
)

// damagedSession reads from contents, and reports the loss of the blocks at lostOffsets.
type damagedSession struct {
	vdisk.Session
	contents    []byte
	lostOffsets []int64
}

func (s *damagedSession) Submit(requests []*vdisk.Request) {
	for _, request := range requests {
		start, length := int64(request.FirstBlock*blockBytes), int64(request.BlockCount*blockBytes)
		if slices.ContainsFunc(s.lostOffsets, func(offset int64) bool { return start <= offset && offset < start+length }) {
			request.Err = client.ErrDataLoss
		} else {
			request.Data = buffer.Get(int(length))
			copy(request.Data.Bytes, s.contents[start:])
		}
		close(request.Owner.(chan struct{}))
	}
}

func TestExportKeepsEveryIntactBlock(t *testing.T) {
	const sizeBytes = 2*chunkBytes + 3*blockBytes
	session := &damagedSession{contents: bytes.Repeat([]byte{7}, sizeBytes), lostOffsets: []int64{0, 77 * blockBytes, 78 * blockBytes, sizeBytes - blockBytes}}
	file, err := os.Create(filepath.Join(t.TempDir(), "image"))
	require.NoError(t, err)
	defer file.Close()
	var progress Progress
	require.NoError(t, (&Disk{ctx: t.Context(), session: session, sizeBytes: sizeBytes}).Export(file, &progress))
	require.Equal(t, []ByteRange{{0, blockBytes}, {77 * blockBytes, 2 * blockBytes}, {sizeBytes - blockBytes, blockBytes}}, progress.ListLostRanges())
	for _, offset := range session.lostOffsets {
		clear(session.contents[offset:][:blockBytes])
	}
	actual, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	require.True(t, bytes.Equal(session.contents, actual))
}
