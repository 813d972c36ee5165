package imageid

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/virtio/guestmem"
)

func TestOnlyTheFileOfTheLowMemoryGetsAStamp(t *testing.T) {
	const fileBytes = 1 << 20
	files := make([]*os.File, 2)
	for index := range files {
		descriptor, err := unix.MemfdCreate("memory", unix.MFD_CLOEXEC)
		require.NoError(t, err)
		files[index] = os.NewFile(uintptr(descriptor), "memory")
		defer files[index].Close()
		require.NoError(t, files[index].Truncate(fileBytes))
	}
	regions := []guestmem.Region{{GuestAddress: 1 << 32, SizeBytes: fileBytes}, {SizeBytes: 0xa0000, UserAddress: fileBytes}}
	memory, err := guestmem.Map(regions, []int{int(files[0].Fd()), int(files[1].Fd())})
	require.NoError(t, err)
	defer memory.Close()
	requireStamps := func(ids ...uint64) {
		t.Helper()
		stamps, err := ReadStamps(os.Getpid())
		require.NoError(t, err)
		require.Len(t, stamps, len(ids))
		for index, id := range ids {
			require.Equal(t, GetStamp(id), stamps[index])
		}
	}
	blankID, stampedID := NewBlank(), NewStamped()
	requireStamps(blankID)
	require.NoError(t, WriteStamp(memory, blankID, stampedID))
	requireStamps(Advance(blankID), Advance(stampedID))
	contents := make([]byte, fileBytes)
	require.NoError(t, memory.Read(1<<32, contents))
	require.Equal(t, make([]byte, fileBytes), contents)

	require.NoError(t, files[1].Truncate(0))
	require.ErrorContains(t, WriteStamp(memory, stampedID, stampedID), "has shrunk")
}

func TestAnIDIsOverriddenOnlyIfTheMemoryCanRefuteIt(t *testing.T) {
	stamped, blank, unbound := NewStamped(), NewBlank(), NewUnbound()
	for _, xmlID := range []uint64{Missing, blank, unbound, NewStamped()} {
		require.True(t, CanOverride(stamped, xmlID))
		require.False(t, CanOverride(Advance(unbound), xmlID))
		require.False(t, CanOverride(0, xmlID))
	}
	require.True(t, CanOverride(blank, Missing))
	require.True(t, CanOverride(blank, stamped))
	require.False(t, CanOverride(blank, unbound))
	for _, id := range []uint64{stamped, stamped | counterMask, blank} {
		require.NotEqual(t, id, Advance(id))
		require.False(t, CanOverride(Advance(id), id))
	}
}
