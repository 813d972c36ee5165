package main

import (
	"context"
	"fmt"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/diskplan"
	"drainless/internal/testing/simhost"
)

// failRack kills the simulated store nodes of one rack, and removes them so that their rebuild starts at once.
func (b *benchmark) failRack(ctx context.Context) error {
	// A real node cannot copy from a simulated one.
	for _, node := range b.cluster.GetNodes(pki.RoleStore) {
		request := &apiv1.SetStoreMaintenanceRequest{Name: node.Name, DurationNs: int64(24 * time.Hour), Force: true}
		if _, err := b.cluster.Operator.SetStoreMaintenance(ctx, request); err != nil {
			return err
		}
	}
	var names []string
	b.fleet.Update(func(world *simhost.World) {
		for index := range b.getStoreCount() {
			if s := world.GetStore(formatStoreName(index)); s.FailureDomain == diskplan.FormatRack(0, b.getStoreCount()) {
				s.Kill()
				names = append(names, s.Name)
			}
		}
	})
	b.failedStoreCount = len(names)
	for _, name := range names {
		if _, err := b.cluster.Operator.RemoveStore(ctx, &apiv1.RemoveStoreRequest{Name: name}); err != nil {
			return err
		}
	}
	return nil
}

// runRackWave loses a rack of store nodes as a wave begins. A simulated copy takes no time, so the duration is the controller's.
func (b *benchmark) runRackWave(ctx context.Context) error {
	fmt.Println("A wave during the rebuild of a rack of store nodes")
	start := time.Now()
	if err := b.failRack(ctx); err != nil {
		return err
	}
	before, err := b.getStatus(ctx)
	if err != nil {
		return err
	}
	printFigure("store nodes lost, segments degraded", "%d, %d", b.failedStoreCount, before.DegradedSegmentCount)
	if _, err := b.runCompleteWave(ctx, b.newThroughputSetup(6, b.medianTransfer, nil), 0); err != nil {
		return err
	}
	if err := b.waitForStatus(ctx, "the rebuild", func(status *apiv1.ClusterStatus) bool { return status.DegradedSegmentCount == 0 }); err != nil {
		return err
	}
	printFigure("until the wave and the rebuild have ended", "%.1f s", time.Since(start).Seconds())
	return b.printResources(ctx)
}
