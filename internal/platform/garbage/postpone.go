package garbage

import (
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"
)

// postponement is global because GOGC is.
var postponement struct {
	mutex sync.Mutex
	// endTime is zero while the collector has its usual pace.
	endTime  time.Time
	reserved []*heapReservation
}

// ReserveHeap makes sizeBytes of the heap resident, which must be positive. The next postponement
// frees them, so the allocations that it protects cause no page faults. cancel frees them without one.
func ReserveHeap(sizeBytes int) (cancel func()) {
	memory := make([]byte, sizeBytes)
	for offset := 0; offset < sizeBytes; offset += os.Getpagesize() {
		memory[offset] = 1
	}
	reservation := &heapReservation{memory}
	postponement.mutex.Lock()
	defer postponement.mutex.Unlock()
	postponement.reserved = append(postponement.reserved, reservation)
	return func() {
		postponement.mutex.Lock()
		defer postponement.mutex.Unlock()
		reservation.memory = nil
		postponement.reserved = slices.DeleteFunc(postponement.reserved, func(other *heapReservation) bool { return other == reservation })
	}
}

type heapReservation struct{ memory []byte }

// releaseReservations reports whether there were any.
func releaseReservations() bool {
	postponement.mutex.Lock()
	defer postponement.mutex.Unlock()
	reserved := postponement.reserved
	for _, reservation := range reserved {
		reservation.memory = nil
	}
	postponement.reserved = nil
	return len(reserved) > 0
}

// Postpone lets the heap grow by allowanceBytes without a collection, for duration. A call during
// a postponement only extends it. It returns at once, but briefly stops the world soon afterwards, so
// call it ahead of the work that it protects. It is not for a process with a Limiter.
func Postpone(allowanceBytes uint64, duration time.Duration) {
	postponement.mutex.Lock()
	defer postponement.mutex.Unlock()
	if postponement.endTime.IsZero() {
		go runPostponement(allowanceBytes)
	}
	if endTime := time.Now().Add(duration); endTime.After(postponement.endTime) {
		postponement.endTime = endTime
	}
}

// percentMutex orders the end of one postponement before the start of the next.
var percentMutex sync.Mutex

func runPostponement(allowanceBytes uint64) {
	// The runtime also multiplies its minimum heap by GOGC.
	const minGrowthBytes = 4 << 20
	percentMutex.Lock()
	defer percentMutex.Unlock()
	if releaseReservations() {
		runtime.GC()
	}
	goalBytes := readMetric("/gc/heap/goal:bytes")
	growthBytes := max(goalBytes-min(goalBytes, GetLiveBytes()), minGrowthBytes)
	defer debug.SetGCPercent(debug.SetGCPercent(defaultPercent + int(defaultPercent*allowanceBytes/growthBytes)))
	for remaining := takeRemainingTime(); remaining > 0; remaining = takeRemainingTime() {
		time.Sleep(remaining)
	}
	// A collection that began beyond its goal would make every allocation wait for it.
	if readMetric("/memory/classes/heap/objects:bytes") > goalBytes {
		runtime.GC()
	}
}

// takeRemainingTime ends the postponement if no time remains.
func takeRemainingTime() time.Duration {
	postponement.mutex.Lock()
	defer postponement.mutex.Unlock()
	remaining := time.Until(postponement.endTime)
	if remaining <= 0 {
		postponement.endTime = time.Time{}
	}
	return remaining
}
