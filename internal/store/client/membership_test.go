package client

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

var (
	spareLearner   = vdisk.Member{Node: "3", Incarnation: 13}
	inPlaceLearner = vdisk.Member{Node: "2", Incarnation: 22}
)

// signSuccessor returns a version of the only segment of disk 1. lastVoter and
// learner share the last slot, and may be zero.
func signSuccessor(t *testing.T, version uint32, lastVoter, learner vdisk.Member) [][]byte {
	config, err := wire.VerifyConfig(func(_, _ []byte) bool { return true }, newTestConfig(1, 1, 1).Segments[0])
	require.NoError(t, err)
	config.Version, config.Learner, config.LearnerSlot = version, learner, 2
	if lastVoter.Node != "" {
		config.Members[2] = lastVoter
	}
	return [][]byte{vdisk.SignToken(signAnything, config)}
}

func (h *harness) updateSegments(a *Attachment, tokens [][]byte) {
	linkCount := len(h.links)
	require.NoError(h, a.UpdateSegments(tokens))
	for _, link := range h.links[linkCount:] {
		link.endpoint.SetConnected(true)
	}
}

// answerRequests returns the requests of one link, after it has answered them.
func (h *harness) answerRequests(linkIndex int, status wire.Status, position wire.Position) []wire.Message {
	endpoint := h.links[linkIndex].endpoint
	requests := slices.Clone(endpoint.Collect(h.batch))
	for _, request := range requests {
		reply := request.NewReply(status)
		if reply.Position = position; request.Kind == wire.KindRead {
			reply.Flags, reply.Blocks = reply.Flags|request.Flags&wire.FlagData, wire.NewBlockTable(1)
		}
		endpoint.Receive([]wire.Message{reply})
	}
	return requests
}

func getTestPosition(linkIndex int) wire.Position {
	return wire.Position{Incarnation: uint64(10 + linkIndex), Boot: 2, Log: 100}
}

func (h *harness) acknowledgeLinks(linkIndexes ...int) {
	for _, index := range linkIndexes {
		h.answerRequests(index, wire.StatusOK, getTestPosition(index))
	}
}

func TestJointQuorumNeedsBothMembersOfTheSharedSlot(t *testing.T) {
	for replying := range slotSet(1 << maxMemberCount) {
		h := newHarness(t)
		config, outcomeCount := newTestConfig(1, 1, 1), 0
		config.Segments = signSuccessor(t, 2, vdisk.Member{}, spareLearner)
		config.OnHeld, config.OnFenced = func(vdisk.Epoch) { outcomeCount++ }, func(uint32) { outcomeCount++ }
		a := h.attach(config)
		a.Register(func(Registration, error) { outcomeCount++ })
		h.start(a).Submit(append(newWrites(1, 1), &vdisk.Request{Operation: vdisk.OperationRead, BlockCount: 1}))
		h.acknowledgeLinks(slices.Collect(replying.iterate)...)
		expectedCount := 0
		if slices.Contains([]slotSet{0b0011, 0b0111, 0b1011, 0b1101, 0b1110, 0b1111}, replying) {
			expectedCount = 5
		}
		require.Equal(t, expectedCount, outcomeCount+h.finishedCount, "replies of %04b", replying)
	}
}

func TestQuorumCountsTheRepliesOfOneConfiguration(t *testing.T) {
	h := newHarness(t)
	a := h.attach(newTestConfig(1, 1, 1))
	h.start(a).Submit(newWrites(1, 1))
	h.acknowledgeLinks(0)
	h.updateSegments(a, signSuccessor(t, 2, vdisk.Member{}, spareLearner))
	h.acknowledgeLinks(1)
	require.Zero(t, h.finishedCount)
	h.acknowledgeLinks(0)
	require.Equal(t, 1, h.finishedCount)
}

func TestNodeThatRebuildsInPlaceGetsEachWriteOnceAndBothPositions(t *testing.T) {
	h := newHarness(t)
	a := h.attach(newTestConfig(1, 1, 1))
	session := h.start(a)
	h.acknowledgeLinks(0, 1, 2)
	h.updateSegments(a, signSuccessor(t, 2, vdisk.Member{}, inPlaceLearner))
	learnerPosition := wire.Position{Incarnation: inPlaceLearner.Incarnation, Boot: 1, Log: 5}
	h.answerRequests(2, wire.StatusOK, learnerPosition)
	session.Submit(newWrites(1, 1))
	require.Len(t, h.answerRequests(2, wire.StatusOK, learnerPosition), 1)
	h.acknowledgeLinks(0)
	require.Zero(t, h.finishedCount)

	h.links[2].endpoint.SetConnected(false)
	h.links[2].endpoint.SetConnected(true)
	fences := h.answerRequests(2, wire.StatusOK, getTestPosition(2))
	require.Equal(t, []wire.Position{getTestPosition(2), learnerPosition}, []wire.Position{fences[0].Position, fences[1].Position})
	h.acknowledgeLinks(1)
	require.Equal(t, 1, h.finishedCount)
}

func TestReplyOfAnEarlierBootOrAnotherIncarnationDoesNotCount(t *testing.T) {
	for _, position := range []wire.Position{{Incarnation: 11, Boot: 1, Log: 200}, {Incarnation: 99, Boot: 3, Log: 200}} {
		h := newHarness(t)
		session := h.start(h.attach(newTestConfig(1, 1, 1)))
		h.acknowledgeLinks(0, 1)
		session.Submit(newWrites(1, 1))
		h.acknowledgeLinks(0)
		h.answerRequests(1, wire.StatusOK, position)
		require.Zero(t, h.finishedCount)
		h.now += retryDelay
		h.client.Tick()
		require.Equal(t, getTestPosition(1), h.answerRequests(1, wire.StatusOK, getTestPosition(1))[0].Position)
		require.Equal(t, 1, h.finishedCount)
	}
}

func TestLearnerPositionsSurvivePromotionsAndAHandoffWithStaleTokens(t *testing.T) {
	h := newHarness(t)
	source, secondLearner := h.attach(newTestConfig(1, 1, 1)), vdisk.Member{Node: "4", Incarnation: 14}
	h.start(source)
	h.updateSegments(source, signSuccessor(t, 2, vdisk.Member{}, spareLearner))
	h.acknowledgeLinks(0, 1, 2, 3)
	latest := signSuccessor(t, 4, spareLearner, secondLearner)
	h.updateSegments(source, latest)
	h.acknowledgeLinks(4)
	exported := source.ExportState()
	source.Close()

	destination := h.attach(newTestConfig(1, 2, 1))
	require.NoError(t, destination.ImportState(exported))
	h.start(destination)
	h.acknowledgeLinks(2)
	h.updateSegments(destination, latest)
	for _, index := range []int{0, 1, 3, 4} {
		require.Equal(t, getTestPosition(index), h.links[index].endpoint.Collect(h.batch)[0].Position)
	}
}

func TestOnlyAnOwnerPresentsItsPositionWithoutASession(t *testing.T) {
	h := newHarness(t)
	owner := h.attach(newTestConfig(1, 1, 1))
	session := h.start(owner)
	h.acknowledgeLinks(0, 1, 2)
	session.Stop()
	require.NoError(t, h.attach(newTestConfig(1, 2, 1)).ImportPositions(owner.ExportState()))
	h.links[0].endpoint.SetConnected(false)
	h.links[0].endpoint.SetConnected(true)
	requests := h.answerRequests(0, wire.StatusOK, getTestPosition(0))
	require.Len(t, requests, 1)
	require.Equal(t, []any{wire.KindQuery, owner.GetEpoch(), getTestPosition(0)}, []any{requests[0].Kind, requests[0].Epoch, requests[0].Position})
}

func TestWritesToFullNodesBackOffAndReportTheCause(t *testing.T) {
	h := newHarness(t)
	a := h.attach(newTestConfig(1, 1, 1))
	session := h.start(a)
	h.acknowledgeLinks(0, 1, 2)
	session.Submit(newWrites(1, 1))
	h.acknowledgeLinks(0)
	writeCount := 0
	for ; h.now < 10*time.Second; h.now += retryDelay {
		h.client.Tick()
		h.answerRequests(1, wire.StatusNoSpace, wire.Position{})
		for _, request := range h.answerRequests(2, wire.StatusNoSpace, wire.Position{}) {
			if request.Kind == wire.KindWrite {
				writeCount++
			}
		}
	}
	require.InDelta(t, int(10*time.Second/maxFullRetryDelay), writeCount, 5)
	stall, _ := a.GetStall()
	require.Equal(t, `no space: segment 0 waits for 1 ("full"), 2 ("full")`, stall.String())
	h.now += maxFullRetryDelay
	h.client.Tick()
	h.acknowledgeLinks(2)
	require.Equal(t, 1, h.finishedCount)
}

func TestRequestThatOutlivesItsConnectionsHasNoQuorum(t *testing.T) {
	h := newHarness(t)
	a := h.attach(newTestConfig(1, 1, 1))
	h.start(a).Submit(newWrites(1, 1))
	for _, expected := range []StallReason{StallSlow, StallNoQuorum} {
		h.now += 6 * time.Second
		stall, _ := a.GetStall()
		require.Equal(t, expected, stall.Reason)
		for _, link := range h.links {
			link.endpoint.SetConnected(false)
			link.endpoint.SetConnected(true)
		}
	}
}

func TestStallNamesThePathMTUWhileEchoesAreLost(t *testing.T) {
	h := newHarness(t)
	a := h.attach(newTestConfig(1, 1, 1))
	h.start(a).Submit(newWrites(1, 1))
	h.now += stallThreshold
	for _, link := range h.links {
		link.endpoint.SetConnected(false)
		link.endpoint.(wire.EchoObserver).SetEchoLost(true)
	}
	h.links[1].endpoint.(wire.EchoObserver).SetEchoLost(false)
	h.links[2].endpoint.SetConnected(true)
	stall, _ := a.GetStall()
	require.Equal(t, "no quorum: segment 0 waits for 0 (connects, but returns no echo; check the path MTU), 1 (unreachable), "+
		"2 (no answer, even after a reconnect; check the path MTU)", stall.String())
}
