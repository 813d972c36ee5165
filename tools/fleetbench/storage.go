package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/testing/simhost"
)

const (
	defaultStoreDeadAfter = 5 * time.Minute
	maxRebuildTime        = 5 * time.Hour
	restartConcurrency    = 1000
)

// restartAllVMs makes every VM leave its disks' positions with the controller.
func (b *benchmark) restartAllVMs(ctx context.Context) error {
	fmt.Println("Every simulated VM is stopped and started again")
	group, groupCtx := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	start, vmCount := time.Now(), vmsPerHost*b.hostCount
	for range restartConcurrency {
		group.Go(func() error {
			for index := int(nextIndex.Add(1)); index <= vmCount; index = int(nextIndex.Add(1)) {
				if _, err := b.cluster.Operator.StopVm(groupCtx, &apiv1.StopVmRequest{Name: formatVMName(index - 1), Force: true, Restart: true, Wait: true}); err != nil {
					return err
				}
				if index%(vmCount/10) == 0 {
					b.printProgress("%d VMs restarted", index)
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	printFigure("restarts a second", "%.0f", float64(vmCount)/time.Since(start).Seconds())
	return b.printResources(ctx)
}

// rackRebuild follows the rebuild of a lost rack, which runs beside the waves.
type rackRebuild struct {
	lostReplicaCount int
	lostBytes        uint64
	degradedCount    atomic.Uint32
	// duration and err are set before done is closed.
	duration time.Duration
	err      error
	done     chan struct{}
}

// loseRack returns when the controller starts to replace the rack's nodes.
func (b *benchmark) loseRack(ctx context.Context) error {
	r, start := &rackRebuild{done: make(chan struct{})}, time.Now()
	b.fleet.Update(func(*simhost.World) {
		for _, store := range b.stores[:storesPerRack] {
			r.lostReplicaCount, r.lostBytes = r.lostReplicaCount+store.GetReplicaCount(), r.lostBytes+store.GetDataBytes()
			store.Kill()
		}
	})
	b.rebuild, b.stores = r, b.stores[storesPerRack:]
	fmt.Printf("A rack of %d store nodes is lost, with %d replicas and %.0f TB\n", storesPerRack, r.lostReplicaCount, float64(r.lostBytes)/1e12)
	if err := clock.Sleep(ctx, b.scaleTime(defaultStoreDeadAfter)); err != nil {
		return err
	}
	go func() {
		defer close(r.done)
		for r.err == nil {
			var status *apiv1.ClusterStatus
			status, r.err = b.getStatus(ctx)
			if r.degradedCount.Store(status.GetDegradedSegmentCount()); status.GetDegradedSegmentCount() == 0 {
				break
			}
			r.err = clock.Sleep(ctx, time.Second)
		}
		r.duration = time.Since(start)
	}()
	return nil
}

func (b *benchmark) waitForRebuild(ctx context.Context) error {
	r := b.rebuild
	if r == nil {
		return nil
	}
	fmt.Printf("The rebuild of the rack; copies and --store-dead-after run %g times as fast\n", b.timeScale)
	ctx, cancel := context.WithTimeout(ctx, b.scaleTime(maxRebuildTime))
	defer cancel()
	for {
		select {
		case <-ctx.Done():
			return fmt.Errorf("%d segments are still degraded: %w", r.degradedCount.Load(), ctx.Err())
		case <-time.After(10 * time.Second):
			b.printProgress("%d segments are degraded", r.degradedCount.Load())
		case <-r.done:
			if r.err != nil {
				return r.err
			}
			var incompleteCount int
			b.fleet.Update(func(world *simhost.World) { incompleteCount = world.CountIncompleteSegments() })
			printFigure("from the loss to no degraded segment, unscaled", "%.1f minutes", b.getUnscaledMinutes(int64(r.duration)))
			b.printTarget(incompleteCount == 0, "segments with a voter in the lost rack", "%d", incompleteCount)
			return b.printResources(ctx)
		}
	}
}

// printPlacement stops the simulated fleet for seconds.
func (b *benchmark) printPlacement(context.Context) error {
	b.fleet.Update(func(world *simhost.World) {
		var totalBytes, maxBytes, repairedBytes uint64
		var replicaCount, maxReplicaCount int
		for _, store := range b.stores {
			totalBytes, maxBytes, repairedBytes = totalBytes+store.GetDataBytes(), max(maxBytes, store.GetDataBytes()), repairedBytes+store.RepairedBytes
			replicaCount, maxReplicaCount = replicaCount+store.GetReplicaCount(), max(maxReplicaCount, store.GetReplicaCount())
		}
		printFigure("replicas of a store node: mean, maximum", "%d, %d", replicaCount/len(b.stores), maxReplicaCount)
		printFigure("its fill", "%.1f%%, %.1f%%, after copies of %.0f TB",
			100*float64(totalBytes)/float64(len(b.stores))/storeCapacityBytes, 100*float64(maxBytes)/storeCapacityBytes, float64(repairedBytes)/1e12)
		linkCount := slices.Max(slices.Collect(maps.Values(world.CountLinks())))
		b.printTarget(linkCount <= 5000, "most links that a store node needs", "%d", linkCount)
	})
	return nil
}
