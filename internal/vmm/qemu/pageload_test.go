package qemu

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/platform/hugepage"
)

func TestMemoryIsAllocatedBeforeTheSourceCanStopAGuestOfZeroPages(t *testing.T) {
	const memoryBytes = hugepage.MinMemoryBytes
	file, err := createMemoryFile(memoryBytes)
	require.NoError(t, err)
	defer file.Close()
	memory, err := hugepage.Map(int(file.Fd()), memoryBytes)
	require.NoError(t, err)
	load := &pageLoad{mapping: &guestMapping{bytes: memory}}
	defer load.close()
	var stream []byte
	for offset := uint64(0); offset < memoryBytes; offset += pageBytes {
		stream = append(binary.BigEndian.AppendUint64(stream, offset|recordZero|recordSameBlock), 0)
	}
	getAllocatedBytes := func() int {
		var status unix.Stat_t
		require.NoError(t, unix.Fstat(int(file.Fd()), &status))
		return int(status.Blocks) * 512
	}
	require.NoError(t, load.allocateAhead(stream[:pageBytes]))
	require.Equal(t, hugepage.BatchBytes, getAllocatedBytes(), "one acknowledgement must not wait for all memory")
	// The rest fits the source's FIFO and its last read.
	require.NoError(t, load.allocateAhead(stream[pageBytes:len(stream)-streamBufferBytes-zeroPageReadBytes]))
	require.Equal(t, memoryBytes, getAllocatedBytes())
}
