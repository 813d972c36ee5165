package engine

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// exhaustDescriptors leaves the process without a free descriptor until release is called.
func exhaustDescriptors(t *testing.T) (release func()) {
	t.Helper()
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	entries, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	// Earlier tests have left descriptors open, so the limit must be above their numbers too.
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: min(limit.Cur, uint64(len(entries))+4096), Max: limit.Max}))
	var fillers []*os.File
	for err == nil {
		var filler *os.File
		if filler, err = os.Open(os.DevNull); err == nil {
			fillers = append(fillers, filler)
		}
	}
	release = func() {
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
		for _, filler := range fillers {
			_ = filler.Close()
		}
	}
	t.Cleanup(release)
	require.ErrorIs(t, err, syscall.EMFILE)
	return release
}

func TestLogWorksWithoutFreeDescriptors(t *testing.T) {
	const blockCount = 200
	directory, load := openTestDirectory(t, t.TempDir()), overwriteLoad{sequences: make([]uint64, blockCount)}
	defer directory.Close()
	directory.descriptors.maxCount = 16
	e := openEngine(t, directory, MinFileBytes)
	require.NoError(t, load.writeBlocks(e, 2*blockCount))
	directory.descriptors.maxCount = maxDescriptorCount
	exhaustDescriptors(t)
	load.requireBlocks(t, e)
	require.NoError(t, load.writeBlocks(e, blockCount))
	require.NoError(t, e.Close())
}

func TestWriteWaitsForDescriptor(t *testing.T) {
	directory := openTestDirectory(t, t.TempDir())
	defer directory.Close()
	file, err := directory.Create("file", pageBytes, false)
	require.NoError(t, err)
	defer file.Close()
	require.True(t, file.(*directoryFile).evictDescriptor())
	release := exhaustDescriptors(t)
	directory.ShouldRetry = func(error) bool { release(); return true }
	_, err = file.WriteAt(allocateAligned(pageBytes), 0)
	require.NoError(t, err)
}
