package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/diskplan"
	"drainless/internal/testing/simhost"
)

// maxStoreLinkCount is the target for the hosts and peers of one store node.
const maxStoreLinkCount = 5000

// rackCount is that of the store nodes at the full size.
const rackCount = 250

// rebuildStores kills the simulated store nodes that isLost selects, removes them so that their rebuild starts at once, and waits for it.
func (b *benchmark) rebuildStores(ctx context.Context, isLost func(*simhost.Store) bool) error {
	var names []string
	var lostBytes uint64
	start := time.Now()
	b.fleet.Update(func(world *simhost.World) {
		for index := range b.getStoreCount() {
			if s := world.GetStore(formatStoreName(index)); s.IsUp() && isLost(s) {
				s.Kill()
				names, lostBytes = append(names, s.Name), lostBytes+s.ReplicaBytes*uint64(s.GetReplicaCount())
			}
		}
	})
	b.failedStoreCount += len(names)
	for _, name := range names {
		if _, err := b.cluster.Operator.RemoveStore(ctx, &apiv1.RemoveStoreRequest{Name: name}); err != nil {
			return err
		}
	}
	err := b.waitForStatus(ctx, "the rebuild", func(status *apiv1.ClusterStatus) bool {
		return status.DegradedSegmentCount == 0 && int(status.ConnectedStoreCount) == b.getStoreCount()+3-b.failedStoreCount
	})
	minutes := b.getUnscaledMinutes(int64(time.Since(start)))
	b.printTarget(err == nil && minutes <= 60, "rebuild, unscaled", "%.1f minutes for %d nodes with %.0f TB", minutes, len(names), float64(lostBytes)/1e12)
	return err
}

func (b *benchmark) rebuildNode(ctx context.Context) error {
	fmt.Printf("A store node is lost; time runs %g times as fast\n", b.timeScale)
	return b.rebuildStores(ctx, func(s *simhost.Store) bool { return s.Name == formatStoreName(1) })
}

func (b *benchmark) runRackWave(ctx context.Context) error {
	fmt.Printf("Wave 4: the default policy with reboots of %s, a rack of store nodes lost and the leader killed twice; time runs %g times as fast\n", realRebootTime, b.timeScale)
	var kills []interval
	var rebuilder errgroup.Group
	setup := b.newDefaultSetup(3)
	setup.companion = func(waveCtx context.Context) error {
		// The rebuild then spans the first kill.
		if err := b.waitForMigrationCount(waveCtx, uint32(0.07*vmsPerHost*float64(b.getWaveHostCount()))); err != nil {
			return err
		}
		rebuilder.Go(func() error {
			// A smaller fleet loses a part of the rack, in proportion.
			remainingCount := (b.getStoreCount() + rackCount - 1) / rackCount
			return b.rebuildStores(ctx, func(s *simhost.Store) bool {
				if s.FailureDomain != diskplan.FormatRack(0, b.getStoreCount()) {
					return false
				}
				remainingCount--
				return remainingCount >= 0
			})
		})
		return b.killLeaders(ctx, waveCtx, &kills)
	}
	result, err := b.runCompleteWave(ctx, setup, 0)
	if err != nil {
		return err
	}
	if err := rebuilder.Wait(); err != nil {
		return err
	}
	if err := b.printStages(ctx, result); err != nil {
		return err
	}
	if err := b.printPhases(ctx, result); err != nil {
		return err
	}
	if err := b.printFailovers(ctx, result, kills); err != nil {
		return err
	}
	return b.printResources(ctx)
}

// countLinks counts the hosts and the other store nodes that share a disk with each store node. The second count is an upper bound for its peers.
func (b *benchmark) countLinks(ctx context.Context) error {
	// Each store node has a flag for each node, by the index of its name.
	indexes, linksByStore := map[string]int{}, map[string][]bool{}
	getIndex := func(name string) int {
		if _, exists := indexes[name]; !exists {
			indexes[name] = len(indexes)
		}
		return indexes[name]
	}
	for page := (&apiv1.Page{Size: apiv1.MaxPageSize}); ; {
		response, err := b.cluster.Operator.ListDisks(ctx, &apiv1.ListDisksRequest{Page: page})
		if err != nil {
			return err
		}
		for _, disk := range response.Disks {
			nodeIndexes := []int{getIndex(b.hostsByVM[disk.VmName])}
			for _, store := range disk.Stores {
				nodeIndexes = append(nodeIndexes, getIndex(store))
			}
			for _, store := range disk.Stores {
				links := linksByStore[store]
				links = append(links, make([]bool, len(indexes)-len(links))...)
				for _, index := range nodeIndexes {
					links[index] = true
				}
				linksByStore[store] = links
			}
		}
		if page.Token = response.NextPageToken; page.Token == "" {
			break
		}
	}
	maxCount := 0
	for _, links := range linksByStore {
		maxCount = max(maxCount, len(slices.DeleteFunc(links, func(hasLink bool) bool { return !hasLink }))-1)
	}
	b.printTarget(maxCount <= maxStoreLinkCount, "the most hosts and peers of one store node", "%d", maxCount)
	return nil
}
