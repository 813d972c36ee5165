package blk

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
)

func newTestWrite(firstBlock, blockCount int) *request {
	return &request{operation: vdisk.OperationZero, offset: uint64(firstBlock) * vdisk.BlockBytes, length: uint64(blockCount) * vdisk.BlockBytes}
}

func TestOverlapIndexMatchesAnArrayOfOwners(t *testing.T) {
	const blockCount = 64
	random := rand.New(rand.NewPCG(1, 2))
	var index overlapIndex
	var owners [blockCount]*request
	var pending []*request
	for range 5000 {
		if position := random.IntN(24); position < len(pending) {
			index.removeWrite(pending[position])
			for block, owner := range owners {
				if owner == pending[position] {
					owners[block] = nil
				}
			}
			pending = slices.Delete(pending, position, position+1)
		} else {
			first := random.IntN(blockCount)
			length := 1 + random.IntN(min(blockCount-first, 1<<random.IntN(7)))
			write, expected, visited := newTestWrite(first, length), map[*request]bool{}, map[*request]bool{}
			index.insertWrite(write, func(previous *request) { visited[previous] = true })
			for block := first; block < first+length; block++ {
				expected[owners[block]], owners[block] = true, write
			}
			delete(expected, nil)
			require.True(t, maps.Equal(expected, visited))
			pending = append(pending, write)
		}
		var actual [blockCount]*request
		for block := range uint64(blockCount) {
			if e := index.findExtent(block); e != nil && e.first <= block {
				actual[block] = e.owner
			}
		}
		require.True(t, owners == actual)
	}
}

func measureHeight(e *extent) int {
	if e == nil {
		return 0
	}
	return 1 + max(measureHeight(e.left), measureHeight(e.right))
}

func TestOverlapIndexWorkDoesNotGrowWithPendingWrites(t *testing.T) {
	var index overlapIndex
	visitCount := 0
	countVisit := func(*request) { visitCount++ }
	for block := range 1024 {
		index.insertWrite(newTestWrite(block, 1), countVisit)
	}
	require.Less(t, measureHeight(index.root), 40, "sequential writes")
	for range 1024 {
		index.insertWrite(newTestWrite(0, vdisk.MaxZeroBlocks), countVisit)
		index.insertWrite(newTestWrite(7, 1), countVisit)
	}
	require.LessOrEqual(t, visitCount, 5*1024)
}
