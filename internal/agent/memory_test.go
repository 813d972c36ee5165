package agent

import (
	"math"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestDefaultMemoryLeavesAReserve(t *testing.T) {
	require.EqualValues(t, 239<<30, subtractReserve(256<<30))
	require.EqualValues(t, 512<<20, subtractReserve(1<<30))
}

func TestCgroupLimitIsTheLowestOfAllAncestors(t *testing.T) {
	require.Equal(t, uint64(math.MaxUint64), readCgroupLimit(fstest.MapFS{}))
	require.EqualValues(t, 4096, readCgroupLimit(fstest.MapFS{
		"proc/self/cgroup":               {Data: []byte("1:cpu:/other\n0::/a/b/c\n")},
		"sys/fs/cgroup/a/memory.max":     {Data: []byte("4096\n")},
		"sys/fs/cgroup/a/b/memory.max":   {Data: []byte("max\n")},
		"sys/fs/cgroup/a/b/c/memory.max": {Data: []byte("8192\n")},
	}))
}
