// Package processors fits GOMAXPROCS to the load of a daemon.
//
// While the Go runtime has an idle processor, each network event and each
// channel send wakes another thread, which usually finds no work. At low load
// those wake-ups cost more than the requests. With one processor, a goroutine
// switch makes no system call. At high load, each further processor moves more
// buffers between CPU caches. See journal/decisions/io-path.md.
package processors

import (
	"context"
	"math"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	sampleInterval = 100 * time.Millisecond
	// The thresholds are the CPU time per processor and per elapsed time.
	saturatedUtilization = 0.97
	highUtilization      = 0.9
	targetUtilization    = 0.85
	// A single processor has lower ones, since nothing can overtake a goroutine on it.
	singleSaturatedUtilization = 0.9
	singleHighUtilization      = 0.75
	// lowSampleLimit is the number of consecutive low samples that lowers the count.
	lowSampleLimit = 5
	// backlogSampleLimit is the number of consecutive samples with waiting
	// goroutines that doubles the count. On an overloaded machine, a saturated
	// process gets too little CPU time to reach the thresholds.
	backlogSampleLimit = 4
	// burstCount follows a saturated single processor, and RaiseForBurst.
	burstCount = 4
)

// policy chooses the number of processors.
type policy struct {
	count, maxCount                    int
	lowSampleCount, backlogSampleCount int
}

// recordSample takes the mean number of CPUs that the process used in one
// interval, and the number of goroutines that wait for a processor at its end.
func (p *policy) recordSample(usedCPUs float64, runnableCount int) {
	utilization := usedCPUs / float64(p.count)
	if p.backlogSampleCount++; runnableCount <= 2*p.count {
		p.backlogSampleCount = 0
	}
	fittedCount := 1
	if usedCPUs > singleHighUtilization {
		fittedCount = max(2, int(math.Ceil(usedCPUs/targetUtilization)))
	}
	if p.lowSampleCount++; fittedCount >= p.count || p.backlogSampleCount > 0 {
		p.lowSampleCount = 0
	}
	switch {
	case p.count == 1 && utilization > singleSaturatedUtilization:
		p.count = burstCount
	case utilization > saturatedUtilization || p.backlogSampleCount == backlogSampleLimit:
		p.count, p.backlogSampleCount = 2*p.count, 0
	case utilization > highUtilization || p.count == 1 && fittedCount > 1:
		p.count++
	case p.lowSampleCount == lowSampleLimit:
		p.count, p.lowSampleCount = max(fittedCount, (p.count+1)/2), 0
	}
	p.count = min(p.count, p.maxCount)
}

// governor is global because GOMAXPROCS is.
var governor struct {
	mutex sync.Mutex
	// policy is nil unless AdjustMaxProcs is running.
	policy           *policy
	reservationCount int
}

var initialCount = runtime.GOMAXPROCS(0)

// GetMaxCount returns GOMAXPROCS at the start of the process, which AdjustMaxProcs never exceeds.
func GetMaxCount() int { return initialCount }

// AdjustMaxProcs adjusts GOMAXPROCS, up to its value at the call, until ctx ends. A
// process calls it at most once at a time.
func AdjustMaxProcs(ctx context.Context) {
	maxCount := runtime.GOMAXPROCS(0)
	setPolicy(&policy{count: 1, maxCount: maxCount})
	defer runtime.GOMAXPROCS(maxCount)
	defer setPolicy(nil)
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	previousTime, previousCPUTime := time.Now(), getCPUTime()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now, cpuTime := time.Now(), getCPUTime()
		metrics.Read(runnable)
		applySample(float64(cpuTime-previousCPUTime)/float64(now.Sub(previousTime)), int(runnable[0].Value.Uint64()))
		previousTime, previousCPUTime = now, cpuTime
	}
}

func setPolicy(p *policy) {
	governor.mutex.Lock()
	defer governor.mutex.Unlock()
	governor.policy = p
}

func applySample(usedCPUs float64, runnableCount int) {
	governor.mutex.Lock()
	defer governor.mutex.Unlock()
	if governor.reservationCount == 0 {
		governor.policy.recordSample(usedCPUs, runnableCount)
		runtime.GOMAXPROCS(governor.policy.count)
	}
}

// Reserve keeps every processor available until release is called. It is for
// work that must not wait behind other goroutines, and for blocking system
// calls. Changing GOMAXPROCS stops the world, so reserve ahead of that work.
func Reserve() (release func()) {
	governor.mutex.Lock()
	defer governor.mutex.Unlock()
	governor.reservationCount++
	if p := governor.policy; p != nil {
		runtime.GOMAXPROCS(p.maxCount)
	}
	return func() {
		governor.mutex.Lock()
		defer governor.mutex.Unlock()
		governor.reservationCount--
	}
}

// RaiseForBurst adds processors at once for work that has just arrived, where AdjustMaxProcs
// would wait for the end of its sample.
func RaiseForBurst() {
	governor.mutex.Lock()
	defer governor.mutex.Unlock()
	if p := governor.policy; p != nil && p.count < min(burstCount, p.maxCount) && governor.reservationCount == 0 {
		p.count, p.lowSampleCount = min(burstCount, p.maxCount), 0
		runtime.GOMAXPROCS(p.count)
	}
}

// Yield keeps the process responsive during a long transfer, which calls it after
// each chunk. The thread that polls the network runs the goroutine that it wakes, and
// until that goroutine blocks or 10 to 20 ms pass, no other thread takes over the
// polling, however many processors are idle. Yielding starts one.
func Yield() {
	if runtime.GOMAXPROCS(0) > 1 {
		runtime.Gosched()
	}
}

// getCPUTime makes a raw call, which does not wake the runtime's monitor thread.
func getCPUTime() time.Duration {
	var cpuTime unix.Timespec
	// The call cannot fail with this clock and a valid pointer.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&cpuTime)), 0)
	return time.Duration(cpuTime.Nano())
}
