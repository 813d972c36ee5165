package replica

import (
	"slices"
	"sync"
	"time"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

const (
	// unreachableTimeout is how long a link is down before the replicas report that.
	unreachableTimeout = 3 * time.Second
	// hostAbsenceExpiry is how long a voter counts as unreachable from its host after it has last missed a write.
	hostAbsenceExpiry = time.Minute
	// hostOutageExpiry is how long a hostOutage lasts unless the owner repeats it.
	hostOutageExpiry = 2*wire.OutageReportInterval + time.Second
	// ownerIdleTimeout exceeds the two periods of client.FenceRefreshInterval within which an idle owner sends a request.
	ownerIdleTimeout = 12 * time.Second
)

// linkOutage tracks for how long the link to a peer has been down.
type linkOutage struct {
	// startTime is when it went down or was created, and eventTime when its state was last set.
	startTime, eventTime time.Duration
	// hasChanged is true until watchChangedLinks has run.
	isUnreachable, hasChanged bool
}

// recordLinkState takes the state of the link before p.isConnected changes. A peer becomes unreachable only
// by a dial that fails or hangs, so that one which has just restarted is not reported before the next dial.
func (p *peer) recordLinkState(isConnected bool, now time.Duration) {
	if p.outage.eventTime = now; p.isConnected {
		p.outage.startTime = now
	}
	isUnreachable := !isConnected && now >= p.outage.startTime+unreachableTimeout
	if isConnected != p.isConnected || isUnreachable != p.outage.isUnreachable {
		p.outage.isUnreachable, p.outage.hasChanged = isUnreachable, true
	}
}

// watchChangedLinks watches the segments of the links that have changed, and reports whether time alone can change another.
func (r *repairer) watchChangedLinks(now time.Duration) (isPending bool) {
	hasChanged := false
	for _, p := range r.peers {
		if outage := &p.outage; !p.isConnected && !outage.isUnreachable {
			if isPending = true; now >= outage.eventTime+unreachableTimeout {
				outage.isUnreachable, outage.hasChanged = true, true
			}
		}
		hasChanged = hasChanged || p.outage.hasChanged
	}
	if !hasChanged {
		return isPending
	}
	for _, s := range r.node.listSegments() {
		if slices.ContainsFunc(s.pairs, func(p *pair) bool { return p.peer.outage.hasChanged }) {
			r.watchSegment(s)
		}
	}
	for _, p := range r.peers {
		p.outage.hasChanged = false
	}
	return isPending
}

// findUnreachableMembers returns Report.UnreachableMembers. It requires the repairer's mutex.
func (s *segment) findUnreachableMembers() (mask uint32) {
	for index, member := range s.config.ListMembers() {
		isReached := func(p *pair) bool {
			return p.peer.isLinkTo(member) && (p.peer.isConnected || !p.peer.outage.isUnreachable && index != vdisk.LearnerIndex)
		}
		if member.Node != s.node.config.Name && !slices.ContainsFunc(s.pairs, isReached) {
			mask |= 1 << index
		}
	}
	return mask
}

// resetUnreachableMembers prepares for the next configuration. Its learner is unreachable until updateHealth has seen the link.
func (s *segment) resetUnreachableMembers(next *vdisk.SegmentConfig) {
	for slot, member := range next.Members {
		if member != s.config.Members[slot] {
			s.unreachableMembers &^= 1 << slot
		}
	}
	s.unreachableMembers |= 1 << vdisk.LearnerIndex
}

// hostAbsence detects a voter whose watermark keeps rising while the owner has no connection to it.
// One rise is no evidence, because the owner may have ended while the node was down.
// Nor are rises in different epochs: each may be from a session that ended before it had connected.
type hostAbsence struct {
	watermark vdisk.Version
	// firstTime and lastTime are those of the rises since the owner was last connected, if hasRisen.
	firstTime, lastTime time.Duration
	hasRisen            bool
}

func (a *hostAbsence) isDetected() bool { return a.hasRisen && a.lastTime >= a.firstTime+gapTimeout }

func (s *segment) updateHostAbsence(now time.Duration) {
	a, l := &s.hostAbsence, &s.lag
	switch {
	case l.isConnectionClosed != nil && !l.isConnectionClosed.Load() && l.connectionEpoch >= s.watermark.Epoch:
		a.hasRisen = false
	case a.watermark == s.watermark || a.watermark == (vdisk.Version{}):
		a.hasRisen = a.hasRisen && now < a.lastTime+hostAbsenceExpiry
	case !a.hasRisen || now >= a.lastTime+hostAbsenceExpiry || !a.isDetected() && a.watermark.Epoch != s.watermark.Epoch:
		a.hasRisen, a.firstTime, a.lastTime = true, now, now
	default:
		a.lastTime = now
	}
	a.watermark = s.watermark
}

// ownerActivity tells the controller whether a disk's owner runs, and whether it has reached the learner.
type ownerActivity struct {
	// configVersion and time are those of the latest request under a joint configuration. Before the first, time is the start of the move.
	configVersion uint32
	time          time.Duration
}

func (s *segment) recordOwnerActivity() {
	if !s.config.IsJoint() {
		return
	}
	isFirst := s.ownerActivity.configVersion != s.config.Version
	if s.ownerActivity = (ownerActivity{s.config.Version, s.node.config.Now()}); isFirst || s.report.IsVoting && s.report.ActiveGrant != s.getActiveGrant() {
		s.updateReport()
		s.markChanged(false)
	}
}

// getActiveGrant returns Report.ActiveGrant.
func (s *segment) getActiveGrant() uint32 {
	if l := &s.lag; s.config.IsJoint() && l.isConnectionClosed != nil && !l.isConnectionClosed.Load() && s.node.config.Now() < s.ownerActivity.time+ownerIdleTimeout {
		return l.connectionEpoch.GrantNumber()
	}
	return 0
}

// hostOutage is the owner's latest report of the members to which it has no link.
type hostOutage struct {
	slots      uint32
	epoch      vdisk.Epoch
	expiryTime time.Duration
	// isListed is true while the segment is in the node's hostOutageList.
	isListed bool
}

// renumberHostOutage prepares for the next configuration, in which a member may have another index.
func (s *segment) renumberHostOutage(next *vdisk.SegmentConfig) {
	var slots uint32
	for previousIndex, previous := range s.config.ListMembers() {
		for index, member := range next.ListMembers() {
			if s.hostOutage.slots&(1<<previousIndex) != 0 && member.Node == previous.Node && member.Address == previous.Address {
				slots |= 1 << index
			}
		}
	}
	s.hostOutage.slots = slots
}

// applyOutageReport takes the mask of a KindFence. An empty mask does not clear the report of
// an earlier epoch, which expires instead: the new session's first dial may have no outcome yet.
func (s *segment) applyOutageReport(request *wire.Message) {
	if request.BlockCount != 0 || request.Epoch == s.hostOutage.epoch {
		s.hostOutage.epoch = request.Epoch
		s.recordHostOutage(request.BlockCount)
	}
}

func (s *segment) recordHostOutage(slots uint32) {
	o := &s.hostOutage
	if slots != 0 {
		if o.expiryTime = s.node.config.Now() + hostOutageExpiry; !o.isListed {
			o.isListed = true
			s.node.hostOutages.added.add(s)
		}
	}
	if slots != o.slots {
		o.slots = slots
		s.updateReport()
	}
}

// hostOutageList has the segments whose hostOutage must expire if its owner has ended.
type hostOutageList struct {
	added lockedList[*segment]
	// mutex guards the fields below. It precedes a segment's.
	mutex     sync.Mutex
	segments  []*segment
	checkTime time.Duration
}

// expireReports returns whether any report remains.
func (l *hostOutageList) expireReports(now time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.segments = append(l.segments, l.added.takeAll()...); now >= l.checkTime {
		l.checkTime = now + time.Second
		l.segments = slices.DeleteFunc(l.segments, func(s *segment) bool {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if s.hostOutage.isListed = now < s.hostOutage.expiryTime; !s.hostOutage.isListed {
				s.recordHostOutage(0)
			}
			return !s.hostOutage.isListed
		})
	}
	return len(l.segments) > 0
}
