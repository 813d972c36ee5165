package replica

import (
	"fmt"

	"drainless/internal/platform/testhook"
	"drainless/internal/store/wire"
)

// maxSuccessorBytes bounds the value of a proposal.
const maxSuccessorBytes = 4096

// acceptor is a voter's state in the single-decree Paxos instance that chooses the
// successor of its configuration. Each new configuration starts with the zero value.
type acceptor struct {
	promisedBallot, acceptedBallot uint64
	// acceptedSuccessor is opaque.
	acceptedSuccessor string
}

func (a *acceptor) serializeFields(c *wire.Coder) {
	wire.CodeUint64(c, &a.promisedBallot)
	wire.CodeUint64(c, &a.acceptedBallot)
	wire.CodeString(c, &a.acceptedSuccessor, maxSuccessorBytes)
}

// applyProposal promises ballot, and accepts successor unless it is empty. No two
// proposers share a ballot, so the promised ballot itself is a repetition.
func (a *acceptor) applyProposal(ballot uint64, successor string) {
	if ballot < a.promisedBallot && !testhook.IsMutated(testhook.IgnorePromise) {
		testhook.MarkBranch("replica.ballot-rejected")
		return
	}
	a.promisedBallot = ballot
	if successor != "" {
		a.acceptedBallot, a.acceptedSuccessor = ballot, successor
	}
}

// proposeSuccessor applies a proposal for the successor of token. The segment's next report is the answer.
func (n *Node) proposeSuccessor(token []byte, ballot uint64, successor []byte) error {
	if len(successor) > maxSuccessorBytes {
		return fmt.Errorf("the successor of ballot %d has %d bytes, expected at most %d", ballot, len(successor), maxSuccessorBytes)
	}
	return n.applyControllerToken(token, nil, func(s *segment) error {
		if !s.isMember() || s.phase == phaseLearning {
			return nil
		}
		next := s.metadata
		if next.acceptor.applyProposal(ballot, string(successor)); next.acceptor == s.acceptor {
			return nil
		}
		return s.saveMetadata(next)
	})
}
