package engine

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnsettledPagesAreBoundedAndAddUpToTheList(t *testing.T) {
	const maxWriteBlocks = 3
	e, random := openEngine(t, NewMemoryFileSystem(), 1<<20), rand.New(rand.NewPCG(1, 0))
	for _, index := range random.Perm(200) {
		version, blockCount := newVersion(uint64(1+index/150), uint64(1+index%150)), 1+random.IntN(maxWriteBlocks)
		for offset := range uint64(blockCount) {
			write := Write{Version: version, FirstBlock: uint64(index)*maxWriteBlocks + offset, BlockCount: 1}
			if index%5 < 2 {
				write.Data = newBlockData(testKey, write.FirstBlock, version)
				write.Checksums = []uint32{ComputeChecksum(write.Data)}
			}
			_, err := e.Write(testKey, write)
			require.NoError(t, err)
		}
	}
	for _, limits := range [][2]int{{1, 1}, {7, 1000}, {1000, 7}, {1000, 1000}} {
		var all []Extent
		for cursor, isFirst := zeroVersion, true; isFirst || !isZeroVersion(cursor); isFirst = false {
			var page []Extent
			page, cursor = e.ListUnsettledPage(testKey, cursor, limits[0], limits[1])
			blockCounts := map[bool]int{}
			for _, extent := range page {
				blockCounts[extent.IsZero] += int(extent.BlockCount)
			}
			require.LessOrEqual(t, blockCounts[false], max(limits[0], maxWriteBlocks))
			require.LessOrEqual(t, blockCounts[true], max(limits[1], maxWriteBlocks))
			all = append(all, page...)
		}
		require.Equal(t, e.ListUnsettled(testKey), all)
	}
}
