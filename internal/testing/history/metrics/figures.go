// Package metrics computes pauses, I/O stalls, latencies and throughput from
// the guests' records. docs/development/benchmark.md defines each figure.
package metrics

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"drainless/internal/platform/stats"
	"drainless/internal/testing/history/catalog"
)

// SampleInterval is the resolution of Result.Samples.
const SampleInterval = 100 * time.Millisecond

// Options is what the guests cannot know. All times are wall-clock times.
type Options struct {
	// Start and End bound the measurement. Latencies are of the requests that
	// were scheduled in it, and IOPS of those that completed in it. Pauses count
	// whenever they happen.
	Start, End time.Time
	// IsControl samples the I/O stall in consecutive 3 s windows of every VM.
	IsControl bool
	// GetGroup names the group of a VM. If it is nil, there are no groups.
	GetGroup func(vmName string) string
	// Attempts has every handoff attempt, failed ones too, in any order.
	Attempts []Attempt
	// ReportedPauses are those of the guests that keep no history. They have no I/O stall.
	ReportedPauses []Pause
	// MayBeEmpty accepts a directory with no history file.
	MayBeEmpty bool
}

// Attempt is the controller's account of one handoff attempt.
type Attempt struct {
	VMID uint64
	// GrantNumber is the destination's.
	GrantNumber uint32
	// Start is the time of Prepare and End that of the result, preferably by the
	// source's clock. A pause that ends on the source is matched to the attempt
	// that contains it, or else to the nearest PauseStart. Unknown times are zero.
	Start, PauseStart, End time.Time
	// SourcePause is the pause as the source measured it. It is used only if the
	// guest resumed on another machine's clock.
	SourcePause time.Duration
	// IsExempt is called with the attempt's pause, if it has one. It may be nil.
	IsExempt func(Pause) bool
}

func (p *Pause) setExemption(attempts []Attempt) {
	p.IsExempt = p.AttemptIndex >= 0 && attempts[p.AttemptIndex].IsExempt != nil && attempts[p.AttemptIndex].IsExempt(*p)
}

// Pause is one pause as the guest recorded it.
type Pause struct {
	VMID   uint64
	VMName string
	// AttemptIndex is an index of Options.Attempts, or -1 if no attempt matches.
	// Such a pause counts, and is not exempt.
	AttemptIndex int
	IsExempt     bool
	SourceHost   string
	// Start is the guest's last step, by the source's wall clock.
	Start        time.Time
	CarriedCount uint32
	// HasResumed is false if the guest was lost in the pause. The pause is then
	// in no distribution, and the fields below are zero.
	HasResumed bool
	// ResumeHost is SourceHost after a rollback.
	ResumeHost string
	// Between clock domains, Duration is the attempt's SourcePause or, without one,
	// a difference between wall clocks.
	Duration      time.Duration
	IOStall       time.Duration
	BrownoutStall time.Duration

	// isReported is true for one of Options.ReportedPauses.
	isReported bool
}

// Figures are the figures of a set of VMs. The JSON keys are those of the
// benchmark's report, and distributions of times are in milliseconds.
type Figures struct {
	// Pause and IOStallNonExempt omit exempt attempts. Nothing else does.
	Pause            stats.Distribution `json:"pause_ms"`
	PauseAll         stats.Distribution `json:"pause_all_ms"`
	IOStall          stats.Distribution `json:"io_stall_ms"`
	IOStallNonExempt stats.Distribution `json:"io_stall_non_exempt_ms"`
	BrownoutStall    stats.Distribution `json:"io_stall_brownout_ms"`
	CarriedRequests  stats.Distribution `json:"carried_requests"`
	CarriedLatency   stats.Distribution `json:"carried_latency_ms"`
	RequestLatency   stats.Distribution `json:"request_latency_ms"`
	BystanderLatency stats.Distribution `json:"bystander_latency_ms"`
	SlowRequestCount uint64             `json:"requests_over_200ms"`
	IOPS             float64            `json:"iops"`
	// ProgressRatio is zero if no VM migrated.
	ProgressRatio float64 `json:"guest_progress_ratio"`
}

// Sample is the number of workload requests that completed in one SampleInterval.
type Sample struct {
	Start          time.Time `json:"start"`
	CompletedCount uint64    `json:"completed"`
}

// Result is the figures of a history.
type Result struct {
	Overall Figures
	Groups  map[string]Figures
	// Pauses is sorted by Start.
	Pauses []Pause
	// Samples covers the whole workload, also outside the measurement. It is
	// sorted, and omits the intervals without a completion.
	Samples []Sample
}

// Compute reads the guest files in directory and its subdirectories. It fails
// if one is damaged.
func Compute(directory string, options Options) (*Result, error) {
	if !options.End.After(options.Start) || options.Start.IsZero() {
		return nil, errors.New("the measurement needs a Start and a later End")
	}
	files, err := catalog.Load(directory)
	if errors.Is(err, catalog.ErrNoFiles) && options.MayBeEmpty {
		files = &catalog.Catalog{}
	} else if err != nil {
		return nil, err
	}
	attemptIndexes := map[uint64][]int{}
	for index, attempt := range options.Attempts {
		attemptIndexes[attempt.VMID] = append(attemptIndexes[attempt.VMID], index)
	}
	groupNames := make([]string, len(files.VMs))
	for index, vm := range files.VMs {
		if options.GetGroup != nil {
			groupNames[index] = options.GetGroup(vm.Name)
		}
	}
	workerGroups := make([]map[string]*accumulator, catalog.GetWorkerCount())
	errs := make([]error, len(files.VMs))
	catalog.RunParallel(len(files.VMs), func(workerIndex, index int) {
		if workerGroups[workerIndex] == nil {
			workerGroups[workerIndex] = map[string]*accumulator{}
		}
		vm := files.VMs[index]
		errs[index] = measureVM(vm, &options, attemptIndexes[vm.ID], getAccumulator(workerGroups[workerIndex], groupNames[index]))
	})
	if err := cmp.Or(append(files.Damage, errs...)...); err != nil {
		return nil, err
	}
	reportedGroups := map[string]*accumulator{}
	for _, pause := range options.ReportedPauses {
		pause.isReported = true
		pause.setExemption(options.Attempts)
		group := getAccumulator(reportedGroups, options.GetGroup(pause.VMName))
		group.pauses = append(group.pauses, pause)
	}
	return buildResult(append(workerGroups, reportedGroups), &options), nil
}

func buildResult(workerGroups []map[string]*accumulator, options *Options) *Result {
	overall, groups := newAccumulator(), map[string]*accumulator{}
	for _, partialGroups := range workerGroups {
		for name, partial := range partialGroups {
			overall.merge(partial)
			getAccumulator(groups, name).merge(partial)
		}
	}
	duration := options.End.Sub(options.Start)
	result := &Result{Overall: overall.getFigures(duration), Groups: map[string]Figures{}, Pauses: overall.pauses}
	if options.GetGroup != nil {
		for name, group := range groups {
			result.Groups[name] = group.getFigures(duration)
		}
	}
	slices.SortFunc(result.Pauses, func(left, right Pause) int {
		return cmp.Or(left.Start.Compare(right.Start), cmp.Compare(left.VMID, right.VMID))
	})
	for _, start := range slices.Sorted(maps.Keys(overall.samples)) {
		result.Samples = append(result.Samples, Sample{Start: toWallTime(start), CompletedCount: overall.samples[start]})
	}
	return result
}

// GetIOPS returns the completions per second between start and end, both
// rounded down to SampleInterval, or zero if that leaves no interval.
func (r *Result) GetIOPS(start, end time.Time) float64 {
	start, end = start.Truncate(SampleInterval), end.Truncate(SampleInterval)
	if !end.After(start) {
		return 0
	}
	var completedCount uint64
	for _, sample := range r.Samples {
		if !sample.Start.Before(start) && sample.Start.Before(end) {
			completedCount += sample.CompletedCount
		}
	}
	return float64(completedCount) / end.Sub(start).Seconds()
}

// GetRecoveryTime returns how long after the last resume the first
// SampleInterval begins in which the IOPS are at least targetIOPS. It returns
// false if no guest resumed or the IOPS never got there.
func (r *Result) GetRecoveryTime(targetIOPS float64) (time.Duration, bool) {
	var lastResume time.Time
	for _, pause := range r.Pauses {
		if resume := pause.Start.Add(pause.Duration); pause.HasResumed && resume.After(lastResume) {
			lastResume = resume
		}
	}
	for _, sample := range r.Samples {
		if !lastResume.IsZero() && !sample.Start.Before(lastResume) && float64(sample.CompletedCount) >= targetIOPS*SampleInterval.Seconds() {
			return sample.Start.Sub(lastResume), true
		}
	}
	return 0, false
}

// Inside the package a time is a duration since the Unix epoch.
func toWallTime(unixTime time.Duration) time.Time { return time.Unix(0, int64(unixTime)) }

func toUnixTime(wallTime time.Time) time.Duration { return time.Duration(wallTime.UnixNano()) }
