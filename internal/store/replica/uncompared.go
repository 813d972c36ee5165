package replica

import (
	"slices"
	"sync"
	"time"
)

// No sequence number shows that a replica has missed the last writes of an epoch, so only the next comparison does. To report
// it as behind until then would degrade every segment of every handoff. The heartbeat instead tells how old the node's evidence is.

// maxUncomparedAge exceeds the longest delay of a comparison. A replica that needs more is behind, or reports unreachable peers.
const maxUncomparedAge = CompareDelay + maxPostponementCount*postponementDelay + time.Second

// uncomparedFence has the first and the last rise of a replica's fence that no finished transfer has followed.
type uncomparedFence struct {
	isPending           bool
	firstTime, lastTime time.Duration
	// isListed is true while the segment is in the node's uncomparedList.
	isListed bool
}

func (s *segment) recordFenceRise() {
	u := &s.uncomparedFence
	if u.lastTime = s.node.config.Now(); !u.isPending {
		u.isPending, u.firstTime = true, u.lastTime
	}
	if !u.isListed {
		u.isListed = true
		s.node.uncompared.added.add(s)
	}
	s.markChanged(false)
}

// finishTransfer takes the start time of the transfer.
func (u *uncomparedFence) finishTransfer(startTime time.Duration) {
	u.isPending, u.firstTime = u.isPending && startTime < u.lastTime, max(u.firstTime, startTime)
}

// uncomparedList has the segments that may have a pending uncomparedFence.
type uncomparedList struct {
	added lockedList[*segment]
	// mutex guards segments. It precedes a segment's.
	mutex    sync.Mutex
	segments []*segment
}

// findOldestRise returns now if no voter that reports itself as complete has a pending fence.
func (l *uncomparedList) findOldestRise(now time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	oldest := now
	l.segments = slices.DeleteFunc(append(l.segments, l.added.takeAll()...), func(s *segment) bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		u := &s.uncomparedFence
		if u.isListed = u.isPending && now < u.lastTime+maxUncomparedAge; u.isListed && s.claimsCompleteness() {
			oldest = min(oldest, u.firstTime)
		}
		u.isPending = u.isListed
		return !u.isListed
	})
	return oldest
}

// claimsCompleteness reports whether the controller may count the replica as a voter with every write.
func (s *segment) claimsCompleteness() bool {
	return s.isMember() && (s.isReportQueued || s.report.IsVoting && !s.report.IsBehind)
}

// findOldestGap returns now if no voter that reports itself as complete waits for a write below its watermark.
func (r *repairer) findOldestGap(now time.Duration) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	oldest := now
	for _, s := range r.watched {
		s.mutex.Lock()
		if s.lag.hasGap() && s.claimsCompleteness() {
			oldest = min(oldest, s.lag.gapTime)
		}
		s.mutex.Unlock()
	}
	return oldest
}

// GetEvidenceAge returns the replicas' part of nodepb.StoreHeartbeat.EvidenceAgeNs, for the latest result of CreateHeartbeat.
func (n *Node) GetEvidenceAge() time.Duration {
	now := n.config.Now()
	return max(now-min(n.uncompared.findOldestRise(now), n.repairer.findOldestGap(now)), 1)
}
