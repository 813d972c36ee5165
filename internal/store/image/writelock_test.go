package image

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAnImageThatQEMUMayWriteIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "disk.raw")
	require.NoError(t, os.WriteFile(path, make([]byte, 4096), 0o600))
	holder, err := os.Open(path)
	require.NoError(t, err)
	defer holder.Close()
	lockByte := func(offset int64) {
		require.NoError(t, unix.FcntlFlock(holder.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: offset, Len: 1}))
	}
	lockByte(100) // A reader holds this one.
	source, err := OpenRawSource(t.Context(), path)
	require.NoError(t, err)
	require.NoError(t, source.File.Close())
	lockByte(101)
	_, err = OpenRawSource(t.Context(), path)
	require.ErrorIs(t, err, errOpenForWriting)
}
