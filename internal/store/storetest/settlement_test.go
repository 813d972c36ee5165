package storetest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/replica"
	"drainless/internal/store/wire"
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

// Each clone has new links, and keeps a copy slot while it waits for a lagging member.
func TestMemberThatAnswersNoDialStopsLaggingBeforeTheDialFails(t *testing.T) {
	f := newFixture(t)
	f.Network.IsDialBlocking = true
	f.Network.Cut("a", "store-2")
	o := f.coldStart("a")
	f.write(o, 0, 1)
	o.attachment.Settle(func() {})
	f.RunFor(quietPeriod)
	require.True(t, o.attachment.HasLaggingMember(), "a slow dial may still succeed")
	f.RunFor(wire.OutageReportInterval)
	require.False(t, o.attachment.HasLaggingMember())
	f.RunFor(3 * replica.CompareDelay)
	require.Equal(t, value(1), f.getStored(2, 0))
}
