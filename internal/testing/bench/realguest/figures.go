package realguest

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"drainless/internal/platform/stats"
)

const (
	// clientTimeout is the latency above which a database's client gives up.
	clientTimeout = 200 * time.Millisecond
	// SettleTime is how long a migration's window lasts after its end.
	SettleTime = 2 * time.Second
	// ControlWindow is the length of the windows of a run without migrations.
	ControlWindow = 3 * time.Second
)

// Interval is the wall-clock time from Start up to End.
type Interval struct{ Start, End time.Time }

// ListMigrationWindows extends each of one guest's migrations, which are in order, by
// SettleTime or up to the next one.
func ListMigrationWindows(migrations []Interval) []Interval {
	windows := slices.Clone(migrations)
	for index := range windows {
		windows[index].End = windows[index].End.Add(SettleTime)
		if index+1 < len(windows) && windows[index].End.After(windows[index+1].Start) {
			windows[index].End = windows[index+1].Start
		}
	}
	return windows
}

// ListControlWindows divides the measured interval of a run without migrations.
func ListControlWindows(measured Interval) (windows []Interval) {
	for end := measured.Start.Add(ControlWindow); !end.After(measured.End); end = end.Add(ControlWindow) {
		windows = append(windows, Interval{end.Add(-ControlWindow), end})
	}
	return windows
}

// sample is a request, or the time between two heartbeats.
type sample struct {
	startUnixNs int64
	duration    time.Duration
}

// selectSamples returns those of the sorted samples that start in interval.
func selectSamples(samples []sample, interval Interval) []sample {
	first := countBefore(samples, interval.Start)
	return samples[first:max(first, countBefore(samples, interval.End))]
}

func countBefore(samples []sample, bound time.Time) int {
	count, _ := slices.BinarySearchFunc(samples, sample{startUnixNs: bound.UnixNano()}, compareStarts)
	return count
}

func compareStarts(left, right sample) int { return cmp.Compare(left.startUnixNs, right.startUnixNs) }

// Counts are the totals of the clients.
type Counts struct {
	// TimeoutCount counts windows, and SlowClientRequestCount requests.
	TimeoutCount               uint64 `json:"client_timeouts"`
	SlowClientRequestCount     uint64 `json:"client_requests_over_200ms"`
	ResetCount                 uint64 `json:"client_resets"`
	RetransmissionCount        uint64 `json:"client_retransmissions"`
	RetransmissionTimeoutCount uint64 `json:"retransmission_timeouts"`
	DatagramCount              uint64 `json:"datagrams_sent"`
	LostDatagramCount          uint64 `json:"datagrams_lost"`
	DuplicateDatagramCount     uint64 `json:"datagrams_duplicated"`
}

func (counts *Counts) add(other Counts) {
	counts.TimeoutCount += other.TimeoutCount
	counts.SlowClientRequestCount += other.SlowClientRequestCount
	counts.ResetCount += other.ResetCount
	counts.RetransmissionCount += other.RetransmissionCount
	counts.RetransmissionTimeoutCount += other.RetransmissionTimeoutCount
	counts.DatagramCount += other.DatagramCount
	counts.LostDatagramCount += other.LostDatagramCount
	counts.DuplicateDatagramCount += other.DuplicateDatagramCount
}

// recording is everything that one guest's clients have observed.
type recording struct {
	counts                  Counts
	gaps, requests, commits []sample
	// completedCounts has the guest's count of disk requests at the end of each gap.
	completedCounts []uint64
}

// addBacklog adds the requests that clients with a rate had not yet sent at stopTime, each with
// its wait until then. Otherwise a guest that is far behind would seem to have no timeout.
func (recorded *recording) addBacklog(rate float64, stopTime time.Time) {
	if len(recorded.requests) == 0 {
		return
	}
	last, intervalNs := slices.MaxFunc(recorded.requests, compareStarts), int64(float64(time.Second)/rate)
	if last.duration <= clientTimeout {
		return
	}
	for dueNs := last.startUnixNs + intervalNs; dueNs < stopTime.UnixNano(); dueNs += intervalNs {
		recorded.requests = append(recorded.requests, sample{dueNs, time.Duration(stopTime.UnixNano() - dueNs)})
	}
}

// Frequencies counts durations, each rounded up to three significant digits.
type Frequencies map[time.Duration]uint64

func (frequencies Frequencies) addSamples(samples ...sample) {
	for _, current := range samples {
		unit := time.Duration(1)
		for current.duration > 1000*unit {
			unit *= 10
		}
		frequencies[(current.duration+unit-1).Truncate(unit)]++
	}
}

func (frequencies Frequencies) addLongest(samples []sample) {
	if len(samples) > 0 {
		frequencies.addSamples(slices.MaxFunc(samples, func(left, right sample) int { return cmp.Compare(left.duration, right.duration) }))
	}
}

func (frequencies Frequencies) countAbove(limit time.Duration) (total uint64) {
	for duration, count := range frequencies {
		if duration > limit {
			total += count
		}
	}
	return total
}

// Measurement is one guest's share of the Figures.
type Measurement struct {
	Counts Counts
	IOPS   float64
	// Gaps and LongestRequests have one value per window.
	Gaps, LongestRequests, Requests, Commits Frequencies
}

func (recorded *recording) evaluate(measured Interval, windows []Interval) Measurement {
	for _, samples := range [][]sample{recorded.gaps, recorded.requests, recorded.commits} {
		slices.SortFunc(samples, compareStarts)
	}
	result := Measurement{recorded.counts, 0, Frequencies{}, Frequencies{}, Frequencies{}, Frequencies{}}
	for _, window := range windows {
		// A gap that began earlier may cover the whole window.
		earlierCount := countBefore(recorded.gaps, window.Start)
		result.Gaps.addLongest(recorded.gaps[max(0, earlierCount-1) : earlierCount+len(selectSamples(recorded.gaps, window))])
		result.LongestRequests.addLongest(selectSamples(recorded.requests, window))
	}
	if first, last := countBefore(recorded.gaps, measured.Start), countBefore(recorded.gaps, measured.End)-1; first < last {
		result.IOPS = float64(recorded.completedCounts[last]-recorded.completedCounts[first]) / measured.End.Sub(measured.Start).Seconds()
	}
	result.Requests.addSamples(selectSamples(recorded.requests, measured)...)
	result.Commits.addSamples(selectSamples(recorded.commits, measured)...)
	result.Counts.TimeoutCount = result.LongestRequests.countAbove(clientTimeout)
	result.Counts.SlowClientRequestCount = result.Requests.countAbove(clientTimeout)
	return result
}

// Figures is what the clients of a set of guests have observed. The JSON keys are those of the report.
type Figures struct {
	GuestGap       stats.Distribution `json:"guest_gap_ms"`
	LongestRequest stats.Distribution `json:"client_longest_request_ms"`
	ClientLatency  stats.Distribution `json:"client_latency_ms"`
	CommitLatency  stats.Distribution `json:"commit_latency_ms"`
	Counts
}

// ComputeFigures combines the measurements of several guests.
func ComputeFigures(measurements ...Measurement) Figures {
	summarize := func(getFrequencies func(Measurement) Frequencies) stats.Distribution {
		merged := Frequencies{}
		var totalCount uint64
		for _, measurement := range measurements {
			for duration, count := range getFrequencies(measurement) {
				merged[duration] += count
				totalCount += count
			}
		}
		if totalCount == 0 {
			return stats.Distribution{}
		}
		durations := slices.Sorted(maps.Keys(merged))
		return stats.BuildDistribution(totalCount, stats.ToMilliseconds(slices.Max(durations)), func(rank uint64) float64 {
			index := 0
			for ; rank > merged[durations[index]]; index++ {
				rank -= merged[durations[index]]
			}
			return stats.ToMilliseconds(durations[index])
		})
	}
	figures := Figures{
		GuestGap:       summarize(func(measurement Measurement) Frequencies { return measurement.Gaps }),
		LongestRequest: summarize(func(measurement Measurement) Frequencies { return measurement.LongestRequests }),
		ClientLatency:  summarize(func(measurement Measurement) Frequencies { return measurement.Requests }),
		CommitLatency:  summarize(func(measurement Measurement) Frequencies { return measurement.Commits }),
	}
	for _, measurement := range measurements {
		figures.add(measurement.Counts)
	}
	return figures
}
