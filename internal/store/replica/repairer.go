package replica

import (
	"errors"
	"slices"
	"sync"
	"time"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

const (
	// CompareDelay is the time from a change of a replica to its comparison with
	// its peers. A replica that does not change causes no traffic.
	CompareDelay = 5 * time.Second
	// DefaultRepairBytesPerSecond rebuilds a 30 TB node within an hour. See journal/decisions/repair-at-scale.md.
	DefaultRepairBytesPerSecond = 320 << 20
	// A failed transfer is repeated after minRetryDelay, doubled per failure.
	minRetryDelay     = 50 * time.Millisecond
	maxRetryDoublings = 5

	maxTransfersPerPeer    = 16
	maxRequestsPerTransfer = 4
	// pullReservationBytes is what a pull takes from the rate limit until its
	// reply shows the real size.
	pullReservationBytes = maxPullBlocks * vdisk.BlockBytes
	// maxPendingWriteBytes is the size of the open commit from which no pull is sent. It
	// exceeds the size at which the writes of hosts wait, so that they cannot starve repair.
	maxPendingWriteBytes = 16 << 20
)

// repairer schedules the transfers of a node, and has the links to its peers.
// Its limits are per peer, so a frozen peer delays no other.
type repairer struct {
	node *Node

	mutex         sync.Mutex
	isClosed      bool
	peers         []*peer
	budget        byteBudget
	lastRequestID uint64
	// watched has the segments whose health can change with time alone.
	watched []*segment
	// unreadableChunks has those whose repair has been scheduled.
	unreadableChunks map[engine.UnreadableChunk]bool
}

func (r *repairer) initialize(n *Node) {
	r.node = n
	r.budget = byteBudget{bytesPerSecond: n.config.RepairBytesPerSecond, refillTime: n.config.Now()}
}

func (r *repairer) close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, p := range r.peers {
		p.close()
	}
	r.isClosed, r.peers = true, nil
}

// tick reports whether work remains that no reply or connection will trigger.
func (r *repairer) tick(now time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return false
	}
	r.budget.refill(now)
	r.scheduleIndexRepairs()
	for _, s := range r.node.changedSegments.takeAll() {
		r.scheduleSegment(s, now)
	}
	hasPendingOutage := r.watchChangedLinks(now)
	r.watched = slices.DeleteFunc(r.watched, func(s *segment) bool {
		s.isWatched = s.updateHealth(now)
		return !s.isWatched
	})
	r.peers = slices.DeleteFunc(r.peers, func(p *peer) bool {
		if p.pairCount == 0 {
			p.close()
		}
		return p.pairCount == 0
	})
	if len(r.peers) > 1 {
		// Rotate, so that each peer gets the first claim on the budget in turn.
		first := r.peers[0]
		r.peers = append(slices.Delete(r.peers, 0, 1), first)
	}
	hasWork := len(r.watched) > 0 || hasPendingOutage
	for _, p := range r.peers {
		isReportDue := p.reportPosition(now)
		p.advanceTransfers(now)
		hasWork = hasWork || (p.isConnected && (isReportDue || len(p.waiting) > 0 || len(p.running) > 0))
	}
	return hasWork
}

// scheduleSegment gives a changed segment the pairs of its configuration, and
// schedules their transfers.
func (r *repairer) scheduleSegment(s *segment, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	dueTime := now + CompareDelay
	if s.isUrgent {
		dueTime = now
		for _, p := range s.pairs {
			p.postponementCount = maxPostponementCount
		}
	}
	s.isChanged, s.isUrgent = false, false
	if len(s.pairs) > 0 && !s.pairs[0].isCurrent() {
		for _, p := range s.pairs {
			p.peer.removePair(p)
		}
		s.pairs = nil
	}
	if len(s.pairs) == 0 && s.isMember() {
		r.createPairs(s)
		s.applyBootConfirmation()
		s.needsProbe = s.needsProbe || s.needsCopy() || !s.eligibility.IsBootConfirmed
	}
	for _, p := range s.pairs {
		if s.needsProbe {
			p.peer.queueProbe(p)
		}
		switch {
		case !p.isSource:
		case !p.isCopy:
			p.peer.schedulePair(p, dueTime)
		case !p.isCopied && !p.isWaiting && p.transfer == nil:
			p.peer.schedulePair(p, now)
		}
	}
	s.needsProbe = false
	r.scheduleFormerSearch(s, now)
	r.watchSegment(s)
}

// watchSegment makes the next tick call updateHealth.
func (r *repairer) watchSegment(s *segment) {
	if !s.isWatched {
		s.isWatched, r.watched = true, append(r.watched, s)
	}
}

// createPairs gives the segment a pair with each other node of its configuration, sources first.
func (r *repairer) createPairs(s *segment) {
	context := &wire.Context{Config: s.token}
	sources := listSources(&s.config, s.phase == phaseSeeding)
	for index, member := range slices.Concat(sources, s.config.ListMembers()) {
		if member.Node == r.node.config.Name || slices.ContainsFunc(s.pairs, func(p *pair) bool { return p.peer.isLinkTo(member) }) {
			continue
		}
		p := &pair{segment: s, peer: r.ensurePeer(member), context: context, round: s.repairRound, isSource: index < len(sources), isCopy: s.needsCopy()}
		p.peer.pairCount++
		s.pairs = append(s.pairs, p)
	}
}

// updateHealth reports a change of the replica's lag, and returns whether time alone can cause another.
func (s *segment) updateHealth(now time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isMember() {
		return false
	}
	if s.hasUnreadableChunks = s.hasUnreadableChunks && len(s.listUnreadableChunks()) > 0; s.needsCopy() {
		_ = errors.Join(s.restoreRetiredChunk(), s.finishCopy()) // The next tick repeats them.
		if isBlocked := s.needsCopy() && s.lacksSources(now); isBlocked != s.isCopyBlocked || s.hasUnreadableChunks != s.report.HasUnreadableChunks {
			s.isCopyBlocked = isBlocked
			s.updateReport()
		}
		return true
	}
	if hasMissed, isCertain := s.lag.detectMissedWrites(s.watermark, now); hasMissed {
		s.markChanged(isCertain)
	}
	if len(s.pairs) > 0 && s.pairs[0].isCurrent() {
		s.unreachableMembers = s.findUnreachableMembers()
	}
	s.updateHostAbsence(now)
	s.updateReport()
	return s.lag.hasGap() && !s.lag.isBehind || s.isChanged || s.hostAbsence.isDetected() || s.getActiveGrant() != 0
}

func (r *repairer) ensurePeer(member vdisk.Member) *peer {
	for _, p := range r.peers {
		if p.isLinkTo(member) {
			return p
		}
	}
	p := &peer{repairer: r, name: member.Node, address: member.Address, outstanding: map[uint64]outstandingRequest{}}
	now := r.node.config.Now()
	p.connectDeadline, p.outage = now+sourceTimeout, linkOutage{startTime: now, eventTime: now}
	r.peers = append(r.peers, p)
	p.link = r.node.config.Dial(member.Node, member.Address, p)
	return p
}

// byteBudget is a token bucket on an injected clock. It may go into debt.
type byteBudget struct {
	// bytesPerSecond is zero for no limit.
	bytesPerSecond int64
	availableBytes int64
	refillTime     time.Duration
}

const budgetBurst = 100 * time.Millisecond

func (b *byteBudget) getBytesFor(duration time.Duration) int64 {
	return int64(float64(b.bytesPerSecond)*duration.Seconds()) + 1
}

func (b *byteBudget) refill(now time.Duration) {
	b.addBytes(b.getBytesFor(min(now-b.refillTime, time.Minute)))
	b.refillTime = now
}

func (b *byteBudget) addBytes(delta int64) {
	b.availableBytes = min(b.availableBytes+delta, b.getBytesFor(budgetBurst))
}

func (b *byteBudget) isAvailable() bool { return b.bytesPerSecond == 0 || b.availableBytes > 0 }
