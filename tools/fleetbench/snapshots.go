package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/snapshots"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/diskplan"
)

const (
	// hostsPerRotator gives the full fleet 400 clients.
	hostsPerRotator = 100
	minRotationTime = 10 * time.Second
	sampledVMCount  = 500
)

// rotateSnapshots replaces the oldest snapshots of VMs during a backup and a failover, and then checks every snapshot.
func (b *benchmark) rotateSnapshots(ctx context.Context) error {
	if b.snapshotsPerVM == 0 {
		return fmt.Errorf("the step snapshots has -snapshots-per-vm %d, expected at least 1", b.snapshotsPerVM)
	}
	vmCount := vmsPerHost * b.hostCount
	fmt.Printf("Rotation of %d snapshots, with a backup and a kill of the leader\n", vmCount*b.snapshotsPerVM)
	if err := b.waitForSnapshotReports(ctx); err != nil {
		return err
	}
	if vmCount*b.snapshotsPerVM >= snapshots.DefaultLimits.SnapshotCount {
		_, err := b.cluster.Operator.CreateSnapshot(ctx, &apiv1.CreateSnapshotRequest{RequestId: rand.Uint64(), Name: "excess", VmName: formatVMName(0)})
		b.printTarget(status.Code(err) == codes.ResourceExhausted, "one more snapshot", "%v", err)
	}
	var startedCount, failedCount atomic.Int64
	var isDone atomic.Bool
	start := time.Now()
	group, groupCtx := errgroup.WithContext(ctx)
	for range max(b.hostCount/hostsPerRotator, 1) {
		group.Go(func() error {
			for !isDone.Load() {
				if err := b.rotateVM(groupCtx, int(startedCount.Add(1)-1), vmsPerHost*b.getConnectedHostCount(), &failedCount); err != nil {
					return err
				}
			}
			return nil
		})
	}
	group.Go(func() error {
		defer isDone.Store(true)
		time.Sleep(minRotationTime)
		if err := b.takeBackup(groupCtx); err != nil {
			return err
		}
		return b.failOverWithSnapshots(groupCtx)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	printFigure("rotated snapshots", "%d in %.0f s; %d creations were repeated", startedCount.Load(), time.Since(start).Seconds(), failedCount.Load())
	if err := b.verifySnapshots(ctx, vmCount*b.snapshotsPerVM); err != nil {
		return err
	}
	return b.printResources(ctx)
}

// rotateVM does the rotation with that number. They take the VMs in turn.
func (b *benchmark) rotateVM(ctx context.Context, number, vmCount int, failedCount *atomic.Int64) error {
	vmName, oldestIndex := formatVMName(number%vmCount), number/vmCount
	_, err := b.cluster.Operator.DeleteSnapshot(ctx, &apiv1.DeleteSnapshotRequest{RequestId: rand.Uint64(), Name: diskplan.FormatSnapshotName(vmName, oldestIndex)})
	if err != nil {
		return fmt.Errorf("delete a snapshot of %s: %w", vmName, err)
	}
	for name := diskplan.FormatSnapshotName(vmName, oldestIndex+b.snapshotsPerVM); ; failedCount.Add(1) {
		// An aborted creation exists if it only lacks its manifests.
		switch _, err = b.cluster.Operator.CreateSnapshot(ctx, &apiv1.CreateSnapshotRequest{RequestId: rand.Uint64(), Name: name, VmName: vmName}); status.Code(err) {
		case codes.OK, codes.AlreadyExists:
			return nil
		case codes.Aborted:
		default:
			return fmt.Errorf("create snapshot %s: %w", name, err)
		}
	}
}

func (b *benchmark) failOverWithSnapshots(ctx context.Context) error {
	before, err := b.getStatus(ctx)
	if err != nil {
		return err
	}
	leader, killTime := b.cluster.GetNode(before.Leader), time.Now()
	leader.Kill()
	if _, err := b.getStatus(ctx); err != nil {
		return err
	}
	printFigure("from a kill to the next answer", "%.1f s", time.Since(killTime).Seconds())
	if err := leader.Start(ctx); err != nil {
		return err
	}
	if err := b.waitForSnapshotReports(ctx); err != nil {
		return err
	}
	printFigure("to the reports of the sampled snapshots", "%.1f s", time.Since(killTime).Seconds())
	return b.waitForAllNodes(ctx)
}

// waitForSnapshotReports waits until three replicas report the last seeded snapshot of some VMs, unless that has been rotated.
func (b *benchmark) waitForSnapshotReports(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for range sampledVMCount {
		request := &apiv1.ListSnapshotsRequest{NamePrefix: diskplan.FormatSnapshotName(formatVMName(rand.N(vmsPerHost*b.hostCount)), b.snapshotsPerVM-1)}
		for ; ; time.Sleep(pollInterval) {
			response, err := b.cluster.Operator.ListSnapshots(ctx, request)
			if err != nil {
				return fmt.Errorf("wait for the reports of %s: %w", request.NamePrefix, err)
			}
			if !slices.ContainsFunc(response.Snapshots, isSnapshotIncomplete) {
				break
			}
		}
	}
	return nil
}

func isSnapshotIncomplete(s *apiv1.Snapshot) bool {
	return s.State != apiv1.SnapshotState_SNAPSHOT_STATE_READY || s.ReplicaCount < vdisk.ReplicaCount
}

// verifySnapshots reads a page again while its latest rotations lack a report.
func (b *benchmark) verifySnapshots(ctx context.Context, expectedCount int) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	start, count := time.Now(), 0
	for page := (&apiv1.Page{Size: apiv1.MaxPageSize}); ; {
		response, err := b.cluster.Operator.ListSnapshots(ctx, &apiv1.ListSnapshotsRequest{Page: page})
		if err != nil {
			return fmt.Errorf("wait for the snapshots after the first %d: %w", count, err)
		}
		if slices.ContainsFunc(response.Snapshots, isSnapshotIncomplete) {
			time.Sleep(pollInterval)
			continue
		}
		if count, page.Token = count+len(response.Snapshots), response.NextPageToken; page.Token == "" {
			b.printTarget(count == expectedCount, "ready snapshots with three replicas", "%d of %d, listed in %.0f s", count, expectedCount, time.Since(start).Seconds())
			return nil
		}
	}
}
