package storetest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/replica"
)

func TestSettleTellsWhetherTheThirdReplicaHasEveryWrite(t *testing.T) {
	for _, isReachable := range []bool{true, false} {
		f := newFixture(t)
		o := f.coldStart("a")
		f.RunFor(3 * replica.CompareDelay)
		f.hold(isPull)
		if !isReachable {
			f.Network.Cut("a", "store-2")
		}
		f.writeWithout(o, 2, 0, 1)
		o.attachment.Settle(func() {})
		f.RunFor(quietPeriod)
		require.Equal(t, isReachable, o.attachment.HasLaggingMember())
		require.Equal(t, !isReachable, f.getReport(2).IsBehind)
		f.RunFor(2 * time.Second)
		require.True(t, f.getReport(2).IsBehind)
		f.resumeRepair()
		f.RunFor(quietPeriod)
		require.False(t, o.attachment.HasLaggingMember())
		require.False(t, f.getReport(2).IsBehind)
		require.Equal(t, value(1), f.getStored(2, 0))
	}
}
