package hugepage

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestEnsureRangeAllocatesWhatStopHasAbandoned(t *testing.T) {
	const sizeBytes = 2*BatchBytes + 8192
	descriptor := createMemoryFile(t, sizeBytes)
	mapping, err := Map(descriptor, sizeBytes)
	require.NoError(t, err)
	allocator := StartAllocator(mapping)
	allocator.Stop()
	require.True(t, allocator.IsDone())
	require.NoError(t, allocator.EnsureRange(BatchBytes-1, BatchBytes+2))
	var status unix.Stat_t
	require.NoError(t, unix.Fstat(descriptor, &status))
	require.GreaterOrEqual(t, status.Blocks*512, int64(sizeBytes))
	require.NoError(t, Unmap(mapping))
}
