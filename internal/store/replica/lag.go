package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

const (
	// gapTimeout is how long after its watermark a write may arrive on an open
	// connection before the replica counts as behind.
	gapTimeout = 2 * time.Second
	// maxRunCount bounds lagTracker.runs. A write that does not fit counts as missed.
	maxRunCount = 1024
)

// lagTracker tells whether a replica lacks writes that a quorum has. A host numbers
// the writes of a segment consecutively, so a gap below the watermark is such a write.
// It is on both peers then, and one finished transfer from either supplies it.
type lagTracker struct {
	isBehind bool
	// missCount tells whether a transfer began after the latest reason for isBehind.
	missCount uint64
	// complete is the version up to which the replica has every write of that epoch.
	complete vdisk.Version
	// runs has the sequence numbers that arrived beyond complete, in ascending order.
	runs []sequenceRun
	// gapWatermark was found to be above complete at gapTime.
	gapWatermark vdisk.Version
	gapTime      time.Duration
	// isConnectionClosed belongs to the owner's latest connection. connectWatermark is the
	// watermark of its first request: no write up to that version follows on it.
	isConnectionClosed *atomic.Bool
	connectWatermark   vdisk.Version
	connectionEpoch    vdisk.Epoch
}

type sequenceRun struct{ first, last uint64 }

// markBehind holds until a transfer that begins later has finished.
func (l *lagTracker) markBehind() {
	l.isBehind = true
	l.missCount++
}

func (l *lagTracker) hasGap() bool { return l.complete.Less(l.gapWatermark) }

// followsOwner reports whether the replica has missed nothing that it knows of, and gets the writes of epoch on an open connection.
func (l *lagTracker) followsOwner(epoch vdisk.Epoch) bool {
	return !l.isBehind && l.complete.Epoch == epoch && l.isConnectionClosed != nil && !l.isConnectionClosed.Load()
}

// setConnection ignores a bulk connection, which ends with its primary one and carries no fence.
func (l *lagTracker) setConnection(isClosed *atomic.Bool, request *wire.Message, watermark vdisk.Version) {
	mayBeBulk := request.Kind.IsData() && request.Epoch == l.connectionEpoch && l.isConnectionClosed != nil && !l.isConnectionClosed.Load()
	if isClosed != l.isConnectionClosed && !mayBeBulk {
		l.isConnectionClosed, l.connectWatermark = isClosed, watermark
	}
	l.connectionEpoch = request.Epoch
}

// addWrite records a write that a host has stored.
func (l *lagTracker) addWrite(version vdisk.Version) {
	if version.Epoch > l.complete.Epoch {
		if l.hasGap() && l.gapWatermark.Epoch < version.Epoch {
			l.markBehind()
		}
		l.advanceTo(vdisk.Version{Epoch: version.Epoch})
	}
	if !l.complete.Less(version) {
		return
	}
	if version.Sequence == l.complete.Sequence+1 {
		l.advanceTo(version)
		return
	}
	index := len(l.runs)
	for index > 0 && l.runs[index-1].first > version.Sequence {
		index--
	}
	if index > 0 && version.Sequence <= l.runs[index-1].last+1 {
		l.runs[index-1].last = max(l.runs[index-1].last, version.Sequence)
	} else if len(l.runs) < maxRunCount {
		l.runs = slices.Insert(l.runs, index, sequenceRun{version.Sequence, version.Sequence})
	}
}

func (l *lagTracker) advanceTo(version vdisk.Version) {
	if !l.complete.Less(version) {
		return
	}
	if version.Epoch > l.complete.Epoch {
		l.runs = l.runs[:0]
	}
	l.complete = version
	joinedCount := 0
	for ; joinedCount < len(l.runs) && l.runs[joinedCount].first <= l.complete.Sequence+1; joinedCount++ {
		l.complete.Sequence = max(l.complete.Sequence, l.runs[joinedCount].last)
	}
	l.runs = slices.Delete(l.runs, 0, joinedCount)
}

// recordMissedStart takes the first watermark of an epoch whose fence the replica has missed, so that it may also have
// missed the end of the previous epoch. No sequence number shows that, so it counts as a gap until a transfer has finished.
func (l *lagTracker) recordMissedStart(watermark vdisk.Version, now time.Duration) {
	if !l.hasGap() {
		l.gapWatermark, l.gapTime = watermark, now
	}
}

// recordRepair records a write that a peer has supplied. It reports whether that is the
// first sign of a lag, as when the replica has missed the end of an earlier epoch.
func (l *lagTracker) recordRepair(version, watermark vdisk.Version) bool {
	if l.isBehind || version.Epoch >= max(l.complete.Epoch, watermark.Epoch) {
		return false
	}
	l.isBehind = true
	return true
}

// finishTransfer takes the missCount at the start of a transfer, and the watermark under which it compared.
func (l *lagTracker) finishTransfer(missCount uint64, watermark vdisk.Version) {
	l.advanceTo(watermark)
	l.isBehind = l.isBehind && missCount != l.missCount
}

// detectMissedWrites reports a gap when it starts to count. isCertain is false if
// the writes may still arrive.
func (l *lagTracker) detectMissedWrites(watermark vdisk.Version, now time.Duration) (hasMissed, isCertain bool) {
	if !l.hasGap() && watermark.Sequence > 0 {
		l.gapWatermark, l.gapTime = watermark, now
	}
	if !l.hasGap() || l.isBehind {
		return false, false
	}
	isCertain = l.isConnectionClosed == nil || l.isConnectionClosed.Load() || l.connectWatermark.Sequence > 0 && l.complete.Less(l.connectWatermark)
	l.isBehind = isCertain || now >= l.gapTime+gapTimeout
	return l.isBehind, isCertain
}

// fillSettlementReply tells the sender of a final fence whether the replica lacks a write up to its
// watermark. The comparison that follows reveals a member that the sender could not reach.
func (s *segment) fillSettlementReply(reply, request *wire.Message) {
	lacksWrites := request.Watermark.Sequence > 0 && s.lag.complete.Less(request.Watermark)
	if lacksWrites {
		reply.Flags |= wire.FlagMore
	}
	s.markChanged(!lacksWrites || s.lag.isBehind) // Until gapTimeout, the writes may still arrive.
}
