// Package parallel divides work among the processors.
package parallel

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
)

// minPartLength keeps small inputs on the caller's goroutine.
const minPartLength = 4096

// CountParts returns the number of goroutines that are worth starting for itemCount cheap items.
func CountParts(itemCount int) int {
	return max(min(itemCount/minPartLength, runtime.GOMAXPROCS(0)), 1)
}

// RunParts calls run concurrently for each part below partCount, and waits for the calls.
// A panic of any part continues on the caller's goroutine, which can recover it.
func RunParts(partCount int, run func(part int)) {
	var group sync.WaitGroup
	var panicText atomic.Pointer[string]
	for part := 1; part < partCount; part++ {
		group.Go(func() {
			defer func() {
				if cause := recover(); cause != nil {
					panicText.Store(new(fmt.Sprintf("%v\n%s", cause, debug.Stack())))
				}
			}()
			run(part)
		})
	}
	run(0)
	if group.Wait(); panicText.Load() != nil {
		panic(*panicText.Load())
	}
}

// RunAll calls the tasks concurrently, and waits for them.
func RunAll(tasks ...func()) { RunParts(len(tasks), func(part int) { tasks[part]() }) }

// GetRange returns the indexes of one of partCount equal parts of itemCount items.
func GetRange(part, partCount, itemCount int) (start, end int) {
	return part * itemCount / partCount, (part + 1) * itemCount / partCount
}

// Map returns the result of convert for each item, in order. The calls may be concurrent.
func Map[Item, Result any](items []Item, convert func(Item) Result) []Result {
	results, partCount := make([]Result, len(items)), CountParts(len(items))
	RunParts(partCount, func(part int) {
		for index, end := GetRange(part, partCount, len(items)); index < end; index++ {
			results[index] = convert(items[index])
		}
	})
	return results
}
