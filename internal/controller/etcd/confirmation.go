package etcd

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A write is committed once a majority of etcd's members has it, but only etcd's leader may know that. If that member is
// rolled back, it can elect another that lacks the write. No member gives up an entry that it knows to be committed, and
// each entry tells its receivers what their leader has committed. So a write is confirmed by a later commit under
// the same Raft leader. model/etcdloss.pml has the rule.

// commitAnswer describes etcd's answer to one transaction.
type commitAnswer struct {
	raftTerm uint64
	// isDated is set if the member had shown raftTerm before the request, so that it has learned of the commit in that term.
	isDated bool
}

// confirms reports whether a majority knows that the preceding transaction, with the answer previous, is committed.
func (a commitAnswer) confirms(previous commitAnswer) bool {
	return previous.isDated && a.raftTerm == previous.raftTerm
}

// confirmationState is the part of a Term that confirms its writes.
type confirmationState struct {
	// confirmedPredecessor is the term that this one has replaced, if that has confirmed each write. Otherwise it is zero.
	confirmedPredecessor uint64
	// raftTerms has that of each member's last answer, by member id.
	raftTerms  map[uint64]uint64
	lastAnswer commitAnswer
	// isClaimConfirmed is set by the first confirmation.
	isClaimConfirmed bool
}

func (s *confirmationState) recordAnswer(header *etcdserverpb.ResponseHeader) {
	if s.raftTerms == nil {
		s.raftTerms = map[uint64]uint64{}
	}
	s.lastAnswer = commitAnswer{raftTerm: header.RaftTerm, isDated: s.raftTerms[header.MemberId] == header.RaftTerm}
	s.raftTerms[header.MemberId] = header.RaftTerm
}

// confirmsCommits is false with one endpoint, which shows no successor a majority of several members.
func (e *Election) confirmsCommits() bool { return e.IsEtcdExternal && len(e.client.Endpoints()) > 1 }

// confirmWrite follows each transaction that has advanced the lineage. Every term confirms its
// first, so that no rollback can make a term without confirmations look like its predecessor.
func (t *Term) confirmWrite(ctx context.Context) error {
	if !t.election.IsEtcdExternal || t.isClaimConfirmed && !t.election.confirmsCommits() {
		return nil
	}
	for {
		previous := t.lastAnswer
		if err := t.Commit(ctx, nil); err != nil {
			return err
		}
		if t.lastAnswer.confirms(previous) {
			t.isClaimConfirmed = true
			return nil
		}
	}
}
