package record_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/record"
)

func TestMarkedDiskIsNotWrittenAgain(t *testing.T) {
	for _, disk := range []*record.Disk{{}, {IsRestored: true}, {MayLackRecoveries: true}, {IsRestored: true, MayLackRecoveries: true, HasAllGrants: true},
		{IsRestored: true, MayLackRecoveries: true, RecoveredSegmentMask: 1}} {
		require.True(t, record.MarkRestored(disk))
		require.True(t, disk.IsRestored && disk.MayLackRecoveries && !disk.HasAllGrants && disk.RecoveredSegmentMask == 0)
		require.False(t, record.MarkRestored(disk))
	}
}
