package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/wire"
)

// detectorFixture runs a lossDetector on connections without sockets, from a time at which both have received.
type detectorFixture struct {
	lossDetector
	now        time.Duration
	pingCounts [2]int
}

// runChecks returns the number of checks until the verdict is "blocked", or 0. Connections with isAnswering answer each ping at once.
func (f *detectorFixture) runChecks(isBulk bool, isAnswering [2]bool, checkCount int) int {
	f.now = time.Second
	f.setConnections(&Conn{}, &Conn{})
	for _, conn := range f.connections {
		conn.liveness.receiveTime.Store(int64(f.now))
	}
	for checkNumber := 1; checkNumber <= checkCount; checkNumber++ {
		if f.now += wire.LossProbeInterval; f.probeLoss(isBulk, f.now) {
			return checkNumber
		}
		for index, conn := range f.connections {
			if conn.liveness.isPingDue.Swap(false) {
				if f.pingCounts[index]++; isAnswering[index] {
					conn.liveness.receiveTime.Store(int64(f.now + time.Millisecond))
				}
			}
		}
	}
	return 0
}

func TestConnectionIsBlockedOnlyIfTheOtherOneAnswers(t *testing.T) {
	require.Equal(t, 3, new(detectorFixture).runChecks(false, [2]bool{false, true}, 100))
	require.Equal(t, 3, new(detectorFixture).runChecks(true, [2]bool{true, false}, 100))

	var slowStorage, starvedNode detectorFixture
	require.Zero(t, slowStorage.runChecks(false, [2]bool{true, true}, 100))
	require.Zero(t, slowStorage.pingCounts[1])
	require.Zero(t, starvedNode.runChecks(false, [2]bool{false, false}, 100))
	require.LessOrEqual(t, max(starvedNode.pingCounts[0], starvedNode.pingCounts[1]), 8)
}

func TestLinkReportsItsBlockedPrimaryConnection(t *testing.T) {
	t.Parallel()
	f := newSplitFixture(t)
	primary := f.acceptBothConnections(t)[0]
	f.sendWrite(blockedRequestID, 1)
	require.Eventually(t, primary.liveness.isDelivering.Load, testTimeout, time.Millisecond)
	require.Eventually(t, func() bool { return f.link.(wire.SplitLink).ProbeLoss(false) }, testTimeout, wire.LossProbeInterval)
}
