package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"drainless/internal/testing/history"
	"drainless/internal/testing/history/catalog"
)

type segmentID struct {
	diskID uint64
	index  uint32
}

func (s segmentID) String() string { return fmt.Sprintf("disk %016x segment %d", s.diskID, s.index) }

func compareSegments(left, right segmentID) int {
	return cmp.Or(cmp.Compare(left.diskID, right.diskID), cmp.Compare(left.index, right.index))
}

// memberID is one membership of a node. A node that rejoins a segment starts
// again from its peers' fence.
type memberID struct {
	segment       segmentID
	joinedVersion uint32
}

// vote is a voting replica's acceptance of a write at epoch, or its durable
// fence at epoch.
type vote struct {
	node          string
	epoch         uint64
	configVersion uint32
	joinedVersion uint32
	time          timestamp
	isFence       bool
}

func newVote(header *history.ReplicaHeader, record *history.ReplicaRecord) vote {
	result := vote{node: header.Node, epoch: record.Write.Epoch, configVersion: record.Replica.ConfigVersion,
		joinedVersion: record.Replica.JoinedVersion, time: timestamp{header.Clock.Domain, record.Time}}
	if record.Kind == history.KindFence {
		result.epoch, result.isFence = record.Replica.Fence, true
	}
	return result
}

// member is what one file shows of one replica.
type member struct {
	fence uint64
	// votes has every fence, and of consecutive writes at one epoch in one
	// configuration the last.
	votes []vote
	voter Voter
}

// replicaSummary is the result of reading one replica file.
type replicaSummary struct {
	path    string
	members map[memberID]*member
}

func formatEpoch(epoch uint64) string { return fmt.Sprintf("%d.%d", epoch>>32, uint32(epoch)) }

// checkReplicaFile reports the writes that were accepted below the replica's
// own fence. It tracks the fence itself, but only within one process: a
// restarted node may have lost an unsynced fence, or its disk.
func checkReplicaFile(path string, report *Report) *replicaSummary {
	summary := &replicaSummary{path: path, members: map[memberID]*member{}}
	report.addDamage(catalog.ReadReplicaFile(path, func(header *history.ReplicaHeader, record *history.ReplicaRecord) error {
		id := memberID{segmentID{record.Replica.DiskID, record.Replica.Segment}, record.Replica.JoinedVersion}
		state := summary.members[id]
		if state == nil {
			state = new(member)
			summary.members[id] = state
		}
		state.fence = max(state.fence, record.Replica.Fence)
		switch write := &record.Write; {
		case record.Kind == history.KindFence:
			report.ReplicaFenceRaiseCount++
		case !write.IsAccepted:
			report.RejectedWriteCount++
			return nil
		case write.Epoch < state.fence:
			report.ReplicaWriteCount++
			report.addViolation(StaleWriteAccepted, "node %q %s block %d: accepted write %s/%d below its fence %s",
				header.Node, id.segment, write.FirstBlock, formatEpoch(write.Epoch), write.Sequence, formatEpoch(state.fence))
			return nil
		default:
			report.ReplicaWriteCount++
			state.fence = write.Epoch
		}
		if record.Replica.IsVoting {
			state.addVote(newVote(header, record))
			state.voter.addVote(header.Node, time.Unix(0, int64(record.Time+header.Clock.WallOffset)))
		}
		return nil
	}))
	return summary
}

func (m *member) addVote(next vote) {
	if len(m.votes) > 0 && !next.isFence {
		if last := &m.votes[len(m.votes)-1]; !last.isFence && last.epoch == next.epoch && last.configVersion == next.configVersion {
			last.time = next.time
			return
		}
	}
	m.votes = append(m.votes, next)
}

// fenceSet is the fences of one segment above some epoch: the earliest of each
// replica in each configuration. Two in one configuration hold the segment.
type fenceSet []vote

func (f fenceSet) addFence(fence vote) fenceSet {
	for index, other := range f {
		if other.node == fence.node && other.configVersion == fence.configVersion && other.time.domain == fence.time.domain {
			if fence.time.time < other.time.time {
				f[index] = fence
			}
			return f
		}
	}
	return append(f, fence)
}

// isDeposedQuorum reports whether writes, which are acceptances below the
// fences, include a quorum that cannot have formed before the segment was held.
func (f fenceSet) isDeposedQuorum(writes []vote) bool {
	for first, second := range listQuorums(f) {
		for left, right := range listQuorums(writes) {
			isAfterHold := func(write vote) bool { return write.time.isAfter(first.time) && write.time.isAfter(second.time) }
			isAfterOwnFence := func(write, fence vote) bool {
				return write.node == fence.node && write.joinedVersion == fence.joinedVersion && write.time.isAfter(fence.time)
			}
			if left.configVersion > first.configVersion || (isAfterHold(left) && isAfterHold(right)) ||
				isAfterOwnFence(left, first) || isAfterOwnFence(left, second) || isAfterOwnFence(right, first) || isAfterOwnFence(right, second) {
				return true
			}
		}
	}
	return false
}

// listQuorums yields the pairs of votes from two nodes in one configuration.
func listQuorums(votes []vote) func(yield func(vote, vote) bool) {
	return func(yield func(vote, vote) bool) {
		for index, first := range votes {
			for _, second := range votes[index+1:] {
				if first.node != second.node && first.configVersion == second.configVersion && !yield(first, second) {
					return
				}
			}
		}
	}
}

type ownerID struct {
	segment segmentID
	epoch   uint64
}

// findSuspects returns the owners whose writes, taken together, form a deposed
// quorum, each with the fences above it.
func findSuspects(summaries []*replicaSummary) map[ownerID]fenceSet {
	votesBySegment := map[segmentID][]vote{}
	for _, summary := range summaries {
		for id, state := range summary.members {
			votesBySegment[id.segment] = append(votesBySegment[id.segment], state.votes...)
		}
	}
	suspects := map[ownerID]fenceSet{}
	for segment, votes := range votesBySegment {
		slices.SortFunc(votes, func(left, right vote) int { return cmp.Compare(right.epoch, left.epoch) })
		var fences fenceSet
		var writes []vote
		for len(votes) > 0 {
			epoch, voteCount := votes[0].epoch, 0
			for writes = writes[:0]; voteCount < len(votes) && votes[voteCount].epoch == epoch; voteCount++ {
				if !votes[voteCount].isFence {
					writes = append(writes, votes[voteCount])
				}
			}
			if fences.isDeposedQuorum(writes) {
				suspects[ownerID{segment, epoch}] = slices.Clone(fences)
			}
			for _, fence := range votes[:voteCount] {
				if fence.isFence {
					fences = fences.addFence(fence)
				}
			}
			votes = votes[voteCount:]
		}
	}
	return suspects
}

// checkQuorums reports each write that a deposed owner got onto a quorum. It
// reads the files again only if their summaries allow one.
func checkQuorums(summaries []*replicaSummary, report *Report) {
	suspects := findSuspects(summaries)
	if len(suspects) == 0 {
		return
	}
	type writeID struct {
		owner    ownerID
		sequence uint64
	}
	acceptances := map[writeID][]vote{}
	for _, summary := range summaries {
		// checkReplicaFile has reported any damage.
		_ = catalog.ReadReplicaFile(summary.path, func(header *history.ReplicaHeader, record *history.ReplicaRecord) error {
			id := writeID{ownerID{segmentID{record.Replica.DiskID, record.Replica.Segment}, record.Write.Epoch}, record.Write.Sequence}
			if record.Kind == history.KindWrite && record.Write.IsAccepted && record.Replica.IsVoting && suspects[id.owner] != nil {
				acceptances[id] = append(acceptances[id], newVote(header, record))
			}
			return nil
		})
	}
	for _, id := range slices.SortedFunc(maps.Keys(acceptances), func(left, right writeID) int {
		return cmp.Or(compareSegments(left.owner.segment, right.owner.segment), cmp.Compare(left.owner.epoch, right.owner.epoch),
			cmp.Compare(left.sequence, right.sequence))
	}) {
		if !suspects[id.owner].isDeposedQuorum(acceptances[id]) {
			continue
		}
		var nodes []string
		for _, acceptance := range acceptances[id] {
			nodes = append(nodes, acceptance.node)
		}
		report.addViolation(StaleWriteAccepted, "%s: write %s/%d got a quorum from %q although a higher epoch held the segment",
			id.owner.segment, formatEpoch(id.owner.epoch), id.sequence, nodes)
	}
}
