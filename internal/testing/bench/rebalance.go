package bench

import (
	"context"
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/cluster"
)

// listNewStores returns the store nodes that are out of service until the measured interval.
func (run *coordinator) listNewStores() (names []string) {
	for index := range run.scenario.Cluster.NewStoreCount {
		names = append(names, cluster.FormatNodeName(pki.RoleStore, run.scenario.Cluster.StoreCount-1-index))
	}
	return names
}

func (run *coordinator) setNewStoresRemoved(ctx context.Context, isRemoved bool) error {
	ctx, cancel := context.WithTimeout(ctx, run.stallTimeout)
	defer cancel()
	for _, name := range run.listNewStores() {
		if err := run.setStoreRemoved(ctx, name, isRemoved); err != nil {
			return err
		}
	}
	return nil
}

func (run *coordinator) countRebalancedBytes(ctx context.Context) error {
	names := run.listNewStores()
	if len(names) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, run.stallTimeout)
	defer cancel()
	stores, err := run.client.ListAllStores(ctx, &apiv1.ListStoresRequest{})
	for _, store := range stores {
		if slices.Contains(names, store.Name) {
			run.rebalancedBytes += store.RepairedBlockCount * vdisk.BlockBytes
		}
	}
	run.progress.printLine("the new store nodes have copied %d MiB", run.rebalancedBytes>>20)
	return err
}
