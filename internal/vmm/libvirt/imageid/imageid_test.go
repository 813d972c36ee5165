package imageid

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/virtio/guestmem"
)

const fileBytes = 1 << 20

// mapMemory returns the memory of a PC with a VGA device, and the file of its low memory.
func mapMemory(t *testing.T) (memory *guestmem.Memory, lowFile *os.File) {
	files := make([]*os.File, 2)
	for index := range files {
		descriptor, err := unix.MemfdCreate("memory", unix.MFD_CLOEXEC)
		require.NoError(t, err)
		files[index] = os.NewFile(uintptr(descriptor), "memory")
		t.Cleanup(func() { files[index].Close() })
		require.NoError(t, files[index].Truncate(fileBytes))
	}
	regions := []guestmem.Region{{GuestAddress: 1 << 32, SizeBytes: fileBytes}, {SizeBytes: 0xa0000, UserAddress: fileBytes}}
	memory, err := guestmem.Map(regions, []int{int(files[0].Fd()), int(files[1].Fd())})
	require.NoError(t, err)
	t.Cleanup(func() { memory.Close() })
	return memory, files[1]
}

func requireStamps(t *testing.T, ids ...uint64) {
	t.Helper()
	stamps, err := ReadStamps(os.Getpid())
	require.NoError(t, err)
	require.Len(t, stamps, len(ids))
	for index, id := range ids {
		require.Equal(t, GetStamp(id), stamps[index])
	}
}

func TestOnlyTheFileOfTheLowMemoryGetsAStamp(t *testing.T) {
	memory, lowFile := mapMemory(t)
	blankID, stampedID := NewBlank(), NewStamped()
	requireStamps(t, blankID)
	require.True(t, WriteStamp(memory, WindowHidden, blankID, stampedID))
	requireStamps(t, Advance(blankID), Advance(stampedID))
	contents := make([]byte, fileBytes)
	require.NoError(t, memory.Read(1<<32, contents))
	require.Equal(t, make([]byte, fileBytes), contents)

	require.NoError(t, lowFile.Truncate(0))
	require.False(t, WriteStamp(memory, WindowHidden, stampedID, stampedID))
}

func TestOnlyAHiddenOrUntouchedWindowGetsItsFirstStamp(t *testing.T) {
	memory, _ := mapMemory(t)
	id := NewStamped()
	require.False(t, WriteStamp(memory, WindowShared, id, id))
	require.False(t, WriteStamp(memory, WindowBooted, id, id), "the first call has allocated the pages, as a guest's zeros would")
	require.True(t, WriteStamp(memory, WindowHidden, id, id))
}

func TestAStampReplacesNoByteOfTheGuest(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			memory, lowFile := mapMemory(t)
			random, guestBytes, id := rand.New(rand.NewPCG(seed, 0)), map[int64]byte{}, NewBlank()
			readByte := func(offset int64) byte {
				value := make([]byte, 1)
				_, err := lowFile.ReadAt(value, offset)
				require.NoError(t, err)
				return value[0]
			}
			for range 12 {
				if random.IntN(2) == 0 {
					offset := int64(slotOffsets[random.IntN(len(slotOffsets))]) + random.Int64N(slotBytes)
					// No memory can show a write that leaves a stamp as it is.
					if guestBytes[offset] = 0; !IsStamped(id) && random.IntN(2) == 0 || IsStamped(id) && readByte(offset) == 0 {
						guestBytes[offset] = ^readByte(offset)
					}
					_, err := lowFile.WriteAt([]byte{guestBytes[offset]}, offset)
					require.NoError(t, err)
				}
				if nextID := stampedPrefix | uint64(random.Uint32())<<counterBits; WriteStamp(memory, WindowBooted, id, nextID) {
					require.True(t, WriteStamp(memory, WindowShared, nextID, nextID))
					requireStamps(t, nextID)
					id = nextID
				}
				for offset, expected := range guestBytes {
					require.Equal(t, expected, readByte(offset))
				}
			}
			require.True(t, IsStamped(id))
		})
	}
}

func TestAnIDIsOverriddenOnlyIfTheMemoryCanRefuteIt(t *testing.T) {
	stamped, blank, unbound := NewStamped(), NewBlank(), NewUnbound()
	for _, xmlID := range []uint64{Missing, blank, unbound, NewStamped()} {
		require.True(t, CanOverride(stamped, xmlID))
		for _, currentID := range []uint64{0, Advance(unbound), RemoveStamp(stamped)} {
			require.False(t, CanOverride(currentID, xmlID))
		}
		require.Equal(t, xmlID == Missing, CanOverride(NewBlank(), xmlID))
	}
	for _, id := range []uint64{stamped, stamped | counterMask, blank} {
		require.NotEqual(t, id, Advance(id))
		require.False(t, CanOverride(Advance(id), id))
	}
	require.True(t, CanOverride(RemoveStamp(stamped), stamped))
	require.True(t, CanOverride(stamped, RemoveStamp(stamped)))
	require.False(t, CanOverride(RemoveStamp(Advance(stamped)), stamped))
}
