package blk

import "time"

// ringTiming estimates when the requests of one ring became available, which a driver does not record.
// A request that was available while nothing served the ring is dated from the start of that period.
type ringTiming struct {
	// The next waitingCount requests have been available since waitStartTime.
	waitingCount  int
	waitStartTime time.Duration
	// batchTime is the date of the other requests of the current batch, which began at scanTime.
	batchTime, scanTime time.Duration
}

func (t *ringTiming) recordWaitingRequests(q *queue, startTime time.Duration) {
	if t.waitingCount == 0 {
		t.waitStartTime = startTime
	}
	t.waitingCount = int(q.ring.GetAvailableIndex() - q.ring.GetNextAvailableIndex())
}

func (m *meter) recordStop() {
	m.readClock()
	m.stopTime = m.clock.GetSuspensionStart(m.now)
}

// recordStart dates the requests that q got while the device was stopped. A new ring has none from that period.
func (m *meter) recordStart(q *queue, isNewRing bool) {
	m.readClock()
	if timing := &m.rings[q.index]; isNewRing {
		*timing = ringTiming{scanTime: m.now}
	} else {
		timing.scanTime = m.now
		timing.recordWaitingRequests(q, m.stopTime)
	}
}

// recordBacklog dates the requests that the device leaves in q.
func (m *meter) recordBacklog(q *queue) {
	if timing := &m.rings[q.index]; timing.waitingCount == 0 {
		m.readClock()
		timing.recordWaitingRequests(q, m.now)
	}
}

// recordIntake precedes admitRequest for a request that is not a replay.
func (r *run) recordIntake(req *request, isFirstOfBatch bool) {
	m := &r.device.meter
	timing := &m.rings[req.queue.index]
	if isFirstOfBatch {
		m.readClock()
		timing.batchTime, timing.scanTime = max(m.clock.GetSuspensionStart(m.now), timing.scanTime), m.now
	}
	intakeTime := timing.batchTime
	if timing.waitingCount > 0 {
		timing.waitingCount--
		intakeTime = timing.waitStartTime
	}
	if m.intakeTimes[req.queue.index][req.head] = intakeTime; r.storageRequestCount == 0 {
		m.stallStartTime = max(m.stallStartTime, intakeTime)
	}
}
