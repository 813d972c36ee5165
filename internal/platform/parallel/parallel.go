// Package parallel divides work among the processors.
package parallel

import (
	"fmt"
	"hash/maphash"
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

// Filter returns the items for which isSelected is true, in order. The calls may be concurrent.
func Filter[Item any](items []Item, isSelected func(Item) bool) (selected []Item) {
	for index, result := range Map(items, isSelected) {
		if result {
			selected = append(selected, items[index])
		}
	}
	return selected
}

// RunByKey calls expand for each item, and then apply for each emitted pair. The calls may
// be concurrent, except those of apply with one key, which are in the order of items.
func RunByKey[Item any, Key comparable, Value any](items []Item, expand func(item Item, emit func(Key, Value)), apply func(Key, Value)) {
	type pair struct {
		key   Key
		value Value
	}
	partCount, seed := CountParts(len(items)), maphash.MakeSeed()
	// buckets is indexed by the part of the items, and then by the part of the keys.
	buckets := make([][][]pair, partCount)
	RunParts(partCount, func(part int) {
		start, end := GetRange(part, partCount, len(items))
		byKey := make([][]pair, partCount)
		for index := range byKey {
			byKey[index] = make([]pair, 0, (end-start)/partCount*9/8)
		}
		emit := func(key Key, value Value) {
			bucket := &byKey[maphash.Comparable(seed, key)%uint64(partCount)]
			*bucket = append(*bucket, pair{key, value})
		}
		for _, item := range items[start:end] {
			expand(item, emit)
		}
		buckets[part] = byKey
	})
	RunParts(partCount, func(part int) {
		for _, byKey := range buckets {
			for _, next := range byKey[part] {
				apply(next.key, next.value)
			}
		}
	})
}
