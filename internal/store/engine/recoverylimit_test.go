package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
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
