package storetest_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/knownissue"
)

// canReadAfterNewVoterRestarts moves slot 0 to node 3 under the disk's second owner. Node 1 then fails, and node 3
// restarts. If isHostDelayed is set, no request of the owner reaches node 3 before that restart.
func canReadAfterNewVoterRestarts(t *testing.T, isHostDelayed bool) bool {
	f := newMoveFixture(t)
	o := f.handOff(f.coldStart("a"), "b")
	f.write(o, 0, 1)
	if isHostDelayed {
		f.hold(f.selectRequests("b", []int{3}))
	}
	f.startMove(0)
	f.waitForCopy()
	f.finishMove()
	f.RunFor(time.Second)
	f.Nodes[1].Crash()
	f.restartNode(3)
	f.releaseAll()
	read := f.submit(o, newRead(0, 1))
	isCompleted := f.RunUntil(scriptTimeout, func() bool { return f.finished[read] })
	if !isCompleted {
		stall, _ := o.attachment.GetStall()
		require.Contains(t, stall.Detail, "`store abandon store-1`")
		f.Nodes[1].Start()
		f.waitFor(read)
	}
	require.Equal(t, []value{1}, parseBlocks(read))
	return isCompleted
}

func TestOwnerVerifiesANewVoterThatHasAnsweredIt(t *testing.T) {
	require.True(t, canReadAfterNewVoterRestarts(t, false))
}

func TestOwnerVerifiesANewVoterThatHasNeverAnsweredIt(t *testing.T) {
	var violation error
	if !canReadAfterNewVoterRestarts(t, true) {
		violation = errors.New("the running owner's read waits for the absent voter")
	}
	knownissue.ExpectFailure(t, "owner-lacks-position-of-new-voter", violation)
}

func TestLaterOwnerWithoutAPositionVerifiesNoRolledBackVoter(t *testing.T) {
	f := newFixture(t)
	f.loseLastWrite(false)
	o, read := f.startAndRead(nil)
	f.RunFor(scriptTimeout)
	f.requirePending(read)
	f.Nodes[1].Start()
	f.requireLastWriteSurvives(o, read)
}
