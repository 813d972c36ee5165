package replica

import (
	"errors"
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
	// reservedBytes is the sum over outstanding.
	reservedBytes int64
	// isPullQueued is true while the peer is in repairer.pullQueue.
	isPullQueued bool

	// sharedPosition is that of the latest mutation of a segment that the peer has too.
	sharedPosition engine.Position
	// reportID is the id of the unanswered position report, or zero.
	reportID uint64
	// reported is the position that the peer has acknowledged on this connection,
	// and reporting the one that it has not yet.
	reported, reporting wire.Position
	nextReportTime      time.Duration
	latency             linkLatency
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
		p.endTransfer(interrupted)
		p.schedulePair(interrupted, now)
	}
	for _, sent := range p.sentProbes {
		p.queuedProbes = append(p.queuedProbes, sent.pair)
	}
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

// reportPosition sends this node's position if a shared segment has changed since the
// last report, or the link is slow. It returns whether a later tick has one to send.
func (p *peer) reportPosition(now time.Duration) (isDue bool) {
	n := p.repairer.node
	var reportedLog engine.Position
	if p.reported.Incarnation == n.witness.incarnation.Load() {
		reportedLog = p.reported.Log
	}
	if !p.isConnected || p.reportID != 0 || (reportedLog != 0 && reportedLog >= p.sharedPosition && !p.latency.isSlow()) {
		return false
	}
	if now < p.nextReportTime {
		return true
	}
	p.reporting, p.nextReportTime = n.witness.getReport(p.name), now+witnessInterval
	p.latency.sendTime = now
	p.reportID = p.sendRequest(wire.Message{Kind: wire.KindWitness, Position: p.reporting})
	return false
}

func (p *peer) handleReply(reply *wire.Message, now time.Duration) {
	r := p.repairer
	if reply.Kind == wire.KindWitness && reply.ID == p.reportID && p.reportID != 0 {
		p.reportID = 0
		p.latency.recordReply(now)
		if reply.Status == wire.StatusOK {
			p.reported = p.reporting
			r.node.witness.confirmBoot(p.name, reply.Position)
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
	p.forgetRequest(reply.ID)
	r.budget.addBytes(request.reservedBytes - int64(reply.GetPayloadBytes()))
	t := request.transfer
	t.activityTime = now
	if err := t.handleReply(request.step, reply); err != nil {
		p.failTransfer(t.pair, err, now)
	} else if t.isDone() {
		t.pair.failureCount, t.pair.isOutOfSpace = 0, false
		p.endTransfer(t.pair)
	}
	p.advanceTransfers(now)
	r.sendPulls(now)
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
	for id, request := range p.outstanding {
		if request.transfer == ended.transfer {
			p.forgetRequest(id)
		}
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
	failed.isOutOfSpace = errors.Is(err, engine.ErrFull)
}

// advanceTransfers starts the due transfers, oldest first, and sends their comparisons. Those have no
// payload, and the replica may be reported as behind until they end. Pulls wait for repairer.sendPulls.
func (p *peer) advanceTransfers(now time.Duration) {
	if !p.isConnected {
		return
	}
	p.sendProbes()
	if len(p.running) < maxTransfersPerPeer && now >= p.nextDueTime {
		p.nextDueTime = math.MaxInt64
		p.waiting = slices.DeleteFunc(p.waiting, func(next *pair) bool {
			if len(p.running) == maxTransfersPerPeer || now < next.dueTime || next.transfer != nil || next.isCopy && !next.canStartCopy(now) {
				p.nextDueTime = min(p.nextDueTime, next.dueTime)
				return false
			}
			next.isWaiting, next.transfer = false, newTransfer(next)
			p.running = append(p.running, next)
			return true
		})
	}
	for _, running := range slices.Clone(p.running) {
		for running.transfer != nil && running.transfer.canSend(true) {
			p.sendStep(running.transfer, 0, now)
		}
	}
	if !p.isPullQueued && p.findNextPull() != nil {
		p.isPullQueued, p.repairer.pullQueue = true, append(p.repairer.pullQueue, p)
	}
}

// canSend reports whether the transfer's window admits its next step, and that is of the given type.
func (t *transfer) canSend(isComparison bool) bool {
	return len(t.steps) > 0 && t.outstandingCount < maxRequestsPerTransfer && (t.steps[0].kind == wire.KindCompare) == isComparison
}

// findNextPull returns the transfer that has waited longest for the link's window, or nil.
// A copy takes minutes, so a catch-up must not wait for its end.
func (p *peer) findNextPull() (next *transfer) {
	if !p.isConnected || p.reservedBytes >= maxReservedBytesPerPeer {
		return nil
	}
	for _, running := range p.running {
		if t := running.transfer; t.canSend(false) && (next == nil || t.lastRequestID < next.lastRequestID) {
			next = t
		}
	}
	return next
}

func (p *peer) sendStep(t *transfer, reservedBytes int64, now time.Duration) {
	sent := t.steps[0]
	request, err := t.takeRequest()
	if err != nil {
		p.failTransfer(t.pair, err, now)
		return
	}
	p.repairer.budget.addBytes(-reservedBytes)
	p.reservedBytes += reservedBytes
	t.lastRequestID, t.activityTime = p.sendRequest(request), now
	p.outstanding[t.lastRequestID] = outstandingRequest{transfer: t, step: sent, reservedBytes: reservedBytes}
}

func (p *peer) forgetRequest(id uint64) {
	p.reservedBytes -= p.outstanding[id].reservedBytes
	delete(p.outstanding, id)
}
