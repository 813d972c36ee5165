package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/buffer"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/replica"
	"drainless/internal/testing/cluster"
)

// The first three store nodes have the data, and targetIndex receives it.
const (
	lostIndex   = 2
	targetIndex = 3
	// rebalanceIdleTime without a copied block ends a rebalance.
	rebalanceIdleTime = 3 * time.Second
)

func (b *benchmark) measureRebuild(ctx context.Context) error {
	return b.measureCopy(ctx, "rebuild", func() error {
		if err := b.killStore(ctx, lostIndex); err != nil {
			return err
		}
		_, err := b.Operator.RemoveStore(ctx, &apiv1.RemoveStoreRequest{Name: b.stores[lostIndex].Name})
		return err
	}, func(stores []*apiv1.Store, _ time.Duration) bool {
		return stores[lostIndex].SegmentCount == 0 && isRedundant(stores)
	})
}

func (b *benchmark) measureRebalance(ctx context.Context) error {
	return b.measureCopy(ctx, "rebalance", func() error { return nil }, func(stores []*apiv1.Store, idleTime time.Duration) bool {
		return idleTime > rebalanceIdleTime && isRedundant(stores)
	})
}

// measureCopy times the copy of fragmented data to a new node, and the writes of another disk meanwhile.
func (b *benchmark) measureCopy(ctx context.Context, label string, start func() error, isDone func(stores []*apiv1.Store, idleTime time.Duration) bool) error {
	if err := b.killStore(ctx, targetIndex); err != nil {
		return err
	}
	const dataDiskCount = 2
	var disks [1 + dataDiskCount]*disk
	for index, sizeBytes := range []uint64{64 << 20, uint64(b.dataBytes) / dataDiskCount, uint64(b.dataBytes) / dataDiskCount} {
		var err error
		if disks[index], err = b.createDisk(ctx, fmt.Sprint("disk-", index), sizeBytes); err == nil {
			err = disks[index].fillRandomly(ctx)
		}
		if err != nil {
			return err
		}
	}
	stopWriter := disks[0].startWriter(ctx, 0)
	if err := errors.Join(clock.Sleep(ctx, 5*time.Second), printLatencies("before the "+label, stopWriter), b.stores[targetIndex].Start(ctx), b.WaitUntilReady(ctx), start()); err != nil {
		return err
	}
	if err := b.waitForStores(ctx, func(stores []*apiv1.Store) bool { return stores[targetIndex].SegmentCount > 0 }); err != nil {
		return err
	}
	stopWriter = disks[0].startWriter(ctx, 0)
	var blockCount uint64
	startTime, progressTime := time.Now(), time.Now()
	err := b.waitForStores(ctx, func(stores []*apiv1.Store) bool {
		if stores[targetIndex].RepairedBlockCount > blockCount+vdisk.MaxDataBlocks {
			blockCount, progressTime = stores[targetIndex].RepairedBlockCount, time.Now()
		}
		return isDone(stores, time.Since(progressTime))
	})
	if err := errors.Join(err, printLatencies("during the "+label, stopWriter)); err != nil {
		return err
	}
	mebibytes, seconds := float64(blockCount*vdisk.BlockBytes>>20), progressTime.Sub(startTime).Seconds()
	fmt.Printf("%s: %.0f MiB in %.1f s, %.0f MiB/s\n", label, mebibytes, seconds, mebibytes/seconds)
	// Every quorum of a moved segment then has the new node.
	b.stores[0].Kill()
	for _, d := range disks {
		err = errors.Join(err, d.visitAllBlocks(ctx, vdisk.OperationRead, 32))
	}
	return err
}

func printLatencies(label string, stopWriter func() ([]float64, error)) error {
	latencies, err := stopWriter()
	if slices.Sort(latencies); len(latencies) > 0 {
		count := len(latencies)
		fmt.Printf("%d depth-1 writes %s: p50 %.2f ms, p99.9 %.1f ms, maximum %.1f ms\n", count, label, latencies[count/2], latencies[count*999/1000], latencies[count-1])
	}
	return err
}

func (b *benchmark) measureCatchUp(ctx context.Context) error {
	// The small disk shows what the writes themselves cost.
	return errors.Join(b.measureTrimmedDisk(ctx, 64<<20), b.measureTrimmedDisk(ctx, 64<<40))
}

func (b *benchmark) measureTrimmedDisk(ctx context.Context, sizeBytes uint64) error {
	d, err := b.createDisk(ctx, fmt.Sprint("trimmed-", sizeBytes), sizeBytes)
	if err == nil {
		err = d.visitAllBlocks(ctx, vdisk.OperationZero, vdisk.MaxZeroBlocks)
	}
	if err != nil {
		return err
	}
	stopWriter := d.startWriter(ctx, 10*time.Millisecond)
	_ = clock.Sleep(ctx, 3*replica.CompareDelay)
	coreCount, bytesPerSecond, err := b.measureStoreLoad(ctx, 3*replica.CompareDelay)
	fmt.Printf("catch-up: a trimmed %s disk at 100 writes a second costs three nodes %.2f cores and %.1f MB/s to sockets and files\n",
		humanize.IBytes(sizeBytes), coreCount, bytesPerSecond/1e6)
	return errors.Join(err, printLatencies("to it", stopWriter))
}

func (b *benchmark) measureExport(ctx context.Context) error {
	const extentCount, extentBlocks = 356, 256
	d, err := b.createDisk(ctx, "sparse", 200<<30)
	if err != nil {
		return err
	}
	strideBlocks := d.blockCount / extentCount
	err = d.runRequests(ctx, extentCount*extentBlocks, func(index int) *vdisk.Request {
		return newWrite(uint64(index/extentBlocks)*strideBlocks + uint64(index%extentBlocks))
	})
	if d.attachment.Close(); err != nil {
		return err
	}
	path, startTime := filepath.Join(b.directory, "image"), time.Now()
	output, err := exec.CommandContext(ctx, b.binary, "disk", "export", "sparse", path,
		"--controllers", b.Plan.GetControllerAddresses()[0], "--pki-directory", cluster.GetOperatorDirectory(b.directory)).CombinedOutput()
	if err != nil {
		return fmt.Errorf("disk export: %w: %s", err, output)
	}
	fmt.Printf("export: %d extents of 1 MiB on a 200 GiB disk in %.1f s\n", extentCount, time.Since(startTime).Seconds())
	image, err := os.Open(path)
	if err != nil {
		return err
	}
	defer image.Close()
	read := &vdisk.Request{Operation: vdisk.OperationRead, BlockCount: extentBlocks, Data: buffer.Get(extentBlocks * vdisk.BlockBytes)}
	for ; err == nil && read.FirstBlock < extentCount*strideBlocks; read.FirstBlock += strideBlocks {
		_, read.Err = image.ReadAt(read.Data.Bytes, int64(read.FirstBlock)*vdisk.BlockBytes)
		err = verifyRequest(read)
	}
	return err
}

func (b *benchmark) measureIdleReplicas(ctx context.Context) error {
	var replicaCount uint32
	for diskCount := 0; int(replicaCount) < b.replicaCount; {
		var group errgroup.Group
		for range 16 {
			diskCount++
			name := fmt.Sprint("idle-", diskCount)
			group.Go(func() error {
				d, err := b.createDisk(ctx, name, 1<<40)
				if err != nil {
					return err
				}
				return d.runRequests(ctx, 16, func(index int) *vdisk.Request { return newWrite(uint64(index) * vdisk.MaxDataBlocks) })
			})
		}
		if err := errors.Join(group.Wait(), b.waitForStores(ctx, func(stores []*apiv1.Store) bool { replicaCount = stores[0].SegmentCount; return true })); err != nil {
			return err
		}
	}
	_ = clock.Sleep(ctx, 3*replica.CompareDelay)
	coreCount, bytesPerSecond, err := b.measureStoreLoad(ctx, 10*time.Second)
	fmt.Printf("idle: %d attached replicas cost a node %.3f cores, %.0f bytes/s and %d MiB\n",
		replicaCount, coreCount/3, bytesPerSecond/3, b.stores[0].GetResourceUsage().MemoryBytes>>20)
	if err := errors.Join(err, b.killStore(ctx, 0)); err != nil {
		return err
	}
	startTime := time.Now()
	err = errors.Join(b.stores[0].Start(ctx), b.waitForStores(ctx, isRedundant))
	fmt.Printf("idle: %.1f s from the node's restart until no segment is degraded\n", time.Since(startTime).Seconds())
	return err
}
