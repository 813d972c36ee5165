package atomicfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedWriteKeepsTheOldContentsAndLeavesNoOtherFile(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "state")
	require.NoError(t, ReplaceDurably(path, WriteBytes([]byte("old"))))
	require.ErrorIs(t, ReplaceDurably(path, func(file *os.File) error {
		return errors.Join(WriteBytes([]byte("new"))(file), io.ErrShortWrite)
	}), io.ErrShortWrite)

	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "old", string(contents))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	info, err := entries[0].Info()
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
}
