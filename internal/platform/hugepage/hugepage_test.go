package hugepage

import (
	"bytes"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func createMemoryFile(t testing.TB, sizeBytes int) int {
	descriptor, err := unix.MemfdCreate("test", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Close(descriptor)) })
	require.NoError(t, unix.Ftruncate(descriptor, int64(sizeBytes)))
	return descriptor
}

func TestAllocateKeepsTheContents(t *testing.T) {
	for _, sizeBytes := range []int{100, PageBytes, BatchBytes + PageBytes + 8192} {
		descriptor := createMemoryFile(t, sizeBytes)
		mapping, err := Map(descriptor, sizeBytes)
		require.NoError(t, err)
		require.Zero(t, uintptr(unsafe.Pointer(&mapping[0]))%PageBytes)
		expected := make([]byte, sizeBytes)
		for _, offset := range []int{0, sizeBytes / 3, sizeBytes - 1} {
			mapping[offset], expected[offset] = 7, 7
		}
		require.NoError(t, Allocate(mapping))
		var status unix.Stat_t
		require.NoError(t, unix.Fstat(descriptor, &status))
		require.GreaterOrEqual(t, status.Blocks*512, int64(sizeBytes))
		require.True(t, bytes.Equal(expected, mapping))
		require.NoError(t, Unmap(mapping))
	}
}
