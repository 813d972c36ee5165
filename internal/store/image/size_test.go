package image

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpaceOfARestoreCountsEachBlockOfItsChainOnce(t *testing.T) {
	const sizeBytes = 256 * blockBytes
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "full"), bytes.Repeat([]byte{1}, 16*blockBytes), 0o600))
	source, err := OpenRawSource(t.Context(), filepath.Join(directory, "full"))
	require.NoError(t, err)
	defer source.File.Close()
	for name, firstBlock := range map[string]int64{"first": 8, "second": 40} {
		overlay := &Backup{Path: filepath.Join(directory, name), Manifest: Manifest{SizeBytes: sizeBytes, Base: &Base{}}}
		file, err := os.Create(overlay.Path)
		require.NoError(t, err)
		defer file.Close()
		writer, err := newQCOW2Writer(file, sizeBytes)
		require.NoError(t, err)
		var checksum blockChecksum
		data := bytes.Repeat([]byte{2}, 64*blockBytes)
		checksum.addRange(firstBlock*blockBytes, int64(len(data)), data)
		require.NoError(t, writer.writeRange(firstBlock*blockBytes, int64(len(data)), data))
		require.NoError(t, writer.finishFile("full", "raw"))
		overlay.Checksum, source.Overlays = checksum.String(), append(source.Overlays, overlay)
	}
	dataBytes, err := source.CountDataBytes(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 104, dataBytes/blockBytes)
	require.GreaterOrEqual(t, source.EstimateDataBytes(), dataBytes)
}
