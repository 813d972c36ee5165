package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestZeroRangesThatFreeNothingLeaveSpaceForOverwrites(t *testing.T) {
	for name, pattern := range map[string]struct {
		strideBlocks uint64
		blockCount   uint32
	}{"128 MiB": {32 * ChunkBlocks, 32 * ChunkBlocks}, "alternate blocks": {2, 1}} {
		t.Run(name, func(t *testing.T) {
			l, otherKey := newFullLog(t), SegmentKey{Disk: 8}
			var err error
			for index := uint64(0); err == nil; index++ {
				version := newVersion(1, index+1)
				if _, err = l.Write(otherKey, Write{Version: version, FirstBlock: index * pattern.strideBlocks, BlockCount: pattern.blockCount}); err == nil {
					_, err = l.Settle(otherKey, version)
				}
				if index%256 == 0 {
					runUntilIdle(t, l.Engine)
				}
				require.True(t, l.isWithinLimit(0, discardLimitPercent+zeroAllowancePercent+1), "after %d ranges", index)
			}
			require.ErrorIs(t, err, errAllocationLimit)
			for block := range uint64(300) {
				require.NoError(t, l.tryWrite(block*7, PurposeGuest))
				settleSequence(t, l.Engine, l.sequence)
			}

			// A range that frees nothing is admitted once a later one, which frees enough, waits for it.
			empty := Write{Version: newVersion(1, l.sequence+1), FirstBlock: l.blockCount, BlockCount: 1}
			_, err = l.Write(testKey, empty)
			require.ErrorIs(t, err, errAllocationLimit)
			writeExtent(t, l.Engine, Extent{newVersion(1, l.sequence+2), 0, 1, true})
			_, err = l.Write(testKey, empty)
			require.NoError(t, err)
		})
	}
}
