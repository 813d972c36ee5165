package check

import (
	"slices"
	"time"
)

const voterCount = 3

// Voter is one membership of a store node in a segment, with the wall-clock times of its first and last vote.
type Voter struct {
	Node                string
	FirstVote, LastVote time.Time
}

// SegmentVoters has every voter that one segment has had.
type SegmentVoters []Voter

// ListNodes returns the nodes that were the segment's voters at a time. Of those that had
// voted by then, the replaced ones are the first to have stopped.
func (voters SegmentVoters) ListNodes(at time.Time) (nodes []string) {
	for _, voter := range slices.SortedFunc(slices.Values(voters), func(left, right Voter) int { return right.LastVote.Compare(left.LastVote) }) {
		if len(nodes) < voterCount && !voter.FirstVote.After(at) && !slices.Contains(nodes, voter.Node) {
			nodes = append(nodes, voter.Node)
		}
	}
	return nodes
}

func (voter *Voter) addVote(node string, at time.Time) {
	if voter.Node == "" || at.Before(voter.FirstVote) {
		voter.Node, voter.FirstVote = node, at
	}
	if at.After(voter.LastVote) {
		voter.LastVote = at
	}
}

// collectVoters returns the segments of each disk.
func collectVoters(summaries []*replicaSummary) map[uint64][]SegmentVoters {
	type membership struct {
		memberID
		node string
	}
	// Each process of a node has its own file.
	merged := map[membership]Voter{}
	for _, summary := range summaries {
		for id, state := range summary.members {
			if node := state.voter.Node; node != "" {
				voter := merged[membership{id, node}]
				voter.addVote(node, state.voter.FirstVote)
				voter.addVote(node, state.voter.LastVote)
				merged[membership{id, node}] = voter
			}
		}
	}
	segments := map[segmentID]SegmentVoters{}
	for key, voter := range merged {
		segments[key.segment] = append(segments[key.segment], voter)
	}
	disks := map[uint64][]SegmentVoters{}
	for id, voters := range segments {
		disks[id.diskID] = append(disks[id.diskID], voters)
	}
	return disks
}
