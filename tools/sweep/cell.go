package main

import (
	"fmt"
	"time"
)

const (
	// vmCount VMs move in each round, all at once.
	vmCount = 4
	// The cells of one latency run concurrently from this latency on, because they mostly wait.
	minConcurrentLatency = 500 * time.Millisecond
)

var (
	depths     = []int{1, 128, 1024}
	latencies  = []time.Duration{0, 50 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second}
	blockSizes = []int{4, 128}
)

// cell is one combination of the sweep's parameters.
type cell struct {
	depth    int
	latency  time.Duration
	blockKiB int
}

func (c cell) String() string { return fmt.Sprintf("depth%d-%s-%dKiB", c.depth, c.latency, c.blockKiB) }

// listCells returns all cells, ordered by block size, depth and latency.
func listCells() (cells []cell) {
	for _, blockKiB := range blockSizes {
		for _, depth := range depths {
			for _, latency := range latencies {
				cells = append(cells, cell{depth, latency, blockKiB})
			}
		}
	}
	return cells
}

// groupCells returns batches whose cells run concurrently.
func groupCells(cells []cell) (batches [][]cell) {
	batchIndexes := map[time.Duration]int{}
	for _, c := range cells {
		index, hasBatch := batchIndexes[c.latency]
		if !hasBatch || c.latency < minConcurrentLatency {
			index, batches = len(batches), append(batches, nil)
			batchIndexes[c.latency] = index
		}
		batches[index] = append(batches[index], c)
	}
	return batches
}

// buildScenario returns a scenario file with at least handoffCount handoffs.
func (c cell) buildScenario(handoffCount int) string {
	queueCount := min(8, c.depth)
	// A guest gives at most three quarters of its memory to I/O buffers.
	memoryMiB := 16 + c.depth*c.blockKiB*4/3/1024
	return fmt.Sprintf(`cluster: {hosts: %d, store_nodes: 5, controllers: 1}
vms:
  - {count: %d, hosts: [0, 1, 2, 3], memory: %dMiB, dirty_rate: 4MiB, disk_size: 256MiB, queues: %d, queue_depth: %d,
     iops: 0, read_ratio: 0.5, block_sizes: {%dKiB: 1}, access: {pattern: zipf, skew: 0.7}}
storage: {latency: %s}
wave: {warmup: %s, evacuate: [0, 1, 2, 3], rounds: %d, concurrency: %d}
`, 2*vmCount, vmCount, memoryMiB, queueCount, c.depth/queueCount, c.blockKiB, c.latency,
		time.Second+c.latency, (handoffCount+vmCount-1)/vmCount, vmCount)
}

// getControlDuration covers two I/O stall windows per VM, and at least nine storage round trips.
func (c cell) getControlDuration() time.Duration { return max(6*time.Second, 9*c.latency) }
