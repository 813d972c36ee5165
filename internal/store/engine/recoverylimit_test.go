package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
)

func TestRecoveryAddsBlocksUpToItsLimitAndAllowance(t *testing.T) {
	l := newFullLog(t)
	expectedCount := l.GetRecoveryBlockCount() + RecoveryAllowanceBlockCount
	var addedCount uint64
	var err error
	for ; err == nil; addedCount++ {
		err = l.tryWrite(l.blockCount+addedCount, PurposeRecovery)
	}
	require.ErrorIs(t, err, errRecoveryLimit)
	require.InDelta(t, expectedCount, addedCount, 5)
	require.Zero(t, l.GetRecoveryBlockCount())
	require.NoError(t, l.tryWrite(0, PurposeRecovery))
}

func TestRepairOfALostVersionStopsAtTheRepairLimit(t *testing.T) {
	for name, storeWrite := range map[string]func(*Engine, SegmentKey, Write) (Position, error){
		"unsettled": (*Engine).Write, "settled": (*Engine).WriteSettled,
	} {
		t.Run(name, func(t *testing.T) {
			l := newFullLog(t)
			block := l.blockCount
			for l.tryWrite(block, PurposeRepair) == nil {
				block++
			}
			key := SegmentKey{Disk: 99}
			write := Write{Version: vdisk.Version{Epoch: 1, Sequence: 1}, BlockCount: 1, IsLost: true, Purpose: PurposeRepair}
			_, err := storeWrite(l.Engine, key, write)
			require.NoError(t, err)

			write.IsLost, write.Data = false, make([]byte, pageBytes)
			write.Checksums = []uint32{ComputeChecksum(write.Data)}
			_, err = storeWrite(l.Engine, key, write)
			require.ErrorIs(t, err, errRepairLimit)
		})
	}
}
