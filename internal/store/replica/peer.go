package replica

import (
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// peer is the wire.Endpoint of the link to another store node. The repairer's
// mutex guards it.
type peer struct {
	repairer      *repairer
	name, address string
	link          wire.Link
	isConnected   bool
	isClosed      bool
	pairCount     int
	// connectDeadline is when copies stop waiting for the first connection.
	connectDeadline time.Duration

	// waiting and running have the pairs with a scheduled and a running transfer.
	waiting, running []*pair
	// nextDueTime is at most the dueTime of every waiting pair.
	nextDueTime time.Duration
	// queuedProbes and sentProbes have the pairs whose isProbing is set.
	queuedProbes []*pair
	sentProbes   []sentProbe
	// requests has not been collected yet. The transfers' windows bound it.
	requests    []wire.Message
	outstanding map[uint64]outstandingRequest

	// reportID is the id of the unanswered position report, or zero.
	reportID uint64
	// reported is the position that the peer has acknowledged on this connection,
	// and reporting the one that it has not yet.
	reported, reporting wire.Position
	nextReportTime      time.Duration
	latency             linkLatency
	outage              linkOutage
}

type outstandingRequest struct {
	transfer      *transfer
	step          step
	reservedBytes int64
}

func (p *peer) isLinkTo(member vdisk.Member) bool {
	return p.name == member.Node && p.address == member.Address
}

func (p *peer) close() {
	p.isClosed, p.isConnected = true, false
	p.link.Close()
}

// SetConnected implements wire.Endpoint.
func (p *peer) SetConnected(isConnected bool) {
	r := p.repairer
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if p.isClosed {
		return
	}
	now := r.node.config.Now()
	for len(p.running) > 0 {
		interrupted := p.running[0]
		interrupted.abortCount++
		p.endTransfer(interrupted)
		p.schedulePair(interrupted, now)
	}
	for _, sent := range p.sentProbes {
		p.queuedProbes = append(p.queuedProbes, sent.pair)
	}
	p.recordLinkState(isConnected, now)
	p.isConnected, p.requests, p.sentProbes, p.connectDeadline = isConnected, nil, nil, 0
	p.reportID, p.reported, p.nextReportTime = 0, wire.Position{}, 0
	p.reportPosition(now)
	p.sendProbes()
}

// Collect implements wire.Source.
func (p *peer) Collect(batch []wire.Message) []wire.Message {
	p.repairer.mutex.Lock()
	defer p.repairer.mutex.Unlock()
	count := min(len(p.requests), cap(batch)-len(batch))
	batch = append(batch, p.requests[:count]...)
	p.requests = slices.Delete(p.requests, 0, count)
	return batch
}

// Receive implements wire.Endpoint.
func (p *peer) Receive(replies []wire.Message) {
	r := p.repairer
	for index := range replies {
		if admit, payloadBytes := r.node.config.AdmitRepairWrite, replies[index].GetPayloadBytes(); admit != nil && payloadBytes > 0 {
			admit(payloadBytes)
		}
		r.mutex.Lock()
		if p.isConnected && replies[index].IsReply() {
			p.handleReply(&replies[index], r.node.config.Now())
		}
		r.mutex.Unlock()
		replies[index].Release()
	}
	r.node.commitSegments()
}

func (p *peer) sendRequest(request wire.Message) (id uint64) {
	p.repairer.lastRequestID++
	request.ID = p.repairer.lastRequestID
	p.requests = append(p.requests, request)
	p.link.Wake()
	return request.ID
}

// reportPosition sends this node's position if a segment has changed since the
// last report, or the link is slow. It returns whether a later tick has one to send.
func (p *peer) reportPosition(now time.Duration) (isDue bool) {
	n := p.repairer.node
	var reportedLog engine.Position
	if p.reported.Incarnation == n.witness.incarnation.Load() {
		reportedLog = p.reported.Log
	}
	if !p.isConnected || p.reportID != 0 || (reportedLog != 0 && reportedLog >= n.segmentPosition.Load() && !p.latency.isSlow()) {
		return false
	}
	if now < p.nextReportTime {
		return true
	}
	p.reporting, p.nextReportTime = n.witness.getReport(p.name), now+witnessInterval
	p.latency.sendTime = now
	report := wire.Message{Kind: wire.KindWitness}
	n.witness.setReport(&report, p.reporting)
	p.reportID = p.sendRequest(report)
	return false
}

func (p *peer) handleReply(reply *wire.Message, now time.Duration) {
	r := p.repairer
	if reply.Kind == wire.KindWitness && reply.ID == p.reportID && p.reportID != 0 {
		p.reportID = 0
		p.latency.recordReply(now)
		if reply.Status == wire.StatusOK {
			p.reported = p.reporting
			r.node.witness.confirmBoot(p.name, reply.Position, reply.GetPositionTag())
			r.node.succession.recordPeerReply(p.name, p.reported, reply)
		}
		return
	}
	if p.handleProbeReply(reply) {
		return
	}
	request, isOutstanding := p.outstanding[reply.ID]
	if !isOutstanding || reply.Kind != request.step.kind {
		return
	}
	delete(p.outstanding, reply.ID)
	r.budget.addBytes(request.reservedBytes - int64(reply.GetPayloadBytes()))
	t := request.transfer
	t.activityTime = now
	switch err := t.handleReply(request.step, reply); {
	case errors.Is(err, errWritesPending):
		t.pair.postponementCount++
		p.endTransfer(t.pair)
		p.schedulePair(t.pair, now+postponementDelay)
	case err != nil:
		if reply.Status == wire.StatusOK {
			t.pair.abortCount++
		}
		p.failTransfer(t.pair, err, now)
	case t.isDone():
		t.pair.failureCount, t.pair.abortCount, t.pair.isOutOfSpace = 0, 0, false
		p.endTransfer(t.pair)
	case reply.GetPayloadBytes() > 0:
		t.pair.abortCount = 0
	}
	p.advanceTransfers(now)
}

func (p *peer) schedulePair(scheduled *pair, dueTime time.Duration) {
	p.nextDueTime = min(p.nextDueTime, dueTime)
	if scheduled.isWaiting {
		scheduled.dueTime = min(scheduled.dueTime, dueTime)
		return
	}
	scheduled.isWaiting, scheduled.dueTime = true, dueTime
	p.waiting = append(p.waiting, scheduled)
}

func (p *peer) removePair(removed *pair) {
	if removed.transfer != nil {
		p.endTransfer(removed)
	}
	if removed.isWaiting {
		p.waiting = slices.DeleteFunc(p.waiting, func(other *pair) bool { return other == removed })
	}
	if removed.isProbing {
		p.queuedProbes = slices.DeleteFunc(p.queuedProbes, func(other *pair) bool { return other == removed })
	}
	removed.context.Retire()
	p.pairCount--
}

// endTransfer also forgets the transfer's unanswered requests.
func (p *peer) endTransfer(ended *pair) {
	if ended.transfer.outstandingCount > 0 {
		maps.DeleteFunc(p.outstanding, func(_ uint64, request outstandingRequest) bool { return request.transfer == ended.transfer })
	}
	ended.transfer = nil
	p.running = slices.DeleteFunc(p.running, func(other *pair) bool { return other == ended })
}

func (p *peer) failTransfer(failed *pair, err error, now time.Duration) {
	p.endTransfer(failed)
	s := failed.segment
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !failed.isCurrent() {
		s.markChanged(false)
		return
	}
	s.node.config.Logger.Debug("repair is postponed", "segment", s.key, "peer", p.name, "error", err)
	p.schedulePair(failed, now+minRetryDelay<<min(failed.failureCount, maxRetryDoublings))
	failed.failureCount++
	if failed.isOutOfSpace = errors.Is(err, engine.ErrFull); failed.isOutOfSpace && s.verification.isAwaited {
		s.verification.fullUntil = now + CompareDelay
		s.updateReport()
	}
}

// advanceTransfers starts the due transfers, oldest first, and fills their windows.
func (p *peer) advanceTransfers(now time.Duration) {
	if !p.isConnected {
		return
	}
	p.sendProbes()
	if len(p.running) < maxTransfersPerPeer && now >= p.nextDueTime {
		p.nextDueTime = math.MaxInt64
		p.waiting = slices.DeleteFunc(p.waiting, func(next *pair) bool {
			if len(p.running) == maxTransfersPerPeer || now < next.dueTime || next.transfer != nil || next.isCopy && !next.canStartCopy(now) || next.awaitsOtherCatchUp(now) {
				p.nextDueTime = min(p.nextDueTime, next.dueTime)
				return false
			}
			next.isWaiting, next.transfer = false, newTransfer(next)
			p.running = append(p.running, next)
			return true
		})
	}
	for _, running := range slices.Clone(p.running) {
		if err := p.fillWindow(running.transfer, now); err != nil {
			p.failTransfer(running, err, now)
		}
	}
}

func (p *peer) fillWindow(t *transfer, now time.Duration) error {
	budget := &p.repairer.budget
	for len(t.steps) > 0 && t.outstandingCount < maxRequestsPerTransfer {
		var reservedBytes int64
		next := t.steps[0]
		// A comparison is exempt: it has no payload, and the replica is reported as behind until it ends.
		if next.kind != wire.KindCompare {
			if pendingBytes, _ := p.repairer.node.engine.GetWriteLoad(); pendingBytes >= maxPendingWriteBytes || !budget.isAvailable() {
				break
			}
			reservedBytes = pullReservationBytes
		}
		request, err := t.takeRequest()
		if err != nil {
			return err
		}
		budget.addBytes(-reservedBytes)
		p.outstanding[p.sendRequest(request)] = outstandingRequest{transfer: t, step: next, reservedBytes: reservedBytes}
		t.activityTime = now
	}
	return nil
}

// awaitsOtherCatchUp reports whether the other peer is sending what a catch-up from this one would pull too.
func (p *pair) awaitsOtherCatchUp(now time.Duration) bool {
	return !p.isCopy && !p.isFormer && slices.ContainsFunc(p.segment.pairs, func(other *pair) bool {
		return other.transfer != nil && now < other.transfer.startTime+sourceTimeout
	})
}
