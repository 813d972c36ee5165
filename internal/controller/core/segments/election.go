package segments

import (
	"math/bits"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/record"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// electionTimeout ends an election whose voters do not answer. The next one chooses afresh.
const electionTimeout = 10 * time.Second

// maxUnsignedBallotCount bounds group.unsignedBallots. The value of an older ballot is adopted like any other.
const maxUnsignedBallotCount = 16

// election is one ballot of single-decree Paxos, in which a group's voters choose its next version.
// It has no record: a controller that was restored from a backup could not rely on one.
type election struct {
	// ballot is a round number followed by 32 random bits, so that no two terms share one.
	ballot   uint64
	proposal *record.Segment
	// adoptedBallot is that at which a voter accepted proposal earlier, or zero.
	adoptedBallot uint64
	// rejectingBallot is the highest promise above ballot.
	rejectingBallot uint64
	isProposed      bool
	// replySlots is a bit mask of the voters that have promised or, once isProposed, accepted.
	replySlots uint8
}

func (m *Manager) startElection(g *group, proposal *record.Segment, lowerBallot uint64) {
	started := &election{ballot: (lowerBallot>>32+1)<<32 | uint64(m.config.Random.Uint32()), proposal: proposal}
	g.election = started
	m.sendToVoters(g, nil)
	m.scheduleAfter(electionTimeout, func() {
		if g.election == started {
			m.endElection(g)
		}
	})
}

// endElection gives up the ballot. Another leader adopts what it may have chosen.
func (m *Manager) endElection(g *group) {
	g.election = nil
	m.queueGroup(g)
}

func (m *Manager) sendToVoters(g *group, successor []byte) {
	proposal := &nodepb.SuccessorProposal{Configuration: m.signConfiguration(g.segmentID), Ballot: g.election.ballot, Successor: successor}
	for slot := range g.getVoters() {
		if r := &g.replicas[slot]; r.isCurrent() {
			box := m.getOutbox(r.store)
			box.proposals = append(box.proposals, proposal)
		}
	}
}

// applyAcceptorState takes the report of voter r, which is for the group's current version.
func (m *Manager) applyAcceptorState(g *group, r *replica, report *nodepb.SegmentReport) {
	e := g.election
	switch {
	case e.isProposed && report.AcceptedBallot == e.ballot:
	case report.PromisedBallot > e.ballot:
		e.rejectingBallot = max(e.rejectingBallot, report.PromisedBallot)
		return
	case e.isProposed || report.PromisedBallot != e.ballot:
		return
	case slices.Contains(g.unsignedBallots, report.AcceptedBallot):
		// Only a ballot's own leader signs its value, and this one has not. No lower ballot was chosen
		// either, or it would have been adopted. So the promotion of a learner that has died since is void.
		testhook.MarkBranch("controller.ignored_own_ballot")
	case report.AcceptedBallot > e.adoptedBallot && !testhook.IsMutated(testhook.DropAcceptedSuccessor):
		accepted := &record.Segment{}
		if proto.Unmarshal(report.AcceptedSuccessor, accepted) != nil || !g.isValidSuccessor(accepted) {
			m.config.Logger.Warn("ignoring a promise with an invalid successor", "store", r.store.Name, "disk", g.disk.Name, "segment", g.index)
			return
		}
		testhook.MarkBranch("controller.adopted_successor")
		e.proposal, e.adoptedBallot = accepted, report.AcceptedBallot
	}
	e.replySlots |= 1 << r.index
	m.saveChangedPosition(r.store)
}

func (m *Manager) advanceElection(g *group) {
	e := g.election
	hasQuorum := bits.OnesCount8(e.replySlots) >= vdisk.Quorum
	switch {
	case hasQuorum && e.isProposed:
		m.setConfiguration(g, e.proposal)
	case hasQuorum && g.findAwaitedAcceptor() == nil:
		successor, err := proto.MarshalOptions{Deterministic: true}.Marshal(e.proposal)
		if err != nil {
			panic(err) // Every string was validated by a protobuf decoder.
		}
		if e.isProposed, e.replySlots = true, 0; e.adoptedBallot == 0 {
			g.unsignedBallots = append(g.unsignedBallots[max(0, len(g.unsignedBallots)+1-maxUnsignedBallotCount):], e.ballot)
		}
		m.sendToVoters(g, successor)
	case e.rejectingBallot != 0:
		m.startElection(g, e.proposal, e.rejectingBallot)
	}
}
