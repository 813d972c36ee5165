package blk

import (
	"math"
	"slices"
	"time"
	"unsafe"

	"drainless/internal/virtio/inflight"
)

// SlowRequestLatency is the timeout of a database's clients.
const SlowRequestLatency = 200 * time.Millisecond

// LatencyBounds are the inclusive upper bounds of a Histogram's buckets.
var LatencyBounds = [...]time.Duration{
	250 * time.Microsecond, time.Millisecond, 2500 * time.Microsecond, 10 * time.Millisecond, 25 * time.Millisecond,
	50 * time.Millisecond, 100 * time.Millisecond, SlowRequestLatency, 500 * time.Millisecond, 2 * time.Second, 10 * time.Second,
}

// Histogram has the latencies of requests, from their arrival in a ring to their completion.
type Histogram struct {
	// Counts has one more bucket for the latencies above all LatencyBounds.
	Counts [len(LatencyBounds) + 1]uint64
	Sum    time.Duration
}

// Impact summarizes the reads and writes of a period.
type Impact struct {
	// Stall is the longest time in which one was pending and none completed.
	Stall, MaxLatency              time.Duration
	RequestCount, SlowRequestCount uint64
}

func (i *Impact) addRequest(latency time.Duration) {
	i.RequestCount++
	if i.MaxLatency = max(i.MaxLatency, latency); latency > SlowRequestLatency {
		i.SlowRequestCount++
	}
}

// Timing lets another host continue a measurement. It has only durations, so the clocks need not agree.
type Timing struct {
	Impact Impact
	// CurrentStall matters only if requests are pending.
	CurrentStall time.Duration
	// AgesMicroseconds has one element for each request in the log, by queue and head.
	AgesMicroseconds []uint32
}

// Clock is a monotonic clock that the processes of a host share.
type Clock interface {
	Now() time.Duration
	// GetPreviousProcessEnd returns when the previous user of Config.Log was last known to run.
	GetPreviousProcessEnd() time.Duration
	// GetSuspensionStart returns when this process last ran, if it was suspended until about now. Otherwise it returns now.
	GetSuspensionStart(now time.Duration) time.Duration
}

type zeroClock struct{}

func (zeroClock) Now() time.Duration                             { return 0 }
func (zeroClock) GetPreviousProcessEnd() time.Duration           { return 0 }
func (zeroClock) GetSuspensionStart(time.Duration) time.Duration { return 0 }

// meter outlasts a device's runs, so a replay's latency includes its pause. Device.mutex guards it.
type meter struct {
	clock Clock
	// now is read once for each batch of requests.
	now time.Duration
	// intakeTimes is indexed by queue and head.
	intakeTimes [][]time.Duration
	rings       []ringTiming
	// stopTime is when the rings were last served, by any process or host.
	stopTime       time.Duration
	stallStartTime time.Duration
	impact         Impact
	reads, writes  Histogram
}

// GetIntakeTimeBytes returns the size of Config.IntakeTimes for a Config.Log of GetLogBytes(queueCount, ringSize).
func GetIntakeTimeBytes(queueCount, ringSize int) int {
	return queueCount * inflight.GetFittingRingSize(queueCount, GetLogBytes(queueCount, ringSize)) * int(unsafe.Sizeof(time.Duration(0)))
}

func newMeter(config Config, ringSize int) meter {
	m := meter{clock: config.Clock, rings: make([]ringTiming, config.QueueCount)}
	if m.clock == nil {
		m.clock = zeroClock{}
	}
	m.stopTime = m.clock.GetPreviousProcessEnd()
	m.stallStartTime = m.stopTime
	var intakeTimes []time.Duration
	if config.IntakeTimes == nil {
		intakeTimes = make([]time.Duration, config.QueueCount*ringSize)
	} else {
		bytes := config.IntakeTimes[:GetIntakeTimeBytes(config.QueueCount, ringSize)]
		intakeTimes = unsafe.Slice((*time.Duration)(unsafe.Pointer(&bytes[0])), config.QueueCount*ringSize)
	}
	for index, intakeTime := range intakeTimes {
		if intakeTime == 0 { // Release e5a5bb6 logs requests without their times.
			intakeTimes[index] = m.stopTime
		}
	}
	m.intakeTimes = slices.Collect(slices.Chunk(intakeTimes, ringSize))
	return m
}

func (m *meter) readClock() { m.now = m.clock.Now() }

func (r *run) recordCompletions(round []*request) {
	m := &r.device.meter
	m.readClock()
	for _, req := range round {
		if req.operation == 0 {
			continue
		}
		r.storageRequestCount--
		m.impact.Stall, m.stallStartTime = max(m.impact.Stall, m.now-m.stallStartTime), m.now
		latency, histogram := m.now-m.intakeTimes[req.queue.index][req.head], &m.reads
		if req.isWrite() {
			histogram = &m.writes
		}
		bucket, _ := slices.BinarySearch(LatencyBounds[:], latency)
		histogram.Counts[bucket]++
		histogram.Sum += latency
		m.impact.addRequest(latency)
	}
}

// iterateIntakeTimes yields those of the requests in the log.
func (d *Device) iterateIntakeTimes(yield func(*time.Duration) bool) {
	for index, intakeTimes := range d.meter.intakeTimes {
		for head := range d.log.GetQueue(index).IterateMarked() {
			if !yield(&intakeTimes[head]) {
				return
			}
		}
	}
}

// GetHistograms covers the requests that this Device has completed.
func (d *Device) GetHistograms() (reads, writes Histogram) {
	d.mutex.Lock()
	defer d.unlock()
	return d.meter.reads, d.meter.writes
}

// TakeImpact ends a period and begins the next. A pending request counts once it is slow.
func (d *Device) TakeImpact() Impact {
	d.mutex.Lock()
	defer d.unlock()
	m := &d.meter
	impact := m.impact
	m.impact = Impact{}
	if r := d.current.Load(); r == nil || r.storageRequestCount == 0 {
		return impact
	}
	m.readClock()
	impact.Stall = max(impact.Stall, m.now-m.stallStartTime)
	for intakeTime := range d.iterateIntakeTimes {
		if age := m.now - *intakeTime; age > SlowRequestLatency {
			impact.addRequest(age)
		}
	}
	return impact
}

// IsReplaying reports whether the device runs and has a replay pending.
func (d *Device) IsReplaying() bool {
	d.mutex.Lock()
	defer d.unlock()
	r := d.current.Load()
	return r != nil && r.replayCount > 0
}

// ExportTiming follows ExportLog.
func (d *Device) ExportTiming() Timing {
	d.mutex.Lock()
	defer d.unlock()
	m := &d.meter
	m.readClock()
	timing := Timing{Impact: m.impact, CurrentStall: m.now - m.stallStartTime}
	for intakeTime := range d.iterateIntakeTimes {
		timing.AgesMicroseconds = append(timing.AgesMicroseconds, uint32(min((m.now-*intakeTime).Microseconds(), math.MaxUint32)))
	}
	return timing
}

// ImportTiming follows ImportLog. age is the time since ExportTiming.
func (d *Device) ImportTiming(timing Timing, age time.Duration) {
	d.mutex.Lock()
	defer d.unlock()
	m := &d.meter
	m.readClock()
	m.impact, m.stallStartTime = timing.Impact, m.now-age-timing.CurrentStall
	m.stopTime = m.now - age
	ages := timing.AgesMicroseconds
	for intakeTime := range d.iterateIntakeTimes {
		if *intakeTime = m.now - age; len(ages) > 0 {
			*intakeTime, ages = *intakeTime-time.Duration(ages[0])*time.Microsecond, ages[1:]
		}
	}
}
