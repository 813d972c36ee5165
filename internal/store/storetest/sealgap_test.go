package storetest_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
	"drainless/internal/testing/knownissue"
)

const shortChainSealCount = 8

// isReadableAfterMissedSeals fills the older half of the chain, settles a zero range only on node 0, and then lets
// missedCount recoveries seal only there. A write of data would be rewritten, which delivers the inherited seals to a quorum.
func isReadableAfterMissedSeals(t *testing.T, missedCount int) bool {
	f := newCustomFixture(t, storetest.Config{ConfigureNode: func(config *replica.Config) { config.MaxSealCount = shortChainSealCount }}, 16, 16)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	f.RunFor(quietPeriod)
	f.hold(isRepair)
	for range shortChainSealCount / 2 {
		f.resetDevice(o)
	}
	f.RunFor(quietPeriod)
	f.hold(f.selectRequests("a", []int{1, 2}, wire.KindFence))
	f.write(o, 0, 0)
	f.RunFor(quietPeriod)
	f.hold(f.selectRequests("a", []int{2}, wire.KindCollect))
	for range missedCount {
		f.startWithoutEndingReplay(o, vdisk.StartRecovery)
		f.RunFor(quietPeriod)
	}
	clear(f.holds)
	read := f.submit(o, newRead(0, 1))
	if !f.RunUntil(scriptTimeout, func() bool { return f.finished[read] }) {
		require.Equal(t, []bool{true, false, false}, []bool{f.isVoting(0), f.isVoting(1), f.isVoting(2)})
		return false
	}
	require.Equal(t, []value{0}, parseBlocks(read))
	return true
}

func TestTwoVotersMayMissHalfOfAChain(t *testing.T) {
	require.True(t, isReadableAfterMissedSeals(t, shortChainSealCount/2))
}

func TestTwoVotersThatMissMoreThanHalfOfAChainLeaveAQuorum(t *testing.T) {
	var violation error
	if !isReadableAfterMissedSeals(t, shortChainSealCount) {
		violation = errors.New("both voters rebuild, and each waits for the other")
	}
	knownissue.ExpectFailure(t, "two-seal-gaps-leave-no-quorum", violation)
}
