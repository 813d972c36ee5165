package engine

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// createMappedFile returns a mapped file of four pages, whatever the file system of t.TempDir.
func createMappedFile(t *testing.T) (file File, path string) {
	t.Helper()
	directory := openTestDirectory(t, t.TempDir())
	directory.isMemory = true
	file, err := directory.Create("mapped", 4*pageBytes, false)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	require.NotNil(t, file.(*tmpfsFile).mapping)
	return file, filepath.Join(directory.path, "mapped")
}

func TestMappingAndSystemCallsSeeTheSameData(t *testing.T) {
	file, path := createMappedFile(t)
	expected := make([]byte, 4*pageBytes)
	for i, pages := range []struct{ first, count int }{{0, 2}, {1, 1}, {1, 2}, {0, 3}, {3, 1}, {2, 2}} {
		data := bytes.Repeat([]byte{byte(i + 1)}, pages.count*pageBytes)
		copy(expected[pages.first*pageBytes:], data)
		_, err := file.WriteAt(data, int64(pages.first)*pageBytes)
		require.NoError(t, err)
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		clear(actual)
		_, err = file.ReadAt(actual, 0)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestMappedFileReportsTruncationAndClose(t *testing.T) {
	previousCount := mappingCount.Load()
	file, path := createMappedFile(t)
	data := make([]byte, 4*pageBytes)
	_, err := file.WriteAt(data, 0)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, pageBytes))
	_, err = file.ReadAt(data, 0)
	require.ErrorIs(t, err, io.EOF)

	require.NoError(t, file.Close())
	require.Equal(t, previousCount, mappingCount.Load())
	_, err = file.ReadAt(data[:pageBytes], 0)
	require.ErrorIs(t, err, os.ErrClosed)
}
