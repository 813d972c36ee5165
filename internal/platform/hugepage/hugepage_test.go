package hugepage

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The test touches no page, so it needs no pool of huge pages.
func TestMapAcceptsAFileOfGigabytePages(t *testing.T) {
	descriptor, err := unix.MemfdCreate("memory", unix.MFD_CLOEXEC|unix.MFD_HUGETLB|unix.MFD_HUGE_1GB)
	if err != nil {
		t.Skipf("the kernel has no pages of 1 GiB: %v", err)
	}
	defer unix.Close(descriptor)
	require.NoError(t, unix.Ftruncate(descriptor, 1<<30))
	for range 3 {
		mapping, err := Map(descriptor, 1<<30)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, Unmap(mapping)) })
	}
}
