package storehooks

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
)

func TestVolatileWritesReachBaseOnlyAtSync(t *testing.T) {
	base := engine.NewMemoryFileSystem()
	file, err := NewVolatileFileSystem(base).Create("file", 2*vdisk.BlockBytes, false)
	require.NoError(t, err)
	baseFile, _, err := base.Open("file")
	require.NoError(t, err)
	page := bytes.Repeat([]byte{1}, vdisk.BlockBytes)
	readSecondPage := func(file engine.File) []byte {
		data := make([]byte, 2*vdisk.BlockBytes)
		_, err := file.ReadAt(data, 0)
		require.NoError(t, err)
		return data[vdisk.BlockBytes:]
	}
	_, err = file.WriteAt(page, vdisk.BlockBytes)
	require.NoError(t, err)
	require.Equal(t, page, readSecondPage(file))
	require.Equal(t, make([]byte, vdisk.BlockBytes), readSecondPage(baseFile))
	require.NoError(t, file.Sync())
	base.Crash(nil)
	require.Equal(t, page, readSecondPage(baseFile))
}
