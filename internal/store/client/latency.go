package client

import (
	"cmp"
	"time"

	"drainless/internal/store/wire"
)

// A store may be slow from overload, so the reads that ask every replica for the payload
// are limited in size, and per disk in rate and memory. See journal/decisions/slow-reads.md.
const (
	maxRedundantReadBlocks   = 16
	redundantBlocksPerSecond = 8000
	maxRedundantBlocks       = 2048
)

// latencyEstimate follows the time that a session's operations take.
type latencyEstimate struct {
	// floor drops to each lower sample at once, and rises gradually.
	floor time.Duration
	// readMean is a moving average. It is zero until a read has finished.
	readMean time.Duration
	// typicalRead and readDeviation are slower averages, in which an outlier counts as if it were just overdue.
	typicalRead, readDeviation time.Duration
}

func moveToward(estimate, sample time.Duration) time.Duration {
	const weightDivisor = 8
	return estimate + (sample-estimate)/weightDivisor
}

func (e *latencyEstimate) recordSample(kind wire.Kind, latency time.Duration) {
	e.floor = min(latency, moveToward(e.floor, latency))
	switch {
	case kind != wire.KindRead:
	case e.readMean == 0:
		e.readMean, e.typicalRead = latency, latency
	default:
		const weightDivisor = 32
		e.readMean = moveToward(e.readMean, latency)
		difference := min(latency, e.getOverdueAge()) - e.typicalRead
		e.typicalRead += difference / weightDivisor
		e.readDeviation += (difference.Abs() - e.readDeviation) / weightDivisor
	}
}

// getBatchDelay is zero for a new session, so a replay is never held.
func (e *latencyEstimate) getBatchDelay() wire.BatchDelay { return wire.NewBatchDelay(e.floor) }

// getRedundancyLimit returns how many blocks of pending reads may ask every replica for the payload.
func (e *latencyEstimate) getRedundancyLimit() uint32 {
	return uint32(min(max(e.readMean, slowReadLatency)/(time.Second/redundantBlocksPerSecond), maxRedundantBlocks))
}

func (e *latencyEstimate) getHedgeDelay() time.Duration {
	return min(max(minHedgeDelay, hedgeLatencyFactor*e.readMean), maxHedgeDelay)
}

// getOverdueAge returns the age from which a read is late in comparison with the others. In a backlog all are slow, and none is overdue.
func (e *latencyEstimate) getOverdueAge() time.Duration {
	const deviationFactor, minMarginDivisor = 4, 16
	return max(e.getHedgeDelay(), e.typicalRead+max(deviationFactor*e.readDeviation, e.typicalRead/minMarginDivisor))
}

func (l *lane) recordPayloadLatency(latency time.Duration) {
	l.payloadLatency, l.lastPayloadLatency = moveToward(cmp.Or(l.payloadLatency, latency), latency), latency
}

// getOverdueTime also compares op with the second fastest member of its segment. The disk's other reads
// may all wait for one slow member, and would then keep each other from becoming overdue.
func (s *session) getOverdueTime(op *operation) time.Duration {
	lowest, secondLowest := noDeadline, noDeadline
	for slot := range op.segment.dataSlots.iterate {
		limit := cmp.Or(hedgeLatencyFactor*op.segment.members[slot].lane.payloadLatency, noDeadline)
		lowest, secondLowest = min(lowest, limit), min(secondLowest, max(lowest, limit))
	}
	return op.sendTime + min(s.latency.getOverdueAge(), max(maxHedgeDelay, secondLowest))
}

// findFarSlowerSlots returns the members whose payloads take at least slowReadLatency, if a usable one sends them within minHedgeDelay.
// That one has no queue. Any slower one may only have a shorter backlog, and would be overloaded by the others' reads.
func (s *session) findFarSlowerSlots(seg *segment) slotSet {
	slowSlots := seg.selectSlots(func(m *member) bool { return min(m.lane.payloadLatency, m.lane.lastPayloadLatency) >= slowReadLatency })
	if slowSlots == 0 {
		return 0
	}
	for slot := range (seg.dataSlots &^ s.findSilentSlots(seg, s.now)).iterate {
		if l := seg.members[slot].lane; l.avoidUntil <= s.now && l.payloadLatency > 0 && max(l.payloadLatency, l.lastPayloadLatency) < minHedgeDelay {
			return slowSlots
		}
	}
	return 0
}
