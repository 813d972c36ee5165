package processors

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// timerResolution is the lateness of a timer on an idle machine.
	timerResolution   = time.Millisecond
	maxBatchPeriod    = 16 * time.Millisecond
	minBatchPeriod    = 4 * time.Millisecond
	periodPerWait     = 16
	waitWeightDivisor = 16
	// maxLightCPUs is the load above which goroutines also wait for each other.
	maxLightCPUs = 0.5
)

// waitEstimate follows the time for which the process waits for a CPU after a wake-up.
type waitEstimate struct{ mean time.Duration }

func (e *waitEstimate) recordSample(lateness time.Duration, usedCPUs float64) {
	wait := min(max(lateness-timerResolution, 0), maxBatchPeriod/2)
	if usedCPUs > maxLightCPUs {
		wait = 0
	}
	e.mean += (wait - e.mean) / waitWeightDivisor
}

func (e *waitEstimate) getBatchPeriod() time.Duration {
	if period := periodPerWait * e.mean; period > 2*minBatchPeriod {
		return min(period, maxBatchPeriod)
	}
	return 0
}

// batch is global because the process shares its CPU time.
var batch struct {
	// period is a time.Duration, which is zero unless the process waits for CPUs.
	period atomic.Int64
	mutex  sync.Mutex
	tasks  []func()
}

// Coalesce returns a function that calls task. While the process has to wait for CPUs, it
// returns at once instead, and task runs once with all others of the period.
func Coalesce(task func(), canWait func() bool) func() {
	var isPending atomic.Bool
	runPending := func() {
		isPending.Store(false)
		task()
	}
	return func() {
		if period := time.Duration(batch.period.Load()); period == 0 || !canWait() {
			task()
		} else if !isPending.Swap(true) {
			addToBatch(runPending, period)
		}
	}
}

func addToBatch(task func(), period time.Duration) {
	batch.mutex.Lock()
	defer batch.mutex.Unlock()
	if batch.tasks = append(batch.tasks, task); len(batch.tasks) == 1 {
		time.AfterFunc(period, runBatch)
	}
}

func runBatch() {
	batch.mutex.Lock()
	tasks := batch.tasks
	batch.tasks = nil
	batch.mutex.Unlock()
	for _, task := range tasks {
		task()
	}
}
