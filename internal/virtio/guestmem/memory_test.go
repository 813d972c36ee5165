package guestmem_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/virtio/guestmem"
)

const pageBytes = guestmem.PageBytes

func createFile(t *testing.T, sizeBytes int64) int {
	fd, err := unix.MemfdCreate("test", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Close(fd)) })
	require.NoError(t, unix.Ftruncate(fd, sizeBytes))
	return fd
}

func TestAccessSpansAdjacentRegions(t *testing.T) {
	fd := createFile(t, 2*pageBytes)
	memory, err := guestmem.Map([]guestmem.Region{
		{GuestAddress: pageBytes, SizeBytes: pageBytes, UserAddress: 1 << 30, FileOffset: pageBytes},
		{GuestAddress: 2 * pageBytes, SizeBytes: pageBytes, UserAddress: 1 << 20},
	}, []int{fd, fd})
	require.NoError(t, err)
	defer func() { require.NoError(t, memory.Close()) }()

	require.NoError(t, memory.Write(2*pageBytes-2, []byte("abcd")))
	contents := make([]byte, 4)
	require.NoError(t, memory.Read(2*pageBytes-2, contents))
	require.Equal(t, "abcd", string(contents))
	_, err = unix.Pread(fd, contents[:2], 0)
	require.NoError(t, err)
	require.Equal(t, "cd", string(contents[:2]))

	require.NoError(t, memory.CheckRange(pageBytes, 2*pageBytes))
	require.Error(t, memory.CheckRange(pageBytes, 2*pageBytes+1))
	require.Error(t, memory.CheckRange(math.MaxUint64, 2))
	require.Error(t, memory.Write(pageBytes-1, contents))
	_, err = memory.GetSlice(2*pageBytes-2, 4)
	require.ErrorContains(t, err, "exceed their memory region")
	address, err := memory.TranslateUserAddress(1<<20 + 5)
	require.NoError(t, err)
	require.EqualValues(t, 2*pageBytes+5, address)
	_, err = memory.TranslateUserAddress(1<<20 + pageBytes)
	require.Error(t, err)
}

func TestMapRefusesInvalidRegions(t *testing.T) {
	fd := createFile(t, pageBytes)
	for expected, second := range map[string]guestmem.Region{
		"overlaps":             {GuestAddress: pageBytes - 1, SizeBytes: pageBytes},
		"overflows":            {GuestAddress: math.MaxUint64, SizeBytes: pageBytes},
		"size 0 are not":       {GuestAddress: pageBytes},
		"offset 1 and size 40": {GuestAddress: pageBytes, SizeBytes: pageBytes, FileOffset: 1},
	} {
		_, err := guestmem.Map([]guestmem.Region{{SizeBytes: pageBytes}, second}, []int{fd, fd})
		require.ErrorContains(t, err, expected)
	}
}

func TestUint16PreservesTheOtherHalfOfItsWord(t *testing.T) {
	bytes := []byte{1, 2, 3, 4, 5, 6, 7, 8}
	memory := guestmem.Wrap(bytes)
	for _, address := range []uint64{2, 4} {
		field, err := memory.GetUint16(address)
		require.NoError(t, err)
		field.Store(0xaabb)
		require.EqualValues(t, 0xaabb, field.Load())
	}
	require.Equal(t, []byte{1, 2, 0xbb, 0xaa, 0xbb, 0xaa, 7, 8}, bytes)
	_, err := memory.GetUint16(1)
	require.ErrorContains(t, err, "not aligned")
}

func TestDirtyLogMarksExactlyTheWrittenPages(t *testing.T) {
	const memoryBytes = 200 * pageBytes
	bitmap := make([]byte, guestmem.GetDirtyLogBytes(memoryBytes))
	dirtyLog, err := guestmem.WrapDirtyLog(bitmap)
	require.NoError(t, err)
	dirtyLog.Mark(9*pageBytes, 1)
	require.Equal(t, []byte{0, 2}, bitmap[:2])
	require.Equal(t, []uint64{9}, dirtyLog.CollectPages(nil))

	for _, address := range []uint64{0, 1, 63*pageBytes - 1, 64 * pageBytes} {
		for _, length := range []uint64{1, 2, pageBytes, 64 * pageBytes, 130*pageBytes + 1} {
			var expected []uint64
			for page := address / pageBytes; page*pageBytes < address+length; page++ {
				expected = append(expected, page)
			}
			dirtyLog.Mark(address, length)
			require.EqualValues(t, len(expected), dirtyLog.CountPages())
			require.Equal(t, expected, dirtyLog.CollectPages(nil))
		}
	}
	_, err = guestmem.Wrap(make([]byte, 257*pageBytes)).WithDirtyLog(dirtyLog)
	require.ErrorContains(t, err, "the dirty log covers")
}

func TestNextTableKeepsTheMappingOfTheSameFile(t *testing.T) {
	fd, otherFD := createFile(t, 2*pageBytes), createFile(t, 2*pageBytes)
	regions := []guestmem.Region{{SizeBytes: pageBytes, FileOffset: pageBytes}}
	previous, err := guestmem.Map(regions, []int{fd})
	require.NoError(t, err)
	previousBytes, err := previous.GetSlice(0, 1)
	require.NoError(t, err)
	previousBytes[0] = 7

	for nextFD, isSameFile := range map[int]bool{fd: true, otherFD: false} {
		next, err := previous.Remap(regions, []int{nextFD})
		require.NoError(t, err)
		nextBytes, err := next.GetSlice(0, 1)
		require.NoError(t, err)
		require.Equal(t, isSameFile, &nextBytes[0] == &previousBytes[0])
		require.NoError(t, next.Close())
		require.EqualValues(t, 7, previousBytes[0], "the previous table stays usable")
	}
	require.NoError(t, previous.Close())
}

// unix.Munmap accepts only what unix.Mmap has registered under their common mutex.
func TestMappingsBypassTheProcessWideMutex(t *testing.T) {
	memory, err := guestmem.Map([]guestmem.Region{{SizeBytes: pageBytes}}, []int{createFile(t, pageBytes)})
	require.NoError(t, err)
	bytes, err := memory.GetSlice(0, pageBytes)
	require.NoError(t, err)
	require.ErrorIs(t, unix.Munmap(bytes), unix.EINVAL)
	require.NoError(t, memory.Close())
}
